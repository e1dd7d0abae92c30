//! A peer that has been removed stays until a member has that view on disk.
//!
//! If the members all crashed first, they would return to the view before, and need its vote.

use super::Membership;
use crate::presence::Ending;
use crate::wire::MembershipMessage as Message;
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::{CopyReports, View};

/// After this long it goes anyway, and an operator may have to declare it lost.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);
const ASKED_AT_ONCE: usize = 3;

impl Membership {
    /// Takes a member's word that this peer was removed. Members open no link to such a peer, so
    /// it can't fetch the view that says so. It ends as it would on adopting that view.
    pub fn on_removed(&mut self, cx: &mut Cx) {
        if self.is_halted || self.presence.ending != Ending::No {
            return;
        }
        let cause = self.presence.removal();
        if self.presence.was_admitted {
            cx.warn(cause);
            self.stop(cx);
        } else {
            self.halt(cx, cause);
        }
    }

    /// Whether this process is ending because its peer was removed.
    pub fn was_removed(&self) -> bool {
        self.presence.was_removed
    }

    /// Whether only this peer's clients keep it from being removed, or it has been.
    pub fn is_parting(&self) -> bool {
        let (Some(view), Some(id)) = (&self.view, self.presence.id) else { return false };
        view.is_parting(id) || view.member(id).is_some_and(|me| !me.is_listed())
    }

    /// Puts this peer's removal off for a moment.
    pub fn still_serving(&mut self, cx: &mut Cx) {
        let proposer = self.view.as_ref().and_then(|view| view.member(view.proposer()?));
        match proposer {
            Some(proposer) if self.planner.is_none() => {
                Message::StillServing.send(cx, proposer.address)
            }
            _ => self.on_still_serving(cx, self.presence.id),
        }
    }

    pub(super) fn on_still_serving(&mut self, cx: &Cx, peer: Option<PeerId>) {
        if let Some((planner, peer)) = self.planner.as_mut().zip(peer) {
            planner.on_still_serving(cx.now, peer);
        }
    }

    /// Offers the holders' word on their copies, on which the removal of a peer that is down depends.
    pub fn on_copies(&mut self, now: Time, reports: impl FnOnce() -> CopyReports) {
        if self.planner.as_mut().is_some_and(|planner| planner.on_copies(now, reports())) {
            self.work_at = Time(0);
        }
    }

    /// `view` shows that this process has stopped or left.
    pub(super) fn on_released(&mut self, cx: &Cx, view: &View) {
        let member = self.presence.member(view);
        // A later view was voted on by members that had this one on disk.
        let is_news = member.is_some_and(|it| !it.is_listed() && it.since == view.version());
        (self.presence.ending, self.confirm_removal_at) = match self.presence.ending {
            Ending::No if is_news => (Ending::Asked(cx.now + REMOVAL_TIMEOUT), cx.now),
            Ending::No | Ending::Asked(_) => (Ending::Asked(cx.now), Time::NEVER),
            ending => (ending, Time::NEVER),
        };
    }

    /// Returns when to ask again.
    pub(super) fn confirm_removal(&mut self, cx: &mut Cx, view: &View) -> Time {
        if !matches!(self.presence.ending, Ending::Asked(_)) {
            self.confirm_removal_at = Time::NEVER;
        } else if self.confirm_removal_at <= cx.now {
            self.confirm_removal_at = cx.now + self.tuning.timeout;
            for _ in 0..ASKED_AT_ONCE {
                let member = view.member(cx.rng.pick(view.succession()));
                member.inspect(|member| Message::ConfirmRemoval.send(cx, member.address));
            }
        }
        self.confirm_removal_at
    }

    pub(super) fn on_confirm_removal(&self, cx: &mut Cx, from: SocketAddr, sender: Sender) {
        if self.version() >= sender.view && self.view_log.is_settled() {
            Message::RemovalAck.send(cx, from);
        }
    }

    pub(super) fn end_removal(&mut self, cx: &Cx) {
        if self.confirm_removal_at != Time::NEVER
            && matches!(self.presence.ending, Ending::Asked(_))
        {
            (self.presence.ending, self.confirm_removal_at) = (Ending::Asked(cx.now), Time::NEVER);
            self.work_at = Time(0);
        }
    }
}
