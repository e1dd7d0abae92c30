//! Which peers can't be dialled, and through whom they are reached. It spreads by gossip, since a
//! fabric may need it in order to agree on its first view.

use crate::PathMessage;
use crate::links::Links;
use alloc::{collections::BTreeMap, vec::Vec};
use arrayvec::ArrayVec;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::{Bytes, Cx, Duration, PeerId, Rng, Time};
use selvedge_view::View;
use serde::{Deserialize, Serialize};

/// News is passed on once, to this many peers, with whatever else comes within `BATCH`.
const FANOUT: usize = 4;
const BATCH: Duration = Duration::from_millis(50);
/// A weak peer gathers news for this long, since stronger ones pass it on meanwhile.
const LAZY_BATCH: Duration = Duration::from_secs(2);
/// The time between digests doubles from the first to the second while nothing changes.
const DIGEST_INTERVALS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(16)];
/// Many peers show a newcomer their digests at once, and one copy is enough.
const FETCH_INTERVAL: Duration = Duration::from_millis(300);
const MOST_LISTINGS: usize = 1 << 16;

/// What a peer says of how it is reached. Of two, the greater stands.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listing {
    /// Whose it is.
    pub peer: PeerId,
    /// Counts its changes.
    pub serial: u32,
    /// False once it can be dialled again.
    pub is_behind_nat: bool,
    /// Whether the peers of its own site can dial it.
    pub is_open_to_site: bool,
    /// The peers that it keeps links to, the nearest first.
    pub relays: ArrayVec<PeerId, 2>,
}

impl Listing {
    fn hash(&self) -> u64 {
        let flags = u32::from(self.is_behind_nat) << 1 | u32::from(self.is_open_to_site);
        let relays = self.relays.iter().map(|relay| relay.0);
        let parts = [self.peer.0, self.serial, flags].into_iter().chain(relays);
        parts.fold(0, |hash, part| Rng::new(hash ^ u64::from(part)).u64())
    }
}

#[derive(Clone, Default)]
pub struct Directory {
    /// Whether this peer is not strong, and leaves most of the gossip to those that are.
    pub is_lazy: bool,
    listings: BTreeMap<PeerId, Listing>,
    digest: u64,
    hidden: usize,
    news: Vec<PeerId>,
    gossip_at: Time,
    interval: Duration,
    next_fetch: Time,
}

impl Directory {
    /// Whether no peer has ever been behind NAT. Nothing is then sent.
    pub fn is_empty(&self) -> bool {
        self.listings.is_empty()
    }

    /// The listing of a peer that can't be dialled.
    pub fn hidden(&self, peer: PeerId) -> Option<&Listing> {
        self.listings.get(&peer).filter(|listing| listing.is_behind_nat)
    }

    /// Whether `peer` passes news on at once. Any that could be a good relay does, since all the
    /// best peers may be in one site, and its loss makes the most news.
    pub fn is_strong(&self, view: &View, peer: PeerId) -> bool {
        !view.is_outclassed(peer) || self.hidden(peer).is_none() && !view.speed(peer).is_thin()
    }

    pub fn hidden_count(&self) -> usize {
        self.hidden
    }

    pub fn on_view(&mut self, view: &View) {
        for (_, gone) in self.listings.extract_if(.., |&peer, _| has_left(view, peer)) {
            self.digest ^= gone.hash();
            self.hidden -= usize::from(gone.is_behind_nat);
        }
    }

    /// Lists this peer as `wanted` says, whatever its serial, unless it is so listed already.
    /// Returns whether that is news.
    pub fn publish(&mut self, now: Time, wanted: Listing) -> bool {
        let known = self.listings.get(&wanted.peer);
        let serial = known.map_or(0, |known| known.serial);
        let is_news =
            known.map_or(wanted.is_behind_nat, |it| *it != Listing { serial, ..wanted.clone() });
        if is_news {
            self.merge(now, None, [Listing { serial: serial.saturating_add(1), ..wanted }]);
            self.gossip_at = self.gossip_at.min(now + BATCH);
        }
        is_news
    }

