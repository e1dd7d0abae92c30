//! The fence itself: what a replica accepts from an owner, and what it acknowledges.

use super::{DirectReply, Pulls, ReplicationMessage, Step};
use crate::local_store::{LocalStore, Pos, Record};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::{Lane, Urgent};
use selvedge_types::request::{Answer, Refusal, Response};
use selvedge_types::{Cx, Generation, PeerId, RoleId, SlotId, ViewVersion};
use selvedge_view::View;

/// How many roles one view has a replica look at, and seal unasked. An owner starts no more at once.
const MOST_LOOKS: usize = 2048;
const MOST_GREETINGS: usize = 128;

/// Who says that it owns a role.
pub struct OwnerClaim<'a> {
    /// The peer that claims the role.
    pub owner: PeerId,
    /// The role.
    pub role: &'a RoleId,
    /// The epoch of the role's slot at the owner.
    pub epoch: ViewVersion,
}

/// Seals that came before their slot was trusted. Each is taken as soon as that is, as if it had been
/// slow to arrive, so that its owner need not ask again.
#[derive(Default)]
pub struct EarlySeals(BTreeMap<SlotId, Vec<(RoleId, PeerId, Generation)>>);

impl EarlySeals {
    /// Keeps the seal if it is one of those.
    pub fn note(&mut self, store: &LocalStore, claim: &OwnerClaim, generation: Generation) {
        let slot = store.slot_of(claim.role);
        if store.slots.get(slot).is_some() && store.trusted_slot(slot).is_none() {
            let seals = self.0.entry(slot).or_default();
            seals.retain(|(role, ..)| role != claim.role);
            if seals.len() < MOST_GREETINGS {
                seals.push((claim.role.clone(), claim.owner, generation));
            }
        }
    }

    /// The slots have entered a new epoch, in which their owners ask again.
    pub fn on_view(&mut self, store: &LocalStore, entered: &[SlotId]) {
        self.0.retain(|slot, _| store.slots.get(*slot).is_some() && !entered.contains(slot));
    }

    /// Takes and answers those of a slot that has become trusted.
    pub fn take(&mut self, cx: &mut Cx, store: &mut LocalStore, pulls: &mut Pulls, slot: SlotId) {
        for (role, owner, generation) in self.0.remove(&slot).unwrap_or_default() {
            if store.replicas.fetch_later(&role) {
                cx.mark("replica-takes-early-seal");
                let claim = OwnerClaim { owner, role: &role, epoch: store.epoch(slot) };
                on_append(cx, store, pulls, claim, generation, None);
            }
        }
    }
}

/// Takes a seal, with the records that come with it, and answers.
pub fn on_append(
    cx: &mut Cx,
    store: &mut LocalStore,
    pulls: &mut Pulls,
    OwnerClaim { owner, role, .. }: OwnerClaim,
    generation: Generation,
    log: Option<(Pos, Vec<Record>)>,
) {
    let is_activating = store.replicas.last_of(role).generation < generation;
    let open = store
        .trusted_slot(store.slot_of(role))
        .is_some_and(|slot| generation.view() >= slot.config.floor);
    if open && store.takes(role, log.as_ref().map_or(&[], |(_, records)| records)) {
        store.replicas.seal(role, generation);
        let current = store.replicas.seal_of(role) == generation;
        if !current {
            cx.mark("replica-refuses-stale-owner");
        }
        let ignore_seal = cx.bug("replica-ignores-seal");
        if let Some((after, records)) = log.filter(|_| current || ignore_seal) {
            let end = records.last().map_or(after, |record| record.pos);
            let taken = store.replicas.patch(role, after, records, u64::MAX);
            if !taken && store.replicas.last_of(role) < end {
                cx.mark("replica-finds-gap");
                pulls.start(cx, store, role, owner, end);
                if pulls.source_of(role) != Some(owner) {
                    let epoch = store.epoch(store.slot_of(role));
                    let message =
                        ReplicationMessage { role: role.clone(), epoch, step: Step::NotReady };
                    return store.send(cx, owner, Lane::Data, &message);
                }
            }
        }
    }
    send_state(cx, store, owner, role, is_activating);
}

