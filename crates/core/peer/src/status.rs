//! What a peer tells an operator, or a checker, about itself.

use crate::Peer;
use crate::data_plane::DataPlane;
use crate::peer::PeerState;
use alloc::{format, string::String, vec::Vec};
use selvedge_chunks::{Known, Loading, Presence, Span};
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{Pos, Slot};
use selvedge_membership::AWAITS_VIEW;
use selvedge_repair::health::{self, Cause, Verdict};
use selvedge_types::disk::{DiskOp, DiskState};
use selvedge_types::net::Lane;
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::Topic;
use selvedge_types::request::{Answer, Refusal, RequestKind, Response};
use selvedge_types::{
    Bytes, Cx, Duration, Generation, Hash, Now, PeerId, Pins, RoleId, SlotId, SmolStr, Time,
    TrustLevel, ViewVersion,
};
use selvedge_view::{AWAITS_FOLDER, View};
use serde::Serialize;

/// A status lists at most this many of the slots that wait.
const LISTED_SLOTS: usize = 20;

const NO_MAJORITY: &str = "the peer is not in contact with a majority of the fabric";

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counters {
    /// Frames received.
    pub frames: u64,
    /// Frames that were malformed, or of a protocol that their sender may not speak.
    pub bad_frames: u64,
    /// Views adopted.
    pub views: u64,
    /// Chunk reads taken on.
    pub chunk_gets: u64,
    /// Chunk writes taken on.
    pub chunk_puts: u64,
    /// Calls to roles taken on.
    pub role_calls: u64,
    /// Queries of roles taken on.
    pub role_queries: u64,
    /// Requests refused for want of a view, majority contact or access.
    pub turned_away: u64,
    /// Requests refused because the peer, or its link to the caller, was overloaded.
    pub shed: u64,
    /// Frames passed on between two peers that could not reach each other.
    pub carried: u64,
    /// Reads through its share of its site's cache.
    pub cache: crate::CacheCounters,
    /// The bytes of the frames sent to other sites.
    pub wan_sent_bytes: u64,
    /// The bytes of the frames received from other sites.
    pub wan_received_bytes: u64,
    /// Requests for hot roles that it took from their callers, to pass on in batches.
    pub gathered: u64,
}

impl Counters {
    pub(crate) fn count(&mut self, kind: &RequestKind) {
        match kind {
            RequestKind::Get(_) | RequestKind::GetCached { .. } => self.chunk_gets += 1,
            RequestKind::Put { .. } => self.chunk_puts += 1,
            RequestKind::Call { .. } => self.role_calls += 1,
            RequestKind::Query { .. } | RequestKind::QueryReplica { .. } => self.role_queries += 1,
            _ => {}
        }
    }
}

/// How many of the peer's slots are in each condition.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SlotCounts {
    /// The peer's copies of them are trusted.
    pub trusted: usize,
    /// It restarted, and has not caught up yet.
    pub doubted: usize,
    /// It is known to lack their data.
    pub blank: usize,
    /// It still has chunks to fetch for them.
    pub filling: usize,
    /// It was away or lost data, and does not have all of them on disk again yet.
    pub refilling: usize,
    /// They are changing holders.
    pub moving: usize,
    /// They have lost holders that never handed over.
    pub incomplete: usize,
}

/// A slot that the peer can't answer for or can't fill, or that is incomplete.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingSlot {
    /// The slot.
    pub slot: SlotId,
    /// The peers whose data it waits for.
    pub waits_for: Vec<SmolStr>,
}

/// The peer's disk.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DiskStatus {
    /// The bytes that the peer may still write.
    pub free_bytes: u64,
    /// How many of those chunks may take.
    pub room_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
    /// Whether it has no room for chunks.
    pub full: bool,
    /// Whether its operations fail.
    pub failing: bool,
}

