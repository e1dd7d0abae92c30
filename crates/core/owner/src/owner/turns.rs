//! Runs a role's turns. Each sees the turns before it, committed or not, so they pipeline.

use super::activation::{Activation, Phase, config};
use super::batches::{self, Taking};
use super::failures::READ;
use super::{OwnerCx, Resource, Shared};
use alloc::{borrow::Cow, format, string::String, sync::Arc, vec};
use selvedge_access::Account;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{LocalStore, Pos, Record, Replica};
use selvedge_holder::replication::DirectReply;
use selvedge_role::incident::Fault;
use selvedge_role::inspect::show;
use selvedge_role::tally::Ending;
use selvedge_role::{
    Control, Env, Error, Growth, Input, Lifecycle, Machine, Registry, Reply, State, Turn,
};
use selvedge_types::operation::Invocation;
use selvedge_types::request::{CallId, Refusal, RequestKind, Response, RoundTrips};
use selvedge_types::token::Principal;
use selvedge_types::{Bytes, Cx, Duration, Generation, PeerId, Time};

/// The wall clock may jump, so a durable timer is looked at again at least this often.
const TIMER_RECHECK: Duration = Duration::from_secs(10);
/// A replica that has missed records pulls a few pages a round trip. If callers' retries could add
/// more meanwhile, it would never catch up and nothing would commit.
const UNCOMMITTED_PAGES: u64 = 16;
/// The most that results may take while they wait for a commit.
const WAITING_RESULT_BYTES: usize = 16 << 20;
/// For so long, a holder's word that it has no room is reason to refuse a call.
const SHORTAGE_LASTS: Duration = Duration::from_secs(1);
const TIMERS_PER_TICK: usize = 64;
/// A replica is asked to hand over a reply only if that saves at least this much.
const WORTH_A_MESSAGE: Duration = Duration::from_millis(4);

/// A request for an owner.
pub struct Work {
    /// The role, the method and its arguments.
    pub invocation: Invocation,
    /// `None` for a query.
    pub id: Option<CallId>,
    /// The caller's round trips to the holders.
    pub round_trips: RoundTrips,
}

/// Answers a query of a role that no call has created, without creating it: a reader must not be
/// able to fill disks. Witnesses that have sealed nothing prove that the role has never run.
pub fn query_unused(
    cx: &mut Cx,
    store: &LocalStore,
    shared: &mut Shared,
    caller: Caller,
    work: &Work,
) {
    let Invocation { role, method, args } = &work.invocation;
    let (slot, generation) = (store.slot_of(role), Generation(0));
    let response = match store.trusted_slot(slot) {
        None => Response::Refused(Refusal::CatchingUp),
        Some(held) if held.config.lacks_logs() => Response::Refused(Refusal::Incomplete),
        Some(_) => {
            let (wall_ms, seed, probe) = (cx.wall_ms, cx.rng.u64(), cx.probe);
            let client = Some(&store.principal(caller));
            let restored_in = store.restored_in(cx);
            let env =
                Env { role, generation, wall_ms, seed, state_bytes: 0, restored_in, probe, client };
            Response::Reading {
                generation,
                result: shared.query(wall_ms, &State::new(), &env, method, args),
            }
        }
    };
    caller.answer(cx, store.epoch(slot), response);
}

/// Says why a call must not create its role, if it must not.
pub fn refuse_to_create(store: &LocalStore, registry: &Registry, work: &Work) -> Option<Refusal> {
    let Invocation { role, method, .. } = &work.invocation;
    // A message is counted by its receiver whatever it says.
    let is_message = matches!(work.id, Some(CallId::Message { .. }));
    if !is_message && let Err(why) = registry.check_method(role, method) {
        return Some(Refusal::NoSuchMethod(format!("{why}")));
    }
    // Until the slot is trusted, the role may well exist.
    let is_trusted = store.trusted_slot(store.slot_of(role)).is_some();
    // The caller's build may lack the method, so only the owner knows what is a read.
    if !is_message && registry.is_query(role.kind(), method) == Some(true) {
        return Some(if is_trusted { Refusal::AskAsQuery } else { Refusal::CatchingUp });
    }
    let is_new = is_trusted && Control::named(method).is_none();
    store.me().filter(|_| is_new && !store.has_memory_for(role)).map(|me| no_memory(store, me))
}

