//! The roles that the peer owns: activating them, running their turns and gating their outputs.

mod activation;
mod audits;
mod batches;
mod blocked;
mod discards;
mod failures;
mod gate;
mod intake;
mod outbox;
mod outgrown;
mod pace;
mod refusals;
mod residency;
mod runaways;
mod turns;

use activation::Activation;
use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use intake::Intake;
use outbox::Target;
use refusals::Refusals;
use residency::Wakeups;
pub use runaways::Reported;
use runaways::Runaways;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{LocalStore, Pos, RoleMemory};
use selvedge_holder::replication::{Exports, Pulls};
use selvedge_holder::upcalls::{QuorumCheck, Upcalls};
use selvedge_role::incident::Keeper;
use selvedge_role::tally::{Tallies, Tally};
use selvedge_role::{Control, Registry};
use selvedge_store::Lsn;
use selvedge_types::operation::{Failure, RefusedEffect, RoleError};
use selvedge_types::request::Refusal;
use selvedge_types::{
    Bytes, Cx, Duration, Generation, OpId, PeerId, RoleId, SlotId, Table, Time, ViewVersion,
};
pub use turns::Work;

/// How often records are sent in the interval that callers leave between their packets.
const BATCHES_PER_INTERVAL: u32 = 8;
/// A peer with a hot role sends its records this far apart at least.
const HOT_SPACING: Duration = Duration::from_millis(10);
/// That role's batches all arrive within about this time.
const COLLECTING: Duration = Duration::from_millis(3);

/// The rest of the peer, as an owner needs it.
pub struct OwnerCx<'a> {
    /// What the peer holds.
    pub store: &'a mut LocalStore,
    /// The copies that it is pulling.
    pub pulls: &'a mut Pulls,
    /// The copies that others pull from it.
    pub exports: &'a Exports,
    /// What is wanted of membership and the router.
    pub upcalls: &'a mut Upcalls,
    /// What is known about reaching a majority.
    pub quorum_check: QuorumCheck,
}

/// A member's answer to a seal or an append.
#[derive(Clone, Copy)]
pub struct Report {
    /// The holder that reports.
    pub from: PeerId,
    /// The slot's epoch there.
    pub epoch: ViewVersion,
    /// Its seal and the end of its log, both on disk. `None` if it can't take records yet.
    pub stored: Option<(Generation, Pos)>,
    /// What it lacks for the role to grow.
    pub lacks: Option<Resource>,
    /// Whether it lacks only the memory for more results of async calls.
    pub is_crowded: bool,
}

/// What a holder can be short of.
#[derive(Clone, Copy)]
pub enum Resource {
    /// Memory for roles.
    Memory,
    /// Space on its disk.
    Disk,
}

/// What every activation shares.
struct Shared {
    registry: Registry,
    /// Roles with records that have not been sent.
    unsent: Vec<RoleId>,
    /// What this peer's own replica will have acknowledged, once the journal is durable.
    syncing: VecDeque<(Lsn, RoleId, Generation, Pos)>,
    /// Roles that wait only for a proof of majority contact.
    unproven: BTreeSet<RoleId>,
    /// The shortest recent round trip to each fellow holder, and when it was measured.
    round_trips: Table<PeerId, (Duration, Time)>,
    /// Whether the ways between sites lose packets.
    is_lossy: bool,
    effects: Table<OpId, (RoleId, Generation, Target)>,
    runaways: Runaways,
    intake: Intake,
    pace: pace::Pace,
    turned_away: discards::TurnedAway,
    blocked: blocked::Blocked,
    keeper: Keeper,
    tallies: Tallies,
}

/// The roles that this peer owns and has activated.
pub struct Owners {
    active: Table<RoleId, Box<Activation>>,
    /// How many of them act as the owner.
    acting: usize,
    /// Roles that were first activated before their slot was trusted, so that no replica names
    /// them.
    unborn: Table<SlotId, Vec<RoleId>>,
    /// An entry counts only while it equals its activation's `armed`.
    timers: BTreeSet<(Time, RoleId)>,
    /// No records are sent before this.
    next_batch: Time,
    /// Whether the records in hand wait for those of other gatherers.
    is_collecting: bool,
    /// Whether any role here is hot. The peer refreshes it before each flush.
    pub has_hot_role: bool,
    wakeups: Wakeups,
    refusals: Refusals,
    shared: Shared,
}

