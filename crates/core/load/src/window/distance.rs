//! The lateness that is no queue of the caller's making: a longer route, delay that wanders, a slow
//! disk, or somebody's download. Delay is a queue only if it falls when less is sent.

use selvedge_types::{Duration, Time};

/// Each period, the distance moves by one part in this many.
const PARTS: u32 = 16;
/// A few stragglers must not pass for it.
const LONGEST_STEP: Duration = Duration::from_millis(150);
/// A queue gets this long to fall, besides the time that operations take.
const TRIAL: Duration = Duration::from_secs(1);

/// When a window began to shrink with no effect, its size then, and the most lateness since.
#[derive(Clone, Copy, Debug)]
struct Trial {
    since: Time,
    size: f64,
    lateness: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Distance {
    /// `None` until the first period has ended.
    lateness: Option<Duration>,
    trial: Option<Trial>,
}

impl Distance {
    pub fn get(&self) -> Duration {
        self.lateness.unwrap_or_default()
    }

    /// Takes a period's `lateness`. The first is distance, and so is what lasts, up to `most`.
    pub fn follow(&mut self, lateness: Duration, most: Duration) {
        let goal = lateness.min(most).min(self.get() + LONGEST_STEP);
        self.lateness =
            Some(self.lateness.map_or(lateness, |it| (it * (PARTS - 1) + goal) / PARTS));
    }

    /// The window has shrunk to `size`, and operations take `usual`. Says whether halving it has
    /// left the `lateness` as it was, which is then distance.
    pub fn is_futile(&mut self, now: Time, size: f64, lateness: Duration, usual: Duration) -> bool {
        self.trial.take_if(|trial| lateness < trial.lateness * 3 / 4);
        let trial = self.trial.get_or_insert(Trial { since: now, size, lateness });
        trial.lateness = trial.lateness.max(lateness);
        let is_futile = size <= trial.size / 2.0 && now - trial.since >= TRIAL + 2 * usual;
        if is_futile {
            (self.lateness, self.trial) = (Some(lateness), None);
        }
        is_futile
    }

    pub fn end_trial(&mut self) {
        self.trial = None;
    }
}
