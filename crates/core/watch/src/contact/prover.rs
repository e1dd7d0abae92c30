//! A relay's rounds, which add up the groups' counts until they make a majority.

use super::pace::Pace;
use super::{MAX_WAITING, PROOF_LIFE, Question, Silent, before};
use crate::post::Post;
use crate::{Roster, WatchMessage};
use alloc::{collections::VecDeque, vec, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time};

const MAX_ROUNDS: usize = 16;
/// How often a round turns to other relays before a new round takes over.
const RETRIES: u32 = 2;
/// How long one member stands in for a group whose relays are all silent.
const STAND_IN_MS: u64 = 5000;
/// Members with nearby ids may share a machine. This is a prime above any group's size.
const STAND_IN_STRIDE: usize = 7919;

#[derive(Clone)]
struct Round {
    began: Time,
    max_lead: Duration,
    /// The lead of the oldest evidence counted.
    lead: Duration,
    /// One bit for each peer id.
    seen: Vec<u64>,
    count: usize,
    groups_heard: Vec<bool>,
    /// Whether it pings everyone, with no relays between.
    direct: bool,
    retries: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Prover {
    /// Unfinished rounds, oldest first, all in the present roster.
    rounds: VecDeque<Round>,
    waiting: Vec<Question>,
    /// When the newest proof in the present roster began.
    proven: Option<Time>,
    /// Whether some question needs a round newer than any that runs.
    needs_round: bool,
    retry_at: Option<Time>,
    /// Retries since the last proof.
    failures: u32,
    pace: Pace,
}

impl Prover {
    pub fn deadline(&self) -> Time {
        let start = if self.needs_round { self.pace.next() } else { Time::NEVER };
        start.min(self.retry_at.unwrap_or(Time::NEVER))
    }

    /// A count in one roster says nothing about a majority of another.
    pub fn on_new_roster(&mut self) {
        self.rounds.clear();
        self.proven = None;
        self.needs_round = !self.waiting.is_empty();
    }

    pub fn on_prove(&mut self, cx: &mut Cx, post: &mut Post, question: Question) {
        let floor = question.floor();
        if let Some(since) = self.proven.filter(|&since| since > floor) {
            return answer(cx, post, &question, since);
        }
        if self.waiting.len() == MAX_WAITING || cx.rare("watch-prover-full") {
            return cx.mark("watch-too-many-proofs");
        }
        self.waiting.push(question);
        if self.failures > 0 {
            post.reply(cx, question.from, WatchMessage::Unproven);
        }
        // A relay that is cut off keeps to its slow retries, however often it is asked.
        let covered = self.rounds.iter().any(|round| before(round.began, round.max_lead) > floor);
        self.needs_round |= !covered && (self.failures <= RETRIES || self.retry_at.is_none());
    }

    pub fn on_counted(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        relay: PeerId,
        (asked, lead): (Time, Duration),
        peers: &[PeerId],
    ) {
        let Some(round) = self.rounds.iter_mut().find(|round| round.began == asked) else { return };
        if lead > round.max_lead {
            return;
        }
        round.lead = round.lead.max(lead);
        if let Some(heard) =
            post.view.group_of(relay).and_then(|(at, _)| round.groups_heard.get_mut(at))
        {
            *heard = true;
        }
        let twice = cx.bug("watch-count-twice");
        for &peer in peers.iter().filter(|&&peer| post.view.group_of(peer).is_some()) {
            let Some(word) = round.seen.get_mut(peer.0 as usize / 64) else { continue };
            let bit = 1 << (peer.0 % 64);
            round.count += usize::from(*word & bit == 0 || twice);
            *word |= bit;
        }
        if round.count * 2 > post.view.roster_len() {
            let since = before(round.began, round.lead);
            self.rounds.retain(|round| round.began != asked && round.began > since);
            self.finish(cx, post, since);
        }
    }

    pub fn on_pong(&mut self, cx: &mut Cx, post: &mut Post, peer: PeerId, asked: Time) {
        if self.rounds.iter().any(|round| round.direct && round.began == asked) {
            self.on_counted(cx, post, peer, (asked, Duration::ZERO), &[peer]);
        }
    }

