//! Building the index at a start, by a merge sort that goes in steps and needs little more memory
//! than its result.

use super::{Entry, FILL, Index, Key, Label, Labels, PAGE, PAGE_BYTES, Page, key, page_of};
use crate::segments::format::Place;
use alloc::collections::{BinaryHeap, binary_heap::PeekMut};
use alloc::vec::{IntoIter, Vec};
use core::cmp::Reverse;
use core::iter::{Flatten, Peekable};
use selvedge_types::pin::Dropped;
use selvedge_types::{Hash, Pins};

/// How many entries are sorted at a time.
const RUN: usize = 80 * PAGE;

/// How many records one step of a merge takes.
const STEP: usize = 2 * RUN;

/// Sorted entries, in pages that are freed as a merge empties them.
type Run = Vec<Vec<Entry>>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Builder {
    unsorted: Vec<Entry>,
    runs: Vec<Run>,
    records: usize,
    /// The pins of the records, which the index's own labels replace.
    recorded: Labels,
    merge: Option<Merge>,
    /// What the merge has given so far: one run if it squeezes, and else the index.
    squeezed: Run,
    page: Vec<Entry>,
    index: Index,
}

/// What a merge has found out about a record.
pub(crate) enum Finding<'a> {
    /// It is its name's place.
    Kept(&'a Label),
    /// Another record has replaced it.
    Dead,
    /// Its name has no live pin, and no body.
    Forgotten,
    /// It may have a pin that no other record has, so the name must be written again.
    Needed,
}

impl Builder {
    pub fn push(&mut self, name: Hash, place: Place, pins: Pins) {
        self.unsorted.push(Entry::new(name, place, self.recorded.intern(pins.into())));
        self.records += 1;
        if self.unsorted.len() == RUN {
            self.end_run();
        }
    }

    /// The memory that the records take.
    pub fn memory(&self) -> u64 {
        (self.records / PAGE * PAGE_BYTES + self.recorded.memory()) as u64
    }

    fn end_run(&mut self) {
        self.unsorted.sort_unstable_by_key(|entry| key(&entry.name));
        self.runs.push(self.unsorted.chunks(PAGE).map(page_of).collect());
        self.unsorted.clear();
    }

    /// Shows the next names to `take`, each with all its records. Says whether they were the last.
    fn step(&mut self, mut take: impl FnMut(&mut Builder, &mut Vec<Entry>)) -> bool {
        let mut merge = self.merge.take().unwrap_or_else(|| {
            self.end_run();
            Merge::of(core::mem::take(&mut self.runs))
        });
        let (mut records, mut taken) = (Vec::new(), 0);
        while let Some((name, record)) = merge.pop() {
            records.push(record);
            if merge.heads.peek().is_none_or(|next| next.0.0 != name) {
                taken += records.len();
                take(self, &mut records);
                records.clear();
                if taken >= STEP {
                    self.merge = Some(merge);
                    return false;
                }
            }
        }
        true
    }

    /// Takes a step in dropping the records that say nothing which another does not. Says whether
    /// that is done. Nothing may be pushed until then.
    pub fn squeeze(&mut self, mut found: impl FnMut(Hash, Place, Finding)) -> bool {
        let is_done = self.step(|this, records| {
            records.sort_unstable_by_key(|it| Reverse((it.size().is_some(), it.place())));
            let pins = |entry: &Entry| &this.recorded.get(entry.label()).label.pins;
            for (at, record) in records.iter().enumerate() {
                if records[..at].iter().any(|better| pins(better).covers(pins(record))) {
                    this.records -= 1;
                    found(record.name, record.place(), Finding::Dead);
                } else if let Some(page) = this.squeezed.last_mut().filter(|it| it.len() < PAGE) {
                    page.push(*record);
                } else {
                    this.squeezed.push(page_of(&[*record]));
                }
            }
        });
        if is_done {
            self.runs.push(core::mem::take(&mut self.squeezed));
        }
        is_done
    }

    /// Takes a step in giving each name the pins of all its records, and the newest body. The last
    /// step gives the index.
    pub fn finish(
        &mut self,
        dropped: &Dropped,
        mut found: impl FnMut(Hash, Place, Finding),
    ) -> Option<Index> {
        let mut own = Vec::new();
        let is_done = self.step(|this, records| {
            let pins = |it: &Entry| dropped.strip(this.recorded.get(it.label()).label.pins.clone());
            own.clear();
            own.extend(records.iter().map(|it| (it.place(), pins(it))));
            let name = records[0].name;
            if let Some((place, label)) = combine(&mut own, |at, it| found(name, at, it)) {
                found(name, place, Finding::Kept(&label));
                let entry = Entry::new(name, place, this.index.labels.intern(label));
                this.index.labels.add(entry.label(), entry.size());
                this.page.push(entry);
                if this.page.len() == FILL {
                    this.end_page();
                }
            }
        });
        is_done.then(|| {
            self.end_page();
            core::mem::take(&mut self.index)
        })
    }

    fn end_page(&mut self) {
        if let Some(first) = self.page.first() {
            let page = Page::of(page_of(&self.page), &self.index.labels);
            self.index.pages.insert(key(&first.name), page);
            self.page.clear();
        }
    }
}

/// The place and label that one name's records make, unless they leave nothing to keep.
fn combine(
    records: &mut [(Place, Pins)],
    mut found: impl FnMut(Place, Finding),
) -> Option<(Place, Label)> {
    records.sort_unstable_by_key(|(place, _)| Reverse((place.body.is_some(), *place)));
    let pins = records[1..].iter().fold(records[0].1.clone(), |all, (_, pins)| all.join(pins));
    let listing = records.iter().find(|(_, own)| *own == pins).map(|(place, _)| place.segment);
    let (newest, segment) = (records[0].0, listing.unwrap_or(records[0].0.segment));
    let has_body = newest.body.is_some() && pins != Pins::TakenDown;
    let place = if has_body { newest } else { Place { segment, body: None } };
    let is_kept = has_body || !pins.is_none();
    for &(other, _) in &*records {
        if listing.is_none() {
            found(other, Finding::Needed);
        }
        if !is_kept {
            found(other, Finding::Forgotten);
        } else if other != place {
            found(other, Finding::Dead);
        }
    }
    let segment = (segment != place.segment).then_some(segment);
    is_kept.then_some((place, Label { pins, segment }))
}

#[derive(Clone, Debug)]
struct Merge {
    runs: Vec<Peekable<Flatten<IntoIter<Vec<Entry>>>>>,
    /// The next name of each run that has one.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
}

impl Merge {
    fn of(runs: Vec<Run>) -> Merge {
        let mut runs: Vec<_> =
            runs.into_iter().map(|run| run.into_iter().flatten().peekable()).collect();
        let heads = runs.iter_mut().enumerate();
        let heads = heads.filter_map(|(at, run)| Some(Reverse((key(&run.peek()?.name), at))));
        Merge { heads: heads.collect(), runs }
    }

    fn pop(&mut self) -> Option<(Key, Entry)> {
        let mut head = self.heads.peek_mut()?;
        let (name, run) = (head.0.0, &mut self.runs[head.0.1]);
        let entry = run.next()?;
        match run.peek() {
            Some(next) => head.0.0 = key(&next.name),
            None => drop(PeekMut::pop(head)),
        }
        Some((name, entry))
    }
}
