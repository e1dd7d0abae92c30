//! Which of the roles that the peer owns are active.
//!
//! A role is activated without a call only if it is declared, or has timers or effects. Those go a
//! few at a time, so that calls to other roles get between them. The rest are unloaded when idle.
//! One that nothing has happened to since then goes on in the same generation, as if it had stayed.

use super::activation::{Activation, Phase};
use super::{OwnerCx, Owners, Shared, owns};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::ops::Bound;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::Input;
use selvedge_types::{Cx, Duration, Generation, RoleId, SlotId, Time};

/// The time between steps, how many slots and roles each looks at, and how many roles it starts.
const STEP: Duration = Duration::from_millis(2);
const LOOKS_PER_STEP: usize = 2048;
const STARTS_PER_STEP: usize = 128;
/// While this many activations are unfinished, a step starts only one more.
const MOST_STARTING: usize = 512;
/// With this many active roles, idle ones are unloaded so many times sooner.
const CROWD: usize = 4096;
const CROWD_HASTE: u32 = 60;
/// A view has only so many generations for each role, and each activation takes one.
const MOST_RELOADS: u64 = 512;
const MEMORY_RECHECK: Duration = Duration::from_secs(1);
/// No unused role has a larger state.
const UNUSED_BYTES: u64 = 128;

/// What may have to be activated.
#[derive(Default)]
pub struct Wakeups {
    /// For their declared roles.
    slots: BTreeSet<SlotId>,
    declared: Vec<RoleId>,
    /// The slots with declared roles that there is no memory for, each with one of those.
    starved: BTreeMap<SlotId, RoleId>,
    starved_until: Time,
    roles: BTreeSet<RoleId>,
    /// Active roles that may not have seen the latest view.
    untold: Vec<RoleId>,
    next_step: Time,
}

impl Wakeups {
    pub fn has_declared(&self) -> bool {
        !self.slots.is_empty() || !self.declared.is_empty()
    }

    /// One declared role of each slot that has some without memory.
    pub fn starved(&self) -> impl Iterator<Item = &RoleId> {
        self.starved.values()
    }

    pub fn deadline(&self) -> Time {
        let is_done = !self.has_declared() && self.roles.is_empty() && self.untold.is_empty();
        match is_done {
            true if self.starved.is_empty() => Time::NEVER,
            true => self.starved_until,
            false => self.next_step,
        }
    }
}

impl Owners {
    /// A view may have given the peer any of its roles.
    pub(super) fn wake_all(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, untold: Vec<RoleId>) {
        let store = &*ocx.store;
        self.shared.runaways.expire(cx.now);
        let slots = store.slots.iter().map(|(slot, _)| slot);
        let slots = slots.filter(|_| store.me().is_some() && !store.view.declared().is_empty());
        (self.wakeups.slots, self.wakeups.declared) = (slots.collect(), Vec::new());
        self.wakeups.roles = store.replicas.working().clone();
        self.wakeups.roles.extend(self.shared.runaways.all().map(|it| it.role.clone()));
        if store.role_memory() > store.role_budget() / 4 * 3 {
            // They may have lost their owner just as they ceased to be declared.
            let all = store.replicas.roles_from(Bound::Unbounded);
            self.wakeups
                .roles
                .extend(all.filter(|it| is_spare(store, it) && owns(store, it)).cloned());
        }
        self.wakeups.starved.clear();
        self.wakeups.untold = untold;
        self.take_wakeups(cx, ocx);
    }

    /// Takes the role's activation further if it has one, and sees whether it needs one if not.
    pub fn wake(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId) {
        let store = &*ocx.store;
        if self.active.contains_key(role) {
            self.with(cx, ocx, role, Activation::advance);
        } else if store.replicas.working().contains(role) || store.view.is_declared(role) {
            self.wakeups.roles.insert(role.clone());
        }
    }

