//! Compares what a method or a step found with what it leaves, where a record has unknown fields.

use super::shape::{Likeness, Record, Shape};
use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

/// One value, before or after.
pub(super) struct Side<'a> {
    text: &'a str,
    root: Node<'a>,
    /// By their offsets.
    records: BTreeMap<usize, &'a Record>,
}

/// What makes two objects the same one, wherever they are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Identity<'a> {
    Origin(usize),
    Text(&'a str),
}

impl<'a> Side<'a> {
    pub(super) fn plain(json: &'a [u8]) -> Option<Side<'a>> {
        let text = str::from_utf8(json).ok()?;
        Some(Side { text, root: Node::parse(json)?, records: BTreeMap::new() })
    }

    pub(super) fn of(shape: &'a Shape) -> Option<Side<'a>> {
        let records = shape.records.iter().map(|it| (it.offset, it)).collect();
        Some(Side { records, ..Side::plain(shape.text.as_bytes())? })
    }

    fn record(&self, node: &Node) -> Option<&'a Record> {
        self.records.get(&node.offset_in(self.text)).copied()
    }

    fn identity(&self, node: &Node<'a>) -> Identity<'a> {
        let origin = self.record(node).and_then(|it| it.fields.origin());
        origin.map_or(Identity::Text(node.text), Identity::Origin)
    }
}

/// A place in the state that has been written.
pub(super) struct Change<'a> {
    pub before: Option<Side<'a>>,
    pub after: Option<Side<'a>>,
}

/// All that a method or a step has done. Sets are of origins.
pub(super) struct Work<'a> {
    pub changes: Vec<Change<'a>>,
    /// What it has sent to roles, timers and its own journal.
    pub sent: Vec<Side<'a>>,
    /// Whether it has sent or answered anything that could hold a record's parts.
    pub has_spoken: bool,
    /// The records that it has read from the state.
    pub read: &'a [Record],
    /// Those of them that it has asked for by their key, and left where they are.
    pub fetched: &'a BTreeSet<usize>,
    /// What it was given, and the records there that it has yet to pass on.
    pub given: Vec<Side<'a>>,
    pub held: &'a BTreeSet<usize>,
    /// Those that it leaves in the state, or sends on.
    pub kept: &'a BTreeSet<usize>,
    /// Those that its answer may hold without their unknown fields. They must not end here.
    pub shown: &'a BTreeSet<usize>,
    /// Those whose fields the program has given up.
    pub dropped: &'a BTreeSet<usize>,
}

impl<'a> Work<'a> {
    /// A record whose unknown fields it would lose.
    pub(super) fn loss(&self) -> Option<&'a Record> {
        let mut places =
            Places { work: self, existing: BTreeSet::new(), spared: self.kept.clone() };
        for side in self.changes.iter().flat_map(|it| &it.before) {
            side.root.each(&mut |node| {
                places.existing.extend(node.is_object().then(|| side.identity(node)));
            });
        }
        let mut pairs =
            self.changes.iter().filter_map(|it| it.before.as_ref().zip(it.after.as_ref()));
        let overwritten =
            pairs.find_map(|(old, new)| places.overwritten((old, &old.root), (new, &new.root)));
        overwritten.or_else(|| self.taken_apart(&places.spared)).or_else(|| self.copied())
    }

    fn given_records(&self) -> impl Iterator<Item = &'a Record> {
        self.given.iter().flat_map(|it| it.records.values().copied())
    }

    fn is_owed(&self, record: &Record) -> bool {
        record.fields.origin().is_some_and(|it| !self.dropped.contains(&it))
    }

    /// A record that ends in work which does more than delete. Its parts may live on there.
    fn taken_apart(&self, spared: &BTreeSet<usize>) -> Option<&'a Record> {
        let is_in =
            |set: &BTreeSet<_>, it: &Record| it.fields.origin().is_some_and(|it| set.contains(&it));
        let ends = |it: &Record| self.is_owed(it) && !is_in(spared, it);
        let stored =
            self.changes.iter().flat_map(|it| &it.before).flat_map(|it| it.records.values());
        let held = self.given_records().filter(|it| is_in(self.held, it));
        let ended = Vec::from_iter(stored.copied().chain(held).filter(|it| ends(it)));
        let first = *ended.first()?;
        let only_deletes = |change: &Change| match (&change.before, &change.after) {
            (_, None) => true,
            (None, Some(_)) => false,
            (Some(old), Some(new)) => {
                shrinks(&old.root, &new.root, &|node| old.record(node).is_some_and(ends))
            }
        };
        match !self.has_spoken && self.changes.iter().all(only_deletes) {
            true => ended.into_iter().find(|it| is_in(self.shown, it)),
            false => Some(first),
        }
    }

    /// A record of which the work has made a bare copy. The original may be deleted later.
    ///
    /// Any new object with its names counts, if it was given or asked for. If it has only come with
    /// the role's value or a scan, the values must be equal too, and a list may gain its twin.
    fn copied(&self) -> Option<&'a Record> {
        let read = self.read.iter().map(|record| {
            let is_fetched = record.fields.origin().is_some_and(|it| self.fetched.contains(&it));
            (record.likeness.map(|it| if is_fetched { it.names } else { it.values }), record)
        });
        let given = self.given_records().map(|it| (it.likeness.map(|it| it.names), it));
        let owed = read.chain(given).filter(|(_, it)| self.is_owed(it));
        let mut copies = BTreeMap::from_iter(owed.filter_map(|(key, it)| Some((key?, (it, 0)))));
        let before =
            self.changes.iter().flat_map(|it| &it.before).chain(&self.given).map(|it| (it, -1));
        let after =
            self.changes.iter().flat_map(|it| &it.after).chain(&self.sent).map(|it| (it, 1));
        for (side, weight) in before.chain(after) {
            let mut count = |parts: &[Node]| {
                let alike = parts.iter().filter_map(|it| side.record(it)?.likeness);
                let beside = BTreeSet::from_iter(alike.map(|it| it.values));
                for part in parts.iter().filter(|it| it.is_object() && side.record(it).is_none()) {
                    let Some(Likeness { names, values }) = Likeness::of(&part.parts) else {
                        continue;
                    };
                    let is_neighbour =
                        weight > 0 && part.name.is_empty() && beside.contains(&values);
                    for key in [names, values].into_iter().take(if is_neighbour { 1 } else { 2 }) {
                        copies.entry(key).and_modify(|(_, count)| *count += weight);
                    }
                }
            };
            count(core::slice::from_ref(&side.root));
            side.root.each(&mut |node| count(&node.parts));
        }
        copies.into_values().find(|(_, count)| *count > 0).map(|(record, _)| record)
    }
}

