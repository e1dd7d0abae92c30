//! The operations that wait for a caller's window, and which of them are refused.
//!
//! A program that limits its own requests in flight is only slowed down. One that has gone past that
//! limit would fill any queue, so what it can't soon begin is refused.

use crate::window::{Ticket, Window};
use alloc::collections::VecDeque;
use selvedge_types::{Duration, Time};

/// The longest wait, for a caller that has lately gone past the limit.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// It counts as such a caller until nothing has been refused for this long.
const SHEDS_FOR: Duration = Duration::from_secs(2);

/// A queue of operations, by their ids.
#[derive(Clone, Debug, Default)]
pub struct Lobby {
    waiting: VecDeque<(u64, Time)>,
    sheds_until: Time,
}

impl Lobby {
    /// Whether no operation waits.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Queues an operation of a caller that `is_past_limit`, or not.
    pub fn push(&mut self, now: Time, id: u64, is_past_limit: bool) {
        self.waiting.push_back((id, now));
        if is_past_limit {
            self.sheds_until = now + SHEDS_FOR;
        }
    }

    /// The next operation that `window` has room for. While some are refused that is the newest, so
    /// those that are served have hardly waited.
    pub fn admit(&mut self, now: Time, window: &mut Window) -> Option<(u64, Ticket)> {
        let ticket = self.waiting.front().and_then(|_| window.enter(now));
        if !window.is_tight() {
            self.sheds_until = Time(0);
        }
        let (ticket, is_shedding) = (ticket?, now < self.sheds_until);
        let (id, _) = if is_shedding { self.waiting.pop_back() } else { self.waiting.pop_front() }?;
        Some((id, ticket))
    }

    /// The next operation to refuse.
    pub fn pop_overdue(&mut self, now: Time) -> Option<u64> {
        let is_due = self.deadline() <= now;
        let (id, _) = self.waiting.pop_front_if(|_| is_due)?;
        self.sheds_until = now + SHEDS_FOR;
        Some(id)
    }

    /// When there is one.
    pub fn deadline(&self) -> Time {
        let due = self.waiting.front().map(|&(_, since)| since + LONGEST_WAIT);
        due.filter(|&due| due < self.sheds_until).unwrap_or(Time::NEVER)
    }
}
