//! A scratch file for the records that a mending has no memory for, so that it reads the segments once.
//!
//! It only saves time. If it does not fit, or fails in any way, each pass reads the segments again.

use super::index::{ENTRY, Entry, Labels, Recorded};
use super::storing::Stored;
use super::{Job, STEP, Segments, Span};
use alloc::{vec, vec::Vec};
use core::ops::Range;
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, Hash};
use xxhash_rust::xxh3::xxh3_64;

/// Records are grouped by the first byte of their names.
const GROUPS: usize = 256;

/// No more segments are read while so many stripes are being written.
const MOST_WRITING: usize = 2;

/// One group's records in one stripe.
#[derive(Clone, Debug)]
struct Part {
    offset: u64,
    len: usize,
    sum: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Spill {
    /// It is named as a run, so a start removes one that is left over.
    pub run: Option<u32>,
    pins: Labels,
    /// The next stripe, by group, and how many records it has.
    stripe: Vec<Vec<u8>>,
    records: usize,
    /// Of each stripe that has been written, by group.
    parts: Vec<Part>,
    pub writing: usize,
}

fn group_of(word: u64) -> usize {
    (word >> 56) as usize
}

impl Spill {
    pub fn push(&mut self, name: Hash, Recorded { place, pins, was_held }: Recorded) {
        let entry = Entry::new(name, place, self.pins.intern(pins.into()), was_held);
        self.stripe.resize(GROUPS, Vec::new());
        entry.encode(&mut self.stripe[group_of(entry.word())]);
        self.records += 1;
    }

    pub fn is_behind(&self) -> bool {
        self.writing >= MOST_WRITING
    }

    /// The last word of a pass that begins at `first`, and should have at `most` so many records.
    pub fn last_for(&self, first: u64, most: usize) -> u64 {
        let mut bytes = 0;
        let too_many = (group_of(first)..GROUPS).find(|&group| {
            bytes += self.parts.iter().skip(group).step_by(GROUPS).map(|it| it.len).sum::<usize>();
            bytes > most * ENTRY && group > group_of(first)
        });
        too_many.map_or(u64::MAX, |group| ((group as u64) << 56) - 1)
    }

    /// The next read for `span`, from this part on.
    pub fn read(&self, span: Span, from: usize) -> Option<(Range<usize>, DiskOp)> {
        let is_in =
            |at: &usize| (group_of(span.first)..=group_of(span.last)).contains(&(at % GROUPS));
        let first = (from..self.parts.len()).find(|at| is_in(at) && self.parts[*at].len > 0)?;
        let offset = self.parts[first].offset;
        let is_near = |at: &usize| self.parts[*at].offset < offset + (STEP * ENTRY) as u64;
        let count = (first..self.parts.len()).take_while(|at| is_in(at) && is_near(at)).count();
        let len = self.parts[first..][..count].iter().map(|it| it.len as u32).sum();
        Some((
            first..first + count,
            DiskOp::Read { file: Stored::Run.name(self.run?), offset, len },
        ))
    }

    /// What that has given, if it is what was written.
    pub fn records(&self, parts: Range<usize>, bytes: &[u8]) -> Option<Vec<(Hash, Recorded)>> {
        self.parts[parts].iter().try_fold(bytes, |rest, part| {
            let (own, rest) = rest.split_at_checked(part.len)?;
            (xxh3_64(own) == part.sum).then_some(rest)
        })?;
        let entries = bytes.as_chunks().0.iter().map(Entry::decode);
        Some(entries.map(|it| (it.name, Recorded::of(&it, &self.pins))).collect())
    }
}

impl<T> Segments<T> {
    /// Writes the next stripe if it has at `least` so many records, or else gives the file up.
    pub(super) fn write_stripe(&mut self, cx: &mut Cx, spill: &mut Option<Spill>, least: usize) {
        let Some(it) = spill.as_mut().filter(|it| it.records >= least.max(1)) else { return };
        let size = (core::mem::take(&mut it.records) * ENTRY) as u64;
        let mut offset = it.parts.last().map_or(0, |last| last.offset + last.len as u64);
        // The runs of all these names must fit beside it.
        if !self.space.is_measured || !self.fits(offset + size * 20, self.space.for_bodies) {
            return self.drop_spill(spill);
        }
        let mut parts = vec![];
        for group in core::mem::take(&mut it.stripe) {
            it.parts.push(Part { offset, len: group.len(), sum: xxh3_64(&group) });
            offset += group.len() as u64;
            parts.extend(Some(Bytes::from(group)).filter(|it| !it.is_empty()));
        }
        cx.mark("index-spills");
        let run = *it.run.get_or_insert_with(|| self.holdings.index.runs.number());
        (it.writing, self.writer.written) = (it.writing + 1, self.writer.written + size);
        self.space.spend(size);
        let op = DiskOp::Append { file: Stored::Run.name(run), parts, sync: true };
        self.jobs.start(cx, Job::Spill(run, None), op);
    }

    pub(super) fn drop_spill(&mut self, spill: &mut Option<Spill>) {
        if let Some(run) = spill.take().and_then(|it| it.run) {
            self.holdings.index.runs.unused.push(run);
            self.storing.on_change();
        }
    }
}
