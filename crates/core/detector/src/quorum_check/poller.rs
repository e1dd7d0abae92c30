//! A delegate's count of its own group.

use super::fresh_limit::FreshLimit;
use super::{Grade, MAX_WAITING, PROOF_LIFE, Question, Vote};
use crate::DetectorMessage;
use crate::context::{DetectorCx, group, quiet_if};
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};

/// A poll reports once its up members have answered. So that a paused member delays nobody, it also
/// reports soon after half of them have, but not before this age.
const FIRST_REPORT: Duration = Duration::from_millis(10);
/// Those that a report left out follow at this age or later, since every report goes to every asker.
const STRAGGLERS: Duration = Duration::from_millis(120);
const MAX_POLLS: usize = 16;

#[derive(Clone)]
struct Poll {
    began: Time,
    /// Each with the newest version that it had adopted or voted for.
    answered: Vec<(PeerId, ViewVersion)>,
    /// How many of `answered` the askers have been told.
    reported: usize,
    up: usize,
    size: usize,
    askers: Vec<Question>,
    next_report: Time,
}

impl Poll {
    fn tell(
        &self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        asker: &Question,
        votes: &[(PeerId, ViewVersion)],
    ) {
        if !votes.is_empty() {
            let (stamp, lead) = (asker.stamp, asker.lead(self.began));
            let (peers, newest) = (votes.iter().map(|vote| vote.0).collect(), dcx.newest);
            let ahead = votes.iter().filter(|vote| vote.1 > newest).map(|vote| vote.0).collect();
            dcx.reply(
                cx,
                asker.from,
                quiet_if(asker.is_routine),
                DetectorMessage::Counted { stamp, lead, peers, newest, ahead },
            );
        }
    }

    fn report(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        for asker in &self.askers {
            self.tell(cx, dcx, asker, &self.answered[self.reported..]);
        }
        (self.reported, self.next_report) = (self.answered.len(), Time::NEVER);
    }
}

#[derive(Clone, Default)]
pub(crate) struct Poller {
    polls: VecDeque<Poll>,
    /// Questions that need a poll newer than any so far.
    waiting: Vec<Question>,
    /// When that poll begins.
    next_poll: Option<Time>,
    /// How long the last poll took to hear half of the group.
    usual: Duration,
    /// Of the polls for fresh proofs. The others are few, because each serves for a while.
    fresh_limit: FreshLimit,
}

impl Poller {
    pub fn deadline(&self) -> Time {
        let start = self.next_poll.unwrap_or(Time::NEVER);
        self.polls.iter().map(|poll| poll.next_report).fold(start, Time::min)
    }

    pub fn on_count(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, question: Question) {
        match self.polls.back_mut().filter(|poll| poll.began > question.floor()) {
            Some(poll) => {
                poll.tell(cx, dcx, &question, &poll.answered[..poll.reported]);
                if poll.reported < poll.size && poll.askers.len() < MAX_WAITING {
                    poll.askers.push(question);
                }
            }
            None if self.waiting.len() < MAX_WAITING && !cx.rare("watch-poller-full") => {
                self.waiting.push(question);
                // A slow network gets fewer polls.
                let rest = (self.usual * 2).min(dcx.tuning.hedge * 3);
                let rested = self.polls.back().map_or(cx.now, |poll| poll.began + rest);
                self.next_poll = Some(self.fresh_limit.next().max(rested));
            }
            None => cx.mark("watch-too-many-counts"),
        }
    }

    pub fn on_pong(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        Vote { peer, voted }: Vote,
        asked: Time,
        arrived: Time,
    ) {
        let Some(poll) = self.polls.iter_mut().find(|poll| poll.began == asked) else { return };
        let group_of = |peer| dcx.view.group_of(peer).map(|(group, _)| group);
        if group_of(peer) != group_of(dcx.me) || poll.answered.iter().any(|it| it.0 == peer) {
            return;
        }
        poll.answered.push((peer, voted));
        let age = arrived - poll.began;
        if poll.answered.len() == poll.up / 2 + 1 {
            self.usual = age;
        }
        if [poll.up, poll.size].contains(&poll.answered.len()) {
            return poll.report(cx, dcx);
        }
        let due = if (poll.answered.len() - poll.reported) * 2 > poll.up {
            (age + (age / 2).min(STRAGGLERS)).max(FIRST_REPORT)
        } else {
            let least = if poll.reported == 0 { FIRST_REPORT * 2 } else { STRAGGLERS };
            (age.max(self.usual) * 2).max(least)
        };
        poll.next_report = poll.next_report.min(poll.began + due + dcx.local_health.lag());
    }

    pub fn tick(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        for poll in &mut self.polls {
            if poll.next_report <= cx.now {
                poll.report(cx, dcx);
            }
        }
        if self.next_poll.take_if(|at| *at <= cx.now).is_some() {
            self.begin(cx, dcx);
        }
    }

    fn begin(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        if self.waiting.iter().any(|question| question.max_lead < dcx.tuning.hedge) {
            self.fresh_limit.started(cx.now, dcx, Grade::Proof);
        }
        let view = dcx.view.clone();
        let group = group(&view, dcx.me);
        self.polls.retain(|poll| poll.reported < poll.size && cx.now - poll.began < PROOF_LIFE);
        if self.polls.len() == MAX_POLLS {
            self.polls.pop_front();
        }
        let is_routine = self.waiting.iter().all(|question| question.is_routine);
        // The answers to a routine poll wake nobody.
        let look_at = cx.now + FIRST_REPORT + self.usual * 2;
        self.polls.push_back(Poll {
            began: cx.now,
            answered: Vec::with_capacity(group.len()),
            reported: 0,
            up: group.iter().filter(|&&peer| view.is_up(peer)).count(),
            size: group.len(),
            askers: core::mem::take(&mut self.waiting),
            next_report: if is_routine { look_at } else { Time::NEVER },
        });
        // Members that are down count too, as they do when views are agreed.
        dcx.poll(cx, group.iter().copied(), is_routine);
    }
}
