//! The state machine, which routes each input to the parts that it concerns.

use crate::context::{DetectorCx, group, quiet_if};
use crate::local_health::LocalHealth;
use crate::quorum_check::{
    Grade, OrderedCheck, PROOF_LIFE, Poller, ProofCache, Prover, Question, Renewer, Timing, Vote,
};
use crate::rhythm::{EARLY, Rhythm};
use crate::sleep::Sleep;
use crate::suspicion::{
    Aggregator, Beacon, Duties, Observer, Prober, RejoinPolicy, SiteMonitor, aggregators,
};
use crate::{DetectorMessage, Stamp, Tuning};
use alloc::{boxed::Box, collections::BTreeSet, sync::Arc, vec::Vec};
use core::mem;
use selvedge_types::net::{Ack, Endpoint, Envelope, LinkEvent, SocketAddr, WireError};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, SiteId, Time, ViewVersion};
use selvedge_view::{Cause, View};

/// A timer that fires this late shows that the process was stalled.
const STALL: Duration = Duration::from_millis(50);

/// A vote for another roster that is undecided for this long is brought to a decision.
const ROSTER_VOTE_PATIENCE: Duration = Duration::from_secs(1);

/// What the detector tells its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// A conviction. It arises at each of the first few up peers of the succession, and again about
    /// once a second until a view reflects it.
    Down {
        /// Who is gone.
        peers: Vec<(PeerId, Incarnation)>,
        /// The evidence.
        cause: Cause,
    },
    /// [`Detector::proven_since`], [`Detector::current_at`] or [`Detector::reached_at`] has moved on.
    Proof,
    /// Confirmations or proofs have long waited for the next view, which peers have voted for.
    Undecided,
    /// This peer will soon be suspected, unless some way to it is found.
    Unanswered(PeerId),
}

/// One peer's failure detector and proof of majority contact.
#[derive(Clone)]
pub struct Detector {
    tuning: Tuning,
    /// Present while the view lists this process, up or down.
    listed: Option<Box<Listed>>,
    /// Its local health until then.
    local_health: LocalHealth,
}

#[derive(Clone)]
struct Listed {
    dcx: DetectorCx,
    renewer: Renewer,
    prover: Prover,
    poller: Poller,
    proof_cache: ProofCache,
    confirmation: OrderedCheck,
    contact: OrderedCheck,
    /// When it voted for another roster that is still undecided, or last asked for the decision.
    roster_vote_at: Option<Time>,
    sleep: Sleep,
    rhythm: Rhythm,
    beacon: Beacon,
    observer: Observer,
    rejoin: RejoinPolicy,
    prober: Prober,
    site_monitors: Vec<SiteMonitor>,
    /// Sites that a former site monitor here suspected and never heard again.
    unheard: BTreeSet<SiteId>,
    aggregator: Aggregator,
    minds_group: bool,
    /// The aggregators that it keeps links to, and when it next uses those links.
    warm: (Vec<PeerId>, Time),
    deadline: Time,
    /// Whether the deadline was still to come when it was set.
    is_waiting: bool,
    new_proof: bool,
}

/// Where a message is from, and how it came.
struct Origin {
    from: Endpoint,
    peer: PeerId,
    view: ViewVersion,
    /// When it reached this machine. No proof's age rests on that, since a kernel's stamp may be wrong.
    arrived: Time,
    is_routine: bool,
}

impl Detector {
    /// A detector that does nothing until a view lists its peer.
    pub fn new(tuning: Tuning) -> Detector {
        Detector { tuning, listed: None, local_health: LocalHealth::default() }
    }

    /// Takes a new view. `me` is set while that view lists this very process, up or down.
    pub fn on_view(&mut self, cx: &mut Cx, view: Arc<View>, me: Option<PeerId>) {
        self.listed.take_if(|listed| Some(listed.dcx.me) != me);
        let Some(me) = me else { return };
        let listed = self.listed.get_or_insert_with(|| {
            let mut dcx = DetectorCx::new(cx, view.clone(), me, self.tuning.clone());
            dcx.local_health = mem::take(&mut self.local_health);
            Box::new(Listed::new(dcx, cx.now))
        });
        listed.step(cx, |listed, cx| listed.on_view(cx, view));
    }

