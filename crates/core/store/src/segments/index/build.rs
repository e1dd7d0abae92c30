//! Building the index at a start, by a merge sort that needs little more memory than its result.

use super::{Entry, FILL, Index, PAGE, Page, key, page_of};
use alloc::collections::{BinaryHeap, binary_heap::PeekMut};
use alloc::vec::Vec;
use core::cmp::Reverse;

/// How many entries are sorted at a time.
const RUN: usize = 80 * PAGE;

/// Sorted runs are kept in pages, which the index reuses as the merge empties them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Builder {
    unsorted: Vec<Entry>,
    runs: Vec<Vec<Vec<Entry>>>,
}

impl Builder {
    pub fn push(&mut self, entry: Entry) {
        self.unsorted.push(entry);
        if self.unsorted.len() == RUN {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        self.unsorted.sort_unstable_by_key(|entry| key(&entry.name));
        self.runs.push(self.unsorted.chunks(PAGE).map(page_of).collect());
        self.unsorted.clear();
    }

    /// Of several entries for one name, keeps the newest that has a body.
    pub fn finish(mut self) -> Index {
        self.end_run();
        let rank = |entry: &Entry| (!entry.is_wanted(), entry.place());
        let mut pages: Vec<Vec<Entry>> = Vec::new();
        for entry in merge(self.runs) {
            match pages.last_mut().map(Vec::as_mut_slice) {
                Some([.., last]) if last.name == entry.name => {
                    *last = core::cmp::max_by_key(*last, entry, rank);
                }
                _ => match pages.last_mut().filter(|page| page.len() < FILL) {
                    Some(page) => page.push(entry),
                    None => pages.push(page_of(&[entry])),
                },
            }
        }
        Index {
            pages: pages.into_iter().map(|page| (key(&page[0].name), Page::of(page))).collect(),
        }
    }
}

fn merge(runs: Vec<Vec<Vec<Entry>>>) -> impl Iterator<Item = Entry> {
    let mut runs: Vec<_> =
        runs.into_iter().map(|run| run.into_iter().flatten().peekable()).collect();
    let heads = runs.iter_mut().enumerate();
    let mut heads: BinaryHeap<_> =
        heads.filter_map(|(at, run)| Some(Reverse((key(&run.peek()?.name), at)))).collect();
    core::iter::from_fn(move || {
        let mut head = heads.peek_mut()?;
        let run = &mut runs[head.0.1];
        let entry = run.next();
        match run.peek() {
            Some(next) => head.0.0 = key(&next.name),
            None => drop(PeekMut::pop(head)),
        }
        entry
    })
}
