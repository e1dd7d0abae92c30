//! Hands this peer's best proof to those who ask, now or when it has one that is new enough.

use super::{Grade, MAX_WAITING, PROOF_LIFE, Question};
use crate::context::{DetectorCx, quiet_if};
use crate::{DetectorMessage, RosterId};
use alloc::{collections::BTreeSet, collections::VecDeque};
use selvedge_types::{Cx, Time};

/// That a majority has answered.
#[derive(Clone, Copy)]
struct Proof {
    /// When the evidence began.
    since: Time,
    /// The roster that it was counted in.
    roster: RosterId,
}

#[derive(Clone, Default)]
pub(crate) struct ProofCache {
    pub grade: Grade,
    /// The newest proof.
    best: Option<Proof>,
    /// In order of arrival.
    waiting: VecDeque<Question>,
}

impl ProofCache {
    pub fn of(grade: Grade) -> ProofCache {
        ProofCache { grade, ..ProofCache::default() }
    }

    /// A majority of one roster need not be a majority of the next.
    pub fn on_view(&mut self, dcx: &DetectorCx) {
        self.best.take_if(|best| best.roster < RosterId::of(&dcx.view));
    }

    pub fn since(&self) -> Option<Time> {
        self.best.map(|best| best.since)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Answers `question` or keeps it. True if it is kept.
    pub fn take(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, question: Question) -> bool {
        if let Some(best) = self.best.filter(|best| best.since > question.floor()) {
            self.answer(cx, dcx, &question, best);
            return false;
        }
        while self.waiting.pop_front_if(|old| cx.now - old.arrived >= PROOF_LIFE).is_some() {}
        if self.waiting.len() == MAX_WAITING || cx.rare("watch-prover-full") {
            cx.mark("watch-too-many-proofs");
            return false;
        }
        self.waiting.push_back(question);
        true
    }

    /// Takes a proof. True if it answered some question.
    pub fn offer(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        since: Time,
        roster: RosterId,
    ) -> bool {
        if self.since() >= Some(since) {
            return false;
        }
        assert!(roster >= RosterId::of(&dcx.view), "a proof of an old roster is never offered");
        self.best = Some(Proof { since, roster });
        // An asker's last question dates the proof best, so its earlier ones need no answer. A routine
        // one may have been read out of turn.
        let mut answered = BTreeSet::new();
        for question in self.waiting.iter().rev().filter(|question| question.floor() <= since) {
            if answered.insert((question.peer, question.is_routine)) {
                self.answer(cx, dcx, question, Proof { since, roster });
            }
        }
        self.waiting.retain(|question| question.floor() > since);
        !answered.is_empty()
    }

    fn answer(
        &self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        question: &Question,
        Proof { since, roster }: Proof,
    ) {
        let (stamp, lead) = (question.stamp, question.lead(since));
        let answer = match self.grade {
            Grade::Proof => DetectorMessage::Proven { stamp, lead, roster },
            Grade::Contact => DetectorMessage::Reached { stamp, roster },
            Grade::Confirmation => {
                assert!(since >= question.arrived, "a confirmation begins after its question");
                DetectorMessage::Confirmed { stamp, roster, newest: dcx.newest }
            }
        };
        dcx.reply(cx, question.from, quiet_if(question.is_routine), answer);
    }
}
