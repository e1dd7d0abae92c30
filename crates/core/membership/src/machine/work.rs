//! The work that follows any input.

use super::Membership;
use crate::paxos::Starts;
use crate::presence::Ending;
use crate::requests::{AddressBook, ChangeRequest, DatedRequest, Origin, may_come_up};
use crate::{Identity, Notice};
use alloc::format;
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::{AWAITS_FOLDER, Edit, View};

/// How often a process that has a view, and is not admitted, says why.
pub(super) const COMPLAIN_EVERY: Duration = Duration::from_secs(15);

impl Membership {
    /// Takes the notices of the follower and the failure detector.
    #[inline]
    pub(super) fn drain(&mut self, cx: &mut Cx) {
        self.follow(cx);
        while let Some(notice) = self.detector.poll().filter(|_| !self.is_halted) {
            match notice {
                selvedge_detector::Notice::Proof => {
                    self.wind_clocks(cx);
                    self.answer_strays(cx);
                    if self.has_majority(cx.now) {
                        self.take_overs.on_majority(self.history(), self.detector.proven_since());
                    }
                    self.notices.push_back(Notice::Proof);
                }
                selvedge_detector::Notice::Undecided => {
                    cx.mark("member-vote-undecided");
                    self.request(
                        cx,
                        ChangeRequest::Conclude(self.presence.incarnation),
                        Origin::Passing,
                    );
                }
                selvedge_detector::Notice::Unanswered(peer) => {
                    self.notices.push_back(Notice::Unanswered(peer));
                }
                selvedge_detector::Notice::Down { peers, cause } => {
                    for (peer, incarnation) in peers {
                        self.request(
                            cx,
                            ChangeRequest::Down { peer, incarnation, cause },
                            Origin::Passing,
                        );
                    }
                }
            }
        }
    }

    pub(super) fn request(&mut self, cx: &mut Cx, request: ChangeRequest, origin: Origin) {
        if let Some(view) = &self.view {
            let began = match request.is_restart() {
                true if cx.bug("order-covers-later-restart") => Time(0),
                true => self.booted_at,
                false => cx.now,
            };
            let dated = DatedRequest { view: view.version(), request };
            self.pending.add(cx.now, view, dated, began.into(), origin, &self.tuning);
            self.work_at = Time(0);
        }
    }

    pub(super) fn ask_for_needs(&mut self, cx: &mut Cx) {
        let is_holding = self.view.as_ref().is_some_and(|view| self.doubts_address(view));
        self.own_address.is_holding = is_holding;
        let view = self.view.as_ref().filter(|view| !is_holding && !self.holds_back(view));
        let need = view.and_then(|view| self.presence.needs(cx, view, &self.view_log));
        need.into_iter().for_each(|request| self.request(cx, request, Origin::Own));
    }

    /// Does whatever is due, and works out when something next will be.
    pub(super) fn work(&mut self, cx: &mut Cx) {
        if self.timer <= cx.now {
            self.detector.on_timer(cx.now, cx.now - self.timer);
        }
        let next = self.next_version();
        let mut due = self.greet(cx);
        if let Some(view) = self.view.clone() {
            if !self.presence.is_closing() {
                self.view_log.mend(&view, &self.voter.acceptor);
            }
            if let Some(paxos_call) = self.early_call.take_if(|call| call.topic.version <= next) {
                self.on_call(cx, paxos_call);
            }
            if self.voter.release(cx, self.view_log.journal.durable(), &self.own_start()) {
                self.detector.on_vote(next);
                let change =
                    self.voter.acceptor.value().and_then(|it| self.views.change(it.clone()));
                if change.is_some_and(|it| it.edits.iter().any(|edit| changes_roster(&view, edit)))
                {
                    self.detector.on_roster_vote(cx.now);
                }
            }
            self.delegate.flush(cx);
            self.pending.sweep(cx.now);
            if self.pending.declared_losses().next().is_some() && self.is_majority_stuck(cx.now) {
                self.pending.prolong_losses(cx.now);
            }
            self.keep_checking(cx, &view);
            self.explain_wait(cx, &view);
            due = due.min(self.seek_return(cx, &view)).min(self.confirm_removal(cx, &view));
            due = due.min(self.check_address(cx, &view)).min(self.confirm_name(cx, &view));
            due = due.min(self.seek_fabric(cx, &view));
            due = due.min(self.greet_replaced(cx, &view));
            self.answer_take_overs(cx, &view);
            due = due.min(self.campaign(cx, &view)).min(self.visit_seeds(cx, &view));
            let id = self.presence.id.filter(|_| !self.presence.is_stray(&view));
            let timeout_slack = self.detector.timeout_slack();
            if let Some(id) = id {
                let Identity { address, ref seeds, .. } = self.presence.identity;
                due = due.min(self.addresses.tick(cx, &view, id, address, seeds));
            }
            self.proposer_client.run(
                cx,
                AddressBook { view: &view, addresses: &self.addresses },
                id,
                &mut self.pending,
                &self.tuning,
                timeout_slack,
            );
            due = due.min(self.press_decisions(cx));
            due = due.min(self.propose(cx, &view));
            due = due.min(self.delegate.deadline()).min(self.pending.sweep_at);
            due = due.min(self.proposer_client.deadline()).min(self.keep_clocks(cx, &view));
        }
        due = due.min(self.wind_down(cx));
        self.exit_for_address(cx);
        // A new view is more work. Anything else that is due at once can wait for a tick.
        let soonest = Time(cx.now.0 + 1);
        self.work_at = if self.next_version() == next { due.max(soonest) } else { Time(0) };
        self.timer = if self.work_at > soonest { self.work_at } else { Time::NEVER };
    }

