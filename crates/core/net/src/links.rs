//! What is known of this process's own links: which are open, and which lead to a peer that can be
//! trusted with others' frames just now.

use crate::{PathMessage, RttEstimator};
use alloc::{boxed::Box, vec::Vec};
use selvedge_types::net::{Lane, Sender};
use selvedge_types::{Cx, Duration, PeerId, SiteId, Table, Time};
use selvedge_view::View;

/// A link that has brought nothing for this long may have been closed.
pub const LINK_LIFE: Duration = Duration::from_secs(120);
/// A peer that is needed this often within `USES_WITHIN` gets a link of its own.
const USES_WORTH_A_LINK: u8 = 3;
const USES_WITHIN: Duration = Duration::from_secs(10);
/// For how long frames keep off the trunks once those are in doubt for a peer.
const BYPASS: Duration = Duration::from_secs(10);
/// An end that was heard this lately, or within half a round trip, needs no ping.
const FRESH: Duration = Duration::from_millis(25);
/// An end that is in use is pinged at least this often, and one that is passed over at most.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// What an end may take beyond its round trip, for the rest of its batch and its scheduler.
const SLACK: Duration = Duration::from_millis(20);
/// The round trip assumed for an end until it is measured, unless a better guess is given.
const UNMEASURED: Duration = Duration::from_millis(250);
/// A receiver that has said nothing for this long after a frame may be cut off from its forwarder.
const OWED_FOR: Duration = Duration::from_millis(300);
/// For how long a silent peer is not tried as a relay.
const SILENCE_COUNTS_FOR: Duration = Duration::from_secs(4);
/// For how long an end is spared after it has said that it is overloaded.
const SPARED: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Link {
    open_until: Time,
    bypass_until: Time,
    /// How often it has been missed, and since when.
    uses: (u8, Time),
    /// When it was first passed another's frame since it was last heard.
    owed_since: Option<Time>,
    end: Option<Box<End>>,
}

impl Link {
    fn heard_of(&mut self, now: Time, sender: Sender) {
        self.owed_since = None;
        if sender.is_overloaded() && now < self.bypass_until {
            self.bypass_until = now + BYPASS;
        }
        if let Some(end) = &mut self.end {
            end.heard = now;
            if sender.is_overloaded() {
                end.spared_until = now + SPARED;
            }
        }
    }
}

/// A peer that is used as a trunk's end, or as a relay.
#[derive(Clone, Default)]
struct End {
    rtt: RttEstimator,
    guess: Option<Duration>,
    heard: Time,
    pinged: Option<Time>,
    is_silent: bool,
    spared_until: Time,
}

impl End {
    /// How long this many round trips may take.
    fn time_for(&self, trips: u32) -> Duration {
        self.rtt.timeout().or(self.guess).unwrap_or(UNMEASURED) * trips + SLACK
    }

    fn timeout(&self) -> Duration {
        self.time_for(1)
    }
}

/// A ping that has not been answered.
#[derive(Clone)]
struct Awaited {
    peer: PeerId,
    sent: Time,
    due: Time,
    is_excused: bool,
}

#[derive(Clone, Default)]
pub struct Links {
    links: Table<PeerId, Link>,
    awaited: Vec<Awaited>,
}

impl Links {
    fn end(&self, peer: PeerId) -> Option<&End> {
        self.links.get(&peer)?.end.as_deref()
    }

    fn end_mut(&mut self, peer: PeerId) -> &mut End {
        self.links.entry(peer).or_default().end.get_or_insert_default()
    }

    /// Forgets what `view` has outdated since `old`. A peer that has come up keeps its link.
    pub fn on_view(&mut self, old: &View, view: &View) {
        let since = |view: &View, peer| view.member(peer).map(|member| member.since);
        self.links.retain(|&peer, link| {
            let is_same = since(old, peer) == since(view, peer);
            link.end.take_if(|end| !is_same && end.is_silent);
            is_same || view.is_up(peer)
        });
    }

