//! Reading a role from its replicas, without the owner.
//!
//! One replica runs the method at its last record. The result counts if a quorum, all asked after
//! the read began and in one epoch, says two things of that record:
//!
//! - It was on their disks under the seal of its own generation, so every later owner has it.
//! - They had no later record, so none had been acknowledged when the read began.
//!
//! A replica may say these in two answers, so the read ends even while writes go on.

use super::{Heard, Run};
use arrayvec::ArrayVec;
use selvedge_types::operation::{Done, Invocation, RoleError};
use selvedge_types::request::{Ahead, Progress, RequestKind};
use selvedge_types::{
    Bytes, Event, Generation, OpId, PeerId, Pos, RoleId, SlotConfig, ViewVersion,
};

/// Replicas that still disagree after this many requests need an owner to settle the matter.
const MOST_REQUESTS: u8 = 12;

/// What one member has said so far.
#[derive(Clone, Debug)]
struct Member {
    peer: PeerId,
    /// The lowest seal, and the earliest end of its log.
    seal: Option<Generation>,
    least: Option<Pos>,
    /// The latest end that was firm.
    firm: Option<Pos>,
    /// Whether it was last asked to run the method, and whether it has proved unable to.
    is_running: bool,
    is_unable: bool,
}

#[derive(Clone, Debug)]
struct Candidate {
    from: Ahead,
    result: Result<Bytes, RoleError>,
}

/// One read's inquiry among the members of a slot, in one epoch.
#[derive(Clone, Debug)]
pub(crate) struct Poll {
    pub epoch: ViewVersion,
    pub owner: PeerId,
    members: ArrayVec<Member, 4>,
    candidate: Option<Candidate>,
    requests: u8,
}

impl Poll {
    /// Begins afresh with every member but `owner`, and keeps what they have said as witnesses.
    pub fn new(run: &mut Run, config: &SlotConfig, owner: PeerId) -> Poll {
        let mut members = ArrayVec::new();
        for &peer in config.up.iter().filter(|&&peer| peer != owner) {
            let seal = run.acked(peer, config.epoch);
            let (least, firm, is_running, is_unable) = Default::default();
            members.push(Member { peer, seal, least, firm, is_running, is_unable });
            run.contacts.forget(peer);
        }
        Poll { epoch: config.epoch, owner, members, candidate: None, requests: 0 }
    }

    fn member(&self, peer: PeerId) -> Option<&Member> {
        self.members.iter().find(|member| member.peer == peer)
    }

    /// The generation that `peer` had sealed at most, at some moment after the read began.
    pub fn sealed(&self, peer: PeerId) -> Option<Generation> {
        self.member(peer)?.seal
    }

    pub fn on_sealed(&mut self, peer: PeerId, seal: Generation) {
        for member in self.members.iter_mut().filter(|member| member.peer == peer) {
            member.seal = Some(member.seal.map_or(seal, |known| known.min(seal)));
        }
    }

    pub fn on_progress(
        &mut self,
        peer: PeerId,
        Progress { seal, last, is_firm }: Progress,
        result: Option<Result<Bytes, RoleError>>,
    ) {
        self.on_sealed(peer, seal);
        let Some(member) = self.members.iter_mut().find(|it| it.peer == peer) else { return };
        member.least = Some(member.least.map_or(last, |least| least.min(last)));
        member.firm = member.firm.max(is_firm.then_some(last));
        member.is_unable |= member.is_running && is_firm && result.is_none();
        if let Some(result) = result.filter(|_| self.candidate.is_none()) {
            self.candidate = Some(Candidate { from: Ahead { peer, last }, result });
        }
    }

    /// Takes the result, if it is proven committed and current.
    pub fn conclude(&mut self, run: &mut Run, role: &RoleId, config: &SlotConfig) -> Option<Done> {
        let record = self.candidate.as_ref()?.from.last;
        let agrees = |peer| self.member(peer).is_some_and(|it| it.has_acked(run, record));
        let is_proven = match run.cx.bug("poll-ignores-move") {
            true => SlotConfig { next: None, ..config.clone() }.is_quorum(agrees),
            false => config.is_quorum(agrees),
        };
        let Candidate { result, .. } = self.candidate.take_if(|_| is_proven)?;
        run.cx.mark("router-reads-without-owner");
        if run.cx.probe.marks {
            let (op, role) = (OpId::request(run.id, 0), role.clone());
            run.cx.emit(Event::Polled { op, role, epoch: self.epoch, record });
        }
        Some(Done::Reply { generation: record.generation, result })
    }

    /// Asks the members for whatever is missing.
    pub fn drive(&mut self, run: &mut Run, invocation: &Invocation) {
        let newest = self.members.iter().filter_map(|it| Some((it.least?, it.peer))).max();
        let newest = newest.map(|(last, peer)| Ahead { peer, last });
        self.candidate.take_if(|it| newest.is_some_and(|newest| newest.last > it.from.last));
        let runner = match self.candidate {
            Some(_) => None,
            None => self.choose_runner(run),
        };
        let goal = self.candidate.as_ref().map(|candidate| candidate.from);
        for member in &mut self.members {
            let (peer, runs) = (member.peer, runner == Some(member.peer));
            let is_needed = runs
                || member.least.is_none()
                || goal.is_some_and(|goal| !member.has_acked(run, goal.last));
            if !is_needed || self.requests >= MOST_REQUESTS {
                continue;
            }
            if run.acked(peer, self.epoch).is_some() {
                run.discard(peer);
            }
            if !run.may_ask(peer, self.epoch) {
                continue;
            }
            let ahead = goal.or(newest).filter(|ahead| ahead.peer != peer);
            let kind = match runs {
                true => RequestKind::QueryReplica { invocation: invocation.clone(), ahead },
                false => RequestKind::Progress { role: invocation.role.clone(), ahead },
            };
            run.ask(peer, self.epoch, kind, Bytes::new());
            member.is_running = runs;
            self.requests += 1;
        }
    }

    /// The member that is at it already, or else the one furthest ahead, or else the nearest.
    fn choose_runner(&self, run: &mut Run) -> Option<PeerId> {
        let able = || self.members.iter().filter(|it| !it.is_unable);
        let is_pending = |peer| run.contacts.heard(peer) == Some(Heard::Nothing);
        if let Some(member) = able().find(|it| it.is_running && is_pending(it.peer)) {
            return Some(member.peer);
        }
        let mut ranked = run.by_rank(able().map(|member| member.peer));
        ranked.sort_by_key(|&(_, peer)| {
            (run.would_refuse(peer), core::cmp::Reverse(self.member(peer).and_then(|it| it.firm)))
        });
        ranked.first().map(|&(_, peer)| peer)
    }
}

impl Member {
    /// A log that ends later in the same generation contains the record, even if it has been cut.
    fn has_acked(&self, run: &Run, record: Pos) -> bool {
        let has_it = |firm: Pos| firm.generation == record.generation && firm >= record;
        self.firm.is_some_and(|firm| has_it(firm) || run.cx.bug("poll-takes-lone-record"))
            && self.least.is_some_and(|it| it <= record || run.cx.bug("poll-ignores-later-record"))
    }
}
