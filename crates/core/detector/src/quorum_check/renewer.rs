//! Holds this peer's proof, and renews it in time.

use super::delegates::{DelegateTimeouts, Delegates};
use super::fresh_limit::FreshLimit;
use super::lenders::Lenders;
use super::{Grade, PROOF_LIFE, ProofCache, Timing, evidence};
use crate::context::{DetectorCx, delegates, golden_stride, group};
use crate::rhythm::Rhythm;
use crate::{DetectorMessage, RosterId};
use alloc::vec::Vec;
use selvedge_types::net::Manner;
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// What a peer of a large fabric adds to its timeout until its first proof. Haste is for keeping a
/// proof, and at a founding further delegates would only add their links to the load.
const FIRST_LENIENCE: Duration = Duration::from_secs(3);
/// That load grows with the roster, and dead delegates cost the whole wait.
const LENIENCE_PER_MEMBER: Duration = Duration::from_millis(4);
/// How many other groups' provers a peer turns to.
const OTHER_GROUPS: usize = 2;

#[derive(Clone, Default)]
pub(crate) struct Renewer {
    /// When the newest proof began.
    proven: Option<Time>,
    /// The same of the last proof that was dropped because the clocks parted.
    voided: Option<Time>,
    /// When a proof last ended a lapse.
    regained: Option<Time>,
    /// The latest call for a fresh proof that is not yet met.
    wanted: Option<Time>,
    /// Since when it has been asking for a better proof, if it is.
    trying: Option<Time>,
    next_ask: Time,
    /// Of the questions for fresh proofs.
    fresh_limit: FreshLimit,
    delegates: Delegates,
    lenders: Lenders,
    /// The planted bug by which a proof holds for ever.
    never_lapses: bool,
}

impl Renewer {
    pub fn proven_since(&self) -> Option<Time> {
        self.proven
    }

    pub fn has_majority(&self, now: Time) -> bool {
        self.proven.is_some_and(|since| now - since < PROOF_LIFE || self.never_lapses)
    }

    /// Whether contact has lapsed by this peer's own clock. A wall clock that is set does not do that.
    pub fn has_lapsed(&self, now: Time) -> bool {
        !self.has_majority(now) && self.voided.is_none_or(|since| now - since >= PROOF_LIFE)
    }

    /// Whether it has no proof, or has had one again for less than a proof's life.
    pub fn has_lately_lapsed(&self, now: Time) -> bool {
        !self.has_majority(now) || self.regained.is_some_and(|at| now - at < PROOF_LIFE)
    }

    pub fn deadline(&self) -> Time {
        self.next_ask
    }

    /// The extra time that delegates get from this peer.
    pub fn lenience(&self, dcx: &DetectorCx) -> Duration {
        let first = (LENIENCE_PER_MEMBER * dcx.view.roster_len() as u32).min(FIRST_LENIENCE);
        if self.proven.is_none() && dcx.is_large() { first } else { Duration::ZERO }
    }

    pub fn want(&mut self, dcx: &DetectorCx, now: Time) {
        self.wanted = Some(now);
        if !self.is_stranded(dcx, now) {
            self.next_ask = self.next_ask.min(self.fresh_limit.next());
        }
    }

    /// Whether it has no proof and is getting none. A fresh proof has every peer pinged, so such a
    /// peer asks for an ordinary one first. Otherwise one lapse would bring on the next.
    fn is_stranded(&self, dcx: &DetectorCx, now: Time) -> bool {
        !self.has_majority(now) && self.trying.is_some_and(|since| now - since >= dcx.hedge())
    }

    /// A new view may be all that an unproven peer was waiting for.
    pub fn on_view(&mut self, dcx: &DetectorCx, old: &View, now: Time) {
        self.delegates.on_view(now, old, &dcx.view);
        if !self.has_majority(now) {
            self.next_ask = self.next_ask.min(now + dcx.spacing());
        }
    }

    /// Drops the proof, whose age is no longer known, and asks for another at once.
    pub fn void(&mut self, now: Time) {
        self.voided = self.voided.max(self.proven);
        (self.proven, self.trying, self.next_ask) = (None, None, now);
    }

    /// Leaves out `span`, in which this peer was stalled.
    pub fn discount(&mut self, now: Time, span: Duration) {
        self.delegates.discount(now, span);
        self.trying = self.trying.map(|since| (since + span).min(now));
    }

