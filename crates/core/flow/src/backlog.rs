//! Why transfers wait: a burst, an outage or an overload. Only an overload refuses any.

use selvedge_types::spans::{MEMORY, RECENT};
use selvedge_types::{Duration, Time};

/// If a line brings no answer for this long while transfers wait, it is an outage, and what was under way is lost.
const OUTAGE: Duration = Duration::from_secs(3);
/// A transfer that has waited this long in a queue that moves is in a standing one, and no burst.
const LONGEST_QUEUEING: Duration = Duration::from_secs(2);
/// A line may have been back for this long before a link is, since TCP repeats a dial no sooner.
const SPAN: Duration = Duration::from_secs(1);

/// A transfer that has nothing but a place in a queue.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    /// Its id.
    pub id: u64,
    /// When it got that place.
    pub since: Time,
    /// Whether its caller has as many transfers without it as it may.
    pub is_surplus: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    /// When each line last brought an answer, or got a queue.
    heard: [Time; 2],
    /// When a line last began to move again.
    moving_since: Time,
    /// Transfers with lower ids are left over from an outage, and go after all others.
    pub first_fresh: u64,
    /// Until when the queues may be long only because of an outage.
    drains_until: Time,
    full_until: Time,
    overloaded_until: Time,
    /// The first ids of the last span and of the present one, and when that began.
    spans: [u64; 2],
    span_began: Time,
    next_id: u64,
}

impl Backlog {
    /// Notes that transfer `id` wants to begin.
    pub fn on_opening(&mut self, now: Time, id: u64) {
        if now - self.span_began >= SPAN {
            let last = if now - self.span_began < 2 * SPAN { self.spans[1] } else { self.next_id };
            (self.spans, self.span_began) = ([last, self.next_id], now);
        }
        self.next_id = self.next_id.max(id + 1);
    }

    /// A `line` that had no queue has one. An idle caller has had no answers since it asked nothing.
    pub fn on_queue(&mut self, now: Time, line: usize) {
        self.heard[line] = now;
    }

    /// Notes an answer by a `line` that has a queue. Returns whether it ends an outage.
    pub fn on_heard(&mut self, now: Time, line: usize) -> bool {
        let silence = now - core::mem::replace(&mut self.heard[line], now);
        if silence >= RECENT {
            self.moving_since = now;
        }
        if silence > OUTAGE {
            let is_idle = now - self.span_began >= 2 * SPAN;
            self.first_fresh = if is_idle { self.next_id } else { self.spans[0] };
            self.expect(now);
        }
        silence > OUTAGE
    }

    pub fn expect(&mut self, now: Time) {
        (self.drains_until, self.overloaded_until) = (now + MEMORY, Time(0));
    }

    pub fn is_still(&self, now: Time, line: usize) -> bool {
        now - self.heard[line] >= RECENT
    }

    /// As many wait as may, and one that has begun has waited for `bulk_wait`. It can't be refused.
    pub fn on_full(&mut self, now: Time, bulk_wait: Duration) {
        if bulk_wait > SPAN {
            self.full_until = now + SPAN;
        }
    }

    /// Whether transfers should end before more begin.
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until.max(self.overloaded_until)
    }

    /// Whether a transfer that has begun, and has waited `since` then, goes before later ones.
    pub fn goes_first(&self, now: Time, since: Time) -> bool {
        self.is_overloaded(now) || self.is_full(now) && now - since > SPAN
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Whether to refuse `waiter`, while `others` wait too. Up to `limit` may wait however long, so a
    /// caller that keeps to that is only slowed down.
    pub fn sheds(&mut self, now: Time, waiter: Waiter, others: usize, limit: usize) -> bool {
        let is_left_over = now < self.drains_until || waiter.id < self.first_fresh;
        let is_standing = now - waiter.since.max(self.moving_since) > LONGEST_QUEUEING;
        let sheds = waiter.is_surplus || !is_left_over && others >= limit && is_standing;
        if sheds {
            self.overloaded_until = now + LONGEST_QUEUEING;
        }
        sheds
    }
}
