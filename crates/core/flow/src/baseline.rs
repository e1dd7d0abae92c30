//! How long an answer takes on a path with no queue.
//!
//! A machine that is frozen with its clocks times whatever was under way as far too short, and all
//! later answers then seem to have queued. So a time is kept for long only if several round trips
//! in a row have borne it out.

use super::window::{Class, DRAIN_INTERVAL};
use selvedge_types::{Duration, Time};

/// How many round trips in a row confirm a time.
const ROUNDS: usize = 4;
/// Background work has a long memory, or it would take the queues of others for distance.
const BACKGROUND_SPANS: u32 = 16;

/// The least of the values in the present span of time, and in the last that had any.
#[derive(Clone, Copy, Debug)]
struct WindowedMin {
    least: [Duration; 2],
    since: Time,
    span: Duration,
}

impl WindowedMin {
    fn new(span: Duration) -> WindowedMin {
        WindowedMin { least: [Duration::MAX; 2], since: Time(0), span }
    }

    fn update(&mut self, now: Time, value: Duration) -> Duration {
        if now - self.since >= self.span {
            (self.least, self.since) = ([self.least[1], value], now);
        }
        self.least[1] = self.least[1].min(value);
        self.least[0].min(self.least[1])
    }
}

/// The shortest time that an answer has lately taken.
#[derive(Clone, Copy, Debug)]
pub struct Baseline {
    recent: WindowedMin,
    confirmed: WindowedMin,
    /// The shortest time in each of the last round trips, newest first.
    rounds: [Duration; ROUNDS],
    /// When the newest had its first answer. What is sent from then on belongs to the next.
    round_began: Time,
}

impl Baseline {
    pub fn new(class: Class) -> Baseline {
        let spans = if class == Class::Background { BACKGROUND_SPANS } else { 1 };
        Baseline {
            recent: WindowedMin::new(DRAIN_INTERVAL),
            confirmed: WindowedMin::new(DRAIN_INTERVAL * spans),
            rounds: [Duration::MAX; ROUNDS],
            round_began: Time(0),
        }
    }

    pub(super) fn get(&self) -> Duration {
        self.recent.least.into_iter().chain(self.confirmed.least).fold(Duration::MAX, Duration::min)
    }

    /// Forgets the times below `distance`, which were of another route.
    pub(super) fn raise(&mut self, distance: Duration) {
        let all = [&mut self.recent.least[..], &mut self.confirmed.least, &mut self.rounds];
        all.into_iter().flatten().for_each(|time| *time = distance.max(*time));
    }

    /// Takes the time of an answer to something that was `sent` then, and gives the baseline.
    pub fn update(&mut self, now: Time, sent: Time, taken: Duration) -> Duration {
        if sent >= self.round_began && now > self.round_began {
            self.rounds.rotate_right(1);
            (self.rounds[0], self.round_began) = (taken, now);
        }
        self.rounds[0] = self.rounds[0].min(taken);
        let borne_out = self.rounds.into_iter().fold(Duration::ZERO, Duration::max);
        self.recent.update(now, taken).min(self.confirmed.update(now, borne_out))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(200);

    /// The baseline after half a minute of round trips of ten answers, which begin with `first`.
    fn after(first: &[Duration]) -> Duration {
        let (mut baseline, mut now, mut base) = (Baseline::new(Class::Background), Time(0), TRIP);
        for taken in first.iter().copied().chain([TRIP; 150]) {
            let sent = now;
            now = now + taken;
            (0..10).for_each(|_| base = baseline.update(now, sent, taken));
        }
        base
    }

    #[test]
    fn round_trips_that_a_freeze_cut_short_are_soon_forgotten() {
        let cut = TRIP / 10;
        assert_eq!(after(&[cut]), TRIP);
        assert_eq!(after(&[TRIP, cut, cut, TRIP, cut]), TRIP);
    }

    #[test]
    fn a_standing_queue_is_not_taken_for_distance() {
        assert_eq!(after(&[TRIP / 10; ROUNDS]), TRIP / 10);
    }
}
