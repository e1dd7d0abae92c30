//! Things that will happen, in the order of their times and then of their scheduling.

use super::clock::{NEVER, Nanos};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// Items stay in a slab, so that the heaps move only small keys: a time, a serial number and a
/// place in the slab.
type Key = (Nanos, u64, u32);

/// A window's items are taken from the heap together, so that they can be looked at in advance.
pub struct Queue<T> {
    later: BinaryHeap<Reverse<Key>>,
    /// What was due in the open window when it opened, and what has been added to it since.
    foreseen: VecDeque<Key>,
    added: BinaryHeap<Reverse<Key>>,
    window_end: Nanos,
    items: Vec<Option<T>>,
    free: Vec<u32>,
    scheduled: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (later, foreseen, added, items, free) = Default::default();
        Queue { later, foreseen, added, window_end: 0, items, free, scheduled: 0 }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, at: Nanos, item: T) {
        self.scheduled += 1;
        self.insert(at, self.scheduled, item);
    }

    /// Adds an item whose place among those of the same time is given.
    pub fn insert(&mut self, at: Nanos, serial: u64, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[place as usize] = Some(item);
        let heap = if at < self.window_end { &mut self.added } else { &mut self.later };
        heap.push(Reverse((at, serial, place)));
        // The next free place has usually left the cache.
        self.free.last().into_iter().for_each(|&next| super::prefetch(&self.items[next as usize]));
    }

    /// When the first item is due.
    pub fn next(&self) -> Nanos {
        let heaps = [&self.added, &self.later].into_iter().filter_map(|heap| Some(heap.peek()?.0));
        heaps.chain(self.foreseen.front().copied()).map(|key| key.0).fold(NEVER, Nanos::min)
    }

    /// Opens a window, once the last one is empty.
    pub fn open(&mut self, end: Nanos) {
        self.window_end = end;
        while let Some(&Reverse(key)) = self.later.peek().filter(|first| first.0.0 < end) {
            super::prefetch(&self.items[key.2 as usize]);
            self.foreseen.push_back(key);
            self.later.pop();
        }
    }

    /// A coming item of the window. Others may yet be added before it.
    pub fn ahead(&self, by: usize) -> Option<&T> {
        self.items[self.foreseen.get(by)?.2 as usize].as_ref()
    }

    /// The window's first item if it is due before `end`, and whether it was foreseen.
    pub fn pop_before(&mut self, end: Nanos) -> Option<(Nanos, T, bool)> {
        let added = self.added.peek().map(|first| &first.0);
        let foreseen = self.foreseen.front().filter(|&key| added.is_none_or(|added| key < added));
        let &(at, _, place) = foreseen.or(added).filter(|key| key.0 < end)?;
        let is_foreseen = foreseen.is_some();
        if is_foreseen {
            self.foreseen.pop_front();
        } else {
            self.added.pop();
        }
        self.free.push(place);
        Some((at, self.items[place as usize].take()?, is_foreseen))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Rng;

    #[test]
    fn items_come_in_order_of_time_and_scheduling_whenever_they_were_added() {
        let (mut rng, mut queue) = (Rng::new(1), Queue::default());
        let (mut serials, mut popped) = (0..2000, Vec::new());
        for end in (10..2000).step_by(10) {
            queue.push(end - 10 + rng.below(30), serials.next());
            queue.open(end);
            while let Some((at, serial, _)) = queue.pop_before(end) {
                assert!(at < end);
                popped.extend(serial.map(|serial| (at, serial)));
                serials
                    .next()
                    .into_iter()
                    .for_each(|next| queue.push(at + rng.below(30), Some(next)));
            }
            assert!(queue.next() >= end);
        }
        assert!(popped.len() == 2000 && popped.is_sorted());
    }
}
