//! The peer's data plane: routes inputs among the shelf and the machines that work on it.

use crate::Tuning;
use crate::deletion::Deletion;
use crate::disk_report::DiskReport;
use crate::health::{Health, Pinned};
use crate::home::{Home, Reader};
use crate::levelling::{Levelling, LevellingMessage};
use crate::owner::{Around, Owners, Report, Work};
use crate::parts::{Spread, Uploads};
use crate::replication::{self, Claim, Exports, Inquiry, Pulls, ReplicationMessage, Step};
use crate::serving::Serving;
use crate::shelf::{Admitted, Shelf};
use crate::stall::Stall;
use alloc::{sync::Arc, vec::Vec};
use selvedge_chunks::Notice;
use selvedge_role::Registry;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::operation::{Done, Failure, Operation, Outcome, RoleError, Runaway};
use selvedge_types::request::{Answer, ReadPart, Refusal, RequestKind, Response, WritePart};
use selvedge_types::{Bytes, Cx, OpId, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::{MemberRequest, View};

/// Operations from this number up are the peer's own.
pub const FIRST_OWN_OP: u64 = 1 << 63;

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub to: Endpoint,
    pub op: OpId,
    /// The part of a chunk that it wants, and when it asked.
    pub part: Option<(ReadPart, Time)>,
}

impl Caller {
    pub fn new(to: Endpoint, op: OpId) -> Caller {
        Caller { to, op, part: None }
    }

    pub fn answer(self, cx: &mut Cx, epoch: ViewVersion, response: Response) {
        cx.send(self.to, Lane::Data, &Answer { op: self.op, epoch, response });
    }

    pub fn refuse(self, cx: &mut Cx, epoch: ViewVersion, why: Refusal) {
        self.answer(cx, epoch, Response::Refused(why));
    }
}

/// What is known about reaching a majority of the fabric.
#[derive(Clone, Copy, Default)]
pub struct Contact {
    pub majority: bool,
    /// When the newest complete proof began.
    pub proven_since: Option<Time>,
}

/// What the data plane wants of membership and the router.
#[derive(Default)]
pub struct Asks {
    pub proof: bool,
    pub member_requests: Vec<MemberRequest>,
    /// Fellow holders whose silence blocks a role or a slot.
    pub unanswered: Vec<PeerId>,
    /// Slots in which a fellow holder may lack something that it needs soon.
    pub audits: Vec<SlotId>,
    pub operations: Vec<(OpId, Operation)>,
    pub spreads: Vec<Spread>,
    ops: u64,
}

impl Asks {
    pub fn new_op(&mut self) -> OpId {
        self.ops += 1;
        OpId(FIRST_OWN_OP + self.ops)
    }

    pub fn submit(&mut self, operation: Operation) -> OpId {
        let op = self.new_op();
        self.operations.push((op, operation));
        op
    }
}

pub struct Holding {
    pub shelf: Shelf,
    pub levelling: Levelling,
    pub owners: Owners,
    pub health: Health,
    pub home: Home,
    pub asks: Asks,
    /// The peer refreshes it before each input.
    pub contact: Contact,
    pulls: Pulls,
    exports: Exports,
    serving: Serving,
    pub uploads: Uploads,
    stall: Stall,
    deletion: Deletion,
    disk_report: DiskReport,
}

impl Holding {
    pub fn open(cx: &mut Cx, view: Arc<View>, registry: Registry, tuning: &Tuning) -> Holding {
        let (mut deletion, mut home) = (Deletion::default(), Home::open(cx));
        deletion.tell_cache(cx, &view, &mut home);
        Holding {
            deletion,
            shelf: Shelf::open(cx, view, tuning),
            levelling: Levelling::new(),
            owners: Owners::new(registry),
            health: Health::new(cx.now),
            home,
            asks: Asks::default(),
            contact: Contact::default(),
            pulls: Pulls::new(),
            exports: Exports::default(),
            serving: Serving::default(),
            uploads: Uploads::default(),
            stall: Stall::default(),
            disk_report: DiskReport::default(),
        }
    }

    /// Apart from `tick`, since the model of the slot protocol has no use for it.
    pub fn tick_health(&mut self, cx: &mut Cx) {
        self.health.tick(cx, &self.shelf, &self.pulls, &self.levelling, &mut self.asks);
        for chunk in self.health.receipts.take_complete() {
            self.levelling.on_receipts(&self.shelf, chunk);
        }
    }

