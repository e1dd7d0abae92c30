//! Watches single peers: its neighbours always, and any other while it is suspected.

use super::judges;
use crate::WatchMessage;
use crate::post::Post;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::LinkEvent;
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::Cause;

/// A dying process may accept a connection or two before its port closes.
const REDIALS_PER_BEAT: u8 = 3;
/// How often a peer accuses one that is not its neighbour, before it leaves that to them.
const SECOND_OPINIONS: u32 = 3;

/// A way round is looked for from this long before an accusation. Most pauses end sooner.
const DETOUR_LEAD: Duration = Duration::from_millis(1900);

/// The time between the beats that one neighbour gets. Where they take turns, the half that was due
/// the next beat misses it as soon as all would have, and two accusers make a verdict.
fn period(post: &Post) -> Duration {
    post.tuning.beat * if post.view.up_count() > post.scale.alternate_beats { 2 } else { 1 }
}

#[derive(Clone)]
struct Subject {
    /// The version since which it has been up.
    since: ViewVersion,
    neighbour: bool,
    /// When it last showed that it runs and hears this peer.
    heard: Option<Time>,
    /// Where its silence is counted from, this peer's own stalls left out.
    silent_from: Time,
    /// Whether it has been pinged since it was last heard.
    pinged: bool,
    refused: bool,
    redials: u8,
    accusations: u32,
    next_accusation: Time,
}

impl Subject {
    fn new(since: ViewVersion, now: Time) -> Subject {
        Subject {
            since,
            neighbour: false,
            heard: None,
            silent_from: now,
            pinged: false,
            refused: false,
            redials: 0,
            accusations: 0,
            next_accusation: now,
        }
    }

    fn heard_within(&self, now: Time, span: Duration) -> bool {
        self.heard.is_some_and(|heard| now - heard < span)
    }

