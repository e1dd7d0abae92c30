//! Every name in order: the latest changes in a table in memory, and the rest in runs on the disk.
//!
//! A slot is a range of names, so one order serves lookups, slots and range digests alike. A small
//! store has only the table.

mod build;
mod cache;
mod entry;
mod labels;
mod piece;
mod runs;

pub(super) use build::{Builder, Finding, Recorded, combine};
pub(super) use entry::{ENTRY, Entry, merge, overlay, part_of};
pub(super) use labels::{Label, LabelId, Labels};
pub(super) use piece::{Blocks, Piece};
pub(super) use runs::{Runs, Shard};

use super::format::Place;
use super::span::{Span, word};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use cache::Cache;
use entry::{Key, Value, key, name_of};
use selvedge_types::Hash;

/// About what a name takes in the table.
pub(super) const TABLE_BYTES: usize = 72;

/// How many names one step of a walk looks at.
pub(super) const STRIDE: usize = 16_384;

/// The answer is on the disk, and says nothing of whether a name is there. Asking has set the
/// store to read it, so ask again later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loading;

/// An answer from the index, if it has that in memory.
pub type Known<T> = Result<T, Loading>;

/// The least name that begins with `word`.
pub(super) fn first_name(word: u64) -> Hash {
    name_of([word, 0, 0, 0])
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    table: BTreeMap<Key, Value>,
    pub labels: Labels,
    pub runs: Runs,
    pub cache: Cache,
    /// The last words of the spans that have been read for a walk or a split, and are done with.
    pub walked: Vec<u64>,
    /// How many names have come into the table that a start would have to look for in the runs.
    pub probes: usize,
}

impl Index {
    pub fn of(table: impl Iterator<Item = Entry>, labels: Labels, runs: Runs) -> Index {
        let table = table.map(|entry| (key(&entry.name), entry.value)).collect();
        Index { table, labels, runs, ..Index::default() }
    }

    fn peek(&self, name: &Hash) -> Known<Option<Entry>> {
        if let Some(last) = self.cache.last.get().filter(|last| last.name == *name) {
            return Ok(Some(last).filter(Entry::is_live));
        }
        let entry = match self.table.get(&key(name)) {
            Some(&value) => Some(Entry { name: *name, value }),
            None if self.runs.is_empty() => None,
            None if let Some(entry) = self.cache.name(name) => Some(entry),
            None => self.runs.find(name).or_else(|Loading| {
                let near = self.cache.span(Span::at(name)).ok_or(Loading)?;
                Ok(near.iter().find(|it| it.name == *name).copied())
            })?,
        };
        self.cache.last.set(Some(entry.unwrap_or(Entry::forgotten(*name))));
        Ok(entry.filter(Entry::is_live))
    }

    /// Whether [`entry`](Index::entry) would answer. This asks for no read.
    pub fn knows(&self, name: &Hash) -> bool {
        self.runs.is_empty() || self.peek(name).is_ok()
    }

    pub fn entry(&self, name: &Hash) -> Known<Option<Entry>> {
        self.peek(name).inspect_err(|_| self.cache.miss_name(name))
    }

    /// The entry of a name that is known.
    pub fn loaded(&self, name: &Hash) -> Option<Entry> {
        self.peek(name).expect("a name stays loaded while it is in use")
    }

    /// The place of a name that is known.
    pub fn get(&self, name: &Hash) -> Option<Place> {
        self.loaded(name).map(|entry| entry.place())
    }

    /// The same, with its label.
    pub fn find(&self, name: &Hash) -> Option<(Place, &Label)> {
        self.loaded(name).map(|entry| (entry.place(), self.label_of(&entry)))
    }

    pub fn label_of(&self, entry: &Entry) -> &Label {
        self.labels.get(entry.label())
    }

    /// What the entry has in any of `segments`: its place, or else the record of its pins.
    pub fn place_in(&self, entry: &Entry, segments: &BTreeSet<u32>) -> Option<Place> {
        let listing = self.label_of(entry).segment.map(|segment| Place { segment, body: None });
        core::iter::once(entry.place()).chain(listing).find(|it| segments.contains(&it.segment))
    }

    /// Replaces or forgets a name's entry.
    pub fn set(&mut self, entry: Entry) {
        let is_stored = self.runs.pieces_for(&entry.name).next().is_some();
        self.cache.update(entry);
        if !entry.is_live() && !is_stored {
            self.table.remove(&key(&entry.name));
        } else if self.table.insert(key(&entry.name), entry.value).is_none() {
            self.probes += usize::from(is_stored);
        }
    }

