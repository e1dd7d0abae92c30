//! Limits on the requests that a caller sends beyond each operation's first.

use selvedge_types::{Duration, RateLimit, Time};

/// How many retries may be on their way at first.
const RETRY_BURST: u32 = 256;
/// One more is allowed this often.
const REFILL: Duration = Duration::from_millis(5);

/// A queue is hedged against for at most one read in so many, after a burst of `HEDGE_BURST`.
const READS_PER_HEDGE: u32 = 32;
const HEDGE_BURST: u32 = 16;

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

    /// An operation that has `taken` so many has succeeded.
    pub fn give_back(&mut self, taken: u8) {
        self.0.refund(REFILL * taken.into());
    }
}

/// Limits hedges against queues to a share of the reads.
#[derive(Clone, Debug, Default)]
pub struct HedgeBudget {
    /// In reads.
    debt: u32,
}

impl HedgeBudget {
    /// Counts a read.
    pub fn on_read(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// Takes one hedge, and says whether there was one.
    pub fn try_take(&mut self) -> bool {
        let allowed = self.debt < HEDGE_BURST * READS_PER_HEDGE;
        self.debt += u32::from(allowed) * READS_PER_HEDGE;
        allowed
    }
}
