//! What a journal keeps of an operation's input, so that a replay can tell whether it has the same.
//!
//! Each leaf of the value is hashed with its place, and the hashes are added up, so the order in
//! which a hash table gives its entries does not count. Each field of a record has a sum of its own,
//! so two builds can compare the fields that both know. Journals store the sums: change no rule here.

#[cfg(test)]
mod tests;
mod whole;

use crate::Stored;
use alloc::{collections::BTreeMap, vec::Vec};
use core::mem;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A value with more, as a deep tree has, gets one sum for all of them.
const MOST_FIELDS: usize = 256;

/// So many bytes of a text or a chunk are hashed in the time that one of JSON is written.
const HASHED_BYTES: usize = 256;

/// So many bytes of a long text count as one of other JSON, which is as much slower to write.
pub(crate) const COPIED_BYTES: usize = 16;

/// The sums of a value.
#[derive(Default)]
pub struct Outline {
    /// Where the walk is in the value.
    place: u64,
    /// The same in its type, where all elements of a collection are alike.
    path: u64,
    /// Of the leaves that lie in no field below the current one.
    sum: u64,
    /// Each field's sum and name, by its path.
    fields: BTreeMap<u32, (u64, &'static str)>,
    /// How much JSON would take as long to write as this took to make.
    bytes: usize,
}

/// An [`Outline`] as it is stored: each field's path and sum. The value itself has the path 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sums(Vec<([u8; 4], [u8; 8])>);

/// What a hash stands for.
#[derive(Clone, Copy)]
enum Mark {
    Integer = 1,
    Float = 2,
    Text = 3,
    Bytes = 4,
    Length = 5,
    Index = 6,
    Key = 7,
    Name = 8,
    Flag = 9,
    Letter = 10,
}

impl Mark {
    fn hash(self, place: u64, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, place.wrapping_add(self as u64))
    }
}

impl Outline {
    fn of(value: &impl Stored) -> Outline {
        let mut outline = Outline::default();
        value.outline(&mut outline);
        if outline.fields.len() > MOST_FIELDS {
            let sums = mem::take(&mut outline.fields).into_values().map(|(sum, _)| sum);
            outline.sum = sums.fold(outline.sum, u64::wrapping_add);
        }
        outline.fields.insert(0, (outline.sum, ""));
        outline
    }

    fn sums(&self) -> Sums {
        let sums =
            self.fields.iter().map(|(path, (sum, _))| (path.to_le_bytes(), sum.to_le_bytes()));
        Sums(sums.collect())
    }

    /// The name of a field in which the two differ. It is empty for the value itself.
    ///
    /// Within one build, the fields that both have decide which others there are.
    fn difference(&self, recorded: &Sums) -> Option<&'static str> {
        recorded.0.iter().find_map(|(path, recorded)| {
            let (sum, name) = self.fields.get(&u32::from_le_bytes(*path))?;
            (sum.to_le_bytes() != *recorded).then_some(*name)
        })
    }

    /// Adds a record, or the variant `name` of an enum. `parts` adds what it has.
    pub fn record(&mut self, name: &str, parts: impl FnOnce(&mut Self)) {
        self.mark(Mark::Name, name.as_bytes());
        self.within(Mark::Name, name.as_bytes(), parts);
    }

    /// Adds a field that another build may lack.
    pub fn field(&mut self, name: &'static str, value: impl FnOnce(&mut Self)) {
        let outer = mem::take(&mut self.sum);
        self.within(Mark::Name, name.as_bytes(), |to| {
            value(to);
            let (sum, _) = to.fields.entry(to.path as u32 | 1).or_insert((0, name));
            *sum = sum.wrapping_add(to.sum);
        });
        self.sum = outer;
    }

    /// Adds one part of a tuple.
    pub fn part(&mut self, index: u64, value: impl FnOnce(&mut Self)) {
        self.within(Mark::Index, &index.to_le_bytes(), |to| {
            to.mark(Mark::Index, &[]);
            value(to);
        });
    }

    /// Adds what a pointer or an `Option` has, as if it stood in their place.
    pub(crate) fn only<'a, T: Stored + 'a>(&mut self, value: impl IntoIterator<Item = &'a T>) {
        value.into_iter().for_each(|it| it.outline(self));
    }

    pub(crate) fn list<'a, T: Stored + 'a>(&mut self, elements: impl IntoIterator<Item = &'a T>) {
        let mut length = 0_u64;
        for element in elements {
            self.at(Mark::Index, &length.to_le_bytes(), |to| element.outline(to));
            length += 1;
        }
        self.mark(Mark::Length, &length.to_le_bytes());
    }

    pub(crate) fn map<'a, K: Serialize + 'a, V: Stored + 'a>(
        &mut self,
        entries: impl IntoIterator<Item = (&'a K, &'a V)>,
    ) {
        self.mark(Mark::Key, &[]);
        for (key, value) in entries {
            let key = self.key(key);
            self.at(Mark::Key, &key, |to| value.outline(to));
        }
    }

    /// Adds a map's key or a set's element, and gives its hash.
    fn key(&mut self, key: &(impl Serialize + ?Sized)) -> [u8; 8] {
        let mut alone = Outline::default();
        alone.whole(key);
        self.bytes += alone.bytes;
        let key = alone.sum.to_le_bytes();
        self.mark(Mark::Key, &key);
        key
    }

    fn mark(&mut self, mark: Mark, bytes: &[u8]) {
        self.bytes += 2 + bytes.len() / HASHED_BYTES;
        self.sum = self.sum.wrapping_add(mark.hash(self.place, bytes));
    }

    /// Goes down in the value.
    fn at(&mut self, mark: Mark, bytes: &[u8], walk: impl FnOnce(&mut Self)) {
        let outer = self.place;
        self.place = mark.hash(outer, bytes);
        walk(self);
        self.place = outer;
    }

    /// Goes down in the value and in its type.
    fn within(&mut self, mark: Mark, bytes: &[u8], walk: impl FnOnce(&mut Self)) {
        let outer = self.path;
        self.path = mark.hash(outer, bytes);
        self.at(mark, bytes, walk);
        self.path = outer;
    }
}

