//! What each message does.

use super::Membership;
use crate::Sighting;
use crate::paxos::Phase;
use crate::presence::Ending;
use crate::requests::{AddressBook, Began, ChangeRequest, DatedRequest, Origin};
use crate::tree::pass_on;
use crate::voter::PaxosCall;
use crate::wire::{Hop, MembershipMessage as Message, Receipt};
use alloc::{format, vec::Vec};
use selvedge_types::dating::{self, Dating};
use selvedge_types::net::{Endpoint, Envelope, Protocol, Sender, SocketAddr, WireError};
use selvedge_types::{Bytes, Cx, Duration, Incarnation, Time, TrustLevel, ViewVersion, ages};

/// A peer tells those who can't know that they are behind at most this often.
const NUDGE_EVERY: Duration = Duration::from_millis(5);

/// How many of the members that a view waits for are named to those who submit requests.
pub(super) const MISSING_NAMED: usize = 16;

impl Membership {
    /// Takes a frame of the Follow, Membership or Detector protocol.
    pub fn on_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
        body: Bytes,
    ) -> Result<(), WireError> {
        // Nothing is written, and no vote is cast, before the folder is known to be this peer's.
        if self.is_halted || !self.view_log.is_open() {
            if let (Endpoint::Peer(from), 1.., false) =
                (from, envelope.sender.view.0, self.is_halted)
            {
                self.on_frame_while_opening(cx, from, &envelope);
            }
            // A client that has no view will not ask again for a long time.
            if let (Protocol::Follow, Endpoint::Client(_), 0) =
                (envelope.protocol, from, envelope.sender.view.0)
            {
                self.follower.add_subscriber(from);
            }
            return Ok(());
        }
        match (envelope.protocol, from) {
            (Protocol::Follow, _) => self.on_follow(cx, from, envelope, body)?,
            (Protocol::Detector, Endpoint::Peer(_)) => {
                self.detector.on_frame(cx, from, envelope)?
            }
            (Protocol::Membership, Endpoint::Peer(from)) => {
                self.work_at = Time(0);
                self.on_message(cx, from, envelope.sender, envelope.message()?, body);
            }
            _ => {}
        }
        self.drain(cx);
        self.strangers.crossing = None;
        Ok(())
    }

    pub(super) fn on_other_version(&mut self, cx: &mut Cx, from: Endpoint, sender: Sender) {
        let Endpoint::Peer(address) = from else { return };
        if sender.view > self.version() {
            if self.view_log.is_open() && self.ahead.is_none_or(|(_, best)| best.view < sender.view)
            {
                self.ahead = Some((from, sender));
            }
            return;
        }
        if sender.is_late() && sender.peer.is_some() {
            self.laggard_at = Some(cx.now);
        }
        // Nobody sends to a process that is down or replaced, so it would never find out.
        let member = self.view.as_ref().zip(sender.peer).and_then(|(view, peer)| view.member(peer));
        if member.is_some_and(|member| member.since > sender.view)
            && member.is_some_and(|member| !member.is_up() || member.address != address)
            && cx.now - self.nudged_at >= NUDGE_EVERY
        {
            self.nudged_at = cx.now;
            Message::Nudge.send(cx, address);
        }
    }

    fn on_message(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        sender: Sender,
        message: Message,
        body: Bytes,
    ) {
        match message {
            Message::Waiting(founder) => self.on_waiting(cx.now, founder),
            Message::Hello => self.welcome(cx, from),
            Message::Welcome { fabric, source, .. } => {
                self.on_welcome(cx, from, sender, fabric, source)
            }
            Message::Submit { id, help, requests } => {
                self.on_submit(cx, from, id, help, requests, &body)
            }
            Message::Taken { id, missing } => {
                self.proposer_client.on_answer(from);
                let Receipt { is_majority_stuck, redate } =
                    dating::decode(&body).unwrap_or_default();
                self.proposer_client.on_taken(cx.now, id, missing, is_majority_stuck);
                if let Some((stamp, help)) = redate {
                    let requests = self.pending.orders_to_date(help);
                    let dates = self.pending.dates(cx.now, &requests, Some(stamp));
                    Message::Submit { id: 0, help, requests }.send_with(cx, from, &dates);
                }
            }
            Message::Call { topic, hop } => {
                // If a rival has an earlier rank, it should have this peer's requests.
                self.proposer_client.on_answer(from);
                self.follow_call(from, hop);
                self.on_call(cx, PaxosCall { from, topic, hop, value: body });
            }
            Message::Vote { topic, votes } => {
                self.delegate.on_vote(cx.now, topic, &votes, &body, self.tuning.gather_votes);
            }
            Message::Tally { topic, votes } => {
                // A delegate that is not admitted yet has no id in its envelope.
                let delegate =
                    sender.peer.or_else(|| self.view.as_ref()?.peer_at(Endpoint::Peer(from)));
                delegate.into_iter().for_each(|delegate| self.proven.insert(delegate));
                if topic.version == self.next_version() {
                    self.lead.on_tally(cx.now, delegate, topic, &votes, &body);
                }
            }
            Message::Decided { version, hop } => self.on_decided(cx, from, version, hop, body),
            Message::Spread { version } => self.on_spread(cx, sender.peer, version),
            Message::Ceded { version, ballot } if version == self.next_version() => {
                self.lead.on_ceded(ballot);
            }
            Message::Deferring { version, ballot } if version == self.next_version() => {
                if ballot.owner != self.presence.incarnation || self.lead.waiting_since.is_none() {
                    cx.mark("member-cedes-when-asked");
                    Message::Ceded { version, ballot }.send(cx, from);
                } else if self.lead.presses(ballot) {
                    Message::Nudge.send_with(cx, from, &dating::encode(&[], &(version, ballot)));
                }
            }
            Message::Slow { version, vote_time } if version == self.next_version() => {
                self.lead.on_slow_voter(vote_time);
            }
            Message::Nudge => {
                let pressed = dating::decode::<(ViewVersion, _)>(&body);
                if let Some((_, ballot)) = pressed.filter(|it| it.0 == self.next_version()) {
                    self.lead.on_pressed(cx.now, ballot);
                }
            }
            Message::AskToForget => self.on_ask_to_forget(cx, from),
            Message::MayForget(_)
            | Message::Ceded { .. }
            | Message::Deferring { .. }
            | Message::Slow { .. } => {}
            Message::Addresses { sightings, is_reply } => {
                if !is_reply {
                    self.addresses.share(cx, from, true);
                }
                self.on_addresses(cx, &sightings);
            }
            Message::ConfirmRemoval => self.on_confirm_removal(cx, from, sender),
            Message::StillServing => self.on_still_serving(cx, sender.peer),
            Message::AskForMajority(peer) => self.on_ask_for_majority(cx, from, peer),
            Message::HasMajority => self.on_fabric_found(cx, from),
            Message::AskForName(name) => self.on_ask_for_name(cx, from, &name),
            Message::NameLeads { name, found, by } => self.on_name_leads(cx, &name, &found, &by),
            Message::AskWhomItAwaits => self.on_ask_whom_it_awaits(from),
            Message::Awaits { process, peers } => self.on_awaits(cx.now, process, peers),
            Message::Outlived => {}
            Message::TakeOver(message) => self.on_take_over(cx, from, sender, message),
            Message::Forked { has_grown } => self.on_told_of_fork(cx, from, sender, has_grown),
            Message::RemovalAck => self.end_removal(cx),
            Message::DuplicateCheck => Message::Present(self.presence.incarnation).send(cx, from),
            Message::Present(incarnation) => self.on_present(cx, from, incarnation),
            Message::Rejected { incarnation, cause } => {
                if incarnation == self.presence.incarnation && !self.presence.was_admitted {
                    self.halt(cx, cause);
                }
            }
        }
    }

    fn on_submit(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        id: u64,
        help: bool,
        requests: Vec<DatedRequest>,
        body: &[u8],
    ) {
        let is_leaving = !matches!(self.presence.ending, Ending::No | Ending::Asked(_));
        // This process has the address of a member that is gone, and must find that rank silent.
        // Otherwise it would pass others' requests on to itself without end.
        let is_echo = from == self.presence.identity.address;
        let (Some(view), false) = (&self.view, is_leaving || is_echo) else { return };
        if self.presence.is_stray(view) {
            return;
        }
        let carrier = view.peer_at(Endpoint::Peer(from));
        let (mut next_start, stamp, mut redate) =
            (ages::decode(cx.now, body), self.stamp(cx.now), None);
        let restarts = requests.iter().filter(|dated| dated.request.is_restart()).count();
        let datings: Vec<Dating> = dating::decode(ages::rest(body, restarts)).unwrap_or_default();
        let mut datings = datings.into_iter();
        for dated in requests.into_iter().filter(|dated| !dated.is_stale_from(view, carrier)) {
            let mut began =
                Began::from(if dated.request.is_restart() { next_start() } else { cx.now });
            if dated.request.is_order() {
                let is_loss = dated.request.declared_loss().is_some();
                let may_be_older =
                    [carrier, dated.taker()].iter().any(|&it| view.shows_absence(it, dated.view));
                match datings.next().map(|dating| (dating.on(stamp), dating)) {
                    Some((Some(_), _)) if may_be_older => continue,
                    Some((Some(at), Dating { ids, deadline, .. })) => {
                        began = Began { at, ids, deadline }
                    }
                    Some((None, Dating { deadline: Time::NEVER, .. })) if !is_loss => {}
                    Some((None, it)) if cx.bug("order-dated-on-arrival") => began.ids = it.ids,
                    Some((None, _)) => {
                        redate = Some((stamp, help));
                        continue;
                    }
                    None => continue,
                }
            }
            // The proposer needs a new address at once, to call for that member's vote.
            let own = dated.request.claim(view).filter(|&(_, address)| address == from);
            if let Some(peer) = own.and_then(|(name, _)| view.find(name)) {
                self.addresses.merge(cx.now, view, &[Sighting { peer, address: from, age_ms: 0 }]);
            }
            let origin = if help { Origin::Proposer } else { Origin::Passing };
            self.pending.add(cx.now, view, dated, began, origin, &self.tuning);
        }
        if help {
            cx.mark("member-helping");
            self.help_until = cx.now + self.tuning.stuck_after + 2 * self.vote_time();
        }
        let missing = self.missing_voters(cx.now).take(MISSING_NAMED).collect();
        let receipt = Receipt { is_majority_stuck: self.is_majority_stuck(cx.now), redate };
        let body = if receipt == Receipt::default() {
            Bytes::new()
        } else {
            dating::encode(&[], &receipt)
        };
        Message::Taken { id, missing }.send_with(cx, from, &body);
    }

    /// Shows a restart in a large fabric the way to the proposer, which after a blackout nobody knows.
    fn follow_call(&mut self, from: SocketAddr, hop: Hop) {
        let waits = self.presence.has_restarted && !self.presence.was_admitted;
        let Some(view) = self.view.as_ref().filter(|it| waits && self.pending.is_patient(it))
        else {
            return;
        };
        match hop {
            Hop::Delegated if from != self.presence.identity.address => {
                self.proposer_client.on_delegated_call(from, &mut self.pending)
            }
            Hop::ToUp | Hop::ToAll => {
                let book = AddressBook { view, addresses: &self.addresses };
                self.proposer_client.on_call_to_pass(book, from)
            }
            Hop::Delegated | Hop::Direct => {}
        }
    }

    pub(super) fn on_call(&mut self, cx: &mut Cx, paxos_call: PaxosCall) {
        let version = paxos_call.topic.version;
        if version < self.next_version() {
            return Message::Nudge.send(cx, paxos_call.from);
        }
        if version > self.next_version() {
            cx.mark("member-call-early");
            return self.put_off(paxos_call);
        }
        // A peer with no view has no id, and so no vote.
        let Some(view) = &self.view else { return };
        if self.presence.unconfirmed_name(view).is_some() {
            return self.put_off(paxos_call);
        }
        let Some((id, member)) = self.presence.voter(view) else { return };
        if matches!(paxos_call.hop, Hop::ToUp | Hop::ToAll) {
            return self.delegate.take(cx, view, &self.addresses, id, &paxos_call);
        }
        if self.presence.is_closing() {
            return;
        }
        let trust_level = match self.presence.is_listed {
            true => TrustLevel::Trusted,
            false => self.view_log.unlisted_trust_level(cx, member),
        };
        let remembers = self.presence.is_listed || self.is_resumed();
        assert!(remembers || trust_level < TrustLevel::Trusted, "a restart is in doubt");
        let trust_level = match trust_level {
            TrustLevel::Blank if cx.bug("member-counts-blank-votes") => TrustLevel::Trusted,
            trust_level => trust_level,
        };
        self.presence.has_helped_decide = true;
        if paxos_call.topic.phase == Phase::Prepare && !paxos_call.value.is_empty() {
            self.detector.on_vote(version);
        }
        // One write may only have waited for room or through a pause, so the next must be as slow.
        let journal = &self.view_log.journal;
        let began = journal.stalled_since().filter(|_| journal.failure().is_none());
        let vote_time = self.own_vote_time().min(2 * (cx.now - began.unwrap_or(cx.now)));
        if vote_time > self.tuning.stuck_after && paxos_call.hop == Hop::Direct {
            Message::Slow { version, vote_time }.send(cx, paxos_call.from);
        }
        self.voter.hear(cx, &mut self.view_log, paxos_call, id, trust_level);
    }

    fn put_off(&mut self, paxos_call: PaxosCall) {
        if self.early_call.as_ref().is_none_or(|held| held.topic <= paxos_call.topic) {
            self.early_call = Some(paxos_call);
        }
    }

    fn on_decided(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        version: ViewVersion,
        hop: Hop,
        change: Bytes,
    ) {
        // Adopting the view ends a delegate's duties.
        let voters = self.delegate.voters();
        if version == self.next_version() && self.takes_change(&change) {
            self.learn(cx, change.clone());
        }
        let Some((view, id)) = self.view.as_ref().zip(self.presence.id) else { return };
        if matches!(hop, Hop::ToUp | Hop::ToAll) {
            pass_on(cx, view, id, version, &change, &voters);
        }
        // If this peer is overloaded, its delegate may find that the answer is views late.
        if hop != Hop::Delegated || self.detector.timeout_slack() > self.tuning.timeout {
            Message::Spread { version }.send(cx, from);
        }
    }

    /// Turns away whoever wants to replace a process that has just shown that it runs.
    fn on_present(&mut self, cx: &mut Cx, address: SocketAddr, found: Incarnation) {
        let is_duplicate = |dated: &DatedRequest| {
            matches!(&dated.request, request @ ChangeRequest::Admit { predecessor, .. }
                if *predecessor == Some(found) && !request.succeeds_at(address))
        };
        for dated in self.pending.for_views().filter(|dated| is_duplicate(dated)) {
            if let ChangeRequest::Admit { applicant, incarnation, .. } = &dated.request {
                cx.mark("member-duplicate-rejected");
                let cause = format!("peer {:?} is already running, at {address}", applicant.name);
                Message::Rejected { incarnation: *incarnation, cause }.send(cx, applicant.address);
            }
        }
        self.pending.drop_if(is_duplicate);
        if self.duplicate_checks.on_found(address, Some(found)) {
            self.pending.reconsider(cx.now);
        }
    }
}