/// A peer's state.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Its name.
    pub id: SmolStr,
    /// Its site.
    pub site: SmolStr,
    /// The build of the program that it runs.
    pub build: SmolStr,
    /// Whether it still accepts the tokens that a rotation replaces.
    pub accepts_old_tokens: bool,
    /// The version of its view, or 0.
    pub view: ViewVersion,
    /// The digest of that view's placement.
    pub placement_digest: Hash,
    /// Whether its view lists this very process.
    pub admitted: bool,
    /// Whether it has a fresh proof that a majority of the fabric is in reach.
    pub majority: bool,
    /// Whether it is up and in contact, has all its copies on a sound disk, and acts for every
    /// declared role that it owns.
    pub ready: bool,
    /// If it is not ready, why.
    pub not_ready_because: Option<String>,
    /// Whether every slot has three holders.
    pub redundant: bool,
    /// The share of requests that it turns away for overload.
    pub shedding_percent: u32,
    /// The time that it asks callers to leave between their packets, for overload.
    pub gap_ms: u32,
    /// The members of the roster.
    pub peers: usize,
    /// Those of them that are up.
    pub peers_up: usize,
    /// The peers that it has no working link to, and has lately reached through a third.
    pub detours: usize,
    /// The address that it gives others.
    pub address: Option<SocketAddr>,
    /// Where its view lists it, if it has started elsewhere and so has no vote.
    pub listed_at: Option<String>,
    /// The peers that it knows to be at a new address, which no view lists yet.
    pub peers_moved: Vec<SmolStr>,
    /// Whether other sites can't dial it.
    pub behind_nat: bool,
    /// The peers through which they then reach it.
    pub relays: Vec<SmolStr>,
    /// How many peers of the fabric are behind NAT.
    pub peers_behind_nat: usize,
    /// The peers whose votes a stuck view waits for.
    pub view_waits_for: Vec<SmolStr>,
    /// The peers that have started at other addresses than their listed ones, and wait with no vote.
    pub peers_elsewhere: Vec<SmolStr>,
    /// What sets apart each peer of another history that it has lately met.
    pub other_histories: Vec<String>,
    /// The backup for which it is halted.
    pub halted: Option<selvedge_types::directive::Halted>,
    /// Its slots.
    pub slots: SlotCounts,
    /// The first few of them that wait for other peers.
    pub waiting: Vec<WaitingSlot>,
    /// The roles that it acts as the owner of.
    pub roles_acting: usize,
    /// The roles that it is activating.
    pub roles_activating: usize,
    /// The roles that it has a replica of.
    pub role_replicas: usize,
    /// About the memory that they take.
    pub role_memory_bytes: u64,
    /// The most that they may take.
    pub role_memory_budget: u64,
    /// About what its index of chunks takes of the memory.
    pub index_memory_bytes: u64,
    /// At this much the peer is full, and refuses new chunks.
    pub index_memory_budget: u64,
    /// Its chunks.
    pub chunks: selvedge_chunks::Stats,
    /// Its share of its site's cache.
    pub cache: crate::CacheStatus,
    /// Its disk.
    pub disk: DiskStatus,
    /// How each method's runs have ended, in the roles that it has owned since it started.
    pub methods: Vec<selvedge_role::tally::Tally>,
    /// Totals since it started.
    pub counters: Counters,
}

/// One role as one peer knows it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleStatus {
    /// The role's slot.
    pub slot: SlotId,
    /// How far this peer's copy of the slot can be believed, if it has one.
    #[serde(rename = "standing")]
    pub trust_level: Option<TrustLevel>,
    /// The peers whose data the slot waits for.
    pub waits_for: Vec<SmolStr>,
    /// The generation in which this peer acts as the owner, if it does.
    pub acting: Option<Generation>,
    /// The last index that it knows, as the owner, to be committed.
    pub committed: Option<u64>,
    /// The highest generation that its replica has sealed.
    pub sealed: Generation,
    /// Where its replica's log ends.
    pub last: Pos,
    /// The size of its replica's state.
    pub state_bytes: u64,
}

impl Peer {
    /// Names the program's build, for the peer's status.
    pub fn with_build(mut self, build: SmolStr) -> Peer {
        self.state.build = build;
        self
    }

    /// Notes whether the tokens that a rotation replaces are still accepted, for the peer's status.
    pub fn note_old_tokens(&mut self, are_accepted: bool) {
        self.state.accepts_old_tokens = are_accepted;
    }

    /// The peer's state. This looks at each of its slots.
    pub fn status(&self, now: Now) -> Status {
        self.state.status(now.time)
    }

    /// The same as [`Status::ready`], but quick while the peer is catching up.
    pub fn is_ready(&self, now: Now) -> bool {
        let data_plane = self.state.data_plane.as_ref();
        data_plane.is_some_and(|it| it.health.backlog.is_empty(&it.store)) && self.status(now).ready
    }

    /// Takes the links' totals for its status, since only they know where every client is.
    pub fn set_wan_bytes(&mut self, sent: u64, received: u64) {
        let counters = &mut self.state.counters;
        (counters.wan_sent_bytes, counters.wan_received_bytes) = (sent, received);
    }

    /// The whole fabric's health, as far as the peer has heard. This looks at each member, and at
    /// the slots of those that are down.
    pub fn health(&self, now: Now) -> Verdict {
        self.state.health(now.time)
    }

