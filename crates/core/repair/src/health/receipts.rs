//! Whether the other holders have what was lately written here.
//!
//! A write is done at two copies, and a holder that missed it does not know. So whoever has a write
//! waits for receipts: a role's owner for its replicas' answers, and a chunk's holder for a word from
//! the holder before it, round the ring. It asks for a receipt that is late, and then names the peer.

use super::HealthMessage;
use super::reminders::Reminders;
use super::summary::{Cause, Finding};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use arrayvec::ArrayVec;
use selvedge_chunks::Presence;
use selvedge_holder::local_store::{LocalStore, Pinned, Pos};
use selvedge_net::Remotes;
use selvedge_types::net::{Lane, Manner, Mannered};
use selvedge_types::{Cx, PeerId, RoleId, SlotConfig, SlotId, Table, ViewVersion};
use serde::{Deserialize, Serialize};

/// A receipt is asked for after this many looks, and its peer is named after that many.
const ASK_AFTER: u32 = 3;
const NAME_AFTER: u32 = 4;
/// A late peer asks again only once in so many looks, and then for all that it lacks.
const LATE_LOOKS: u32 = 8;

/// The most chunks that begin to be followed at one look. A faster stream is sampled.
const CHUNKS_PER_LOOK: usize = 4096;

/// The most chunks followed at once. By then, whoever lacks them has been named.
const MOST_CHUNKS: usize = 8 * CHUNKS_PER_LOOK;

/// The most late receipts that one peer is asked for at one look.
const CHECKS_PER_LOOK: usize = 1024;

/// Something that every member of a slot should have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    Chunk(Pinned),
    /// A role's log, up to this place.
    Log(RoleId, Pos),
}

/// The receipts that one write still lacks.
#[derive(Default)]
struct Awaited {
    peers: ArrayVec<PeerId, 4>,
    looks: u32,
    /// The epoch of its last write.
    epoch: ViewVersion,
}

impl Awaited {
    /// The chunk was written in this epoch, whose ring may have members that the last one's lacked.
    fn renew(&mut self, config: &SlotConfig, ring: impl Iterator<Item = PeerId>) {
        if core::mem::replace(&mut self.epoch, config.epoch) == config.epoch {
            return;
        }
        self.peers.retain(|peer| config.up.contains(peer));
        let most_looks = if self.peers.is_empty() { 0 } else { ASK_AFTER - 1 };
        for peer in ring {
            if !self.peers.contains(&peer) {
                self.peers.push(peer);
                self.looks = self.looks.min(most_looks);
            }
        }
    }
}

/// A role that has been written lately.
#[derive(Default)]
struct Role {
    /// How much of its log each other member has said that it has on disk.
    has: ArrayVec<(PeerId, Pos), 4>,
    /// The place that they are all to reach, and the looks since it was set.
    goal: Option<(Pos, u32)>,
    /// Whether the last look replaced a goal that was reached late.
    is_renewed: bool,
}

#[derive(Default)]
pub struct Receipts {
    /// The chunks stored since the last look, and the receipts that came before they were followed.
    stored: Vec<Pinned>,
    early: Vec<(PeerId, Pinned)>,
    chunks: Table<Pinned, Awaited>,
    complete: Vec<Pinned>,
    /// The chunks whose receipts this peer was asked for since the last look.
    asked: Vec<Pinned>,
    roles: Table<RoleId, Role>,
    /// Whether the peer has come back since the last look.
    has_returned: bool,
    looks: u32,
    reminders: Reminders,
}

/// What one look has to send and to report.
#[derive(Default)]
struct Late {
    missed: u32,
    /// No write counts fewer looks than this.
    least: u32,
    asks_again: bool,
    /// What each peer owes, and whether any of that has only now become late.
    checks: BTreeMap<PeerId, (Vec<Write>, bool)>,
    slots: BTreeMap<(PeerId, Cause), BTreeSet<SlotId>>,
}

impl Late {
    /// A write's looks with this one. Missed ones count too, but nobody is named before being asked.
    fn count(&self, looks: u32) -> u32 {
        let looks = looks.saturating_add(1).max(self.least);
        looks.max(looks.saturating_add(self.missed).min(ASK_AFTER))
    }

    fn note(&mut self, slot: SlotId, config: &SlotConfig, peer: PeerId, write: Write, looks: u32) {
        if looks >= NAME_AFTER && config.holders.contains(&peer) {
            let cause = match write {
                Write::Chunk(_) => Cause::Undelivered,
                Write::Log(..) => Cause::RoleBehind,
            };
            self.slots.entry((peer, cause)).or_default().insert(slot);
        }
        if looks >= ASK_AFTER {
            let (checks, is_news) = self.checks.entry(peer).or_default();
            *is_news |= looks == ASK_AFTER;
            let is_due = looks == ASK_AFTER || self.asks_again;
            checks.extend((is_due && checks.len() < CHECKS_PER_LOOK).then_some(write));
        }
    }
}

