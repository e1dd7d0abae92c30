//! The limit on the requests that are likely to be futile, or to land together.

use selvedge_types::{Duration, RateLimit, Time};

/// One more request is allowed this often, so that the end of a silence is found.
const REFILL: Duration = Duration::from_millis(50);

/// In a small fabric there are so many times as many.
const AMPLE_TIMES: u32 = 8;

/// A hedge against a queue lengthens that queue, so it costs as much as this many retries.
const HEDGE_COST: u32 = 8;

/// How likely a request is to be served, from the likeliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    /// Its operation has yet to ask that peer, or a view has made that worth doing again.
    Untried,
    /// It is a repeat, or a trial of a peer that is down, not ready or in a silent site.
    Doubtful {
        /// One for each earlier try, and two for a trial.
        doubts: u8,
        /// Which of the two.
        is_trial: bool,
    },
}

impl Prospect {
    /// That of a request after so many `tries`.
    pub const fn doubtful(tries: u8, is_trial: bool) -> Prospect {
        Prospect::Doubtful { doubts: tries.saturating_add(2 * is_trial as u8), is_trial }
    }
}

/// Limits the requests that are repeated, go to a silent site, or are for operations that have waited long.
///
/// In an outage, operations pile up, and all would land on the peers as they come back. Here only
/// answers earn such requests, as in TCP's slow start. So a backlog goes faster while hosts are prompt,
/// and slower once they are late, which leaves them time for new operations and their own recovery.
#[derive(Clone, Debug, Default)]
pub struct RetryBudget {
    spent: RateLimit,
    /// Whether the fabric has so many callers that their requests add up to a flood.
    pub is_scarce: bool,
}

impl RetryBudget {
    /// So many may be sent before any is answered, where they are scarce.
    pub const BURST: u32 = 64;

    fn price(&self) -> Duration {
        if self.is_scarce { REFILL } else { REFILL / AMPLE_TIMES }
    }

    /// From when one more with this `prospect` may be sent, if no operation succeeds. The doubtful
    /// leave half, so that they never keep back a request which would be served.
    pub fn allows_from(&self, prospect: Prospect) -> Time {
        let share = if prospect == Prospect::Untried { Self::BURST } else { Self::BURST / 2 };
        self.spent.paid_until().before(REFILL * share - self.price())
    }

    /// Counts one. Those that go unasked, as when a read follows a referral, leave no debt.
    pub fn take(&mut self, now: Time) {
        let left = (REFILL * Self::BURST).saturating_sub(self.spent.debt(now));
        self.spent.charge(now, self.price().min(left));
    }

    /// Takes a hedge against a queue, and says whether there was one. Those are not given back.
    pub fn try_hedge(&mut self, now: Time) -> bool {
        let has_one = now >= self.allows_from(Prospect::doubtful(1, false));
        self.spent.charge(now, self.price() * HEDGE_COST * has_one.into());
        has_one
    }

    /// A request has been refused by a peer with room. That costs what it would in a small fabric, or
    /// operations which must wait would leave nothing for those that could be served.
    pub fn on_cheap_refusal(&mut self) {
        self.spent.refund(self.price() - REFILL / AMPLE_TIMES);
    }

    /// An operation that has `taken` so many has succeeded. If the fabric `has_room`, that earns half
    /// a request more. If not, it returns half of them.
    pub fn give_back(&mut self, taken: u8, has_room: bool) {
        let taken = self.price() * taken.into();
        self.spent.refund(if has_room { taken + self.price() / 2 } else { taken / 2 });
    }
}
