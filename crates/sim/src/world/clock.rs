//! Virtual time, and each machine's imperfect view of it.

use selvedge_types::{Duration, Now, Rng, Time};

/// True time since the run began, in nanoseconds. No simulated process can read it.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;
pub const NEVER: Nanos = Nanos::MAX;

/// The true wall clock when a run begins: the start of 2030.
const FIRST_WALL_MS: i64 = 1_893_456_000_000;

/// Saturates, so that an absurd span means "never".
pub fn nanos(span: Duration) -> Nanos {
    u64::try_from(span.as_nanos()).unwrap_or(NEVER)
}

/// One machine's monotonic and wall clocks.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The monotonic reading when the run began.
    origin: Nanos,
    /// Ticks for every million true ones.
    rate: u64,
    /// How far the wall clock is ahead as a rule, and by a fault.
    skew_ms: i64,
    pub jump_ms: i64,
    /// The true time that each clock has missed.
    monotonic: Standstill,
    wall: Standstill,
}

#[derive(Clone, Copy, Debug, Default)]
struct Standstill {
    missed: Nanos,
    since: Option<Nanos>,
}

impl Standstill {
    /// The true time that the clock has counted by `at`.
    fn counted(&self, at: Nanos) -> Nanos {
        self.since.map_or(at, |since| since.min(at)).saturating_sub(self.missed)
    }

    /// Going to sleep and waking take a moment that the clock does count.
    fn end(&mut self, at: Nanos) {
        self.missed += self.since.take().map_or(0, |since| at.saturating_sub(since + MICROSECOND));
    }
}

impl Clock {
    /// A clock that runs up to `drift_ppm` fast or slow, and whose wall time is a little off.
    pub fn draw(rng: &mut Rng, drift_ppm: u32) -> Clock {
        let drift = u64::from(drift_ppm);
        Clock {
            origin: rng.below(1000 * SECOND),
            rate: 1_000_000 - drift + rng.below(2 * drift + 1),
            skew_ms: rng.below(41) as i64 - 20,
            jump_ms: 0,
            monotonic: Standstill::default(),
            wall: Standstill::default(),
        }
    }

    /// Stops the monotonic clock at `at`, and perhaps the wall clock too.
    pub fn stop(&mut self, at: Nanos, wall_too: bool) {
        self.monotonic.since.get_or_insert(at);
        self.wall.since = self.wall.since.or(wall_too.then_some(at));
    }

    pub fn is_stopped(&self) -> bool {
        self.monotonic.since.is_some()
    }

    /// The true time by `at`, less that for which both clocks stood still.
    pub fn knowable(&self, at: Nanos) -> Nanos {
        self.wall.counted(at)
    }

    /// Lets both clocks go on from where they stood.
    pub fn restart(&mut self, at: Nanos) {
        self.monotonic.end(at);
        self.wall.end(at);
    }

    /// What the clocks show at `at`.
    pub fn read(&self, at: Nanos) -> Now {
        let [elapsed, wall] = [self.monotonic, self.wall].map(|clock| {
            let at = clock.counted(at);
            at / 1_000_000 * self.rate + at % 1_000_000 * self.rate / 1_000_000
        });
        let wall_ms = (FIRST_WALL_MS + (wall / MILLISECOND) as i64 + self.skew_ms)
            .saturating_add(self.jump_ms);
        Now { time: Time(self.origin + elapsed), wall_ms: wall_ms.max(0) as u64 }
    }

    /// The first moment at which the monotonic clock shows `time`.
    pub fn when(&self, time: Time) -> Nanos {
        let elapsed = time.0.saturating_sub(self.origin);
        if elapsed > NEVER / 2 {
            return NEVER;
        }
        let part = (elapsed % self.rate * 1_000_000).div_ceil(self.rate);
        self.monotonic.missed + elapsed / self.rate * 1_000_000 + part
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_clock_misses_the_sleep_and_its_deadlines_move() {
        for (wall_too, wall_ms) in [(false, 20_000), (true, 0)] {
            let mut clock = Clock::draw(&mut Rng::new(1), 0);
            let before = clock.read(SECOND);
            clock.stop(SECOND, wall_too);
            clock.restart(21 * SECOND);
            let after = clock.read(21 * SECOND);
            assert_eq!(after.time - before.time, Duration::from_micros(1));
            assert_eq!(after.wall_ms - before.wall_ms, wall_ms);
            assert_eq!(clock.when(after.time + Duration::from_secs(1)), 22 * SECOND);
        }
    }

    #[test]
    fn a_deadline_is_reached_exactly_when_the_clock_says() {
        let mut rng = Rng::new(1);
        for _ in 0..10_000 {
            let clock = Clock::draw(&mut rng, 50_000);
            let deadline = clock.read(SECOND + rng.below(100_000 * SECOND)).time;
            let at = clock.when(deadline);
            assert!(clock.read(at).time >= deadline && clock.read(at - 1).time < deadline);
            assert_eq!(clock.when(Time::NEVER), NEVER);
        }
    }
}
