//! Notices a record that a method takes from one place and puts in another, where it would lack
//! the fields that its build does not know, or get another record's.

use super::trial::Trial;
use super::{Edits, is_blank, refusal};
use crate::Result;
use crate::api::fingerprint::mix;
use crate::api::tree::{Node, hash};
use alloc::{collections::BTreeMap, collections::BTreeSet, string::String, vec::Vec};
use selvedge_types::Bytes;

/// What one method or step has removed and written.
#[derive(Clone, Default)]
pub(crate) struct Moves {
    /// The traits of each removed record that had unknown fields, and its shape if it was in a
    /// list, with the name of one.
    removed: BTreeMap<u64, String>,
    /// The contents that such records had before they were changed or removed.
    departed: BTreeMap<u64, Unknown>,
    /// The contents that such records were changed to.
    arrived: BTreeMap<u64, Unknown>,
    /// The records that have just been removed from some value.
    pub(super) leaving: Vec<Gone>,
    /// Those that the method has read, by their values' keys.
    pub(super) gone: BTreeMap<Bytes, Vec<Gone>>,
    /// Each value that has parts, before and after.
    writes: Vec<[Option<Bytes>; 2]>,
    /// While this is set, an unknown field that is zero or empty does not count.
    pub(super) ignores_blanks: bool,
}

/// A removed record. Only a trial shows whether a new one with no value in common is made from it.
#[derive(Clone)]
pub(super) struct Gone {
    shape: u64,
    /// Its digest with the unknown fields, and the name of one.
    pub stored: u64,
    pub unknown: String,
    pub trials: Vec<Trial>,
}

/// The unknown fields of the records that had certain contents.
#[derive(Clone)]
struct Unknown {
    /// The name of one.
    name: String,
    /// Their hash, if all the records had the same.
    hash: Option<u64>,
}

impl Moves {
    pub(super) fn note_removal(&mut self, known: &Node) {
        known.each(&mut |record| {
            let counts = |(_, value): &&(&str, &str)| !(self.ignores_blanks && is_blank(value));
            if let Some(&(name, _)) = record.added.iter().find(counts) {
                self.removed.extend(traits(record).map(|it| (it, name.into())));
                note(&mut self.departed, record, name);
                let (shape, stored) = (record.shape(), record.stored_digest());
                let trials = Trial::all_of_gone(record);
                self.leaving.push(Gone { shape, stored, unknown: name.into(), trials });
            }
        });
    }

    /// The same for an element of a list. Any new record with its known fields may be that one.
    pub(super) fn note_lost_element(&mut self, known: &Node) {
        self.note_removal(known);
        known.each(&mut |record| {
            let name = record.added.first().map(|(name, _)| String::from(*name));
            self.removed.extend(name.map(|name| (record.shape(), name)));
        });
    }

    /// `new` has taken the place and the unknown fields of `known`.
    pub(super) fn note_change(&mut self, known: &Node, new: &Node) {
        if let Some(&(name, _)) = known.added.first()
            && known.digest() != new.digest()
        {
            note(&mut self.departed, known, name);
            note(&mut self.arrived, new, name);
        }
    }

    pub(super) fn note_write(&mut self, old: Option<Bytes>, new: Option<Bytes>) {
        self.writes.push([old, new]);
    }

    /// Refuses a record that has the contents that another had, without its unknown fields. For a
    /// removed one, the same known fields and one value in common are enough. With none in common,
    /// it is left to `edits`.
    pub(crate) fn check(self, edits: &Edits) -> Result {
        if self.departed.is_empty() {
            return Ok(());
        }
        for (contents, given) in &self.arrived {
            let is_other = |owed: &&Unknown| owed.hash.is_none() || owed.hash != given.hash;
            if let Some(owed) = self.departed.get(contents).filter(is_other) {
                return Err(refusal(&owed.name));
            }
        }
        // Only records without unknown fields match here. One that appears may be a record that
        // departed, and one that vanishes may be a record that arrived.
        let mut suspects = BTreeMap::<(u64, bool, &String), i64>::new();
        let shapes: BTreeSet<_> = self.gone.values().flatten().map(|it| it.shape).collect();
        let mut successors = BTreeMap::<u64, i64>::new();
        for (json, sign) in self.writes.iter().flat_map(|write| write.iter().zip([-1, 1])) {
            let Some(value) = json.as_deref().and_then(Node::parse) else { continue };
            value.each(&mut |record| {
                let contents = record.digest();
                let exact = self.departed.get(&contents).map(|it| &it.name);
                let shape = record.is_object().then(|| record.shape());
                let alike = || traits(record).chain(shape).find_map(|it| self.removed.get(&it));
                if let Some(name) = exact.or_else(alike) {
                    *suspects.entry((contents, true, name)).or_default() += sign;
                }
                if shape.is_some_and(|it| shapes.contains(&it)) {
                    *successors.entry(contents).or_default() += sign;
                }
                if let Some(given) = self.arrived.get(&contents) {
                    *suspects.entry((contents, false, &given.name)).or_default() -= sign;
                }
            });
        }
        let moved = suspects.into_iter().find(|(_, count)| *count > 0);
        moved.map_or(Ok(()), |((.., name), _)| Err(refusal(name)))?;
        let successors = successors.into_iter().filter(|(_, count)| *count > 0);
        let Some(successors) = successors.map(|it| it.0).reduce(mix) else { return Ok(()) };
        self.gone.into_iter().try_for_each(|(key, gone)| edits.note_gone(&key, gone, successors))
    }
}

fn note(records: &mut BTreeMap<u64, Unknown>, record: &Node, name: &str) {
    let add = |all, &(name, value): &(&str, &str)| mix(mix(all, hash(name)), hash(value));
    let hash = Some(record.added.iter().fold(0, add));
    let all = records.entry(record.digest()).or_insert_with(|| Unknown { name: name.into(), hash });
    all.hash = all.hash.filter(|_| all.hash == hash);
}

/// A hash for each field of an object, of its value and the object's shape.
fn traits(record: &Node) -> impl Iterator<Item = u64> {
    let shape = record.shape();
    let fields = record.parts.iter().filter(|_| record.is_object());
    fields.map(move |field| mix(mix(shape, hash(field.name)), field.digest()))
}
