//! Time as an input.

use core::ops::{Add, Sub};
pub use core::time::Duration;
use serde::{Deserialize, Serialize};

/// A reading of one process's monotonic clock, in nanoseconds. It may drift, and it keeps
/// running while the process is paused. Readings of different processes can't be compared.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub u64);

impl Time {
    /// The deadline of a machine that wants no tick.
    pub const NEVER: Time = Time(u64::MAX);

    /// The time `span` earlier, or the clock's origin.
    pub fn before(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Compares two spans where `<` can't be used, as in an assertion about constants.
pub const fn is_shorter(span: Duration, than: Duration) -> bool {
    span.as_nanos() < than.as_nanos()
}

/// Both clocks at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Now {
    /// The monotonic clock, for every timeout.
    pub time: Time,
    /// Milliseconds since 1970. It may jump either way, so no promise depends on it.
    pub wall_ms: u64,
}
