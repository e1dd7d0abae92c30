//! Finds out, with no clock, that this peer's view has every decision made before some moment.
//!
//! A view is decided by a majority of the roster before it. If a majority of the same roster later
//! say that they have voted for nothing after version N, no later version was decided by then.

use super::delegates::Delegates;
use super::fresh_limit::FreshLimit;
use super::renewer::choose_provers;
use super::{Grade, PROOF_LIFE};
use crate::context::DetectorCx;
use crate::{DetectorMessage, RosterId};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// A confirmation that counts once this peer has adopted `newest`.
#[derive(Clone, Copy)]
struct Early {
    asked: Time,
    roster: RosterId,
    newest: ViewVersion,
}

#[derive(Clone, Default)]
pub(crate) struct Confirmer {
    current_at: Option<Time>,
    early: Option<Early>,
    /// The latest moment that someone waits to have confirmed.
    wanted: Option<Time>,
    /// The latest moment for which that goes on however long it takes.
    needed: Option<Time>,
    /// When it last asked, and when it next does if anyone still waits.
    asked: Option<Time>,
    next_ask: Time,
    fresh_limit: FreshLimit,
    delegates: Delegates,
}

impl Confirmer {
    pub fn current_at(&self) -> Option<Time> {
        self.current_at
    }

    pub fn deadline(&self) -> Time {
        self.wanted.map_or(Time::NEVER, |_| self.next_ask)
    }

    /// All who wait at one time share the next question.
    pub fn want(&mut self, now: Time, moment: Time) {
        assert!(moment <= now, "only the past can be confirmed");
        if self.current_at < Some(moment) {
            self.wanted = self.wanted.max(Some(moment));
            if self.asked < Some(moment) {
                self.next_ask = self.next_ask.min(self.fresh_limit.next());
            }
            self.next_ask = self.next_ask.max(now);
        }
    }

    /// The same for the present moment, with no limit in time.
    pub fn need(&mut self, now: Time) {
        self.needed = Some(now);
        self.want(now, now);
    }

    /// Leaves out `span`, in which this peer was stalled.
    pub fn discount(&mut self, now: Time, span: Duration) {
        self.delegates.discount(now, span);
    }

    /// A question to `peer` has been lost with its dial. No lender bridges a wait for its answer.
    pub fn on_refused(&mut self, peer: PeerId) {
        if self.delegates.give_up(peer) {
            self.next_ask = self.next_ask.min(self.fresh_limit.next());
        }
    }

    /// True if a confirmation was waiting for this view.
    pub fn on_view(&mut self, dcx: &DetectorCx, old: &View, now: Time) -> bool {
        self.delegates.on_view(now, old, &dcx.view);
        self.settle(dcx)
    }

    /// A peer with no ordinary proof would only add to the load that may have cost it that.
    pub fn tick(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, grade: Grade, has_majority: bool) {
        // The delegate may wait for its own turn to ask, and so may each group's.
        let (now, timeout) = (cx.now, dcx.hedge() * 4);
        // It may have been over ten seconds as the question left, for a lag that has worn off since.
        if let Some(asked) = self.asked.filter(|_| has_majority) {
            self.next_ask = self.next_ask.min(asked + timeout + dcx.spacing());
        }
        if now < self.deadline() {
            return;
        }
        if self.wanted.is_some_and(|wanted| now - wanted > PROOF_LIFE) {
            self.wanted = self.needed.filter(|_| self.needed > self.current_at);
        }
        self.next_ask = now + if has_majority { timeout + dcx.spacing() } else { dcx.hedge() };
        if self.wanted.is_some() && has_majority {
            self.asked = Some(now);
            self.fresh_limit.started(now, dcx, grade);
            for delegate in choose_provers(cx, dcx, &self.delegates, true, timeout) {
                self.delegates.asked(cx, delegate, Duration::ZERO);
                let ask = match grade {
                    Grade::Contact => DetectorMessage::Reach,
                    Grade::Proof | Grade::Confirmation => DetectorMessage::Confirm,
                };
                dcx.send(cx, delegate, ask(dcx.stamp(now)));
            }
        }
    }

    /// Takes the answer to the question put at `asked`. True if a later moment is now confirmed.
    pub fn on_confirmed(
        &mut self,
        now: Time,
        dcx: &DetectorCx,
        from: PeerId,
        asked: Time,
        roster: RosterId,
        newest: ViewVersion,
    ) -> bool {
        self.delegates.heard(now, from, Some(asked));
        if self.current_at.max(self.early.map(|early| early.asked)) <= Some(asked) {
            self.early = Some(Early { asked, roster, newest });
        }
        self.settle(dcx)
    }

    fn settle(&mut self, dcx: &DetectorCx) -> bool {
        let Some(early) = self.early.take_if(|it| it.newest <= dcx.view.version()) else {
            return false;
        };
        // A majority of one roster may miss all who decided a view in another.
        if early.roster != RosterId::of(&dcx.view) {
            self.next_ask = self.next_ask.min(self.fresh_limit.next());
            return false;
        }
        let before = self.current_at.replace(early.asked);
        assert!(before <= self.current_at, "a confirmation never goes back");
        self.wanted.take_if(|wanted| *wanted <= early.asked);
        before < self.current_at
    }
}
