//! Arguments, replies and values as JSON, each within its limit.

use super::error::within;
use crate::{Error, Result, limits};
use alloc::{format, vec::Vec};
use selvedge_types::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Reads a method's arguments. An empty body and `null` both mean that there are none.
pub fn decode_arguments<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    within("the argument", json.len(), limits::MESSAGE_BYTES)?;
    let json = if matches!(json.trim_ascii(), b"" | b"null") { b"{}" } else { json };
    serde_json::from_slice(json)
        .map_err(|error| Error::BadArgument(format!("the argument does not fit: {error}")))
}

/// Writes a method's reply.
pub fn encode_reply<T: Serialize>(reply: Result<T>) -> Result<Bytes> {
    encode_message("the reply", &reply?)
}

pub(crate) fn encode_message<T: Serialize + ?Sized>(what: &str, message: &T) -> Result<Bytes> {
    encode(what, message, limits::MESSAGE_BYTES).map(Bytes::from)
}

/// Values stay in memory, so they get no spare capacity.
pub(crate) fn encode_value<T: Serialize + ?Sized>(value: &T) -> Result<Bytes> {
    Ok(encode("the value", value, limits::VALUE_BYTES)?.into_boxed_slice().into())
}

/// Refuses JSON that a `T` can't be read from again. JSON has no NaN, for one.
pub(crate) fn readable<T: DeserializeOwned>(what: &str, json: Bytes) -> Result<Bytes> {
    decode::<T>(what, &json).map(|_| json)
}

pub(crate) fn decode<T: DeserializeOwned>(what: &str, json: &[u8]) -> Result<T> {
    serde_json::from_slice(json)
        .map_err(|error| Error::Crashed(format!("{what} can't be read: {error}")))
}

fn encode<T: Serialize + ?Sized>(what: &str, value: &T, limit: usize) -> Result<Vec<u8>> {
    let json = serde_json::to_vec(value)
        .map_err(|error| Error::Crashed(format!("{what} can't be written as JSON: {error}")))?;
    within(what, json.len(), limit)?;
    Ok(json)
}