/// What a method gives an operation.
pub enum Given<'a> {
    /// Nothing but its name.
    Nothing,
    /// A value.
    Value(Outline),
    /// A value that each replay also writes as this JSON.
    Written(Outline, &'a [u8]),
    /// A call's argument, and how its type outlines it.
    Json(&'a [u8], fn(&[u8]) -> Outline),
}

/// What a journal keeps of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// The hash of a call's JSON. While that is the same, a replay need not read it.
    text: Option<[u8; 8]>,
    sums: Sums,
}

impl Digest {
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.text) + size_of_val(&self.sums.0[..])
    }
}

impl<'a> Given<'a> {
    pub(crate) fn value(value: &impl Stored) -> Self {
        Given::Value(Outline::of(value))
    }

    pub(crate) fn written(value: &impl Stored, json: &'a [u8]) -> Self {
        Given::Written(Outline::of(value), json)
    }

    /// What it counts against its call's limit.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Given::Json(json, _) | Given::Written(_, json) => {
                json.len() - long_text_bytes(json) / COPIED_BYTES * (COPIED_BYTES - 1)
            }
            _ => self.bytes(),
        }
    }

    /// The most that it costs each replay, in bytes of JSON.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Given::Nothing => 0,
            Given::Value(outline) => outline.bytes,
            Given::Json(json, _) | Given::Written(_, json) => json.len(),
        }
    }

    pub(crate) fn digest(&self) -> Option<Digest> {
        let sums = match self {
            Given::Nothing => return None,
            Given::Value(outline) | Given::Written(outline, _) => outline.sums(),
            Given::Json(json, outline) => outline(json).sums(),
        };
        Some(Digest { text: self.text(), sums })
    }

    /// As [`Outline::difference`].
    pub(crate) fn difference(&self, recorded: &Digest) -> Option<&'static str> {
        match self {
            Given::Nothing => None,
            Given::Value(outline) | Given::Written(outline, _) => {
                outline.difference(&recorded.sums)
            }
            Given::Json(..) if self.text() == recorded.text => None,
            Given::Json(json, outline) => outline(json).difference(&recorded.sums),
        }
    }

    fn text(&self) -> Option<[u8; 8]> {
        let Given::Json(json, _) = self else { return None };
        Some(Mark::Text.hash(0, json).to_le_bytes())
    }
}

/// How much of `json` is in long strings.
fn long_text_bytes(json: &[u8]) -> usize {
    const LONG: usize = 256;
    let json = (json.len() > LONG).then(|| str::from_utf8(json).ok()).flatten().unwrap_or_default();
    let (mut all, mut open) = (0, None);
    for (at, _) in json.match_indices('"') {
        let is_escaped = json[..at].bytes().rev().take_while(|it| *it == b'\\').count() % 2 == 1;
        match open {
            None => open = Some(at),
            Some(_) if is_escaped => {}
            Some(start) => {
                all += if at - start > LONG { at - start } else { 0 };
                open = None;
            }
        }
    }
    all
}

/// Outlines the JSON that an `A` was written as.
pub(crate) fn of_json<A: Stored>(json: &[u8]) -> Outline {
    Outline::of(&serde_json::from_slice::<A>(json).map_err(|_| Mark::Text.hash(0, json)))
}