    /// Makes the routine try at the last round that leaves it a hedge more than others get. So the
    /// later tries come when they would have, had this one been made when it was due.
    pub fn on_round(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        let (due, hedge) = (self.next_ask, dcx.hedge());
        if self.trying.or(self.wanted).is_some()
            || due <= cx.now
            || due - cx.now > dcx.tuning.hedge + Rhythm::interval(dcx)
        {
            return;
        }
        (self.trying, self.next_ask) = (Some(due), due + hedge + dcx.tuning.hedge / 8);
        let (stamp, max_lead) = (dcx.stamp(cx.now), dcx.tuning.proof_reuse);
        for delegate in choose_provers(cx, dcx, &self.delegates, false, hedge * 2) {
            self.delegates.asked(cx, delegate, due - cx.now);
            dcx.send_as(cx, delegate, Manner::Quiet, DetectorMessage::Prove { stamp, max_lead });
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        neighbours: impl Iterator<Item = PeerId>,
    ) {
        let now = cx.now;
        if now < self.next_ask {
            return;
        }
        self.never_lapses = cx.bug("watch-no-lapse");
        let (hedge, stamp) = (dcx.hedge(), dcx.stamp(now));
        self.next_ask = now + hedge + dcx.tuning.hedge / 8;
        let wanted = self.wanted.filter(|_| !self.is_stranded(dcx, now));
        if wanted.is_some() {
            self.fresh_limit.started(now, dcx, Grade::Proof);
        }
        let waited = now - *self.trying.insert(self.trying.map_or(now, |since| since.min(now)));
        // A renewal gives the delegate time to get round a late group, as lenders bridge the wait.
        let timeout = hedge * if wanted.is_some() { 1 } else { 2 } + self.lenience(dcx);
        let since_wanted = now - wanted.unwrap_or_default();

        let max_lead = since_wanted.min(dcx.tuning.proof_reuse);
        let pressed = wanted.is_some() || waited > timeout;
        let timeout_left = if pressed { hedge + self.lenience(dcx) } else { timeout };
        for delegate in choose_provers(cx, dcx, &self.delegates, pressed, timeout_left) {
            self.delegates.asked(cx, delegate, Duration::ZERO);
            dcx.send(cx, delegate, DetectorMessage::Prove { stamp, max_lead });
        }

        let age = now - self.proven.unwrap_or_default();
        let better = age.min(PROOF_LIFE).saturating_sub(dcx.tuning.hedge * 2);
        let max_lead = if age < dcx.tuning.renew { since_wanted.min(better) } else { better };
        let has_proof = self.has_majority(now);
        for lender in self.lenders.choose(cx, dcx, neighbours, waited, timeout, has_proof) {
            cx.mark("watch-proof-borrowed");
            dcx.send(cx, lender, DetectorMessage::Borrow { stamp, max_lead });
        }
    }

    /// Notes that `delegate` is running, though it has no proof.
    pub fn on_unproven(&mut self, now: Time, delegate: PeerId) {
        self.delegates.heard(now, delegate, None);
    }

    /// Takes an answer to the question put at `asked`. True if the proof is the newest.
    pub fn on_proven(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        proof_cache: &mut ProofCache,
        from: PeerId,
        Timing { asked, answered, lead }: Timing,
        roster: RosterId,
    ) -> bool {
        let now = cx.now;
        self.delegates.heard(answered, from, Some(asked));
        if roster < RosterId::of(&dcx.view) {
            cx.mark("watch-proof-of-old-roster");
            return false;
        }
        let since =
            if cx.bug("watch-proof-from-arrival") { Some(now) } else { evidence(asked, lead) };
        let Some(since) = since.filter(|_| since >= self.proven) else { return false };
        assert!(since <= now, "a proof can't begin in the future");
        let was_stranded = self.is_stranded(dcx, now);
        if self.proven.is_some() && !self.has_majority(now) {
            self.regained = Some(now);
        }
        let is_news = self.proven.replace(since) < Some(since);
        if is_news {
            self.lenders.helper = Some(from).filter(|_| !self.delegates.was_asked(from, asked));
        }
        proof_cache.offer(cx, dcx, since, roster);
        self.wanted = self.wanted.filter(|&wanted| wanted > since);
        if since + dcx.tuning.renew > now {
            self.trying = self.wanted.and(self.trying.max(self.wanted));
            if self.wanted.is_none() {
                self.next_ask = (since + dcx.tuning.renew).max(now + dcx.spacing());
            }
        } else if is_news && !was_stranded {
            // Proofs are coming, though slowly, and more lenders would not have newer ones.
            self.trying = self.trying.max(Some(now.before(dcx.hedge())));
        }
        if was_stranded && self.wanted.is_some() {
            self.next_ask = self.next_ask.min(self.fresh_limit.next());
        }
        true
    }
}

/// In a small fabric a peer can ping everyone itself, and does when it is `pressed`.
pub(super) fn choose_provers(
    cx: &mut Cx,
    dcx: &DetectorCx,
    delegates: &Delegates,
    pressed: bool,
    timeout: Duration,
) -> Vec<PeerId> {
    let DetectorCx { view, tuning, me, .. } = dcx;
    let most = if pressed { tuning.direct_fresh_roster } else { 0 }.max(tuning.direct_roster);
    if view.roster_len() <= most || cx.rare("watch-own-relay") {
        return [*me].into();
    }
    delegates.choose(cx, dcx, provers(view, *me), DelegateTimeouts::wary(dcx, timeout))
}

/// A group's first delegate polls it, so the second makes its proofs, which halves the load.
pub(super) fn prover_of(view: &View, group: &[PeerId]) -> Option<PeerId> {
    delegates(view, group).take(2).filter(|&delegate| view.is_up(delegate)).last()
}

/// Whom `me` asks for proofs, in order. A new prover asks every group, so the provers of two other
/// groups, who are at work anyway, go before the rest of its own.
fn provers(view: &View, me: PeerId) -> impl Iterator<Item = PeerId> {
    let (groups, own) = (view.groups(), group(view, me));
    let first = prover_of(view, own);
    let home = view.group_of(me).map_or(0, |(home, _)| home);
    let stride = golden_stride(groups.len() as u64) as usize;
    let others = (1..groups.len()).map(move |turn| &groups[(home + turn * stride) % groups.len()]);
    let others = others.filter_map(|group| prover_of(view, group)).take(OTHER_GROUPS);
    // The poller is busy enough, so it comes last.
    let rest = delegates(view, own).skip(1).chain(delegates(view, own).take(1));
    first.into_iter().chain(others).chain(rest.filter(move |&delegate| Some(delegate) != first))
}