impl Role {
    fn note(&mut self, peer: PeerId, last: Pos) {
        self.has.retain(|(other, _)| *other != peer);
        if self.has.is_full() {
            self.has.remove(0);
        }
        self.has.push((peer, last));
    }

    fn has(&self, peer: PeerId, goal: Pos) -> bool {
        self.has.iter().any(|&(other, last)| other == peer && last >= goal)
    }
}

impl Receipts {
    /// A writer's chunk is durable here, unless the disk refused it.
    pub fn on_stored(&mut self, chunk: Pinned) {
        self.stored.extend((self.stored.len() < CHUNKS_PER_LOOK).then_some(chunk));
    }

    /// The peer was away for longer than its own clock may show, so every receipt is overdue.
    pub fn on_return(&mut self) {
        self.has_returned = true;
    }

    /// The chunks that the last look found to have all their receipts.
    pub fn take_complete(&mut self) -> Vec<Pinned> {
        core::mem::take(&mut self.complete)
    }

    /// A replica has told this peer, as the role's owner, what it has on disk.
    pub fn on_state(&mut self, from: PeerId, role: &RoleId, last: Pos) {
        match self.roles.get_mut(role) {
            Some(followed) => followed.note(from, last),
            None => self.roles.entry(role.clone()).or_default().note(from, last),
        }
    }

    /// A fellow has long waited for these, so they are that old whatever this peer's clock shows.
    pub fn on_check(&mut self, writes: &[Write]) {
        let chunks = writes.iter().filter_map(|write| match write {
            Write::Chunk(chunk) => Some(*chunk),
            Write::Log(..) => None,
        });
        self.asked.extend(chunks.take(CHUNKS_PER_LOOK.saturating_sub(self.asked.len())));
    }

    pub fn on_have(&mut self, from: PeerId, writes: Vec<Write>) {
        self.reminders.on_answer(from);
        for write in writes {
            match write {
                Write::Chunk(chunk) => match self.chunks.get_mut(&chunk) {
                    Some(awaited) => awaited.peers.retain(|peer| *peer != from),
                    None if self.early.len() < MOST_CHUNKS => self.early.push((from, chunk)),
                    None => {}
                },
                Write::Log(role, last) => {
                    self.roles.get_mut(&role).into_iter().for_each(|it| it.note(from, last))
                }
            }
        }
    }

    /// Sends the receipts that are due, asks for those that are late, and names who owes them.
    /// The peer has `missed` so many looks, since it was paused.
    pub fn look(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        remotes: &Remotes,
        me: PeerId,
        missed: u32,
    ) -> impl Iterator<Item = Finding> + use<> {
        self.follow_stored(cx, store, me);
        let least = if core::mem::take(&mut self.has_returned) { NAME_AFTER } else { 0 };
        self.looks = (self.looks + 1) % LATE_LOOKS;
        let asks_again = !cx.sender.is_late() || self.looks == 0;
        let mut late = Late { missed, least, asks_again, ..Late::default() };
        self.look_at_chunks(cx, store, &mut late);
        self.look_at_roles(store, me, &mut late);
        self.reminders.retain(|peer| late.checks.contains_key(peer));
        for (peer, (writes, is_news)) in late.checks {
            if !writes.is_empty()
                && self.reminders.take(cx.now, (&store.view, remotes), peer, is_news)
            {
                cx.mark("health-asks-for-receipt");
                store.send(cx, peer, Lane::Data, &HealthMessage::Check(writes));
            }
        }
        if cx.bug("health-trusts-third-copy") {
            late.slots.clear();
        }
        let slots = late.slots.into_iter();
        slots.map(|((peer, cause), slots)| Finding { peer, cause, slots: slots.len() as u32 })
    }

    fn follow_stored(&mut self, cx: &mut Cx, store: &LocalStore, me: PeerId) {
        let mut receipts = BTreeMap::<PeerId, Vec<Write>>::new();
        for chunk in core::mem::take(&mut self.stored).into_iter().filter(|it| is_owed(store, it)) {
            let Some(held) = store.slots.get(chunk.slot(store)) else { continue };
            let up = &held.config.up;
            let Some(place) = up.iter().position(|&peer| peer == me) else { continue };
            // Two neighbours may both miss a write that a slot of four members took.
            let reach = if up.len() > 3 { 2 } else { (up.len() - 1).min(1) };
            let round = |step: usize| up[(place + step) % up.len()];
            for step in (1..=reach).filter(|_| chunk.is_kept(store)) {
                receipts.entry(round(step)).or_default().push(Write::Chunk(chunk));
            }
            if self.chunks.len() < MOST_CHUNKS {
                let ring = (1..=reach).map(|step| round(up.len() - step));
                self.chunks.entry(chunk).or_default().renew(&held.config, ring);
            }
        }
        for (from, chunk) in core::mem::take(&mut self.early) {
            self.chunks.get_mut(&chunk).into_iter().for_each(|it| it.peers.retain(|p| *p != from));
        }
        for chunk in core::mem::take(&mut self.asked) {
            if let Some(awaited) = self.chunks.get_mut(&chunk) {
                awaited.looks = awaited.looks.max(ASK_AFTER - 1);
            }
        }
        for (peer, writes) in receipts {
            store.send(cx, peer, Lane::Data, &HealthMessage::Have(writes));
        }
    }

