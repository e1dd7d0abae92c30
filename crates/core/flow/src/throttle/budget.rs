//! The limit on the requests that a caller sends beyond each operation's first.

use selvedge_types::{Duration, RateLimit, Time};

/// How many retries may be on their way at first.
const RETRY_BURST: u32 = 256;
/// One more is allowed this often.
const REFILL: Duration = Duration::from_millis(5);

/// A hedge against a queue lengthens that queue, so it costs as much as this many retries.
const HEDGE_COST: u32 = 8;

/// Limits the requests that are repeated, or sent for operations that have waited long.
///
/// In an outage, operations pile up, and each would ask again and again. All of that would land on
/// the peers as they come back. An operation that succeeds returns what it took, so a backlog drains
/// as fast as the peers serve it, and futile requests stay few.
#[derive(Clone, Debug, Default)]
pub struct RetryBudget(RateLimit);

impl RetryBudget {
    /// Whether one more may be sent.
    pub fn has_some(&self, now: Time) -> bool {
        self.0.debt(now) < REFILL * RETRY_BURST
    }

    /// Counts one.
    pub fn take(&mut self, now: Time) {
        self.0.charge(now, REFILL);
    }

    /// Takes a hedge against a queue, and says whether there was one. Those are not given back, and
    /// leave half of the budget to retries.
    pub fn try_hedge(&mut self, now: Time) -> bool {
        let has_one = self.0.debt(now) < REFILL * RETRY_BURST / 2;
        self.0.charge(now, REFILL * HEDGE_COST * has_one.into());
        has_one
    }

    /// An operation that has `taken` so many has succeeded.
    pub fn give_back(&mut self, taken: u8) {
        self.0.refund(REFILL * taken.into());
    }
}
