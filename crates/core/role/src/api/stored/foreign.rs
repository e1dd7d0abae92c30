//! Types from other crates, which have no place for fields that they don't know.

use super::text::Text;
use super::{Closed, Stored};
use crate::api::tree::Node;
use alloc::{collections::BTreeSet, format, string::String};
use core::ops::{Deref, DerefMut};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

/// Stores a type from another crate, such as a UUID or a date, in its own JSON.
///
/// It is for a parameter, a reply or a map's value. A field can do without it: write
/// `#[stored(foreign)]` there. JSON with a field that the type would drop is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(transparent)]
pub struct Foreign<T>(pub T);

impl<T: Serialize + DeserializeOwned + PartialEq> Stored for Foreign<T> {
    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl<T: Serialize + DeserializeOwned + PartialEq> Closed for Foreign<T> {}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Foreign<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        whole(from).map(Foreign)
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
        if written != read.get()
            && let Some(lost) = paths(read.get()).difference(&paths(&written)).next()
        {
            return Err(Error::custom(format_args!("unknown field {lost}")));
        }
    }
    Ok(value)
}

/// The way to each field that is not `null`. An array's order does not count, as it may be a set.
fn paths(json: &str) -> BTreeSet<String> {
    fn add(node: &Node, path: &str, all: &mut BTreeSet<String>) {
        for part in node.parts.iter().filter(|part| part.text != "null") {
            let name: String = serde_json::from_str(part.name).unwrap_or_default();
            let path = if node.is_object() { format!("{path}.{name}") } else { path.into() };
            add(part, &path, all);
            all.extend(node.is_object().then_some(path));
        }
    }
    let mut all = BTreeSet::new();
    Node::parse(json.as_bytes()).inspect(|root| add(root, "", &mut all));
    all
}
