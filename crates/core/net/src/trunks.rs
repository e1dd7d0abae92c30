//! Which peers are the ends of the trunk between this site and each other, and how far that is.

use alloc::vec::Vec;
use arrayvec::ArrayVec;
use selvedge_types::{Duration, PeerId, Rng, SiteId, Time};
use selvedge_view::View;

/// Shorter round trips are not worth going through another peer.
pub const WIDE_AREA: Duration = Duration::from_millis(5);

/// How often the ends of a trunk that is in use are pinged, so that the spare's link stays open.
const UPKEEP: Duration = Duration::from_secs(20);
/// The same while the trunk's length is unknown.
const SURVEY: Duration = Duration::from_millis(100);

/// A trunk's end in one site, and its spare.
pub type Ends = ArrayVec<PeerId, 2>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Local,
    Remote,
}

#[derive(Clone, Default)]
struct Trunk {
    /// For each side. They are chosen when first needed in a view.
    ends: [Option<Ends>; 2],
    upkept: [Option<Time>; 2],
    distance: Option<Duration>,
}

#[derive(Clone)]
pub struct Trunks {
    pub home: Option<SiteId>,
    /// Stands for the site of a client that has none, so that such clients choose different ends.
    stand_in: SiteId,
    trunks: Vec<Trunk>,
}

impl Trunks {
    pub fn new(rng: &mut Rng) -> Trunks {
        Trunks { home: None, stand_in: SiteId(rng.u64() as u16), trunks: Vec::new() }
    }

    fn trunk(&mut self, site: SiteId) -> &mut Trunk {
        let index = usize::from(site.0);
        if self.trunks.len() <= index {
            self.trunks.resize(index + 1, Trunk::default());
        }
        &mut self.trunks[index]
    }

    pub fn forget_ends(&mut self) {
        self.trunks.iter_mut().for_each(|trunk| trunk.ends = [None, None]);
    }

    /// The ends, on one side, of the trunk to `site`.
    pub fn ends(&mut self, view: &View, site: SiteId, side: Side) -> Ends {
        let (home, stand_in) = (self.home, self.stand_in);
        let choose = || match side {
            Side::Local => home.map(|home| ends(view, home, site)).unwrap_or_default(),
            Side::Remote => ends(view, site, home.unwrap_or(stand_in)),
        };
        self.trunk(site).ends[side as usize].get_or_insert_with(choose).clone()
    }

    /// The shortest round trip to `site` that has been measured, here or by the local end.
    pub fn distance(&self, site: SiteId) -> Option<Duration> {
        self.trunks.get(usize::from(site.0))?.distance
    }

    pub fn measure(&mut self, site: SiteId, round_trip: Duration) {
        let known = &mut self.trunk(site).distance;
        *known = Some(known.map_or(round_trip, |known| known.min(round_trip)));
    }

    /// Whether it is time to ping the ends on one side. If so, that counts as done.
    pub fn take_upkeep(&mut self, now: Time, site: SiteId, side: Side) -> bool {
        let trunk = self.trunk(site);
        let interval = if trunk.distance.is_some() { UPKEEP } else { SURVEY };
        let last = &mut trunk.upkept[side as usize];
        last.take_if(|last| now - *last >= interval);
        last.is_none() && last.replace(now).is_none()
    }
}

/// The ends in `site` of its trunk to `other`, by rendezvous hashing over the peers that are up.
pub fn ends(view: &View, site: SiteId, other: SiteId) -> Ends {
    rendezvous(view.site_members(site), other.0.into(), |peer| view.is_up(peer))
}

/// The two of `peers` that are fit and score highest for `key`.
pub fn rendezvous(peers: &[PeerId], key: u32, is_fit: impl Fn(PeerId) -> bool) -> Ends {
    let mut best = ArrayVec::<_, 3>::new();
    for &peer in peers {
        let score = Rng::new(u64::from(key) << 32 | u64::from(peer.0)).u64();
        let place = best.partition_point(|&(better, _)| better > score);
        if place < 2 && is_fit(peer) {
            best.insert(place, (score, peer));
            best.truncate(2);
        }
    }
    best.into_iter().map(|(_, peer)| peer).collect()
}
