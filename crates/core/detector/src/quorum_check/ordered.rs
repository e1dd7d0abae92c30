//! One grade of check in which every answer is given after the question.

use super::{Confirmer, Grade, ProofCache, Prover};
use crate::context::DetectorCx;
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::View;

/// This peer's own questions, and its work for others'.
#[derive(Clone)]
pub(crate) struct OrderedCheck {
    pub confirmer: Confirmer,
    pub prover: Prover,
    pub proof_cache: ProofCache,
}

impl OrderedCheck {
    pub fn of(grade: Grade) -> OrderedCheck {
        let (confirmer, prover) = Default::default();
        OrderedCheck { confirmer, prover, proof_cache: ProofCache::of(grade) }
    }

    pub fn deadline(&self) -> Time {
        self.confirmer.deadline().min(self.prover.deadline())
    }

    /// Leaves out `span`, in which this peer was stalled.
    pub fn discount(&mut self, now: Time, span: Duration) {
        self.confirmer.discount(now, span);
        self.prover.discount(now, span);
    }

    /// True if an answer was waiting for this view.
    pub fn on_view(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, old: &View) -> bool {
        let is_news = self.confirmer.on_view(dcx, old, cx.now);
        self.proof_cache.on_view(dcx);
        self.prover.on_view(cx, dcx, &mut self.proof_cache, old);
        is_news
    }

    /// Delegates get `lenience` more time than usual.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        has_majority: bool,
        lenience: Duration,
    ) {
        self.confirmer.tick(cx, dcx, self.proof_cache.grade, has_majority);
        self.prover.tick(cx, dcx, &mut self.proof_cache, lenience);
    }
}