    /// Notes a frame that came on the link to `peer`. Returns whether that link is new.
    pub fn heard(&mut self, now: Time, peer: PeerId, sender: Sender) -> bool {
        let link = self.links.entry(peer).or_default();
        link.heard_of(now, sender);
        core::mem::replace(&mut link.open_until, now + LINK_LIFE) <= now
    }

    /// Notes a frame that came from `peer` through a relay.
    pub fn heard_of(&mut self, now: Time, peer: PeerId, sender: Sender) {
        self.links.entry(peer).or_default().heard_of(now, sender);
    }

    /// Up to `count` fit peers to which links are open, at random.
    pub fn draw_open(
        &self,
        cx: &mut Cx,
        count: usize,
        is_fit: impl Fn(PeerId) -> bool,
    ) -> Vec<PeerId> {
        let open = self.links.iter().filter(|(_, link)| cx.now < link.open_until);
        let mut peers: Vec<_> = open.map(|(&peer, _)| peer).filter(|&peer| is_fit(peer)).collect();
        cx.rng.shuffle(&mut peers);
        peers.truncate(count);
        peers
    }

    /// Whether `peer` has left a recent ping unanswered.
    pub fn is_lately_silent(&self, now: Time, peer: PeerId) -> bool {
        let is_recent = |at| now - at < SILENCE_COUNTS_FOR;
        self.end(peer).is_some_and(|end| end.is_silent && end.pinged.is_some_and(is_recent))
    }

    /// Notes that the link to `peer` has failed.
    pub fn failed(&mut self, peer: PeerId) {
        self.awaited.retain(|it| it.peer != peer);
        if let Some(link) = self.links.get_mut(&peer) {
            link.open_until = Time(0);
            link.end.iter_mut().for_each(|end| end.is_silent = true);
        }
    }

    pub fn is_open(&self, now: Time, peer: PeerId) -> bool {
        self.links.get(&peer).is_some_and(|link| now < link.open_until)
    }

    /// Keeps frames for `peer` off the trunks for a while.
    pub fn bypass(&mut self, now: Time, peer: PeerId) {
        self.links.entry(peer).or_default().bypass_until = now + BYPASS;
    }

    pub fn is_bypassed(&self, now: Time, peer: PeerId) -> bool {
        self.links.get(&peer).is_some_and(|link| now < link.bypass_until)
    }

    /// Counts a use that a link to `peer` would have had, and opens one for a peer in steady use.
    pub fn miss(&mut self, cx: &mut Cx, view: &View, peer: PeerId) {
        let link = self.links.entry(peer).or_default();
        if cx.now >= link.open_until {
            let (uses, since) = link.uses;
            let is_old = uses == 0 || cx.now - since > USES_WITHIN;
            link.uses = if is_old { (1, cx.now) } else { (uses.saturating_add(1), since) };
            if let Some(to) = view.endpoint(peer).filter(|_| link.uses.0 == USES_WORTH_A_LINK) {
                cx.send(to, Lane::Control, &PathMessage::Ping { stamp: 0, trunk: None });
            }
        }
    }

    /// Notes that `peer` is being passed another's frame. Returns whether its link is in doubt.
    pub fn owes(&mut self, now: Time, peer: PeerId) -> bool {
        let since = &mut self.links.entry(peer).or_default().owed_since;
        let is_late = since.take_if(|since| now - *since > OWED_FOR).is_some();
        since.get_or_insert(now);
        is_late
    }

    /// Takes `round_trip` for an end's, until that has been measured.
    pub fn guess(&mut self, peer: PeerId, round_trip: Duration) {
        self.end_mut(peer).guess = Some(round_trip);
    }

    /// The shortest round trip to an end.
    pub fn distance(&self, peer: PeerId) -> Option<Duration> {
        self.end(peer)?.rtt.min()
    }

