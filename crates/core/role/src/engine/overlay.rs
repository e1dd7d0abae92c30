//! The state as one turn sees it: what was there, under what the turn has written.

use super::reads::{Frontier, Reads};
use crate::{State, Write};
use alloc::{collections::BTreeMap, vec::Vec};
use core::ops::Bound;
use selvedge_types::Bytes;

/// Most turns write a few keys, and searching those beats building an index.
const UNINDEXED_WRITES: usize = 16;

/// What a write costs beyond its key and value, so that tiny writes are bounded too.
const WRITE_OVERHEAD: usize = 8;

pub(crate) struct Overlay<'a> {
    pub base: &'a State,
    /// Where to note what is read of it.
    pub reads: Option<&'a Reads>,
    writes: Vec<Write>,
    /// There is none while the writes are few.
    index: Option<Index>,
    bytes: usize,
}

/// Lets a search pass any number of removals in one step.
#[derive(Default)]
struct Index {
    /// The last write of each key, if that has set it.
    set: BTreeMap<Bytes, usize>,
    /// The first and last key of each longest run of stored keys that have been removed.
    gaps: BTreeMap<Bytes, Bytes>,
}

impl Index {
    fn note(&mut self, base: &State, (key, value): &Write, at: usize) {
        if value.is_some() {
            self.set.insert(key.clone(), at);
            return;
        }
        self.set.remove(key);
        if base.contains_key(&key[..]) && self.gap_at(key).is_none() {
            let (open, own) = (Bound::Unbounded, Bound::Excluded(&key[..]));
            let below = base.range::<[u8], _>((open, own)).next_back();
            let above = base.range::<[u8], _>((own, open)).next();
            let first = below.and_then(|it| self.gap_at(it.0)).map_or(key, |gap| gap.0).clone();
            let last = above.and_then(|it| self.gaps.remove(&it.0[..]));
            self.gaps.insert(first, last.unwrap_or_else(|| key.clone()));
        }
    }

    fn gap_at(&self, key: &[u8]) -> Option<(&Bytes, &Bytes)> {
        let mut earlier = self.gaps.range::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        earlier.next_back().filter(|(_, last)| key <= &last[..])
    }
}

/// The keys from `start` up to but without `end`.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Up,
    Down,
}

type Bounds<'k> = (Bound<&'k [u8]>, Bound<&'k [u8]>);

impl Span {
    /// The keys that begin with `prefix`, which must have a byte below 255.
    pub(crate) fn of_prefix(prefix: Vec<u8>) -> Span {
        let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("spaces are letters");
        let mut end = prefix[..=last].to_vec();
        end[last] += 1;
        Span { start: prefix, end }
    }

    pub(crate) fn of_key(key: &[u8]) -> Span {
        Span { start: key.into(), end: [key, &[0]].concat() }
    }

    /// The part that a scan still has before it once it has passed `key`.
    fn beyond<'k>(&'k self, key: Option<&'k [u8]>, direction: Direction) -> Bounds<'k> {
        let (start, end) = (&self.start[..], &self.end[..]);
        match (key, direction) {
            (None, _) => (Bound::Included(start), Bound::Excluded(end.max(start))),
            (Some(key), _) if !(start..end).contains(&key) => {
                (Bound::Included(key), Bound::Excluded(key))
            }
            (Some(key), Direction::Up) => (Bound::Excluded(key), Bound::Excluded(end)),
            (Some(key), Direction::Down) => (Bound::Included(start), Bound::Excluded(key)),
        }
    }
}

