//! The peer's data plane: routes inputs among the local store and the machines that work on it.

use crate::Tuning;
use crate::disk_report::DiskReport;
use crate::lookups::{Lookups, Waiting};
use crate::stall::Stall;
use alloc::string::String;
use alloc::{sync::Arc, vec::Vec};
use selvedge_chunks::Notice;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{Admitted, LocalStore, Pinned};
use selvedge_holder::replication::{
    self, EarlySeals, Exports, Inquiry, OwnerClaim, Pulls, ReplicationMessage, SlowReads, Step,
};
use selvedge_holder::upcalls::{QuorumCheck, Upcalls};
use selvedge_net::Remotes;
use selvedge_owner::{OwnerCx, Owners, Report, Reported, Resource, Work};
use selvedge_repair::anti_entropy::{self, AntiEntropy, AntiEntropyMessage, Sparing};
use selvedge_repair::handover::Handover;
use selvedge_repair::health::{Health, HealthMessage};
use selvedge_repair::pace::Pace;
use selvedge_role::Registry;
use selvedge_serve::deletion::Deletion;
use selvedge_serve::home::{Home, Reader};
use selvedge_serve::parts::Uploads;
use selvedge_serve::serving::{Put, Serving};

use selvedge_types::net::Lane;
use selvedge_types::operation::{Done, Failure, Outcome, RoleError};
use selvedge_types::request::{Refusal, RequestKind, Response, WritePart};
use selvedge_types::{Bytes, Cx, Hash, OpId, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::{Member, MemberRequest, View};

pub struct DataPlane {
    pub store: LocalStore,
    pub anti_entropy: AntiEntropy,
    pub sparing: Sparing,
    pub owners: Owners,
    pub health: Health,
    pub home: Home,
    pub upcalls: Upcalls,
    /// The peer refreshes it before each input.
    pub quorum_check: QuorumCheck,
    handover: Handover,
    pace: Pace,
    pulls: Pulls,
    exports: Exports,
    early_seals: EarlySeals,
    slow_reads: SlowReads,
    serving: Serving,
    lookups: Lookups,
    pub uploads: Uploads,
    pub stall: Stall,
    deletion: Deletion,
    disk_report: DiskReport,
}

impl DataPlane {
    pub fn open(cx: &mut Cx, view: Arc<View>, registry: Registry, tuning: &Tuning) -> DataPlane {
        let (mut deletion, mut home) = (Deletion::default(), Home::open(cx));
        deletion.tell_cache(cx, &view, &mut home);
        DataPlane {
            deletion,
            store: LocalStore::open(
                cx,
                view,
                tuning.data_plane,
                tuning.journal.clone(),
                tuning.chunks.clone(),
            ),
            anti_entropy: AntiEntropy::new(),
            sparing: Sparing::default(),
            owners: Owners::new(registry),
            health: Health::new(cx.now),
            home,
            upcalls: Upcalls::default(),
            quorum_check: QuorumCheck::default(),
            handover: Handover::default(),
            pace: Pace::default(),
            pulls: Pulls::new(),
            exports: Exports::default(),
            early_seals: EarlySeals::default(),
            slow_reads: SlowReads::default(),
            serving: Serving::default(),
            lookups: Lookups::default(),
            uploads: Uploads::default(),
            stall: Stall::default(),
            disk_report: DiskReport::default(),
        }
    }

    /// Apart from `tick`, since the model of the slot protocol has no use for it.
    pub fn tick_health(&mut self, cx: &mut Cx, remotes: &Remotes) {
        let DataPlane { health, store, pulls, anti_entropy, handover, owners, upcalls, .. } = self;
        let repairs = (&*anti_entropy, &*handover);
        let of_roles = |store: &LocalStore| (owners.refused_effects(), owners.blocked_roles(store));
        health.tick(cx, store, (pulls, remotes), repairs, of_roles, upcalls);
        for chunk in self.health.receipts.take_complete() {
            self.anti_entropy.on_receipts(&self.store, chunk);
        }
    }

    fn owners(&mut self) -> (&mut Owners, OwnerCx<'_>) {
        let DataPlane { owners, store, pulls, exports, upcalls, quorum_check, .. } = self;
        (owners, OwnerCx { store, pulls, exports, upcalls, quorum_check: *quorum_check })
    }

    /// Takes up the peer's slots.
    pub fn admit(&mut self, cx: &mut Cx, me: PeerId, admitted: Admitted) {
        let is_first = admitted.is_first();
        let entered = self.store.admit(cx, me, admitted);
        self.health.backlog.on_epoch(&self.store, &entered, !is_first);
        self.enter(cx, &entered, false);
        self.review_roles(cx, false);
        if is_first {
            self.anti_entropy.begin_initial_rounds(cx, &self.store);
        } else {
            self.anti_entropy.audit_now(cx);
        }
    }

    pub fn on_view(&mut self, cx: &mut Cx, view: Arc<View>, skipped: bool) {
        self.deletion.tell_cache(cx, &view, &mut self.home);
        let previous = self.store.replace_view(view);
        let Some(me) = self.store.me() else {
            return self.store.chunks.on_view(cx, self.store.view.clone(), None);
        };
        let entered = self.store.follow(cx, me, skipped);
        let could_write = previous.member(me).is_some_and(Member::can_write);
        let was_away = self.store.view.member(me).is_some_and(|member| {
            member.since > previous.version() || member.can_write() && !could_write
        });
        self.health.backlog.on_epoch(&self.store, &entered, was_away);
        self.enter(cx, &entered, skipped);
        let pace = self.pace.on_view(cx.now, &self.store, previous.version(), &entered);
        self.upcalls.member_requests.extend(pace);
        if !skipped && previous.placement_digest() == self.store.view.placement_digest() {
            let (owners, mut ocx) = self.owners();
            owners.on_same_placement(cx, &mut ocx);
        } else {
            self.review_roles(cx, skipped);
            replication::greet_heirs(cx, &mut self.store, &mut self.pulls, &previous, &entered);
        }
        if !previous.is_up(me) {
            self.health.receipts.on_return();
        }
        if skipped || !previous.is_up(me) {
            self.anti_entropy.audit_now(cx);
        }
    }

    fn enter(&mut self, cx: &mut Cx, slots: &[SlotId], skipped: bool) {
        self.store.chunks.on_view(cx, self.store.view.clone(), self.store.me());
        self.handover.on_view(cx, &mut self.store);
        if self.store.me().is_some_and(|me| !self.store.view.reflects(me, &MemberRequest::Runs)) {
            self.upcalls.member_requests.push(MemberRequest::Runs);
        }
        if self.store.me().is_some() && self.deletion.tell_store(cx, &mut self.store) {
            self.anti_entropy.compare_all(cx, &self.store);
        }
        self.deletion.enter(&mut self.store, slots);
        self.early_seals.on_view(&self.store, slots);
        self.anti_entropy.on_view(cx, &mut self.store, &mut self.upcalls, slots, skipped);
        self.anti_entropy.take_trusted();
    }

    fn review_roles(&mut self, cx: &mut Cx, skipped: bool) {
        let (owners, mut ocx) = self.owners();
        owners.on_view(cx, &mut ocx, skipped);
    }

    pub fn on_request(&mut self, cx: &mut Cx, caller: Caller, kind: RequestKind, body: Bytes) {
        self.store.chunks.strain_mut().on_request(cx.now);
        let (RequestKind::Get(hash) | RequestKind::Confirm(hash) | RequestKind::Put { hash, .. }) =
            kind
        else {
            return self.serve(cx, caller, kind, body);
        };
        if self.store.chunks.store().is_loaded(&hash) || cx.bug("holder-denies-loading") {
            return self.serve(cx, caller, kind, body);
        }
        match self.serving.begin_lookup(cx.now, self.lookups.is_full()) {
            Ok(place) => {
                self.look_up(cx, &[hash], Waiting::Request(caller, kind.into(), place, body))
            }
            Err(refusal) => caller.refuse(cx, ViewVersion(0), refusal),
        }
    }

    fn look_up(&mut self, cx: &mut Cx, names: &[Hash], waiting: Waiting) {
        let at_once = self.lookups.hold(cx, &mut self.store.chunks, names, waiting);
        self.resume(cx, at_once);
    }

    fn resume(&mut self, cx: &mut Cx, waiting: Option<Waiting>) {
        let DataPlane { store, pulls, upcalls, .. } = self;
        match waiting {
            Some(Waiting::Request(caller, kind, place, body)) => {
                self.serving.end_lookup(cx.now, place);
                self.serve(cx, caller, *kind, body);
            }
            _ if store.me().is_none() => {}
            Some(Waiting::Offers(from, offers)) => {
                self.handover.on_message(cx, store, (pulls, upcalls), from, offers);
            }
            Some(Waiting::Health(from, message)) => self.take_health(cx, from, message),
            None => {}
        }
    }

    pub fn on_health(&mut self, cx: &mut Cx, from: PeerId, message: HealthMessage) {
        self.look_up(cx, &message.asked_chunks(), Waiting::Health(from, message));
    }

    fn take_health(&mut self, cx: &mut Cx, peer: PeerId, message: HealthMessage) {
        for slot in message.missed_logs(&self.store) {
            self.anti_entropy.audit_later(cx, &self.store, slot);
        }
        // These bugs show only while a copy stays missing, so they turn this off too.
        if !cx.bug("health-trusts-third-copy") && !cx.bug("levelling-assumes-receipts") {
            for slot in message.missed_chunks(&self.store) {
                self.anti_entropy.on_missed(cx, slot);
            }
        }
        self.health.on_message(cx, &mut self.store, peer, message);
    }

    /// A chunk that is still loading is refused.
    fn serve(&mut self, cx: &mut Cx, caller: Caller, kind: RequestKind, body: Bytes) {
        let DataPlane { store, serving, home, upcalls, quorum_check, deletion, .. } = self;
        if let Some(Err(refusal)) =
            kind.chunk().map(|(hash, pin)| store.view.check_not_deleted(hash, pin))
        {
            return caller.refuse(cx, ViewVersion(0), refusal);
        }
        let needs_two_disks = match &kind {
            RequestKind::Put { hash, .. } | RequestKind::TakeDown(hash) => {
                Some(hash.slot(store.view.slot_count()))
            }
            // A poll would take the one disk's last record for committed.
            RequestKind::Call { invocation, .. } | RequestKind::QueryReplica { invocation, .. } => {
                Some(store.slot_of(&invocation.role))
            }
            _ => None,
        };
        if let Some(slot) = needs_two_disks.filter(|&slot| store.holds_alone(cx, slot)) {
            return caller.refuse(cx, store.epoch(slot), Refusal::CatchingUp);
        }
        let (hash, result) = match kind {
            RequestKind::Get(hash) | RequestKind::Confirm(hash)
                if let Err(refusal) = deletion.check_read(cx, store, &hash) =>
            {
                (hash, Err(refusal))
            }
            RequestKind::Get(hash) => {
                (hash, serving.get(cx, store, *quorum_check, caller, hash, Response::Absent))
            }
            // The peer holds this back until its view is confirmed.
            RequestKind::Confirm(hash) => {
                (hash, serving.get(cx, store, *quorum_check, caller, hash, Response::StillAbsent))
            }
            RequestKind::GetCached { hash, homes, may_fetch } => {
                let reader = Reader::new(cx, &store.view, caller, homes, may_fetch);
                return home.get(cx, upcalls, reader, hash);
            }
            RequestKind::AwaitCached(hash) => return home.on_awaited(cx, caller, hash),
            RequestKind::TakeDown(hash) => (hash, serving.take_down(cx, store, caller, hash)),
            RequestKind::Put { hash, pin, fence, has_body, unpaid } => {
                let put = Put { hash, pin, fence, body: has_body.then_some(body), unpaid };
                (hash, serving.put(cx, store, caller, put))
            }
            RequestKind::Rotten(hash) => {
                home.on_rotten(&hash);
                return store.chunks.recheck(cx, hash);
            }
            RequestKind::Witness(role) => {
                let response = replication::witness(cx, store, &role);
                return caller.answer(cx, store.epoch(store.slot_of(&role)), response);
            }
            RequestKind::Progress { role, ahead } => {
                return self.on_inquiry(cx, Inquiry { caller, role: &role, query: None, ahead });
            }
            RequestKind::QueryReplica { invocation, ahead } => {
                let (role, query) = (&invocation.role, Some(&invocation));
                return self.on_inquiry(cx, Inquiry { caller, role, query, ahead });
            }
            RequestKind::Call { invocation, id, round_trips } => {
                return self.on_work(cx, caller, Work { invocation, id: Some(id), round_trips });
            }
            RequestKind::Query { invocation, round_trips } => {
                return self.on_work(cx, caller, Work { invocation, id: None, round_trips });
            }
            RequestKind::Order(_)
            | RequestKind::SetAside(_)
            | RequestKind::Gather { .. }
            | RequestKind::Batch { .. }
            | RequestKind::Ping
            | RequestKind::ConfirmView
            | RequestKind::Inspect(_) => {
                return;
            }
        };
        if let Err(refusal) = result {
            let slot = hash.slot(store.view.slot_count());
            self.anti_entropy.hurry(cx, store, slot);
            caller.refuse(cx, store.epoch(slot), refusal);
        }
    }

    fn on_inquiry(&mut self, cx: &mut Cx, inquiry: Inquiry) {
        let DataPlane { store, pulls, slow_reads, owners, quorum_check, .. } = self;
        replication::on_inquiry(
            cx,
            store,
            pulls,
            slow_reads,
            owners.registry(),
            *quorum_check,
            inquiry,
        );
    }

    /// Takes a part of the chunk that `kind` stores.
    pub fn on_part(
        &mut self,
        cx: &mut Cx,
        caller: Caller,
        kind: RequestKind,
        part: WritePart,
        body: Bytes,
    ) {
        let RequestKind::Put { hash, pin, ref fence, .. } = kind else { return };
        match self.uploads.on_part(cx, caller, hash, part, &body) {
            Ok(None) => {}
            Ok(Some(chunk)) if part.spread && fence.is_none() => {
                let writer = self.store.view.peer_at(caller.to);
                self.uploads.spread(&mut self.upcalls, caller, writer, chunk, pin);
            }
            Ok(Some(chunk)) => self.on_request(cx, caller, kind, chunk),
            Err(refusal) => caller.refuse(cx, self.store.view.version(), refusal),
        }
    }

    fn on_work(&mut self, cx: &mut Cx, caller: Caller, work: Work) {
        let slot = self.store.slot_of(&work.invocation.role);
        self.anti_entropy.hurry(cx, &mut self.store, slot);
        let (owners, mut ocx) = self.owners();
        owners.on_request(cx, &mut ocx, caller, work);
    }

    pub fn on_replication(&mut self, cx: &mut Cx, from: PeerId, message: ReplicationMessage) {
        let ReplicationMessage { role, epoch, step } = message;
        let DataPlane { store, pulls, exports, .. } = self;
        let claim = OwnerClaim { owner: from, role: &role, epoch };
        let lacks = match step {
            Step::State { has_memory: false, .. } => Some(Resource::Memory),
            Step::Full { .. } => Some(Resource::Disk),
            _ => None,
        };
        let is_crowded = matches!(step, Step::Crowded { .. });
        let stored = match step {
            Step::Seal(generation) => {
                self.anti_entropy.hurry(cx, store, store.slot_of(&role));
                self.early_seals.note(store, &claim, generation);
                return replication::on_append(cx, store, pulls, claim, generation, None);
            }
            Step::Append { generation, after, records } => {
                let log = Some((after, records));
                replication::on_append(cx, store, pulls, claim, generation, log);
                // An owner that is on its way out may leave work that the next does not know of.
                if store.replicas.working().contains(&role) && store.view.owner(&role) != Some(from)
                {
                    let (owners, mut ocx) = self.owners();
                    owners.wake(cx, &mut ocx, &role);
                }
                return;
            }
            Step::DirectReply(direct_reply) => {
                return replication::on_direct_reply(cx, store, claim, direct_reply);
            }
            Step::Fetch(fetch) => return exports.on_fetch(cx, store, from, role, fetch),
            Step::Slice(slice) => return pulls.on_slice(cx, store, from, &role, slice),
            Step::State { seal, last, .. }
            | Step::Crowded { seal, last }
            | Step::Full { seal, last } => {
                self.health.receipts.on_state(from, &role, last);
                Some((seal, last))
            }
            Step::NotReady => None,
            Step::AskRoom => {
                let step = Step::Room(store.memory_for_results());
                return store.send(cx, from, Lane::Data, &ReplicationMessage { role, epoch, step });
            }
            Step::Room(room) => return self.owners.on_room(cx.now, from, room),
        };
        let (owners, mut ocx) = self.owners();
        owners.on_state(cx, &mut ocx, &role, Report { from, epoch, stored, lacks, is_crowded });
    }

    pub fn on_anti_entropy(&mut self, cx: &mut Cx, from: PeerId, message: AntiEntropyMessage) {
        let DataPlane { store, pulls, upcalls, .. } = self;
        if let AntiEntropyMessage::Offers(offers) = &message {
            let names = Vec::from_iter(offers.iter().flat_map(|offer| offer.chunks()));
            self.look_up(cx, &names, Waiting::Offers(from, message));
        } else if let Some(other) =
            self.handover.on_message(cx, store, (pulls, upcalls), from, message)
        {
            self.anti_entropy.on_message(cx, store, pulls, from, other);
        }
    }

    /// Takes a message that came before the store was open, unless it must wait for that.
    pub fn on_early_anti_entropy(
        &mut self,
        cx: &mut Cx,
        (me, from): (PeerId, PeerId),
        message: AntiEntropyMessage,
    ) -> bool {
        match message {
            AntiEntropyMessage::Spares { admitted, view, whole_in } => {
                self.sparing.on_answer(&self.store, (me, from), admitted, (view, whole_in))
            }
            _ if self.store.view.member(me).is_some_and(|member| member.lost) => {
                anti_entropy::disclaim(cx, &self.store, from, message)
            }
            _ => return false,
        }
        true
    }

    pub fn on_runaway(&mut self, cx: &mut Cx, runaway: Reported) {
        let (owners, mut ocx) = self.owners();
        owners.on_runaway(cx, &mut ocx, runaway);
    }

    pub fn on_durable(&mut self, cx: &mut Cx) {
        let (owners, mut ocx) = self.owners();
        owners.on_durable(cx, &mut ocx);
    }

    /// Goes on with what waited for deleted roles to be read, and says whether any have been.
    pub fn on_fetched(&mut self, cx: &mut Cx) -> bool {
        let slots = self.store.replicas.take_fetched();
        let is_admitted = self.store.me().is_some();
        for &slot in slots.iter().filter(|_| is_admitted) {
            self.anti_entropy.on_fetched(cx, &mut self.store, &mut self.pulls, slot);
            let (owners, mut ocx) = self.owners();
            owners.on_fetched(cx, &mut ocx, slot);
        }
        self.store.is_open() && !slots.is_empty()
    }

    pub fn on_proof(&mut self, cx: &mut Cx) {
        let (owners, mut ocx) = self.owners();
        owners.on_proof(cx, &mut ocx);
    }

    /// A fellow holder may have come within reach.
    pub fn on_detour(&mut self, cx: &mut Cx) {
        let (owners, mut ocx) = self.owners();
        owners.resend(cx, &mut ocx);
    }

    /// One of the peer's own operations ended, other than a fetch for the cache.
    pub fn on_outcome(&mut self, cx: &mut Cx, op: OpId, outcome: Outcome) {
        if self.uploads.on_outcome(cx, op) {
            return;
        } else if self.owners.is_of_audit(op) {
            let (owners, mut ocx) = self.owners();
            return owners.on_audited(cx, &mut ocx, op, outcome);
        }
        let result = match outcome {
            Ok(Done::Reply { result, .. }) => Some(result),
            Ok(Done::Chunk(bytes)) => Some(Ok(bytes)),
            Ok(Done::Stored(hash)) => Some(Ok(Bytes::copy_from_slice(&hash.0))),
            Ok(Done::Pinned(pin)) => Some(Ok(Bytes::copy_from_slice(&pin.0.to_le_bytes()))),
            Ok(Done::Ordered) => Some(Ok(Bytes::new())),
            Err(Failure::Gone(cause)) => Some(Err(RoleError::Rejected(cause))),
            Err(Failure::Invalid(cause)) if self.owners.is_about_chunks(op) => {
                Some(Err(RoleError::Rejected(cause)))
            }
            Ok(Done::Absent) => {
                Some(Err(RoleError::Rejected(selvedge_role::Effect::NO_SUCH_CHUNK.into())))
            }
            Err(Failure::TooLarge(cause)) => Some(Err(RoleError::TooLarge(cause))),
            Err(Failure::Fenced(least)) => {
                let (owners, mut ocx) = self.owners();
                return owners.on_fenced(cx, &mut ocx, op, least);
            }
            // A kind that nobody runs may be one that a rolling upgrade has yet to bring.
            Err(failure) => {
                let (owners, mut ocx) = self.owners();
                return owners.on_failure(cx, &mut ocx, op, &failure);
            }
            Ok(Done::Report(_)) => None,
        };
        let (owners, mut ocx) = self.owners();
        owners.on_effect(cx, &mut ocx, op, result);
    }

    /// An outside resource answered an effect.
    pub fn on_outside(&mut self, cx: &mut Cx, op: OpId, answer: Result<Bytes, String>) {
        let (owners, mut ocx) = self.owners();
        owners.on_outside(cx, &mut ocx, op, answer);
    }

    /// Passes notices between the machines, and says whether there were any.
    pub fn pump(&mut self, cx: &mut Cx) -> bool {
        let mut any = false;
        while let Some(notice) = self.store.chunks.poll() {
            any = true;
            self.on_chunks(cx, notice);
        }
        while let Some((role, source)) = self.pulls.poll() {
            any = true;
            if self.store.view.owner(&role) == Some(source) {
                replication::report(cx, &mut self.store, source, &role);
            }
            let slot = self.store.slot_of(&role);
            self.anti_entropy.review(cx, &mut self.store, slot);
            let (owners, mut ocx) = self.owners();
            owners.wake(cx, &mut ocx, &role);
        }
        for slot in self.anti_entropy.take_compared() {
            self.health.backlog.on_compared(&self.store, slot);
        }
        for slot in self.anti_entropy.take_trusted() {
            self.store.on_caught_up();
            self.early_seals.take(cx, &mut self.store, &mut self.pulls, slot);
            let (owners, mut ocx) = self.owners();
            owners.wake_slot(cx, &mut ocx, slot);
        }
        any
    }

    pub fn on_chunks(&mut self, cx: &mut Cx, notice: Notice) {
        let DataPlane { store, serving, anti_entropy, .. } = self;
        match notice {
            Notice::Opened { damaged } => store.on_chunks_opened(damaged),
            Notice::Read { ticket, bytes } => serving.on_read(cx, store, ticket, bytes),
            Notice::Stored { ticket, ok } => {
                if let Some((hash, pin)) = serving.on_stored(cx, store, ticket, ok) {
                    anti_entropy.on_stored(cx, store, Pinned { hash, pin });
                    self.health.receipts.on_stored(Pinned { hash, pin });
                }
            }
            Notice::Loaded { ticket } => {
                let waiting = self.lookups.take(ticket);
                self.resume(cx, waiting);
            }
            Notice::LostNames => {
                let slots = store.on_lost_names(cx);
                anti_entropy.on_view(cx, store, &mut self.upcalls, &slots, true);
            }
            Notice::Learned { ticket, ok } => anti_entropy.on_learned(cx, store, ticket, ok),
            Notice::Unlisted { ticket } => anti_entropy.on_unlisted(ticket),
            Notice::Orphaned(slot, epoch) => {
                self.upcalls.member_requests.push(MemberRequest::Renew { slot, epoch })
            }
            Notice::Leftover(slot) if store.slots.get(slot).is_none() => {
                self.handover.begin(cx, store, slot)
            }
            Notice::Leftover(_) => {}
            Notice::Sightings(sightings) => {
                self.upcalls.member_requests.push(MemberRequest::Sightings(sightings))
            }
            Notice::Filled(slot) => {
                anti_entropy.on_filled(cx, store, slot);
                store.on_filled(slot);
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Cx, remotes: &Remotes) {
        let (owners, mut ocx) = self.owners();
        owners.flush(cx, &mut ocx);
        for slot in self.upcalls.audits.drain(..) {
            self.anti_entropy.audit_later(cx, &self.store, slot);
        }
        self.pulls.flush(cx, &self.store);
        let is_recovering = || !self.quorum_check.majority || self.owners.counts().1 > 0;
        self.anti_entropy.take_turns(cx, &mut self.store, remotes, is_recovering);
        self.anti_entropy.flush(cx, &self.store, &mut self.upcalls);
        self.handover.flush(cx, &mut self.store, &mut self.upcalls);
        self.store.set_cache_usage(self.home.usage());
        self.deletion.flush(cx, &mut self.store);
        self.upcalls.member_requests.extend(self.deletion.recall(cx, &self.store));
        self.store.flush(cx);
        let DataPlane { store, owners, pulls, health, .. } = self;
        store.shelve(cx, |it| {
            owners.is_active(it) || pulls.awaits(it) || health.receipts.awaits(it)
        });
        self.home.flush(cx, self.store.tuning.cache_bytes, self.store.disk_health());
        while let Some(slot) = self.pulls.without_memory.pop_first() {
            let request = self.disk_report.on_no_memory(cx.now, &self.store, slot);
            self.upcalls.member_requests.extend(request);
        }
        self.upcalls.member_requests.extend(self.disk_report.look(cx.now, &self.store));
        let (since, limit) = (self.store.stalled_since(), self.store.tuning.stall_limit);
        if let Some(stalled) = self.stall.look(cx.now, since, limit) {
            cx.mark("disk-stalls");
            self.upcalls.member_requests.push(MemberRequest::Stalled(stalled));
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, remotes: &Remotes) {
        self.store.tick(cx);
        self.pulls.tick(cx, &self.store);
        self.exports.tick(cx, &mut self.store);
        for (caller, query) in self.slow_reads.tick(cx, &mut self.store) {
            if self.store.replicas.fetch(&query.role) {
                self.serve(
                    cx,
                    caller,
                    RequestKind::QueryReplica { invocation: query, ahead: None },
                    Bytes::new(),
                );
            }
        }
        self.anti_entropy.tick(cx, &mut self.store, &mut self.pulls, &mut self.upcalls, remotes);
        let (owners, mut ocx) = self.owners();
        owners.tick(cx, &mut ocx);
    }

    /// When any machine but the owners is due for a tick.
    pub fn upkeep_deadline(&self) -> Time {
        let stall = self.stall.deadline(self.store.stalled_since(), self.store.tuning.stall_limit);
        let machines = self.pulls.deadline().min(self.anti_entropy.deadline());
        let machines = machines.min(self.handover.deadline()).min(self.slow_reads.deadline());
        machines.min(self.store.deadline()).min(stall).min(self.disk_report.deadline())
    }

    /// Gives up every role and slot, for an orderly stop.
    pub fn close(&mut self, cx: &mut Cx) {
        self.store.close(cx.now);
        self.enter(cx, &[], false);
        self.review_roles(cx, false);
    }
}
