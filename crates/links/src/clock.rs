//! The real clocks and the real entropy.

use rustix::time::{ClockId, clock_gettime};
use selvedge_types::{Duration, Now, Time};
use std::time::{Instant, SystemTime};

/// Two clocks that were read further apart than this are read again. The core would take the gap
/// for a jump of the wall clock.
const TOGETHER: Duration = Duration::from_millis(10);

/// Turns the machine's clocks into the core's time, which goes on while the machine is suspended.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Duration,
    /// Added to the wall clock. Only the fault switch sets it.
    pub offset_ms: i64,
}

impl Default for Clock {
    fn default() -> Clock {
        Clock { start: since_boot(), offset_ms: 0 }
    }
}

impl Clock {
    /// Reads both clocks.
    pub fn now(&self) -> Now {
        loop {
            let before = self.time();
            let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let time = self.time();
            if time - before < TOGETHER {
                return Now { time, wall_ms: wall_ms.saturating_add_signed(self.offset_ms) };
            }
        }
    }

    fn time(&self) -> Time {
        Time::default() + since_boot().saturating_sub(self.start)
    }

    /// The core's time at an `instant` that has passed.
    pub fn time_of(&self, instant: Instant) -> Time {
        self.time().before(instant.elapsed())
    }

    /// When the core's `time` comes, if ever, unless the machine sleeps before then.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        (time != Time::NEVER).then(|| Instant::now() + (time - self.time()))
    }
}

/// Dates what one socket receives, by the kernel's stamps.
pub(crate) struct Stamps {
    /// Whatever is read now has come since then.
    emptied: Instant,
    /// Both clocks, just before the last read.
    read: (Instant, Duration),
}

impl Stamps {
    pub fn new() -> Stamps {
        Stamps { emptied: Instant::now(), read: (Instant::now(), Duration::ZERO) }
    }

    /// Call this before each read.
    pub fn begin(&mut self) {
        // In this order, losing the processor in between makes a wait seem shorter, never longer.
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.read = (Instant::now(), wall);
    }

    /// The last read has left nothing.
    pub fn on_emptied(&mut self) {
        self.emptied = self.read.0;
    }

    /// When a packet of the last read came. Stamps are of the wall clock, which can be set, so one
    /// that can't be true counts as no wait.
    pub fn date(&self, stamp: Option<Duration>) -> Instant {
        let (now, wall) = self.read;
        let arrived = stamp.and_then(|stamp| now.checked_sub(wall.checked_sub(stamp)?));
        arrived.filter(|&arrived| arrived >= self.emptied).unwrap_or_else(Instant::now)
    }
}

/// Unlike `Instant`, this clock counts a suspend.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine booted in the past")
}

/// A number from the operating system's generator.
pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has a random generator")
}
