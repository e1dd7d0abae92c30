//! A clock, and what is due when.

use alloc::collections::BTreeMap;
use selvedge_types::{Duration, Time};

/// Items in order of time, and then in the order in which they were pushed.
pub struct Queue<T> {
    now: Time,
    items: BTreeMap<(Time, u64), T>,
    pushed: u64,
}

impl<T> Queue<T> {
    /// An empty queue whose clock reads `now`.
    pub fn new(now: Time) -> Queue<T> {
        Queue { now, items: BTreeMap::new(), pushed: 0 }
    }

    /// The clock, which never goes back.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Moves the clock on. Items that it passes become overdue.
    pub fn advance(&mut self, span: Duration) {
        self.now = self.now + span;
    }

    /// Adds an item that is due now.
    pub fn push(&mut self, item: T) {
        self.push_at(self.now, item);
    }

    /// Adds an item that is due at `at`.
    pub fn push_at(&mut self, at: Time, item: T) {
        self.pushed += 1;
        self.items.insert((at, self.pushed), item);
    }

    /// Takes the first item that is due by `end`, and moves the clock on to it.
    pub fn pop(&mut self, end: Time) -> Option<T> {
        let first = self.items.first_entry().filter(|first| first.key().0 <= end)?;
        self.now = self.now.max(first.key().0);
        Some(first.remove())
    }

    /// Takes out, in order and only as far as the iterator is read, the items that `pick` accepts.
    pub fn extract(&mut self, mut pick: impl FnMut(Time, &T) -> bool) -> impl Iterator<Item = T> {
        self.items.extract_if(.., move |&(at, _), item| pick(at, item)).map(|(_, item)| item)
    }
}