    fn due(&self, post: &Post) -> Time {
        let expected =
            if self.neighbour && self.heard.is_some() { period(post) } else { post.tuning.beat };
        let limit = self.silent_from + expected + post.tuning.longest_pause + post.allowance();
        if self.refused { self.next_accusation } else { limit.max(self.next_accusation) }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Observer {
    subjects: BTreeMap<PeerId, Subject>,
    next_beat: Time,
    /// Which half of the neighbours the next beat goes to.
    turn: bool,
    /// No accusation is due before this.
    next_check: Time,
    /// Subjects whose silence is close to an accusation.
    unanswered: Vec<PeerId>,
}

impl Observer {
    pub fn poll(&mut self) -> Option<PeerId> {
        self.unanswered.pop()
    }

    pub fn deadline(&self) -> Time {
        if self.subjects.is_empty() { Time::NEVER } else { self.next_beat.min(self.next_check) }
    }

    pub fn on_view(&mut self, cx: &mut Cx, post: &mut Post, neighbours: &[PeerId]) {
        let view = &post.view;
        self.subjects.retain(|peer, subject| {
            view.member(*peer).is_some_and(|member| member.since == subject.since)
                && view.is_up(*peer)
                && (!subject.neighbour || subject.pinged || neighbours.contains(peer))
        });
        for &peer in neighbours {
            if !self.watches(peer) {
                self.suspect(cx, post, peer);
            }
        }
        for (peer, subject) in &mut self.subjects {
            subject.neighbour = neighbours.contains(peer);
        }
    }

    /// Pings `peer`, and watches it until it answers.
    pub fn suspect(&mut self, cx: &mut Cx, post: &mut Post, peer: PeerId) {
        let Some(member) = post.view.member(peer) else { return };
        if peer == post.me || !post.view.is_up(peer) {
            return;
        }
        if self.subjects.is_empty() {
            self.next_beat = cx.now + cx.rng.between(post.tuning.beat / 2, post.tuning.beat);
            self.next_check = self.next_beat;
        }
        let subject = self.subjects.entry(peer).or_insert(Subject::new(member.since, cx.now));
        if !subject.refused && subject.redials < REDIALS_PER_BEAT {
            subject.redials += 1;
            subject.pinged = true;
            post.ping(cx, [peer]);
        }
    }

    pub fn watches(&self, peer: PeerId) -> bool {
        self.subjects.contains_key(&peer)
    }

    pub fn on_link(&mut self, cx: &mut Cx, post: &mut Post, peer: PeerId, event: LinkEvent) {
        match self.subjects.get_mut(&peer) {
            // Without a ping of its own, the refusal might be that of an earlier incarnation.
            Some(subject) if event == LinkEvent::Refused && subject.pinged => {
                if !subject.refused {
                    subject.refused = true;
                    subject.next_accusation = cx.now;
                    self.next_check = cx.now;
                    self.unanswered.push(peer);
                }
            }
            // A link was open after all, or a detour has been found.
            Some(subject) if subject.refused && event == LinkEvent::Broken => {
                (subject.refused, subject.redials) = (false, 0);
                self.suspect(cx, post, peer);
            }
            _ => self.suspect(cx, post, peer),
        }
    }

    /// An answer to a poll or a patrol is left out. It would put off the verdict by the time that
    /// the next beat is allowed, which is counted from the last beat.
    pub fn on_pong(&mut self, peer: PeerId, now: Time) {
        if self.subjects.get(&peer).is_some_and(|subject| subject.pinged) {
            self.on_life(peer, now);
        }
    }

    /// `peer` runs, and hears this peer.
    pub fn on_life(&mut self, peer: PeerId, now: Time) {
        match self.subjects.get_mut(&peer) {
            Some(subject) if subject.neighbour => {
                let fresh = Subject::new(subject.since, now);
                *subject = Subject {
                    neighbour: true,
                    heard: Some(now),
                    redials: subject.redials,
                    ..fresh
                };
            }
            Some(_) => drop(self.subjects.remove(&peer)),
            None => {}
        }
    }

    /// Leaves `span`, in which this peer could not have heard anyone, out of every silence.
    pub fn discount(&mut self, now: Time, span: Duration) {
        for subject in self.subjects.values_mut() {
            subject.silent_from = (subject.silent_from + span).min(now);
        }
    }

    pub fn neighbours(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.subjects.iter().filter(|(_, subject)| subject.neighbour).map(|(&peer, _)| peer)
    }

    /// How many neighbours it has not been in contact with lately.
    pub fn missed(&self, post: &Post, now: Time) -> usize {
        let missed = |peer: &PeerId| !self.subjects[peer].heard_within(now, post.tuning.beat * 3);
        self.neighbours().filter(missed).count()
    }

    /// Whether this peer seems to be the last that is both up and running. Otherwise its own
    /// neighbours, none of whom it has heard for so long, would have had it marked down.
    pub fn is_last(&self, post: &Post) -> bool {
        let mut neighbours = self.subjects.values().filter(|subject| subject.neighbour);
        neighbours
            .all(|subject| post.tuning.repeat * subject.accusations > post.tuning.longest_pause)
    }

    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post, has_majority: bool) {
        if cx.now < self.deadline() {
            return;
        }
        if self.next_beat <= cx.now {
            self.beat(cx, post, has_majority);
        }
        let (mut accused, mut repeats) = (Vec::new(), 0);
        self.next_check = Time::NEVER;
        for (&peer, subject) in &mut self.subjects {
            if subject.due(post) <= cx.now {
                subject.next_accusation = cx.now + post.tuning.repeat;
                // A refusal is evidence by itself, but repeating it is futile in a minority.
                if post.is_up() && (has_majority || (subject.refused && subject.accusations == 0)) {
                    let cause = if subject.refused { Cause::Refused } else { Cause::Silent };
                    accused.push((peer, subject.since, cause));
                    repeats = repeats.max(subject.accusations);
                    subject.accusations = subject.accusations.saturating_add(1);
                }
            }
            self.next_check = self.next_check.min(subject.due(post));
        }
        if !accused.is_empty() {
            let last = self.is_last(post).then_some(post.me);
            for judge in judges(&post.view, repeats, cx.rng).into_iter().chain(last) {
                post.send(cx, judge, WatchMessage::Accuse(accused.clone()));
            }
        }
    }

    fn beat(&mut self, cx: &mut Cx, post: &mut Post, has_majority: bool) {
        self.next_beat = cx.now + post.tuning.beat;
        self.subjects
            .retain(|_, subject| subject.neighbour || subject.accusations < SECOND_OPINIONS);
        let mut verdict_near = false;
        self.turn = !self.turn;
        let (period, mut is_due) = (period(post), self.turn);
        for (&peer, subject) in &mut self.subjects {
            subject.redials = 0;
            is_due ^= subject.neighbour;
            if post.is_up() && subject.heard_within(cx.now, period + post.tuning.beat / 4) {
                if is_due || period == post.tuning.beat {
                    post.send(cx, peer, WatchMessage::Beat);
                }
            } else {
                subject.pinged = true;
                post.ping(cx, [peer]);
            }
            if subject.due(post) < cx.now + DETOUR_LEAD {
                self.unanswered.push(peer);
            }
            verdict_near |= subject.accusations == 0 && subject.due(post) < self.next_beat;
        }
        if verdict_near && has_majority {
            // Opening the links now keeps the handshakes out of the time to a verdict.
            let judges = judges(&post.view, 0, cx.rng);
            post.ping(cx, judges);
        }
    }
}
