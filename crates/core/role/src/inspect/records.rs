//! The engine's records as JSON.

use super::{json, keys};
use crate::engine::calls::Seen;
use crate::engine::flows::Header;
use crate::engine::layout::{self, Ledger, Space};
use crate::engine::messages::Subject;
use crate::engine::replay::Event;
use crate::engine::timers::{Action, Timer};
use crate::{Effect, Json, Key, Lifecycle, Result};
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Hash};

/// Stored JSON as it is. Anything else is a hash, a pin or a chunk.
pub fn value(bytes: &[u8]) -> Json {
    serde_json::from_slice(bytes).unwrap_or_else(|_| match bytes.len() {
        0 => json(&()),
        1..=32 => object! { "bytes": hex(bytes) },
        size => object! { "chunk": Hash::of(bytes), "size": size },
    })
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn outcome(result: &Result<Bytes>) -> Json {
    match result {
        Ok(bytes) => object! { "ok": value(bytes) },
        Err(error) => object! { "error": format!("{error}") },
    }
}

/// Shows a stored value, or leaves it out.
pub type Values<'a> = &'a mut dyn FnMut(&[u8]) -> Json;

pub fn invocation(Invocation { role, method, args }: &Invocation, value: Values) -> Json {
    match Subject::read(method) {
        (Subject::Reply, ..) => object! { "to": role, "reply": value(args) },
        (Subject::Error, ..) => object! { "to": role, "error": value(args) },
        (.., method) => object! { "to": role, "method": method, "argument": value(args) },
    }
}

pub fn effect(effect: &Effect, value: Values) -> Json {
    match effect {
        Effect::Message { invocation: message, .. } => invocation(message, value),
        Effect::Outside { resource, payload, .. }
        | Effect::OutsideWithoutOrigin { resource, payload, .. } => {
            object! { "resource": resource, "payload": value(payload) }
        }
        Effect::Put(bytes) => object! { "put_bytes": bytes.len() },
        Effect::PutPinned(pin, bytes) => object! { "put_bytes": bytes.len(), "pin": pin },
        Effect::Get(hash) => object! { "get": hash },
        Effect::Keep(pin, hash) => {
            object! { "keep": hash, "pin": pin }
        }
        Effect::CreatePin(name) => object! { "create_pin": name },
        Effect::Audit(scope) => object! { "audit": value(scope) },
        Effect::DropPin(pin) => object! { "drop_pin": pin },
    }
}

/// A timer that the role's own code has set.
pub fn timer(key: &[u8], record: &[u8], value: Values) -> Option<Json> {
    let (due, name) = Space::Timers.split(key)?;
    let Timer { action, failures } = layout::decode(record)?;
    let (call, every) = match action {
        Action::Once(call) => (call, None),
        Action::Every(call, period) => (call, Some(period.as_millis())),
        Action::Resume(..) => return None,
    };
    Some(object! {
        "timer": String::from_utf8_lossy(name),
        "due_ms": due,
        "every_ms": every,
        "calls": invocation(&call, value),
        "failures": failures,
    })
}

/// The map that a key of the state belongs to, and its key there.
pub fn map_key(key: &[u8]) -> Option<(String, &[u8])> {
    let mut rest = key.strip_prefix(Space::Maps.prefix())?;
    Some((String::decode(&mut rest)?, rest))
}

/// Whether only the engine has a use for the entry with this key.
pub fn is_bookkeeping(key: &[u8]) -> bool {
    match Space::of(key) {
        Some(Space::Value | Space::Maps | Space::Outbox | Space::Lifecycle) => false,
        Some(Space::Flows) => Space::Flows.split(key).is_none_or(|(_, entry)| !entry.is_empty()),
        Some(Space::Timers) => {
            Space::Timers.split(key).is_none_or(|it| str::from_utf8(it.1).is_err())
        }
        _ => true,
    }
}

/// One JSON object for each key that `writes` set or remove.
pub fn changes<'a>(writes: impl IntoIterator<Item = (&'a [u8], Option<Bytes>)>) -> Vec<Json> {
    let mut last = BTreeMap::new();
    last.extend(writes);
    let describe = |(key, new): (&[u8], Option<Bytes>)| {
        let known = new.as_ref().map_or_else(|| removal(key), |new| insertion(key, new));
        known.unwrap_or_else(|| {
            let space = Space::of(key).map(|space| format!("{space:?}"));
            object! { "engine": space, "key": hex(key), "bytes": new.as_deref().map(hex) }
        })
    };
    last.into_iter().map(describe).collect()
}

fn insertion(key: &[u8], new: &Bytes) -> Option<Json> {
    let space = Space::of(key)?;
    Some(match (space, space.split(key)) {
        (Space::Value, _) => object! { "value": value(new) },
        (Space::Maps, _) => {
            let (map, key) = map_key(key)?;
            object! { "map": map, "key": keys::describe(key), "value": value(new) }
        }
        (Space::Timers, _) => timer(key, new, &mut value)?,
        (Space::Outbox, Some((number, _))) => {
            object! { "effect": number, "does": effect(&layout::decode(new)?, &mut value) }
        }
        (Space::Flows, Some((call, []))) => {
            let (Header { method, .. }, args) = layout::unpack(new)?;
            object! { "call": call, "method": method, "argument": value(&args.ok()?) }
        }
        (Space::Flows, Some((call, _))) => {
            let (event, result) = layout::unpack::<Event>(new)?;
            let entry = u64::from_be_bytes(*key.last_chunk()?);
            match event {
                Event::Ended(began) => {
                    object! { "call": call, "entry": entry, "answers": began, "with": outcome(&result) }
                }
                _ => object! { "call": call, "entry": entry, "result": outcome(&result) },
            }
        }
        (Space::Sessions | Space::Keys, _) => {
            object! { "reply": outcome(&layout::unpack::<Seen>(new)?.1) }
        }
        (Space::Senders, _) => {
            let (_, reply) = layout::unpack::<crate::engine::messages::Sender>(new)?;
            object! { "to": str::from_utf8(&key[1..]).ok()?, "reply": outcome(&reply) }
        }
        (Space::Lifecycle, _) => object! { "lifecycle": layout::decode::<Lifecycle>(new)? },
        (Space::Ledger, _) => object! { "counters": layout::decode::<Ledger>(new)? },
        _ => return None,
    })
}

fn removal(key: &[u8]) -> Option<Json> {
    let space = Space::of(key)?;
    Some(match (space, space.split(key)) {
        (Space::Value, _) => object! { "value": (), "removed": true },
        (Space::Lifecycle, _) => object! { "lifecycle": Lifecycle::default() },
        (Space::Maps, _) => {
            let (map, key) = map_key(key)?;
            object! { "map": map, "key": keys::describe(key), "removed": true }
        }
        (Space::Timers, Some((due, name))) => {
            object! { "timer": str::from_utf8(name).ok()?, "due_ms": due, "removed": true }
        }
        (Space::Outbox, Some((number, _))) => object! { "effect": number, "ended": true },
        (Space::Flows, Some((call, []))) => object! { "call": call, "ended": true },
        _ => return None,
    })
}
