//! The operations that may not ask yet, by what they wait for. Each gets a pass when that comes, so none polls.

use super::Prospect;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::cmp::Reverse;
use selvedge_types::{PeerId, Table};

/// What keeps a request back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// The [retry budget](super::RetryBudget) has none for it.
    Budget(Prospect),
    /// This peer's circuit breaker is open.
    Word(PeerId),
}

/// Among equals the newest goes first, since it has the most time left to be of use.
#[derive(Clone, Debug, Default)]
pub struct Waiters {
    queue: BTreeSet<(Wait, Reverse<u64>)>,
    waits: Table<u64, Vec<Wait>>,
}

impl Waiters {
    /// Has operation `id` wait, until it leaves.
    pub fn join(&mut self, id: u64, wait: Wait) {
        if self.queue.insert((wait, Reverse(id))) {
            self.waits.entry(id).or_default().push(wait);
        }
    }

    /// Ends all its waits.
    pub fn leave(&mut self, id: u64) {
        if !self.queue.is_empty() {
            for wait in self.waits.remove(&id).into_iter().flatten() {
                self.queue.remove(&(wait, Reverse(id)));
            }
        }
    }

    /// The first of its waits.
    pub fn of(&self, id: u64) -> Option<Wait> {
        self.waits.get(&id)?.iter().copied().min()
    }

    /// The first that waits for the budget.
    pub fn next_for_budget(&self) -> Option<(u64, Prospect)> {
        match *self.queue.first()? {
            (Wait::Budget(prospect), Reverse(id)) => Some((id, prospect)),
            (Wait::Word(_), _) => None,
        }
    }

    /// Those that wait for a word from `peer`, in order.
    pub fn for_word(&self, peer: PeerId) -> impl Iterator<Item = u64> {
        let wait = Wait::Word(peer);
        self.queue.range((wait, Reverse(u64::MAX))..=(wait, Reverse(0))).map(|it| it.1.0)
    }
}
