//! The real clocks and the real entropy.

use selvedge_types::{Duration, Now, Time};
use std::time::{Instant, SystemTime};

/// Turns the machine's clocks into the core's time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    /// Added to the wall clock. Only the fault switch sets it.
    pub offset_ms: i64,
}

impl Default for Clock {
    fn default() -> Clock {
        Clock { start: Instant::now(), offset_ms: 0 }
    }
}

impl Clock {
    /// Reads both clocks.
    pub fn now(&self) -> Now {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Now {
            time: Time::default() + self.start.elapsed(),
            wall_ms: wall_ms.saturating_add_signed(self.offset_ms),
        }
    }

    /// When the core's `time` comes, if ever.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        (time != Time::NEVER).then(|| self.start + Duration::from_nanos(time.0))
    }
}

/// A number from the operating system's generator.
pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has a random generator")
}