impl Owners {
    /// With no role active.
    pub fn new(registry: Registry) -> Owners {
        let (unsent, syncing, unproven, round_trips, effects, runaways) = Default::default();
        let (intake, pace, turned_away, blocked) = Default::default();
        let shared = Shared {
            registry,
            unsent,
            syncing,
            unproven,
            round_trips,
            is_lossy: true,
            effects,
            runaways,
            intake,
            pace,
            turned_away,
            blocked,
            keeper: Keeper::default(),
            tallies: Tallies::default(),
        };
        let (active, unborn, timers, wakeups, refusals) = Default::default();
        Owners {
            active,
            acting: 0,
            unborn,
            timers,
            next_batch: Time(0),
            is_collecting: false,
            has_hot_role: false,
            wakeups,
            refusals,
            shared,
        }
    }

    /// Says whether the ways between sites lose packets.
    pub fn set_lossy(&mut self, is_lossy: bool) {
        self.shared.is_lossy = is_lossy;
    }

    /// The role types of this build.
    pub fn registry(&self) -> &Registry {
        &self.shared.registry
    }

    /// How each method's runs on this owner have ended.
    pub fn tallies(&self) -> Vec<Tally> {
        self.shared.tallies.rows()
    }

    /// Gives the role's activation an input, if it has one, and sets its timer afterwards.
    fn with(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        role: &RoleId,
        input: impl FnOnce(&mut Activation, &mut Cx, &mut OwnerCx, &mut Shared),
    ) {
        let Some(activation) = self.active.get_mut(role) else { return };
        self.acting -= acts(activation);
        activation.check_seal(cx, ocx, &mut self.shared);
        activation.follow_declarations(cx, ocx.store);
        input(activation, cx, ocx, &mut self.shared);
        self.acting += acts(activation);
        let deadline = activation.deadline();
        // A commit ends the wait for a resend, whose timer would cost each write a wake-up.
        let is_needless =
            deadline > activation.armed && activation.armed <= cx.now + ocx.store.tuning.resend;
        if deadline < activation.armed || is_needless {
            self.timers.remove(&(activation.armed, role.clone()));
            activation.armed = deadline;
            self.timers.extend((deadline != Time::NEVER).then(|| (deadline, role.clone())));
        }
    }

    /// Starts to activate the role if the view gives it to this peer, and says whether it does.
    fn consider(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId) -> bool {
        let is_new = !self.active.contains_key(role);
        if is_new {
            if !owns(ocx.store, role) {
                return false;
            }
            let mut activation = Activation::new(role.clone(), ocx.store.slot_of(role));
            activation.is_declared = ocx.store.view.is_declared(role);
            activation.keep_for(cx.now, self.idle_time(ocx.store));
            activation.reload(cx, ocx, &self.shared);
            self.acting += acts(&activation);
            self.active.insert(role.clone(), Box::new(activation));
        }
        self.with(cx, ocx, role, Activation::advance);
        if is_new && ocx.store.replicas.get(role).is_none() {
            self.unborn.entry(ocx.store.slot_of(role)).or_default().push(role.clone());
        }
        true
    }

    /// Gives up the roles that a new view takes away, and has the others follow it.
    pub fn on_view(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, skipped: bool) {
        for (_, mut activation) in self.active.extract_if(|role, _| !owns(ocx.store, role)) {
            self.acting -= acts(&activation);
            activation.end(cx, ocx.store);
        }
        for role in self.active.keys().cloned().collect::<Vec<_>>() {
            if let Some(activation) = self.active.get_mut(&role) {
                self.acting -= acts(activation);
                activation.on_view(cx, ocx, &mut self.shared, skipped);
                self.acting += acts(activation);
            }
            self.with(cx, ocx, &role, Activation::advance);
        }
        let store = &*ocx.store;
        self.unborn.retain(|_, roles| {
            roles.retain(|it| self.active.contains_key(it) && store.replicas.get(it).is_none());
            !roles.is_empty()
        });
        self.wake_all(cx, ocx, Vec::new());
    }

    /// Takes a view that changes no member and no slot, so that no role has to hear of it at once.
    pub fn on_same_placement(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        self.wake_all(cx, ocx, self.active.keys().cloned().collect());
    }

