//! A relay's count of its own group.

use super::pace::Pace;
use super::{MAX_WAITING, Question};
use crate::WatchMessage;
use crate::post::{Post, group};
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time};

/// A poll reports once its up members have answered. So that a paused member delays nobody, it
/// also reports at this age, and then at ages that grow fourfold.
const FIRST_REPORT: Duration = Duration::from_millis(10);
const LAST_REPORT: Duration = Duration::from_millis(640);
const MAX_POLLS: usize = 16;

#[derive(Clone)]
struct Poll {
    began: Time,
    answered: Vec<PeerId>,
    /// How many of `answered` the askers have been told.
    reported: usize,
    up: usize,
    size: usize,
    askers: Vec<Question>,
    next_report: Time,
}

impl Poll {
    fn tell(&self, cx: &mut Cx, post: &mut Post, asker: &Question, peers: &[PeerId]) {
        if !peers.is_empty() {
            let (stamp, lead) = (asker.stamp, asker.arrived - self.began);
            let (peers, newest) = (peers.into(), post.newest);
            post.reply(cx, asker.from, WatchMessage::Counted { stamp, lead, peers, newest });
        }
    }

    fn report(&mut self, cx: &mut Cx, post: &mut Post) {
        for asker in &self.askers {
            self.tell(cx, post, asker, &self.answered[self.reported..]);
        }
        self.reported = self.answered.len();
    }
}

#[derive(Clone, Default)]
pub(crate) struct Poller {
    polls: VecDeque<Poll>,
    /// Questions that need a poll newer than any so far.
    waiting: Vec<Question>,
    pace: Pace,
}

impl Poller {
    pub fn deadline(&self) -> Time {
        let start = if self.waiting.is_empty() { Time::NEVER } else { self.pace.next() };
        self.polls.iter().map(|poll| poll.next_report).fold(start, Time::min)
    }

    pub fn on_count(&mut self, cx: &mut Cx, post: &mut Post, question: Question) {
        match self.polls.back_mut().filter(|poll| poll.began > question.floor()) {
            Some(poll) => {
                poll.tell(cx, post, &question, &poll.answered[..poll.reported]);
                if poll.next_report != Time::NEVER && poll.askers.len() < MAX_WAITING {
                    poll.askers.push(question);
                }
            }
            None if self.waiting.len() < MAX_WAITING && !cx.rare("watch-poller-full") => {
                self.waiting.push(question)
            }
            None => cx.mark("watch-too-many-counts"),
        }
    }

    pub fn on_pong(&mut self, cx: &mut Cx, post: &mut Post, peer: PeerId, asked: Time) {
        let mut open = self.polls.iter_mut().filter(|poll| poll.next_report != Time::NEVER);
        let Some(poll) = open.find(|poll| poll.began == asked) else { return };
        let group_of = |peer| post.view.group_of(peer).map(|(group, _)| group);
        if group_of(peer) != group_of(post.me) || poll.answered.contains(&peer) {
            return;
        }
        poll.answered.push(peer);
        if poll.answered.len() >= poll.size {
            poll.next_report = Time::NEVER;
            poll.report(cx, post);
        } else if poll.answered.len() == poll.up {
            poll.report(cx, post);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post) {
        for poll in &mut self.polls {
            if poll.next_report <= cx.now {
                poll.report(cx, post);
                let age = cx.now - poll.began;
                poll.next_report =
                    if age < LAST_REPORT { poll.began + age * 4 } else { Time::NEVER };
            }
        }
        while self.polls.len() > 1 && self.polls[0].next_report == Time::NEVER {
            self.polls.pop_front();
        }
        if !self.waiting.is_empty() && self.pace.next() <= cx.now {
            self.begin(cx, post);
        }
    }

    fn begin(&mut self, cx: &mut Cx, post: &mut Post) {
        self.pace.started(cx.now, post);
        let view = post.view.clone();
        let group = group(&view, post.me);
        if self.polls.len() == MAX_POLLS {
            self.polls.pop_front();
        }
        self.polls.push_back(Poll {
            began: cx.now,
            answered: Vec::with_capacity(group.len()),
            reported: 0,
            up: group.iter().filter(|&&peer| view.is_up(peer)).count(),
            size: group.len(),
            askers: core::mem::take(&mut self.waiting),
            next_report: cx.now + FIRST_REPORT + post.strain.lag(),
        });
        // Members that are down count too, as they do when views are agreed.
        post.ping(cx, group.iter().copied());
    }
}
