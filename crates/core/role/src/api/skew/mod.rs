//! Lets two builds whose types have different fields take turns with one stored value.
//!
//! A field that this build does not know stays with its record for as long as the record exists.
//! Where it is unclear which record that is, the turn is refused.

mod carry;
mod edits;
mod identity;
mod moves;
mod shares;
mod trial;
mod twins;
mod unknown;
mod watch;

use super::error::within;
use super::fingerprint::fingerprint;
use super::json;
use super::tree::Node;
use crate::engine::pressure::Cause;
use crate::{Context, Error, Result, limits};
use alloc::{boxed::Box, collections::BTreeMap, format, string::String, vec::Vec};
pub(crate) use edits::{Edits, Lab};
pub(crate) use moves::Moves;
use selvedge_types::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};
pub(crate) use watch::{
    Skew, carry_on, check_call, check_reply, has_inner_records, note_argument, note_reply,
};

/// Raw text keeps numbers exactly as the other build wrote them.
type Object = BTreeMap<String, Box<RawValue>>;

/// Where a value is stored.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Place {
    /// It is the role's own, and so the same record whatever it comes to hold.
    Role,
    Map,
}

/// A value that is written over another.
#[derive(Clone, Copy)]
struct Successor<'s> {
    json: &'s [u8],
    key: &'s [u8],
    place: Place,
    edits: &'s Edits,
}

/// Reads a role's value. Fields that an older build did not write take the default's values.
pub(crate) fn decode_with_defaults<T>(stored: &[u8]) -> Result<T>
where
    T: Default + Serialize + DeserializeOwned,
{
    let fields_of =
        |value: &T| serde_json::from_str::<Object>(to_raw_value(value).ok()?.get()).ok();
    let read = |fields: &Object| serde_json::from_str::<T>(to_raw_value(fields).ok()?.get()).ok();
    // serde reads an absent `Option` as `None`, whatever the type's default has there.
    let fill_options = |value: &T| {
        let written = to_raw_value(value).ok()?;
        (written.get().as_bytes() != stored && written.get().contains("null")).then_some(())?;
        let (mut fields, mut filled) = (serde_json::from_slice::<Object>(stored).ok()?, None);
        let mut absent = fields_of(value)?;
        absent.retain(|name, it| it.get() == "null" && !fields.contains_key(name));
        let mut defaults = (!absent.is_empty()).then(|| fields_of(&T::default()))??;
        defaults.retain(|name, it| it.get() != "null" && absent.contains_key(name));
        for (name, default) in defaults {
            fields.insert(name.clone(), default);
            // It may be there under an alias.
            match read(&fields) {
                Some(value) => filled = Some(value),
                None => drop(fields.remove(&name)),
            }
        }
        filled
    };
    let plain = json::decode("the role's value", stored);
    plain.map(|value| fill_options(&value).unwrap_or(value)).or_else(|error| {
        let filled = || {
            let mut fields: Object = serde_json::from_slice(stored).ok()?;
            let mut absent = fields_of(&T::default())?;
            absent.retain(|name, _| !fields.contains_key(name));
            fields.extend(absent.clone());
            // A field may also be absent because `skip_serializing_if` left it out.
            for (name, default) in absent {
                fields.remove(&name);
                let written = read(&fields).and_then(|value| fields_of(&value));
                if written.is_none_or(|written| written.contains_key(&name)) {
                    fields.insert(name, default);
                }
            }
            read(&fields)
        };
        filled().ok_or(error)
    })
}