fn steady_ms(cx: &Cx) -> u64 {
    (cx.now - Time(0)).as_millis() as u64
}

/// Says whether a call may go on to create its role, which counts against a quota.
pub fn pay_to_create(cx: &mut Cx, store: &mut LocalStore, caller: Caller, work: &Work) -> bool {
    let Some((payer, id)) = store.payer(caller).zip(work.id.clone()) else { return true };
    let (invocation, round_trips) = (work.invocation.clone(), work.round_trips.clone());
    let again = || (RequestKind::Call { invocation, id, round_trips }, Bytes::new());
    store.pay(cx, (caller, payer), Account::of_new(&work.invocation.role), again)
}

fn no_memory(store: &LocalStore, holder: PeerId) -> Refusal {
    let name = store.view.member(holder).map_or("a holder", |member| &member.name);
    Refusal::NeedsOperator(format!(
        "the role can't grow, since roles have used up the memory budget of {name}; \
         shrink or delete some, add peers, or raise its --memory-mib"
    ))
}

/// Whether a turn's refusal tells its caller something of the role's state. Any caller that is
/// told to wait tries again.
fn rests_on_state(refusal: &Refusal) -> bool {
    !matches!(refusal, Refusal::Busy { .. })
}

impl Activation {
    /// Writes the generation's first record.
    pub fn start(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        self.gate.sent = ocx.store.replicas.last_of(&self.role).index;
        let listed = ocx.store.me().and_then(|me| ocx.store.view.member(me)?.incarnation);
        self.process = listed.expect("the view lists the process that activates a role");
        for runaway in shared.runaways.of(&self.role).cloned().collect::<vec::Vec<_>>() {
            self.turn(cx, ocx.store, shared, Input::SetAside(&runaway));
        }
        self.turn(cx, ocx.store, shared, Input::Start);
        self.revive_if_declared(cx, ocx.store, shared);
        self.check_version(ocx, shared);
    }

