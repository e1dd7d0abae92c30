//! Watches single peers: its neighbours always, and any other while it is in question.

use super::{aggregators, duties};
use crate::context::DetectorCx;
use crate::rhythm::EARLY;
use crate::{DetectorMessage, Unreachable};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::{LinkEvent, Manner};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::Cause;

/// A dying process may accept a connection or two before its port closes.
const REDIALS_PER_BEAT: u8 = 3;
/// How often a peer suspects one that is not its neighbour, before it leaves that to them.
const SECOND_OPINIONS: u32 = 3;

/// A late peer may be silent for so many times its delay longer, since its queue may be growing.
const DELAYS_FORGIVEN: u32 = 16;

/// A way round is looked for from this long before a suspicion. Most pauses end sooner.
const DETOUR_LEAD: Duration = Duration::from_millis(1900);

/// A beat that is this late may be lost, and nothing sends it again. Its sender is pinged within the
/// margin of the longest pause, or a pause that followed the loss would count from the beat before.
const OVERDUE: Duration = Duration::from_millis(50);

/// After much of the fabric has started, a member from before that has not answered in this time,
/// and several times the slack, is likely dead.
const NEVER_ANSWERED: Duration = Duration::from_millis(500);
/// A peer that watches this many inherits no more. If half were dead, each would come to watch them all.
const MOST_SUBJECTS: usize = 12;

/// The time between the beats that one neighbour gets. Where they take turns, the half that was due
/// the next beat misses it as soon as all would have, and two reporters make a conviction.
fn period(dcx: &DetectorCx) -> Duration {
    dcx.tuning.beat * if dcx.view.up_count() > dcx.scale.alternate_beats { 2 } else { 1 }
}

#[derive(Clone)]
struct Subject {
    /// The version since which it has been up.
    since: ViewVersion,
    neighbour: bool,
    /// Whether it is watched in place of a neighbour of its own that is likely dead.
    is_inherited: bool,
    /// Whether its own neighbours have been inherited.
    has_heir: bool,
    /// When it last showed that it runs and hears this peer.
    heard: Option<Time>,
    /// Where its silence is counted from, this peer's own stalls left out.
    silent_from: Time,
    /// Whether it has been pinged since it was last heard.
    pinged: bool,
    /// The delay that its last frame showed.
    delay: Duration,
    refused: bool,
    redials: u8,
    suspicions: u32,
    next_suspicion: Time,
}

impl Subject {
    fn new(since: ViewVersion, now: Time) -> Subject {
        Subject {
            since,
            neighbour: false,
            is_inherited: false,
            has_heir: false,
            heard: None,
            silent_from: now,
            pinged: false,
            delay: Duration::ZERO,
            refused: false,
            redials: 0,
            suspicions: 0,
            next_suspicion: now,
        }
    }

    fn heard_within(&self, now: Time, span: Duration) -> bool {
        self.heard.is_some_and(|heard| now - heard < span)
    }

