//! Types from other crates, which have no place for fields that they don't know.

use super::bare::without_rest;
use super::text::Text;
use super::{Closed, Stored};
use crate::api::tree::Node;
use alloc::{collections::BTreeMap, format, string::String};
use core::ops::{Deref, DerefMut};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

/// Stores a type from another crate, such as a UUID or a date, in its own JSON.
///
/// It is for a parameter, a reply or a map's value. A field can do without it: write
/// `#[stored(foreign)]` there. It is [`Closed`], so JSON with a field that it does not know is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(transparent)]
pub struct Foreign<T>(pub T);

impl<T: Serialize + DeserializeOwned + PartialEq> Stored for Foreign<T> {
    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl<T: Serialize + DeserializeOwned + PartialEq> Closed for Foreign<T> {}

impl<'de, T: Serialize + DeserializeOwned + PartialEq> Deserialize<'de> for Foreign<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        closed(from).map(Foreign)
    }
}

impl<T> From<T> for Foreign<T> {
    fn from(value: T) -> Self {
        Foreign(value)
    }
}

impl<T> Deref for Foreign<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Foreign<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// Reads a `T`, unless it would not write some field again. It may spell a value in its own way.
pub fn whole<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Serialize + DeserializeOwned,
{
    let Text(read) = Text::deserialize(from)?;
    let value: T = serde_json::from_str(read.get()).map_err(Error::custom)?;
    if read.get().contains('{') {
        let written = serde_json::to_string(&value).map_err(Error::custom)?;
        if written != read.get() {
            let kept = fields(&written);
            let is_lost = |(path, count): &(String, usize)| kept.get(path) < Some(count);
            if let Some((lost, _)) = fields(read.get()).into_iter().find(is_lost) {
                return Err(unknown(&lost));
            }
        }
    }
    Ok(value)
}

/// The same for a closed place, where no stored record within the `T` may keep a field either.
pub fn closed<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Serialize + DeserializeOwned + PartialEq,
{
    let value = whole(from)?;
    without_rest(&value).map_or(Ok(value), |(_, first)| Err(unknown(&first)))
}

/// [`Stored::drop_rest`] for the stored records within a foreign value.
pub fn drop_foreign_rest<T: Serialize + DeserializeOwned + PartialEq>(value: &mut T) -> bool {
    without_rest(value).map(|(bare, _)| *value = bare).is_some()
}

fn unknown<E: Error>(field: &str) -> E {
    E::custom(format_args!("unknown field {field}"))
}

/// How often each path leads to a field that is not `null`. An array's order does not count, as it
/// may be a set.
fn fields(json: &str) -> BTreeMap<String, usize> {
    fn add(node: &Node, path: &str, all: &mut BTreeMap<String, usize>) {
        for part in node.parts.iter().filter(|part| part.text != "null") {
            let name: String = serde_json::from_str(part.name).unwrap_or_default();
            let path = if node.is_object() { format!("{path}.{name}") } else { path.into() };
            add(part, &path, all);
            if node.is_object() {
                *all.entry(path).or_default() += 1;
            }
        }
    }
    let mut all = BTreeMap::new();
    Node::parse(json.as_bytes()).inspect(|root| add(root, "", &mut all));
    all
}
