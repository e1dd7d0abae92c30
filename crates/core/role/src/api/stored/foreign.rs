//! Types from other crates, which have no place for fields that they don't know.

extern crate std;

use super::bare::{fields_within, without_rest};
use super::loss::{Shuffled, dropped_nulls, find_loss};
use super::rest::Visit;
use super::text::Text;
use super::texts::{self, Change};
use super::{Closed, Stored};
use crate::api::json::Spelling;
use crate::api::sorted::Sorted;
use alloc::string::String;
use core::cell::Cell;
use core::ops::{Deref, DerefMut};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::ser::{Formatter, Serializer};
use std::io;

/// Stores a type from another crate, such as a UUID or a date, in its own JSON.
///
/// It is for a parameter, a reply or a map's value. A field can do without it: write
/// `#[stored(foreign)]` there. It is [`Closed`], so JSON with a field that it does not know is refused.
/// So is stored JSON that it would write with other values.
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

std::thread_local! {
    /// Of the JSON that is being read. serde has no other way to hand that down.
    static SPELLING: Cell<Spelling> = const { Cell::new(Spelling::Free) };
}

/// Runs `read`, whose foreign types hold their JSON to `spelling`.
#[inline]
pub(crate) fn with_spelling<T>(spelling: Spelling, read: impl FnOnce() -> T) -> T {
    /// Puts the earlier one back even if the type's own code panics.
    struct Outer(Spelling);

    impl Drop for Outer {
        #[inline]
        fn drop(&mut self) {
            SPELLING.set(self.0);
        }
    }

    let _outer = Outer(SPELLING.replace(spelling));
    read()
}

/// The name of a field that a stored record within `value` has in its `rest`.
pub(crate) fn unknown_field_in(value: &impl Serialize) -> Option<String> {
    fields_within(value).first().map(|it| it.name().into())
}

/// Reads a `T`, unless it would not write all of it again.
pub fn whole<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Serialize + DeserializeOwned,
{
    let Text(read) = Text::deserialize(from)?;
    let value: T = serde_json::from_str(read.get()).map_err(Error::custom)?;
    let (read, written) = (read.get(), write(&value).map_err(Error::custom)?);
    let (spelling, differs) = (SPELLING.get(), written != read);
    let mut is_shuffled = false;
    if differs {
        is_shuffled =
            texts::unnoted(|| check_rewrite(&value, read, &written)).map_err(Error::custom)?;
    }
    texts::note(core::any::type_name::<T>(), read, &written, || {
        (differs && spelling == Spelling::Exact).then_some(())?;
        find_dropped_null::<T>(read, &written).or(is_shuffled.then_some(Change::Form))
    });
    Ok(value)
}

fn write(value: &impl Serialize) -> serde_json::Result<String> {
    serde_json::to_string(&Sorted(value))
}

fn rewrite<T: Serialize + DeserializeOwned>(json: &str) -> Option<String> {
    write(&serde_json::from_str::<T>(json).ok()?).ok()
}

/// A type does not know a field if it takes any value there, and writes none.
fn find_dropped_null<T: Serialize + DeserializeOwned>(read: &str, written: &str) -> Option<Change> {
    /// Any further field is taken to be unknown.
    const TRIES: usize = 64;
    let mut change = None;
    for (tried, (name, odd)) in dropped_nulls(read, written).enumerate() {
        if tried >= TRIES || rewrite::<T>(&odd).is_some_and(|it| it.len() == written.len()) {
            return Some(Change::UnknownNull(name));
        }
        change = Some(Change::Form);
    }
    change
}

/// Says what `written` has lost of `read`, which gave `value`. Order counts unless the type has none,
/// and then this says whether that differs.
fn check_rewrite<T: Serialize + DeserializeOwned>(
    value: &T,
    read: &str,
    written: &str,
) -> Result<bool, String> {
    /// A hash table of two keeps its order so often about once in 2^64 times.
    const TRIES: usize = 64;
    let spelling = SPELLING.get();
    let loss = |from: &str, shuffled| find_loss(from, written, spelling, shuffled);
    if spelling == Spelling::Free {
        return loss(read, Shuffled::Elements).map_or(Ok(false), Err);
    }
    if loss(read, Shuffled::Fields).is_none() {
        return Ok(false);
    }
    let Some(why) = loss(read, Shuffled::Elements).or_else(|| {
        (!may_have_hash_set(value)).then(|| "its type would write it again in another order".into())
    }) else {
        return Ok(true);
    };
    if loss(read, Shuffled::Characters).is_some() {
        return Err(why);
    }
    // A table that the type hides, as in a string, shows by giving another order for the same JSON.
    let mut again = (0..TRIES).filter_map(|_| rewrite::<T>(read));
    let varies = again.any(|it| it != written && loss(&it, Shuffled::Fields).is_some());
    varies.then_some(true).ok_or(why)
}

/// [`Sorted`] writes each hash table as raw JSON.
fn may_have_hash_set(value: &impl Serialize) -> bool {
    struct Finder<'a>(&'a mut bool);

    impl Formatter for Finder<'_> {
        fn write_raw_fragment<W: ?Sized + io::Write>(
            &mut self,
            _: &mut W,
            json: &str,
        ) -> io::Result<()> {
            *self.0 |= json.contains('[');
            Ok(())
        }
    }

    let mut found = false;
    let mut to = Serializer::with_formatter(io::sink(), Finder(&mut found));
    Sorted(value).serialize(&mut to).is_err() || found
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

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::{collections::BTreeMap, format, vec::Vec};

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