    fn owners(&mut self) -> (&mut Owners, Around<'_>) {
        let Holding { owners, shelf, pulls, exports, asks, contact, .. } = self;
        (owners, Around { shelf, pulls, exports, asks, contact: *contact })
    }

    /// Takes up the peer's slots.
    pub fn admit(&mut self, cx: &mut Cx, me: PeerId, admitted: Admitted) {
        let is_first = admitted.is_first();
        let entered = self.shelf.admit(cx, me, admitted);
        self.health.backlog.on_epoch(&self.shelf, &entered, !is_first);
        self.enter(cx, &entered, false);
        if is_first {
            self.levelling.introduce(cx, &self.shelf);
        } else {
            self.levelling.audit_now(cx);
        }
    }

    pub fn on_view(&mut self, cx: &mut Cx, view: Arc<View>, skipped: bool) {
        self.deletion.tell_cache(cx, &view, &mut self.home);
        let previous = core::mem::replace(&mut self.shelf.view, view);
        let Some(me) = self.shelf.me else {
            return self.shelf.chunks.on_view(cx, self.shelf.view.clone(), None);
        };
        let entered = self.shelf.follow(cx, me, skipped);
        let was_away = self.shelf.view.member(me).is_some_and(|it| it.since > previous.version());
        self.health.backlog.on_epoch(&self.shelf, &entered, was_away);
        self.enter(cx, &entered, skipped);
        if skipped || !previous.is_up(me) {
            self.levelling.audit_now(cx);
        }
    }

    fn enter(&mut self, cx: &mut Cx, slots: &[SlotId], skipped: bool) {
        self.shelf.chunks.on_view(cx, self.shelf.view.clone(), self.shelf.me);
        if self.shelf.me.is_some() && self.deletion.tell_store(cx, &mut self.shelf) {
            self.levelling.compare_all(cx, &self.shelf);
        }
        self.levelling.on_view(cx, &mut self.shelf, &mut self.asks, (slots, skipped));
        self.levelling.take_trusted();
        let (owners, mut around) = self.owners();
        owners.on_view(cx, &mut around, skipped);
    }