    /// The peer now trusts its copy of the slot.
    pub fn wake_slot(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, slot: SlotId) {
        let created =
            ocx.store.replicas.contents(slot).into_iter().flat_map(|held| held.roles.iter());
        let active = created.filter(|role| self.active.contains_key(*role)).cloned();
        let roles: Vec<_> =
            active.chain(self.unborn.get(&slot).into_iter().flatten().cloned()).collect();
        roles.iter().for_each(|role| self.with(cx, ocx, role, Activation::advance));
    }

    /// Some of the slot's deleted roles have been read.
    pub fn on_fetched(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, slot: SlotId) {
        for role in self.unborn.get(&slot).cloned().unwrap_or_default() {
            self.with(cx, ocx, &role, Activation::advance);
        }
    }

    /// Whether the role runs here, or is being activated.
    pub fn is_active(&self, role: &RoleId) -> bool {
        self.active.contains_key(role)
    }

    pub(super) fn take_wakeups(&mut self, cx: &mut Cx, ocx: &mut OwnerCx) {
        if cx.now < self.wakeups.deadline() {
            return;
        }
        let Wakeups { starved, starved_until, slots, .. } = &mut self.wakeups;
        if cx.now >= *starved_until {
            *starved_until = cx.now + MEMORY_RECHECK;
            slots.extend(
                starved.extract_if(.., |_, it| ocx.store.has_memory_for(it)).map(|it| it.0),
            );
        }
        let room = MOST_STARTING.saturating_sub(self.active.len() - self.acting);
        let most = self.active.len() + room.clamp(1, STARTS_PER_STEP);
        for _ in 0..LOOKS_PER_STEP {
            let wakeups = &mut self.wakeups;
            if self.active.len() >= most {
                break;
            } else if let Some(role) = wakeups.roles.pop_first() {
                self.wake_working(cx, ocx, &role);
            } else if let Some(role) = wakeups.untold.pop() {
                self.with(cx, ocx, &role, Activation::advance);
            } else if let Some(role) = wakeups.declared.pop() {
                self.wake_declared(cx, ocx, &role);
            } else if let Some(slot) = wakeups.slots.pop_first() {
                wakeups.declared.extend(ocx.store.view.declared_in(slot));
            } else {
                return;
            }
        }
        self.wakeups.next_step = cx.now + STEP;
    }

    fn wake_declared(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId) {
        let store = &*ocx.store;
        if self.active.contains_key(role) || !owns(store, role) {
            return;
        }
        if store.has_memory_for(role) || store.replicas.get(role).is_some_and(|it| !it.is_deleted) {
            self.consider(cx, ocx, role);
        } else {
            self.wakeups.starved.insert(store.slot_of(role), role.clone());
        }
    }

    /// Whether some of its declared roles wait for memory.
    pub fn lacks_memory_for_declared(&self) -> bool {
        !self.wakeups.starved.is_empty()
    }

    fn wake_working(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId) {
        let store = &*ocx.store;
        if store.view.is_declared(role) {
            self.wake_declared(cx, ocx, role);
        } else if !owns(store, role) {
            // The owner's copy may lack the turn that gave the role its work.
            ocx.upcalls.audits.push(store.slot_of(role));
        } else if !cx.bug("idle-despite-timers") {
            self.consider(cx, ocx, role);
        }
    }

    /// How long from now a role must have nothing to do, to be unloaded.
    pub(super) fn idle_time(&self, store: &LocalStore) -> Duration {
        store.tuning.unload_after / if self.active.len() > CROWD { CROWD_HASTE } else { 1 }
    }

