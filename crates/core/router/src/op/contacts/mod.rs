//! What one operation has asked of whom, and what came back.

mod bodies;
mod consigning;
mod lateness;
mod run;

pub(crate) use run::Run;

use super::Obstacle;
use super::overload::Precedence;
use crate::Tuning;
use alloc::boxed::Box;
use arrayvec::ArrayVec;
use bodies::{Announced, Download, Progress};
use selvedge_types::op_id::ATTEMPT_BITS;
use selvedge_types::{Backoff, Duration, Generation, OpId, PeerId, Time, ViewVersion};

/// Every request from this one on shares its number, so none of them can be ruled out.
const LAST_ATTEMPT: u8 = (1 << ATTEMPT_BITS) - 1;
const _: () = assert!((LAST_ATTEMPT as u32) < u128::BITS, "`may_have_run` has a bit for each");

/// Enough to ask every holder several times.
const MOVING_ATTEMPTS: u8 = 32;

/// An operation in a queue looks at it every second. One that has been away for longer than this
/// begins a new wait, and the time in between counts against it.
const LONGEST_BREAK: Duration = Duration::from_secs(2);

/// An operation that is older is part of a backlog, and all its requests need the retry budget.
pub(crate) const FRESH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heard {
    Nothing,
    /// A refusal, a bad chunk or a broken link.
    Failure,
    /// Its part of a quorum: absent, stored, or sealed at most so far.
    Acked {
        epoch: ViewVersion,
        sealed: Generation,
    },
}

#[derive(Clone, Debug)]
struct Contact {
    peer: PeerId,
    /// The view in which it was last asked.
    view: ViewVersion,
    /// Whether it was last asked as the owner.
    as_owner: bool,
    as_witness: bool,
    attempt: u8,
    tries: u8,
    sent: Time,
    /// When it last had a word on a chunk that is on its way, or else was first asked.
    silent_since: Time,
    /// Whether its next answer would measure the round trip.
    is_timed: bool,
    overdue: Time,
    /// When it may be asked again.
    again: Time,
    /// Whether it answered that it is busy, and the operation has not waited since.
    busy: bool,
    heard: Heard,
    progress: Option<Progress>,
    /// Whether it has said that it is sending the chunk.
    is_announced: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Contacts {
    /// What a read says of itself to holders.
    pub sharing: selvedge_types::request::Sharing,
    /// The client that a peer does it for.
    pub behalf: Option<selvedge_types::net::Access>,
    list: ArrayVec<Contact, 5>,
    attempts: u8,
    /// So many attempts were made for another task.
    forgotten: u8,
    /// One bit for each request that may have changed something, and was not refused.
    may_have_run: u128,
    /// The last obstacle, to name if time runs out.
    pub obstacle: Option<Obstacle>,
    /// A view that was the newest at some moment since it began.
    pub current: Option<ViewVersion>,
    pub precedence: Precedence,
    pub began: Time,
    /// Its gatherers, and the owner for which they were chosen.
    consigned: Option<(PeerId, crate::gathering::Pair)>,
    /// When its body began to wait for a window. Time that it spent at a cache is no backlog.
    queued_since: Option<Time>,
    /// When a window last had room for it, or else when it began.
    had_turn: Time,
    /// When its body last moved, or else when it began, plus its time in moving queues since.
    pub moved: Time,
    /// Up to when its present wait in a queue has been added to `moved`.
    waited_until: Option<Time>,
    /// When it was last found in that wait.
    seen_waiting: Time,
    /// The same for its waits behind other bodies on a holder's link.
    followed_until: Time,
    announced: Option<Announced>,
    /// How many requests it had made when its body began to move.
    moved_after: Option<u8>,
    download: Option<Box<Download>>,
    /// Whether it has thrown away parts that it had read.
    has_read_in_vain: bool,
    /// What it has taken of the router's retry budget.
    pub taken: u8,
}

fn attempt_of(op: OpId) -> u8 {
    op.0 as u8 & LAST_ATTEMPT
}

impl Contacts {
    /// Whether `peer` can be asked without forgetting another.
    pub fn has_room_for(&self, peer: PeerId) -> bool {
        !self.list.is_full() || self.of(peer).is_some()
    }

    pub fn new(id: u64, now: Time) -> Contacts {
        Contacts {
            precedence: Precedence::new(id),
            began: now,
            moved: now,
            had_turn: now,
            ..Contacts::default()
        }
    }

    /// A part of its body has arrived. That is no progress once it keeps beginning again.
    fn advance(&mut self, now: Time) {
        self.moved_after.get_or_insert(self.attempts);
        if self.is_advancing() {
            self.moved = now;
        }
    }

    fn end_silence(&mut self, now: Time, peer: PeerId) {
        self.of_mut(peer).into_iter().for_each(|contact| contact.silent_since = now);
    }

    /// Whether its body has begun to move, and does not keep beginning again.
    fn is_advancing(&self) -> bool {
        let is_counted = self.attempts < LAST_ATTEMPT;
        // A read keeps its parts whoever refuses it, so its requests say nothing of that.
        let is_kept = self.download.is_some() && !self.has_read_in_vain;
        self.moved_after
            .is_some_and(|first| is_kept || is_counted && self.attempts - first <= MOVING_ATTEMPTS)
    }