    /// If the name is known, it stays so through any change to the runs, and through one sweep.
    pub fn keep(&mut self, name: &Hash) {
        if let Ok(entry) = self.peek(name) {
            self.cache.add_name(entry.unwrap_or(Entry::forgotten(*name)));
        }
    }

    /// If the name is wanted, it stays known until it changes. `stored` gives its entry in the runs.
    pub fn foresee(
        &mut self,
        name: &Hash,
        stored: impl FnOnce() -> Known<Option<Entry>>,
    ) -> Known<()> {
        let wanted = self
            .peek(name)
            .or_else(|Loading| stored())?
            .filter(|it| it.is_live() && it.is_wanted());
        self.cache.foreseen.extend(wanted.map(|entry| (key(name), entry.value)));
        Ok(())
    }

    pub fn table_len(&self) -> usize {
        self.table.len()
    }

    /// The table's entries in `span`, with those of forgotten names.
    pub fn table(&self, span: Span) -> impl Iterator<Item = Entry> {
        let all = self.table.range([span.first, 0, 0, 0]..);
        let all = all.take_while(move |(key, _)| key[0] <= span.last);
        all.map(|(&key, &value)| Entry { name: name_of(key), value })
    }

    /// Empties the table. Its entries must become a run at once.
    pub fn take_table(&mut self) -> Vec<Entry> {
        let table = core::mem::take(&mut self.table).into_iter();
        let entries = Vec::from_iter(table.map(|(key, value)| Entry { name: name_of(key), value }));
        self.cache.on_run(&entries);
        entries
    }

    /// Gives up all pieces of the shards that have a bad one, within `span`, and returns those
    /// shards. What is known of their names goes into the table, and outranks what is rebuilt.
    pub fn lose(&mut self, is_bad: impl Fn(&Piece) -> bool, span: Span) -> Vec<u64> {
        let shards = self.runs.shards.range_mut(self.runs.span_at(span.first).first..=span.last);
        let mut lost = Vec::new();
        for (&first, shard) in shards.filter(|(_, shard)| shard.mended().any(&is_bad)) {
            shard.pieces.iter_mut().for_each(Piece::lose);
            shard.rebuilt = None;
            lost.push(first);
        }
        self.runs.take_stock();
        self.cache.drop_spans(|span| self.runs.is_lost(span));
        self.cache.foreseen.clear();
        let known = self.cache.entries().filter(|it| self.runs.is_lost(Span::at(&it.name)));
        self.table.extend(known.map(|entry| (key(&entry.name), entry.value)));
        lost
    }

    /// The entries in `span`. If they must be read, so is all else in `around`, which covers it.
    pub fn within(&self, span: Span, around: Span) -> Known<impl Iterator<Item = Entry>> {
        let stored = match self.cache.span(span) {
            Some(stored) => stored,
            None if !self.runs.is_lost(span) && self.runs.blocks_in(span).next().is_none() => &[],
            None => {
                self.cache.miss_span(around);
                return Err(Loading);
            }
        };
        Ok(overlay(self.table(span), stored.iter().copied()).filter(Entry::is_live))
    }

    /// One step of a walk over all names: up to `most` that are sought, and where to go on.
    pub fn walk(
        &mut self,
        from: Hash,
        most: usize,
        is_sought: impl Fn(&Index, &Entry) -> bool,
    ) -> Known<(Vec<Entry>, Option<Hash>)> {
        let shard = self.runs.span_at(word(&from, 0));
        let (rest, mut found) = (Span { first: word(&from, 0), ..shard }, Vec::new());
        for (seen, entry) in self.within(rest, rest)?.skip_while(|it| it.name < from).enumerate() {
            if seen == STRIDE || found.len() == most {
                return Ok((found, Some(entry.name)));
            }
            found.extend(is_sought(self, &entry).then_some(entry));
        }
        self.walked.extend(self.cache.span(rest).map(|_| shard.last));
        Ok((found, shard.last.checked_add(1).map(first_name)))
    }

    /// The memory in use, but for the cache.
    pub fn memory(&self) -> usize {
        self.table.len() * TABLE_BYTES + self.labels.memory + self.runs.memory
    }
}