    /// Takes a frame of [`Protocol::Detector`](selvedge_types::net::Protocol::Detector).
    pub fn on_frame(
        &mut self,
        cx: &mut Cx,
        from: Endpoint,
        envelope: Envelope,
    ) -> Result<(), WireError> {
        let message = envelope.message()?;
        if let (Some(listed), Some(peer)) = (&mut self.listed, envelope.sender.peer) {
            let view = envelope.sender.view;
            listed.dcx.newest = listed.dcx.newest.max(view);
            // What has lain for longer met a stall of this peer's, which counts for nobody's silence.
            let arrived = cx.now.before(envelope.unread_for.min(Rhythm::interval(&listed.dcx)));
            let origin =
                Origin { from, peer, view, arrived, is_routine: envelope.manner.is_routine() };
            listed.step(cx, |listed, cx| listed.on_message(cx, origin, message));
            listed.observer.on_delay(peer, envelope.sender.delay());
        }
        Ok(())
    }

    /// Takes news of a link.
    pub fn on_link(&mut self, cx: &mut Cx, to: Endpoint, event: LinkEvent) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.on_link(cx, to, event));
        }
    }

    /// Takes the adapter's report on a probe link.
    pub fn on_ack(&mut self, cx: &mut Cx, to: SocketAddr, ack: Ack) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |it, cx| it.prober.on_ack(cx, &mut it.dcx, &mut it.renewer, to, ack));
        }
    }

    /// Asks for a proof that begins now or later. Calls close together share one.
    pub fn want_proof(&mut self, cx: &mut Cx) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.renewer.want(&listed.dcx, cx.now));
        }
    }

    /// Asks that [`Detector::current_at`] reach `moment`, which has passed.
    pub fn confirm(&mut self, cx: &mut Cx, moment: Time) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.confirmation.confirmer.want(cx.now, moment));
        }
    }

    /// Asks that [`Detector::reached_at`] reach the present moment, until it does.
    pub fn want_contact(&mut self, cx: &mut Cx) {
        if let Some(listed) = &mut self.listed {
            listed.step(cx, |listed, cx| listed.contact.confirmer.need(cx.now));
        }
    }

    /// Notes that this process has voted for `version`. Call it before the next input.
    pub fn on_vote(&mut self, version: ViewVersion) {
        if let Some(Listed { dcx, .. }) = self.listed.as_deref_mut() {
            assert_eq!(version.0 - 1, dcx.view.version().0, "a peer votes on the next view only");
            dcx.voted = version;
        }
    }

    /// Notes that the view that it has just voted for would change the roster.
    pub fn on_roster_vote(&mut self, now: Time) {
        if let Some(Listed { dcx, roster_vote_at, .. }) = self.listed.as_deref_mut() {
            dcx.roster_changed = dcx.voted;
            roster_vote_at.get_or_insert(now);
        }
    }

    /// Voids all proofs if the wall clock shows a sleep that the monotonic clock has missed, and
    /// gives its length. Call it before each input.
    pub fn check_clocks(&mut self, cx: &mut Cx) -> Option<Duration> {
        let listed = self.listed.as_mut()?;
        let slept = listed.sleep.ended(cx).filter(|_| !cx.bug("watch-misses-sleep"))?;
        cx.mark("watch-slept");
        listed.step(cx, Listed::void_proofs);
        Some(slept)
    }

    /// Notes how `late` one of the owner's timers fired. The detector has none until it is listed.
    pub fn on_timer(&mut self, now: Time, late: Duration) {
        if self.listed.is_none() {
            self.local_health.on_timer(now, late);
        }
    }

    /// Ends a batch of inputs by starting the work that they called for, and what is due.
    pub fn flush(&mut self, cx: &mut Cx) {
        let Some(listed) = &mut self.listed else { return };
        if listed.rhythm.looks_from <= cx.now {
            listed.step(cx, Listed::tick);
        }
        while listed.deadline <= cx.now {
            listed.step(cx, Listed::tick);
        }
        listed.rhythm.looks_from = listed.deadline.before(EARLY);
    }

    /// From when a batch of inputs must begin with the quiet frames that have come.
    pub fn looks_from(&self) -> Time {
        self.listed.as_ref().map_or(Time(0), |listed| listed.rhythm.looks_from)
    }

    /// When the next tick is wanted.
    pub fn deadline(&self) -> Time {
        self.listed.as_ref().map_or(Time::NEVER, |listed| listed.deadline)
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<Notice> {
        let listed = self.listed.as_mut()?;
        let notice =
            listed.aggregator.poll().or_else(|| listed.observer.poll().map(Notice::Unanswered));
        let notice = notice.or_else(|| mem::take(&mut listed.new_proof).then_some(Notice::Proof));
        notice.or_else(|| {
            mem::take(&mut listed.confirmation.prover.awaits_decision).then_some(Notice::Undecided)
        })
    }

    /// What this machine's overload may add to an exchange with another peer.
    pub fn timeout_slack(&self) -> Duration {
        self.listed
            .as_ref()
            .map_or(self.local_health.timeout_slack(), |listed| listed.dcx.timeout_slack())
    }

    /// Whether more than half of the roster was in two-way reach within the last 3 s.
    pub fn has_majority(&self, now: Time) -> bool {
        self.listed.as_ref().is_some_and(|listed| listed.renewer.has_majority(now))
    }

    /// The latest moment before which no view newer than this peer's was decided. It is right
    /// whatever any clock does.
    pub fn current_at(&self) -> Option<Time> {
        self.listed.as_ref()?.confirmation.confirmer.current_at()
    }

    /// The latest moment after which a majority has answered. It is right whatever any clock does.
    pub fn reached_at(&self) -> Option<Time> {
        self.listed.as_ref()?.contact.confirmer.current_at().max(self.current_at())
    }

    /// When the newest complete proof began.
    pub fn proven_since(&self) -> Option<Time> {
        self.listed.as_ref()?.renewer.proven_since()
    }

    /// Whether this peer, if it is listed as down, could come up without being suspected again. A
    /// fabric with no majority of up peers needs everyone, and may have no aggregator left.
    pub fn may_return(&self, now: Time) -> bool {
        self.listed.as_ref().is_some_and(|listed| {
            let Listed { dcx, renewer, observer, rejoin, .. } = &**listed;
            dcx.view.up_count() * 2 <= dcx.view.roster_len()
                || rejoin.is_granted(dcx, renewer, observer, now)
        })
    }
}