    /// What this process's votes say of its start.
    fn own_start(&self) -> Starts {
        let unlisted = self.presence.id.filter(|_| !self.presence.is_listed);
        unlisted
            .map(|id| Starts::of(id, self.presence.incarnation, self.booted_at))
            .unwrap_or_default()
    }

    /// Whether views are known to wait although a majority votes.
    pub(super) fn is_majority_stuck(&self, now: Time) -> bool {
        let roster = self.view.as_ref().map_or(0, |view| view.roster_len());
        match self.too_few_votes(now) {
            Some(votes) => votes.count() * 2 > roster,
            None => self.proposer_client.is_majority_stuck,
        }
    }

    /// Goes on with duplicate checks while views wait for an order, since the order's view must admit
    /// those who wait. A proposer also repeats those that would lapse between two of its bids.
    fn keep_checking(&mut self, cx: &mut Cx, view: &View) {
        if !self.pending.has_restarts() || cx.now - self.checked_at < self.tuning.repeat / 2 {
            return;
        }
        let is_recent = self.adopted_at.is_some_and(|at| cx.now - at < 2 * self.tuning.stuck_after);
        let awaits_order = self.is_majority_stuck(cx.now)
            || is_recent && self.pending.declared_losses().next().is_some();
        if !awaits_order && !self.lead.is_proposing() {
            return;
        }
        self.checked_at = cx.now;
        for listed in self.pending.for_views().filter_map(|it| it.request.displaced(view)) {
            if awaits_order || self.duplicate_checks.is_due(cx.now, listed, &self.tuning) {
                self.duplicate_checks.is_gone(cx, listed.0, listed.1, &self.tuning);
            }
        }
    }

    fn explain_wait(&mut self, cx: &mut Cx, view: &View) {
        if self.presence.was_admitted || cx.now < self.complain_at {
            return;
        }
        self.complain_at = cx.now + COMPLAIN_EVERY;
        if let Some(cause) = self.presence.wait_for_rights(view) {
            return cx.warn(cause);
        }
        if let Some(cause) = self.wait_as_stray() {
            return cx.warn(format!("this peer is not admitted yet, because {cause}"));
        }
        let edit =
            self.presence.needs(cx, view, &self.view_log).and_then(|request| request.edit(view));
        let cause = match edit.map(|edit| view.check(&edit)) {
            None => "its start is not on its disk",
            _ if self.is_held_back() => AWAITS_FOLDER,
            _ if self.doubts_address(view) => "another member may be at its address",
            _ if self.presence.unconfirmed_name(view).is_some() => {
                "too few members have found that its DNS name leads to it"
            }
            Some(Err(cause)) => cause,
            Some(Ok(())) if view.roster_len() == 1 && self.presence.id.is_none() => {
                "a fabric of one peer first admits the peer that its renewed credentials name"
            }
            Some(Ok(())) => "too few members have voted",
        };
        cx.warn(format!("this peer is not admitted yet, because {cause}"));
    }

    /// Asks to come up while this process is marked down and its observers would let it stay.
    fn seek_return(&mut self, cx: &mut Cx, view: &View) -> Time {
        let me = self.me().filter(|&me| view.member(me).is_some_and(may_come_up));
        let Some(peer) = me.filter(|_| self.presence.ending == Ending::No) else {
            return Time::NEVER;
        };
        if self.return_at <= cx.now {
            self.return_at = cx.now + self.tuning.timeout / 4;
            if self.detector.may_return(cx.now) {
                let incarnation = self.presence.incarnation;
                self.request(cx, ChangeRequest::Up { peer, incarnation }, Origin::Own);
            } else {
                self.drop_own(|request| matches!(request, ChangeRequest::Up { .. }));
            }
        }
        self.return_at
    }
}

fn changes_roster(view: &View, edit: &Edit) -> bool {
    match edit {
        Edit::Admit { applicant, predecessor: None, .. } => view.find(&applicant.name).is_none(),
        edit => matches!(edit, Edit::Remove(_)),
    }
}
