//! Every name in order, in about 50 bytes each.
//!
//! A slot is a range of names, so one sorted list serves lookups, slots and range digests alike,
//! and an empty slot costs nothing. The list is cut into pages that carry their own digests.
//! Pages have one size and are kept nearly full, so no allocator can waste much on them.

mod build;
mod entry;
mod labels;

pub(super) use build::{Builder, Finding};
pub(super) use entry::Entry;
pub(super) use labels::{Label, LabelId, Labels};

use super::format::Place;
use super::span::{Span, Summary, word};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_types::Hash;

const PAGE_BYTES: usize = 8192;

/// How many entries a page has room for.
const PAGE: usize = PAGE_BYTES / size_of::<Entry>();

/// How many it is given at most, so that the next few inserts find room.
const FILL: usize = PAGE - 5;

/// A page that removals leave with fewer takes entries from its neighbours.
const SPARSE: usize = PAGE * 13 / 16;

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
    fn of(entries: Vec<Entry>, labels: &Labels) -> Page {
        let wanted = entries.iter().filter(|entry| entry.is_wanted()).count();
        Page { summary: summarise(&entries, labels), entries, wanted }
    }

    /// Stops counting an entry that has left the page, and gives its place and label.
    fn release(&mut self, entry: &Entry, labels: &mut Labels) -> (Place, Label) {
        self.wanted -= usize::from(entry.is_wanted());
        self.summary -= summary_of(entry, labels);
        let label = labels.get(entry.label()).label.clone();
        labels.subtract(entry.label(), entry.size());
        (entry.place(), label)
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

/// A body that no pin keeps is nothing to another holder.
fn summary_of(entry: &Entry, labels: &Labels) -> Summary {
    match entry.label() {
        LabelId::PERMANENT => Summary::of(&entry.name, 0),
        LabelId::UNPINNED => Summary::default(),
        label => Summary::of(&entry.name, labels.get(label).digest),
    }
}

fn summarise(entries: &[Entry], labels: &Labels) -> Summary {
    let mut summary = Summary::default();
    entries.iter().for_each(|entry| summary += summary_of(entry, labels));
    summary
}

/// Pages by the lowest name that each may hold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    pages: BTreeMap<Key, Page>,
    labels: Labels,
}

impl Index {
    pub fn entry(&self, name: &Hash) -> Option<&Entry> {
        let (_, page) = self.pages.range(..=key(name)).next_back()?;
        Some(&page.entries[page.find(name).ok()?])
    }

    pub fn get(&self, name: &Hash) -> Option<Place> {
        self.entry(name).map(Entry::place)
    }

    pub fn find(&self, name: &Hash) -> Option<(Place, &Label)> {
        self.entry(name).map(|entry| (entry.place(), self.label_of(entry)))
    }

    pub fn label_of(&self, entry: &Entry) -> &Label {
        &self.labels.get(entry.label()).label
    }

    /// What the entry has in any of `segments`: its place, or else the record of its pins.
    pub fn place_in(&self, entry: &Entry, segments: &BTreeSet<u32>) -> Option<Place> {
        let listing = self.label_of(entry).segment.map(|segment| Place { segment, body: None });
        core::iter::once(entry.place()).chain(listing).find(|it| segments.contains(&it.segment))
    }

    pub fn labels(&self) -> &Labels {
        &self.labels
    }

    /// Gives the name's place and label before.
    pub fn insert(&mut self, name: Hash, place: Place, label: Label) -> Option<(Place, Label)> {
        let entry = Entry::new(name, place, self.labels.intern(label));
        self.labels.add(entry.label(), entry.size());
        let Some((_, page)) = self.pages.range_mut(..=key(&name)).next_back() else {
            self.pages.insert(Key::default(), Page::of(page_of(&[entry]), &self.labels));
            return None;
        };
        page.wanted += usize::from(entry.is_wanted());
        page.summary += summary_of(&entry, &self.labels);
        match page.find(&name) {
            Ok(at) => {
                let old = core::mem::replace(&mut page.entries[at], entry);
                return Some(page.release(&old, &mut self.labels));
            }
            Err(at) => page.entries.insert(at, entry),
        }
        if page.entries.len() == PAGE {
            self.spread(key(&name));
        }
        None
    }

    /// Removes one name, and gives its place and label.
    pub fn take(&mut self, name: &Hash) -> Option<(Place, Label)> {
        let (_, page) = self.pages.range_mut(..=key(name)).next_back()?;
        let old = page.entries.remove(page.find(name).ok()?);
        let taken = page.release(&old, &mut self.labels);
        if page.entries.len() < SPARSE {
            self.spread(key(name));
        }
        Some(taken)
    }

    fn spread(&mut self, around: Key) {
        let before = self.pages.range(..=around).rev().take(NEIGHBOURS / 2).last();
        let first = before.map_or(around, |(key, _)| *key);
        let mut entries = Vec::with_capacity(NEIGHBOURS * PAGE);
        for (_, page) in self.pages.extract_if(first.., |_, _| true).take(NEIGHBOURS) {
            entries.extend_from_slice(&page.entries);
        }
        let pages = entries.len().div_ceil(FILL).max(1);
        for (at, part) in entries.chunks(entries.len().div_ceil(pages).max(1)).enumerate() {
            let lowest = if at == 0 { first } else { key(&part[0].name) };
            self.pages.insert(lowest, Page::of(page_of(part), &self.labels));
        }
    }

    /// Removes the names in `span`, and shows each to `removed`.
    pub fn remove(&mut self, span: Span, mut removed: impl FnMut(&Hash, Place, &Label)) {
        let keys: Vec<Key> = self.pages_of(span).map(|(key, _)| *key).collect();
        for key in keys {
            let Some(Page { mut entries, .. }) = self.pages.remove(&key) else { continue };
            for entry in entries.extract_if(.., |entry| span.contains(&entry.name)) {
                removed(&entry.name, entry.place(), &self.labels.get(entry.label()).label);
                self.labels.subtract(entry.label(), entry.size());
            }
            if !entries.is_empty() {
                self.pages.insert(key, Page::of(entries, &self.labels));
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

    /// The names in `span` and after `name` that are wanted.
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
            summary +=
                if inside { page.summary } else { summarise(page.within(span), &self.labels) };
        }
        summary
    }

    /// The memory in use, taking the tree's nodes to be half full.
    pub fn memory(&self) -> usize {
        self.pages.len() * (PAGE_BYTES + 2 * size_of::<(Key, Page)>()) + self.labels.memory()
    }
}
