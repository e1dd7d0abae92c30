//! Watches a whole site from outside it.
//!
//! Peers pause one by one, and a site dies all at once. So while any member answers, the site is
//! there, and when a whole sample is silent there is no need to outwait a pause.

use super::aggregators;
use crate::DetectorMessage;
use crate::context::DetectorCx;
use crate::quorum_check::Renewer;
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::net::Manner;
use selvedge_types::{Cx, Duration, PeerId, SiteId, Time, ViewVersion};

/// Added to the expected round trip, for a link whose delay has never varied.
const SLACK: Duration = Duration::from_millis(15);
/// Assumed until a round trip has been measured. It allows for opening the link.
const FIRST_TIMEOUT: Duration = Duration::from_millis(600);
/// A new duty costs a link to each of the sample, so a strained peer puts it off for up to this long.
const LONGEST_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Listens to the beacon, or pings one member at a time until it has one.
    Calm,
    /// A flash was missed, so the whole sample was pinged.
    Challenged {
        at: Time,
    },
    /// None answered. The site monitor asks the rest of the fabric, to see that the fault is not
    /// its own.
    Proving {
        at: Time,
    },
    /// The proof is late.
    Unproven {
        at: Time,
    },
    /// The proof came late, perhaps because a cut healed, so the sample gets another challenge.
    Confirming,
    Suspecting {
        as_of: ViewVersion,
        repeats: u32,
    },
}

#[derive(Clone)]
pub(crate) struct SiteMonitor {
    pub site: SiteId,
    /// Each member, and whether it owes an answer.
    sampled: Vec<(PeerId, bool)>,
    /// Those that have refused a dial since the last challenge and the last answer.
    refusers: BTreeSet<PeerId>,
    turn: usize,
    /// The member whose flashes it expects.
    beacon: Option<PeerId>,
    /// The last beacon to miss a flash, and when. That costs a challenge, so others go first for a while.
    missed: Option<(PeerId, Time)>,
    next_round: Time,
    /// When the newest answered ping was sent.
    answered: Time,
    /// The smoothed round trip and its mean deviation.
    round_trip: Option<(Duration, Duration)>,
    phase: Phase,
    phase_ends: Time,
    /// False from a suspicion until the site is heard again. If the site's peers return though this
    /// site monitor still can't reach them, suspecting them again would make them flap.
    pub armed: bool,
    /// When it begins at the latest, unless it has.
    begins_by: Option<Time>,
}

impl SiteMonitor {
    pub fn new(site: SiteId, now: Time, armed: bool) -> SiteMonitor {
        SiteMonitor {
            site,
            sampled: Vec::new(),
            refusers: BTreeSet::new(),
            turn: 0,
            next_round: now,
            beacon: None,
            missed: None,
            answered: now,
            round_trip: None,
            phase: Phase::Calm,
            phase_ends: Time::NEVER,
            armed,
            begins_by: Some(now + LONGEST_DELAY),
        }
    }

    pub fn deadline(&self) -> Time {
        if self.beacon.is_some() { self.phase_ends } else { self.next_round.min(self.phase_ends) }
    }

    pub fn set_sample(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, sampled: &[PeerId]) {
        if self.sampled.iter().map(|(peer, _)| peer).eq(sampled) {
            return;
        }
        self.sampled = sampled.iter().map(|&peer| (peer, false)).collect();
        if !matches!(self.phase, Phase::Suspecting { .. }) {
            self.begin(cx, dcx);
        }
    }

    /// Opens the links to the sample.
    fn begin(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        // The duties of a peer that is views behind have most likely passed to another by now.
        let is_behind = dcx.newest.0 > dcx.view.version().0.saturating_add(1);
        if self.begins_by.is_some_and(|at| cx.now < at)
            && (is_behind || dcx.local_health.is_starved())
        {
            self.next_round = cx.now + dcx.tuning.beat;
            return;
        }
        (self.begins_by, self.round_trip) = (None, None);
        self.challenge(cx, dcx, Phase::Challenged { at: cx.now }, self.timeout());
    }

    fn timeout(&self) -> Duration {
        self.round_trip.map_or(FIRST_TIMEOUT, |(mean, deviation)| mean + deviation * 4 + SLACK)
    }

    /// The time between pings beside a beacon. Some networks are seconds late with the first packet to
    /// a machine after half a minute, and a challenge must not meet that.
    fn warming(&self, dcx: &DetectorCx) -> Duration {
        dcx.tuning.keep_warm * 3 / self.sampled.len().max(1) as u32
    }

