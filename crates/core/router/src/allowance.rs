//! Limits the requests that a caller repeats, or sends for operations that have waited long.
//!
//! In an outage, operations pile up for their whole budget, and each would ask again and again.
//! All of that would land on the peers as they come back. An operation that succeeds returns what
//! it took, so a backlog drains as fast as the peers serve it, and futile requests stay few.

use selvedge_types::{Duration, Time};

/// How many such requests may be on their way at first.
const BURST: u32 = 256;
/// One more is allowed this often.
const REFILL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct Allowance {
    /// When all that has been taken will have been refilled.
    full_at: Time,
}

impl Allowance {
    pub fn has_some(&self, now: Time) -> bool {
        self.full_at < now + REFILL * BURST
    }

    pub fn take(&mut self, now: Time) {
        self.full_at = self.full_at.max(now) + REFILL;
    }

    pub fn give_back(&mut self, taken: u8) {
        self.full_at.0 = self.full_at.0.saturating_sub((REFILL * taken.into()).as_nanos() as u64);
    }
}