    /// Hands a call to its role, which is activated if need be.
    pub fn on_request(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, caller: Caller, work: Work) {
        let role = work.invocation.role.clone();
        if !self.active.contains_key(&role) {
            let store = &*ocx.store;
            let (registry, epoch) = (&self.shared.registry, store.epoch(store.slot_of(&role)));
            // A role that has cost a process is created, so that it can record that.
            let is_harmless = self.shared.runaways.of(&role).next().is_none();
            if store.replicas.get(&role).is_none() && owns(store, &role) && is_harmless {
                if self.shared.runaways.awaits_verdict(cx.now, &role) {
                    return caller.refuse(cx, epoch, Refusal::CatchingUp);
                } else if work.id.is_none() && !self.shared.pace.has_time() {
                    return caller.refuse(cx, epoch, Refusal::Busy { retry_after_ms: 50 });
                } else if work.id.is_none() {
                    return turns::query_unused(cx, store, &mut self.shared, caller, &work);
                } else if !batches::begins_cramped(&work)
                    && let Some(refusal) = turns::refuse_to_create(store, registry, &work)
                {
                    self.shared.turned_away.note(&role, work.id.as_ref());
                    return caller.refuse(cx, epoch, refusal);
                } else if !turns::pay_to_create(cx, ocx.store, caller, &work) {
                    return;
                }
            }
            if !self.consider(cx, ocx, &role) {
                return caller.refuse(cx, epoch, Refusal::Misdirected);
            }
        }
        let idle_time = self.idle_time(ocx.store);
        self.with(cx, ocx, &role, |it, cx, ocx, shared| {
            it.keep_for(cx.now, idle_time);
            let is_next = it.wants_time.is_none() && shared.pace.has_time();
            // A call's date has just been checked.
            if is_next
                || caller.is_dated()
                || Control::named(&work.invocation.method).is_some()
                || it.refusal(ocx.store, work.id.is_some()).is_some()
            {
                return it.serve(cx, ocx, shared, caller, work);
            }
            it.wants_time.get_or_insert(cx.now);
            it.queued.push_back((cx.now + ocx.store.tuning.timeout, caller, work));
        });
    }

    /// Takes a holder's report of its copy of a role.
    pub fn on_state(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId, report: Report) {
        self.with(cx, ocx, role, |it, cx, ocx, shared| it.on_state(cx, ocx, shared, report));
    }

    /// `from` has this `memory` for the results of async calls.
    pub fn on_room(&mut self, now: Time, from: PeerId, memory: RoleMemory) {
        self.shared.intake.on_room(now, from, memory);
    }

    /// Goes on with the roles that waited for this peer's journal.
    pub fn on_durable(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        let durable = ocx.store.replicas.journal().durable();
        while let Some((_, role, generation, pos)) =
            self.shared.syncing.pop_front_if(|(lsn, ..)| *lsn <= durable)
        {
            self.with(cx, ocx, &role, |it, cx, ocx, shared| {
                it.on_durable(cx, ocx, shared, generation, pos)
            });
        }
    }

    /// Goes on with the roles that waited for a proof of majority contact.
    pub fn on_proof(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        for role in core::mem::take(&mut self.shared.unproven) {
            self.with(cx, ocx, &role, Activation::on_proof);
        }
    }

    /// Sends again, without waiting, what has been sent again already and still has no answer.
    pub fn resend(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        let stuck = self.active.values().filter(|it| it.is_resending()).map(|it| it.role.clone());
        for role in stuck.collect::<Vec<_>>() {
            self.with(cx, ocx, &role, |it, cx, ocx, _| it.prompt(cx, ocx.store));
        }
    }

    /// An effect ended with this result, or with `None` if it must be sent again.
    pub fn on_effect(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        op: OpId,
        result: Option<Result<Bytes, RoleError>>,
    ) {
        if let Some((role, generation, target)) = self.shared.effects.remove(&op) {
            self.with(cx, ocx, &role, |it, cx, ocx, shared| match result {
                _ if it.generation != generation => {}
                Some(result) if !shared.pace.has_time() => {
                    it.batches.finish_later(cx.now, &target, result)
                }
                result => it.finish_effect(cx, ocx, shared, &target, result),
            });
        }
    }

    /// An effect has failed, and is sent again.
    pub fn on_failure(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, op: OpId, failure: &Failure) {
        self.note_failure(op, &failure.to_string());
        self.on_effect(cx, ocx, op, None);
    }

    fn note_failure(&mut self, op: OpId, cause: &str) {
        if let Some((role, generation, target)) = self.shared.effects.get(&op)
            && let Some(it) = self.active.get_mut(role).filter(|it| it.generation == *generation)
        {
            it.outbox.note_failure(target, cause);
        }
    }

    /// The first few receivers that have not taken the role's next message, and why.
    pub fn undelivered(&self, role: &RoleId) -> BTreeMap<RoleId, String> {
        self.active.get(role).map(|it| it.outbox.undelivered()).unwrap_or_default()
    }

    /// An effect was refused, since its generation is below `least`. If this peer lacks that view,
    /// the effect is sent again, by when it has the view or has lost the role.
    pub fn on_fenced(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, op: OpId, least: Generation) {
        self.heed_fence(cx, ocx, op, least);
        self.on_effect(cx, ocx, op, None);
    }

    fn heed_fence(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, op: OpId, least: Generation) {
        if let Some((role, generation, Target::Chunks(_) | Target::Audit(_))) =
            self.shared.effects.get(&op).cloned()
            && generation < least
            && least.view() <= ocx.store.view.version()
        {
            self.with(cx, ocx, &role, |it, cx, ocx, shared| {
                if it.generation == generation {
                    it.rise_to(cx, ocx, shared, least);
                }
            });
        }
    }