    /// How late a flash may be.
    fn slack(&self) -> Duration {
        self.round_trip.map_or(FIRST_TIMEOUT, |(_, deviation)| deviation * 4 + SLACK)
    }

    fn measure(&mut self, sample: Duration) {
        let sample = sample.min(FIRST_TIMEOUT * 2);
        self.round_trip = Some(self.round_trip.map_or((sample, sample / 4), |(mean, spread)| {
            ((mean * 7 + sample) / 8, (spread * 3 + mean.abs_diff(sample)) / 4)
        }));
    }

    /// A member of the site answered the ping sent at `asked`, in so long a `round_trip`.
    pub fn on_pong(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        peer: PeerId,
        asked: Time,
        round_trip: Duration,
    ) {
        let seat = self.sampled.iter().position(|(member, _)| *member == peer);
        if let Some(seat) = seat {
            self.sampled[seat].1 = false;
            if asked >= self.answered {
                self.answered = asked + Duration::from_nanos(1);
                self.measure(round_trip);
            }
        }
        (self.armed, self.phase) = (true, Phase::Calm);
        self.refusers.clear();
        let missed_at = self.missed.filter(|it| it.0 == peer).map(|it| it.1);
        let is_better = match self.beacon {
            None => missed_at.is_none(),
            Some(beacon) => {
                let is_forgiven = missed_at.is_none_or(|at| cx.now - at > dcx.tuning.keep_warm);
                seat == Some(0) && beacon != peer && is_forgiven
            }
        };
        if is_better && self.begins_by.is_none() {
            // Flashes are not answered until the first has come.
            let wait = self.timeout() + dcx.tuning.site_ping;
            self.watch(cx, dcx, peer, Manner::Ordered, wait);
            (self.beacon, self.phase_ends) = (Some(peer), cx.now + wait);
            self.next_round = cx.now + self.warming(dcx);
        }
    }

    /// Takes a flash that has `arrived` then, in answer to what was `asked` a `round_trip` and its
    /// wait for the beacon's turn before.
    pub fn on_flash(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        peer: PeerId,
        (asked, arrived): (Time, Time),
        round_trip: Duration,
    ) {
        if self.beacon != Some(peer) {
            return self.on_pong(cx, dcx, peer, asked, round_trip);
        }
        self.measure(round_trip);
        self.phase_ends = arrived + dcx.tuning.site_ping + self.slack();
        self.watch(cx, dcx, peer, Manner::Quiet, dcx.timeout_slack());
    }

    /// Asks for flashes until a little after the next such request is due, and for `longer`.
    fn watch(
        &self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        beacon: PeerId,
        manner: Manner,
        longer: Duration,
    ) {
        let (stamp, every) = (dcx.stamp(cx.now), dcx.tuning.site_ping);
        let lease = every * 3 / 2 + self.slack() * 2 + longer;
        dcx.send_as(cx, beacon, manner, DetectorMessage::Watch { stamp, every, lease });
    }

    pub fn on_proof(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, since: Time) {
        if let Phase::Unproven { at } = self.phase
            && since >= at
        {
            cx.mark("watch-site-confirming");
            // Links back off during a cut, so after a long one they may take as long to open again.
            let cut = Some(cx.now - at).filter(|&cut| cut > FIRST_TIMEOUT * 2);
            let wait = self.timeout() + cut.map_or(SLACK, |cut| cut.min(dcx.tuning.longest_pause));
            self.challenge(cx, dcx, Phase::Confirming, wait);
        }
    }

    /// `peer` has refused a dial.
    pub fn on_refused(&mut self, now: Time, dcx: &DetectorCx, peer: PeerId) {
        let awaits_answer = matches!(
            self.phase,
            Phase::Challenged { .. } | Phase::Proving { .. } | Phase::Confirming
        );
        if awaits_answer
            && self.sampled.contains(&(peer, true))
            && self.refusers.insert(peer)
            && self.has_crashed()
        {
            let wait = dcx.tuning.site_timeout + self.timeout().min(FIRST_TIMEOUT);
            self.phase_ends = self.phase_ends.min(now + wait);
        }
    }

    /// Whether the whole sample has refused. No answer of its can then be waiting for this peer's processor.
    fn has_crashed(&self) -> bool {
        self.sampled.iter().all(|(peer, _)| self.refusers.contains(peer))
    }

