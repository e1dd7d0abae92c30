//! Roles in memory, with the test in the place of the peers.

use selvedge_role::{
    Call, Effect, Env, Error, Input, Machine, Registry, Reply, Result, State, Turn, outbox,
};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::token::Principal;
use selvedge_types::{Bytes, Fence, Generation, Hash, Probe, Rng, RoleId};
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Default)]
pub struct Owned {
    pub state: State,
    pub generation: Generation,
    pub next_timer: Option<u64>,
    /// Added to the state's real size, to stand in for a large one.
    pub ballast: u64,
}

pub struct World {
    pub registry: Registry,
    /// The roles whose owners run another build.
    pub builds: BTreeMap<RoleId, Registry>,
    pub roles: BTreeMap<RoleId, Owned>,
    pub now: u64,
    /// How far the wall clock is ahead of `now`.
    pub clock_error: i64,
    pub has_memory: bool,
    /// Who makes the calls.
    pub client: Option<Principal>,
    pub rng: Rng,
    pub warnings: Vec<String>,
    resolved: Vec<(CallId, Result<Bytes>)>,
    chunks: BTreeMap<Hash, Bytes>,
    calls: u64,
    /// Effects that were refused, and when each is tried again.
    resting: BTreeMap<(RoleId, u64), u64>,
}

pub fn id(role: &str) -> RoleId {
    role.parse().unwrap()
}

impl World {
    pub fn new(registry: Registry) -> World {
        let registry = registry.with_guard(|_, _, code| {
            catch_unwind(AssertUnwindSafe(code)).map_err(|_| "it panicked".into())
        });
        let (roles, warnings, resolved, chunks, resting, clock_error, calls) = Default::default();
        let (rng, now, has_memory) = (Rng::new(0), 1_000_000, true);
        World {
            registry,
            builds: BTreeMap::new(),
            client: Some(Principal::Writer),
            roles,
            now,
            clock_error,
            has_memory,
            rng,
            warnings,
            resolved,
            chunks,
            calls,
            resting,
        }
    }

    pub fn turn(&mut self, role: &RoleId, input: Input) -> Turn {
        if !self.roles.contains_key(role) {
            self.fail_over(role);
        }
        let owned = self.roles.get_mut(role).unwrap();
        let is_clients =
            matches!(input, Input::Call { id: CallId::Session { .. } | CallId::Key(_), .. });
        let env = Env {
            client: self.client.as_ref().filter(|_| is_clients),
            role,
            generation: owned.generation,
            wall_ms: self.now.saturating_add_signed(self.clock_error),
            seed: self.rng.u64(),
            state_bytes: owned.ballast,
            restored_in: 0,
            probe: &Probe::default(),
        };
        let World { now, has_memory, .. } = *self;
        let machine =
            Machine { steady_ms: now, has_memory, process: selvedge_types::Incarnation(7) };
        let registry = self.builds.get(role).unwrap_or(&self.registry);
        let turn = registry.turn_on(machine, &owned.state, &env, input);
        for (key, value) in turn.writes.clone() {
            match value {
                Some(value) => owned.state.insert(key[..].into(), value),
                None => owned.state.remove(&key[..]),
            };
        }
        owned.next_timer = turn.next_timer.map(|due| due.saturating_add_signed(-self.clock_error));
        self.warnings.extend(turn.warning.clone());
        self.resolved.extend(turn.resolved.iter().map(|(id, _, r)| (id.clone(), r.clone())));
        turn
    }

    pub fn fail_over(&mut self, role: &RoleId) {
        self.roles.entry(role.clone()).or_default().generation.0 += 1;
        self.turn(role, Input::Start);
    }

    /// Every role gets an owner that runs another build.
    pub fn deploy(&mut self, registry: Registry) {
        self.registry = World::new(registry).registry;
        for role in self.roles.keys().cloned().collect::<Vec<_>>() {
            self.fail_over(&role);
        }
    }

    pub fn fresh_id(&mut self) -> CallId {
        self.calls += 1;
        CallId::Session { stamp: self.now, session: 1, seq: self.calls }
    }