    fn due(&self, dcx: &DetectorCx) -> Time {
        let expected =
            if self.neighbour && self.heard.is_some() { period(dcx) } else { dcx.tuning.beat };
        // Marking a late peer down, and up again, would cost its host two more views.
        let pause = dcx.tuning.longest_pause;
        let pause = pause + (self.delay * DELAYS_FORGIVEN).min(pause);
        let limit = self.silent_from + expected + pause + dcx.timeout_slack();
        if self.refused { self.next_suspicion } else { limit.max(self.next_suspicion) }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Observer {
    subjects: BTreeMap<PeerId, Subject>,
    next_beat: Time,
    /// Which half of the neighbours the next beat goes to.
    turn: bool,
    /// No suspicion is due before this.
    next_check: Time,
    /// A starved peer gathers its suspicions until then, so that a site's crash costs few messages.
    rests_until: Time,
    /// Subjects whose silence is close to a suspicion.
    unanswered: Vec<PeerId>,
}

impl Observer {
    pub fn poll(&mut self) -> Option<PeerId> {
        self.unanswered.pop()
    }

    pub fn deadline(&self) -> Time {
        if self.subjects.is_empty() { Time::NEVER } else { self.next_beat.min(self.next_check) }
    }

    pub fn on_view(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, neighbours: &[PeerId]) {
        let view = &dcx.view;
        self.subjects.retain(|peer, subject| {
            view.member(*peer).is_some_and(|member| member.since == subject.since)
                && view.is_up(*peer)
                && (!subject.neighbour || subject.pinged || neighbours.contains(peer))
        });
        for &peer in neighbours {
            if !self.watches(peer) {
                self.check_on(cx, dcx, peer);
            }
        }
        for (peer, subject) in &mut self.subjects {
            subject.neighbour = neighbours.contains(peer);
        }
    }

    /// Pings `peer`, and watches it until it answers.
    pub fn check_on(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, peer: PeerId) {
        let Some(member) = dcx.view.member(peer) else { return };
        if peer == dcx.me || !dcx.view.is_up(peer) {
            return;
        }
        if self.subjects.is_empty() {
            self.next_beat = cx.now + cx.rng.between(dcx.tuning.beat / 2, dcx.tuning.beat);
            self.next_check = self.next_beat;
        }
        let subject = self.subjects.entry(peer).or_insert(Subject::new(member.since, cx.now));
        if !subject.refused && subject.redials < REDIALS_PER_BEAT {
            subject.redials += 1;
            subject.pinged = true;
            dcx.ping(cx, [peer]);
        }
    }

    pub fn watches(&self, peer: PeerId) -> bool {
        self.subjects.contains_key(&peer)
    }

    pub fn on_link(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, peer: PeerId, event: LinkEvent) {
        match self.subjects.get_mut(&peer) {
            // Without a ping of its own, the refusal might be that of an earlier incarnation.
            Some(subject) if event == LinkEvent::Refused && subject.pinged => {
                if !subject.refused {
                    subject.refused = true;
                    subject.next_suspicion = cx.now;
                    self.next_check = self.next_check.min(self.rests_until.max(cx.now));
                    self.unanswered.push(peer);
                }
            }
            // A link was open after all, or a detour has been found.
            Some(subject) if subject.refused && event == LinkEvent::Broken => {
                (subject.refused, subject.redials) = (false, 0);
                self.check_on(cx, dcx, peer);
            }
            // A crash breaks a link at every peer. Those that can't afford a dial leave it to others.
            None if dcx.local_health.is_starved() => {}
            _ => self.check_on(cx, dcx, peer),
        }
    }

    pub fn on_delay(&mut self, peer: PeerId, delay: Duration) {
        self.subjects.entry(peer).and_modify(|subject| subject.delay = delay);
    }

    /// An answer to a poll or a site monitor is left out. It would put off the conviction by the
    /// time that the next beat is allowed, which is counted from the last beat.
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
    pub fn missed(&self, dcx: &DetectorCx, now: Time) -> usize {
        let missed = |peer: &PeerId| !self.subjects[peer].heard_within(now, dcx.tuning.beat * 3);
        self.neighbours().filter(missed).count()
    }

    /// Whether this peer seems to be the last that is both up and running. Otherwise its own
    /// neighbours, none of whom it has heard for so long, would have had it marked down.
    pub fn is_last(&self, dcx: &DetectorCx) -> bool {
        let mut neighbours = self.subjects.values().filter(|subject| subject.neighbour);
        neighbours.all(|subject| dcx.tuning.repeat * subject.suspicions > dcx.tuning.longest_pause)
    }

    /// All the beats that have come have been read.
    pub fn on_look(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, has_majority: bool) {
        if self.next_beat <= cx.now + EARLY {
            self.beat(cx, dcx, has_majority);
        }
        for (&peer, subject) in &mut self.subjects {
            let allowed = period(dcx) + OVERDUE + subject.delay * 4 + dcx.timeout_slack();
            if !subject.pinged && !subject.heard_within(cx.now, allowed) {
                subject.pinged = true;
                dcx.ping(cx, [peer]);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, has_majority: bool) {
        if cx.now < self.deadline() {
            return;
        }
        if self.next_beat <= cx.now {
            self.beat(cx, dcx, has_majority);
        }
        if cx.now < self.rests_until {
            self.next_check = self.next_check.max(self.rests_until);
            return;
        }
        let (mut suspected, mut repeats) = (Vec::new(), 0);
        self.next_check = Time::NEVER;
        for (&peer, subject) in &mut self.subjects {
            if subject.due(dcx) <= cx.now {
                subject.next_suspicion = cx.now + dcx.tuning.repeat;
                // A refusal is evidence by itself, but repeating it is futile in a minority.
                if dcx.is_up() && (has_majority || (subject.refused && subject.suspicions == 0)) {
                    let cause = if subject.refused { Cause::Refused } else { Cause::Silent };
                    suspected.push(Unreachable { peer, since: subject.since, cause });
                    repeats = repeats.max(subject.suspicions);
                    subject.suspicions = subject.suspicions.saturating_add(1);
                }
            }
            self.next_check = self.next_check.min(subject.due(dcx));
        }
        if !suspected.is_empty() {
            self.rests_until = cx.now + (4 * dcx.local_health.lag()).min(2 * dcx.tuning.repeat);
            let last = self.is_last(dcx).then_some(dcx.me);
            for aggregator in aggregators(&dcx.view, repeats, cx.rng).into_iter().chain(last) {
                dcx.send(cx, aggregator, DetectorMessage::Suspect(suspected.clone()));
            }
        }
    }

    /// Watches the neighbours of the likely dead until they answer. A member whose neighbours have
    /// died with it would otherwise have its silence counted only from their conviction.
    fn inherit(&mut self, cx: &mut Cx, dcx: &DetectorCx) {
        let started = dcx.view.member(dcx.me).map_or(ViewVersion(0), |me| me.since);
        let mut orphans = Vec::new();
        for (&peer, subject) in &mut self.subjects {
            if subject.heard.is_none()
                && subject.since < started
                && cx.now - subject.silent_from >= NEVER_ANSWERED + 3 * dcx.timeout_slack()
                && !core::mem::replace(&mut subject.has_heir, true)
            {
                orphans.extend(duties::neighbours(&dcx.view, peer));
            }
        }
        for peer in orphans {
            if self.subjects.len() >= MOST_SUBJECTS {
                break;
            }
            if let Some(member) = dcx.view.member(peer).filter(|it| it.since < started) {
                cx.mark("watch-inherits");
                self.subjects
                    .entry(peer)
                    .or_insert(Subject::new(member.since, cx.now))
                    .is_inherited = true;
            }
        }
    }

    fn beat(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, has_majority: bool) {
        self.next_beat = cx.now + dcx.tuning.beat;
        // Without a majority it gives no more, and its dials may be what keeps it from having one.
        let is_futile = !has_majority && dcx.local_health.is_starved();
        let may_inherit = has_majority && dcx.startup_grace.is_some();
        let most = if is_futile { 1 } else { SECOND_OPINIONS };
        self.subjects.retain(|_, subject| {
            subject.neighbour || subject.suspicions < most || subject.is_inherited && may_inherit
        });
        if may_inherit && dcx.local_health.lag().is_zero() {
            self.inherit(cx, dcx);
        }
        let mut conviction_near = false;
        self.turn = !self.turn;
        let (period, mut is_due) = (period(dcx), self.turn);
        for (&peer, subject) in &mut self.subjects {
            subject.redials = 0;
            is_due ^= subject.neighbour;
            if dcx.is_up() && subject.heard_within(cx.now, period + dcx.tuning.beat / 4) {
                if is_due || period == dcx.tuning.beat {
                    dcx.send_as(cx, peer, Manner::Quiet, DetectorMessage::Beat);
                }
            } else {
                subject.pinged = true;
                dcx.ping(cx, [peer]);
            }
            if subject.due(dcx) < cx.now + DETOUR_LEAD {
                self.unanswered.push(peer);
            }
            conviction_near |= subject.suspicions == 0 && subject.due(dcx) < self.next_beat;
        }
        // To a starved peer all neighbours seem late, and it can least afford the handshakes.
        if conviction_near && has_majority && dcx.local_health.lag().is_zero() {
            // Opening the links now keeps the handshakes out of the time to a conviction.
            let aggregators = aggregators(&dcx.view, 0, cx.rng);
            dcx.ping(cx, aggregators);
        }
    }
}