    /// Whether it is ending because the fabric has removed it, so that no restart can help.
    pub fn was_removed(&self) -> bool {
        self.state.membership.was_removed()
            || self.view().is_some_and(|view| view.was_removed(&self.state.identity.name))
    }

    /// Whether its view lists this very process.
    pub fn is_listed(&self) -> bool {
        self.state.membership.me().is_some()
    }

    /// Whether a new process must follow this one's fatal end at once.
    pub fn starts_over(&self) -> bool {
        self.state.membership.starts_over()
    }

    /// Whether it is to be removed and holds nothing more, so that it should begin no transfer.
    pub fn is_parting(&self) -> bool {
        self.state.membership.is_parting()
    }

    /// What is left to do, if its folder is from a backup.
    pub fn restoring(&self) -> Option<crate::Restoring> {
        self.state.restore.as_ref().map(|restore| restore.stage)
    }

    /// The reports that the next process needs if this one ends in a method, oldest first.
    pub fn runaways(&self) -> impl DoubleEndedIterator<Item = &selvedge_types::operation::Runaway> {
        self.state.data_plane.iter().flat_map(|it| it.owners.runaways().all())
    }

    /// How long frames wait on this machine, if that makes it late.
    pub fn lateness(&self) -> Option<selvedge_types::Duration> {
        self.sender.is_late().then(|| self.sender.delay())
    }

    /// Lists a request of the gateway's client `patron` that has just ended, and gives its cause.
    pub fn note_slow(
        &mut self,
        now: Now,
        patron: selvedge_types::op_id::Patron,
        took: selvedge_types::Duration,
        request: crate::SlowRequest,
    ) -> Option<String> {
        let since = selvedge_types::Time(now.time.0.saturating_sub(took.as_nanos() as u64));
        let cause = self.state.router.explain_delay(patron, since, &request.request);
        self.state.slow.add(now.time, crate::SlowRequest { cause: cause.clone(), ..request });
        cause
    }

    /// What the peer knows of `role`.
    pub fn explain_role(&self, role: &RoleId) -> RoleStatus {
        self.state.explain_role(role)
    }

    /// Whether the peer has the chunk on its disk, and knows that without reading its index.
    pub fn holds(&self, hash: &Hash) -> bool {
        self.lookup(hash) == Presence::Held
    }

    /// What it knows of the chunk.
    pub fn lookup(&self, hash: &Hash) -> Presence {
        self.state.lookup(hash)
    }

    /// What it knows of each chunk in `span`, for an onlooker who can `run` reads of its files.
    pub fn inspect(
        &self,
        span: Span,
        run: &dyn Fn(DiskOp) -> Option<Bytes>,
    ) -> Known<Vec<(Hash, Presence, Pins)>> {
        self.state.data_plane.as_ref().ok_or(Loading)?.store.chunks.store().inspect(span, run)
    }

    /// Whether it has warned that a call keeps this taken-down chunk, and tells a takedown so.
    pub fn lends(&self, hash: &Hash) -> bool {
        let store = self.state.data_plane.as_ref().map(|it| &it.store);
        store.is_some_and(|it| it.replicas.lends(&it.view, hash))
    }
}

impl PeerState {
    /// Answers an operator who asks over a link.
    pub(crate) fn report(&self, cx: &mut Cx, caller: Caller, topic: &Topic) {
        let json = match topic {
            Topic::Status => serde_json::to_vec(&self.status(cx.now)),
            Topic::Health => serde_json::to_vec(&self.health(cx.now)),
            Topic::Chunk(hash) if self.lookup(hash) == Presence::Loading => {
                return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
            }
            Topic::Chunk(hash) => serde_json::to_vec(&(self.lookup(hash) == Presence::Held)),
            Topic::Replicas { kind, after } => {
                let plane = self.data_plane.as_ref().filter(|it| it.store.me().is_some());
                let Some(plane) = plane.filter(|it| crate::listing::may_answer(&it.store)) else {
                    return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
                };
                serde_json::to_vec(&crate::listing::page(plane, kind.as_deref(), after.as_ref()))
            }
            Topic::Copies(roles) => {
                let Some(plane) = self.data_plane.as_ref().filter(|it| it.store.me().is_some())
                else {
                    return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
                };
                serde_json::to_vec(&crate::listing::copies(plane, roles.iter()))
            }
            Topic::History(cursor) => {
                let Some(plane) = self.data_plane.as_ref().filter(|it| it.store.me().is_some())
                else {
                    return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
                };
                Ok(crate::listing::history(plane, self.build.clone(), cursor).encode())
            }
            Topic::Space => {
                serde_json::to_vec(&self.data_plane.as_ref().and_then(|it| it.store.holdings()))
            }
            Topic::Lent(takedowns) => {
                let store = self.data_plane.as_ref().map(|it| &it.store);
                let Some(lent) = store.and_then(|it| it.replicas.lent(&it.view, *takedowns)) else {
                    return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
                };
                serde_json::to_vec(&lent)
            }
            Topic::Directive(_) => unreachable!("it is carried out before it is reported"),
            Topic::Stamp => serde_json::to_vec(&self.membership.stamp(cx.now)),
            Topic::Slow => serde_json::to_vec(&self.slow.list(cx.now)),
            Topic::Mishaps => {
                let Some(store) = self.data_plane.as_ref().map(|it| &it.store) else {
                    return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
                };
                let process = self.membership.stamp(cx.now).clock;
                // Peers may take chunks and be lost between two questions, which only the view shows.
                let view = (store.view.placement_digest(), store.view.takedowns());
                serde_json::to_vec(&(process, store.chunks.store().mishaps(), view))
            }
            Topic::Clock => serde_json::to_vec(&cx.wall_ms),
            Topic::Roles(roles) => {
                let roles = roles.iter().take(Topic::MAX_ROLES).map(|role| self.explain_role(role));
                serde_json::to_vec(&roles.collect::<Vec<_>>())
            }
        };
        send_report(cx, caller, json.unwrap_or_default());
    }

