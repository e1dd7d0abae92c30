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

    /// When the core's `time` comes, if ever, unless the machine sleeps before then.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        (time != Time::NEVER).then(|| Instant::now() + (time - self.time()))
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
