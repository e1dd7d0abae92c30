//! Building the index at a start, by a merge sort that needs little more memory than its result.

use super::{Entry, FILL, Index, Label, Labels, PAGE, Page, key, page_of};
use crate::segments::format::Place;
use alloc::collections::{BinaryHeap, binary_heap::PeekMut};
use alloc::vec::Vec;
use core::cmp::Reverse;
use selvedge_types::pin::Dropped;
use selvedge_types::{Hash, Pins};

/// How many entries are sorted at a time.
const RUN: usize = 80 * PAGE;

/// Sorted runs are kept in pages, which the index reuses as the merge empties them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Builder {
    unsorted: Vec<Entry>,
    runs: Vec<Vec<Vec<Entry>>>,
    /// The pins of the records, which the index's own labels replace.
    recorded: Labels,
}

/// What becomes of a record that is not its name's place.
pub(crate) enum Surplus {
    Dead,
    /// It may have a pin that no other record has, so the name must be written again.
    Needed,
}

impl Builder {
    pub fn push(&mut self, name: Hash, place: Place, pins: Pins) {
        self.unsorted.push(Entry::new(name, place, self.recorded.intern(pins.into())));
        if self.unsorted.len() == RUN {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        self.unsorted.sort_unstable_by_key(|entry| key(&entry.name));
        self.runs.push(self.unsorted.chunks(PAGE).map(page_of).collect());
        self.unsorted.clear();
    }

    /// Gives each name the pins of all its records, and the newest body.
    pub fn finish(
        mut self,
        dropped: &Dropped,
        mut surplus: impl FnMut(Hash, u32, Surplus),
    ) -> Index {
        self.end_run();
        let (mut labels, mut pages) = (Labels::default(), Vec::<Vec<Entry>>::new());
        let (mut merged, mut records) = (merge(self.runs).peekable(), Vec::new());
        while let Some(record) = merged.next() {
            let pins = dropped.strip(self.recorded.get(record.label()).label.pins.clone());
            let name = record.name;
            records.push((record.place(), pins));
            if merged.peek().is_some_and(|next| next.name == name) {
                continue;
            }
            if let Some((place, label)) = combine(&mut records, |at, it| surplus(name, at, it)) {
                let entry = Entry::new(name, place, labels.intern(label));
                labels.add(entry.label(), entry.size());
                match pages.last_mut().filter(|page| page.len() < FILL) {
                    Some(page) => page.push(entry),
                    None => pages.push(page_of(&[entry])),
                }
            }
            records.clear();
        }
        let pages = pages.into_iter().map(|page| (key(&page[0].name), Page::of(page, &labels)));
        Index { pages: pages.collect(), labels }
    }
}

/// The place and label that one name's records make, unless they leave nothing to keep.
fn combine(
    records: &mut [(Place, Pins)],
    mut surplus: impl FnMut(u32, Surplus),
) -> Option<(Place, Label)> {
    records.sort_unstable_by_key(|(place, _)| Reverse((place.body.is_some(), *place)));
    let pins = records[1..].iter().fold(records[0].1.clone(), |all, (_, pins)| all.join(pins));
    let listing = records.iter().find(|(_, own)| *own == pins).map(|(place, _)| place.segment);
    let (newest, segment) = (records[0].0, listing.unwrap_or(records[0].0.segment));
    let has_body = newest.body.is_some() && pins != Pins::TakenDown;
    let place = if has_body { newest } else { Place { segment, body: None } };
    let is_kept = has_body || !pins.is_none();
    for (other, _) in &*records {
        if listing.is_none() {
            surplus(other.segment, Surplus::Needed);
        }
        if *other != place || !is_kept {
            surplus(other.segment, Surplus::Dead);
        }
    }
    let segment = (segment != place.segment).then_some(segment);
    is_kept.then_some((place, Label { pins, segment }))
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