    pub fn send<T>(&mut self, id: &CallId, call: Call<T>) -> Option<Result<Reply, Refusal>> {
        let to = call.into_invocation().unwrap();
        self.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args }).reply
    }

    /// Makes a call, and lets the world run for up to an hour until it ends.
    pub fn call<T: DeserializeOwned>(&mut self, call: Call<T>) -> Result<T> {
        let id = self.fresh_id();
        match self.send(&id, call) {
            Some(reply) => Call::decode_reply(&reply.unwrap().1?),
            None => {
                self.run(3_600_000);
                self.result(&id).expect("the call has not ended")
            }
        }
    }

    /// Makes a call that ends in its first turn. If the owner's build leaves it to one that knows more
    /// fields, it must have changed nothing, and `newer` takes it. Says whether that has happened.
    pub fn call_or_upgrade<T>(&mut self, call: Call<T>, newer: Registry) -> (Result<T>, bool)
    where
        T: DeserializeOwned + Clone,
    {
        let role = call.clone().into_invocation().unwrap().role;
        // All but the remembered calls, and the ledger that counts them.
        let data = |world: &World| {
            let all = world.roles.get(&role).into_iter().flat_map(|it| it.state.clone());
            Vec::from_iter(all.filter(|(key, _)| !matches!(key[0], b'a' | b'z')))
        };
        let before = data(self);
        match self.call(call.clone()) {
            Err(Error::Suspended(why)) if why.contains("waits for a build") => {
                assert_eq!(data(self), before, "a call that waits has changed something");
                assert!(
                    self.warnings.pop().is_some_and(|it| it.contains(&why)),
                    "nothing is logged"
                );
                self.deploy(newer);
                (self.call(call), true)
            }
            result => (result, false),
        }
    }

    pub fn result<T: DeserializeOwned>(&self, call: &CallId) -> Option<Result<T>> {
        let mut results = self.resolved.iter().filter(|(id, _)| id == call);
        let (_, result) = results.next()?;
        assert!(results.next().is_none(), "a call ended twice");
        Some(result.clone().and_then(|reply| Call::decode_reply(&reply)))
    }

    /// Does effects and fires timers for `span_ms`, in a random order, with repeats and failovers.
    pub fn run(&mut self, span_ms: u64) {
        let end = self.now + span_ms;
        for _ in 0..1_000_000 {
            self.resting.retain(|_, until| *until > self.now);
            let (ready, rested) = (self.ready_effects(), self.resting.values().copied().min());
            let timers = self.roles.iter().filter_map(|(id, o)| Some((o.next_timer?, id.clone())));
            if !ready.is_empty() {
                let (role, number, effect) = self.rng.pick(&ready);
                self.perform(&role, number, effect);
            } else if let Some((due, role)) =
                timers.min().filter(|(due, _)| *due <= end.min(rested.unwrap_or(end)))
            {
                self.now = self.now.max(due);
                self.turn(&role, Input::Timer);
            } else if let Some(rested) = rested.filter(|rested| *rested <= end) {
                self.now = rested;
            } else {
                self.now = end;
                return;
            }
        }
        panic!("the roles never come to rest");
    }

    /// A role has one message under way to each receiver.
    fn ready_effects(&self) -> Vec<(RoleId, u64, Effect)> {
        let mut busy = BTreeSet::new();
        let all = self.roles.iter().flat_map(|(role, owned)| {
            outbox(&owned.state, 0).map(|(number, effect)| (role.clone(), number, effect))
        });
        all.filter(|(role, _, effect)| match effect {
            Effect::Message { invocation, .. } => {
                busy.insert((role.clone(), invocation.role.clone()))
            }
            _ => true,
        })
        .filter(|(role, number, _)| !self.resting.contains_key(&(role.clone(), *number)))
        .collect()
    }

    fn perform(&mut self, role: &RoleId, number: u64, effect: Effect) {
        let result = match effect {
            Effect::Message { invocation: to, seq } => {
                let from = Fence { role: role.clone(), generation: self.roles[role].generation };
                let backlog = outbox(&self.roles[role].state, 0).count() as u64;
                let id = &CallId::Message { from, seq, backlog };
                let input = Input::Call { id, method: &to.method, args: &to.args };
                match self.turn(&to.role, input).reply.unwrap() {
                    Ok((_, result)) => result,
                    Err(Refusal::Busy { .. }) => return,
                    Err(Refusal::NeedsOperator(_)) => return self.rest(role, number),
                    Err(refusal) => panic!("a message was refused: {refusal}"),
                }
            }
            Effect::CreatePin(_) | Effect::DropPin(_) | Effect::Keep(..) | Effect::Audit(_) => {
                Err(selvedge_role::reject("no views here"))
            }
            Effect::Put(bytes) | Effect::PutPinned(_, bytes) => {
                let hash = Hash::of(&bytes);
                self.chunks.insert(hash, bytes);
                Ok(Bytes::copy_from_slice(&hash.0))
            }
            Effect::Get(hash) => self.chunks.get(&hash).cloned().ok_or(selvedge_role::reject("no")),
            Effect::Outside { seq, .. } | Effect::OutsideWithoutOrigin { seq, .. } => {
                Ok(seq.to_string().into())
            }
        };
        if self.rng.one_in(4) {
            return self.fail_over(role);
        }
        for _ in 0..=self.rng.below(2) {
            let input = Input::Finished { effect: number, result: result.clone() };
            if self.turn(role, input).is_put_off {
                self.rest(role, number);
            }
        }
    }

    fn rest(&mut self, role: &RoleId, effect: u64) {
        self.resting.insert((role.clone(), effect), self.now + 5000);
    }
}
