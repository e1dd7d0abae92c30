//! The output gate: nothing leaves a role until a quorum has the turn behind it on disk.

use alloc::collections::VecDeque;
use arrayvec::ArrayVec;
use selvedge_holder::caller::Caller;
use selvedge_holder::local_store::{LocalStore, Pos};
use selvedge_holder::replication::{DirectReply, ReplicationMessage, Step};
use selvedge_types::net::Lane;
use selvedge_types::request::{Refusal, Response};
use selvedge_types::{Cx, Duration, Generation, PeerId, RoleId, SlotConfig, Time, ViewVersion};

#[derive(Default)]
pub struct Gate {
    /// The epoch of every entry in `members`.
    pub epoch: ViewVersion,
    /// The members that have sealed this generation, and how much of a log each has on disk.
    members: ArrayVec<(PeerId, Pos), 4>,
    /// The last index that a quorum has under this generation, or 0 before the first.
    pub commit: u64,
    /// Nothing commits or is handed over, until a majority has answered a question put after this time.
    pub awaits_contact: Option<Time>,
    /// The last index sent to the other members.
    pub sent: u64,
    /// The index and size of each uncommitted record.
    records: VecDeque<(u64, u64)>,
    pub uncommitted_bytes: u64,
    /// When the newest record was made.
    pub recorded: Time,
    /// Answers, each with the index that must commit first.
    answers: VecDeque<(u64, Caller, Response)>,
    /// The size of their results.
    pub result_bytes: usize,
    /// Replies for replicas to pass on, once this peer has their records on disk.
    direct_replies: VecDeque<(PeerId, DirectReply)>,
    /// A place, and when it was sent, to measure round trips by.
    timed: Option<(Pos, Time)>,
}

impl Gate {
    /// Forgets the answers of the old epoch, except for the owner's own.
    pub fn enter(&mut self, epoch: ViewVersion, me: Option<PeerId>) {
        assert!(epoch >= self.epoch, "a slot went back from epoch {} to {epoch}", self.epoch);
        (self.epoch, self.timed) = (epoch, None);
        self.members.retain(|(peer, _)| Some(*peer) == me);
    }

    pub fn has(&self, member: PeerId) -> Option<Pos> {
        self.members.iter().find(|(peer, _)| *peer == member).map(|(_, pos)| *pos)
    }

    pub fn note(&mut self, member: PeerId, has: Pos) {
        match self.members.iter_mut().find(|(peer, _)| *peer == member) {
            Some((_, pos)) => *pos = has.max(*pos),
            None => {
                self.members.try_push((member, has)).expect("an epoch has four members at most")
            }
        }
    }

    pub fn newest(&self) -> Option<(PeerId, Pos)> {
        self.members.iter().copied().max_by_key(|(_, pos)| *pos)
    }

    /// What the planted bug takes for the newest.
    pub fn longest(&self) -> Option<(PeerId, Pos)> {
        self.members.iter().copied().max_by_key(|(_, pos)| pos.index)
    }

    pub fn time(&mut self, now: Time, sent: Pos) {
        let answered =
            |pos| self.members.len() > 1 && self.members.iter().all(|(_, has)| *has >= pos);
        if self.timed.is_none_or(|(pos, at)| answered(pos) || now - at > Duration::from_secs(1)) {
            self.timed = Some((sent, now));
        }
    }

    /// The round trip to `member`, if `has` is its first answer for the place being timed.
    pub fn round_trip(&self, now: Time, member: PeerId, has: Pos) -> Option<Duration> {
        let (pos, at) = self.timed?;
        (has >= pos && self.has(member) < Some(pos)).then(|| now - at)
    }

    /// The index of this generation's last record, or 0 before the first.
    pub fn written(&self) -> u64 {
        self.records.back().map_or(self.commit, |(index, _)| *index)
    }

    pub fn add_record(&mut self, now: Time, index: u64, size: u64) {
        let newest = self.written();
        assert!(index > newest, "record {index} was made after record {newest}");
        self.recorded = now;
        self.records.push_back((index, size));
        self.uncommitted_bytes += size;
    }

    pub fn waiting(&self) -> usize {
        self.answers.len()
    }

    /// Raises the commit index if it can. Only records of this generation are counted, because a
    /// quorum's copies of an older one may still be overwritten.
    pub fn advance(&mut self, cx: &Cx, config: &SlotConfig, generation: Generation) -> bool {
        let places = self.members.iter().map(|(_, pos)| *pos);
        let best = places
            .filter(|pos| pos.generation == generation && pos.index > self.commit)
            .filter(|&pos| {
                config.is_quorum(|peer| self.has(peer) >= Some(pos))
                    || cx.bug("commit-without-quorum")
            })
            .max();
        let Some(best) = best else { return false };
        assert!(best.index <= self.written(), "{best:?} would commit, and was never written here");
        self.commit = best.index;
        while let Some((_, size)) = self.records.pop_front_if(|(index, _)| *index <= best.index) {
            self.uncommitted_bytes -= size;
        }
        true
    }

    /// Answers `caller` once `index` has committed.
    pub fn answer(&mut self, cx: &mut Cx, index: u64, caller: Caller, response: Response) {
        if index <= self.commit {
            caller.answer(cx, self.epoch, response);
        } else {
            let is_in_order = self.answers.back().is_none_or(|(earlier, ..)| *earlier <= index);
            assert!(is_in_order, "an answer for record {index} would wait behind a later one");
            self.result_bytes += response.result_bytes();
            self.answers.push_back((index, caller, response));
        }
    }

    pub fn release(&mut self, cx: &mut Cx) {
        while let Some((_, caller, response)) =
            self.answers.pop_front_if(|(index, ..)| *index <= self.commit)
        {
            self.result_bytes -= response.result_bytes();
            caller.answer(cx, self.epoch, response);
        }
    }

    pub fn offer(&mut self, replica: PeerId, direct_reply: DirectReply) {
        self.direct_replies.push_back((replica, direct_reply));
    }

    /// This peer has the log on disk up to `durable`, so one replica's copy completes a quorum.
    pub fn hand_over(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId, durable: Pos) {
        while self.awaits_contact.is_none()
            && let Some((replica, direct_reply)) =
                self.direct_replies.pop_front_if(|(_, it)| it.pos <= durable)
        {
            if direct_reply.pos.index > self.commit {
                let step = Step::DirectReply(direct_reply);
                let message = ReplicationMessage { role: role.clone(), epoch: self.epoch, step };
                store.send(cx, replica, Lane::Data, &message);
            }
        }
    }

    /// Tells everyone who waits that their answer won't come from here.
    pub fn abandon(self, cx: &mut Cx, epoch: ViewVersion) {
        for (_, caller, response) in self.answers {
            match response {
                Response::Reading { .. } | Response::Refused(_) => {
                    caller.refuse(cx, epoch, Refusal::Misdirected)
                }
                _ => caller.answer(cx, epoch, Response::Deposed),
            }
        }
    }
}
