//! A delegate's rounds, which ask the groups for counts until those make a majority.

use super::delegates::{DelegateTimeouts, Delegates, WINDOW};
use super::fresh_limit::{FreshLimit, soonest};
use super::renewer::prover_of;
use super::tally::Tally;
use super::{Grade, PROOF_LIFE, ProofCache, Question, Timing, Vote, evidence};
use crate::context::{DetectorCx, delegates, group, quiet_if};
use crate::rhythm::LULL;
use crate::{DetectorMessage, RosterId};
use selvedge_types::net::Manner;
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// For how many hedges a round that is held up turns to other delegates, before the next may begin.
const ROUND_HEDGES: u32 = 3;
/// How many hedges a delegate may take when all are slow.
const MOST_HEDGES: u32 = 5;
/// A peer that has not served for this long frees its tally.
const RETIRES: Duration = Duration::from_secs(60);

/// What some questions need.
#[derive(Clone, Copy)]
struct Need {
    /// Evidence from this time or later.
    floor: Time,
    /// Whether any of them is for a fresh proof.
    fresh: bool,
    /// Whether all of them are routine.
    is_routine: bool,
}

#[derive(Clone, Copy)]
struct Round {
    began: Time,
    need: Need,
    retries: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Prover {
    tally: Tally,
    delegates: Delegates,
    /// The newest round. Answers to earlier ones still count.
    round: Option<Round>,
    /// When that round turns to other delegates, while it is unfinished.
    retry_at: Option<Time>,
    /// What the next round is for, and the earliest time for it.
    next: Option<Need>,
    not_before: Time,
    /// Retries since a count last answered a question.
    stalls: u32,
    fresh_limit: FreshLimit,
    /// Whether a confirmation has long waited for a view that peers have voted for.
    pub awaits_decision: bool,
}

impl Prover {
    pub fn deadline(&self) -> Time {
        self.next_round().min(self.retry_at.unwrap_or(Time::NEVER))
    }

    fn next_round(&self) -> Time {
        match self.next {
            Some(Need { fresh: true, .. }) => self.not_before.max(self.fresh_limit.next()),
            Some(_) => self.not_before,
            None => Time::NEVER,
        }
    }

    pub fn on_view(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        old: &View,
    ) {
        if self.next.is_none() && self.round.is_some_and(|round| cx.now - round.began > RETIRES) {
            *self = Prover::default();
        }
        self.delegates.on_view(cx.now, old, &dcx.view);
        if self.round.is_some() && RosterId::of(old) != RosterId::of(&dcx.view) {
            self.tally.recount(&dcx.view);
            self.publish(cx, dcx, proof_cache);
        } else if self.tally.held_since.is_some() {
            self.publish(cx, dcx, proof_cache);
        }
    }

    /// Leaves out `span`, in which this peer was stalled.
    pub fn discount(&mut self, now: Time, span: Duration) {
        self.delegates.discount(now, span);
    }

    pub fn on_prove(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        question: Question,
    ) {
        self.publish(cx, dcx, proof_cache);
        if !proof_cache.take(cx, dcx, question) {
            return;
        }
        // A further prover needs a link to every group, which an overloaded machine can't afford.
        if dcx.is_large()
            && dcx.local_health.timeout_slack() > dcx.tuning.hedge
            && prover_of(&dcx.view, group(&dcx.view, dcx.me)) != Some(dcx.me)
        {
            return dcx.reply(cx, question.from, Manner::Ordered, DetectorMessage::Unproven);
        }
        if self.stalls >= ROUND_HEDGES {
            dcx.reply(cx, question.from, Manner::Ordered, DetectorMessage::Unproven);
        }
        let (floor, fresh) = (question.floor(), question.max_lead < dcx.tuning.proof_reuse);
        let running = self.round.filter(|_| self.retry_at.is_some());
        if running.is_none_or(|round| round.need.floor <= floor) {
            let need = self.next.get_or_insert(Need { floor, fresh, is_routine: true });
            let is_routine = need.is_routine && question.is_routine;
            *need = Need { floor: floor.max(need.floor), fresh: fresh || need.fresh, is_routine };
        }
    }

    pub fn on_counted(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        delegate: PeerId,
        Timing { asked, answered, lead }: Timing,
        votes: impl Iterator<Item = Vote>,
    ) {
        self.delegates.heard(answered, delegate, Some(asked));
        // Any other lead is an age by the delegate's clock, which may have stood still meanwhile.
        let is_ordered = lead.is_zero();
        if let Some(at) =
            evidence(asked, lead).filter(|_| is_ordered || proof_cache.grade == Grade::Proof)
        {
            self.count(cx, dcx, proof_cache, at, votes);
        }
    }

    pub fn on_pong(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        vote: Vote,
        at: Time,
    ) {
        self.count(cx, dcx, proof_cache, at, [vote].into_iter());
    }

    fn count(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        at: Time,
        votes: impl Iterator<Item = Vote>,
    ) {
        if self.round.is_none() {
            return;
        }
        self.tally.release(&dcx.view, dcx.newest);
        for Vote { peer, voted } in votes {
            match proof_cache.grade {
                Grade::Proof | Grade::Contact => self.tally.note(&dcx.view, peer, at),
                Grade::Confirmation => self.tally.note_vote(&dcx.view, peer, at, voted),
            }
        }
        if proof_cache.has_waiting() {
            self.publish(cx, dcx, proof_cache);
        }
    }

