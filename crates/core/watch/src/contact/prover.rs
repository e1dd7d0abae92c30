//! A relay's rounds, which ask the groups for counts until those make a majority.

use super::holder::prover_of;
use super::pace::Pace;
use super::relays::{Patience, Relays, WINDOW};
use super::tally::Tally;
use super::{Desk, Grade, PROOF_LIFE, Question, evidence};
use crate::post::{Post, group, relays};
use crate::{Roster, WatchMessage};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// For how many hedges a round that is held up turns to other relays, before the next may begin.
const ROUND_HEDGES: u32 = 3;
/// How many hedges a relay may take when all are slow.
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
    relays: Relays,
    /// The newest round. Answers to earlier ones still count.
    round: Option<Round>,
    /// When that round turns to other relays, while it is unfinished.
    retry_at: Option<Time>,
    /// What the next round is for, and the earliest time for it.
    next: Option<Need>,
    not_before: Time,
    /// Retries since a count last answered a question.
    stalls: u32,
    pace: Pace,
    /// Whether a confirmation has long waited for a view that peers have voted for.
    pub awaits_decision: bool,
}

impl Prover {
    pub fn deadline(&self) -> Time {
        self.next_round().min(self.retry_at.unwrap_or(Time::NEVER))
    }

    fn next_round(&self) -> Time {
        match self.next {
            Some(Need { fresh: true, .. }) => self.not_before.max(self.pace.next()),
            Some(_) => self.not_before,
            None => Time::NEVER,
        }
    }

    pub fn on_view(&mut self, cx: &mut Cx, post: &mut Post, desk: &mut Desk, old: &View) {
        if self.next.is_none() && self.round.is_some_and(|round| cx.now - round.began > RETIRES) {
            *self = Prover::default();
        }
        self.relays.on_view(cx.now, old, &post.view);
        if self.round.is_some() && Roster::of(old) != Roster::of(&post.view) {
            self.tally.recount(&post.view);
            self.publish(cx, post, desk);
        } else if self.tally.held_since.is_some() {
            self.publish(cx, post, desk);
        }
    }

    /// Leaves out `span`, in which this peer was stalled.
    pub fn discount(&mut self, now: Time, span: Duration) {
        self.relays.discount(now, span);
    }

    pub fn on_prove(&mut self, cx: &mut Cx, post: &mut Post, desk: &mut Desk, question: Question) {
        self.publish(cx, post, desk);
        if !desk.take(cx, post, question) {
            return;
        }
        // A further prover needs a link to every group, which an overloaded machine can't afford.
        if post.is_large()
            && post.strain.allowance() > post.tuning.hedge
            && prover_of(&post.view, group(&post.view, post.me)) != Some(post.me)
        {
            return post.reply(cx, question.from, WatchMessage::Unproven);
        }
        if self.stalls >= ROUND_HEDGES {
            post.reply(cx, question.from, WatchMessage::Unproven);
        }
        let (floor, fresh) = (question.floor(), question.max_lead < post.tuning.proof_reuse);
        let running = self.round.filter(|_| self.retry_at.is_some());
        if running.is_none_or(|round| round.need.floor <= floor) {
            let need = self.next.get_or_insert(Need { floor, fresh });
            *need = Need { floor: floor.max(need.floor), fresh: fresh || need.fresh };
        }
    }

    pub fn on_counted(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        desk: &mut Desk,
        relay: PeerId,
        (asked, lead): (Time, Duration),
        votes: impl Iterator<Item = (PeerId, ViewVersion)>,
    ) {
        self.relays.heard(cx.now, relay, Some(asked));
        // Any other lead is an age by the relay's clock, which may have stood still meanwhile.
        let is_ordered = lead.is_zero();
        if let Some(at) = evidence(asked, lead).filter(|_| is_ordered || desk.grade == Grade::Proof)
        {
            self.count(cx, post, desk, at, votes);
        }
    }

    pub fn on_pong(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        desk: &mut Desk,
        vote: (PeerId, ViewVersion),
        at: Time,
    ) {
        self.count(cx, post, desk, at, [vote].into_iter());
    }

    fn count(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        desk: &mut Desk,
        at: Time,
        votes: impl Iterator<Item = (PeerId, ViewVersion)>,
    ) {
        if self.round.is_none() {
            return;
        }
        self.tally.release(&post.view, post.newest);
        for (peer, voted) in votes {
            match desk.grade {
                Grade::Proof => self.tally.note(&post.view, peer, at),
                Grade::Confirmation => self.tally.note_vote(&post.view, peer, (at, voted)),
            }
        }
        if desk.has_waiting() {
            self.publish(cx, post, desk);
        }
    }