    /// Time in a queue that moves costs none of its budget, and gives none back.
    fn wait_in_queue(&mut self, now: Time, queue_moved: Time) {
        let is_broken = now - core::mem::replace(&mut self.seen_waiting, now) > LONGEST_BREAK;
        let from = self.waited_until.filter(|_| !is_broken).unwrap_or(now).max(self.moved);
        let until = queue_moved.max(from);
        (self.moved, self.waited_until) = (self.moved + (until - from), Some(until));
    }

    /// It has got what it waited for: a first request to some peer, or room for another part.
    /// Trying again where it has failed is no such thing, so its wait for the others goes on.
    fn end_wait(&mut self) {
        self.waited_until = None;
    }

    /// Nor does the time from when a part was `asked` for until the link that has it last moved.
    fn wait_on_link(&mut self, asked: Time, link_moved: Time) {
        let from = self.followed_until.max(asked).max(self.moved);
        if link_moved > from {
            (self.moved, self.followed_until) = (self.moved + (link_moved - from), link_moved);
        }
    }

    /// Whether its body began to move in parts.
    pub fn has_moved(&self) -> bool {
        self.moved_after.is_some()
    }

    /// Whether some peer has done its part, or may have.
    pub fn is_under_way(&self) -> bool {
        let acked =
            |contact: &Contact| matches!(contact.heard, Heard::Acked { .. }) && !contact.as_witness;
        !self.nothing_can_have_run() || self.download.is_some() || self.list.iter().any(acked)
    }

    /// The peers that were asked, and have not done their part.
    pub fn unanswered(&self) -> impl Iterator<Item = PeerId> {
        self.list.iter().filter(|it| !matches!(it.heard, Heard::Acked { .. })).map(|it| it.peer)
    }

    pub fn asked(&self) -> impl Iterator<Item = PeerId> {
        self.list.iter().map(|it| it.peer)
    }

    pub fn forget_busy(&mut self) {
        self.list.iter_mut().for_each(|contact| contact.busy = false);
    }

    pub fn note_busy(&mut self, peer: PeerId) {
        self.precedence.met_busy = true;
        self.of_mut(peer).into_iter().for_each(|contact| contact.busy = true);
    }

    fn of(&self, peer: PeerId) -> Option<&Contact> {
        self.list.iter().find(|contact| contact.peer == peer)
    }

    fn of_mut(&mut self, peer: PeerId) -> Option<&mut Contact> {
        self.list.iter_mut().find(|contact| contact.peer == peer)
    }

    /// Whether no request is on its way.
    pub fn is_idle(&self) -> bool {
        self.list.iter().all(|contact| contact.heard != Heard::Nothing)
    }

    pub fn is_untried(&self) -> bool {
        self.attempts == 0
    }

    pub fn nothing_can_have_run(&self) -> bool {
        self.may_have_run == 0
    }

    pub fn rule_out(&mut self, op: OpId) {
        if attempt_of(op) < LAST_ATTEMPT {
            self.may_have_run &= !(1 << attempt_of(op));
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.list.retain(|contact| contact.peer != peer);
    }

    /// The operation has other questions now, for which nothing that was asked or heard counts.
    pub fn forget_all(&mut self) {
        self.list.clear();
        // All later attempts share the last number, and can't be told from the earlier.
        self.forgotten = self.attempts + u8::from(self.attempts == LAST_ATTEMPT);
    }

    /// Whether `op` was asked before [`forget_all`](Self::forget_all).
    pub fn is_forgotten(&self, op: OpId) -> bool {
        attempt_of(op) < self.forgotten
    }

    pub fn heard(&self, peer: PeerId) -> Option<Heard> {
        self.of(peer).map(|contact| contact.heard)
    }

    /// When the request with this id was sent to `peer`, if it is the last one that was.
    pub fn sent(&self, peer: PeerId, op: OpId) -> Option<Time> {
        let contact = self.of(peer).filter(|contact| contact.attempt == attempt_of(op))?;
        (contact.is_timed && contact.attempt < LAST_ATTEMPT).then_some(contact.sent)
    }

    /// When `peer` was last asked.
    pub fn last_asked(&self, peer: PeerId) -> Option<Time> {
        self.of(peer).map(|contact| contact.sent)
    }

    /// Gives up waiting for the peers in the sorted list `broken`. Returns whether there were any.
    pub fn on_broken(&mut self, now: Time, broken: &[PeerId], tuning: &Tuning) -> bool {
        let mut any = false;
        for contact in self.list.iter_mut().filter(|contact| contact.heard == Heard::Nothing) {
            if broken.binary_search(&contact.peer).is_ok() {
                contact.fail(now, tuning, Duration::ZERO);
                any = true;
            }
        }
        any
    }
}

impl Contact {
    fn fail(&mut self, now: Time, tuning: &Tuning, at_least: Duration) {
        let backoff = Backoff::new(tuning.backoff, 6).wait(self.tries.saturating_sub(1));
        (self.heard, self.again) = (Heard::Failure, now + backoff.max(at_least));
    }
}
