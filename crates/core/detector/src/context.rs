//! What every part of the detector needs in order to act: its place in the view, and a way to send.

use crate::local_health::LocalHealth;
use crate::startup_grace::StartupGrace;
use crate::suspicion::Convictions;
use crate::{DetectorMessage, Stamp, Tuning};
use alloc::{collections::VecDeque, sync::Arc};
use selvedge_types::net::{Endpoint, Lane, Manner, Mannered};
use selvedge_types::{Cx, Duration, PeerId, Scale, Time, ViewVersion};
use selvedge_view::{Cause, View};

/// This process's place in its view.
#[derive(Clone)]
pub(crate) struct DetectorCx {
    pub view: Arc<View>,
    pub me: PeerId,
    pub tuning: Tuning,
    pub scale: Scale,
    pub local_health: LocalHealth,
    pub startup_grace: Option<StartupGrace>,
    pub convictions: Convictions,
    /// The newest view that it has, or that any peer it has heard from or heard of in a count had.
    pub newest: ViewVersion,
    /// The newest version that this process has voted for.
    pub voted: ViewVersion,
    /// The newest version for which it has voted to change the roster.
    pub roster_changed: ViewVersion,
    /// Messages to itself, so that a peer can be its own delegate or aggregator with no special
    /// case.
    pub loopback: VecDeque<(Manner, DetectorMessage)>,
    /// Hides the clock in stamps, so that an answer to an earlier process proves nothing.
    salt: u64,
}

impl DetectorCx {
    pub fn new(cx: &mut Cx, view: Arc<View>, me: PeerId, tuning: Tuning) -> DetectorCx {
        let (local_health, newest, voted, roster_changed, loopback) = Default::default();
        let scale = cx.probe.scale;
        let startup_grace = StartupGrace::on_admission(cx.now, &view, me)
            .filter(|_| view.groups().len() > scale.sparing_groups);
        DetectorCx {
            view,
            me,
            tuning,
            scale,
            local_health,
            startup_grace,
            convictions: Convictions::default(),
            newest,
            voted,
            roster_changed,
            loopback,
            salt: cx.rng.u64(),
        }
    }

    /// Whether a peer whose view is `version` may count this one towards a majority. Whoever decides
    /// a new roster has a voter in every majority of the old, so no proof of the old outlasts that
    /// decision by more than its life.
    pub fn counts_in(&self, version: ViewVersion) -> bool {
        version.min(self.view.version()) >= self.roster_changed
    }

    /// What overload may add to an exchange.
    pub fn timeout_slack(&self) -> Duration {
        self.local_health
            .timeout_slack()
            .max(self.startup_grace.map_or(Duration::ZERO, |it| it.timeout_slack()))
    }

    /// Whether the present process of a peer that is up has lately been marked down for `cause`.
    pub fn was_wrongly_convicted(&self, now: Time, peer: PeerId, cause: Cause) -> bool {
        let process = self.view.member(peer).and_then(|member| member.incarnation);
        process.is_some_and(|process| self.convictions.has_recent(now, process, cause))
    }

    /// Whether every new delegate costs so many links that they must be taken on sparingly.
    pub fn is_large(&self) -> bool {
        self.view.groups().len() > self.scale.sparing_groups
    }

    /// How long a delegate may take before another is asked too.
    pub fn hedge(&self) -> Duration {
        self.tuning.hedge + self.timeout_slack()
    }

    /// The least time between a delegate's polls, or its rounds.
    pub fn spacing(&self) -> Duration {
        self.tuning.spacing + self.local_health.lag()
    }

    /// Makes every stamp so far unreadable, so that answers to earlier questions prove nothing.
    pub fn void_stamps(&mut self, cx: &mut Cx) {
        self.salt = cx.rng.u64();
    }

    pub fn stamp(&self, time: Time) -> Stamp {
        Stamp(time.0.wrapping_add(self.salt))
    }

    /// When this process made `stamp`, if it did.
    pub fn read(&self, stamp: Stamp, now: Time) -> Option<Time> {
        let time = Time(stamp.0.wrapping_sub(self.salt));
        (time <= now && (now - time).as_secs() < 60).then_some(time)
    }

    pub fn send(&mut self, cx: &mut Cx, to: PeerId, message: DetectorMessage) {
        self.send_as(cx, to, Manner::Ordered, message);
    }

    pub fn send_as(&mut self, cx: &mut Cx, to: PeerId, manner: Manner, message: DetectorMessage) {
        if let Some(endpoint) = self.view.endpoint(to) {
            self.reply(cx, endpoint, manner, message);
        }
    }

    /// Sends to an address, since the asker may be in a view that this peer has yet to see.
    pub fn reply(&mut self, cx: &mut Cx, to: Endpoint, manner: Manner, message: DetectorMessage) {
        if self.view.endpoint(self.me) == Some(to) {
            self.loopback.push_back((manner, message));
        } else {
            cx.send(to, Lane::Control, &Mannered(message, manner));
        }
    }

    pub fn ping(&mut self, cx: &mut Cx, peers: impl IntoIterator<Item = PeerId>) {
        self.poll(cx, peers, false);
    }

    /// Routine pings wake those who get them, and their answers wait for this peer's next look.
    pub fn poll(&mut self, cx: &mut Cx, peers: impl IntoIterator<Item = PeerId>, is_routine: bool) {
        let manner = if is_routine { Manner::Routine } else { Manner::Ordered };
        let stamp = self.stamp(cx.now);
        for peer in peers {
            self.send_as(cx, peer, manner, DetectorMessage::Ping(stamp));
        }
    }

    pub fn is_up(&self) -> bool {
        self.view.is_up(self.me)
    }
}

/// The manner of a question or an answer, other than a ping.
pub(crate) fn quiet_if(is_routine: bool) -> Manner {
    if is_routine { Manner::Quiet } else { Manner::Ordered }
}

/// The members of `peer`'s group, up or down.
pub(crate) fn group(view: &View, peer: PeerId) -> &[PeerId] {
    view.group_of(peer).map_or(&[], |(index, _)| &view.groups()[index])
}

/// The members of `group` in the order in which they serve as its delegate. Peers with nearby ids
/// may share a machine, so the order takes long strides, of a length that visits every member.
/// Those with thinner uplinks than the best come last.
pub(crate) fn delegates<'a>(
    view: &'a View,
    group: &'a [PeerId],
) -> impl Iterator<Item = PeerId> + 'a {
    let size = group.partition_point(|&peer| view.weakness(peer) == view.weakness(group[0]));
    let stride = golden_stride(size as u64) as usize;
    let best = (0..size).map(move |turn| group[turn * stride % size]);
    let order = move || best.clone().chain(group[size..].iter().copied());
    let with = move |up| order().filter(move |&peer| view.is_up(peer) == up);
    with(true).chain(with(false))
}

/// A stride that visits every place in a ring of `size`, and spreads any few steps evenly over it.
pub(crate) fn golden_stride(size: u64) -> u64 {
    (size * 382 / 1000..=size).find(|&stride| gcd(stride, size) == 1).unwrap_or(1)
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
