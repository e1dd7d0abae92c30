//! What begins and ends a turn.

use super::records::{self, outcome, value};
use crate::engine::layout::{self, Space};
use crate::engine::messages::Subject;
use crate::engine::timers::{Action, Timer};
use crate::{Input, Json, Lifecycle, State, StateKey, Turn};
use alloc::{format, vec::Vec};
use selvedge_types::request::CallId;

/// What begins a turn of a role with this state, as JSON.
pub fn input(state: &State, input: &Input) -> Json {
    match input {
        Input::Start => object! { "new_generation": true, "method": "on_start" },
        Input::Revive => object! { "created_again": true },
        Input::Retire => object! { "retired": true },
        Input::TurnedAway { from, .. } => object! { "no_room_for": from },
        Input::SetAside(it) => object! { "set_aside": it.method, "cause": it.cause },
        Input::Call { id, method, args } | Input::Following { id, method, args, .. } => match id {
            CallId::Session { .. } => object! { "method": method, "argument": value(args) },
            CallId::Key(key) => object! { "method": method, "argument": value(args), "key": key },
            CallId::Message { from, .. } => match Subject::read(method) {
                (Subject::Reply, ..) => object! { "from": from.role, "reply": value(args) },
                (Subject::Error, ..) => object! { "from": from.role, "error": value(args) },
                (.., name) => {
                    object! { "from": from.role, "method": name, "argument": value(args) }
                }
            },
        },
        Input::Timer => earliest_timer(state).unwrap_or_else(|| object! { "upkeep": true }),
        Input::Finished { effect, result } => {
            let record = state.get(&Space::Outbox.key(&[*effect], &[])[..]);
            let did = record.and_then(|it| Some(records::effect(&layout::decode(it)?, &mut value)));
            object! { "effect": effect, "did": did, "result": outcome(result) }
        }
    }
}

fn earliest_timer(state: &State) -> Option<Json> {
    let (key, record) = state.range(StateKey::from_slice(Space::Timers.prefix())..).next()?;
    Space::Timers.split(key)?;
    match layout::decode::<Timer>(record)?.action {
        Action::Resume(it, _) if it.flow != u64::MAX => Some(object! { "wakes_call": it.flow }),
        _ => records::timer(key, record, &mut value),
    }
}

/// What a turn tells its callers, as JSON.
pub fn replies(turn: &Turn) -> Vec<Json> {
    let own = turn.reply.iter().filter_map(|reply| match reply {
        // That only says that a message was taken.
        Ok((_, Ok(bytes))) if bytes.is_empty() => None,
        Ok((_, result)) => Some(outcome(result)),
        Err(refusal) => Some(object! { "refused": format!("{refusal}") }),
    });
    own.chain(turn.resolved.iter().map(|(.., result)| outcome(result))).collect()
}

/// Whether this write says that its role is deleted.
pub fn deletes((key, value): (&[u8], Option<&[u8]>)) -> bool {
    key == Space::Lifecycle.prefix()
        && value.and_then(layout::decode::<Lifecycle>).is_some_and(|it| it.is_deleted())
}
