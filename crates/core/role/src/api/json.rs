//! Arguments, replies and values as JSON. Each fits its limit and reads back as it was, or is refused.

use super::error::within;
use super::fingerprint::fingerprint;
use crate::{Error, Result, limits};
use alloc::{format, vec::Vec};
use core::fmt::Display;
use selvedge_types::Bytes;
use selvedge_types::request::UNFIT_ARGUMENT;
use serde::{Serialize, de::DeserializeOwned};

/// Reads a method's arguments. An empty body and `null` both mean that there are none.
pub fn decode_arguments<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    within("the argument", json.len(), limits::MESSAGE_BYTES)?;
    serde_json::from_slice(usual_spelling(json))
        .map_err(|error| Error::BadArgument(format!("{UNFIT_ARGUMENT}: {error}")))
}

/// Gives `{}` for each way to say that there are no arguments.
pub fn usual_spelling(arguments: &[u8]) -> &[u8] {
    if matches!(arguments.trim_ascii(), b"" | b"null" | b"{}") { b"{}" } else { arguments }
}

/// Writes a method's reply.
pub fn encode_reply<T: Serialize>(reply: Result<T>) -> Result<Bytes> {
    encode_message("the reply", &reply?)
}

/// Writes something whose reader's type is not at hand. It refuses what no type could read back.
pub(crate) fn encode_message<T: Serialize + ?Sized>(what: &str, message: &T) -> Result<Bytes> {
    encode(what, message, limits::MESSAGE_BYTES).map(|(json, _)| json.into())
}

/// Writes something that a `T` will be read from, and refuses it unless that gives the same value.
///
/// `is_alike` sees more of the value and of what is read back than serde shows.
/// The inner error is its verdict. No input is at fault then, and a mended build can take the turn.
pub(crate) fn encode_compared<T: Serialize + DeserializeOwned>(
    what: &str,
    value: &T,
    limit: usize,
    is_alike: fn(&T, &T) -> bool,
) -> Result<Result<Bytes>> {
    let (json, written) = encode(what, value, limit)?;
    let read = decode::<T>(what, &json)?;
    if fingerprint(&read).ok() != Some(written) {
        let why = "it would be read back as another value, such as an earlier untagged variant";
        return Err(unwritable(what, why));
    }
    // A comparison that tells even two readings apart, by a NaN or an address, shows nothing.
    if !is_alike(value, &read) && is_alike(&read, &decode(what, &json)?) {
        return Ok(Err(Error::Crashed(format!(
            "{what} would be read back as another, since it has a field that serde skips or rounds, or an \
             untagged variant with the same contents as an earlier one"
        ))));
    }
    // Values stay in memory, so they get no spare capacity.
    Ok(Ok(json.into_boxed_slice().into()))
}

pub(crate) fn decode<T: DeserializeOwned>(what: &str, json: &[u8]) -> Result<T> {
    serde_json::from_slice(json)
        .map_err(|error| Error::Crashed(format!("{what} can't be read: {error}")))
}

fn encode<T: Serialize + ?Sized>(what: &str, value: &T, limit: usize) -> Result<(Vec<u8>, u64)> {
    let json = serde_json::to_vec(value).map_err(|error| unwritable(what, error))?;
    within(what, json.len(), limit)?;
    Ok((json, fingerprint(value).map_err(|unfit| unwritable(what, unfit))?))
}

/// Gives a value's JSON and its fingerprint, where its type is not known to be `Serialize`.
pub(crate) type Writer<T> = fn(&T) -> Option<(Vec<u8>, u64)>;

pub(crate) fn written<T: Serialize>(value: &T) -> Option<(Vec<u8>, u64)> {
    encode("a value", value, usize::MAX).ok()
}

fn unwritable(what: &str, why: impl Display) -> Error {
    Error::Crashed(format!("{what} can't be written as JSON: {why}"))
}
