//! What is known of this process's own links.

use crate::Forward;
use crate::transport::Quality;
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, Protocol, Sender};
use selvedge_types::spans::{MEMORY, PATIENCE, RECENT};
use selvedge_types::{Cx, Duration, PeerId, RateLimit, Table, Time};
use selvedge_view::View;

/// A link that has brought nothing for this long may have been closed.
pub const LINK_LIFE: Duration = Duration::from_secs(120);
/// A dial that meets silence has failed by this time.
pub const DIAL_FAILS: Duration = RECENT.saturating_mul(4);

#[derive(Clone, Default)]
struct Link {
    open_until: Time,
    /// When it was first given a frame, unless it has failed since.
    dialled: Option<Time>,
    bypass_until: Time,
    first_window: u32,
    /// Counts the bodies that pass the trunk by, at one first window for each round trip.
    bodies: RateLimit,
    /// When it was first passed another's frame since it was last heard.
    owed_since: Option<Time>,
}

#[derive(Clone, Default)]
pub struct Links(Table<PeerId, Link>);

impl Links {
    /// Forgets the peers that `view` has marked down, removed or moved since `old`.
    pub fn on_view(&mut self, old: &View, view: &View) {
        let since = |view: &View, peer| view.member(peer).map(|member| member.since);
        self.0.retain(|&peer, link| {
            // What kept frames off the trunks was the failure that this peer is back from.
            if since(old, peer) != since(view, peer) {
                link.bypass_until = Time(0);
            }
            old.endpoint(peer) == view.endpoint(peer)
                && (since(old, peer) == since(view, peer) || view.is_up(peer))
        });
    }

    /// Notes a frame that came on the link to `peer`. Returns whether that link is new.
    pub fn heard(&mut self, now: Time, peer: PeerId, sender: Sender, quality: Quality) -> bool {
        let link = self.0.entry(peer).or_default();
        (link.owed_since, link.first_window) = (None, quality.first_window);
        if sender.is_overloaded() && now < link.bypass_until {
            link.bypass_until = now + MEMORY;
        }
        core::mem::replace(&mut link.open_until, now + LINK_LIFE) <= now
    }

    /// Notes that the link to `peer` has failed.
    pub fn failed(&mut self, peer: PeerId) {
        self.0
            .get_mut(&peer)
            .into_iter()
            .for_each(|link| (link.open_until, link.dialled) = (Time(0), None));
    }

    /// Notes that a frame has been given to the link to `peer`, which may not be open.
    pub fn dial(&mut self, now: Time, peer: PeerId) {
        let dialled = &mut self.0.entry(peer).or_default().dialled;
        *dialled = dialled.filter(|&at| now - at < LINK_LIFE).or(Some(now));
    }

    /// Whether it is open, or has brought nothing though its dial would have failed by now.
    pub fn needs_no_dial(&self, now: Time, peer: PeerId) -> bool {
        let has_stood = |at| (DIAL_FAILS..LINK_LIFE).contains(&(now - at));
        self.0.get(&peer).is_some_and(|it| now < it.open_until || it.dialled.is_some_and(has_stood))
    }

    pub fn is_open(&self, now: Time, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|link| now < link.open_until)
    }

    /// Notes that a routine datagram has stood in for an open link, which adapters then keep.
    pub fn keep(&mut self, now: Time, peer: PeerId) {
        self.0.get_mut(&peer).into_iter().for_each(|link| link.open_until = now + LINK_LIFE);
    }

    /// Whether the link to `peer` would send `bytes` more without waiting for an acknowledgement.
    /// If so, they count as sent.
    pub fn take_room(&mut self, now: Time, peer: PeerId, bytes: u32, round_trip: Duration) -> bool {
        let link = self.0.get_mut(&peer).filter(|link| bytes < link.first_window);
        link.is_some_and(|link| {
            let cost = round_trip.saturating_mul(bytes) / link.first_window;
            let has_room = link.bodies.debt(now) + cost <= round_trip;
            if has_room {
                link.bodies.charge(now, cost);
            }
            has_room
        })
    }

    /// Up to `count` fit peers to which links are open, at random.
    pub fn draw_open(
        &self,
        cx: &mut Cx,
        count: usize,
        is_fit: impl Fn(PeerId) -> bool,
    ) -> Vec<PeerId> {
        let open = self.0.iter().filter(|(_, link)| cx.now < link.open_until);
        let mut peers: Vec<_> = open.map(|(&peer, _)| peer).filter(|&peer| is_fit(peer)).collect();
        cx.rng.shuffle(&mut peers);
        peers.truncate(count);
        peers
    }

    /// Keeps frames for `peer` off the trunks for a while.
    pub fn bypass(&mut self, now: Time, peer: PeerId) {
        self.0.entry(peer).or_default().bypass_until = now + MEMORY;
    }

    pub fn end_bypasses(&mut self) {
        self.0.values_mut().for_each(|link| link.bypass_until = Time(0));
    }

    pub fn is_bypassed(&self, now: Time, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|link| now < link.bypass_until)
    }

    /// Notes that `peer` is being passed another's frame. Returns whether its link is in doubt.
    pub fn owes(&mut self, now: Time, peer: PeerId, forward: &Forward) -> bool {
        let link = self.0.entry(peer).or_default();
        let is_late = link.owed_since.take_if(|since| now - *since > PATIENCE).is_some();
        let is_owed = match forward.protocol() {
            Some(Protocol::Request) => true,
            // Nothing answers a receipt, or a reply that a replica hands over.
            Some(Protocol::Health) => false,
            _ if matches!(forward.to, Endpoint::Relayed { .. }) => false,
            // Any other frame that closely follows the peer's own is most likely the answer to it.
            _ => link.open_until + PATIENCE < now + LINK_LIFE,
        };
        if is_owed {
            link.owed_since.get_or_insert(now);
        }
        is_late
    }
}
