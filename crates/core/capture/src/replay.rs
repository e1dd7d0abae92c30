//! Runs a capture's turns again. The engine only computes, so nothing leaves the process.

use crate::{Capture, PastTurn, Stretch};
use alloc::{collections::BTreeMap, string::String, vec::Vec};
use core::ops::ControlFlow;
use selvedge_role::incident::is_of_an_incident;
use selvedge_role::inspect::{self, Given, changes, is_bookkeeping};
use selvedge_role::{Json, Registry, State};
use selvedge_types::{Bytes, Generation, Pos, Probe};
use serde::Serialize;

/// What a replay finds next.
#[derive(Debug, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Step {
    /// The capture lacks these turns, and goes on with the state after them.
    Gap { gap_from: u64, gap_to: u64 },
    /// A turn with what it changed. It has no `rerun` if its input was lost with its owner.
    Turn { turn: u64, generation: Generation, changes: Vec<Json>, rerun: Option<Rerun> },
}

/// A turn as this build runs it.
#[derive(Debug, Serialize)]
pub struct Rerun {
    /// The owner's wall clock.
    pub wall_ms: u64,
    /// What began it.
    pub input: Json,
    /// Its replies.
    pub replies: Vec<Json>,
    /// A failure that no caller hears of.
    pub warning: Option<String>,
    /// Set if this build changes the state in another way.
    pub difference: Option<Difference>,
}

/// The entries that two runs of a turn leave differently.
#[derive(Debug, Serialize)]
pub struct Difference {
    /// As the owner left them.
    pub committed: Vec<Json>,
    /// As this build does.
    pub replayed: Vec<Json>,
}

impl Capture {
    /// Runs each turn on the state that it had, until `visit` breaks. Gives the committed state
    /// after the last one that was visited.
    pub fn replay(
        &self,
        registry: &Registry,
        mut visit: impl FnMut(&Stretch, Step) -> ControlFlow<()>,
    ) -> State {
        let (mut state, mut seen) = (State::new(), None::<Pos>);
        let _ = self.stretches.iter().try_for_each(|stretch| {
            let base = stretch.base();
            if let Some(seen) = seen.filter(|seen| seen.index < base) {
                visit(stretch, Step::Gap { gap_from: seen.index + 1, gap_to: base })?;
            }
            state = stretch.state.iter().map(|(key, it)| (key[..].into(), it.clone())).collect();
            let registry = registry.clone().with_tuning(stretch.tuning);
            for past in &stretch.turns {
                let step = (Some(past.pos) > seen).then(|| Step::Turn {
                    turn: past.pos.index,
                    generation: past.pos.generation,
                    changes: changes(past.writes().filter(|(key, _)| !is_bookkeeping(key))),
                    rerun: self.rerun(&registry, &state, past),
                });
                past.redo(&mut state);
                step.map_or(ControlFlow::Continue(()), |step| visit(stretch, step))?;
            }
            seen = Some(stretch.end);
            ControlFlow::Continue(())
        });
        state
    }

    /// The newest state that it has, which may be none.
    pub fn last_state(&self) -> State {
        let Some(stretch) = self.stretches.last() else { return State::new() };
        let mut state =
            stretch.state.iter().map(|(key, it)| (key[..].into(), it.clone())).collect();
        stretch.turns.iter().for_each(|past| past.redo(&mut state));
        state
    }

    fn rerun(&self, registry: &Registry, state: &State, past: &PastTurn) -> Option<Rerun> {
        let (given, probe) = (Given::decode(&past.given)?, Probe::default());
        let env = given.env(&self.role, &probe);
        let turn = registry.turn_on(given.machine, state, &env, given.input());
        let replayed = turn.writes.iter().map(|(key, value)| (&key[..], value.clone()));
        Some(Rerun {
            wall_ms: given.wall_ms,
            input: inspect::input(state, &given.input()),
            replies: inspect::replies(&turn),
            difference: difference(state, past.writes(), replayed),
            warning: turn.warning.clone(),
        })
    }
}

fn difference<'a>(
    state: &State,
    committed: impl Iterator<Item = (&'a [u8], Option<Bytes>)>,
    replayed: impl Iterator<Item = (&'a [u8], Option<Bytes>)>,
) -> Option<Difference> {
    let mut entries = BTreeMap::new();
    for (side, (key, value)) in committed.map(|it| (0, it)).chain(replayed.map(|it| (1, it))) {
        entries.entry(key).or_insert_with(|| [0; 2].map(|_| state.get(key).cloned()))[side] = value;
    }
    entries.retain(|key, [committed, replayed]| committed != replayed && !is_of_an_incident(key));
    if !entries.keys().all(|key| is_bookkeeping(key)) {
        entries.retain(|key, _| !is_bookkeeping(key));
    }
    let side = |side: usize| changes(entries.iter().map(|(key, both)| (*key, both[side].clone())));
    (!entries.is_empty()).then(|| Difference { committed: side(0), replayed: side(1) })
}
