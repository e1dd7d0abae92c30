//! Every name in order, in about 45 bytes each.
//!
//! A slot is a range of names, so one sorted list serves lookups, slots and range digests alike,
//! and an empty slot costs nothing. The list is cut into pages that carry their own digests.

use super::format::{Extent, Place};
use super::span::{Span, Summary, word};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::Hash;

/// A page splits past this many entries.
const PAGE: usize = 256;

/// A page grows by this many entries at a time, which bounds its slack.
const GROWTH: usize = 8;

/// A name as numbers, which compare faster than bytes.
type Key = [u64; 4];

fn key(name: &Hash) -> Key {
    [0, 1, 2, 3].map(|at| word(name, at))
}

/// A name and its place, in 42 bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub name: Hash,
    /// 28 bits of segment, 29 of offset and 23 of length.
    packed: [u8; 10],
}

/// The length of a body that is not here.
const NO_BODY: u32 = (1 << 23) - 1;

impl Entry {
    pub fn new(name: Hash, place: Place) -> Entry {
        let Extent { offset, len } = place.body.unwrap_or(Extent { offset: 0, len: NO_BODY });
        let bits = u128::from(place.segment) << 52 | u128::from(offset) << 23 | u128::from(len);
        let [packed @ .., _, _, _, _, _, _] = bits.to_le_bytes();
        Entry { name, packed }
    }

    pub fn place(&self) -> Place {
        let mut bits = [0; 16];
        bits[..10].copy_from_slice(&self.packed);
        let bits = u128::from_le_bytes(bits);
        let body =
            Extent { offset: (bits >> 23) as u32 & ((1 << 29) - 1), len: bits as u32 & NO_BODY };
        Place { segment: (bits >> 52) as u32, body: (body.len != NO_BODY).then_some(body) }
    }

    fn is_wanted(&self) -> bool {
        self.place().body.is_none()
    }
}

#[derive(Clone, Debug, Default)]
struct Page {
    entries: Vec<Entry>,
    summary: Summary,
    wanted: usize,
}

impl Page {
    fn of(entries: Vec<Entry>) -> Page {
        let wanted = entries.iter().filter(|entry| entry.is_wanted()).count();
        Page { summary: summarise(&entries), entries, wanted }
    }

    fn find(&self, name: &Hash) -> Result<usize, usize> {
        let sought = key(name);
        self.entries.binary_search_by(|entry| key(&entry.name).cmp(&sought))
    }

    fn within(&self, span: Span) -> &[Entry] {
        let rest = &self.entries[self.entries.partition_point(|e| word(&e.name, 0) < span.first)..];
        &rest[..rest.partition_point(|entry| word(&entry.name, 0) <= span.last)]
    }
}

fn summarise(entries: &[Entry]) -> Summary {
    let mut summary = Summary::default();
    entries.iter().for_each(|entry| summary += Summary::of(&entry.name));
    summary
}

/// Pages by the lowest name that each may hold.
#[derive(Clone, Debug, Default)]
pub(super) struct Index {
    pages: BTreeMap<Key, Page>,
}

impl Index {
    /// Of several entries for one name, keeps the newest that has a body.
    pub fn build(mut entries: Vec<Entry>) -> Index {
        let rank = |entry: &Entry| (!entry.is_wanted(), entry.place());
        entries.sort_unstable_by(|a, b| {
            let rest = || a.name.cmp(&b.name).then_with(|| rank(b).cmp(&rank(a)));
            word(&a.name, 0).cmp(&word(&b.name, 0)).then_with(rest)
        });
        entries.dedup_by_key(|entry| entry.name);
        let mut pages = Vec::new();
        while !entries.is_empty() {
            let start = entries.len().saturating_sub(PAGE * 3 / 4);
            pages.push((key(&entries[start].name), Page::of(entries[start..].to_vec())));
            entries.truncate(start);
            // The list shrinks as the pages grow, so that a start never needs twice the memory.
            if entries.capacity() - start > 1 << 16 {
                entries.shrink_to_fit();
            }
        }
        Index { pages: pages.into_iter().rev().collect() }
    }

