//! All that a turn is given besides the state, as bytes.

use crate::{Env, Input, Machine};
use alloc::vec::Vec;
use selvedge_types::operation::{RoleError, Runaway};
use selvedge_types::request::CallId;
use selvedge_types::token::Principal;
use selvedge_types::{Bytes, Generation, Incarnation, Probe, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// Adds `value` to `buffer`, in postcard's format. It is quicker than `postcard::to_extend`.
pub fn append(buffer: &mut Vec<u8>, value: &impl Serialize) {
    struct Onto<'a>(&'a mut Vec<u8>);
    impl postcard::ser_flavors::Flavor for Onto<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            match bytes {
                [byte] => self.0.push(*byte),
                _ => self.0.extend_from_slice(bytes),
            }
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }
    postcard::serialize_with_flavor(value, Onto(buffer)).expect("a turn is only bytes");
}

/// Replaces `buffer` with what [`Given::decode`] reads. Every turn pays for this, so its numbers
/// have a fixed width.
pub fn note_input(buffer: &mut Vec<u8>, machine: Machine, env: &Env, input: &Input) {
    let Env { role: _, probe: _, generation, wall_ms, seed, state_bytes, restored_in, client } =
        *env;
    let Machine { steady_ms, has_memory, process } = machine;
    let numbers = [generation.0, wall_ms, seed, state_bytes, restored_in, steady_ms, process.0];
    buffer.clear();
    buffer.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
    append(buffer, &(has_memory, client, input));
}

/// A turn's input, clocks and seed.
#[derive(Debug)]
pub struct Given {
    generation: Generation,
    /// The owner's wall clock.
    pub wall_ms: u64,
    seed: u64,
    state_bytes: u64,
    restored_in: u64,
    /// What the owner knew of its machines.
    pub machine: Machine,
    client: Option<Principal>,
    input: OwnedInput,
}

/// Has the variants of [`Input`], in their order.
#[derive(Debug, Deserialize)]
enum OwnedInput {
    Start,
    Call(CallId, SmolStr, Bytes),
    Following(u64, CallId, SmolStr, Bytes),
    Timer,
    SetAside(Runaway),
    Revive,
    Retire,
    TurnedAway(RoleId, u64),
    Finished(u64, Result<Bytes, RoleError>),
}

impl Given {
    /// Reads what [`note_input`] wrote.
    pub fn decode(noted: &[u8]) -> Option<Given> {
        let (numbers, has_memory, client, input): ([[u8; 8]; 7], _, _, _) =
            postcard::from_bytes(noted).ok()?;
        let [generation, wall_ms, seed, state_bytes, restored_in, steady_ms, process] =
            numbers.map(u64::from_le_bytes);
        let machine = Machine { steady_ms, has_memory, process: Incarnation(process) };
        let generation = Generation(generation);
        Some(Given { generation, wall_ms, seed, state_bytes, restored_in, machine, client, input })
    }

    /// The turn's circumstances.
    pub fn env<'a>(&'a self, role: &'a RoleId, probe: &'a Probe) -> Env<'a> {
        let Given { generation, wall_ms, seed, state_bytes, restored_in, .. } = *self;
        Env {
            role,
            generation,
            wall_ms,
            seed,
            state_bytes,
            restored_in,
            probe,
            client: self.client.as_ref(),
        }
    }

    /// What began it.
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
            OwnedInput::Retire => Input::Retire,
            OwnedInput::TurnedAway(from, seq) => Input::TurnedAway { from, seq: *seq },
            OwnedInput::Finished(effect, result) => {
                Input::Finished { effect: *effect, result: result.clone() }
            }
        }
    }
}