    pub(super) fn unload_if_idle(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, role: &RoleId) {
        let later = cx.now + self.idle_time(ocx.store);
        let Some(activation) = self.active.get_mut(role).filter(|it| it.unload_at <= cx.now) else {
            return;
        };
        activation.unload_at = later;
        if activation.is_idle(ocx.store)
            && is_spare(ocx.store, role)
            && ocx.quorum_check.majority
            && activation.refusal(ocx.store, true).is_none()
        {
            activation.unload_at = later.min(cx.now + ocx.store.tuning.timeout);
            self.with(cx, ocx, role, |it, cx, ocx, shared| {
                if it.phase == Phase::Running {
                    it.turn(cx, ocx.store, shared, Input::Retire);
                }
            });
        } else if activation.is_idle(ocx.store) {
            cx.mark("owner-unloads");
            // Only a new activation would learn again that a holder is short, or the build too old.
            let is_plain = activation.short.is_empty()
                && activation.crowded.is_empty()
                && activation.outgrown.is_none();
            let is_own = ocx.store.replicas.seal_of(role) == activation.generation;
            let epoch = (is_plain && is_own).then_some(activation.gate.epoch);
            ocx.store.replicas.set_unloaded(role, epoch);
            activation.end(cx, ocx.store);
            self.active.remove(role);
            self.acting -= 1;
        }
    }
}

/// Whether the role takes memory only because it was once declared.
fn is_spare(store: &LocalStore, role: &RoleId) -> bool {
    let small = store
        .replicas
        .get(role)
        .filter(|it| !it.is_deleted && it.log.state_bytes() <= UNUSED_BYTES);
    small.is_some_and(|it| selvedge_role::is_unused(&it.log.state()))
        && !store.view.is_declared(role)
}

impl Activation {
    /// Takes the role up where this process unloaded it, if its replica and its slot are as they were.
    pub fn reload(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &Shared) {
        let (store, role) = (&mut *ocx.store, &self.role);
        let (Some(me), Some(held), Some(replica)) =
            (store.me(), store.trusted_slot(self.slot), store.replicas.get(role))
        else {
            return;
        };
        let (epoch, last) = (held.config.epoch, replica.log.last());
        if replica.unloaded_in != Some(epoch)
            || last.generation.view() < held.config.floor
            || held.config.lacks_logs()
            || replica.lsn > store.replicas.journal().durable()
            || self.is_declared
            || !ocx.quorum_check.majority
            || shared.runaways.of(role).next().is_some()
            || shared.runaways.awaits_verdict(cx.now, role)
        {
            return;
        }
        cx.mark("owner-reloads");
        let listed = store.view.member(me).and_then(|member| member.incarnation);
        self.process = listed.expect("the view lists the process that owns a role");
        (self.generation, self.phase, self.is_reloaded) = (last.generation, Phase::Running, true);
        self.gate.enter(epoch, None);
        self.gate.note(me, last);
        (self.gate.commit, self.gate.sent) = (last.index, last.index);
        store.replicas.set_unloaded(role, None);
    }

    /// Keeps the role active for `time` more, or for good if it is declared.
    pub fn keep_for(&mut self, now: Time, time: Duration) {
        self.unload_at = if self.is_declared { Time::NEVER } else { now + time };
    }

    /// Sees whether the role has become declared, or has ceased to be.
    pub fn follow_declarations(&mut self, cx: &mut Cx, store: &LocalStore) {
        let version = store.view.version();
        if core::mem::replace(&mut self.declared_as_of, version) == version
            || self.is_declared == store.view.is_declared(&self.role)
        {
            return;
        }
        self.is_declared = !self.is_declared;
        // Many may cease to be declared at once.
        self.keep_for(cx.now, cx.rng.between(Duration::ZERO, store.tuning.unload_after / 4));
        if self.is_declared && self.phase == Phase::Running {
            // Its next tick creates it again, if it was deleted.
            self.timer_at = self.timer_at.min(cx.now);
        }
    }

    fn is_idle(&self, store: &LocalStore) -> bool {
        let reloads = self.generation.0 - Generation::first_in(self.generation.view()).0;
        self.phase == Phase::Running
            && self.gate.commit == store.replicas.last_of(&self.role).index
            && self.acting().is_some()
            && !self.is_resending()
            && self.unfinished.is_empty()
            && self.batches.deadline() == Time::NEVER
            && !store.replicas.working().contains(&self.role)
            && (reloads < MOST_RELOADS || self.generation.view() < store.view.version())
    }
}