    pub fn on_request(&mut self, cx: &mut Cx, caller: Caller, kind: RequestKind, body: Bytes) {
        let Holding { shelf, serving, home, asks, contact, deletion, .. } = self;
        if let Some(Err(refusal)) =
            kind.chunk().map(|(hash, pin)| shelf.view.check_not_deleted(hash, pin))
        {
            return caller.refuse(cx, ViewVersion(0), refusal);
        }
        let (hash, result) = match kind {
            RequestKind::Get(hash) | RequestKind::Confirm(hash)
                if let Err(refusal) = deletion.check_read(cx, shelf, &hash) =>
            {
                (hash, Err(refusal))
            }
            RequestKind::Get(hash) => {
                (hash, serving.get(cx, shelf, *contact, (caller, hash), Response::Absent))
            }
            // The peer holds this back until its view is confirmed.
            RequestKind::Confirm(hash) => {
                (hash, serving.get(cx, shelf, *contact, (caller, hash), Response::StillAbsent))
            }
            RequestKind::GetCached { hash, homes, may_fetch } => {
                return home.get(cx, asks, Reader { caller, homes, may_fetch }, hash);
            }
            RequestKind::AwaitCached(hash) => return home.on_awaited(cx, caller, hash),
            RequestKind::TakeDown(hash) => (hash, serving.take_down(cx, shelf, caller, hash)),
            RequestKind::Put { hash, pin, fence, has_body } => {
                (hash, serving.put(cx, shelf, (caller, hash, fence), pin, has_body.then_some(body)))
            }
            RequestKind::Rotten(hash) => {
                home.on_rotten(&hash);
                return shelf.chunks.recheck(cx, hash);
            }
            RequestKind::Witness(role) => {
                let response = replication::witness(cx, shelf, &role);
                return caller.answer(cx, shelf.epoch(shelf.slot_of(&role)), response);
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
            | RequestKind::Ping
            | RequestKind::Inspect(_) => {
                return;
            }
        };
        if let Err(refusal) = result {
            let slot = hash.slot(shelf.view.slot_count());
            self.levelling.hurry(cx, shelf, slot);
            caller.refuse(cx, shelf.epoch(slot), refusal);
        }
    }

    fn on_inquiry(&mut self, cx: &mut Cx, inquiry: Inquiry) {
        let Holding { shelf, pulls, owners, contact, .. } = self;
        replication::on_inquiry(cx, shelf, pulls, (owners.registry(), *contact), inquiry);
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
        match self.uploads.on_part(cx, (caller, hash), part, &body) {
            Ok(None) => {}
            Ok(Some(chunk)) if part.spread && fence.is_none() => {
                let writer = self.shelf.view.peer_at(caller.to);
                self.uploads.spread(&mut self.asks, caller, writer, chunk, pin);
            }
            Ok(Some(chunk)) => self.on_request(cx, caller, kind, chunk),
            Err(refusal) => caller.refuse(cx, self.shelf.view.version(), refusal),
        }
    }

    fn on_work(&mut self, cx: &mut Cx, caller: Caller, work: Work) {
        self.levelling.hurry(cx, &self.shelf, self.shelf.slot_of(&work.invocation.role));
        let (owners, mut around) = self.owners();
        owners.on_request(cx, &mut around, caller, work);
    }

    pub fn on_replication(&mut self, cx: &mut Cx, from: PeerId, message: ReplicationMessage) {
        let ReplicationMessage { role, epoch, step } = message;
        let Holding { shelf, pulls, exports, .. } = self;
        let claim = Claim { owner: from, role: &role, epoch };
        let (stored, has_memory) = match step {
            Step::Seal(generation) => {
                self.levelling.hurry(cx, shelf, shelf.slot_of(&role));
                return replication::on_append(cx, shelf, pulls, claim, generation, None);
            }
            Step::Append { generation, after, records } => {
                let log = Some((after, records));
                replication::on_append(cx, shelf, pulls, claim, generation, log);
                // An owner that is on its way out may leave work that the next does not know of.
                if shelf.replicas.working().contains(&role) && shelf.view.owner(&role) != Some(from)
                {
                    let (owners, mut around) = self.owners();
                    owners.wake(cx, &mut around, &role);
                }
                return;
            }
            Step::Handover(handover) => {
                return replication::on_handover(cx, shelf, claim, handover);
            }
            Step::Fetch(fetch) => return exports.on_fetch(cx, shelf, from, role, fetch),
            Step::Slice(slice) => return pulls.on_slice(cx, shelf, from, &role, slice),
            Step::State { seal, last, has_memory } => {
                self.health.receipts.on_state(from, &role, last);
                (Some((seal, last)), has_memory)
            }
            Step::NotReady => (None, true),
        };
        let (owners, mut around) = self.owners();
        owners.on_state(cx, &mut around, &role, Report { from, epoch, stored, has_memory });
    }

    pub fn on_levelling(&mut self, cx: &mut Cx, from: PeerId, message: LevellingMessage) {
        self.levelling.on_message(cx, &mut self.shelf, &mut self.pulls, from, message);
    }

    pub fn on_runaway(&mut self, cx: &mut Cx, runaway: Runaway) {
        let (owners, mut around) = self.owners();
        owners.on_runaway(cx, &mut around, runaway);
    }

    pub fn on_durable(&mut self, cx: &mut Cx) {
        let (owners, mut around) = self.owners();
        owners.on_durable(cx, &mut around);
    }

    pub fn on_proof(&mut self, cx: &mut Cx) {
        let (owners, mut around) = self.owners();
        owners.on_proof(cx, &mut around);
    }

    /// A fellow holder may have come within reach.
    pub fn on_detour(&mut self, cx: &mut Cx) {
        let (owners, mut around) = self.owners();
        owners.resend(cx, &mut around);
    }

    /// One of the peer's own operations ended.
    pub fn on_outcome(&mut self, cx: &mut Cx, op: OpId, outcome: Outcome) {
        if self.uploads.on_outcome(cx, op) {
            return;
        }
        let Some(outcome) = self.home.on_outcome(cx, op, outcome) else { return };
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
            Ok(Done::Absent) => Some(Err(RoleError::Rejected("there is no such chunk".into()))),
            Err(Failure::TooLarge(cause)) => Some(Err(RoleError::TooLarge(cause))),
            // A kind that nobody runs may be one that a rolling upgrade has yet to bring.
            Ok(Done::Report(_)) | Err(_) => None,
        };
        self.on_effect(cx, op, result);
    }