    /// A member that goes down owes nothing more, since it counts as behind when it returns.
    fn look_at_chunks(&mut self, cx: &mut Cx, store: &LocalStore, late: &mut Late) {
        self.chunks.retain(|chunk, Awaited { peers, looks, .. }| {
            let slot = chunk.slot(store);
            if peers.is_empty() || cx.bug("levelling-assumes-receipts") {
                self.complete.push(*chunk);
            }
            let held = (!peers.is_empty()).then(|| store.slots.get(slot)).flatten();
            let Some(config) = held.map(|held| &held.config) else { return false };
            peers.retain(|peer| config.up.contains(peer));
            *looks = late.count(*looks);
            for &peer in &*peers {
                late.note(slot, config, peer, Write::Chunk(*chunk), *looks);
            }
            is_owed(store, chunk)
        });
    }

    /// Whether it has yet to hear that every holder has the role's last write.
    pub fn awaits(&self, role: &RoleId) -> bool {
        self.roles.contains_key(role)
    }

    fn look_at_roles(&mut self, store: &LocalStore, me: PeerId, late: &mut Late) {
        self.roles.retain(|name, role| {
            let slot = store.slot_of(name);
            let Some(config) = store.slots.get(slot).map(|held| &held.config) else { return false };
            let lagging = |role: &Role, goal| -> ArrayVec<PeerId, 4> {
                let others = config.up.iter().copied().filter(|&peer| peer != me);
                others.filter(|&peer| !role.has(peer, goal)).collect()
            };
            let last = store.replicas.last_of(name);
            let (goal, looks) = match role.goal {
                Some((goal, looks)) if !lagging(role, goal).is_empty() => {
                    (goal.min(last), late.count(looks))
                }
                // A replica that was late stays named until it reaches a goal within one look.
                Some((_, looks)) if looks >= NAME_AFTER && !role.is_renewed => {
                    role.is_renewed = true;
                    (last, looks)
                }
                _ => (last, late.count(0)),
            };
            role.is_renewed &= role.goal.is_none_or(|(old, _)| old != goal);
            role.goal = Some((goal, looks));
            let lagging = lagging(role, goal);
            for &peer in &lagging {
                late.note(slot, config, peer, Write::Log(name.clone(), goal), looks);
            }
            !lagging.is_empty()
        });
    }
}

/// A body that fails to read here is still owed to the others. A pin that the disk refused is not.
fn is_owed(store: &LocalStore, Pinned { hash, pin }: &Pinned) -> bool {
    !matches!(store.chunks.lookup(hash), Presence::Absent | Presence::TakenDown)
        && store.chunks.store().covers(hash, &(*pin).into()) != Ok(false)
        && store.view.check_not_deleted(hash, *pin).is_ok()
}

/// Whether the peer lacks even the chunk's name, or its pin.
pub(super) fn is_missed(store: &LocalStore, chunk: &Pinned) -> bool {
    store.slots.get(chunk.slot(store)).is_some()
        && store.view.check_not_deleted(&chunk.hash, chunk.pin).is_ok()
        && !is_owed(store, chunk)
}

/// Says which of the writes this peer has, once that is on disk.
pub fn answer(cx: &mut Cx, store: &mut LocalStore, from: PeerId, mut writes: Vec<Write>) {
    let mut lsn = Default::default();
    writes.retain_mut(|write| match write {
        Write::Chunk(chunk) => chunk.is_kept(store),
        Write::Log(role, goal) => {
            let replica = store.replicas.get(role).filter(|replica| replica.log.last() >= *goal);
            replica.inspect(|it| (*goal, lsn) = (it.log.last(), it.lsn.max(lsn))).is_some()
        }
    });
    if let Some(to) = store.view.endpoint(from).filter(|_| !writes.is_empty()) {
        // A quiet datagram would not acknowledge the question, whose sender would then ping.
        store.send_after(cx, lsn, to, &Mannered(HealthMessage::Have(writes), Manner::Tells));
    }
}
