//! One name in the index.

use super::LabelId;
use crate::segments::format::{BodyRange, Place};
use crate::segments::span::{Span, word};
use alloc::vec::Vec;
use core::cmp::Ordering;
use selvedge_types::Hash;

/// The size of an entry, in memory and on the disk.
pub(crate) const ENTRY: usize = 46;

/// A name as numbers, which compare faster than bytes.
pub(crate) type Key = [u64; 4];

pub(crate) fn key(name: &Hash) -> Key {
    [0, 1, 2, 3].map(|at| word(name, at))
}

pub(crate) fn name_of(key: Key) -> Hash {
    Hash(*key.map(u64::to_be_bytes).as_flattened().first_chunk().expect("it has 32 bytes"))
}

/// 23 bits of length, 29 of offset, 28 of segment and 32 of label, lowest first.
pub(crate) type Value = [u8; 14];

/// A name, its place and its label.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub name: Hash,
    pub value: Value,
}

/// The length of a body that is not here. Its offset is 1 if it was.
const NO_BODY: u32 = (1 << 23) - 1;

const FORGOTTEN: Value = [u8::MAX; 14];

impl Entry {
    pub fn new(name: Hash, place: Place, label: LabelId, was_held: bool) -> Entry {
        let none = BodyRange { offset: was_held.into(), len: NO_BODY };
        let BodyRange { offset, len } = place.body.unwrap_or(none);
        let bits = u128::from(label.0) << 80
            | u128::from(place.segment) << 52
            | u128::from(offset) << 23
            | u128::from(len);
        let [value @ .., _, _] = bits.to_le_bytes();
        Entry { name, value }
    }

    /// One that hides the name's older entries.
    pub fn forgotten(name: Hash) -> Entry {
        Entry { name, value: FORGOTTEN }
    }

    pub fn is_live(&self) -> bool {
        self.value != FORGOTTEN
    }

    pub fn decode(bytes: &[u8; ENTRY]) -> Entry {
        let (name, value) = bytes.first_chunk().zip(bytes.last_chunk()).expect("they fit");
        Entry { name: Hash(*name), value: *value }
    }

    pub fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.name.0);
        bytes.extend_from_slice(&self.value);
    }

    fn bits(&self) -> u128 {
        let mut bits = [0; 16];
        bits[..14].copy_from_slice(&self.value);
        u128::from_le_bytes(bits)
    }

    fn range(&self) -> BodyRange {
        let bits = self.bits();
        BodyRange { offset: (bits >> 23) as u32 & ((1 << 29) - 1), len: bits as u32 & NO_BODY }
    }

    pub fn place(&self) -> Place {
        let segment = (self.bits() >> 52) as u32 & ((1 << 28) - 1);
        Place { segment, body: Some(self.range()).filter(|body| body.len != NO_BODY) }
    }

    pub fn label(&self) -> LabelId {
        LabelId((self.bits() >> 80) as u32)
    }

    /// The first 64 bits of its name.
    pub fn word(&self) -> u64 {
        word(&self.name, 0)
    }

    /// The length of its body, if that is here.
    pub fn size(&self) -> Option<u32> {
        self.place().body.map(|body| body.len)
    }

    pub fn is_wanted(&self) -> bool {
        self.size().is_none() && self.label() != LabelId::TAKEN_DOWN
    }

    /// Whether it has no body, and had a durable one.
    pub fn was_held(&self) -> bool {
        self.size().is_none() && self.range().offset == 1
    }
}

/// Those of the sorted `entries` that are in `span`.
pub(crate) fn part_of(entries: &[Entry], span: Span) -> &[Entry] {
    let rest = &entries[entries.partition_point(|it| it.word() < span.first)..];
    &rest[..rest.partition_point(|it| it.word() <= span.last)]
}

/// Two sorted lists as one. A name that both have keeps its newer entry.
pub(crate) fn overlay(
    newer: impl Iterator<Item = Entry>,
    older: impl Iterator<Item = Entry>,
) -> impl Iterator<Item = Entry> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    core::iter::from_fn(move || match newer.peek().zip(older.peek()) {
        None => newer.next().or_else(|| older.next()),
        Some((new, old)) => match key(&new.name).cmp(&key(&old.name)) {
            Ordering::Less => newer.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => older.next(),
        },
    })
}

/// The same for whole lists.
pub(crate) fn merge(newer: &[Entry], older: &[Entry]) -> Vec<Entry> {
    let mut all = Vec::with_capacity(newer.len() + older.len());
    all.extend(overlay(newer.iter().copied(), older.iter().copied()));
    all
}
