//! Every name in order, in about 45 bytes each.
//!
//! A slot is a range of names, so one sorted list serves lookups, slots and range digests alike,
//! and an empty slot costs nothing. The list is cut into pages that carry their own digests.
//! Pages have one size and are kept nearly full, so no allocator can waste much on them.

mod build;
mod entry;

pub(super) use build::Builder;
pub(super) use entry::Entry;

use super::format::Place;
use super::span::{Span, Summary, word};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::Hash;

/// How many entries a page has room for.
const PAGE: usize = 8192 / size_of::<Entry>();

/// How many it is given at most, so that the next few inserts find room.
const FILL: usize = PAGE - 5;

/// A full page shares its entries evenly among this many neighbours, and one more if need be.
const NEIGHBOURS: usize = 24;

/// A name as numbers, which compare faster than bytes.
type Key = [u64; 4];

fn key(name: &Hash) -> Key {
    [0, 1, 2, 3].map(|at| word(name, at))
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

fn page_of(entries: &[Entry]) -> Vec<Entry> {
    let mut page = Vec::with_capacity(PAGE);
    page.extend_from_slice(entries);
    page
}

fn summarise(entries: &[Entry]) -> Summary {
    let mut summary = Summary::default();
    entries.iter().for_each(|entry| summary += Summary::of(&entry.name));
    summary
}

/// Pages by the lowest name that each may hold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    pages: BTreeMap<Key, Page>,
}

impl Index {
    pub fn get(&self, name: &Hash) -> Option<Place> {
        let (_, page) = self.pages.range(..=key(name)).next_back()?;
        Some(page.entries[page.find(name).ok()?].place())
    }

    /// Gives the name's place before.
    pub fn insert(&mut self, entry: Entry) -> Option<Place> {
        let Some((_, page)) = self.pages.range_mut(..=key(&entry.name)).next_back() else {
            self.pages.insert(Key::default(), Page::of(page_of(&[entry])));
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
        page.entries.insert(at, entry);
        page.summary += Summary::of(&entry.name);
        if page.entries.len() == PAGE {
            self.spread(key(&entry.name));
        }
        None
    }

    fn spread(&mut self, around: Key) {
        let before = self.pages.range(..=around).rev().take(NEIGHBOURS / 2).last();
        let first = before.map_or(around, |(key, _)| *key);
        let mut entries = Vec::with_capacity(NEIGHBOURS * PAGE);
        for (_, page) in self.pages.extract_if(first.., |_, _| true).take(NEIGHBOURS) {
            entries.extend_from_slice(&page.entries);
        }
        let pages = entries.len().div_ceil(FILL);
        for (at, part) in entries.chunks(entries.len().div_ceil(pages)).enumerate() {
            let lowest = if at == 0 { first } else { key(&part[0].name) };
            self.pages.insert(lowest, Page::of(page_of(part)));
        }
    }

    /// Removes the names in `span` for which `take` says so.
    pub fn remove(&mut self, span: Span, mut take: impl FnMut(&Entry) -> bool) {
        let keys: Vec<Key> = self.pages_of(span).map(|(key, _)| *key).collect();
        for key in keys {
            let Some(Page { mut entries, .. }) = self.pages.remove(&key) else { continue };
            entries.retain(|entry| !(span.contains(&entry.name) && take(entry)));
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
