//! One turn as it is kept.

use alloc::vec::Vec;
use selvedge_role::{Env, Input, Machine, State};
use selvedge_types::operation::{RoleError, Runaway};
use selvedge_types::request::CallId;
use selvedge_types::token::{Caller, Principal};
use selvedge_types::{Bytes, Generation, Pos, Probe, RoleId, SmolStr};
use serde::{Deserialize, Serialize, Serializer};

/// Replaces `buffer` with all that a turn is given besides the state.
pub fn note_input(buffer: &mut Vec<u8>, machine: Machine, env: &Env, input: &Input) {
    let Env { role: _, generation: _, probe: _, wall_ms, seed, state_bytes, client } = env;
    buffer.clear();
    append(buffer, &(wall_ms, seed, state_bytes, client, machine, input));
}

pub(crate) fn append(buffer: &mut Vec<u8>, value: &impl Serialize) {
    *buffer = postcard::to_extend(value, core::mem::take(buffer)).expect("a turn is only bytes");
}

/// What [`note_input`] wrote.
#[derive(Deserialize)]
pub(crate) struct Given {
    pub wall_ms: u64,
    seed: u64,
    state_bytes: u64,
    client: Option<Principal>,
    pub machine: Machine,
    input: OwnedInput,
}

/// Has the variants of [`Input`], in their order.
#[derive(Deserialize)]
enum OwnedInput {
    Start,
    Call(CallId, SmolStr, Bytes),
    Following(u64, CallId, SmolStr, Bytes),
    Timer,
    SetAside(Runaway),
    Revive,
    Finished(u64, Result<Bytes, RoleError>),
}

impl Given {
    pub fn env<'a>(
        &'a self,
        role: &'a RoleId,
        generation: Generation,
        probe: &'a Probe,
    ) -> Env<'a> {
        let Given { wall_ms, seed, state_bytes, .. } = *self;
        Env { role, generation, wall_ms, seed, state_bytes, probe, client: self.client.as_ref() }
    }

    /// A role's message has a principal too, that of the peer which delivers it.
    pub fn client(&self) -> Option<Caller> {
        let is_clients =
            matches!(self.input, OwnedInput::Call(CallId::Session { .. } | CallId::Key(_), ..));
        self.client.as_ref().filter(|_| is_clients).map(Caller::from)
    }

    pub fn input(&self) -> Input<'_> {
        match &self.input {
            OwnedInput::Start => Input::Start,
            OwnedInput::Call(id, method, args) => Input::Call { id, method, args },
            OwnedInput::Following(oldest, id, method, args) => {
                Input::Following { oldest: *oldest, id, method, args }
            }
            OwnedInput::Timer => Input::Timer,
            OwnedInput::SetAside(runaway) => Input::SetAside(runaway),
            OwnedInput::Revive => Input::Revive,
            OwnedInput::Finished(effect, result) => {
                Input::Finished { effect: *effect, result: result.clone() }
            }
        }
    }
}

/// A record in a holder's log. After its input, it is encoded as a [`PastTurn`].
#[derive(Clone, Copy, Serialize)]
pub struct Logged<'a> {
    /// Its place.
    pub pos: Pos,
    /// Its encoded writes.
    pub writes: &'a Bytes,
    /// The values that they replaced, each with its write's number.
    pub replaced: &'a [(usize, Bytes)],
}

impl Logged<'_> {
    /// No less than it takes when it is encoded with `given`.
    pub(crate) fn size_with(&self, given: &[u8]) -> usize {
        let replaced: usize = self.replaced.iter().map(|(_, old)| old.len() + 8).sum();
        32 + given.len() + self.writes.len() + replaced
    }

    pub(crate) fn append_with(&self, given: &[u8], block: &mut Vec<u8>) {
        struct Whole<'a>(&'a [u8]);
        impl Serialize for Whole<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self.0)
            }
        }
        append(block, &(Whole(given), self));
    }
}

/// A turn that a role has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastTurn {
    /// A [`Given`]. It is empty if another peer ran the turn.
    pub(crate) given: Bytes,
    /// Its place.
    pub pos: Pos,
    writes: Bytes,
    replaced: Vec<(usize, Bytes)>,
}

impl PastTurn {
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        let writes = selvedge_role::decode_writes(&self.writes);
        writes.map(|(key, value)| (key, value.map(|it| self.writes.slice_ref(it))))
    }

    pub(crate) fn redo(&self, state: &mut State) {
        self.writes().for_each(|(key, value)| write(state, key, value));
    }

    /// Gives each key that it wrote the value from before, whatever `state` has there.
    pub(crate) fn undo(&mut self, state: &mut State) {
        let mut replaced = core::mem::take(&mut self.replaced);
        for (number, (key, _)) in Vec::from_iter(self.writes()).into_iter().enumerate().rev() {
            write(state, key, replaced.pop_if(|it| it.0 == number).map(|it| it.1));
        }
    }
}

fn write(state: &mut State, key: &[u8], value: Option<Bytes>) {
    match value {
        Some(value) => state.insert(key.into(), value),
        None => state.remove(key),
    };
}