impl Listed {
    fn new(dcx: DetectorCx, now: Time) -> Listed {
        Listed {
            dcx,
            renewer: Renewer::default(),
            prover: Prover::default(),
            poller: Poller::default(),
            proof_cache: ProofCache::default(),
            confirmation: OrderedCheck::of(Grade::Confirmation),
            contact: OrderedCheck::of(Grade::Contact),
            roster_vote_at: None,
            sleep: Sleep::default(),
            rhythm: Rhythm::default(),
            beacon: Beacon::default(),
            observer: Observer::default(),
            rejoin: RejoinPolicy::default(),
            prober: Prober::default(),
            site_monitors: Vec::new(),
            unheard: BTreeSet::new(),
            aggregator: Aggregator::default(),
            minds_group: false,
            warm: (Vec::new(), Time::NEVER),
            deadline: now,
            is_waiting: false,
            new_proof: false,
        }
    }

    /// Runs `input`, and then whatever it sent to this same peer.
    fn step(&mut self, cx: &mut Cx, input: impl FnOnce(&mut Listed, &mut Cx)) {
        let late = cx.now - self.deadline;
        let unusual = late.saturating_sub(2 * self.dcx.local_health.lag());
        if self.is_waiting && self.deadline <= cx.now {
            self.dcx.local_health.on_timer(cx.now, late);
        }
        if late > STALL {
            // What arrived during the stall may still be queued, so it gets time to be read.
            cx.mark("watch-own-stall");
            let span = late + late.min(STALL * 6);
            self.renewer.discount(cx.now, span);
            self.prover.discount(cx.now, span);
            self.confirmation.discount(cx.now, span);
            self.contact.discount(cx.now, span);
            // Their timeouts allow for the usual lag. If every turn put them off too, they would never end.
            let span = unusual + unusual.min(STALL * 6);
            self.observer.discount(cx.now, span);
            self.site_monitors.iter_mut().for_each(|site_monitor| site_monitor.discount(span));
        }
        input(self, cx);
        while let Some((manner, message)) = self.dcx.loopback.pop_front() {
            if let Some(from) = self.dcx.view.endpoint(self.dcx.me) {
                let (peer, view) = (self.dcx.me, self.dcx.view.version());
                let (arrived, is_routine) = (cx.now, manner.is_routine());
                self.on_message(cx, Origin { from, peer, view, arrived, is_routine }, message);
            }
        }
        let proofs =
            self.renewer.deadline().min(self.prover.deadline()).min(self.poller.deadline());
        let proofs = proofs.min(self.confirmation.deadline()).min(self.contact.deadline());
        let others =
            proofs.min(self.observer.deadline()).min(self.prober.deadline()).min(self.warm.1);
        let others = others.min(self.rhythm.deadline(&self.dcx)).min(self.beacon.deadline());
        self.deadline = self
            .site_monitors
            .iter()
            .map(SiteMonitor::deadline)
            .fold(others, Time::min)
            .max(cx.now);
        self.is_waiting = self.deadline > cx.now;
    }

