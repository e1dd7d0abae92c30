//! Delays and drops what arrives, as a wide-area network with faults would.
//!
//! Holding a frame back wakes its receiver twice, where a real network would wake it once. So a
//! client holds its frames before it sends them, and peers are not charged for that.

use super::{Cut, Faults};
use crate::pool::Arrival;
use selvedge_types::net::{Datagram, Endpoint, Outgoing};
use selvedge_types::{Backoff, Duration, Rng, SmolStr};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

const PACKET_BYTES: usize = 1448;
/// Linux's least retransmission timeout.
const RETRANSMIT: Duration = Duration::from_millis(200);
/// A link is reset when one packet is lost this many times running.
const MOST_RETRIES: u32 = 4;

/// The way from another process to this one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub one_way: Duration,
    pub cut: bool,
    pub loss_ppm: u32,
}

/// What the network does with a frame.
pub enum Fate {
    Delayed(Duration),
    Lost,
    Reset,
}

/// One process's part of the network faults.
pub struct Shaper {
    faults: Arc<Faults>,
    has_network_faults: bool,
    me: Endpoint,
    site: Option<SmolStr>,
    rng: Rng,
    delayed: BTreeMap<(Instant, u64), Arrival>,
    unsent: BTreeMap<(Instant, u64), Outgoing>,
    datagrams: BTreeMap<(Instant, u64), Datagram>,
    count: u64,
}

/// A process and its site.
type Place<'a> = (Endpoint, Option<&'a SmolStr>);

impl Shaper {
    pub fn new(me: Endpoint, site: Option<SmolStr>) -> Shaper {
        let rng = Rng::new(crate::random());
        let (delayed, unsent, datagrams) = Default::default();
        Shaper {
            faults: Arc::default(),
            has_network_faults: false,
            me,
            site,
            rng,
            delayed,
            unsent,
            datagrams,
            count: 0,
        }
    }

    pub fn set(&mut self, faults: Arc<Faults>) {
        self.has_network_faults = !faults.cuts.is_empty()
            || faults.round_trip_us.iter().flatten().any(|&us| us > 0)
            || faults.peers.values().any(|peer| peer.loss_ppm > 0);
        self.faults = faults;
    }

    /// Whether it may delay or drop anything.
    pub fn is_shaping(&self) -> bool {
        self.has_network_faults || !self.delayed.is_empty()
    }

    /// The way from `from`, which is at `site`.
    pub fn path(&self, from: Endpoint, site: Option<&SmolStr>) -> Path {
        self.between((from, site), (self.me, self.site.as_ref()))
    }

    /// The way there.
    pub fn path_to(&self, to: Endpoint, site: Option<&SmolStr>) -> Path {
        self.between((self.me, self.site.as_ref()), (to, site))
    }

    fn between(&self, (from, site): Place, (to, to_site): Place) -> Path {
        let faults = &self.faults;
        let index = |site: Option<&SmolStr>| faults.sites.iter().position(|s| Some(s) == site);
        let round_trip = || faults.round_trip_us.get(index(site)?)?.get(index(to_site)?).copied();
        let inside = |cut: &Cut, who, site: Option<&SmolStr>| match who {
            Endpoint::Peer(address) => cut.peers.contains(&address),
            _ => site.is_some_and(|site| cut.client_sites.contains(site)),
        };
        let cuts = |cut: &Cut| {
            let sender = inside(cut, from, site);
            let (other, at) = if sender { (to, to_site) } else { (from, site) };
            sender != inside(cut, to, to_site)
                && (sender || !cut.one_way)
                && cut.from.as_ref().is_none_or(|from| inside(from, other, at))
        };
        let loss = |who| match who {
            Endpoint::Peer(address) => faults.of(address).loss_ppm,
            _ => 0,
        };
        Path {
            one_way: Duration::from_micros(round_trip().unwrap_or(0).into()) / 2,
            cut: faults.cuts.iter().any(cuts),
            loss_ppm: loss(from).max(loss(to)),
        }
    }

    /// A lost packet in the middle of a frame costs a round trip, as later packets reveal it. A
    /// lost last packet waits for a timeout, which doubles with each further loss.
    pub fn fate(&mut self, from: Endpoint, path: Path, bytes: usize) -> Fate {
        if path.cut {
            return Fate::Lost;
        }
        let mut lost = || self.rng.below(1_000_000) < path.loss_ppm.into();
        let mut delay =
            if matches!(from, Endpoint::Client(_)) { Duration::ZERO } else { path.one_way };
        if path.loss_ppm > 0 && (0..bytes / PACKET_BYTES).any(|_| lost()) {
            delay += 2 * path.one_way;
        }
        for retry in 0..MOST_RETRIES {
            if !lost() {
                return Fate::Delayed(delay);
            }
            delay += Backoff::new(RETRANSMIT + 2 * path.one_way, MOST_RETRIES).wait(retry);
        }
        Fate::Reset
    }

    /// Those of `packets` that are not lost. Nothing sends the others again.
    pub fn sift(&mut self, path: Path, packets: &[u8], stride: usize) -> Vec<u8> {
        let passes = |_: &&[u8]| !path.cut && self.rng.below(1_000_000) >= path.loss_ppm.into();
        Vec::from_iter(packets.chunks(stride).filter(passes)).concat()
    }

    /// Holds a client's datagram until it would have reached the peer.
    pub fn hold_datagram(&mut self, due: Instant, datagram: Datagram) {
        self.count += 1;
        self.datagrams.insert((due, self.count), datagram);
    }

    /// The next datagram that it is time to send.
    pub fn release_datagram(&mut self, now: Instant) -> Option<Datagram> {
        Some(self.datagrams.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    /// Holds `arrival` back until `due`.
    pub fn hold(&mut self, due: Instant, arrival: Arrival) {
        self.count += 1;
        self.delayed.insert((due, self.count), arrival);
    }

    /// Holds a client's frame until it would have reached the peer.
    pub fn hold_unsent(&mut self, due: Instant, outgoing: Outgoing) {
        self.count += 1;
        self.unsent.insert((due, self.count), outgoing);
    }

    /// The next frame that it is time to send.
    pub fn release_unsent(&mut self, now: Instant) -> Option<Outgoing> {
        Some(self.unsent.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    /// Hands over what is due.
    pub fn release(&mut self, now: Instant, arrivals: &mut Vec<Arrival>) {
        while let Some(first) = self.delayed.first_entry().filter(|first| first.key().0 <= now) {
            arrivals.push(first.remove());
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        [self.delayed.keys().next(), self.unsent.keys().next(), self.datagrams.keys().next()]
            .into_iter()
            .flatten()
            .map(|&(due, _)| due)
            .min()
    }
}
