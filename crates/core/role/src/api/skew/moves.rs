//! Notices a record that a method takes from one place and puts in another, without the fields
//! that its build does not know.

use super::refusal;
use super::unknown::first_name;
use crate::Result;
use crate::api::fingerprint::mix;
use crate::api::tree::{Node, hash};
use alloc::{collections::BTreeMap, string::String, vec::Vec};
use selvedge_types::Bytes;

/// What one method or step has removed and written.
#[derive(Default)]
pub(crate) struct Moves {
    /// The traits of each removed record that had unknown fields, with the name of one.
    removed: BTreeMap<u64, String>,
    /// Each value that has parts, before and after.
    writes: Vec<(Option<Bytes>, Bytes)>,
}

impl Moves {
    pub(super) fn note_removal(&mut self, known: &Node) {
        known.each(&mut |record| {
            if let Some(name) = first_name(record).filter(|_| !record.added.is_empty()) {
                self.removed.extend(traits(record).map(|it| (it, name.into())));
            }
        });
    }

    pub(super) fn note_write(&mut self, old: Option<Bytes>, new: Bytes) {
        self.writes.push((old, new));
    }

    /// Refuses a new record that has the known fields of a removed one, and a value in common.
    pub(crate) fn check(self) -> Result {
        if self.removed.is_empty() {
            return Ok(());
        }
        let mut gained = BTreeMap::<(u64, &String), i64>::new();
        for (old, new) in &self.writes {
            for (json, sign) in [(old.as_deref(), -1), (Some(&new[..]), 1)] {
                let Some(value) = json.and_then(Node::parse) else { continue };
                value.each(&mut |record| {
                    if let Some(name) = traits(record).find_map(|it| self.removed.get(&it)) {
                        *gained.entry((record.digest(), name)).or_default() += sign;
                    }
                });
            }
        }
        let moved = gained.into_iter().find(|(_, count)| *count > 0);
        moved.map_or(Ok(()), |((_, name), _)| Err(refusal(name)))
    }
}

/// A hash for each field of an object, of its value and the object's shape.
fn traits(record: &Node) -> impl Iterator<Item = u64> {
    let shape = record.shape();
    let fields = record.parts.iter().filter(|_| record.is_object());
    fields.map(move |field| mix(mix(shape, hash(field.name)), field.digest()))
}
