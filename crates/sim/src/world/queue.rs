//! Things that will happen, in the order of their times and then of their scheduling.

use super::clock::{NEVER, Nanos};
use std::{cmp::Reverse, collections::BinaryHeap};

/// Items stay in a slab, so that the heap moves only small keys.
pub struct Queue<T> {
    heap: BinaryHeap<Reverse<(Nanos, u64, u32)>>,
    items: Vec<Option<T>>,
    free: Vec<u32>,
    scheduled: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { heap: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), scheduled: 0 }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, at: Nanos, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[place as usize] = Some(item);
        self.scheduled += 1;
        self.heap.push(Reverse((at, self.scheduled, place)));
    }

    /// When the first item is due.
    pub fn next(&self) -> Nanos {
        self.heap.peek().map_or(NEVER, |first| first.0.0)
    }

    /// The first item, if it is due before `end`.
    pub fn pop_before(&mut self, end: Nanos) -> Option<(Nanos, T)> {
        if self.next() >= end {
            return None;
        }
        let Reverse((at, _, place)) = self.heap.pop()?;
        self.free.push(place);
        Some((at, self.items[place as usize].take()?))
    }
}
