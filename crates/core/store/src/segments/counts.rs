//! The counts that stay in step with the index: for each segment, label, slot and cell.

use super::cells::Cells;
use super::format::{Listed, OVERHEAD, cost_of_pins};
use super::index::{Entry, LabelId, Labels};
use super::span::{Span, word};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_types::{Hash, SlotId, Table};
use serde::{Deserialize, Serialize};

/// Beyond one for every so many live names, and [`Counts::spare_dead`], dead names are not listed.
const NAMES_PER_DEAD: u64 = 16;

/// How far a segment is from having an index file.
#[derive(Clone, Debug, Default)]
pub(super) enum Finalising {
    /// These names are not in one yet.
    Due(Vec<Listed>),
    Writing(Vec<Listed>),
    /// It has one, or gets one when it is next scrubbed.
    #[default]
    Done,
    /// The segment could not be read at the start, so it is left as it is until a takedown.
    Unreadable,
}

/// Enough of a name to find its dead bytes. A false match costs one needless compaction.
pub(super) type Fingerprint = u32;

pub(super) fn fingerprint(name: &Hash) -> Fingerprint {
    word(name, 1) as Fingerprint
}

/// One segment's use.
#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    /// How much of it is known to list its names: all, if the start found its index.
    pub sound: u32,
    /// How much of it some process has seen synced. A start has no doubt of a batch within that.
    pub synced: u32,
    pub size: u64,
    /// The names whose place or pins are here, and the space that they take.
    pub names: u64,
    pub live: u64,
    /// What `live` would be if nothing had died since it was written, or else since the start.
    pub charged: u64,
    pub finalising: Finalising,
    /// The names that may have left bytes here which nothing points at.
    pub dead: Vec<Fingerprint>,
    /// The last manifest in which it had names.
    pub named_in: u32,
    /// The size of its index file, once it has one.
    pub index_size: u32,
    /// Whether it may have dead bytes of any name at all, from a torn or failed write, or since
    /// there are too many to list.
    pub has_unlisted_bytes: bool,
    /// Whether one of those has been taken down, so that the segment must go.
    pub is_condemned: bool,
}

impl Segment {
    /// About how much of its size is still needed. Records take more or less than they are counted as.
    pub fn needed(&self) -> u64 {
        (self.size * self.live).checked_div(self.charged.max(self.live)).unwrap_or(0)
    }

    /// How far a later start must find it, which it can do by a scan if the index is lost.
    pub fn durable_end(&self) -> u64 {
        if self.sound == u32::MAX && self.size > 0 { self.size } else { self.sound.into() }
    }
}

/// What has one label.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Use {
    pub names: u64,
    /// The names that have a body, and its size.
    pub chunks: u64,
    pub bytes: u64,
}

/// The counts that do not concern segments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub slots: u32,
    pub cells: Cells,
    /// By label.
    uses: Vec<Use>,
    pub total: Use,
    /// How many names lack a body that they should have, for the slots that have any.
    pub wanted: BTreeMap<SlotId, u64>,
}

fn shift(count: &mut u64, by: i32, amount: u64) {
    *count = count.strict_add_signed(i64::from(by) * amount as i64);
}

/// The space that a name takes in each of its segments.
fn costs(entry: &Entry, labels: &Labels) -> impl Iterator<Item = (u32, u64)> + use<> {
    let (place, label) = (entry.place(), labels.get(entry.label()));
    let pins = cost_of_pins(&label.pins);
    let apart = label.segment.map(|segment| (segment, OVERHEAD + pins));
    let own = (place.segment, place.cost() + if apart.is_none() { pins } else { 0 });
    core::iter::once(own).chain(apart)
}

impl Tally {
    /// The labels that some name has.
    pub fn uses(&self) -> impl Iterator<Item = (LabelId, &Use)> {
        (0..).map(LabelId).zip(&self.uses).filter(|(_, it)| it.names > 0)
    }

    pub fn has(&self, label: LabelId) -> bool {
        self.uses.get(label.0 as usize).is_some_and(|it| it.names > 0)
    }

    /// Gives the first word and the names of the entry's cell.
    fn count(&mut self, entry: &Entry, labels: &Labels, by: i32) -> (u64, u64) {
        let (label, size) = (entry.label().0 as usize, entry.size());
        self.uses.resize(self.uses.len().max(label + 1), Use::default());
        for it in [&mut self.uses[label], &mut self.total] {
            shift(&mut it.names, by, 1);
            shift(&mut it.chunks, by, size.is_some().into());
            shift(&mut it.bytes, by, size.unwrap_or(0).into());
        }
        if entry.is_wanted() {
            let slot = entry.name.slot(self.slots);
            let wanted = self.wanted.entry(slot).or_default();
            shift(wanted, by, 1);
            if *wanted == 0 {
                self.wanted.remove(&slot);
            }
        }
        self.cells.count(entry, labels, self.slots, by)
    }
}

/// Counts that are made afresh, in order of name, while the old ones stay in use.
#[derive(Clone, Debug)]
pub(super) struct Recount {
    /// The names before this word have been counted, and their changes are. `None` if all have.
    pub next: Option<u64>,
    pub tally: Tally,
    /// The names and the live bytes of each segment. Names come in no order of segment, and this is
    /// small enough for the processor's cache.
    used: Table<u32, (u64, u64)>,
}