    /// Takes the listings that are new, and returns whose they are.
    pub fn merge(
        &mut self,
        now: Time,
        view: Option<&View>,
        all: impl IntoIterator<Item = Listing>,
    ) -> Vec<PeerId> {
        let known_news = self.news.len();
        for listing in all {
            let known = self.listings.get(&listing.peer);
            if known.map_or(self.listings.len() >= MOST_LISTINGS, |known| *known >= listing)
                || view.is_some_and(|view| has_left(view, listing.peer))
            {
                continue;
            }
            if self.news.is_empty() {
                self.gossip_at = now + if self.is_lazy { LAZY_BATCH } else { BATCH };
            }
            self.digest ^= known.map_or(0, Listing::hash) ^ listing.hash();
            self.hidden += usize::from(listing.is_behind_nat);
            self.hidden -= usize::from(known.is_some_and(|known| known.is_behind_nat));
            self.news.push(listing.peer);
            self.listings.insert(listing.peer, listing);
        }
        self.news[known_news..].to_vec()
    }

    /// A client passes nothing on.
    pub fn forget_news(&mut self) {
        self.news.clear();
    }

    pub fn send_digest(&self, cx: &mut Cx, to: Endpoint) {
        self.send_digest_with(cx, to, Bytes::new());
    }

    pub fn send_digest_with(&self, cx: &mut Cx, to: Endpoint, body: Bytes) {
        if !self.is_empty() {
            cx.send_with(to, Lane::Control, &PathMessage::Digest(self.digest), body);
        }
    }

    pub fn on_digest(&mut self, cx: &mut Cx, from: Endpoint, digest: u64) {
        if digest != self.digest && cx.now >= self.next_fetch {
            self.next_fetch = cx.now + FETCH_INTERVAL;
            cx.send(from, Lane::Control, &PathMessage::Fetch);
        }
    }

    pub fn send_one(&self, cx: &mut Cx, to: Endpoint, peer: PeerId) {
        if let Some(listing) = self.listings.get(&peer) {
            cx.send(to, Lane::Control, &PathMessage::Listings([listing.clone()].into()));
        }
    }

    pub fn send_all(&self, cx: &mut Cx, to: Endpoint) {
        if !self.is_empty() {
            let all = self.listings.values().cloned().collect();
            cx.send(to, Lane::Control, &PathMessage::Listings(all));
        }
    }

    /// Tells a few peers the news, or one peer the digest, on links that are open already.
    pub fn gossip(&mut self, cx: &mut Cx, view: &View, links: &Links) {
        let news = self.news.drain(..).filter_map(|peer| self.listings.get(&peer).cloned());
        let news: Vec<_> = news.collect();
        let [shortest, longest] = DIGEST_INTERVALS;
        self.interval = if news.is_empty() { (2 * self.interval).min(longest) } else { shortest };
        self.gossip_at = cx.now + self.interval.max(shortest);
        let (count, message) = match news.is_empty() {
            true => (1, PathMessage::Digest(self.digest)),
            false => (FANOUT, PathMessage::Listings(news)),
        };
        let mut peers = links.draw_open(cx, count, |peer| view.member(peer).is_some());
        // News that reached only weak peers would rest there.
        let is_strong = |peer| self.is_strong(view, peer);
        let lacking = peers.iter().filter(|&&peer| count > 1 && !is_strong(peer)).count();
        if lacking > 0 {
            let is_fit = |peer| is_strong(peer) && !peers.contains(&peer);
            let more = links.draw_open(cx, lacking, is_fit);
            peers.extend(more);
        }
        for to in peers.into_iter().filter_map(|peer| view.endpoint(peer)) {
            cx.send(to, Lane::Control, &message);
        }
    }

    pub fn deadline(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.gossip_at }
    }
}

fn has_left(view: &View, peer: PeerId) -> bool {
    (peer.0 as usize) < view.id_limit() && view.member(peer).is_none()
}
