//! Digests and counts of the names in ranges, so that few questions about a slot need the disk.
//!
//! A slot begins as one cell. A large cell is split in the same way as a range that two holders
//! disagree on, so a comparison reads no names until it is within one cell.

use super::index::{Entry, LabelId, Labels};
use super::span::{Span, Summary};
use alloc::collections::BTreeMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cell {
    last: u64,
    pub summary: Summary,
    pub wanted: u32,
    /// A body that no pin keeps is nothing to another holder, so it is not in the summary.
    pub unpinned: u32,
}

impl Cell {
    pub fn names(&self) -> u64 {
        self.summary.count + u64::from(self.unpinned)
    }

    fn count(&mut self, entry: &Entry, labels: &Labels, by: i32) {
        self.wanted = self.wanted.strict_add_signed(by * i32::from(entry.is_wanted()));
        match entry.label() {
            LabelId::UNPINNED => self.unpinned = self.unpinned.strict_add_signed(by),
            label if by > 0 => self.summary += Summary::of(&entry.name, labels.digest(label)),
            label => self.summary -= Summary::of(&entry.name, labels.digest(label)),
        }
    }
}

/// By their first words. They cover each slot that has ever had a name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cells(BTreeMap<u64, Cell>);

impl Cells {
    /// The cells that overlap `span`.
    pub fn of(&self, span: Span) -> impl Iterator<Item = (Span, &Cell)> + Clone {
        let before = self.0.range(..=span.first).next_back().filter(|it| it.1.last >= span.first);
        let all = self.0.range(before.map_or(span.first, |it| *it.0)..);
        let all = all.map(|(&first, cell)| (Span { first, last: cell.last }, cell));
        all.take_while(move |(own, _)| own.first.max(span.first) <= span.last)
    }

    /// Counts an entry in or out, and gives the first word and the names of its cell.
    pub fn count(&mut self, entry: &Entry, labels: &Labels, slots: u32, by: i32) -> (u64, u64) {
        match self.0.range_mut(..=entry.word()).next_back() {
            Some((&first, cell)) if entry.word() <= cell.last => {
                cell.count(entry, labels, by);
                (first, cell.names())
            }
            _ => {
                self.begin(Span::of_slot(entry.name.slot(slots), slots));
                self.count(entry, labels, slots, by)
            }
        }
    }

    fn begin(&mut self, Span { first, last }: Span) {
        self.0.insert(first, Cell { last, ..Cell::default() });
    }

    /// The cell that begins at `first`.
    pub fn span(&self, first: u64) -> Span {
        Span { first, last: self.0[&first].last }
    }

    /// Splits the cell that has just these `entries`, until no part has more than `most`.
    pub fn split(&mut self, span: Span, entries: &[Entry], labels: &Labels, most: usize) {
        if entries.len() > most && span.first < span.last {
            for part in span.split(Span::PARTS) {
                self.split(part, super::index::part_of(entries, part), labels, most);
            }
        } else {
            let mut cell = Cell { last: span.last, ..Cell::default() };
            entries.iter().for_each(|entry| cell.count(entry, labels, 1));
            self.0.insert(span.first, cell);
        }
    }

    /// The same cells with no names.
    pub fn emptied(&self) -> Cells {
        let empty =
            |(&first, cell): (_, &Cell)| (first, Cell { last: cell.last, ..Cell::default() });
        Cells(self.0.iter().map(empty).collect())
    }

    pub fn memory(&self) -> usize {
        self.0.len() * 2 * size_of::<(u64, Cell)>()
    }
}
