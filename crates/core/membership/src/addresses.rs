//! Where members are while the view still lists their old addresses.
//!
//! Only a view can change an address, and that view may need the votes of those who have moved. So
//! each of them gossips its own address, and those it has heard of, until a view has it.

use crate::wire::MembershipMessage;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;
use serde::{Deserialize, Serialize};

const GOSSIP_INTERVAL: Duration = Duration::from_millis(500);
/// An address that its member has not repeated for this long is forgotten.
const LIFETIME: Duration = Duration::from_secs(30);
/// About this many of the peers that know of each other ask a seed in each round.
const SEED_VISITS: u64 = 8;

/// A member's word on where it is. Of two, the younger stands, so no clocks are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Who has moved.
    pub peer: PeerId,
    /// Where to.
    pub address: SocketAddr,
    /// How long ago it said so.
    pub age_ms: u16,
}

#[derive(Clone, Copy)]
struct Entry {
    address: SocketAddr,
    expires: Time,
}

/// The addresses that differ from the view's. It is nearly always empty.
#[derive(Default)]
pub(crate) struct Addresses {
    moved: BTreeMap<PeerId, Entry>,
    gossip_at: Time,
    rounds: usize,
}

impl Addresses {
    /// Where `peer` most likely is.
    pub fn of(&self, view: &View, peer: PeerId) -> Option<SocketAddr> {
        self.new_of(peer).or_else(|| Some(view.member(peer)?.address))
    }

    pub fn new_of(&self, peer: PeerId) -> Option<SocketAddr> {
        self.moved.get(&peer).map(|entry| entry.address)
    }

    /// Every place where `peer` may be. A second copy of a peer must not cost the first its vote.
    pub fn all_of(&self, view: &View, peer: PeerId) -> impl Iterator<Item = SocketAddr> + use<> {
        self.new_of(peer).into_iter().chain(view.member(peer).map(|member| member.address))
    }

    /// Whether another member has moved to the only address that is known for `peer`.
    pub fn is_taken_over(&self, view: &View, peer: PeerId) -> bool {
        let listed = view.member(peer).filter(|_| self.new_of(peer).is_none());
        listed.is_some_and(|member| self.moved().any(|(_, address)| address == member.address))
    }

    pub fn moved(&self) -> impl Iterator<Item = (PeerId, SocketAddr)> {
        self.moved.iter().map(|(&peer, entry)| (peer, entry.address))
    }

    /// Forgets what `view` knows as well, or better.
    pub fn on_view(&mut self, old: Option<&View>, view: &View) {
        self.moved.retain(|&peer, entry| {
            let is_as_before = old.is_none_or(|old| old.endpoint(peer) == view.endpoint(peer));
            is_as_before && is_news(view, peer, entry.address)
        });
    }

    /// Nothing listens at `address`.
    pub fn on_refused(&mut self, address: SocketAddr) {
        self.moved.retain(|_, entry| entry.address != address);
    }

    /// Takes others' sightings. Returns whether any member is somewhere new.
    pub fn merge(&mut self, now: Time, view: &View, sightings: &[Sighting]) -> bool {
        let mut has_news = false;
        for &Sighting { peer, address, age_ms } in sightings {
            // Time on the way is charged too, or an old sighting could go round for ever.
            let age = Duration::from_millis(age_ms.into()) + GOSSIP_INTERVAL / 2;
            let expires = now + LIFETIME.saturating_sub(age);
            if expires > self.moved.get(&peer).map_or(now, |known| known.expires)
                && is_news(view, peer, address)
            {
                let old = self.moved.insert(peer, Entry { address, expires });
                has_news |= old.is_none_or(|old| old.address != address);
            }
        }
        has_news
    }

    /// Tells `to` everything, and asks for as much in return unless this `is_reply`.
    pub fn share(&self, cx: &mut Cx, to: SocketAddr, is_reply: bool) {
        let sighting = |(&peer, entry): (&PeerId, &Entry)| {
            let age_ms = LIFETIME.saturating_sub(entry.expires - cx.now).as_millis() as u16;
            Sighting { peer, address: entry.address, age_ms }
        };
        let sightings: Vec<_> = self.moved.iter().map(sighting).collect();
        if !sightings.is_empty() {
            MembershipMessage::Addresses { sightings, is_reply }.send(cx, to);
        }
    }

    /// Forgets what is old, and gossips if `me` is not where `view` says. Returns when to again.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        view: &View,
        me: PeerId,
        address: SocketAddr,
        seeds: &[SocketAddr],
    ) -> Time {
        let has_moved = is_news(view, me, address) && !cx.bug("member-keeps-old-addresses");
        self.moved.retain(|&peer, entry| peer != me && cx.now < entry.expires);
        if !has_moved {
            return Time::NEVER;
        }
        self.moved.insert(me, Entry { address, expires: cx.now + LIFETIME });
        if self.gossip_at <= cx.now {
            cx.mark("member-gossips-address");
            self.gossip_at = cx.now + GOSSIP_INTERVAL;
            self.rounds += 1;
            let known: Vec<_> = self.moved.keys().copied().collect();
            // The seeds join those who have all moved, and would otherwise never meet.
            let visits_seed = cx.rng.below(known.len() as u64) < SEED_VISITS;
            let seed = seeds.get(self.rounds % seeds.len().max(1)).filter(|_| visits_seed);
            // A member of its own group may have to delegate its vote.
            let group = view.group_of(me).map_or(&known[..], |(at, _)| &view.groups()[at]);
            let peers = [&known[..], view.succession(), group].map(|peers| cx.rng.pick(peers));
            let peers = peers.into_iter().filter_map(|peer| self.of(view, peer));
            let mut targets: Vec<_> = peers.chain(seed.copied()).collect();
            targets.sort_unstable();
            targets.dedup();
            for to in targets.into_iter().filter(|&to| to != address) {
                self.share(cx, to, false);
            }
        }
        self.gossip_at
    }
}

fn is_news(view: &View, peer: PeerId, address: SocketAddr) -> bool {
    view.member(peer).is_some_and(|member| member.is_listed() && member.address != address)
}