    /// An outside resource answered an effect. After an error it is sent again.
    pub fn on_outside(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        op: OpId,
        answer: Result<Bytes, String>,
    ) {
        if let Some((role, generation, Target::Resource(resource))) = self.shared.effects.get(&op)
            && is_running(&self.active, role, *generation)
        {
            let sent = outbox::lift(ocx.store, role, resource).generation(*generation);
            let (key, cause) = ((role.clone(), resource.clone()), answer.as_ref().err());
            self.refusals.note(cx.now, key, (*generation, sent), cause.map(String::as_str));
        }
        if let Err(cause) = &answer {
            self.note_failure(op, cause);
        }
        self.on_effect(cx, ocx, op, answer.ok().map(Ok));
    }

    /// The first few effects that their resources go on refusing, and how many more there are.
    pub fn refused_effects(&mut self) -> (Vec<RefusedEffect>, u32) {
        self.refusals.list(|role, generation| is_running(&self.active, role, generation))
    }

    /// Whether `op` is an effect on chunks or pins, which every peer judges alike.
    pub fn is_about_chunks(&self, op: OpId) -> bool {
        matches!(self.shared.effects.get(&op), Some((.., Target::Chunks(_) | Target::Pins)))
    }

    /// Sends the records that a batch of inputs has made.
    pub fn flush(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        self.take_wakeups(cx, ocx);
        if self.shared.unsent.is_empty() {
            return;
        }
        if self.has_hot_role && !core::mem::replace(&mut self.is_collecting, true) {
            self.next_batch = self.next_batch.max(cx.now + COLLECTING);
        }
        if cx.now < self.next_batch {
            return;
        }
        self.is_collecting = false;
        // A crowded peer spares its replicas and itself packets, as its callers do.
        let spacing =
            Duration::from_millis(cx.sender.send_interval_ms.into()) / BATCHES_PER_INTERVAL;
        self.next_batch = cx.now + spacing.max(HOT_SPACING * self.has_hot_role.into());
        while let Some(role) = self.shared.unsent.pop() {
            self.with(cx, ocx, &role, Activation::replicate);
        }
        // Records that waited for their batch may be on this peer's disk already.
        self.on_durable(cx, ocx);
    }

    /// Does what is due.
    pub fn tick(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        for (role, target) in self.shared.intake.poll(cx, ocx.store) {
            self.with(cx, ocx, &role, |it, cx, _, _| it.read_again(cx.now, target));
        }
        let mut due = Vec::new();
        while self.next_timer() <= cx.now {
            due.extend(self.timers.pop_first());
        }
        for (at, role) in due {
            self.shared.pace.begin_catching_up();
            self.unload_if_idle(cx, ocx, &role);
            self.with(cx, ocx, &role, |it, cx, ocx, shared| {
                if it.armed == at {
                    it.armed = Time::NEVER;
                    it.tick(cx, ocx, shared);
                }
            });
        }
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        let batch = if self.shared.unsent.is_empty() { Time::NEVER } else { self.next_batch };
        self.next_timer().min(batch).min(self.wakeups.deadline()).min(self.shared.intake.deadline())
    }

    fn next_timer(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |(at, _)| self.shared.pace.rests_until.max(*at))
    }

    /// The generation in which the peer acts as the role's owner, and its last committed index.
    pub fn acting(&self, role: &RoleId) -> Option<(Generation, u64)> {
        self.active.get(role)?.acting()
    }

    /// How many roles the peer acts as the owner of, and how many more it is activating.
    pub fn counts(&self) -> (usize, usize) {
        debug_assert_eq!(self.acting, self.active.values().map(|it| acts(it)).sum::<usize>());
        (self.acting, self.active.len() - self.acting)
    }

    /// Whether a declared role is still being activated. Others start all day, as calls name them.
    pub fn is_starting_declared(&self) -> bool {
        let is_starting = |it: &Activation| it.is_declared && it.acting().is_none();
        self.wakeups.has_declared()
            || self.acting < self.active.len() && self.active.values().any(|it| is_starting(it))
    }
}

fn is_running(
    active: &Table<RoleId, Box<Activation>>,
    role: &RoleId,
    generation: Generation,
) -> bool {
    active.get(role).is_some_and(|it| it.generation == generation)
}

/// What the activation adds to the count of those that act.
fn acts(activation: &Activation) -> usize {
    activation.acting().is_some().into()
}

fn owns(store: &LocalStore, role: &RoleId) -> bool {
    store.me().is_some() && store.view.owner(role) == store.me()
}