    /// Gives the proof cache what the tally proves.
    fn publish(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, proof_cache: &mut ProofCache) {
        self.tally.release(&dcx.view, dcx.newest);
        let roster = dcx.view.roster_len() >> u32::from(cx.bug("watch-count-twice"));
        if let Some(since) = self.tally.advance(roster)
            && proof_cache.offer(cx, dcx, since, RosterId::of(&dcx.view))
        {
            self.stalls = 0;
        }
        self.next.take_if(|need| proof_cache.since() > Some(need.floor));
        if let Some(round) =
            self.round.filter(|round| proof_cache.since() >= Some(round.need.floor))
            && self.retry_at.take().is_some()
        {
            self.not_before = self
                .not_before
                .min(soonest(cx.now, dcx, proof_cache.grade).max(cx.now + (cx.now - round.began)));
        }
    }

    /// Delegates get `lenience` more time than usual.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        lenience: Duration,
    ) {
        if self.deadline() <= cx.now {
            self.publish(cx, dcx, proof_cache);
        }
        if self.retry_at.take_if(|at| *at <= cx.now).is_some()
            && let Some(round) = &mut self.round
        {
            cx.mark("watch-round-retried");
            round.retries += 1;
            self.awaits_decision |=
                self.tally.held_since.is_some_and(|at| cx.now - at > PROOF_LIFE);
            self.stalls = self.stalls.saturating_add(1);
            // More rounds would not finish sooner, and may be what holds this one up.
            let rest = self.delegates.usual_delay(dcx, cx.now) / 2;
            self.not_before =
                round.began + rest.min(PROOF_LIFE / 2).max(dcx.hedge() * ROUND_HEDGES);
            if round.retries < ROUND_HEDGES {
                self.ask(cx, dcx, proof_cache.grade, lenience);
            }
        }
        if self.next_round() <= cx.now
            && let Some(Need { floor, fresh, is_routine }) = self.next.take()
        {
            if self.round.is_none() {
                self.tally.recount(&dcx.view);
            }
            if fresh {
                self.fresh_limit.started(cx.now, dcx, proof_cache.grade);
            }
            let need =
                Need { floor: floor.max(cx.now.before(dcx.tuning.poll_reuse)), fresh, is_routine };
            self.round = Some(Round { began: cx.now, need, retries: 0 });
            self.not_before = soonest(cx.now, dcx, proof_cache.grade);
            self.ask(cx, dcx, proof_cache.grade, lenience);
        }
    }

    /// Asks about the peers that the newest round still lacks.
    fn ask(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, grade: Grade, lenience: Duration) {
        let Some(Round { began, need, retries }) = self.round else { return };
        let (view, hedge) = (dcx.view.clone(), dcx.hedge());
        let is_routine = need.is_routine && retries == 0;
        let excused = LULL * is_routine.into();
        self.retry_at = Some(cx.now + excused + hedge);
        let lacks = |&peer: &PeerId| retries == 0 || !self.tally.has_heard(peer, need.floor);
        let is_small = view.roster_len() <= dcx.tuning.direct_fresh_roster;
        let is_direct = view.roster_len() <= dcx.tuning.direct_roster || (is_small && need.fresh);
        if is_direct || (is_small && retries > 0) {
            dcx.poll(cx, view.members().map(|(peer, _)| peer).filter(lacks), is_routine);
        }
        if is_direct && retries == 0 {
            return;
        }
        let max_lead = if grade == Grade::Proof { cx.now - need.floor } else { Duration::ZERO };
        let stamp = dcx.stamp(cx.now);
        // When most delegates are late, the next ones would be too, and their polls would add to
        // it.
        let usual = self.delegates.usual_delay(dcx, cx.now);
        let is_slow = usual * 2 > hedge;
        let answer = (usual * 3).min(hedge * MOST_HEDGES).max(hedge - hedge / 16) + lenience;
        let timeout = match is_slow || !lenience.is_zero() {
            true => DelegateTimeouts::wary(dcx, answer),
            false => DelegateTimeouts::brisk(answer, if self.stalls > 1 { 3 } else { 1 }),
        };
        for group in view.groups().iter().filter(|group| group.iter().any(lacks)) {
            // Dialling a dead site is wasted, unless a majority can't be had without it.
            let may_serve = |&delegate: &PeerId| self.stalls > 0 || view.is_up(delegate);
            // Another delegate may reach the members that one which has had its say did not.
            let quiet = cx.now.before(hedge / 2);
            let is_spent = |&delegate: &PeerId| {
                retries > 1 && !is_slow && self.delegates.is_done(delegate, began, quiet)
            };
            let candidates = delegates(&view, group).filter(|it| may_serve(it) && !is_spent(it));
            // While rounds succeed without a group, trying all its members would only open links.
            let most = if dcx.is_large() && retries == 0 { WINDOW } else { usize::MAX };
            for delegate in self.delegates.choose(cx, dcx, candidates.take(most), timeout) {
                if retries == 0 || !self.delegates.was_asked(delegate, began) {
                    self.delegates.asked(cx, delegate, excused);
                    dcx.send_as(
                        cx,
                        delegate,
                        quiet_if(is_routine),
                        DetectorMessage::Count { stamp, max_lead },
                    );
                }
            }
        }
    }
}
