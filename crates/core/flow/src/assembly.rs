//! Cutting a body into parts, and joining them again.

use alloc::{collections::BTreeMap, vec::Vec};
use core::ops::Range;
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, Probe, stand_in};

/// The part `range` of `body`, as far as it has one.
pub fn cut(probe: &Probe, body: &Bytes, range: Range<u32>) -> Bytes {
    let end = range.end.min(probe.size_of(body));
    let start = range.start.min(end);
    match probe.is_stand_in(body) {
        true => stand_in::resized(body, end - start),
        false => body.slice(start as usize..end as usize),
    }
}

/// The parts of one body that have arrived. They may come in any order, and may overlap.
#[derive(Clone, Debug, Default)]
pub struct Assembly {
    total: u32,
    /// By where each begins, with where it ends. None overlaps another.
    parts: BTreeMap<u32, (u32, Bytes)>,
    received: u32,
}

impl Assembly {
    /// For a body of `total` bytes, if a chunk can have that many.
    pub fn new(total: u32) -> Option<Assembly> {
        (total as usize <= MAX_CHUNK_BYTES).then(|| Assembly { total, ..Assembly::default() })
    }

    /// The size of the whole.
    pub fn total(&self) -> u32 {
        self.total
    }

    /// The first bytes that are missing, from `from` on.
    pub fn gap(&self, from: u32) -> Option<Range<u32>> {
        let before = self.parts.range(..=from).next_back();
        let mut start = before.map_or(from, |(_, (end, _))| from.max(*end));
        for (&next, &(end, _)) in self.parts.range(start..) {
            if next > start {
                return Some(start..next);
            }
            start = end;
        }
        (start < self.total).then_some(start..self.total)
    }

    /// Keeps what is new of a part. Returns whether anything was.
    pub fn add(&mut self, probe: &Probe, offset: u32, part: &Bytes) -> bool {
        let (before, end) = (self.received, offset.saturating_add(probe.size_of(part)));
        while let Some(gap) = self.gap(offset).filter(|gap| gap.start < end) {
            let stop = gap.end.min(end);
            self.parts
                .insert(gap.start, (stop, cut(probe, part, gap.start - offset..stop - offset)));
            self.received += stop - gap.start;
        }
        self.received > before
    }

    /// The body, once all of it has arrived.
    pub fn whole(&self, probe: &Probe) -> Option<Bytes> {
        let mut parts = self.parts.values().map(|(_, part)| part);
        (self.received == self.total).then(|| match parts.next() {
            None => Bytes::new(),
            Some(first) if probe.is_stand_in(first) => stand_in::resized(first, self.total),
            Some(first) if self.parts.len() == 1 => first.clone(),
            Some(first) => {
                let mut whole = Vec::with_capacity(self.total as usize);
                [first].into_iter().chain(parts).for_each(|part| whole.extend_from_slice(part));
                whole.into()
            }
        })
    }
}
