//! What a peer does while it is the one to propose.

use super::Membership;
use super::frames::MISSING_NAMED;
use crate::Notice;
use crate::lead::{LONGEST_GRACE, ProposerCx};
use crate::presence::Ending;
use crate::requests::{AddressBook, ChangeRequest};
use crate::tree::{Fanout, FanoutCx, News};
use crate::wire::{Hop, MembershipMessage as Message};
use alloc::{format, sync::Arc, vec::Vec};
use selvedge_types::{Bytes, Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// Decisions that are pressed on silent groups at once. Heartbeats take over the oldest.
const SPREADS: usize = 4;
/// A peer that was more views behind than that is taken to be so for this long.
const LAGGARD_LIFE: Duration = Duration::from_secs(10);
/// More members than this at new addresses mean a restart of many, which is slow by nature.
const FEW_MOVERS: usize = 8;

impl Membership {
    /// Runs the proposer, if this peer is it.
    pub(super) fn propose(&mut self, cx: &mut Cx, view: &Arc<View>) -> Time {
        let id = self.presence.voter(view).map(|(id, _)| id);
        let is_first = self.planner.is_some() || self.proposer_client.leads();
        // An offer is seen through even if no request is left, or the next would only begin again.
        let offered = self.lead.offering_since().filter(|_| self.pending.is_empty());
        let until = self.help_until.max(offered.map_or(Time(0), |at| at + self.tuning.stuck_after));
        // So is a call that a slow disk is working on.
        let slow = self.lead.unanswered_since().map(|at| at + self.lead.slowest_vote);
        let until = until.max(slow.unwrap_or_default());
        let Some(id) = id.filter(|_| is_first || cx.now < until) else {
            let heir = self.proposer_client.leader().and_then(|peer| self.addresses.of(view, peer));
            if let Some((ballot, heir)) = self.lead.stop_proposing().zip(heir) {
                Message::Ceded { version: self.next_version(), ballot }.send(cx, heir);
            }
            return Time::NEVER;
        };
        let mut due = if is_first { self.plan(cx, view) } else { until };
        let vote_time = self.vote_time();
        let (history, has_majority) = (self.history(), self.has_majority(cx.now));
        let mut pcx = ProposerCx {
            history,
            has_majority,
            left_out: self.take_overs.absent(cx.now, history),
            view,
            tuning: &self.tuning,
            incarnation: self.presence.incarnation,
            sole: &self.presence.identity.sole,
            me: self.presence.me(),
            has_restarted: self.presence.has_restarted,
            promised: self.voter.acceptor.promised(),
            called_at: self.voter.called_at,
            is_helper: !is_first,
            is_first_in_rank: self.planner.is_some() || view.succession().first() == Some(&id),
            contested_for: self.voter.contested_for,
            vote_time,
            timeout_slack: self.detector.timeout_slack(),
            adopted_at: self.adopted_at,
            has_laggard: self.laggard_at.is_some_and(|at| cx.now - at < LAGGARD_LIFE),
            brisk_time: self.brisk_time,
            pending: &mut self.pending,
            proposer_client: &self.proposer_client,
            duplicate_checks: &mut self.duplicate_checks,
            doubts: &mut self.doubts,
            proven: &self.proven,
            addresses: &self.addresses,
        };
        if let Some(change) = self.lead.run(cx, &mut pcx) {
            self.brisk_time = self.lead.brisk_time(cx.now).or(self.brisk_time);
            self.decide(cx, view, change);
            return Time::NEVER;
        }
        due = due.min(self.lead.deadline(&pcx)).min(self.lead.inquire(cx, &pcx));
        // The process that this one would replace may be where only members reach it, as behind NAT.
        let would_displace = self.presence.me().is_none()
            && view
                .member(id)
                .is_some_and(|it| it.is_up() && it.address != self.presence.identity.address);
        // Between two ballots of its own, helpers would only outbid it again.
        if would_displace
            && self.lead.waiting_since.is_none()
            && cx.now - self.escalated_at >= self.tuning.stuck_after
        {
            self.escalated_at = cx.now;
            self.proposer_client.call_helpers(
                cx,
                AddressBook { view, addresses: &self.addresses },
                id,
                &self.pending,
            );
        }
        if let Some(since) = self.lead.unanswered_since().filter(|_| is_first) {
            // A large roster that is slow to vote is not helped by more proposers.
            let is_slow = self.pending.is_patient(view);
            let wait = self.tuning.stuck_after * if is_slow { 5 } else { 1 }
                + self.detector.timeout_slack()
                + vote_time;
            if cx.now - since.max(self.escalated_at) >= wait {
                if self.escalated_at <= self.adopted_at.unwrap_or_default() {
                    self.warn_of_wait(cx, view);
                }
                self.escalated_at = cx.now;
                // No detour leads to a new address, so only a helper gets round a cut link to one.
                let has_few_movers = (1..=FEW_MOVERS).contains(&self.pending.movers(view));
                if !is_slow || has_few_movers || cx.now - since >= LONGEST_GRACE {
                    // Nobody watches a member that is down, so nothing else seeks a way to it.
                    let down = self.missing_voters(cx.now).filter(|&peer| !view.is_up(peer));
                    let down = Vec::from_iter(down.take(MISSING_NAMED));
                    self.notices.extend(down.into_iter().map(Notice::Unanswered));
                    if cx.now - since >= self.lead.time_alone(&self.tuning) {
                        let book = AddressBook { view, addresses: &self.addresses };
                        self.proposer_client.call_helpers(cx, book, id, &self.pending);
                    }
                }
                self.proposer_client.forgive();
                return cx.now;
            }
            due = due.min(since.max(self.escalated_at) + wait);
        }
        due
    }

    /// How long the votes that are needed may wait for disks, which may be as slow as this peer's.
    pub(super) fn vote_time(&self) -> Duration {
        self.own_vote_time().max(self.lead.slow_vote_time())
    }

    /// A vote may wait for one write and then need its own.
    pub(super) fn own_vote_time(&self) -> Duration {
        (2 * self.view_log.journal.commit_time()).min(LONGEST_GRACE / 2)
    }

    fn warn_of_wait(&self, cx: &mut Cx, view: &View) {
        cx.mark("member-no-quorum");
        let missing = self.waiting_for(cx.now);
        let names = missing.iter().take(8).filter_map(|&peer| Some(&view.member(peer)?.name));
        let (version, count, names) = (self.next_version(), missing.len(), Vec::from_iter(names));
        cx.warn(format!("view {version} waits for votes; {count} are missing, such as {names:?}"));
    }

    /// Gives the planner members' new requests, and takes its edits when they are due.
    fn plan(&mut self, cx: &mut Cx, view: &View) -> Time {
        let fresh = self.pending.take_fresh(usize::MAX);
        let Some(planner) = &mut self.planner else { return Time::NEVER };
        for dated in fresh.into_iter().filter(|dated| dated.request.is_for_planner()) {
            if let (true, ChangeRequest::Member { peer, member_request, .. }) =
                (dated.view <= view.version(), dated.request)
            {
                planner.request_edit(cx.now, view, peer, member_request);
            }
        }
        if self.lead.waiting_since.is_none() {
            planner.on_put_off(cx.now);
        }
        let is_bidding = self.lead.fanout.is_some() || !self.lead.planned.is_empty();
        if is_bidding || self.presence.ending != Ending::No {
            return Time::NEVER;
        }
        if planner.deadline() <= cx.now {
            // A group that has yet to take the last view would only fall further behind. Views that
            // follow are not waited for, since there may be no end to them.
            let last = *self.plan_after.get_or_insert(view.version());
            if self.spreads.iter().any(|it| matches!(it.news, News::Decided(of) if of <= last)) {
                return Time::NEVER;
            }
            self.plan_after = None;
            self.lead.planned = planner.plan(cx, view);
        }
        planner.deadline()
    }

    /// Adopts the change that this peer got chosen, and tells everyone.
    fn decide(&mut self, cx: &mut Cx, base: &View, change: Bytes) {
        let silent: Vec<_> = base
            .members()
            .map(|(peer, _)| peer)
            .filter(|&peer| {
                self.proposer_client.is_suspect(
                    AddressBook { view: base, addresses: &self.addresses },
                    &self.pending,
                    peer,
                )
            })
            .collect();
        self.presence.has_helped_decide = true;
        self.learn(cx, change.clone());
        let Some(view) = self.view.clone().filter(|view| view.version() > base.version()) else {
            return;
        };
        let version = view.version();
        // Those who have just been removed are in no group any more.
        let changed = view.changed_members().unwrap_or_default();
        for member in changed.iter().filter_map(|&peer| view.member(peer)) {
            if !member.is_listed() || member.is_revoked() {
                Message::Decided { version, hop: Hop::Delegated }.send_with(
                    cx,
                    member.address,
                    &change,
                );
            }
        }
        let is_suspect = |peer| silent.binary_search(&peer).is_ok();
        let on = FanoutCx::brisk(
            &self.tuning,
            &self.addresses,
            self.detector.timeout_slack(),
            &self.proven,
            &is_suspect,
        );
        self.spreads.drain(..self.spreads.len().saturating_sub(SPREADS - 1));
        self.spreads.push(Fanout::start(cx, view, News::Decided(version), change, &on));
        self.proven = Default::default();
    }

    /// `from` has taken the decision on `version`. If that was long ago, the planner hears of it,
    /// since a quorum can decide views faster than an overloaded machine adopts them.
    pub(super) fn on_spread(&mut self, cx: &mut Cx, from: Option<PeerId>, version: ViewVersion) {
        let spread = self.spreads.iter_mut().find(|it| it.news == News::Decided(version));
        if let Some((spread, delegate)) = spread.zip(from) {
            spread.on_answer(cx.now, delegate);
            self.proven.insert(delegate);
        }
        let Some(view) = &self.view else { return };
        let is_fresh = cx.now - self.adopted_at.unwrap_or_default() < self.tuning.timeout;
        let behind = view.version().0.saturating_sub(version.0);
        if behind > SPREADS as u64 {
            self.laggard_at = Some(cx.now);
        }
        if behind <= if is_fresh { SPREADS as u64 } else { 0 } {
            return;
        }
        if let Some(planner) = &mut self.planner {
            cx.mark("planner-waits-for-laggard");
            planner.on_laggard(cx.now);
        } else if cx.now - self.reported_at >= self.tuning.timeout
            && let Some(proposer) = view.proposer().and_then(|peer| view.member(peer))
        {
            self.reported_at = cx.now;
            Message::Spread { version }.send(cx, proposer.address);
        }
    }

    /// Tries other delegates for the groups that have not acknowledged a decision.
    pub(super) fn press_decisions(&mut self, cx: &mut Cx) -> Time {
        let on = FanoutCx::brisk(
            &self.tuning,
            &self.addresses,
            self.detector.timeout_slack(),
            &self.proven,
            &|_| false,
        );
        for spread in self.spreads.iter_mut() {
            if spread.retry_at <= cx.now {
                spread.retry(cx, &on, |_| false);
            }
        }
        self.spreads.retain(|spread| !spread.is_over());
        self.spreads.iter().map(|spread| spread.retry_at).min().unwrap_or(Time::NEVER)
    }
}
