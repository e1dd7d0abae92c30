//! Finds and takes out the `rest` of stored records that lie within a foreign value.
//!
//! Only serde can go through such a value. A `Rest` is written as raw JSON, and all compare equal.

extern crate std;

use super::rest::Fields;
use alloc::{string::String, sync::Arc, vec::Vec};
use core::cell::RefCell;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::ser::{Formatter, Serializer};
use std::io::{Result, Write};

std::thread_local! {
    /// What [`fields_within`] has found so far. serde has no other way to hand a pointer up.
    static FOUND: RefCell<Option<Vec<Arc<Fields>>>> = const { RefCell::new(None) };
}

/// What the records within `value` have in their `rest`.
pub(super) fn fields_within(value: &impl Serialize) -> Vec<Arc<Fields>> {
    /// Ends the search even if the type's own code panics.
    struct Search;

    impl Drop for Search {
        fn drop(&mut self) {
            FOUND.set(None);
        }
    }

    let _search = Search;
    FOUND.set(Some(Vec::new()));
    // Whoever writes the value hears of the error.
    drop(serde_json::to_writer(std::io::sink(), value));
    FOUND.take().unwrap_or_default()
}

/// A `rest` is being written.
pub(super) fn note_written(fields: &Arc<Fields>) {
    FOUND.with_borrow_mut(|found| found.iter_mut().for_each(|it| it.push(fields.clone())));
}

/// A copy of `value` in which each `Rest` is empty, and the name of a field that one had.
/// It is `None` if there was no such field.
pub(super) fn without_rest<T>(value: &T) -> Option<(T, String)>
where
    T: Serialize + DeserializeOwned + PartialEq,
{
    let mut marked = Vec::new();
    value.serialize(&mut Serializer::with_formatter(&mut marked, Marker)).ok()?;
    marked.contains(&RAW).then_some(())?;
    // Each piece but the first begins a field, and has all of it if its value is raw.
    let (mut json, mut first) = (Vec::with_capacity(marked.len()), None);
    for piece in marked.split(|&byte| byte == FIELD) {
        match piece.windows(2).position(|pair| pair == [b':', RAW]) {
            Some(colon) => {
                first.get_or_insert(&piece[..colon]);
                json.extend(piece[colon..].splitn(3, |&byte| byte == RAW).nth(2)?);
            }
            None => {
                json.extend(json.last().is_some_and(|&last| last != b'{').then_some(b','));
                json.extend(piece);
            }
        }
    }
    let first = String::from_utf8_lossy(first?).into();
    json.retain(|&byte| byte != RAW);
    let bare: T = serde_json::from_slice(&json).ok()?;
    // If they differ, the raw JSON was the type's own.
    (bare == *value).then_some((bare, first))
}

/// Neither byte occurs in JSON.
const FIELD: u8 = 0;
const RAW: u8 = 1;

/// Writes `FIELD` before each field, in place of any comma, and `RAW` around raw JSON.
struct Marker;

impl Formatter for Marker {
    fn begin_object_key<W: ?Sized + Write>(&mut self, to: &mut W, _: bool) -> Result<()> {
        to.write_all(&[FIELD])
    }

    fn write_raw_fragment<W: ?Sized + Write>(&mut self, to: &mut W, json: &str) -> Result<()> {
        [&[RAW], json.as_bytes(), &[RAW]].into_iter().try_for_each(|part| to.write_all(part))
    }
}