/// Finds out what stands where each record stood.
struct Places<'w, 'a> {
    work: &'w Work<'a>,
    /// The objects that were there before.
    existing: BTreeSet<Identity<'a>>,
    /// The records that are kept, or that a given one with the same fields has replaced.
    spared: BTreeSet<usize>,
}

type At<'n, 'a> = (&'n Side<'a>, &'n Node<'a>);

impl<'a> Places<'_, 'a> {
    /// A record in whose place a new one lacks its fields, even if it is kept elsewhere.
    fn overwritten(
        &mut self,
        (before, old): At<'_, 'a>,
        (after, new): At<'_, 'a>,
    ) -> Option<&'a Record> {
        let successor = after.identity(new);
        if before.identity(old) != successor && new.is_object() {
            if self.existing.contains(&successor) {
                return None;
            }
            if let Some(record) = before.record(old).filter(|it| self.work.is_owed(it)) {
                if !after.record(new).is_some_and(|it| it.fields.covers(&record.fields)) {
                    return Some(record);
                }
                if matches!(successor, Identity::Origin(it) if self.work.held.contains(&it)) {
                    old.each(&mut |node| {
                        self.spared.extend(before.record(node).and_then(|it| it.fields.origin()));
                    });
                    return None;
                }
            }
        }
        if old.is_object() && new.is_object() {
            let named = new.by_name();
            let mut pairs = old.parts.iter().filter_map(|it| Some((it, *named.get(it.name)?)));
            return pairs.find_map(|(old, new)| self.overwritten((before, old), (after, new)));
        }
        // An index is a place only in a list whose elements have not moved.
        let elements = BTreeSet::from_iter(old.parts.iter().map(|it| before.identity(it)));
        let has_moved = new.parts.iter().enumerate().any(|(index, it)| {
            let it = after.identity(it);
            elements.contains(&it)
                && old.parts.get(index).is_none_or(|old| before.identity(old) != it)
        });
        let mut pairs = old.parts.iter().zip(&new.parts).filter(|_| !has_moved);
        pairs.find_map(|(old, new)| self.overwritten((before, old), (after, new)))
    }
}

/// Whether `new` is `old` with parts left out, and at most other numbers and flags.
fn shrinks(old: &Node, new: &Node, has_ended: &dyn Fn(&Node) -> bool) -> bool {
    match (old.text.as_bytes()[0], new.text.as_bytes()[0]) {
        // The second is a variant that has no fields.
        (_, b'n') | (b'{', b'"') => true,
        _ if has_ended(old) => false,
        // So is this one, of an enum with a tag.
        (b'{', b'{') if matches!((&old.parts[..], &new.parts[..]), ([was, _, ..], [tag]) if was.name == tag.name && tag.text.starts_with('"')) => {
            true
        }
        (b'{', b'{') => {
            let named = old.by_name();
            let mut parts = new.parts.iter().filter(|it| it.text != "null");
            parts.all(|new| named.get(new.name).is_some_and(|old| shrinks(old, new, has_ended)))
        }
        (b'[', b'[') => {
            let mut left = BTreeMap::<&str, usize>::new();
            old.parts.iter().for_each(|it| *left.entry(it.text).or_default() += 1);
            let was_there = |it: &Node| {
                left.get_mut(it.text).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
            };
            let mut pairs = old.parts.iter().zip(&new.parts);
            new.parts.iter().all(was_there)
                || old.parts.len() == new.parts.len()
                    && pairs.all(|(old, new)| shrinks(old, new, has_ended))
        }
        (b't' | b'f', b't' | b'f') => true,
        _ => old.text == new.text || [old, new].iter().all(|it| is_number(it.text.as_bytes())),
    }
}

pub(super) fn is_number(json: &[u8]) -> bool {
    matches!(json.first(), Some(b'-' | b'0'..=b'9'))
}