    /// Forgets all evidence whose age this peer's clock would understate.
    fn void_proofs(&mut self, cx: &mut Cx) {
        self.dcx.void_stamps(cx);
        self.renewer.void(cx.now);
        (self.prover, self.poller, self.proof_cache) = Default::default();
    }

    fn on_view(&mut self, cx: &mut Cx, view: Arc<View>) {
        let dcx = &mut self.dcx;
        let old = mem::replace(&mut dcx.view, view);
        assert!(old.version() <= dcx.view.version(), "views never go back");
        dcx.newest = dcx.newest.max(dcx.view.version());
        self.roster_vote_at.take_if(|_| dcx.roster_changed <= dcx.view.version());
        self.new_proof |= self.confirmation.on_view(cx, dcx, &old);
        self.new_proof |= self.contact.on_view(cx, dcx, &old);
        self.proof_cache.on_view(dcx);
        self.prover.on_view(cx, dcx, &mut self.proof_cache, &old);
        let duties = Duties::of(dcx);
        self.renewer.on_view(dcx, &old, cx.now);
        let lost_neighbour =
            self.observer.neighbours().any(|old| !duties.neighbours.contains(&old));
        self.rejoin.on_view(cx, dcx, &mut self.renewer, lost_neighbour);
        self.observer.on_view(cx, dcx, &duties.neighbours);
        dcx.convictions.on_view(cx.now, &dcx.view);
        self.prober.on_view(cx, dcx);

        let mut former = mem::take(&mut self.site_monitors);
        for (site, sampled) in duties.sites {
            let mut site_monitor =
                match former.iter().position(|site_monitor| site_monitor.site == site) {
                    Some(at) => former.swap_remove(at),
                    None => {
                        let unsure =
                            self.unheard.remove(&site) || self.rejoin.is_on_probation(cx.now);
                        SiteMonitor::new(site, cx.now, !unsure)
                    }
                };
            site_monitor.set_sample(cx, dcx, &sampled);
            self.site_monitors.push(site_monitor);
        }
        self.unheard.extend(former.iter().filter(|old| !old.armed).map(|old| old.site));

        let newly_minds = duties.minds_group && !self.minds_group;
        self.minds_group = duties.minds_group;
        if !self.minds_group && self.site_monitors.is_empty() {
            self.warm = (Vec::new(), Time::NEVER);
        } else {
            let aggregators = aggregators(&dcx.view, 0, cx.rng);
            if newly_minds || aggregators != self.warm.0 {
                self.warm =
                    (aggregators, self.warm.1.min(cx.now + cx.rng.between(STALL, STALL * 10)));
            }
        }
    }