    fn status(&self, now: Time) -> Status {
        let (identity, membership) = (&self.identity, &self.membership);
        let reach = self.paths.reach();
        let relays = membership.view().map(|view| names(view, reach.relays)).unwrap_or_default();
        let mut status = Status {
            id: identity.name.clone(),
            site: identity.site.clone(),
            build: self.build.clone(),
            accepts_old_tokens: self.accepts_old_tokens,
            majority: membership.has_majority(now),
            detours: self.paths.detours(now),
            address: Some(identity.address),
            listed_at: membership.listed_at(),
            other_histories: membership.strangers(now),
            halted: self.halted(),
            peers_moved: membership
                .view()
                .map(|view| names(view, membership.moved().map(|it| it.0).collect()))
                .unwrap_or_default(),
            behind_nat: reach.is_behind_nat,
            relays,
            peers_behind_nat: reach.peers_behind_nat,
            gap_ms: self.ingress_pacer.send_interval(Duration::ZERO).as_millis() as u32,
            shedding_percent: (u32::from(self.admission.shed_below()) * 100).div_ceil(1 << 16),
            counters: self.counters,
            not_ready_because: Some(
                if membership.has_read_folder() { AWAITS_VIEW } else { NO_MAJORITY }.into(),
            ),
            ..Status::default()
        };
        let Some(data_plane) = &self.data_plane else { return status };
        let (store, view) = (&data_plane.store, &data_plane.store.view);
        (status.view, status.placement_digest) = (view.version(), view.placement_digest());
        status.admitted = store.me().is_some();
        (status.peers, status.peers_up) = (view.roster_len(), view.up_count());
        status.redundant = view.is_redundant();
        status.view_waits_for = names(view, membership.waiting_for(now));
        status.peers_elsewhere = names(view, membership.waiting_strays(now));
        (status.roles_acting, status.roles_activating) = data_plane.owners.counts();
        status.methods = data_plane.owners.tallies();
        (status.cache, status.counters.cache) =
            (data_plane.home.status(), data_plane.home.counters);
        (status.role_replicas, status.chunks) = (store.replicas.count(), store.chunks.stats());
        status.role_memory_bytes = store.role_memory();
        status.role_memory_budget = store.role_budget();
        status.index_memory_bytes = store.chunks.store().index_memory();
        status.index_memory_budget = store.index_budget().for_new;
        let (counts, mut waiting) = (&mut status.slots, Vec::new());
        for (id, slot) in store.slots.iter() {
            match slot.trust_level {
                TrustLevel::Trusted => counts.trusted += 1,
                TrustLevel::Doubted => counts.doubted += 1,
                TrustLevel::Blank => counts.blank += 1,
            }
            counts.filling += usize::from(!store.chunks.is_filled(id));
            counts.moving += usize::from(slot.config.next.is_some());
            counts.incomplete += usize::from(!slot.config.missing.is_empty());
            let lacks_holders =
                !slot.config.missing.is_empty() || !store.chunks.waits_for(id).is_empty();
            if !slot.is_wholly_trusted() || lacks_holders {
                waiting.push(id);
            }
        }
        counts.refilling = data_plane.health.backlog.count(store);
        let (disk, cause) = (store.disk_health(), health::disk_cause(now, store));
        status.disk = DiskStatus {
            free_bytes: disk.free,
            room_bytes: disk.room(),
            total_bytes: disk.total,
            full: cause == Some(Cause::DiskFull),
            failing: cause == Some(Cause::DiskFailing),
        };
        status.not_ready_because = (membership.wait_as_stray())
            .or_else(|| membership.is_held_back().then(|| AWAITS_FOLDER.into()))
            .map(|why| format!("the peer is not admitted, because {why}"))
            .or_else(|| status.halted.as_ref().map(|_| selvedge_types::request::HALTED.into()))
            .or_else(|| why_not_ready(data_plane, &status));
        status.ready = status.not_ready_because.is_none();
        waiting.sort_unstable();
        let describe = |slot| WaitingSlot { slot, waits_for: waits_for(data_plane, slot) };
        status.waiting = waiting.into_iter().take(LISTED_SLOTS).map(describe).collect();
        status
    }

