//! Why transfers wait: a burst, an outage or an overload. Only an overload refuses any.

use selvedge_types::{Duration, Time};

/// A line that has brought no answer of any kind for this long, while transfers wait, stands still.
const STILL: Duration = Duration::from_secs(1);
/// If that lasts this long it is an outage, and what was under way is lost.
const OUTAGE: Duration = Duration::from_secs(3);
/// An outage's backlog has been served or given up within this time.
const DRAINS_IN: Duration = Duration::from_secs(10);
/// A transfer that has waited this long in a queue that moves is in a standing one, and no burst.
const LONGEST_QUEUEING: Duration = Duration::from_secs(2);
/// An overloaded caller lets as many wait as began in the last span of this length. A line may also
/// have been back for this long before a link is, since TCP repeats a dial no sooner.
const SPAN: Duration = Duration::from_secs(1);
/// It never lets fewer wait than this.
const LEAST_WAITING: usize = 8;

/// A transfer that has nothing but a place in a queue.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    /// Its id.
    pub id: u64,
    /// When it got that place.
    pub since: Time,
    /// Whether it is part of a file, whose reader can't do without any.
    pub is_patient: bool,
}

/// The transfers that began in one span.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    first_id: u64,
    admitted: usize,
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
    /// The last span and the present one, and when that began.
    spans: [Span; 2],
    span_began: Time,
    next_id: u64,
}

impl Backlog {
    /// Notes that transfer `id` wants to begin, and whether it may.
    pub fn on_opening(&mut self, now: Time, id: u64, is_admitted: bool) {
        if now - self.span_began >= SPAN {
            let fresh = Span { first_id: self.next_id, admitted: 0 };
            let last = if now - self.span_began < 2 * SPAN { self.spans[1] } else { fresh };
            (self.spans, self.span_began) = ([last, fresh], now);
        }
        self.next_id = self.next_id.max(id + 1);
        self.spans[1].admitted += usize::from(is_admitted);
    }

    /// A `line` that had no queue has one. An idle caller has had no answers since it asked nothing.
    pub fn on_queue(&mut self, now: Time, line: usize) {
        self.heard[line] = now;
    }

    /// Notes an answer by a `line` that has a queue. Returns whether it ends an outage.
    pub fn on_heard(&mut self, now: Time, line: usize) -> bool {
        let silence = now - core::mem::replace(&mut self.heard[line], now);
        if silence >= STILL {
            self.moving_since = now;
        }
        if silence > OUTAGE {
            let is_idle = now - self.span_began >= 2 * SPAN;
            self.first_fresh = if is_idle { self.next_id } else { self.spans[0].first_id };
            self.expect(now);
        }
        silence > OUTAGE
    }

    pub fn expect(&mut self, now: Time) {
        (self.drains_until, self.overloaded_until) = (now + DRAINS_IN, Time(0));
    }

    pub fn is_still(&self, now: Time, line: usize) -> bool {
        now - self.heard[line] >= STILL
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

    /// Whether a transfer that has begun, and has waited `since` then, then goes before later ones.
    pub fn goes_first(&self, now: Time, since: Time) -> bool {
        self.is_overloaded(now) || now - since > SPAN
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Whether to refuse `waiter`, while `others` wait too. Up to `limit` may wait however long, so a
    /// caller that keeps to that is only slowed down. Past it, the queue is kept short until it is
    /// offered no more than it serves.
    pub fn sheds(&mut self, now: Time, waiter: Waiter, others: usize, limit: usize) -> bool {
        if now < self.drains_until || waiter.id < self.first_fresh {
            return false;
        }
        let sheds = if waiter.since == now && self.is_overloaded(now) {
            let served = self.spans[0].admitted.clamp(LEAST_WAITING.min(limit), limit);
            others >= if waiter.is_patient { limit } else { served }
        } else {
            others >= limit && now - waiter.since.max(self.moving_since) > LONGEST_QUEUEING
        };
        if sheds {
            self.overloaded_until = now + LONGEST_QUEUEING;
        }
        sheds
    }
}