/// Seals the roles whose owner this view has marked down, and tells each heir, who would ask for that
/// as soon as it had the view too. A seal binds whoever asks for it, so nothing rests on this guess.
pub fn greet_heirs(
    cx: &mut Cx,
    store: &mut LocalStore,
    pulls: &mut Pulls,
    previous: &View,
    entered: &[SlotId],
) {
    let (view, replicas) = (&store.view, &store.replicas);
    // After a gap the heir may be running already, in a lower generation.
    if view.version().0 != previous.version().0 + 1 {
        return;
    }
    let heir = |role: &RoleId| {
        let starts_unasked = view.is_declared(role) || replicas.working().contains(role);
        let has_fallen = || previous.owner(role).is_some_and(|owner| !view.is_up(owner));
        let heir = (starts_unasked && has_fallen()).then(|| view.owner(role))?;
        Some((heir.filter(|&heir| Some(heir) != store.me())?, role.clone()))
    };
    let held = entered.iter().filter_map(|&slot| replicas.contents(slot));
    let roles = held.flat_map(|it| it.roles.iter()).take(MOST_LOOKS);
    let generation = Generation::first_in(view.version());
    for (owner, role) in Vec::from_iter(roles.filter_map(heir).take(MOST_GREETINGS)) {
        cx.mark("replica-greets-heir");
        let claim = OwnerClaim { owner, role: &role, epoch: store.epoch(store.slot_of(&role)) };
        on_append(cx, store, pulls, claim, generation, None);
    }
}

/// Tells `to` what this replica has, once that is on disk. The epoch is today's, because from now
/// on anyone who catches up with this peer sees all of it.
pub fn report(cx: &mut Cx, store: &mut LocalStore, to: PeerId, role: &RoleId) {
    send_state(cx, store, to, role, false);
}

fn send_state(cx: &mut Cx, store: &mut LocalStore, to: PeerId, role: &RoleId, is_urgent: bool) {
    let slot = store.slot_of(role);
    let (Some(to), Some(held)) = (store.view.endpoint(to), store.slots.get(slot)) else { return };
    let message = |step| ReplicationMessage { role: role.clone(), epoch: held.config.epoch, step };
    match store.trusted_slot(slot).and(store.replicas.get(role)) {
        Some(replica) => {
            let last = replica.log.last();
            assert!(replica.seal >= last.generation, "{role} has a record above its seal");
            let seal = if cx.bug("replica-ignores-seal") && last.index > 0 {
                last.generation
            } else {
                replica.seal
            };
            let state = message(match store.has_memory_for(role) {
                true if !store.has_disk_for(role) => Step::Full { seal, last },
                true if !store.has_memory_for_results(role) => Step::Crowded { seal, last },
                has_memory => Step::State { seal, last, has_memory },
            });
            match is_urgent {
                true => store.send_after(cx, replica.lsn, to, &Urgent(state)),
                false => store.send_after(cx, replica.lsn, to, &state),
            }
        }
        None if is_urgent => cx.send(to, Lane::Data, &Urgent(message(Step::NotReady))),
        None => cx.send(to, Lane::Data, &message(Step::NotReady)),
    }
}

/// Passes on a reply if this replica and the owner are a quorum that has its record. The seal is
/// checked after the request began, so that the reply is current as well as committed.
pub fn on_direct_reply(
    cx: &mut Cx,
    store: &mut LocalStore,
    OwnerClaim { owner, role, epoch }: OwnerClaim,
    direct_reply: DirectReply,
) {
    let DirectReply { pos, to, op, generation, result } = direct_reply;
    let (Some(slot), Some(replica)) =
        (store.trusted_slot(store.slot_of(role)), store.replicas.get(role))
    else {
        return;
    };
    let quorum = slot.config.epoch == epoch
        && slot.config.is_quorum(|peer| peer == owner || Some(peer) == store.me());
    if quorum && replica.seal == pos.generation && replica.log.last() >= pos {
        cx.mark("replica-hands-over-reply");
        let answer = Answer { op, epoch, response: Response::Reply { generation, result } };
        store.send_after(cx, replica.lsn, to, &answer);
    }
}

/// What this member says to a reader of `role`. A seal that is not yet on disk only errs high.
pub fn witness(cx: &Cx, store: &LocalStore, role: &RoleId) -> Response {
    let slot = store.slot_of(role);
    match store.trusted_slot(slot) {
        Some(_) if cx.bug("witness-hides-seal") => Response::Sealed(Generation(0)),
        Some(_) => Response::Sealed(store.replicas.seal_of(role)),
        None if store.slots.get(slot).is_some() => Response::Refused(Refusal::CatchingUp),
        None => Response::Refused(Refusal::Misdirected),
    }
}
