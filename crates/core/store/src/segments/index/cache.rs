//! What has been read from the runs, and what has been asked for in vain.

use super::entry::{Entry, Key, Value, key, merge, part_of};
use crate::segments::span::Span;
use alloc::{
    collections::{BTreeMap, BTreeSet},
    vec::Vec,
};
use core::cell::{Cell, RefCell};
use selvedge_types::{Hash, Table};

/// The most misses that are noted. Whoever asks again is noted once there is room.
const MISSED_NAMES: usize = 8192;
const MISSED_SPANS: usize = 16;

/// Something that stays for as long as it is used between each two sweeps.
#[derive(Clone, Debug)]
struct Kept<T> {
    it: T,
    is_used: Cell<bool>,
}

impl<T> Kept<T> {
    fn new(it: T) -> Kept<T> {
        Kept { it, is_used: true.into() }
    }

    fn get(&self) -> &T {
        self.is_used.set(true);
        &self.it
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Cache {
    /// The present entries of single names.
    names: Table<Hash, Kept<Value>>,
    /// How many of those the last sweep left.
    swept: usize,
    /// Wanted names whose bodies are about to come. Each stays until it changes.
    pub foreseen: BTreeMap<Key, Value>,
    /// All that the runs have in some spans.
    spans: Vec<(Span, Kept<Vec<Entry>>)>,
    /// The name that was last asked for, since a request asks several times.
    pub last: Cell<Option<Entry>>,
    pub missed_names: RefCell<BTreeSet<Hash>>,
    pub missed_spans: RefCell<Vec<Span>>,
}

impl Cache {
    pub fn name(&self, name: &Hash) -> Option<Entry> {
        let value = self.names.get(name).map(Kept::get).or_else(|| self.foreseen.get(&key(name)));
        Some(Entry { name: *name, value: *value? })
    }

    pub fn span(&self, span: Span) -> Option<&[Entry]> {
        let (_, entries) = self.spans.iter().find(|(own, _)| own.covers(span))?;
        Some(part_of(entries.get(), span))
    }

    pub fn miss_name(&self, name: &Hash) {
        let mut missed = self.missed_names.borrow_mut();
        if missed.len() < MISSED_NAMES {
            missed.insert(*name);
        }
    }

    pub fn miss_span(&self, span: Span) {
        let mut missed = self.missed_spans.borrow_mut();
        if missed.len() < MISSED_SPANS && !missed.contains(&span) {
            missed.push(span);
        }
    }

    pub fn has_misses(&self) -> bool {
        !self.missed_names.borrow().is_empty() || !self.missed_spans.borrow().is_empty()
    }

    pub fn add_name(&mut self, entry: Entry) {
        self.names.insert(entry.name, Kept::new(entry.value));
    }

    pub fn add_span(&mut self, span: Span, entries: Vec<Entry>) {
        self.spans.push((span, Kept::new(entries)));
    }

    /// Follows a change to one name.
    pub fn update(&mut self, entry: Entry) {
        self.last.set(Some(entry));
        self.foreseen.remove(&key(&entry.name));
        self.names.get_mut(&entry.name).into_iter().for_each(|kept| kept.it = entry.value);
    }

    /// Follows a new run with these entries.
    pub fn on_run(&mut self, entries: &[Entry]) {
        for (span, kept) in &mut self.spans {
            if let newer @ [_, ..] = part_of(entries, *span) {
                kept.it = merge(newer, &kept.it);
            }
        }
    }

    pub fn drop_spans(&mut self, is_needless: impl Fn(Span) -> bool) {
        self.spans.retain(|(span, _)| !is_needless(*span));
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.names.iter().map(|(&name, kept)| Entry { name, value: kept.it })
    }

    /// How many entries the spans have, with a few more for each span.
    pub fn spanned(&self) -> usize {
        self.spans.iter().map(|(_, entries)| entries.it.len() + 1024).sum()
    }

    /// Whether a sweep may free any span, or so many names have come since the last.
    pub fn is_worth_sweeping(&self, names: usize) -> bool {
        !self.spans.is_empty() || self.names.len() >= self.swept + names
    }

    /// Drops what has not been used since the last sweep.
    pub fn sweep(&mut self, names: usize) {
        self.spans.retain(|(_, kept)| kept.is_used.take());
        if self.names.len() >= self.swept + names {
            self.names.retain(|_, kept| kept.is_used.take());
            self.swept = self.names.len();
        }
    }
}