    pub fn serve(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        caller: Caller,
        work: Work,
    ) {
        let store = &mut *ocx.store;
        let frees = work.invocation.method == Control::Delete.method() && store.takes_deletion();
        if let Some(refusal) = self.refusal(store, work.id.is_some() && !frees) {
            return caller.refuse(cx, store.epoch(self.slot), refusal);
        }
        // It may have waited for its token's quota.
        if cx.now >= caller.deadline {
            return caller.refuse(cx, store.epoch(self.slot), Refusal::CatchingUp);
        }
        if self.phase != Phase::Running {
            return self.queued.push_back((cx.now + store.tuning.timeout, caller, work));
        }
        let shortened = self.prepare_discard(cx, store, shared, &work);
        let Work { invocation: Invocation { mut method, mut args, .. }, id, round_trips } = work;
        let client = store.principal(caller);
        let Some(id) = id else {
            let now = steady_ms(cx);
            let (state, env) = self.prepare(cx, store, Some(&client));
            let result = match method == Control::Show.method() {
                true => show(&self.role, &state, &args, &self.outbox.errors()),
                false => shared.query(now, &state, &env, &method, &args),
            };
            let panic = result.as_ref().err().filter(|it| matches!(it, Error::Crashed(_)));
            let (fault, reply) =
                (panic.and_then(|it| Fault::of(&method, it)), (self.generation, result));
            let pos = self.offer(cx, store, shared, caller, &round_trips, &reply);
            let (generation, result) = reply;
            self.gate.answer(cx, pos.index, caller, Response::Reading { generation, result });
            return fault
                .into_iter()
                .for_each(|it| self.keep_read(cx, ocx, shared, &it, (&client, &args)));
        };
        let batch = batches::unpack(&id, &mut method, &mut args);
        let input = Input::Call { id: &id, method: &method, args: &args };
        let turn = self.compute_for(cx, store, shared, Some(&client), input);
        if Control::named(&method) == Some(Control::Delete)
            && !turn.is_repeat
            && let Some(why) = self.why_it_stays()
        {
            return caller.refuse(cx, self.gate.epoch, Refusal::Invalid(why));
        }
        if Control::named(&method).is_none()
            && let Some(refusal) = self.refuse_growth(cx.now, store, &turn)
        {
            shared.turned_away.note(&self.role, Some(&id));
            return caller.refuse(cx, self.gate.epoch, refusal);
        }
        if let Some(payer) = store.payer(caller)
            && let Some(replica) = store.replicas.get(&self.role)
        {
            let growth = Growth::of(&replica.log.state(), &turn.writes);
            let costs = Account::of_turn(&self.role, growth, cx.wall_ms);
            let again = || {
                let (role, method, args) = (self.role.clone(), method.clone(), args.clone());
                let invocation = Invocation { role, method, args };
                (
                    RequestKind::Call {
                        invocation,
                        id: id.clone(),
                        round_trips: round_trips.clone(),
                    },
                    Bytes::new(),
                )
            };
            if !store.pay(cx, (caller, payer), costs, again) {
                return;
            }
        }
        let has_run = !turn.is_repeat && matches!(turn.reply, Some(Ok((_, Ok(_)))));
        if let Some(target) = shortened.filter(|_| has_run) {
            if let Some(refusal) = self.refuse_to_drop(store, &target) {
                return caller.refuse(cx, self.gate.epoch, refusal);
            }
            self.outbox.drop_first(&target, store.replicas.last_of(&self.role).index + 1);
        }
        let is_repeat = turn.is_repeat;
        match self.apply(cx, store, shared, turn, false) {
            Some(Ok((_, first))) if let Some(rest) = batch => {
                let since = cx.now.before(store.tuning.timeout);
                return self.take_more(
                    cx,
                    ocx,
                    shared,
                    Taking::new(caller, id, first, rest, since),
                );
            }
            Some(Ok(reply)) => {
                let pos = self.offer(cx, store, shared, caller, &round_trips, &reply);
                let (generation, result) = reply;
                self.gate.answer(cx, pos.index, caller, Response::Reply { generation, result });
            }
            Some(Err(refusal)) if !rests_on_state(&refusal) => {
                caller.refuse(cx, self.gate.epoch, refusal);
            }
            Some(Err(refusal)) => {
                let index = store.replicas.last_of(&self.role).index;
                self.gate.answer(cx, index, caller, Response::Refused(refusal));
            }
            None => {
                // Only the newest attempt waits here. An earlier one asks again if it still cares.
                let earlier =
                    self.unfinished.insert(id, caller).filter(|earlier| *earlier != caller);
                earlier.inspect(|earlier| earlier.answer(cx, self.gate.epoch, Response::Deposed));
                if is_repeat {
                    let parked = shared.blocked.why_parked(store, &self.role).map(Into::into);
                    let index = store.replicas.last_of(&self.role).index;
                    self.gate.answer(cx, index, caller, Response::Running { parked });
                }
            }
        }
        // A role that was declared while it was suspended could not come back then.
        if Control::named(&method).is_some() {
            self.revive_if_declared(cx, store, shared);
        }
    }

    pub fn refusal(&self, store: &LocalStore, writes: bool) -> Option<Refusal> {
        let Some(config) = config(store, self.slot) else { return Some(Refusal::Misdirected) };
        let waiting = self.queued.len() + self.gate.waiting() + self.unfinished.len();
        if config.lacks_logs() {
            Some(Refusal::Incomplete)
        } else if !config.is_quorum(|_| true) {
            Some(Refusal::NoQuorum)
        } else if self.awaits_heir(store) {
            Some(Refusal::CatchingUp)
        } else if let Some(why) = &self.held_back {
            Some(Refusal::NeedsOperator(why.clone().into()))
        } else if writes && store.refuses_records() {
            Some(Refusal::Disk)
        } else if waiting >= store.tuning.waiting_calls
            || self.gate.result_bytes > WAITING_RESULT_BYTES
            || writes && self.is_backlogged(store)
        {
            Some(Refusal::Busy { retry_after_ms: 100 })
        } else {
            None
        }
    }

