//! How far away each site is, and which peers and sites have stopped answering.
//!
//! There are no timers. A peer is silent while it owes an answer that is overdue, and a site is
//! while two of its peers are and none has been heard since. Any answer ends that.

mod gaps;

use crate::gathering::{Chooser, HotRoles, Pair};
use alloc::vec::Vec;
use selvedge_net::{LINK_LIFE, WIDE_AREA};
use selvedge_types::net::Lane;
use selvedge_types::request::{Ask, Request};
use selvedge_types::{
    Cx, Duration, OpId, PeerId, RoleId, SiteId, SlotConfig, Table, Time, ViewVersion,
};
use selvedge_view::{Member, View};

/// Marks the id of a ping. The other bits are the time at which it was sent.
pub(crate) const PING: u64 = 1 << 63;

/// The round trip assumed for a site until one is measured.
const UNMEASURED: Duration = Duration::from_millis(100);

/// The least time between pings to the peers of a silent site.
const SITE_PING_GAP: Duration = Duration::from_micros(62_500);

/// A peer whose answer is this long overdue, or whose link has failed, is on trial: it gets one
/// request now and then until it answers.
const TRIAL_AFTER: Duration = Duration::from_millis(100);

/// The time between those requests, and between pings to one peer.
const TRIAL_GAP: Duration = Duration::from_millis(250);
const LONGEST_TRIAL_GAP: Duration = Duration::from_millis(1600);

/// A site's round trip is measured again when it is this old.
const STALE: Duration = Duration::from_secs(10);

/// For how long one slow answer counts against a peer.
const GRUDGE: Duration = Duration::from_secs(1);

/// For how long a peer's bar is believed. After that a request is sent, if only to be refused.
pub(crate) const BAR_LIFE: Duration = Duration::from_millis(500);

/// A queue is hedged against for at most one read in so many, after a burst of `HEDGE_BURST`.
const READS_PER_HEDGE: u32 = 32;
const HEDGE_BURST: u32 = 16;

/// What a first request to a peer costs on top, for TCP's handshake and TLS's.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;

/// A peer whose answer is this long overdue may need another path.
pub(crate) const CUT_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
struct Site {
    round_trip: Option<Duration>,
    measured: Time,
    /// When it first answered, for as long as every timed request was sent before then. Those
    /// waited for a handshake, and a site that seems far for that reason would not be asked again.
    rough_since: Option<Time>,
    next_ping: Time,
    /// The earliest answer that the site owes, and the earliest that another peer of it owes.
    first_due: (Time, PeerId),
    second_due: Time,
}

const NEW_SITE: Site = Site {
    round_trip: None,
    measured: Time(0),
    rough_since: Some(Time::NEVER),
    next_ping: Time(0),
    first_due: (Time::NEVER, PeerId(0)),
    second_due: Time::NEVER,
};

#[derive(Clone, Debug)]
struct Peer {
    /// The member's `since` when this record began. It says nothing of a later one.
    since: ViewVersion,
    /// Until when the path to it is probably open.
    linked_until: Time,
    /// Whether its link has failed, and it has not answered since.
    is_broken: bool,
    /// When it may be sent a request, if it is on trial.
    next_trial: Time,
    heard: Time,
    due: Time,
    next_ping: Time,
    /// How much longer than its site's round trip its answers have been taking.
    lag: Duration,
    measured: Time,
    /// The bar on its last answer, and until when that counts.
    bar: (u16, Time),
    /// The gap on its last answer, and when the last packet under a gap left or will leave.
    gap: Duration,
    departure: Time,
}

impl Peer {
    /// The time until its next trial. It grows with the silence, since a machine that is drowning
    /// in packets can't say so.
    fn trial_gap(&self, now: Time) -> Duration {
        let silence = if self.is_broken { Duration::ZERO } else { now - self.due };
        (2 * silence).clamp(TRIAL_GAP, LONGEST_TRIAL_GAP).max(self.gap(now))
    }
}

