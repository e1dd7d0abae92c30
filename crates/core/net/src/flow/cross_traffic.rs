//! Whether somebody else keeps a path's queue filled.
//!
//! A download that was there first has put most of its queue into the baseline, so the parts of
//! background work seem to be on time. But that queue swells for seconds and then drops, while the
//! delay of an idle path keeps coming back to its least. Small probes tell the two apart.

use super::Class;
use super::baseline::Baseline;
use selvedge_types::{Duration, Time};

const PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// A probe that is no later than this, and this many times the path's jitter, has met no queue.
const LEAST_QUEUE: Duration = Duration::from_millis(3);
const JITTER_FACTOR: u32 = 2;
/// A queue stands once every probe has met it for this long, and for so many round trips.
const STANDS_AFTER: Duration = Duration::from_millis(300);
const STANDING_TRIPS: u32 = 3;
const STANDING_PROBES: u32 = 4;
/// A standing queue that went when the window was halved is the window's own, for this long.
const TRUSTED_FOR: Duration = Duration::from_secs(3);
/// One that stayed is another's. The window is cut to this share until that long after.
const LEFT_SHARE: u64 = 16;
const YIELDS_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum State {
    Free {
        trusted_until: Time,
    },
    /// Both with the window before it was cut.
    Testing {
        window: u64,
    },
    Yielding {
        window: u64,
        until: Time,
    },
}

#[derive(Clone, Debug)]
pub(super) struct CrossTraffic {
    baseline: Baseline,
    next_probe: Time,
    /// What the last probe took, and the average fall from one to the next.
    last: Duration,
    jitter: Duration,
    /// Since when every probe has met a queue, and how many have.
    streak: (Time, u32),
    state: State,
}

impl CrossTraffic {
    pub fn new() -> CrossTraffic {
        CrossTraffic {
            baseline: Baseline::new(Class::Background),
            next_probe: Time(0),
            last: Duration::ZERO,
            jitter: Duration::ZERO,
            streak: (Time(0), 0),
            state: State::Free { trusted_until: Time(0) },
        }
    }

    /// Whether to send a probe now.
    pub fn take_probe(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_probe;
        self.next_probe = if is_due { now + PROBE_INTERVAL } else { self.next_probe };
        is_due
    }

    /// Takes the answer to a probe that was `sent` then, on a path that has this `window`.
    pub fn on_probe(&mut self, now: Time, sent: Time, window: u64) {
        let taken = now - sent;
        let base = self.baseline.update(now, sent, taken);
        let fall = core::mem::replace(&mut self.last, taken).saturating_sub(taken);
        self.jitter = (7 * self.jitter + fall) / 8;
        let is_queued = taken > base + LEAST_QUEUE + JITTER_FACTOR * self.jitter;
        self.streak = match self.streak {
            (since, probes @ 1..) if is_queued => (since, probes.saturating_add(1)),
            _ => (now, is_queued.into()),
        };
        let span = STANDS_AFTER.max(STANDING_TRIPS * base);
        let has_stood = now - self.streak.0 >= span && self.streak.1 >= STANDING_PROBES;
        self.state = match self.state {
            State::Free { trusted_until } if now >= trusted_until && has_stood => {
                self.streak = (now, 1);
                State::Testing { window }
            }
            State::Testing { .. } if !is_queued => State::Free { trusted_until: now + TRUSTED_FOR },
            State::Testing { window } | State::Yielding { window, .. } if has_stood => {
                State::Yielding { window, until: now + YIELDS_FOR }
            }
            State::Yielding { until, .. } if now >= until => State::Free { trusted_until: now },
            state => state,
        };
    }

    /// The most that the window may be.
    pub fn limit(&self, now: Time) -> u64 {
        match self.state {
            State::Testing { window } if now - self.streak.0 < TRUSTED_FOR => window / 2,
            State::Yielding { window, until } if now < until => window / LEFT_SHARE,
            _ => u64::MAX,
        }
    }
}
