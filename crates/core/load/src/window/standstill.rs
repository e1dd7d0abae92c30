//! The times in which nothing at all is served, as when a hypervisor or a quota stops the host.
//!
//! A queue delays answers, but they keep coming. A standstill would be as long if less were sent,
//! so it counts neither as lateness nor against the rate. A full window's answers can come in bunches
//! too, so the caller's own timer must have been late.

use super::ONSET;
use core::ops::Range;
use selvedge_types::{Duration, Time};

/// A gap in which so many answers were to be expected is no chance.
const MISSED: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Standstill {
    /// How many operations have been in flight since the last answer.
    pub awaited: u32,
    /// Whether a timer has been late since.
    pub has_overslept: bool,
    ended: Time,
    lasted: Duration,
}

impl Standstill {
    /// Takes the `gap` before an answer, while operations take `usual`. Gives it if it was a standstill.
    pub fn on_served(&mut self, gap: Range<Time>, usual: Duration, in_flight: usize) -> Duration {
        let awaited = core::mem::replace(&mut self.awaited, in_flight as u32);
        let lasted = gap.end - gap.start;
        let is_long = lasted >= ONSET && lasted.saturating_mul(awaited) >= usual * MISSED;
        if !(core::mem::take(&mut self.has_overslept) && is_long) {
            return Duration::ZERO;
        }
        (self.ended, self.lasted) = (gap.end, lasted);
        lasted
    }

    /// The time since `began`, without the last standstill.
    pub fn time_since(&self, now: Time, began: Time) -> Duration {
        (now - began).saturating_sub(self.lasted.min(self.ended - began))
    }
}
