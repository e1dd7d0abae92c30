//! Tells a dead machine from a paused process, whose kernel still acknowledges what it is sent.
//!
//! The links stand ready and carry only probes. New connections would fill a paused process's
//! backlog, and data would close its window, and both would then look like silence.

use super::inquest::Inquest;
use super::wards::{self, Duty};
use crate::contact::Holder;
use crate::post::Post;
use crate::{Stamp, Testimony, WatchMessage};
use alloc::collections::BTreeMap;
use selvedge_types::net::{Ack, KernelProbe, SocketAddr};
use selvedge_types::{Cx, Duration, Incarnation, PeerId, Time, ViewVersion};
use selvedge_view::{Cause, State, View};

/// The time between probes while a ward's silence is in question.
const STEP: Duration = Duration::from_millis(25);
/// A witness probes for this much longer than one and a half round trips, in at least so many steps.
const HEARING: Duration = Duration::from_millis(125);
const LEAST_MISSES: u32 = 4;
/// How often a witness uses its link, which also keeps a NAT from forgetting it.
const STANDBY: Duration = Duration::from_secs(4);
/// The longest wait before a ward that can't be reached is dialled again.
const LONGEST_REDIAL: Duration = Duration::from_secs(30);
/// Silence means something only after the machine has acknowledged for this long.
const STEADY: Duration = Duration::from_secs(1);
/// And not this soon after a false alarm, or after the ward has said that it is swamped.
const WARY: Duration = Duration::from_secs(10);
const SWAMPED_EVERY: Duration = Duration::from_secs(2);
/// A process that outlives such a verdict is spared another for this long.
const SPARED: Duration = Duration::from_secs(300);

/// Whether this machine is so busy that it may drop packets, and should take on no more work.
fn is_swamped(cx: &Cx, post: &Post) -> bool {
    cx.sender.is_overloaded() || post.strain.lag() > STEP * 2
}

/// A patrol's question to this witness.
#[derive(Clone, Copy)]
struct Hearing {
    patrol: PeerId,
    stamp: Stamp,
    began: Time,
    probes: u32,
}

impl Hearing {
    fn answer(self, cx: &mut Cx, post: &mut Post, ward: PeerId, testimony: Testimony) {
        post.send(cx, self.patrol, WatchMessage::Testified { ward, stamp: self.stamp, testimony });
    }
}

#[derive(Clone)]
struct Ward {
    address: SocketAddr,
    since: ViewVersion,
    duty: Duty,
    /// From when its silence counts as evidence. Never while it has no link.
    steady_from: Time,
    exempt_until: Time,
    round_trip: Duration,
    next_probe: Time,
    redial_after: Duration,
    inquest: Option<Inquest>,
    hearing: Option<Hearing>,
}

impl Ward {
    fn is_steady(&self, now: Time) -> bool {
        self.steady_from.max(self.exempt_until) <= now
    }

    fn is_in_question(&self) -> bool {
        self.inquest.is_some() || self.hearing.is_some()
    }

    fn end_inquest(&mut self, cx: &mut Cx) {
        if self.inquest.take().is_some_and(|inquest| inquest.has_called()) {
            cx.mark("probe-false-alarm");
            self.exempt_until = cx.now + WARY;
        }
    }

    fn testify(&mut self, cx: &mut Cx, post: &mut Post, ward: PeerId, testimony: Testimony) {
        if let Some(hearing) = self.hearing.take() {
            hearing.answer(cx, post, ward, testimony);
        }
    }

