//! Takes an owner's turns, and adds to one that fails the writes that keep it.

use super::excerpt::{Excerpt, within};
use super::ledger::{Ledger, ROLE_BYTES};
use super::rerun::Incident;
use super::{Class, Fault, Summary, chunks};
use crate::engine::layout::Space;
use crate::engine::overlay::Span;
use crate::engine::reads::Reads;
use crate::inspect::{Given, note_input};
use crate::{Env, Input, Lifecycle, Machine, Registry, State, Turn, limits};
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::operation::Runaway;
use selvedge_types::{Bytes, RoleId};

/// The most of the state that is kept with one turn.
const EXCERPT_BYTES: usize = 1536 << 10;
/// Maps of this size are kept whole, so that a mended build finds what the failed one never read.
const SMALL_MAPS_BYTES: usize = 16 << 10;

/// After a failure has found no room, none of its role and class is made ready for so long.
const VAIN_MS: u64 = 10_000;
const MOST_VAIN: usize = 256;

/// How many more bytes a peer's roles may take for failures of a class, if any are to be kept.
pub type Room<'a> = &'a dyn Fn(Class) -> Option<u64>;

/// Takes a peer's turns, and has notes of the last one.
#[derive(Debug, Default)]
pub struct Keeper {
    given: Vec<u8>,
    reads: Reads,
    /// The last failures that were made ready and then found no room, each with the wall clock.
    vain: VecDeque<(RoleId, Class, u64)>,
}

impl Keeper {
    /// What [`Given::decode`] reads.
    pub fn given(&self) -> &[u8] {
        &self.given
    }

    /// Notes what role code is about to be given, and shows it to the registry's witness.
    pub fn begin(
        &mut self,
        registry: &Registry,
        machine: Machine,
        state: &State,
        env: &Env,
        input: &Input,
    ) {
        note_input(&mut self.given, machine, env, input);
        match chunks::brought(state, input) {
            Some(_) => (registry.witness)(&noted_without_chunk(machine, state, env, input)),
            None => (registry.witness)(&self.given),
        }
    }

    /// Takes one turn. If it fails and there is `room`, its writes also keep it.
    pub fn turn(
        &mut self,
        registry: &Registry,
        machine: Machine,
        (state, env): (&State, &Env),
        input: Input,
        room: Room,
    ) -> Turn {
        self.begin(registry, machine, state, env, &input);
        self.reads.clear();
        let is_start = matches!(input, Input::Start);
        let mut turn = registry.turn_noting(Some(&self.reads), machine, state, env, input);
        if is_start || turn.fault.is_some() {
            self.keep(registry, state, env, &mut turn, room);
        }
        turn
    }

    /// Whether a turn with this fault would be kept.
    pub fn wants(
        &self,
        registry: &Registry,
        (role, state): (&RoleId, &State),
        wall_ms: u64,
        fault: &Fault,
        room: Room,
    ) -> bool {
        let ledger = Ledger::of(state);
        let mut vain = self.vain.iter().take_while(|it| it.2.abs_diff(wall_ms) < VAIN_MS);
        ledger.is_news(&Summary::of(fault, wall_ms, &registry.build))
            && room(fault.class).is_some_and(|room| room + ledger.bytes() > 0)
            && !Lifecycle::of(state).is_deleted()
            && !vain.any(|it| (&it.0, it.1) == (role, fault.class))
    }

    #[cold]
    fn keep(&mut self, registry: &Registry, state: &State, env: &Env, turn: &mut Turn, room: Room) {
        let before = Ledger::of(state);
        let mut ledger = before.clone();
        ledger.expire(env.wall_ms);
        let written: usize = turn.writes.iter().flat_map(|it| &it.1).map(Bytes::len).sum();
        let fits = env.state_bytes + 2 * ROLE_BYTES < limits::STATE_BYTES;
        let fault = turn.fault.as_deref().filter(|it| {
            fits && !turn.is_put_off
                && self.wants(registry, (env.role, state), env.wall_ms, it, room)
        });
        let mut writes = Vec::new();
        if let Some(fault) = fault
            && let Some(mut incident) = self.incident(registry, state, env, fault)
        {
            incident.number = ledger.last_number + 1;
            let encoded = incident.encode();
            let bytes = encoded.len() as u64;
            let summary = Summary { bytes, ..Summary::of(fault, env.wall_ms, &registry.build) };
            let (mut with, most) =
                (ledger.clone(), ROLE_BYTES.min(before.bytes() + room(fault.class).unwrap_or(0)));
            if written + encoded.len() <= limits::TURN_BYTES && with.admit(summary, most) {
                writes.push((Space::Incidents.key(&[incident.number], &[]), Some(encoded)));
                ledger = with;
            } else {
                self.vain.truncate(MOST_VAIN - 1);
                self.vain.push_front((env.role.clone(), fault.class, env.wall_ms));
            }
        }
        if ledger != before {
            let gone = before.kept.iter().filter(|it| !ledger.kept.contains(it));
            writes.extend(gone.map(|it| (Space::Incidents.key(&[it.number], &[]), None)));
            writes.push((Space::Incidents.key(&[], &[]), Some(ledger.encode())));
        }
        turn.writes.extend(writes);
    }

    fn incident(
        &self,
        registry: &Registry,
        state: &State,
        env: &Env,
        fault: &Fault,
    ) -> Option<Incident> {
        let own = Given::decode(&self.given)?;
        let (given, mut wanted) = match own.input() {
            // Nobody knows what it has read.
            Input::SetAside(Runaway { input, .. }) => {
                let spaces = Space::ALL[Space::Senders as usize..Space::Incidents as usize].iter();
                let wanted = Vec::from_iter(spaces.map(|it| it.span()));
                (Given::decode(&input.0)?, wanted)
            }
            _ => (own, self.reads.spans()),
        };
        wanted.extend(
            [Space::Lifecycle, Space::Ledger, Space::Value].map(|it| Span::of_key(it.prefix())),
        );
        if fault.method == "on_migrate" {
            wanted.extend(state.keys().next().map(|it| Span::of_key(it)));
        }
        let mut sizes = within(state, &Space::Maps.span()).scan(0, |total, (key, value)| {
            *total += key.len() + value.len() + 8;
            Some(*total)
        });
        if sizes.all(|total| total <= SMALL_MAPS_BYTES) {
            wanted.push(Space::Maps.span());
        }
        let (env, input) = (given.env(env.role, env.probe), given.input());
        Some(Incident {
            number: 0,
            method: fault.method.clone(),
            class: fault.class,
            error: fault.error.clone(),
            build: registry.build.clone(),
            tuning: registry.tuning,
            given: noted_without_chunk(given.machine, state, &env, &input).into(),
            chunk: chunks::brought(state, &input),
            excerpt: Excerpt::of(state, wanted, EXCERPT_BYTES),
        })
    }
}

fn noted_without_chunk(machine: Machine, state: &State, env: &Env, input: &Input) -> Vec<u8> {
    let bare = chunks::brought(state, input).map(|_| chunks::bringing(input, Bytes::new()));
    let mut noted = Vec::new();
    note_input(&mut noted, machine, env, bare.as_ref().unwrap_or(input));
    noted
}