impl Direction {
    fn next<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        if self == Direction::Up { items.next() } else { items.next_back() }
    }

    fn is_before(self, a: &[u8], b: &[u8]) -> bool {
        if self == Direction::Up { a < b } else { a > b }
    }
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(base: &'a State) -> Overlay<'a> {
        Overlay { base, reads: None, writes: Vec::new(), index: None, bytes: 0 }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&Bytes> {
        // Even if it is hidden: a gap also covers the keys that were absent.
        self.reads.inspect(|reads| reads.note_key(key));
        let written = match &self.index {
            None => self.writes.iter().rfind(|write| write.0 == key),
            Some(index) => match index.set.get(key) {
                None if index.gap_at(key).is_some() => return None,
                at => at.map(|&at| &self.writes[at]),
            },
        };
        written.map_or_else(|| self.base.get(key), |write| write.1.as_ref())
    }

    /// The value that the turn has found.
    pub(crate) fn stored(&self, key: &[u8]) -> Option<&'a Bytes> {
        self.reads.inspect(|reads| reads.note_key(key));
        self.base.get(key)
    }

    pub(crate) fn set(&mut self, key: Bytes, value: Bytes) {
        self.push((key, Some(value)));
    }

    pub(crate) fn remove(&mut self, key: Bytes) {
        self.push((key, None));
    }

    /// Removes a key if it is there, and gives its value.
    pub(crate) fn take(&mut self, key: &[u8]) -> Option<Bytes> {
        let value = self.get(key)?.clone();
        self.remove(Bytes::copy_from_slice(key));
        Some(value)
    }

    pub(crate) fn scan(
        &self,
        span: Span,
        direction: Direction,
    ) -> impl Iterator<Item = (&[u8], &Bytes)> {
        let stored_in = |bounds: Bounds| {
            self.base.range::<[u8], _>(bounds).map(|(key, value)| (&key[..], value))
        };
        let mut stored = stored_in(span.beyond(None, direction));
        let next = direction.next(&mut stored);
        let mut next_written = self.first_write(span.beyond(None, direction), direction);
        let mut frontier = Frontier { reads: self.reads, span, direction, next };
        core::iter::from_fn(move || {
            let Frontier { span, next: next_stored, .. } = &mut frontier;
            loop {
                if let Some(gap) = next_stored.and_then(|it| self.index.as_ref()?.gap_at(it.0)) {
                    let far_end = if direction == Direction::Up { gap.1 } else { gap.0 };
                    stored = stored_in(span.beyond(Some(far_end), direction));
                    *next_stored = direction.next(&mut stored);
                }
                let comes_first = |write: &&Write| {
                    next_stored.is_none_or(|(key, _)| !direction.is_before(key, &write.0))
                };
                let Some((key, value)) = next_written.filter(comes_first) else {
                    return core::mem::replace(next_stored, direction.next(&mut stored));
                };
                if next_stored.is_some_and(|(hidden, _)| hidden == key) {
                    *next_stored = direction.next(&mut stored);
                }
                next_written = self.first_write(span.beyond(Some(key), direction), direction);
                if let Some(value) = value {
                    return Some((&key[..], value));
                }
            }
        })
    }

    /// How many writes there are. [`Overlay::truncate`] goes back to such a point.
    pub(crate) fn len(&self) -> usize {
        self.writes.len()
    }

    /// The values that have been set since such a point.
    pub(crate) fn values_since(&self, len: usize) -> impl Iterator<Item = &Bytes> {
        self.writes[len..].iter().filter_map(|write| write.1.as_ref())
    }

    /// The keys that have been written since such a point, each with its value then and now.
    pub(crate) fn changes_since(&self, len: usize) -> BTreeMap<&[u8], [Option<&Bytes>; 2]> {
        let (earlier, later) = self.writes.split_at(len);
        let mut changes = BTreeMap::new();
        for (key, value) in later {
            changes.insert(&key[..], [self.base.get(&key[..]), value.as_ref()]);
        }
        for (key, value) in earlier {
            changes.entry(&key[..]).and_modify(|[then, _]| *then = value.as_ref());
        }
        changes
    }

    pub(crate) fn truncate(&mut self, len: usize) {
        if len < self.writes.len() {
            self.bytes -= self.writes.drain(len..).map(|write| cost(&write)).sum::<usize>();
            self.reindex();
        }
    }

    /// The size of the writes.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// By how much the writes make the state larger.
    pub(crate) fn growth(&self) -> u64 {
        self.change().max(0) as u64
    }

    /// Whether the writes make the state smaller.
    pub(crate) fn has_shrunk(&self) -> bool {
        self.change() < 0
    }

    fn change(&self) -> i64 {
        let last: BTreeMap<_, _> = self.writes.iter().map(|(key, value)| (key, value)).collect();
        let size = |key: &Bytes, value: Option<&Bytes>| value.map_or(0, |v| key.len() + v.len());
        let added: usize = last.iter().map(|(key, value)| size(key, value.as_ref())).sum();
        let removed: usize = last.keys().map(|&key| size(key, self.base.get(&key[..]))).sum();
        added as i64 - removed as i64
    }

    pub(crate) fn into_writes(self) -> Vec<Write> {
        self.writes
    }

    fn push(&mut self, write: Write) {
        self.bytes += cost(&write);
        if let Some(index) = &mut self.index {
            index.note(self.base, &write, self.writes.len());
        }
        self.writes.push(write);
        if self.index.is_none() {
            self.reindex();
        }
    }

    fn reindex(&mut self) {
        self.index = (self.writes.len() > UNINDEXED_WRITES).then(|| {
            let mut index = Index::default();
            self.writes.iter().zip(0..).for_each(|(write, at)| index.note(self.base, write, at));
            index
        });
    }

    /// The last write of the first written key within `bounds`. An index leaves out removals.
    fn first_write(&self, bounds: Bounds, direction: Direction) -> Option<&Write> {
        if let Some(index) = &self.index {
            let (_, &at) = direction.next(&mut index.set.range::<[u8], _>(bounds))?;
            return Some(&self.writes[at]);
        }
        let is_within =
            |write: &&Write| core::ops::RangeBounds::<[u8]>::contains(&bounds, &write.0[..]);
        let earlier = |a: &'_ Write, b: &'_ Write| direction.is_before(&a.0, &b.0);
        self.writes.iter().filter(is_within).reduce(|a, b| if earlier(a, b) { a } else { b })
    }
}

fn cost((key, value): &Write) -> usize {
    WRITE_OVERHEAD + key.len() + value.as_ref().map_or(0, Bytes::len)
}