    pub fn on_effect(&mut self, cx: &mut Cx, op: OpId, result: Option<Result<Bytes, RoleError>>) {
        let (owners, mut around) = self.owners();
        owners.on_effect(cx, &mut around, op, result);
    }

    /// Passes notices between the machines, and says whether there were any.
    pub fn pump(&mut self, cx: &mut Cx) -> bool {
        let mut any = false;
        while let Some(notice) = self.shelf.chunks.poll() {
            any = true;
            self.on_chunks(cx, notice);
        }
        while let Some((role, source)) = self.pulls.poll() {
            any = true;
            if self.shelf.view.owner(&role) == Some(source) {
                replication::report(cx, &mut self.shelf, source, &role);
            }
            let slot = self.shelf.slot_of(&role);
            self.levelling.review(cx, &mut self.shelf, slot);
            let (owners, mut around) = self.owners();
            owners.wake(cx, &mut around, &role);
        }
        for slot in self.levelling.take_compared() {
            self.health.backlog.on_compared(&self.shelf, slot);
        }
        for slot in self.levelling.take_trusted() {
            self.shelf.trust.on_levelled();
            let (owners, mut around) = self.owners();
            owners.wake_slot(cx, &mut around, slot);
        }
        any
    }

    fn on_chunks(&mut self, cx: &mut Cx, notice: Notice) {
        let Holding { shelf, serving, levelling, .. } = self;
        match notice {
            Notice::Opened { damaged } => shelf.on_chunks_opened(damaged),
            Notice::Read { ticket, bytes } => serving.on_read(cx, shelf, ticket, bytes),
            Notice::Stored { ticket, ok } => {
                if let Some((hash, pin)) = serving.on_stored(cx, shelf, ticket, ok) {
                    levelling.on_stored(cx, shelf, Pinned { hash, pin });
                    self.health.receipts.on_stored(Pinned { hash, pin });
                }
            }
            Notice::Learned { ticket, ok } => levelling.on_learned(cx, shelf, ticket, ok),
            Notice::Orphaned(slot, epoch) => {
                self.asks.member_requests.push(MemberRequest::Renew { slot, epoch })
            }
            Notice::Filled(slot) => levelling.settle(cx, shelf, slot),
        }
    }

    pub fn flush(&mut self, cx: &mut Cx) {
        let (owners, mut around) = self.owners();
        owners.flush(cx, &mut around);
        for slot in self.asks.audits.drain(..) {
            self.levelling.audit_later(cx, &self.shelf, slot);
        }
        self.pulls.flush(cx, &self.shelf);
        let is_recovering = || !self.contact.majority || self.owners.counts().1 > 0;
        self.levelling.take_turns(cx, &mut self.shelf, is_recovering);
        self.levelling.flush(cx, &self.shelf, &mut self.asks);
        self.shelf.cache = self.home.usage();
        self.deletion.flush(cx, &mut self.shelf);
        self.shelf.flush(cx);
        self.home.flush(cx, self.shelf.tuning.cache_bytes, self.shelf.disk_health());
        self.asks.member_requests.extend(self.disk_report.look(cx.now, &self.shelf));
        let (since, limit) = (self.shelf.stalled_since(), self.shelf.tuning.stall_limit);
        if let Some(stalled) = self.stall.look(cx.now, since, limit) {
            cx.mark("disk-stalls");
            self.asks.member_requests.push(MemberRequest::Stalled(stalled));
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        self.shelf.tick(cx);
        self.pulls.tick(cx, &self.shelf);
        self.exports.tick(cx, &mut self.shelf);
        self.levelling.tick(cx, &mut self.shelf, &mut self.pulls, &mut self.asks);
        let (owners, mut around) = self.owners();
        owners.tick(cx, &mut around);
    }

    pub fn deadline(&self) -> Time {
        let stall = self.stall.deadline(self.shelf.stalled_since(), self.shelf.tuning.stall_limit);
        let machines =
            self.pulls.deadline().min(self.levelling.deadline()).min(self.owners.deadline());
        machines.min(self.shelf.deadline()).min(stall).min(self.disk_report.deadline())
    }

    /// Gives up every role and slot, for an orderly stop.
    pub fn close(&mut self, cx: &mut Cx) {
        self.shelf.close();
        self.enter(cx, &[], false);
    }
}