    fn health(&self, now: Time) -> Verdict {
        let Some(data_plane) = &self.data_plane else { return Verdict::unknown() };
        // A halted peer's proof lasts for a few seconds, in which it serves nothing.
        let has_majority = self.membership.has_majority(now) && self.halted().is_none();
        data_plane.health.verdict(now, &data_plane.store, has_majority)
    }

    fn explain_role(&self, role: &RoleId) -> RoleStatus {
        let Some(data_plane) = &self.data_plane else { return RoleStatus::default() };
        let (store, acting) = (&data_plane.store, data_plane.owners.acting(role));
        let slot = store.slot_of(role);
        RoleStatus {
            slot,
            trust_level: store.slots.get(slot).map(|held| held.trust_level),
            waits_for: waits_for(data_plane, slot),
            acting: acting.map(|(generation, _)| generation),
            committed: acting.map(|(_, index)| index),
            sealed: store.replicas.seal_of(role),
            last: store.replicas.last_of(role),
            state_bytes: store.replicas.get(role).map_or(0, |replica| replica.log.state_bytes()),
        }
    }

    fn lookup(&self, hash: &Hash) -> Presence {
        self.data_plane.as_ref().map_or(Presence::Loading, |it| it.store.chunks.lookup(hash))
    }
}

pub(crate) fn send_report(cx: &mut Cx, caller: Caller, json: Vec<u8>) {
    let answer = Answer { op: caller.op, epoch: ViewVersion(0), response: Response::Report };
    cx.send_with(caller.to, Lane::Data, &answer, json.into());
}

fn why_not_ready(data_plane: &DataPlane, status: &Status) -> Option<String> {
    let (store, refilling) = (&data_plane.store, status.slots.refilling);
    // A slot that is only moving here may wait for other peers, and nothing asks this one for it.
    let is_untrusted = |(_, slot): (_, &Slot)| {
        slot.trust_level != TrustLevel::Trusted
            && store.me().is_some_and(|me| slot.config.holders.contains(&me))
    };
    Some(match &store.disk_health().state {
        DiskState::Failing(cause) if status.disk.failing => {
            format!("the peer's disk is failing: {cause}")
        }
        _ if status.disk.full => "the peer's disk is full".into(),
        _ if data_plane.stall.is_stalled() => "the peer's disk has stalled".into(),
        _ if !status.majority => NO_MAJORITY.into(),
        _ if data_plane.owners.lacks_memory_for_declared() => {
            "declared roles wait for memory; lower their count, add peers, or raise --memory-mib"
                .into()
        }
        _ if refilling > 0 => format!("the peer is still catching up on {refilling} slots"),
        _ if store.slots.iter().any(is_untrusted)
            || !store.me().is_some_and(|me| store.view.is_up(me))
            || data_plane.owners.is_starting_declared() =>
        {
            "the peer is still catching up".into()
        }
        _ => return None,
    })
}

fn waits_for(data_plane: &DataPlane, slot: SlotId) -> Vec<SmolStr> {
    let store = &data_plane.store;
    let mut peers = store.view.slot(slot).missing.to_vec();
    if store.wholly_trusted_slot(slot).is_none() {
        peers.extend(data_plane.anti_entropy.waiting_for(store, slot));
    }
    let unnamed: Vec<_> =
        store.chunks.waits_for(slot).into_iter().filter(|peer| !peers.contains(peer)).collect();
    peers.extend(unnamed);
    names(&store.view, peers)
}

fn names(view: &View, peers: Vec<PeerId>) -> Vec<SmolStr> {
    peers.into_iter().filter_map(|peer| Some(view.member(peer)?.name.clone())).collect()
}
