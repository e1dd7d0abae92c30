//! A kept failure, and running it again.

use super::excerpt::Excerpt;
use super::{Class, Fault, chunks, is_of_an_incident};
use crate::engine::layout::Space;
use crate::engine::reads::Reads;
use crate::inspect::{self, Given};
use crate::{Json, Registry, State, Tuning};
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use selvedge_types::{Bytes, Hash, Probe, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// Begins each. It changes with [`Incident`], and with anything in a [`Given`].
const FORMAT: u8 = 1;

/// A turn that has failed, with its input and the state that it read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Incident {
    /// Counts the role's kept failures from 1.
    pub number: u64,
    /// The method.
    pub method: SmolStr,
    /// How it has failed.
    pub class: Class,
    /// The start of the error's text.
    pub error: String,
    /// The owner's build.
    pub build: SmolStr,
    pub(super) tuning: Tuning,
    pub(super) given: Bytes,
    /// The chunk that has been taken out of the input.
    pub(super) chunk: Option<Hash>,
    pub(super) excerpt: Excerpt,
}

/// A kept failure as this build runs it.
#[derive(Debug, Serialize)]
pub struct Rerun {
    /// The owner's wall clock.
    pub wall_ms: u64,
    /// What began the turn.
    pub input: Json,
    /// The async call that it went on with: its argument, and each step and answer until then.
    pub earlier: Vec<Json>,
    /// How it fails now, if it does.
    pub fault: Option<Fault>,
    /// Whether that is how it failed then.
    pub is_same: bool,
    /// What it changes now.
    pub changes: Vec<Json>,
    /// What it replies now.
    pub replies: Vec<Json>,
    /// Whether the entries of maps that it reads were all kept with it.
    pub is_exact: bool,
}

impl Incident {
    pub(super) fn encode(&self) -> Bytes {
        crate::engine::layout::encode(&(FORMAT, self))
    }

    /// Reads the value of an entry after [`key_before_all`](super::key_before_all).
    pub fn decode(stored: &[u8]) -> Option<Incident> {
        postcard::from_bytes(stored.strip_prefix(&[FORMAT])?).ok()
    }

    /// The chunks that the turn's call has read.
    pub fn chunks(&self) -> impl Iterator<Item = Hash> {
        self.chunk.into_iter().chain(self.excerpt.chunks())
    }

    /// The state before the turn. Where the maps were not kept, those of `later` stand in.
    pub fn state(&self, later: &State, chunks: &BTreeMap<Hash, Bytes>) -> State {
        self.excerpt.restore(later, |hash| chunks.get(hash).cloned().unwrap_or_default())
    }

    /// The owner's wall clock, and what began the turn on its [`state`](Incident::state).
    pub fn input(&self, state: &State) -> Option<(u64, Json)> {
        let given = Given::decode(&self.given)?;
        Some((given.wall_ms, inspect::input(state, &given.input())))
    }

    /// Runs the turn on its [`state`](Incident::state). One that was set aside may never return.
    pub fn rerun(
        &self,
        registry: &Registry,
        role: &RoleId,
        state: &State,
        chunks: &BTreeMap<Hash, Bytes>,
    ) -> Result<Rerun, String> {
        if let Some(hash) = self.chunks().find(|it| !chunks.contains_key(it)) {
            return Err(format!("it has read the chunk {hash}, which the capture lacks"));
        }
        let given = Given::decode(&self.given).ok_or("its input can't be read")?;
        let (probe, reads, input) = (Probe::default(), Reads::default(), given.input());
        let whole = self.chunk.map(|it| chunks::bringing(&input, chunks[&it].clone()));
        let (env, input) = (given.env(role, &probe), whole.unwrap_or(input));
        let shown = inspect::input(state, &input);
        let registry = registry.clone().with_tuning(self.tuning);
        let turn = registry.turn_noting(Some(&reads), given.machine, state, &env, input);
        let spans = reads.spans();
        let is_same = |it: &Fault| {
            (&it.method, it.class, &it.error) == (&self.method, self.class, &self.error)
        };
        let is_same = turn.fault.as_deref().is_some_and(is_same);
        // Nothing can stand in for these, and a turn that lacks them takes another course.
        if !is_same
            && [Space::Value, Space::Flows].into_iter().any(|it| !self.excerpt.has(it, &spans))
        {
            return Err("its value or its call's earlier results were too large to keep".into());
        } else if turn.method.is_none() && turn.fault.is_none() {
            return Err("with the state that was kept, the turn reaches no method".into());
        }
        let own = turn.writes.iter().map(|(key, value)| (&key[..], value.clone()));
        let own = own.filter(|it| !inspect::is_bookkeeping(it.0) && !is_of_an_incident(it.0));
        let calls =
            state.iter().filter(|it| self.class != Class::SetAside && crate::is_of_a_call(it.0));
        Ok(Rerun {
            wall_ms: given.wall_ms,
            input: shown,
            earlier: inspect::changes(calls.map(|(key, value)| (&key[..], Some(value.clone())))),
            is_same,
            changes: inspect::changes(own),
            replies: inspect::replies(&turn),
            is_exact: reads.is_whole() && self.excerpt.has(Space::Maps, &spans),
            fault: turn.fault.map(|it| *it),
        })
    }
}