    /// Whether frames can be given to this end. One that is in doubt is pinged now and then.
    pub fn is_fit(&mut self, cx: &mut Cx, view: &View, peer: PeerId, nearer: Duration) -> bool {
        let Some(end) = self.end(peer) else { return true };
        let is_doubted = end.is_silent || end.rtt.min().is_some_and(|min| min > nearer);
        let is_fit = !is_doubted && cx.now >= end.spared_until;
        if is_doubted && end.pinged.is_none_or(|at| cx.now - at >= PING_INTERVAL) {
            self.ping(cx, view, peer, None);
        }
        is_fit
    }

    /// Makes sure that an end which is being given a frame is running.
    pub fn watch(&mut self, cx: &mut Cx, view: &View, peer: PeerId, trunk: Option<SiteId>) {
        let end = self.end_mut(peer);
        let fresh = FRESH.max(end.rtt.min().unwrap_or_default() / 2);
        if cx.now - end.heard > fresh || end.pinged.is_none_or(|at| cx.now - at >= PING_INTERVAL) {
            self.ping(cx, view, peer, trunk);
        }
    }

    /// Pings an end, unless its answer to the last ping is not yet late.
    pub fn ping(&mut self, cx: &mut Cx, view: &View, peer: PeerId, trunk: Option<SiteId>) {
        let is_awaited = self.awaited.iter().any(|it| it.peer == peer);
        let Some(to) = view.endpoint(peer).filter(|_| !is_awaited) else { return };
        // TCP's handshake and TLS's take a round trip each.
        let trips = if self.is_open(cx.now, peer) { 1 } else { 3 };
        let end = self.end_mut(peer);
        end.pinged = Some(cx.now);
        let wait =
            if cx.rare("trunk-end-seems-late") { Duration::ZERO } else { end.time_for(trips) };
        let due = cx.now + wait;
        self.awaited.push(Awaited { peer, sent: cx.now, due, is_excused: false });
        cx.send(to, Lane::Control, &PathMessage::Ping { stamp: cx.now.0, trunk });
    }

    /// Takes a pong. Returns whether it is the end's first, which may have waited for a handshake.
    pub fn on_pong(&mut self, now: Time, peer: PeerId, sent: Time) -> bool {
        let Some(end) = self.links.get_mut(&peer).and_then(|link| link.end.as_mut()) else {
            return false;
        };
        if sent == Time(0) || end.pinged.is_none_or(|last| sent > last) {
            return false;
        }
        let is_first = end.rtt.min().is_none();
        // One pause must not make the next take long to notice.
        end.rtt.update((now - sent).min(2 * end.timeout()));
        end.is_silent = false;
        self.awaited.retain(|it| it.peer != peer || it.sent > sent);
        is_first
    }

    /// Whether an end has run since a frame that it was sent at `sent` got there.
    pub fn has_taken(&self, peer: PeerId, sent: Time) -> bool {
        self.end(peer).is_some_and(|end| end.rtt.min().is_some_and(|min| sent + min <= end.heard))
    }

    /// The next end that has fallen silent.
    pub fn poll_silent(&mut self, now: Time) -> Option<PeerId> {
        while let Some(place) = self.awaited.iter().position(|it| it.due <= now) {
            let mut ping = self.awaited.swap_remove(place);
            let end = self.end_mut(ping.peer);
            // Its other frames show that it runs, but not for ever that it hears this process.
            let lively = (end.heard + end.timeout()).min(ping.sent + PING_INTERVAL + end.timeout());
            if !ping.is_excused && now - ping.due > SLACK {
                // This process was paused or starved, and the pong may be waiting for it.
                (ping.due, ping.is_excused) = (now + end.timeout(), true);
            } else if end.heard > ping.sent && now < lively {
                ping.due = lively;
            } else {
                end.is_silent = true;
                return Some(ping.peer);
            }
            self.awaited.push(ping);
        }
        None
    }

    pub fn deadline(&self) -> Time {
        self.awaited.iter().map(|it| it.due).min().unwrap_or(Time::NEVER)
    }
}
