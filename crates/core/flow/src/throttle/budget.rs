//! The limit on the requests that a caller sends beyond each operation's first.

use selvedge_types::spans::MEMORY;
use selvedge_types::{Duration, RateLimit, Time};

/// How many retries may be on their way at first.
const RETRY_BURST: u32 = 256;
/// One more is allowed this often.
const REFILL: Duration = Duration::from_millis(5);

/// A hedge against a queue lengthens that queue, so it costs as much as this many retries.
const HEDGE_COST: u32 = 8;

/// The backlog may run ahead of its turns by one part in so many of an operation's time left. So the
/// youngest go first, and those that could hardly end in time go last.
const LEAD_PARTS: u32 = 8;

/// Limits the requests that are repeated, or sent for operations that have waited long.
///
/// In an outage, operations pile up, and each would ask again and again. All of that would land on
/// the peers as they come back. An operation that succeeds returns what it took, so a backlog drains
/// as fast as the peers serve it, and futile requests stay few.
#[derive(Clone, Debug, Default)]
pub struct RetryBudget {
    retries: RateLimit,
    /// Counts the requests of the oldest operations, by how late the caller's host was for each.
    backlog: RateLimit,
    /// Until when an outage counts as having outlasted some operations.
    outlasted_until: Time,
}

impl RetryBudget {
    /// Whether one more may be sent.
    pub fn has_some(&self, now: Time) -> bool {
        self.retries.debt(now) < REFILL * RETRY_BURST
    }

    /// Counts one.
    pub fn take(&mut self, now: Time) {
        self.retries.charge(now, REFILL);
    }

    /// Takes a hedge against a queue, and says whether there was one. Those are not given back, and
    /// leave half of the budget to retries.
    pub fn try_hedge(&mut self, now: Time) -> bool {
        let has_one = self.retries.debt(now) < REFILL * RETRY_BURST / 2;
        self.retries.charge(now, REFILL * HEDGE_COST * has_one.into());
        has_one
    }

    /// An operation has run out of time. So there may be ten seconds' worth of others behind it, which
    /// busy hosts could serve only in place of new ones.
    pub fn on_outlasted(&mut self, now: Time) {
        self.outlasted_until = now + MEMORY;
    }

    /// Whether an operation of such a backlog, with so much time `left`, may send a request.
    pub fn has_turn(&self, now: Time, left: Duration) -> bool {
        self.backlog.debt(now) <= left / LEAD_PARTS
    }

    /// Counts that request, after which the backlog must `rest`.
    pub fn take_turn(&mut self, now: Time, rest: Duration) {
        self.backlog.charge(now, rest * (now < self.outlasted_until).into());
    }

    /// An operation that has `taken` so many has succeeded.
    pub fn give_back(&mut self, taken: u8) {
        self.retries.refund(REFILL * taken.into());
    }
}