/// Lower is better: down, then silent, then the expected time to an answer.
pub(crate) type Rank = (bool, bool, Duration);

#[derive(Clone, Debug, Default)]
pub(crate) struct Health {
    pub home: Option<SiteId>,
    /// The peers that may need another path.
    pub unanswered: Vec<PeerId>,
    pub slow_start: selvedge_net::SlowStart,
    pub hot_roles: HotRoles,
    sites: Vec<Site>,
    peers: Table<PeerId, Peer>,
    /// The smoothed lag of all answers, and its deviation. Under load both rise, so that hedges
    /// don't add to it.
    lag: Duration,
    deviation: Duration,
    /// No peer's bar counts after this.
    bars_until: Time,
    /// No peer's gap counts after this.
    gaps_until: Time,
    held: gaps::Held,
    /// No peer is on trial after this.
    trials_until: Time,
    /// Hedges against queues that reads have not yet paid for, in reads.
    hedge_debt: u32,
}

impl Health {
    fn site(&mut self, site: SiteId) -> &mut Site {
        let index = usize::from(site.0);
        if self.sites.len() <= index {
            self.sites.resize(index + 1, NEW_SITE);
        }
        &mut self.sites[index]
    }

    fn peer(&mut self, peer: PeerId, member: &Member) -> &mut Peer {
        let (since, never) = (member.since, Time::NEVER);
        let fresh = Peer {
            since,
            linked_until: Time(0),
            is_broken: false,
            next_trial: Time(0),
            heard: Time(0),
            due: never,
            next_ping: Time(0),
            lag: Duration::ZERO,
            measured: Time(0),
            bar: (0, Time(0)),
            gap: Duration::ZERO,
            departure: Time(0),
        };
        let record = self.peers.entry(peer).or_insert_with(|| fresh.clone());
        if record.since != since {
            *record = fresh;
        }
        record
    }

    pub fn round_trip(&self, site: SiteId) -> Option<Duration> {
        self.sites.get(usize::from(site.0))?.round_trip
    }

    /// The measured site with the shortest round trip, unless the caller has named its own.
    pub fn nearest_site(&self) -> Option<SiteId> {
        let measured =
            (0..=u16::MAX).zip(&self.sites).filter_map(|(id, s)| Some((s.round_trip?, id)));
        self.home.or_else(|| measured.min().map(|(_, id)| SiteId(id)))
    }

    /// How long a healthy peer of this site may take over a quick request.
    pub fn patience(&self, site: SiteId, least_slack: Duration) -> Duration {
        let round_trip = self.round_trip(site).unwrap_or(UNMEASURED);
        round_trip + round_trip / 8 + least_slack.max(self.lag + 4 * self.deviation)
    }

    /// Whether the peers of `site` are reached without a handshake each.
    fn has_trunk(&self, site: SiteId) -> bool {
        self.round_trip(site) >= Some(WIDE_AREA)
    }

