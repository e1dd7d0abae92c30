//! Talking to the `list` role.

use super::Value;
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::{Bytes, RoleId, SmolStr};
use serde::Deserialize;
use serde_json::value::RawValue;

/// Brings a value to 100 bytes of JSON.
const PADDING: &str = "-abcdefghijklmnopqrstuvwxyz0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ.:";

fn invocation(role: RoleId, method: &'static str, args: Bytes) -> Invocation {
    Invocation { role, method: SmolStr::new_static(method), args }
}

/// Appends the value of the request that `id` names.
pub(super) fn append(role: RoleId, salt: u64, id: u64) -> Operation {
    let args = format!(r#"{{"value":"{salt:016x}-{id:016x}{PADDING}"}}"#);
    Operation::Call { invocation: invocation(role, "append", args.into()), key: None }
}

/// Reads from an index on, or the last value.
pub(super) fn read(role: RoleId, from: Option<usize>) -> Operation {
    let args =
        from.map_or(Bytes::from_static(b"{}"), |from| format!(r#"{{"from":{from}}}"#).into());
    Operation::Query(invocation(role, "read", args))
}

/// The index in the reply to an append.
pub(super) fn appended(reply: &[u8]) -> Option<u32> {
    #[derive(Deserialize)]
    struct Appended {
        index: u32,
    }
    serde_json::from_slice(reply).ok().map(|Appended { index }| index)
}

/// The reply to a read.
#[derive(Deserialize)]
pub(super) struct Page<'a> {
    pub length: u32,
    #[serde(borrow)]
    values: Vec<&'a RawValue>,
}

impl<'a> Page<'a> {
    pub fn parse(reply: &'a [u8]) -> Option<Page<'a>> {
        serde_json::from_slice(reply).ok()
    }

    pub fn values(&self, salt: u64) -> impl ExactSizeIterator<Item = Value> {
        self.values.iter().map(move |json| identify(json.get(), salt).unwrap_or(Value::FOREIGN))
    }
}

fn identify(json: &str, salt: u64) -> Option<Value> {
    let digits = json.strip_prefix('"')?.strip_suffix('"')?.strip_suffix(PADDING)?;
    let (run, id) = digits.split_once('-')?;
    let id = u64::from_str_radix(id, 16).ok()?;
    (u64::from_str_radix(run, 16) == Ok(salt)).then_some(Value(id))
}
