//! Tells a dead machine from a paused process, whose kernel still acknowledges what it is sent.
//!
//! The links stand ready and carry only probes. New connections would fill a paused process's
//! backlog, and data would close its window, and both would then look like silence.

use super::investigation::Investigation;
use super::targets::{self, ProbeDuty};
use crate::context::DetectorCx;
use crate::quorum_check::Renewer;
use crate::{DetectorMessage, ProbeResult, Stamp, Tuning};
use alloc::collections::BTreeMap;
use selvedge_types::net::{Ack, KernelProbe, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};
use selvedge_view::Cause;

/// The time between probes while a target's silence is in question.
const STEP: Duration = Duration::from_millis(25);
/// A helper probes for this much longer than one and a half round trips, in at least so many steps.
const HELPER_PROBE_TIME: Duration = Duration::from_millis(125);
const LEAST_MISSES: u32 = 4;
/// What a kernel and a queue may add to a probe's round trip.
const ACK_DELAY: Duration = Duration::from_millis(100);
/// How often a helper uses its link, which also keeps a NAT from forgetting it.
const STANDBY: Duration = Duration::from_secs(4);
/// The longest wait before a target that can't be reached is dialled again.
const LONGEST_REDIAL: Duration = Duration::from_secs(30);
/// Silence means something only after the machine has acknowledged for this long.
const STEADY: Duration = Duration::from_secs(1);
/// And not this soon after a false alarm.
const WARY: Duration = Duration::from_secs(10);
const SWAMPED_EVERY: Duration = Duration::from_secs(2);

/// Whether this machine is so busy that it may drop packets, and should take on no more work.
fn is_swamped(cx: &Cx, dcx: &DetectorCx) -> bool {
    cx.sender.is_late() || dcx.local_health.is_starved()
}

/// A monitor's question to this helper.
#[derive(Clone, Copy)]
struct ProbeRequest {
    monitor: PeerId,
    stamp: Stamp,
    began: Time,
    probes: u32,
}

impl ProbeRequest {
    fn answer(self, cx: &mut Cx, dcx: &mut DetectorCx, target: PeerId, probe_result: ProbeResult) {
        dcx.send(
            cx,
            self.monitor,
            DetectorMessage::ProbeReport { target, stamp: self.stamp, probe_result },
        );
    }
}

#[derive(Clone)]
struct Target {
    address: SocketAddr,
    since: ViewVersion,
    duty: ProbeDuty,
    /// From when its silence counts as evidence. Never while it has no link.
    steady_from: Time,
    exempt_until: Time,
    round_trip: Duration,
    next_probe: Time,
    redial_after: Duration,
    investigation: Option<Investigation>,
    request: Option<ProbeRequest>,
}

impl Target {
    fn is_steady(&self, now: Time) -> bool {
        self.steady_from.max(self.exempt_until) <= now
    }

    fn is_in_question(&self) -> bool {
        self.investigation.is_some() || self.request.is_some()
    }

    fn end_investigation(&mut self, cx: &mut Cx) {
        if self.investigation.take().is_some_and(|investigation| investigation.has_called()) {
            cx.mark("probe-false-alarm");
            self.exempt_until = cx.now + WARY;
        }
    }

    fn testify(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        target: PeerId,
        probe_result: ProbeResult,
    ) {
        if let Some(request) = self.request.take() {
            request.answer(cx, dcx, target, probe_result);
        }
    }

