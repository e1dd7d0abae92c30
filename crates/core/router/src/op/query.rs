//! Reading a role in one round trip: the owner answers, and the rest of a quorum confirms that it
//! has sealed no later generation. If the owner is late, the replicas are polled too.

use super::call::{Call, locate};
use super::{Run, poll::Poll};
use alloc::boxed::Box;
use arrayvec::ArrayVec;
use selvedge_types::operation::{Done, Invocation, Outcome, RoleError};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Generation, PeerId, SlotConfig, ViewVersion};

#[derive(Clone, Debug)]
pub(crate) struct Query {
    pub invocation: Invocation,
    pub reading: Option<Reading>,
    /// Whether the owner's last reading was of an earlier generation. It is then alive, not late.
    was_stale: bool,
    poll: Option<Box<Poll>>,
    /// The call that it began as, before an owner said that its method is read-only.
    pub was_call: Option<Box<Call>>,
}

/// An owner's answer that still needs witnesses.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    pub from: PeerId,
    pub epoch: ViewVersion,
    pub generation: Generation,
    pub result: Result<Bytes, RoleError>,
}

impl Query {
    pub fn new(invocation: Invocation) -> Query {
        Query { invocation, reading: None, was_stale: false, poll: None, was_call: None }
    }

    pub fn is_polling(&self) -> bool {
        self.poll.is_some()
    }

    /// The poll, if answers of this epoch count for it.
    pub fn poll_in(&mut self, epoch: ViewVersion) -> Option<&mut Poll> {
        self.poll.as_deref_mut().filter(|poll| poll.epoch == epoch)
    }

    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        let (owner, config) = match locate(run, &self.invocation.role) {
            Ok(found) => found?,
            Err(failure) => return Some(Err(failure)),
        };
        self.poll.take_if(|poll| poll.epoch != config.epoch || poll.owner != owner);
        if let Some(done) =
            self.poll.as_mut().and_then(|poll| poll.conclude(run, &self.invocation.role, &config))
        {
            return Some(Ok(done));
        }
        if let Some(Reading { generation, result, .. }) = self.confirmed(run, &config) {
            return Some(Ok(Done::Reply { generation, result }));
        }
        run.recast(owner, true);
        if self.reading.is_none() && run.consign(owner, &config, &self.invocation, None) {
            return None;
        }
        let unread = self.reading.as_ref().is_none_or(|reading| reading.from != owner);
        if unread && run.acked(owner, config.epoch).is_some() {
            run.discard(owner);
        }
        // Only the owner has a turn that may yet commit, and an operator's read must wait for that.
        let is_spare = config.is_quorum(|peer| peer != owner) && !self.invocation.is_control();
        // A sweep must see polls that race with a working owner, and win.
        let is_forced = is_spare && run.contacts.is_untried() && run.cx.rare("read-skips-owner");
        if !is_forced && run.may_ask(owner, config.epoch) {
            self.was_stale = false;
            let round_trips = run.round_trips(&config);
            let kind = RequestKind::Query { invocation: self.invocation.clone(), round_trips };
            run.ask(owner, run.view.version(), kind, Bytes::new());
        } else {
            run.is_awaited(owner);
        }
        let is_read = self.reading.as_ref().is_some_and(|it| it.epoch == config.epoch);
        let may_poll = is_spare && !is_read && !self.was_stale;
        if may_poll && self.poll.is_none() && run.is_owner_late(owner, &config) {
            self.poll = Some(Box::new(Poll::new(run, &config, owner)));
        }
        match self.poll.as_mut().filter(|_| !is_read) {
            Some(poll) => poll.drive(run, &self.invocation),
            None => self.call_witnesses(run, owner, &config),
        }
        None
    }

    /// Takes the reading if it is proven current, and drops it if it is proven stale.
    fn confirmed(&mut self, run: &mut Run, config: &SlotConfig) -> Option<Reading> {
        let reading = self.reading.as_ref().filter(|reading| reading.epoch == config.epoch)?;
        let polled = |peer| self.poll.as_ref()?.sealed(peer);
        let sealed = |peer| polled(peer).or_else(|| run.acked(peer, config.epoch));
        let agrees =
            |peer| peer == reading.from || sealed(peer).is_some_and(|g| g <= reading.generation);
        if config.is_quorum(agrees) || run.cx.bug("router-skips-witnesses") {
            return self.reading.take();
        }
        if config.members().any(|peer| sealed(peer) > Some(reading.generation)) {
            run.cx.mark("router-stale-reading");
            (self.reading, self.was_stale) = (None, true);
        }
        None
    }

    /// Asks the nearest members, until those that have answered or soon will are a quorum.
    fn call_witnesses(&self, run: &mut Run, owner: PeerId, config: &SlotConfig) {
        let others = || config.up.iter().copied().filter(move |&peer| peer != owner);
        let mut counted = ArrayVec::<PeerId, 4>::from_iter([owner]);
        for peer in others() {
            run.recast(peer, false);
            if run.acked(peer, config.epoch).is_some() || run.is_awaited(peer) {
                counted.push(peer);
            }
        }
        let enough = |counted: &[PeerId]| config.is_quorum(|peer| counted.contains(&peer));
        if enough(&counted) {
            return;
        }
        let mut ranked = run.by_rank(others().filter(|peer| !counted.contains(peer)));
        ranked.sort_by_key(|&(_, peer)| run.contacts.heard(peer).is_some());
        for ((_, silent, _), peer) in ranked {
            if !enough(&counted) && run.may_ask(peer, config.epoch) {
                run.ask(
                    peer,
                    config.epoch,
                    RequestKind::Witness(self.invocation.role.clone()),
                    Bytes::new(),
                );
                counted.extend((!silent).then_some(peer));
            }
        }
    }
}
