//! Says whether a value that a turn writes may hold parts of a record without its unknown fields.
//!
//! Nothing tells where a number or a string has come from. So whatever is new must lie inside every
//! such record that the turn has seen, or be one of them as it was found.

use super::shape::{Record, Shape};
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

impl<'a> Side<'a> {
    /// `json` is the value if it has no shape.
    pub(super) fn of(shape: Option<&'a Shape>, json: Option<&'a [u8]>) -> Option<Side<'a>> {
        let text = shape.map_or_else(|| str::from_utf8(json?).ok(), |it| Some(&it.text))?;
        let records = shape.iter().flat_map(|it| &it.records).map(|it| (it.offset, it)).collect();
        Some(Side { text, root: Node::parse(text.as_bytes())?, records })
    }

    fn top(&self) -> At<'_> {
        At { side: self, node: &self.root }
    }
}

/// A part of a value.
#[derive(Clone, Copy)]
struct At<'a> {
    side: &'a Side<'a>,
    node: &'a Node<'a>,
}

impl<'a> At<'a> {
    fn record(self) -> Option<&'a Record> {
        self.side.records.get(&self.node.offset_in(self.side.text)).copied()
    }

    fn origin(self) -> Option<usize> {
        self.record()?.fields.origin()
    }

    /// The origins of the records that it is or has.
    fn origins(self) -> impl Iterator<Item = usize> {
        let start = self.node.offset_in(self.side.text);
        let inside = self.side.records.range(start..start + self.node.text.len());
        inside.filter_map(|(_, it)| it.fields.origin())
    }

    fn parts(self) -> impl Iterator<Item = At<'a>> {
        self.node.parts.iter().map(move |node| At { node, ..self })
    }
}

/// A record as the engine has read it.
pub(super) struct Original {
    pub record: Record,
    /// Whether it lay in no other with unknown fields, whose part it would be.
    pub is_outermost: bool,
}

/// The records that a turn's writes may depend on, by their origins.
pub(super) struct Seen<'a>(pub BTreeMap<usize, &'a Original>);

impl Seen<'_> {
    /// Whether `new` may take the place of `old`. A new key may have been made of any record, so
    /// with no `old` all must lie under it. So it is with a message and its address.
    pub(super) fn may_store(&self, old: Option<&Side>, new: &Side) -> bool {
        (old.is_some() || self.are_all_in(new.top(), &[]))
            && self.adds_nothing(old.map(Side::top), new.top(), &[])
    }

    /// Whether a role may get `answer`.
    pub(super) fn may_answer(&self, answer: &Side) -> bool {
        self.adds_nothing(None, answer.top(), &[])
    }

    fn origin(&self, at: At) -> Option<usize> {
        at.origin().filter(|it| self.0.contains_key(it))
    }

    /// `around` has the origins of the records that `at` lies in.
    fn are_all_in(&self, at: At, around: &[usize]) -> bool {
        let all = BTreeSet::from_iter(at.origins().chain(around.iter().copied()));
        self.0.keys().all(|it| all.contains(it))
    }

    fn adds_nothing(&self, mut old: Option<At>, new: At, around: &[usize]) -> bool {
        if new.node.text == "null" || old.is_some_and(|it| it.node.text == new.node.text) {
            return true;
        }
        let (former, origin) = (old.and_then(|it| self.origin(it)), self.origin(new));
        if former != origin {
            // What stands in a record's place may be meant as that record.
            let covers = |old| new.record().is_some_and(|it| it.fields.covers(old));
            if former.is_some_and(|it| !covers(&self.0[&it].record.fields)) {
                return false;
            }
            old = None;
        }
        let mut around = Vec::from(around);
        if let Some((origin, record)) = origin.zip(new.record()) {
            let found = self.0[&origin];
            if found.is_outermost && found.record.digest == record.digest {
                return true;
            }
            around.extend((!around.contains(&origin)).then_some(origin));
        }
        let old = old.filter(|it| it.node.is_object() == new.node.is_object());
        let old = Vec::from_iter(old.into_iter().flat_map(At::parts));
        match new.node.text.as_bytes()[0] {
            _ if around.len() == self.0.len() => true,
            b'{' => self.adds_no_field(&old, new, &around),
            b'[' => self.adds_no_element(&old, new, &around),
            _ => false,
        }
    }

    fn adds_no_field(&self, old: &[At], new: At, around: &[usize]) -> bool {
        let named = BTreeMap::from_iter(old.iter().map(|it| (it.node.name, *it)));
        new.parts().all(|part| {
            let old = named.get(part.node.name).copied();
            (old.is_some() || self.are_all_in(part, around)) && self.adds_nothing(old, part, around)
        })
    }

    fn adds_no_element(&self, old: &[At], new: At, around: &[usize]) -> bool {
        let mut left = BTreeMap::<&str, usize>::new();
        old.iter().for_each(|it| *left.entry(it.node.text).or_default() += 1);
        let is_as_long = old.len() == new.node.parts.len();
        new.parts().enumerate().all(|(index, part)| {
            let twins = left.get_mut(part.node.text).filter(|count| **count > 0);
            twins.map(|count| *count -= 1).is_some()
                || self.adds_nothing(is_as_long.then(|| old[index]), part, around)
        })
    }
}