/// The text that replaces `old`: `new`, with the fields of `old` that `T` does not know.
pub(crate) fn replace<T: Serialize>(
    cx: &mut Context,
    key: &[u8],
    old: Option<Bytes>,
    new: Bytes,
    place: Place,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Bytes> {
    let successor = Successor { json: &new, key, place, edits: cx.edits };
    let merged =
        old.as_ref().map_or(Ok(None), |old| follow(cx, key, old, Some(successor), decode))?;
    let new = merged.map_or(new, Bytes::from);
    cx.fit(within("the value, with the fields of other builds,", new.len(), limits::VALUE_BYTES))?;
    if has_parts(&new) {
        cx.skew.moves.note_write(old, Some(new.clone()));
    }
    Ok(new)
}

/// Notes the unknown fields of a value that is removed, in case it is only being moved.
pub(crate) fn remove<T: Serialize>(
    cx: &mut Context,
    key: &[u8],
    old: Bytes,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result {
    follow(cx, key, &old, None, decode)?;
    if has_parts(&old) {
        cx.skew.moves.note_write(Some(old), None);
    }
    Ok(())
}

/// Notes the records with unknown fields that a `T` has, which is read from `json`.
pub(crate) fn note_records<T>(moves: &mut Moves, json: &[u8]) -> Result
where
    T: Serialize + DeserializeOwned,
{
    rewrite(moves, json, None, |json| json::decode::<T>("a value", json)).map(drop)
}

/// The same for a role's value.
pub(crate) fn note_role<R: crate::Role>(moves: &mut Moves, json: &[u8]) -> Result {
    rewrite(moves, json, None, decode_with_defaults::<R>).map(drop)
}

fn is_blank(json: &str) -> bool {
    matches!(json, "null" | "false" | "0" | "0.0" | "\"\"" | "[]" | "{}")
}

fn has_parts(json: &[u8]) -> bool {
    matches!(json.first(), Some(b'{' | b'['))
}

fn follow<T: Serialize>(
    cx: &mut Context,
    key: &[u8],
    old: &[u8],
    new: Option<Successor>,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<Vec<u8>>> {
    // A migration is where a field that has left the type is dropped on purpose.
    if cx.cause == Cause::Migration {
        return Ok(None);
    }
    let merged = rewrite(&mut cx.skew.moves, old, new, decode);
    cx.skew.note_source(key);
    cx.understand(merged)
}

fn rewrite<T: Serialize>(
    moves: &mut Moves,
    old: &[u8],
    new: Option<Successor>,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Result<Option<Vec<u8>>> {
    // What this build can't read at all, it can only have meant to replace.
    let known = has_parts(old).then(|| serde_json::to_vec(&decode(old).ok()?).ok()).flatten();
    let Some(known) = known.filter(|known| known != old) else { return Ok(None) };
    let read = |json: &str| fingerprint(&decode(json.as_bytes()).ok()?).ok();
    merge(moves, old, &known, new, &read)
}

/// The fingerprint of the value that this build reads from some JSON.
type Reader<'r> = dyn Fn(&str) -> Option<u64> + 'r;

/// `known` is `old` as this build writes it. Gives `None` if `new` needs nothing added.
fn merge(
    moves: &mut Moves,
    old: &[u8],
    known: &[u8],
    new: Option<Successor>,
    read: &Reader,
) -> Result<Option<Vec<u8>>> {
    let parse = |json| Node::parse(json).ok_or_else(|| refusal("some fields"));
    let (old, mut known) = (parse(old)?, parse(known)?);
    unknown::attach(&old, &mut known)?;
    if !known.is_edited() {
        return Ok(None);
    }
    unknown::keep_only_ignored(&mut known, read);
    let Some(Successor { json, key, place, edits }) = new else {
        moves.note_removal(&known);
        return Ok(None);
    };
    let mut new = parse(json)?;
    let write = edits.note_write(key, known.text, new.text)?;
    identity::check(&known, &new, place, read)?;
    carry::carry(&known, &mut new, moves)?;
    // A record may have become another untagged variant, which does know some of them.
    unknown::keep_only_ignored(&mut new, read);
    edits.note_heirs(&write, &known, &new, place);
    let merged = new.render();
    if read(&merged) != read(new.text) {
        return Err(refusal(unknown::first_name(&known).unwrap_or("some fields")));
    }
    Ok(Some(merged.into_bytes()))
}

fn refusal(field: &str) -> Error {
    Error::Crashed(format!(
        "this turn could lose {field}, which another build stored and this one does not know, \
         because it moves or may replace the record, or changes it within a list; run it on a \
         build that has the field, or drop the field in a migration"
    ))
}