    fn hear(&mut self, cx: &mut Cx, post: &mut Post, ward: PeerId, ack: Ack) {
        let Some(hearing) = &mut self.hearing else { return };
        hearing.probes += 1;
        let length = HEARING + self.round_trip * 3 / 2 + post.allowance();
        match ack {
            // This is about the time before the question.
            Ack::Seen { .. } if hearing.probes == 1 => {}
            Ack::Seen { .. } | Ack::Unlinked => self.testify(cx, post, ward, Testimony::Objection),
            Ack::Missing if hearing.probes > LEAST_MISSES && cx.now - hearing.began >= length => {
                self.testify(cx, post, ward, Testimony::Silent)
            }
            Ack::Missing => {}
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Prober {
    wards: BTreeMap<PeerId, Ward>,
    next_patrol: Time,
    /// Set while any ward is in question.
    next_step: Option<Time>,
    /// The processes that had a verdict by probe, and when.
    convicted: BTreeMap<Incarnation, Time>,
    next_swamped: Time,
    /// The peers that it has pinged for their patrols, having no probe link to them.
    pinged: BTreeMap<PeerId, Hearing>,
}

impl Prober {
    pub fn deadline(&self) -> Time {
        let next = self.next_step.map_or(self.next_patrol, |step| step.min(self.next_patrol));
        if self.wards.is_empty() { Time::NEVER } else { next }
    }

    pub fn on_view(&mut self, cx: &mut Cx, post: &Post) {
        let view = &*post.view;
        match view.changed_members() {
            Some(changed) => self.note_verdicts(cx.now, view, changed.iter().copied()),
            None => self.note_verdicts(cx.now, view, view.members().map(|(peer, _)| peer)),
        }
        if self.wards.is_empty() {
            self.next_patrol = cx.now + cx.rng.between(STEP, post.tuning.probe.max(STEP));
        }
        let duties = wards::wards(view, post.me);
        self.wards.retain(|peer, ward| {
            let is_same = view.member(*peer).is_some_and(|member| member.since == ward.since);
            let stays = is_same && duties.contains_key(peer);
            cx.out.kernel_probes.extend((!stays).then_some(KernelProbe::Close(ward.address)));
            stays
        });
        for (peer, duty) in duties {
            let Some(member) = view.member(peer) else { continue };
            let ward = self.wards.entry(peer).or_insert(Ward {
                address: member.address,
                since: member.since,
                duty,
                steady_from: Time::NEVER,
                exempt_until: cx.now,
                round_trip: Duration::ZERO,
                next_probe: cx.now,
                redial_after: Duration::ZERO,
                inquest: None,
                hearing: None,
            });
            if core::mem::replace(&mut ward.duty, duty) != duty {
                ward.next_probe = cx.now;
            }
        }
    }

    fn note_verdicts(&mut self, now: Time, view: &View, peers: impl Iterator<Item = PeerId>) {
        self.convicted.retain(|_, at| now - *at < SPARED);
        let members = peers.filter_map(|peer| view.member(peer));
        let convicted = members.filter(|it| it.state == State::Down(Cause::Unacknowledged));
        self.convicted.extend(convicted.filter_map(|member| Some((member.incarnation?, now))));
    }

    /// Whether the peer's present process has lately outlived a verdict by probe.
    pub fn is_spared(&self, now: Time, view: &View, peer: PeerId) -> bool {
        let verdict = view.member(peer).and_then(|it| self.convicted.get(&it.incarnation?));
        verdict.is_some_and(|&at| now - at < SPARED)
    }

    pub fn tick(&mut self, cx: &mut Cx, post: &mut Post) {
        if cx.now < self.deadline() {
            return;
        }
        let is_patrol = self.next_patrol <= cx.now;
        let is_step = self.next_step.take_if(|step| *step <= cx.now).is_some();
        for ward in self.wards.values() {
            let is_due = if ward.is_in_question() {
                is_step
            } else {
                is_patrol && ward.next_probe <= cx.now
            };
            cx.out.kernel_probes.extend(is_due.then_some(KernelProbe::Send(ward.address)));
        }
        if is_patrol {
            // An overloaded machine could not accuse soon anyway, and has no time to spare.
            self.next_patrol = cx.now + post.tuning.probe + post.allowance();
            self.warn_patrol(cx, post);
        }
    }

    /// A swamped machine drops packets, but can still send.
    fn warn_patrol(&mut self, cx: &mut Cx, post: &mut Post) {
        if is_swamped(cx, post) && self.next_swamped <= cx.now {
            self.next_swamped = cx.now + SWAMPED_EVERY;
            if let Some(patrol) = wards::patrol(&post.view, post.me) {
                post.send(cx, patrol, WatchMessage::Swamped);
            }
        }
    }

    pub fn on_swamped(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(ward) = self.wards.get_mut(&peer) {
            (ward.inquest, ward.exempt_until) = (None, cx.now + WARY);
        }
    }

    pub fn on_ack(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        holder: &mut Holder,
        at: SocketAddr,
        ack: Ack,
    ) {
        let Some(peer) = self.wards.iter().find(|(_, it)| it.address == at).map(|(&peer, _)| peer)
        else {
            return;
        };
        let is_spared = ack == Ack::Missing && self.is_spared(cx.now, &post.view, peer);
        let Some(ward) = self.wards.get_mut(&peer) else { return };
        ward.hear(cx, post, peer, ack);
        let mut rest = if ward.duty == Duty::Patrol { Duration::ZERO } else { STANDBY };
        match ack {
            Ack::Seen { round_trip } => {
                ward.end_inquest(cx);
                (ward.round_trip, ward.redial_after) = (round_trip, Duration::ZERO);
                ward.steady_from = ward.steady_from.min(cx.now + STEADY);
            }
            Ack::Unlinked => {
                (ward.inquest, ward.steady_from, rest) = (None, Time::NEVER, ward.redial_after);
                ward.redial_after = (rest * 2).clamp(STEP * 4, LONGEST_REDIAL);
            }
            Ack::Missing => {
                if ward.duty == Duty::Patrol
                    && ward.is_steady(cx.now)
                    && !is_spared
                    && !is_swamped(cx, post)
                {
                    ward.inquest.get_or_insert_with(|| Inquest::new(peer, ward.since, cx.now));
                }
                let round_trip = ward.round_trip;
                if !ward.inquest.as_mut().is_some_and(|it| it.on_miss(cx, post, holder, round_trip))
                {
                    ward.end_inquest(cx);
                    // A witness's link stays good for the question that may follow.
                    if ward.duty == Duty::Patrol {
                        ward.steady_from = Time::NEVER;
                    }
                }
            }
        }
        ward.next_probe = cx.now + rest;
        if ward.is_in_question() {
            self.next_step.get_or_insert(cx.now + STEP);
        }
    }

    /// A patrol asks what this peer finds.
    pub fn on_testify(
        &mut self,
        cx: &mut Cx,
        post: &mut Post,
        patrol: PeerId,
        ward: PeerId,
        stamp: Stamp,
    ) {
        let is_spared = self.is_spared(cx.now, &post.view, ward);
        let hearing = Hearing { patrol, stamp, began: cx.now, probes: 0 };
        let testimony = match self.wards.get_mut(&ward) {
            _ if is_spared => Testimony::Objection,
            _ if is_swamped(cx, post) => Testimony::Unsure,
            Some(ward) if ward.is_steady(cx.now) && !ward.is_in_question() => {
                ward.hearing = Some(hearing);
                return cx.out.kernel_probes.push(KernelProbe::Send(ward.address));
            }
            _ => {
                self.pinged.retain(|_, hearing| cx.now - hearing.began < WARY);
                if post.view.is_up(ward) {
                    self.pinged.insert(ward, hearing);
                    post.ping(cx, [ward]);
                }
                Testimony::Unsure
            }
        };
        hearing.answer(cx, post, ward, testimony);
    }

    /// `ward` has answered the ping that was sent at `asked`.
    pub fn on_pong(&mut self, cx: &mut Cx, post: &mut Post, ward: PeerId, asked: Time) {
        if self.pinged.get(&ward).is_some_and(|hearing| hearing.began <= asked)
            && let Some(hearing) = self.pinged.remove(&ward)
        {
            hearing.answer(cx, post, ward, Testimony::Objection);
        }
    }

    pub fn on_testified(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        by: PeerId,
        ward: PeerId,
        stamp: Stamp,
        testimony: Testimony,
    ) {
        if let Some(ward) = self.wards.get_mut(&ward)
            && ward.inquest.as_mut().is_some_and(|it| !it.hear(post, by, stamp, testimony))
            && !cx.bug("probe-needs-no-witness")
        {
            ward.end_inquest(cx);
        }
    }
}
