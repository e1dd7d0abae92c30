//! Making entries from the segments' records, by a merge sort that goes in steps and frees its
//! input as it goes.

use super::entry::{ENTRY, Entry, Key, key};
use super::{Label, Labels};
use crate::segments::format::Place;
use alloc::collections::{BinaryHeap, binary_heap::PeekMut};
use alloc::vec::{IntoIter, Vec};
use core::cmp::Reverse;
use core::iter::{Flatten, Peekable};
use selvedge_types::pin::Dropped;
use selvedge_types::{Hash, Pins};

/// How many entries fit in 8 KiB. With one small size, no allocator can waste much.
const PAGE: usize = 8192 / ENTRY;

/// How many entries are sorted at a time.
const RUN: usize = 80 * PAGE;

/// How many records one step of a merge takes.
const STEP: usize = RUN / 2;

/// Sorted entries, in pages that are freed as a merge empties them.
type Run = Vec<Vec<Entry>>;

/// What one record says of its name.
#[derive(Clone, Debug)]
pub(crate) struct Recorded {
    pub place: Place,
    pub pins: Pins,
    /// Whether it shows a body that was durable here, and is gone.
    pub was_held: bool,
}

impl Recorded {
    /// One that was kept as an entry, with its pins among `labels`.
    pub fn of(entry: &Entry, labels: &Labels) -> Recorded {
        let pins = labels.get(entry.label()).pins.clone();
        Recorded { place: entry.place(), pins, was_held: entry.was_held() }
    }

    /// Whether its segment may have bytes of the name. A record with no pins says only that.
    pub fn may_have_bytes(&self) -> bool {
        self.place.body.is_some() || self.was_held || self.pins.is_none()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Builder {
    unsorted: Vec<Entry>,
    runs: Vec<Run>,
    pub records: usize,
    /// The pins of the records.
    recorded: Labels,
    merge: Option<Merge>,
}

/// What has been found out about a record.
pub(crate) enum Finding {
    /// Nothing points at the bytes that it may have left.
    Dead,
    /// It may have a pin that no other record has, so the name must be written again.
    Needed,
}

impl Builder {
    pub fn push(&mut self, name: Hash, Recorded { place, pins, was_held }: Recorded) {
        assert!(self.merge.is_none(), "a merge sees every record of a name");
        self.unsorted.push(Entry::new(name, place, self.recorded.intern(pins.into()), was_held));
        self.records += 1;
        if self.unsorted.len() == RUN {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        self.unsorted.sort_unstable_by_key(|entry| key(&entry.name));
        self.runs.push(self.unsorted.chunks(PAGE).map(Vec::from).collect());
        self.unsorted.clear();
    }

    /// Hands about the highest sixteenth of the names to `leave`, and gives the last word of those that stay.
    pub fn narrow(&mut self, mut leave: impl FnMut(Hash, Recorded)) -> u64 {
        self.end_run();
        let step = (self.records / RUN).clamp(1, PAGE);
        let pages = self.runs.iter().flatten();
        let mut words =
            Vec::from_iter(pages.flat_map(|page| page.iter().step_by(step)).map(Entry::word));
        let at = (words.len() - 1) * 15 / 16;
        let last = *words.select_nth_unstable(at).1;
        for run in &mut self.runs {
            let leaving = run.iter().flatten().rev().take_while(|it| it.word() > last);
            leaving.for_each(|it| leave(it.name, Recorded::of(it, &self.recorded)));
            run.truncate(run.partition_point(|page| page[0].word() <= last));
            run.last_mut().into_iter().for_each(|page| page.retain(|it| it.word() <= last));
        }
        self.records = self.runs.iter().flatten().map(Vec::len).sum();
        last
    }

    /// Shows the next names to `take`, in order, each with all its records. Says whether they were
    /// the last.
    pub fn step(&mut self, mut take: impl FnMut(Hash, &mut [Recorded])) -> bool {
        let mut merge = self.merge.take().unwrap_or_else(|| {
            self.end_run();
            Merge::of(core::mem::take(&mut self.runs))
        });
        let (mut records, mut taken) = (Vec::new(), 0);
        while let Some((key, entry)) = merge.pop() {
            records.push(Recorded::of(&entry, &self.recorded));
            if merge.heads.peek().is_none_or(|next| next.0.0 != key) {
                taken += records.len();
                take(entry.name, &mut records);
                records.clear();
                if taken >= STEP {
                    self.merge = Some(merge);
                    return false;
                }
            }
        }
        *self = Builder::default();
        true
    }
}

/// The place and label that one name's records make, unless they leave nothing to keep: the pins
/// of them all, and the newest body. It also says whether a body was ever held.
pub(crate) fn combine(
    records: &mut [Recorded],
    dropped: &Dropped,
    mut found: impl FnMut(Place, Finding),
) -> Option<(Place, Label, bool)> {
    records.iter_mut().for_each(|it| it.pins = dropped.strip(it.pins.clone()));
    records.sort_unstable_by_key(|it| Reverse((it.place.body.is_some(), it.place)));
    let pins = records[1..].iter().fold(records[0].pins.clone(), |all, it| all.join(&it.pins));
    let listing = records.iter().find(|it| it.pins == pins).map(|it| it.place.segment);
    let (newest, segment) = (records[0].place, listing.unwrap_or(records[0].place.segment));
    let has_body = newest.body.is_some() && pins != Pins::TakenDown;
    let place = if has_body { newest } else { Place { segment, body: None } };
    for record in &*records {
        if listing.is_none() {
            found(record.place, Finding::Needed);
        }
        if record.may_have_bytes() && !(has_body && record.place == place) {
            found(record.place, Finding::Dead);
        }
    }
    let label = Label { segment: (segment != place.segment).then_some(segment), pins };
    let was_held = records.iter().any(|it| it.was_held) && label.pins != Pins::TakenDown;
    (has_body || !label.pins.is_none()).then_some((place, label, was_held))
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