    fn on_link(&mut self, cx: &mut Cx, to: Endpoint, event: LinkEvent) {
        let dcx = &mut self.dcx;
        let Some(peer) = dcx.view.peer_at(to) else { return };
        if event == LinkEvent::Refused {
            self.confirmation.confirmer.on_refused(peer);
            self.contact.confirmer.on_refused(peer);
            self.site_monitors.iter_mut().for_each(|it| it.on_refused(cx.now, dcx, peer));
        }
        let minded = self.minds_group && group(&dcx.view, dcx.me).contains(&peer);
        if minded || self.observer.watches(peer) {
            self.observer.on_link(cx, dcx, peer, event);
        }
    }

    fn on_message(&mut self, cx: &mut Cx, origin: Origin, message: DetectorMessage) {
        let Origin { from, peer, view, arrived, is_routine } = origin;
        let (dcx, now) = (&mut self.dcx, cx.now);
        let question =
            |stamp, max_lead| Question { from, peer, stamp, arrived: now, max_lead, is_routine };
        let (manner, timing) =
            (quiet_if(is_routine), |asked, lead| Timing { asked, answered: arrived, lead });
        if is_routine
            && peer != dcx.me
            && matches!(message, DetectorMessage::Prove { .. } | DetectorMessage::Count { .. })
        {
            self.rhythm.attend(now);
        }
        match message {
            DetectorMessage::Beat => self.observer.on_life(peer, arrived),
            DetectorMessage::Watch { stamp, every, lease } => {
                self.beacon.on_watch(peer, stamp, every, lease, (arrived, now));
            }
            DetectorMessage::Flash { stamp, held } => {
                let Some(asked) = dcx.read(stamp, now) else { return };
                let site = dcx.view.member(peer).map(|member| member.site);
                for site_monitor in self.site_monitors.iter_mut().filter(|it| Some(it.site) == site)
                {
                    let round_trip = (arrived - asked).saturating_sub(held);
                    site_monitor.on_flash(cx, dcx, peer, (asked, arrived), round_trip);
                }
            }
            DetectorMessage::Ping(stamp) if !dcx.counts_in(view) => {
                dcx.reply(cx, from, manner, DetectorMessage::Uncounted(stamp));
                // Proofs are about to lapse, and the proposer may be gone.
                if self.roster_vote_at.is_some_and(|at| now - at >= ROSTER_VOTE_PATIENCE) {
                    (self.roster_vote_at, self.confirmation.prover.awaits_decision) =
                        (Some(now), true);
                }
            }
            // Its envelope tells the asker of the newer view.
            DetectorMessage::Count { .. } if !dcx.counts_in(view) && view < dcx.view.version() => {
                dcx.reply(cx, from, manner, DetectorMessage::Unproven);
            }
            DetectorMessage::Uncounted(stamp) => drop(self.on_answer(cx, peer, stamp, arrived)),
            DetectorMessage::Ping(stamp) => {
                let has_voted = dcx.voted > dcx.view.version() && !cx.bug("watch-hides-vote");
                dcx.reply(cx, from, manner, DetectorMessage::Pong { stamp, has_voted });
            }
            DetectorMessage::Pong { stamp, has_voted } => {
                let vote = Vote { peer, voted: voted(view, has_voted) };
                let Some(asked) = self.on_answer(cx, peer, stamp, arrived) else { return };
                let dcx = &mut self.dcx;
                self.poller.on_pong(cx, dcx, vote, asked, arrived);
                self.prover.on_pong(cx, dcx, &mut self.proof_cache, vote, asked);
                for check in [&mut self.confirmation, &mut self.contact] {
                    check.prover.on_pong(cx, dcx, &mut check.proof_cache, vote, asked);
                }
            }
            DetectorMessage::Prove { stamp, max_lead } => {
                self.prover.on_prove(cx, dcx, &mut self.proof_cache, question(stamp, max_lead));
            }
            DetectorMessage::Borrow { stamp, max_lead } => {
                self.proof_cache.take(cx, dcx, question(stamp, max_lead));
            }
            DetectorMessage::Proven { stamp, lead, roster } => {
                let Some(asked) = dcx.read(stamp, now) else { return };
                let (had_lapsed, timing) = (self.renewer.has_lapsed(now), timing(asked, lead));
                let (last, slack) = (self.renewer.proven_since(), dcx.local_health.timeout_slack());
                if self.renewer.on_proven(cx, dcx, &mut self.proof_cache, peer, timing, roster) {
                    // A starved peer's proofs come late. If each began soon after the last, no cut parts them.
                    let is_next = |(last, new): (Time, Time)| new - last < PROOF_LIFE + slack;
                    let was_late = dcx.local_health.is_starved()
                        && last.zip(self.renewer.proven_since()).is_some_and(is_next);
                    self.on_proof(cx, had_lapsed && !was_late);
                }
            }
            DetectorMessage::Confirm(stamp) => {
                let OrderedCheck { prover, proof_cache, .. } = &mut self.confirmation;
                prover.on_prove(cx, dcx, proof_cache, question(stamp, Duration::ZERO));
            }
            DetectorMessage::Reach(stamp) => {
                let OrderedCheck { prover, proof_cache, .. } = &mut self.contact;
                prover.on_prove(cx, dcx, proof_cache, question(stamp, Duration::ZERO));
            }
            DetectorMessage::Reached { stamp, roster } => {
                let Some(asked) = dcx.read(stamp, now) else { return };
                let (confirmer, any) = (&mut self.contact.confirmer, ViewVersion(0));
                self.new_proof |= confirmer.on_confirmed(now, dcx, peer, asked, roster, any);
            }
            DetectorMessage::Confirmed { stamp, roster, newest } => {
                let Some(asked) = dcx.read(stamp, now) else { return };
                self.new_proof |=
                    self.confirmation.confirmer.on_confirmed(now, dcx, peer, asked, roster, newest);
            }
            DetectorMessage::Unproven => self.renewer.on_unproven(now, peer),
            DetectorMessage::Count { stamp, max_lead } => {
                self.poller.on_count(cx, dcx, question(stamp, max_lead));
            }
            DetectorMessage::Counted { stamp, lead, peers, newest, ahead } => {
                dcx.newest = dcx.newest.max(newest);
                let Some(asked) = dcx.read(stamp, now) else { return };
                let ahead = BTreeSet::from_iter(ahead);
                let vote = |peer| Vote { peer, voted: voted(newest, ahead.contains(&peer)) };
                let (votes, timing) = (|| peers.iter().copied().map(vote), timing(asked, lead));
                self.prover.on_counted(cx, dcx, &mut self.proof_cache, peer, timing, votes());
                for check in [&mut self.confirmation, &mut self.contact] {
                    check.prover.on_counted(cx, dcx, &mut check.proof_cache, peer, timing, votes());
                }
            }
            // These were sent before this peer last went down or came back, and may have waited for it.
            DetectorMessage::Suspect(_)
            | DetectorMessage::SuspectSite { .. }
            | DetectorMessage::SuspectMachine { .. }
                if dcx.view.member(dcx.me).is_some_and(|me| view < me.since) => {}
            DetectorMessage::Suspect(suspected) => {
                let is_last = self.observer.is_last(dcx);
                for case in suspected {
                    if self.aggregator.on_suspect(cx, dcx, peer, case, is_last) {
                        self.observer.check_on(cx, dcx, case.peer);
                    }
                }
            }
            DetectorMessage::SuspectSite { site, as_of } => {
                self.aggregator.on_suspect_site(cx, dcx, peer, site, as_of);
            }
            DetectorMessage::RequestProbe { target, stamp } => {
                self.prober.on_request_probe(cx, dcx, peer, target, stamp)
            }
            DetectorMessage::ProbeReport { target, stamp, probe_result } => {
                self.prober.on_probe_report(cx, dcx, peer, target, stamp, probe_result);
            }
            DetectorMessage::SuspectMachine { peer: suspected, since } => {
                if !dcx.was_wrongly_convicted(now, suspected, Cause::Unacknowledged) {
                    self.aggregator.on_suspect_machine(cx, dcx, peer, suspected, since);
                }
            }
            DetectorMessage::Swamped => self.prober.on_swamped(cx, peer),
        }
    }