    pub fn get(&self, name: &Hash) -> Option<Place> {
        let (_, page) = self.pages.range(..=key(name)).next_back()?;
        Some(page.entries[page.find(name).ok()?].place())
    }

    /// Gives the name's place before.
    pub fn insert(&mut self, entry: Entry) -> Option<Place> {
        let Some((_, page)) = self.pages.range_mut(..=key(&entry.name)).next_back() else {
            self.pages.insert(Key::default(), Page::of([entry].into()));
            return None;
        };
        page.wanted += usize::from(entry.is_wanted());
        let at = match page.find(&entry.name) {
            Ok(at) => {
                let old = core::mem::replace(&mut page.entries[at], entry);
                page.wanted -= usize::from(old.is_wanted());
                return Some(old.place());
            }
            Err(at) => at,
        };
        if page.entries.len() == page.entries.capacity() {
            page.entries.reserve_exact(GROWTH);
        }
        page.entries.insert(at, entry);
        page.summary += Summary::of(&entry.name);
        if page.entries.len() >= PAGE {
            let upper = Page::of(page.entries.split_off(PAGE / 2));
            page.entries.shrink_to_fit();
            page.summary -= upper.summary;
            page.wanted -= upper.wanted;
            self.pages.insert(key(&upper.entries[0].name), upper);
        }
        None
    }

    /// Removes the names in `span` for which `take` says so.
    pub fn remove(&mut self, span: Span, mut take: impl FnMut(&Entry) -> bool) {
        let keys: Vec<Key> = self.pages_of(span).map(|(key, _)| *key).collect();
        for key in keys {
            let Some(Page { mut entries, .. }) = self.pages.remove(&key) else { continue };
            entries.retain(|entry| !(span.contains(&entry.name) && take(entry)));
            entries.shrink_to_fit();
            if !entries.is_empty() {
                self.pages.insert(key, Page::of(entries));
            }
        }
    }

    fn pages_from(&self, from: Key) -> impl Iterator<Item = (&Key, &Page)> {
        let first = self.pages.range(..=from).next_back().map_or(from, |(key, _)| *key);
        self.pages.range(first..)
    }

    fn pages_of(&self, span: Span) -> impl Iterator<Item = (&Key, &Page)> {
        self.pages_from([span.first, 0, 0, 0]).take_while(move |(key, _)| key[0] <= span.last)
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = &Entry> {
        self.pages_of(span).flat_map(move |(_, page)| page.within(span))
    }

    /// The entries after `name`, or all of them.
    pub fn after(&self, name: Option<Hash>) -> impl Iterator<Item = &Entry> {
        self.pages_from(name.as_ref().map(key).unwrap_or_default()).flat_map(move |(_, page)| {
            &page.entries[page.entries.partition_point(|entry| Some(entry.name) <= name)..]
        })
    }

    /// The names in `span` and after `name` that have no body.
    pub fn wanted(&self, span: Span, name: Option<Hash>) -> impl Iterator<Item = Hash> {
        let first = span.first.max(name.map_or(0, |name| word(&name, 0)));
        let span = Span { first, ..span };
        let pages = self.pages_of(span).filter(|(_, page)| page.wanted > 0);
        let entries = pages.flat_map(move |(_, page)| page.within(span));
        entries.filter(move |e| e.is_wanted() && Some(e.name) > name).map(|entry| entry.name)
    }

    /// Only the two pages at the span's ends are looked into.
    pub fn summary(&self, span: Span) -> Summary {
        let mut summary = Summary::default();
        let mut pages = self.pages_of(span).peekable();
        while let Some((key, page)) = pages.next() {
            let inside = key[0] >= span.first && pages.peek().is_some();
            summary += if inside { page.summary } else { summarise(page.within(span)) };
        }
        summary
    }

    /// The memory in use, taking the tree's nodes to be half full.
    pub fn memory(&self) -> usize {
        let entries: usize = self.pages.values().map(|page| page.entries.capacity()).sum();
        entries * size_of::<Entry>() + self.pages.len() * 2 * size_of::<(Key, Page)>()
    }
}
