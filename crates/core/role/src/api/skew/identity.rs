//! Notices a record that may be another, even if it was made from the one that it overwrites.
//!
//! This goes by what names a record: its ids and its free text. Counts, flags and variants are its
//! state. One that changes its `id`, or had names and keeps none, may be another, which must not get
//! the fields of the first, or the same, which must not lose them.

use super::unknown::first_name;
use super::{Place, Reader, is_blank, refusal};
use crate::Result;
use crate::api::fingerprint::mix;
use crate::api::tree::{Node, hash};
use alloc::{collections::BTreeMap, string::String};

/// The most fields of one value that are tried with other text. The rest count as free text.
const TRIALS: usize = 16;

/// `known` has the unknown fields attached.
pub(super) fn check(known: &Node, new: &Node, place: Place, read: &Reader) -> Result {
    let mut judge = Judge { whole: known.text, read, is_text: BTreeMap::new() };
    judge.names(known, new, place == Place::Map).map(drop)
}

/// What became of the names in and below an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Names {
    None,
    AllChanged,
    SomeKept,
}

struct Judge<'j> {
    whole: &'j str,
    read: &'j Reader<'j>,
    /// For a field of an object of some shape, whether it takes any string.
    is_text: BTreeMap<u64, bool>,
}

impl Judge<'_> {
    fn names(&mut self, known: &Node, new: &Node, may_be_replaced: bool) -> Result<Names> {
        if !known.is_object() || !new.is_object() {
            return Ok(Names::None);
        }
        let (written, shape, mut names) = (new.by_name(), known.shape(), Names::None);
        let mut has_other_id = false;
        for part in &known.parts {
            let Some(new) = written.get(part.name) else { continue };
            if part.name == "\"id\"" && !is_blank(part.text) && part.text != new.text {
                has_other_id = true;
            }
            names = names.max(match self.is_name(shape, part) {
                true if part.text == new.text => Names::SomeKept,
                true => Names::AllChanged,
                false => self.names(part, new, true)?,
            });
        }
        let is_other = has_other_id || names == Names::AllChanged;
        match (may_be_replaced && is_other).then(|| first_name(known)).flatten() {
            Some(field) => Err(refusal(field)),
            None => Ok(names),
        }
    }

    fn is_name(&mut self, shape: u64, field: &Node) -> bool {
        let name = field.name.trim_matches('"');
        if name == "id" || name.ends_with("_id") || name.ends_with("Id") {
            return field.text != "null";
        }
        if is_blank(field.text) || !field.text.starts_with('"') {
            return false;
        }
        // The keys of a map of strings are all different, and each trial reads the whole value.
        if self.is_text.len() >= TRIALS {
            return self.is_text.get(&mix(shape, hash(name))).is_none_or(|it| *it);
        }
        *self.is_text.entry(mix(shape, hash(name))).or_insert_with(|| {
            // Other text of the same form passes for a hash or an address, and not for a variant.
            let other: String = match field.text.contains('\\') {
                true => "\"0\"".into(),
                false => field.text.replace(char::is_alphanumeric, "0"),
            };
            let start = field.text.as_ptr().addr() - self.whole.as_ptr().addr();
            let (before, after) = (&self.whole[..start], &self.whole[start + field.text.len()..]);
            (self.read)(&[before, &other, after].concat()).is_some()
        })
    }
}