    /// Gives the desk what the tally proves.
    fn publish(&mut self, cx: &mut Cx, post: &mut Post, desk: &mut Desk) {
        self.tally.release(&post.view, post.newest);
        let roster = post.view.roster_len() >> u32::from(cx.bug("watch-count-twice"));
        if let Some(since) = self.tally.advance(roster)
            && desk.offer(cx, post, since, Roster::of(&post.view))
        {
            self.stalls = 0;
        }
        self.next.take_if(|need| desk.since() > Some(need.floor));
        if let Some(round) = self.round.filter(|round| desk.since() >= Some(round.need.floor))
            && self.retry_at.take().is_some()
        {
            self.not_before =
                self.not_before.min(cx.now + (cx.now - round.began).max(post.spacing()));
        }
    }

    /// Relays get `lenience` more time than usual.
    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post, desk: &mut Desk, lenience: Duration) {
        if self.deadline() <= cx.now {
            self.publish(cx, post, desk);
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
            let rest = self.relays.usual_delay(post, cx.now) / 2;
            self.not_before =
                round.began + rest.min(PROOF_LIFE / 2).max(post.hedge() * ROUND_HEDGES);
            if round.retries < ROUND_HEDGES {
                self.ask(cx, post, desk.grade, lenience);
            }
        }
        if self.next_round() <= cx.now
            && let Some(Need { floor, fresh }) = self.next.take()
        {
            if self.round.is_none() {
                self.tally.recount(&post.view);
            }
            if fresh {
                self.pace.started(cx.now, post);
            }
            let need = Need { floor: floor.max(cx.now.before(post.tuning.poll_reuse)), fresh };
            self.round = Some(Round { began: cx.now, need, retries: 0 });
            self.not_before = cx.now + post.spacing();
            self.ask(cx, post, desk.grade, lenience);
        }
    }

    /// Asks about the peers that the newest round still lacks.
    fn ask(&mut self, cx: &mut Cx, post: &mut Post, grade: Grade, lenience: Duration) {
        let Some(Round { began, need, retries }) = self.round else { return };
        let (view, hedge) = (post.view.clone(), post.hedge());
        self.retry_at = Some(cx.now + hedge);
        let lacks = |&peer: &PeerId| retries == 0 || !self.tally.has_heard(peer, need.floor);
        let is_small = view.roster_len() <= post.tuning.direct_fresh_roster;
        let is_direct = view.roster_len() <= post.tuning.direct_roster || (is_small && need.fresh);
        if is_direct || (is_small && retries > 0) {
            post.ping(cx, view.members().map(|(peer, _)| peer).filter(lacks));
        }
        if is_direct && retries == 0 {
            return;
        }
        let max_lead = if grade == Grade::Proof { cx.now - need.floor } else { Duration::ZERO };
        let stamp = post.stamp(cx.now);
        // When most relays are late, the next ones would be too, and their polls would add to it.
        let usual = self.relays.usual_delay(post, cx.now);
        let is_slow = usual * 2 > hedge;
        let answer = (usual * 3).min(hedge * MOST_HEDGES).max(hedge - hedge / 16) + lenience;
        let patience = match is_slow || !lenience.is_zero() {
            true => Patience::wary(post, answer),
            false => Patience::brisk(answer, if self.stalls > 1 { 3 } else { 1 }),
        };
        for group in view.groups().iter().filter(|group| group.iter().any(lacks)) {
            // Dialling a dead site is wasted, unless a majority can't be had without it.
            let may_serve = |&relay: &PeerId| self.stalls > 0 || view.is_up(relay);
            // Another relay may reach the members that one which has had its say did not.
            let quiet = cx.now.before(hedge / 2);
            let is_spent = |&relay: &PeerId| {
                retries > 1 && !is_slow && self.relays.is_done(relay, began, quiet)
            };
            let candidates = relays(&view, group).filter(|it| may_serve(it) && !is_spent(it));
            // While rounds succeed without a group, trying all its members would only open links.
            let most = if post.is_large() && retries == 0 { WINDOW } else { usize::MAX };
            for relay in self.relays.choose(cx, post, candidates.take(most), patience) {
                if retries == 0 || !self.relays.was_asked(relay, began) {
                    self.relays.asked(cx, relay);
                    post.send(cx, relay, WatchMessage::Count { stamp, max_lead });
                }
            }
        }
    }
}