impl Recount {
    pub fn beside(old: &Tally) -> Recount {
        let tally = Tally { slots: old.slots, cells: old.cells.emptied(), ..Tally::default() };
        Recount { next: Some(0), tally, used: Table::default() }
    }

    /// Counts an entry in, `by` 1, or out. Gives the first word and the names of its cell.
    pub fn count(&mut self, entry: &Entry, labels: &Labels, by: i32) -> (u64, u64) {
        for (number, cost) in costs(entry, labels) {
            let (names, live) = self.used.entry(number).or_default();
            shift(names, by, 1);
            shift(live, by, cost);
        }
        self.tally.count(entry, labels, by)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Counts {
    pub segments: BTreeMap<u32, Segment>,
    pub tally: Tally,
    /// The sums of the segments' figures.
    pub live: u64,
    pub dead: u64,
    spare_dead: u64,
    /// Slots whose last want has ended.
    pub filled: VecDeque<SlotId>,
    /// The first words of the cells that have more names than `cell_names`.
    pub large_cells: BTreeSet<u64>,
    cell_names: u64,
    pub recount: Option<Recount>,
}

impl Counts {
    pub fn new(slots: u32, tuning: &crate::IndexTuning) -> Counts {
        Counts {
            tally: Tally { slots, ..Tally::default() },
            spare_dead: 4 * tuning.table_names as u64,
            cell_names: tuning.cell_names as u64,
            ..Counts::default()
        }
    }

    pub fn names(&self) -> u64 {
        self.tally.total.names
    }

    /// Counts an entry in, `by` 1, or out.
    pub fn count(&mut self, entry: &Entry, labels: &Labels, by: i32) {
        for (number, cost) in costs(entry, labels) {
            let segment = self.segments.entry(number).or_default();
            shift(&mut segment.names, by, 1);
            shift(&mut segment.live, by, cost);
            shift(&mut self.live, by, cost);
        }
        let (cell, names) = self.tally.count(entry, labels, by);
        self.large_cells.extend((names > self.cell_names).then_some(cell));
        let slot = Some(entry.name.slot(self.tally.slots)).filter(|_| entry.is_wanted());
        self.filled.extend(slot.filter(|slot| !self.tally.wanted.contains_key(slot)));
        if let Some(recount) = &mut self.recount
            && recount.next.is_none_or(|next| entry.word() < next)
        {
            recount.count(entry, labels, by);
        }
    }

    /// Replaces the counts with a recount that has ended.
    pub fn adopt(&mut self, Recount { tally, used, .. }: Recount) {
        assert!(used.iter().all(|(number, it)| it.0 == 0 || self.segments.contains_key(number)));
        self.filled.extend(core::mem::replace(&mut self.tally, tally).wanted.into_keys());
        // The recount has cells of its own, with none of the splits made since it began.
        let cells = self.tally.cells.of(Span::ALL);
        self.large_cells =
            cells.filter(|it| it.1.names() > self.cell_names).map(|it| it.0.first).collect();
        for (number, segment) in &mut self.segments {
            (segment.names, segment.live) = used.get(number).copied().unwrap_or_default();
        }
        self.live = self.segments.values().map(|segment| segment.live).sum();
    }

    pub fn bury(&mut self, name: &Hash, segment: u32) {
        let has_many = self.dead > self.spare_dead + self.names() / NAMES_PER_DEAD;
        let segment = self.segments.entry(segment).or_default();
        if has_many && segment.dead.len() as u64 > segment.names / NAMES_PER_DEAD {
            self.dead -= core::mem::take(&mut segment.dead).len() as u64;
            segment.has_unlisted_bytes = true;
        } else if !segment.has_unlisted_bytes {
            segment.dead.push(fingerprint(name));
            self.dead += 1;
        }
    }

    pub fn memory(&self) -> usize {
        // The lists grow by doubling, and the tree's nodes may be half full.
        2 * (self.dead as usize * size_of::<Fingerprint>()
            + self.segments.len() * size_of::<Segment>())
            + self.tally.cells.memory()
    }
}

#[cfg(test)]
mod tests {
    use super::super::format::Place;
    use super::*;

    #[test]
    fn the_cells_to_split_are_those_of_the_adopted_recount() {
        let tuning = crate::IndexTuning { cell_names: 3, ..Default::default() };
        let (mut counts, labels) = (Counts::new(1, &tuning), Labels::default());
        let place = Place { segment: 0, body: None };
        let entry = |byte| Entry::new(Hash([byte; 32]), place, LabelId::UNPINNED, false);
        let early = [0x10, 0x20, 0x30, 0x40].map(entry);
        early.iter().for_each(|it| counts.count(it, &labels, 1));
        let mut recount = Recount::beside(&counts.tally);
        for it in &early {
            recount.count(it, &labels, 1);
        }
        counts.recount = Some(Recount { next: None, ..recount });

        // Before the recount is adopted, the only cell is split, and a part of it grows large.
        let whole = counts.tally.cells.span(counts.large_cells.pop_first().unwrap());
        counts.tally.cells.split(whole, &early, &labels, tuning.cell_names);
        [0x81, 0x82, 0x83, 0x84].map(entry).iter().for_each(|it| counts.count(it, &labels, 1));
        assert!(counts.large_cells.first().is_some_and(|&first| first != whole.first));

        let recount = counts.recount.take().unwrap();
        counts.adopt(recount);
        let due = counts.large_cells.iter().map(|&first| counts.tally.cells.span(first));
        assert_eq!(Vec::from_iter(due), [whole]);
    }
}