    /// Leaves `span`, in which this peer could not have heard anyone, out of the site's silence.
    pub fn discount(&mut self, span: Duration) {
        self.phase_ends = self.phase_ends + span * (!self.has_crashed()).into();
    }

    pub fn tick(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, renewer: &mut Renewer) {
        if self.begins_by.is_some() && self.next_round <= cx.now {
            self.begin(cx, dcx);
        }
        if self.phase_ends <= cx.now {
            self.advance(cx, dcx, renewer);
        }
        if self.next_round <= cx.now {
            self.monitor(cx, dcx);
        }
    }

    /// Pings the next member that is not known to be paused. With a beacon that only keeps the ways warm.
    fn monitor(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        let idle = !self.armed || matches!(self.phase, Phase::Unproven { .. });
        let rest = match self.phase {
            // If a cut of this peer's heals now, the site's answer must not come later than the proof.
            Phase::Proving { .. } if dcx.timeout_slack().is_zero() => dcx.tuning.site_ping / 4,
            _ => dcx.tuning.site_ping * if idle { 5 } else { 1 },
        };
        self.next_round = cx.now + self.beacon.map_or(rest, |_| self.warming(dcx));
        let size = self.sampled.len();
        let mut seats = (1..=size).map(|step| (self.turn + step) % size);
        let next = seats.clone().find(|&seat| !self.sampled[seat].1).or(seats.next());
        let Some(seat) = next else { return };
        self.turn = seat;
        self.sampled[seat].1 = true;
        dcx.poll(cx, [self.sampled[seat].0], self.beacon.is_some());
    }

    fn challenge(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, phase: Phase, wait: Duration) {
        (self.phase, self.phase_ends) = (phase, cx.now + wait);
        self.sampled.iter_mut().for_each(|(_, owes)| *owes = true);
        self.refusers.clear();
        dcx.ping(cx, self.sampled.iter().map(|(peer, _)| *peer));
        (self.beacon, self.next_round) = (None, cx.now + dcx.tuning.site_ping);
    }

    fn advance(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, renewer: &mut Renewer) {
        let as_of = dcx.view.version();
        match self.phase {
            Phase::Suspecting { as_of, repeats } => self.suspect(cx, dcx, as_of, repeats),
            _ if !self.armed => self.phase_ends = Time::NEVER,
            Phase::Calm => {
                // If only that one has answered the last challenge, it will do after this one.
                self.missed = self.beacon.map(|beacon| (beacon, cx.now));
                self.challenge(cx, dcx, Phase::Challenged { at: cx.now }, self.timeout());
            }
            Phase::Challenged { at } => {
                cx.mark("watch-site-challenge-missed");
                renewer.want(dcx, cx.now);
                // A jittery path earns a longer timeout.
                let jitter = self.round_trip.map_or(Duration::ZERO, |(_, spread)| spread * 8);
                (self.phase, self.next_round) = (Phase::Proving { at }, cx.now);
                let slack = (jitter + dcx.timeout_slack()) * (!self.has_crashed()).into();
                self.phase_ends = cx.now + dcx.tuning.site_timeout + slack;
            }
            Phase::Proving { at } | Phase::Unproven { at } if renewer.proven_since() < Some(at) => {
                (self.phase, self.phase_ends) = (Phase::Unproven { at }, Time::NEVER);
            }
            Phase::Confirming if !renewer.has_majority(cx.now) => {
                (self.phase, self.phase_ends) = (Phase::Unproven { at: cx.now }, Time::NEVER);
            }
            Phase::Proving { .. } | Phase::Unproven { .. } | Phase::Confirming => {
                self.armed = false;
                self.suspect(cx, dcx, as_of, 0);
            }
        }
    }

    fn suspect(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, as_of: ViewVersion, repeats: u32) {
        // By then each member's own neighbours have had their say.
        if dcx.tuning.repeat * repeats > dcx.tuning.longest_pause {
            (self.phase, self.phase_ends) = (Phase::Calm, Time::NEVER);
            return;
        }
        self.phase = Phase::Suspecting { as_of, repeats: repeats + 1 };
        self.phase_ends = cx.now + dcx.tuning.repeat;
        for aggregator in aggregators(&dcx.view, repeats, cx.rng) {
            dcx.send(cx, aggregator, DetectorMessage::SuspectSite { site: self.site, as_of });
        }
    }
}
