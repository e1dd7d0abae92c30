//! Types from other crates, which have no place for fields that they don't know.

use super::bare::{fields_within, without_rest};
use super::rest::Visit;
use super::text::Text;
use super::{Closed, Stored};
use crate::api::tree::Node;
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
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
        if written != read.get()
            && let Some(lost) = lost_field(read.get(), &written)
        {
            return Err(unknown(&lost));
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
    let Some((bare, _)) = without_rest(value) else { return false };
    fields_within(value).iter().for_each(|it| it.give_up());
    *value = bare;
    true
}

/// [`Stored::each_rest`] for them.
pub fn each_foreign_rest(value: &impl Serialize, visit: &mut Visit) {
    fields_within(value).iter().for_each(visit);
}

fn unknown<E: Error>(field: &str) -> E {
    E::custom(format_args!("unknown field {field}"))
}

/// A path that leads to fewer fields in `written`, not counting those that are `null`. An array's
/// order does not count, as it may be a set.
fn lost_field(read: &str, written: &str) -> Option<String> {
    let mut paths = Paths::default();
    for (json, weight) in [(read, 1), (written, -1)] {
        Node::parse(json.as_bytes()).inspect(|root| paths.add(root, None, weight));
    }
    let lost = paths.counts.iter().rposition(|&count| count > 0)?;
    Some(paths.spell(Some(lost)))
}

/// Each path has a number, so that a long name is not copied for each field below it.
#[derive(Default)]
struct Paths {
    /// By the path of the object, and the field's name.
    numbers: BTreeMap<(Option<usize>, String), usize>,
    counts: Vec<isize>,
}

impl Paths {
    fn add(&mut self, node: &Node, path: Option<usize>, weight: isize) {
        for part in node.parts.iter().filter(|part| part.text != "null") {
            let own = node.is_object().then(|| {
                let name = serde_json::from_str(part.name).unwrap_or_default();
                let number = *self.numbers.entry((path, name)).or_insert(self.counts.len());
                self.counts.resize(self.numbers.len(), 0);
                self.counts[number] += weight;
                number
            });
            self.add(part, own.or(path), weight);
        }
    }

    fn spell(&self, path: Option<usize>) -> String {
        let last = self.numbers.iter().find(|(_, number)| Some(**number) == path);
        last.map_or_else(String::new, |((above, name), _)| format!("{}.{name}", self.spell(*above)))
    }
}

#[cfg(test)]
mod tests {
    extern crate std;
    use super::*;

    #[test]
    fn a_long_name_over_many_elements_is_read_in_time() {
        type Rows = BTreeMap<String, Vec<BTreeMap<String, u8>>>;
        let rows = r#"{"a":1},"#.repeat(200_000);
        let json = format!(r#"{{ "{}": [{rows}{{}}] }}"#, "n".repeat(4_000_000));
        let (done, read) = std::sync::mpsc::channel();
        std::thread::spawn(move || done.send(serde_json::from_str::<Foreign<Rows>>(&json).is_ok()));
        assert_eq!(read.recv_timeout(core::time::Duration::from_secs(30)), Ok(true));
    }
}