    fn hear(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, target: PeerId, ack: Ack) {
        let Some(request) = &mut self.request else { return };
        request.probes += 1;
        let length = HELPER_PROBE_TIME + self.round_trip * 3 / 2 + dcx.timeout_slack();
        match ack {
            // This is about the time before the question.
            Ack::Seen { .. } if request.probes == 1 => {}
            Ack::Seen { .. } | Ack::Unlinked => {
                self.testify(cx, dcx, target, ProbeResult::Objection)
            }
            Ack::Missing if request.probes > LEAST_MISSES && cx.now - request.began >= length => {
                self.testify(cx, dcx, target, ProbeResult::Silent)
            }
            Ack::Missing => {}
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Prober {
    targets: BTreeMap<PeerId, Target>,
    rests_until: Time,
    /// Set while any target is in question.
    next_step: Option<Time>,
    next_swamped: Time,
    /// The peers that it has pinged for their monitors, having no probe link to them.
    pinged: BTreeMap<PeerId, ProbeRequest>,
}

impl Prober {
    pub fn deadline(&self) -> Time {
        self.next_step.unwrap_or(Time::NEVER)
    }

    pub fn on_view(&mut self, cx: &mut Cx, dcx: &DetectorCx) {
        let view = &*dcx.view;
        let duties = targets::targets(dcx);
        self.targets.retain(|peer, target| {
            let listed = view.member(*peer).map(|member| (member.since, member.address));
            let stays = listed == Some((target.since, target.address)) && duties.contains_key(peer);
            cx.out.kernel_probes.extend((!stays).then_some(KernelProbe::Close(target.address)));
            stays
        });
        for (peer, duty) in duties {
            let Some(member) = view.member(peer) else { continue };
            let target = self.targets.entry(peer).or_insert(Target {
                address: member.address,
                since: member.since,
                duty,
                steady_from: Time::NEVER,
                exempt_until: cx.now,
                round_trip: Duration::ZERO,
                next_probe: cx.now,
                redial_after: Duration::ZERO,
                investigation: None,
                request: None,
            });
            if core::mem::replace(&mut target.duty, duty) != duty {
                target.next_probe = cx.now;
            }
        }
    }

    /// How long the probes of a round may take to be acknowledged.
    pub fn acknowledgement(&self) -> Duration {
        let monitored = self.targets.values().filter(|it| it.duty == ProbeDuty::Monitor);
        monitored.map(|it| it.round_trip + ACK_DELAY).max().unwrap_or_default()
    }

    pub fn on_round(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        if self.targets.is_empty() || cx.now < self.rests_until {
            return;
        }
        let due =
            self.targets.values().filter(|it| !it.is_in_question() && it.next_probe <= cx.now);
        cx.out.kernel_probes.extend(due.map(|it| KernelProbe::Send(it.address)));
        // An overloaded machine could not suspect soon anyway, and has no time to spare.
        self.rests_until = cx.now + dcx.tuning.probe / 2 + dcx.timeout_slack();
        self.warn_monitors(cx, dcx);
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if self.next_step.take_if(|step| *step <= cx.now).is_some() {
            let due = self.targets.values().filter(|it| it.is_in_question());
            cx.out.kernel_probes.extend(due.map(|it| KernelProbe::Send(it.address)));
        }
    }

    /// A swamped machine drops packets, but can still send. Its monitors remember that, so it says
    /// nothing of a lag that is only wearing off.
    fn warn_monitors(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        let is_late = cx.sender.is_late() || dcx.local_health.is_starving();
        if is_late && self.next_swamped <= cx.now {
            self.next_swamped = cx.now + SWAMPED_EVERY;
            for monitor in targets::monitors(dcx, dcx.me) {
                dcx.send(cx, monitor, DetectorMessage::Swamped);
            }
        }
    }

    /// Had the peer died meanwhile, its silence would have told by the time that this ends.
    pub fn on_swamped(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(target) = self.targets.get_mut(&peer) {
            (target.investigation, target.exempt_until) = (None, cx.now + Tuning::LONGEST_SILENCE);
        }
    }

    pub fn on_ack(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        renewer: &mut Renewer,
        at: SocketAddr,
        ack: Ack,
    ) {
        let Some(peer) =
            self.targets.iter().find(|(_, it)| it.address == at).map(|(&peer, _)| peer)
        else {
            return;
        };
        let is_spared =
            ack == Ack::Missing && dcx.was_wrongly_convicted(cx.now, peer, Cause::Unacknowledged);
        let Some(target) = self.targets.get_mut(&peer) else { return };
        target.hear(cx, dcx, peer, ack);
        let mut rest = if target.duty == ProbeDuty::Monitor { Duration::ZERO } else { STANDBY };
        match ack {
            Ack::Seen { round_trip } => {
                target.end_investigation(cx);
                (target.round_trip, target.redial_after) = (round_trip, Duration::ZERO);
                target.steady_from = target.steady_from.min(cx.now + STEADY);
            }
            Ack::Unlinked => {
                (target.investigation, target.steady_from, rest) =
                    (None, Time::NEVER, target.redial_after);
                target.redial_after = (rest * 2).clamp(STEP * 4, LONGEST_REDIAL);
            }
            Ack::Missing => {
                if target.duty == ProbeDuty::Monitor
                    && target.is_steady(cx.now)
                    && !is_spared
                    && !is_swamped(cx, dcx)
                {
                    target
                        .investigation
                        .get_or_insert_with(|| Investigation::new(peer, target.since, cx.now));
                }
                let round_trip = target.round_trip;
                if !target
                    .investigation
                    .as_mut()
                    .is_some_and(|it| it.on_miss(cx, dcx, renewer, round_trip))
                {
                    target.end_investigation(cx);
                    // A helper's link stays good for the question that may follow.
                    if target.duty == ProbeDuty::Monitor {
                        target.steady_from = Time::NEVER;
                    }
                }
            }
        }
        target.next_probe = cx.now + rest;
        if target.is_in_question() {
            self.next_step.get_or_insert(cx.now + STEP);
        }
    }

    /// A monitor asks what this peer finds.
    pub fn on_request_probe(
        &mut self,
        cx: &mut Cx,
        dcx: &mut DetectorCx,
        monitor: PeerId,
        target: PeerId,
        stamp: Stamp,
    ) {
        let is_spared = dcx.was_wrongly_convicted(cx.now, target, Cause::Unacknowledged);
        let request = ProbeRequest { monitor, stamp, began: cx.now, probes: 0 };
        let probe_result = match self.targets.get_mut(&target) {
            _ if is_spared => ProbeResult::Objection,
            _ if is_swamped(cx, dcx) => ProbeResult::Unsure,
            Some(target) if target.is_steady(cx.now) && !target.is_in_question() => {
                target.request = Some(request);
                return cx.out.kernel_probes.push(KernelProbe::Send(target.address));
            }
            _ => {
                self.pinged.retain(|_, request| cx.now - request.began < WARY);
                if dcx.view.is_up(target) {
                    self.pinged.insert(target, request);
                    dcx.ping(cx, [target]);
                }
                ProbeResult::Unsure
            }
        };
        request.answer(cx, dcx, target, probe_result);
    }

    /// `target` has answered the ping that was sent at `asked`.
    pub fn on_pong(&mut self, cx: &mut Cx, dcx: &mut DetectorCx, target: PeerId, asked: Time) {
        if self.pinged.get(&target).is_some_and(|request| request.began <= asked)
            && let Some(request) = self.pinged.remove(&target)
        {
            request.answer(cx, dcx, target, ProbeResult::Objection);
        }
    }

    pub fn on_probe_report(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        by: PeerId,
        target: PeerId,
        stamp: Stamp,
        probe_result: ProbeResult,
    ) {
        if let Some(target) = self.targets.get_mut(&target)
            && target
                .investigation
                .as_mut()
                .is_some_and(|it| !it.hear(dcx, by, stamp, probe_result))
            && !cx.bug("probe-needs-no-witness")
        {
            target.end_investigation(cx);
        }
    }
}
