//! Keeps chunks' bytes out of incidents, where no takedown would reach them. A capture reads them
//! by their hashes.

use crate::engine::layout::{self, Space};
use crate::engine::replay::{Event, name_hash};
use crate::engine::timers::{Action, Timer};
use crate::{Effect, Input, State};
use selvedge_types::{Bytes, Hash};

/// The chunk that this input brings, if it does.
pub(super) fn brought(state: &State, input: &Input) -> Option<Hash> {
    let Input::Finished { effect, result: Ok(_) } = input else { return None };
    match layout::decode(state.get(&Space::Outbox.key(&[*effect], &[])[..])?)? {
        Effect::Get(hash) => Some(hash),
        _ => None,
    }
}

/// The same input with `chunk` in place of its result.
pub(super) fn bringing<'a>(input: &Input<'a>, chunk: Bytes) -> Input<'a> {
    match input {
        Input::Finished { effect, .. } => Input::Finished { effect: *effect, result: Ok(chunk) },
        other => other.clone(),
    }
}

/// An entry of `state` without its chunk, if it has one, and the chunk's hash if a method reads it.
pub(super) fn take_out(state: &State, key: &[u8], value: &Bytes) -> Option<(Bytes, Option<Hash>)> {
    if key.starts_with(Space::Outbox.prefix()) {
        let bare = match layout::decode(value)? {
            Effect::Put(_) => Effect::Put(Bytes::new()),
            Effect::PutPinned(pin, _) => Effect::PutPinned(pin, Bytes::new()),
            _ => return None,
        };
        return Some((layout::encode(&bare), None));
    }
    let (flow, operation, chunk) = match Space::Flows.split(key) {
        Some((flow, [_, ..])) => match layout::unpack(value)? {
            (Event::Ended(operation), Ok(chunk)) => (flow, operation, chunk),
            _ => return None,
        },
        _ => match Space::Timers.split(key).and_then(|_| layout::decode::<Timer>(value))?.action {
            Action::Resume(waiter, Ok(chunk)) => (waiter.flow, waiter.operation, chunk),
            _ => return None,
        },
    };
    let began = state.get(&Space::Flows.key(&[flow, operation.into()], &[])[..])?;
    let (Event::Did(name) | Event::DidWith(name, _), _) = layout::unpack(began)? else {
        return None;
    };
    (name == name_hash(&["get"])).then_some(())?;
    Some((put_in(key, value, Bytes::new())?, Some(Hash::of(&chunk))))
}

/// An entry of an async call's journal, or its timer, with `chunk` for its result.
pub(super) fn put_in(key: &[u8], value: &Bytes, chunk: Bytes) -> Option<Bytes> {
    if key.starts_with(Space::Flows.prefix()) {
        return Some(layout::pack(&layout::unpack::<Event>(value)?.0, &Ok(chunk)));
    }
    let Timer { action: Action::Resume(waiter, _), failures } = layout::decode(value)? else {
        return None;
    };
    Some(layout::encode(&Timer { action: Action::Resume(waiter, Ok(chunk)), failures }))
}