    /// Takes an answer to a ping as a sign of life, and says when the ping was sent.
    fn on_answer(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        stamp: Stamp,
        arrived: Time,
    ) -> Option<Time> {
        let (dcx, now) = (&mut self.dcx, cx.now);
        let asked = dcx.read(stamp, now)?;
        dcx.startup_grace.iter_mut().for_each(|it| it.on_answer(arrived - asked));
        self.observer.on_pong(peer, now);
        self.prober.on_pong(cx, dcx, peer, asked);
        for site_monitor in &mut self.site_monitors {
            if dcx.view.member(peer).is_some_and(|member| member.site == site_monitor.site) {
                site_monitor.on_pong(cx, dcx, peer, asked, arrived - asked);
            }
        }
        Some(asked)
    }

    fn on_proof(&mut self, cx: &mut Cx, had_lapsed: bool) {
        self.new_proof = true;
        if had_lapsed {
            // The silence that this peer saw while it was cut off says nothing about the others.
            self.observer.discount(cx.now, Duration::MAX);
        }
        let since = self.renewer.proven_since().unwrap_or_default();
        for site_monitor in &mut self.site_monitors {
            site_monitor.on_proof(cx, &mut self.dcx, since);
        }
    }

    fn tick(&mut self, cx: &mut Cx) {
        let dcx = &mut self.dcx;
        dcx.startup_grace = dcx.startup_grace.and_then(|startup_grace| {
            let hears_all = self.observer.missed(dcx, cx.now) == 0;
            startup_grace.advance(cx.now, hears_all && self.renewer.has_majority(cx.now))
        });
        if self.rhythm.look(cx.now, dcx) {
            dcx.local_health.wear(cx.now);
            self.observer.on_look(cx, dcx, self.renewer.has_majority(cx.now));
            if self.rhythm.take_round(cx.now, dcx, self.prober.acknowledgement()) {
                self.prober.on_round(cx, dcx);
                self.renewer.on_round(cx, dcx);
            }
        }
        for site_monitor in &mut self.site_monitors {
            site_monitor.tick(cx, dcx, &mut self.renewer);
        }
        self.renewer.tick(cx, dcx, self.observer.neighbours());
        self.prover.tick(cx, dcx, &mut self.proof_cache, self.renewer.lenience(dcx));
        for check in [&mut self.confirmation, &mut self.contact] {
            check.tick(cx, dcx, self.renewer.has_majority(cx.now), self.renewer.lenience(dcx));
        }
        self.poller.tick(cx, dcx);
        self.observer.tick(cx, dcx, self.renewer.has_majority(cx.now));
        self.prober.tick(cx);
        self.beacon.tick(cx, dcx);
        if self.warm.1 <= cx.now {
            self.warm.1 = cx.now + dcx.tuning.keep_warm;
            let view = dcx.view.clone();
            let minded = if self.minds_group { group(&view, dcx.me) } else { &[] };
            let peers = minded.iter().chain(&self.warm.0).copied();
            dcx.poll(cx, peers.filter(|&peer| view.is_up(peer)), true);
        }
    }
}

/// The newest version that a peer with `view` can have helped to decide.
fn voted(view: ViewVersion, has_voted: bool) -> ViewVersion {
    ViewVersion(view.0.saturating_add(has_voted.into()))
}