    pub fn is_backlogged(&self, store: &LocalStore) -> bool {
        let tuning = &store.tuning;
        let most =
            tuning.uncommitted_bytes.min(tuning.page_bytes.saturating_mul(UNCOMMITTED_PAGES));
        self.gate.uncommitted_bytes > most || store.is_backlogged()
    }

    pub fn refuse_overdue(&mut self, cx: &mut Cx, ocx: &OwnerCx) {
        let now = cx.now;
        while let Some((_, caller, _)) = self.queued.pop_front_if(|(until, ..)| *until <= now) {
            let why = match self.phase {
                _ if !ocx.quorum_check.majority => Refusal::NoMajority,
                Phase::Running => Refusal::Busy { retry_after_ms: 100 },
                _ => Refusal::CatchingUp,
            };
            caller.refuse(cx, ocx.store.epoch(self.slot), why);
        }
    }

    fn prepare<'a, 'c: 'a>(
        &'a self,
        cx: &mut Cx<'c>,
        store: &'a LocalStore,
        client: Option<&'a Principal>,
    ) -> (Cow<'a, Arc<State>>, Env<'a>) {
        assert!(self.phase == Phase::Running, "{} runs before it is activated", self.role);
        let Replica { seal, log, .. } =
            store.replicas.get(&self.role).expect("an owner has sealed its own replica");
        assert_eq!(*seal, self.generation, "{} runs under another seal", self.role);
        let env = Env {
            role: &self.role,
            generation: self.generation,
            wall_ms: cx.wall_ms,
            seed: cx.rng.u64(),
            state_bytes: log.state_bytes(),
            restored_in: store.restored_in(cx),
            probe: cx.probe,
            client,
        };
        (log.state(), env)
    }

    /// Runs one turn that is no call, and logs its writes.
    pub fn turn(&mut self, cx: &mut Cx, store: &mut LocalStore, shared: &mut Shared, input: Input) {
        let first = matches!(input, Input::Start);
        let turn = self.compute(cx, store, shared, input);
        self.apply(cx, store, shared, turn, first);
    }

    pub fn compute(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        shared: &mut Shared,
        input: Input,
    ) -> Turn {
        self.compute_for(cx, store, shared, None, input)
    }

    pub fn compute_for(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        shared: &mut Shared,
        client: Option<&Principal>,
        input: Input,
    ) -> Turn {
        let is_crowded = input.brings_result()
            && (!self.crowded.is_empty()
                || !store.has_memory_for_results(&self.role)
                || shared.intake.is_crowded(cx.now, store, &self.role));
        let has_memory = self.has_room(store) && !is_crowded;
        if !has_memory {
            self.ask_about_memory(cx, store);
        }
        let machine = Machine { steady_ms: steady_ms(cx), has_memory, process: self.process };
        let (state, env) = self.prepare(cx, store, client);
        let room = &|class| self.room_for(store, client, class);
        let (called, is_counted) = match input {
            Input::Call { id, method, .. } => (Some(method), id != READ),
            _ => (None, true),
        };
        let (turn, took) =
            shared.timed(|it| it.keeper.turn(&it.registry, machine, (&state, &env), input, room));
        if let Some((method, ending)) = Ending::of_turn(&turn, called).filter(|_| is_counted) {
            shared.tallies.count(&shared.registry, (self.role.kind(), method), ending, took);
        }
        turn
    }

    /// Logs the writes of the turn that was computed last. Returns the reply to a call that ends in it.
    pub fn apply(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        shared: &mut Shared,
        turn: Turn,
        first: bool,
    ) -> Option<Result<Reply, Refusal>> {
        turn.mark.inspect(|mark| cx.mark(mark));
        // Clients repeat a refused call at any rate, so its cause is logged only when it changes.
        let is_refused = matches!(turn.reply, Some(Err(_) | Ok((_, Err(Error::Suspended(_))))));
        if let Some(warning) = turn.warning
            && !(is_refused
                && self.refused_for.replace(warning[..].into()).as_deref() == Some(&warning))
        {
            cx.warn(format!("role {}: {warning}", self.role));
        }
        turn.obstacle.inspect(|why| shared.blocked.note_obstacle(&self.role, why.as_deref()));
        turn.parked.inspect(|why| shared.blocked.note_parked(&self.role, why));
        // An answer always gets a record, since its commit is what shows the answer to be current.
        let answers = |it: &Result<_, _>| it.as_ref().err().is_none_or(rests_on_state);
        let mut last = store.replicas.last_of(&self.role);
        if first || !turn.writes.is_empty() || turn.reply.as_ref().is_some_and(answers) {
            if self.gate.sent == last.index {
                shared.unsent.push(self.role.clone());
            }
            let pos = Pos { generation: self.generation, index: last.index + 1 };
            let record = Record::new(pos, &turn.writes);
            if let Some(method) = turn.method.filter(|_| cx.probe.marks) {
                let (role, writes) = (self.role.clone(), record.encoded().clone());
                cx.emit(selvedge_types::Event::Ran { role, method, writes });
            }
            self.gate.add_record(cx.now, pos.index, record.size());
            let keep_after = self.gate.commit.min(self.gate.sent);
            let given = shared.keeper.given();
            store.replicas.log_turn(&store.view, &self.role, record, keep_after, given);
            last = pos;
        }
        for (id, generation, result) in turn.resolved {
            if let Some(caller) = self.unfinished.remove(&id) {
                self.gate.answer(cx, last.index, caller, Response::Reply { generation, result });
            }
        }
        if (turn.has_effects || first)
            && let Some(replica) = store.replicas.get(&self.role)
        {
            self.outbox.collect(
                &replica.log.state(),
                last.index,
                first && cx.bug("outbox-not-resent"),
            );
        }
        let wait =
            |due: u64| Duration::from_millis(due.saturating_sub(cx.wall_ms)).min(TIMER_RECHECK);
        self.timer_at = turn.next_timer.map_or(Time::NEVER, |due| cx.now + wait(due));
        self.timer_due_ms = turn.next_timer.unwrap_or_default();
        turn.reply
    }

    /// Whether every holder has the memory and the disk space for the role to grow.
    pub fn has_room(&self, store: &LocalStore) -> bool {
        self.short.is_empty() && store.has_memory_for(&self.role) && store.has_disk_for(&self.role)
    }

    /// Where memory or disk space is short, a call may only shrink its role.
    pub fn refuse_growth(&self, now: Time, store: &LocalStore, turn: &Turn) -> Option<Refusal> {
        if self.has_room(store) && store.lets_roles_grow()
            || store.replicas.get(&self.role)?.log.growth(&turn.writes) <= turn.may_add
        {
            return None;
        }
        let own = store.me().filter(|_| !store.has_memory_for(&self.role));
        let own = own.map(|me| (me, Resource::Memory, now));
        Some(match own.or(self.short.last().copied().filter(|_| store.has_disk_for(&self.role))) {
            // The turn has asked that holder again.
            Some((.., at)) if now - at > SHORTAGE_LASTS => Refusal::Busy { retry_after_ms: 50 },
            Some((holder, Resource::Memory, _)) => no_memory(store, holder),
            Some((_, Resource::Disk, _)) | None => Refusal::Disk,
        })
    }

    /// Why it can't be deleted, if so.
    fn why_it_stays(&self) -> Option<String> {
        let why = match self.role.kind() {
            "dataset-catalog" => "keeps datasets and their numbers; retire their versions instead",
            "dataset-mirror" | "mirror-index" => {
                "is the fabric's own; `mirror remove` ends a mirror"
            }
            "token-directory" => "is the fabric's own; `token revoke` ends a token",
            "program-rollout" => "is the fabric's own; `rollout undo` ends a rollout",
            _ if self.is_declared => "is declared; lower its kind's count first",
            _ => return None,
        };
        Some(format!("{} {why}", self.role))
    }

    /// A role that is always on comes back if it was deleted before it was declared.
    pub fn revive_if_declared(&mut self, cx: &mut Cx, store: &mut LocalStore, shared: &mut Shared) {
        let is_deleted = |replica: &Replica| Lifecycle::of(&replica.log.state()).is_deleted();
        let is_wanted = self.is_declared && self.phase == Phase::Running;
        if is_wanted && store.replicas.get(&self.role).is_some_and(is_deleted) {
            self.turn(cx, store, shared, Input::Revive);
        }
    }

    pub fn fire_timers(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        for _ in 0..TIMERS_PER_TICK {
            if cx.now < self.timer_at || !shared.pace.has_time() {
                return;
            }
            let frees = || ocx.store.is_deleting(&self.role);
            if !ocx.quorum_check.majority || self.is_backlogged(ocx.store) && !frees() {
                self.timer_at = cx.now + ocx.store.tuning.resend;
                return;
            }
            // It may be the timeout of a reply that came in time.
            let late = Duration::from_millis(cx.wall_ms.saturating_sub(self.timer_due_ms));
            if self.has_input_from(cx.now.before(late), ocx.store.tuning.timeout) {
                break;
            }
            self.turn(cx, ocx.store, shared, Input::Timer);
            self.revive_if_declared(cx, ocx.store, shared);
        }
        self.timer_at = self.timer_at.max(cx.now + Duration::from_millis(1));
    }

    /// Returns the place that a reply given now depends on. While that is uncommitted, the reply
    /// also goes to a replica from which it would reach the caller sooner: owner to replica to
    /// caller is one wide-area trip fewer than owner to replica to owner to caller.
    fn offer(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        shared: &Shared,
        caller: Caller,
        from_caller: &RoundTrips,
        (generation, result): &Reply,
    ) -> Pos {
        let pos = store.replicas.last_of(&self.role);
        let (Some(me), Some(config)) = (store.me(), config(store, self.slot)) else { return pos };
        let to_caller = |member| {
            let known = from_caller.iter().find(|(peer, _)| *peer == member);
            known.map(|(_, ms)| Duration::from_millis(u64::from(*ms)) / 2)
        };
        // A crowded owner can't spare the packets.
        let is_worth_it = pos.index > self.gate.commit && cx.sender.send_interval_ms == 0;
        let Some(direct) = to_caller(me).filter(|_| is_worth_it) else {
            return pos;
        };
        let replicas = || {
            let enough = |&&peer: &&_| peer != me && config.is_quorum(|it| it == peer || it == me);
            let members = config.up.iter().filter(enough);
            members.filter_map(|&peer| Some((peer, shared.round_trips.get(&peer)?.0)))
        };
        let Some(nearest) = replicas().map(|(_, round_trip)| round_trip).min() else { return pos };
        // A read waits for a record that is already on its way. One that is late may stay so.
        let commit = nearest.checked_sub(cx.now - self.gate.recorded).unwrap_or(nearest);
        let way =
            |replica, round_trip: Duration| Some((round_trip / 2 + to_caller(replica)?, replica));
        let best = replicas().filter_map(|(replica, round_trip)| way(replica, round_trip)).min();
        for (replica, round_trip) in replicas() {
            // A second way only makes up for a loss on the first.
            let way = way(replica, round_trip).filter(|&it| shared.is_lossy || Some(it) == best);
            let sooner = |(time, _): (Duration, _)| {
                nearest > WORTH_A_MESSAGE && time + WORTH_A_MESSAGE < commit + direct
            };
            if way.is_some_and(sooner) || cx.rare("owner-hands-over") {
                let (Caller { to, op, .. }, generation) = (caller, *generation);
                self.gate.offer(
                    replica,
                    DirectReply { pos, to, op, generation, result: result.clone() },
                );
            }
        }
        if let Some(durable) = self.gate.has(me) {
            self.gate.hand_over(cx, store, &self.role, durable);
        }
        pos
    }
}