    /// Whether `peer` owes an answer that is overdue.
    pub fn is_overdue(&self, now: Time, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|record| record.due <= now && !record.is_broken)
    }

    /// This caller's gatherers for a hot role.
    pub fn gatherers(&mut self, now: Time, view: &View, role: (&RoleId, &SlotConfig)) -> Pair {
        let round_trip = |site: SiteId| self.sites.get(usize::from(site.0))?.round_trip;
        self.hot_roles.gatherers((now, view), role, Chooser { home: self.home, round_trip })
    }

    /// Asks for another path to `peer`, if its own may be cut.
    pub fn check_path(&mut self, now: Time, peer: PeerId) {
        // Probes would only bring a crowded peer more packets.
        let is_silent = |record: &Peer| now - record.due > CUT_AFTER + 4 * record.gap(now);
        if self.peers.get(&peer).is_some_and(is_silent) {
            self.unanswered.push(peer);
        }
    }

    /// Ranks `peer` as a source of answers, and pings it if that would improve the next ranking.
    pub fn rank(&mut self, cx: &mut Cx, view: &View, peer: PeerId) -> Rank {
        let Some(member) = view.member(peer) else { return (true, true, Duration::MAX) };
        let (now, at_home) = (cx.now, self.home == Some(member.site));
        let record = self.peers.get(&peer).filter(|record| record.since == member.since);
        let silent = record.is_some_and(|record| record.due <= now);
        let lag = record.filter(|r| now - r.measured < GRUDGE).map_or(Duration::ZERO, |r| r.lag);
        let linked = record.is_some_and(|record| now < record.linked_until);
        let reached = linked || self.has_trunk(member.site);
        let pingable = member.is_up() && record.is_none_or(|record| record.next_ping <= now);
        let lag = if self.slow_start.covers(now, member.site) { lag.max(UNMEASURED) } else { lag };
        let site = self.site(member.site);
        let site_silent = site.second_due <= now;
        let unsure = site_silent || site.rough_since.is_some() || now - site.measured > STALE;
        let guess = if at_home { Duration::ZERO } else { UNMEASURED };
        let trips = if reached { 1 } else { 1 + HANDSHAKE_ROUND_TRIPS };
        let time = site.round_trip.unwrap_or(guess) * trips + lag;
        let rank = (!member.is_up(), silent || site_silent, time);
        if pingable && if unsure { site.next_ping <= now } else { silent || !reached } {
            site.next_ping = now + SITE_PING_GAP;
            self.ping(cx, peer, member);
        }
        rank
    }

    fn ping(&mut self, cx: &mut Cx, peer: PeerId, member: &Member) {
        let record = self.peer(peer, member);
        record.next_ping = cx.now + record.trial_gap(cx.now);
        let ping = Request::new(OpId(PING | cx.now.0), Ask::Ping);
        cx.send(selvedge_types::net::Endpoint::Peer(member.address), Lane::Data, &ping);
    }

    /// Notes that `peer` owes an answer by `due`, or later if a link must first be opened for it.
    pub fn expect(&mut self, now: Time, peer: PeerId, member: &Member, due: Time) {
        let has_trunk = self.has_trunk(member.site);
        let handshake = self.round_trip(member.site).unwrap_or(UNMEASURED) * HANDSHAKE_ROUND_TRIPS;
        let record = self.peer(peer, member);
        let on_trial = record.is_broken || now - record.due > TRIAL_AFTER;
        let due = if has_trunk || due < record.linked_until { due } else { due + handshake };
        record.due = record.due.min(due);
        if on_trial {
            record.next_trial = now + record.trial_gap(now);
            // The request does a ping's work.
            record.next_ping = record.next_trial + TRIAL_GAP;
            self.trials_until = now + LONGEST_TRIAL_GAP;
        }
        let site = self.site(member.site);
        let (first, first_peer) = site.first_due;
        if first_peer != peer {
            site.second_due = site.second_due.min(first.max(due));
        }
        if due < first {
            site.first_due = (due, peer);
        }
    }

    /// Notes any answer from `peer`, and how long it took if it needed no waiting there.
    pub fn heard(
        &mut self,
        now: Time,
        peer: PeerId,
        member: &Member,
        took: Option<Duration>,
        is_pong: bool,
    ) {
        let site = self.site(member.site);
        (site.first_due.0, site.second_due) = (Time::NEVER, Time::NEVER);
        let lag = took.map(|took| {
            // Queues, pauses and handshakes only ever add time, so the estimate falls at once and
            // rises slowly.
            let known = site.round_trip.unwrap_or(took).min(took);
            let step = (took - known).min(known / 4) / 32;
            site.rough_since =
                site.rough_since.map(|first| first.min(now)).filter(|&first| now <= first + took);
            (site.round_trip, site.measured) = (Some(known + step), now);
            took - known
        });
        let limit = 4 * (self.lag + self.deviation) + Duration::from_millis(4);
        let record = self.peer(peer, member);
        (record.due, record.heard) = (Time::NEVER, now);
        (record.is_broken, record.next_trial) = (false, Time(0));
        let was_linked = now < core::mem::replace(&mut record.linked_until, now + LINK_LIFE);
        // A peer that wakes answers all the pings of its pause, which says nothing about load.
        if let Some(lag) = lag.filter(|_| was_linked && !is_pong).map(|lag| lag.min(limit)) {
            (record.lag, record.measured) = ((3 * record.lag + lag) / 4, now);
            self.deviation = (31 * self.deviation + lag.abs_diff(self.lag)) / 32;
            self.lag = (31 * self.lag + lag) / 32;
        }
    }

    /// Notes the bar on an answer from `peer`.
    pub fn set_bar(&mut self, now: Time, peer: PeerId, bar: u16) {
        // The answers of a crowded peer come a gap apart, and its bar must last from one to the next.
        let bar_until = now + BAR_LIFE + 2 * self.gap(now, peer);
        if bar > 0 {
            self.bars_until = self.bars_until.max(bar_until);
        }
        if self.knows_of_bars(now)
            && let Some(record) = self.peers.get_mut(&peer)
        {
            record.bar = (bar, bar_until);
        }
    }

    /// Whether a request sent to `peer` at `sent` is probably in a queue, rather than lost.
    pub fn is_queueing(&self, now: Time, (peer, site): (PeerId, SiteId), sent: Time) -> bool {
        let expected = sent + self.round_trip(site).unwrap_or(UNMEASURED) * 9 / 8;
        self.knows_of_bars(now) || self.peers.get(&peer).is_some_and(|it| it.heard > expected)
    }

    pub fn count_read(&mut self) {
        self.hedge_debt = self.hedge_debt.saturating_sub(1);
    }

    /// Takes one hedge from the allowance, if there is one.
    pub fn spend_hedge(&mut self) -> bool {
        let allowed = self.hedge_debt < HEDGE_BURST * READS_PER_HEDGE;
        self.hedge_debt += u32::from(allowed) * READS_PER_HEDGE;
        allowed
    }

    /// Whether the last answer from `peer` had a bar, while some peer still has one.
    pub fn was_overloaded(&self, now: Time, peer: PeerId) -> bool {
        self.knows_of_bars(now) && self.peers.get(&peer).is_some_and(|it| it.bar.0 > 0)
    }

    pub fn knows_of_bars(&self, now: Time) -> bool {
        now < self.bars_until
    }

    /// The least priority that `peer` serves, as far as is known.
    pub fn bar(&self, now: Time, peer: PeerId) -> u16 {
        self.peers.get(&peer).filter(|it| now < it.bar.1).map_or(0, |it| it.bar.0)
    }

    /// Whether `peer` has lately said that it refuses requests of this priority.
    pub fn bars(&self, now: Time, peer: PeerId, priority: u16) -> bool {
        self.knows_of_bars(now)
            && self.peers.get(&peer).is_some_and(|it| priority < it.bar.0 && now < it.bar.1)
    }

    /// Notes that the link to `peer` failed. Returns whether this router has ever used it.
    pub fn broke(&mut self, now: Time, peer: PeerId) -> bool {
        let Some(record) = self.peers.get_mut(&peer) else { return false };
        record.due = record.due.min(now);
        record.is_broken = true;
        true
    }

    /// Notes that `peer` has a new path, which may be tried at once.
    pub fn rerouted(&mut self, peer: PeerId) -> bool {
        self.peers.get_mut(&peer).map(|record| record.next_trial = Time(0)).is_some()
    }

    /// Whether `peer` is on trial, and another request is already trying it. Any more would only
    /// queue behind that one. A chunk to be `stored` waits only for a link, so that a peer that has
    /// paused does not miss its copy.
    pub fn is_on_trial(&self, now: Time, peer: PeerId, stored: bool) -> bool {
        let waits = |record: &Peer| now < record.next_trial && (record.is_broken || !stored);
        now < self.trials_until && self.peers.get(&peer).is_some_and(waits)
    }
}