    fn finish(&mut self, cx: &mut Cx, post: &mut Post, since: Time) {
        self.proven = self.proven.max(Some(since));
        self.failures = 0;
        for question in self.waiting.extract_if(.., |question| question.floor() <= since) {
            answer(cx, post, &question, since);
        }
        if self.waiting.is_empty() {
            self.rounds.clear();
            (self.retry_at, self.needs_round) = (None, false);
        } else if self.rounds.is_empty() {
            self.needs_round = true;
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post, silent: &mut Silent) {
        if self.retry_at.is_some_and(|at| at <= cx.now) {
            self.retry(cx, post, silent);
        }
        if self.needs_round && self.pace.next() <= cx.now {
            self.begin(cx, post, silent);
        }
    }

    fn retry(&mut self, cx: &mut Cx, post: &mut Post, silent: &mut Silent) {
        self.retry_at = None;
        self.waiting.retain(|question| cx.now - question.arrived < PROOF_LIFE);
        self.rounds.retain(|round| cx.now - round.began < PROOF_LIFE);
        if self.waiting.is_empty() {
            (self.failures, self.needs_round) = (0, false);
            return;
        }
        cx.mark("watch-round-retried");
        if self.failures == 0 {
            for question in &self.waiting {
                post.reply(cx, question.from, WatchMessage::Unproven);
            }
        }
        self.failures = self.failures.saturating_add(1);
        match self.rounds.back_mut() {
            Some(round) if round.retries < RETRIES && self.failures <= RETRIES => {
                round.retries += 1;
                self.ask(cx, post, silent);
            }
            _ => self.needs_round = true,
        }
    }

    fn begin(&mut self, cx: &mut Cx, post: &mut Post, silent: &mut Silent) {
        self.needs_round = false;
        let Some(floor) = self.waiting.iter().map(Question::floor).max() else { return };
        let Post { view, tuning, .. } = &*post;
        self.pace.started(cx.now, post);
        let fresh = self.waiting.iter().any(|question| question.max_lead < tuning.hedge);
        // Relays that keep failing share their polls again, or each would have everyone pinged.
        let max_lead = if fresh || (1..=RETRIES).contains(&self.failures) {
            Duration::ZERO
        } else {
            tuning.poll_reuse
        };
        if self.rounds.len() == MAX_ROUNDS {
            self.rounds.pop_front();
        }
        self.rounds.push_back(Round {
            began: cx.now,
            max_lead: max_lead.min(cx.now - floor),
            lead: Duration::ZERO,
            seen: vec![0; view.id_limit().div_ceil(64)],
            count: 0,
            groups_heard: vec![false; view.groups().len()],
            direct: view.roster_len() <= tuning.direct_roster
                || (fresh && view.roster_len() <= tuning.direct_fresh_roster),
            retries: 0,
        });
        self.ask(cx, post, silent);
    }

    /// Puts the newest round's question to those that have not answered it.
    fn ask(&mut self, cx: &mut Cx, post: &mut Post, silent: &mut Silent) {
        let Some(round) = self.rounds.back() else { return };
        let cut_off = self.failures > RETRIES;
        self.retry_at =
            Some(cx.now + post.tuning.hedge * if cut_off { 3 } else { 1 } + post.allowance());
        let (view, stamp) = (post.view.clone(), post.stamp(round.began));
        if round.direct {
            for (peer, _) in view.members() {
                post.send(cx, peer, WatchMessage::Ping(stamp));
            }
            return;
        }
        for (group, _) in
            view.groups().iter().zip(&round.groups_heard).filter(|(_, heard)| !**heard)
        {
            let mut chosen = silent.choose(post, group, cx.now, round.retries > 0);
            if chosen.is_empty() && !group.is_empty() {
                // Each stand-in opens links to all of its group, so provers go by the wall clock
                // to pick the same one.
                let turn = (cx.wall_ms / STAND_IN_MS) as usize % group.len();
                let in_turn = group[turn * STAND_IN_STRIDE % group.len()];
                chosen.push(if post.is_large() { in_turn } else { cx.rng.pick(group) });
            }
            // Dialling a dead site is wasted, unless a majority can't be had without it.
            for relay in chosen.into_iter().filter(|&relay| self.failures > 0 || view.is_up(relay))
            {
                silent.asked(post, relay, cx.now);
                post.send(cx, relay, WatchMessage::Count { stamp, max_lead: round.max_lead });
            }
        }
    }
}

fn answer(cx: &mut Cx, post: &mut Post, question: &Question, since: Time) {
    let (stamp, lead, roster) = (question.stamp, question.arrived - since, Roster::of(&post.view));
    post.reply(
        cx,
        question.from,
        WatchMessage::Proven { stamp, lead, roster, newest: post.newest },
    );
}
