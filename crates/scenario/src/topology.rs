//! Where a scenario's peers are, what they are called, and how far apart their sites lie.

use crate::{FaultKind, Scenario, stream};
use selvedge_types::net::SocketAddr;
use selvedge_types::operation::SiteRegion;
use selvedge_types::{Duration, FabricId, RoleId, SmolStr};
use selvedge_view::{Applicant, DEFAULT_SLOTS, Founding, Grace};
use smol_str::format_smolstr;
use std::ops::Range;

/// The name of peer number `peer`.
pub fn peer_name(peer: usize) -> SmolStr {
    format_smolstr!("peer-{peer}")
}

/// The number of the peer called `name`.
pub fn peer_index(name: &str) -> Option<usize> {
    name.strip_prefix("peer-")?.parse().ok()
}

/// The name of site number `site`.
pub fn site_name(site: usize) -> SmolStr {
    format_smolstr!("site-{site}")
}

/// The address of role number `role`.
pub fn role_id(role: u32) -> RoleId {
    RoleId::new("list", role).expect("a number is a valid name")
}

/// The number of `role`, if it is one of a scenario's.
pub fn role_index(role: &RoleId) -> Option<u32> {
    role.as_str().strip_prefix("list/")?.parse().ok()
}

/// Site number `site` in region number `region`.
pub(crate) fn site_region((site, region): (usize, usize)) -> SiteRegion {
    SiteRegion { site: site_name(site), region: Some(format_smolstr!("region-{region}")) }
}

impl Scenario {
    /// The regions that the fabric is founded with: all, unless a fault names them later.
    pub fn founding_regions(&self) -> Vec<SiteRegion> {
        let is_later = self.faults.iter().any(|it| it.kind == FaultKind::NameRegions);
        let placed = |site| Some((site, self.fabric.region_of(site).filter(|_| !is_later)?));
        (0..self.fabric.sites).filter_map(placed).map(site_region).collect()
    }

    /// The fabric's founding, for peers that run `kinds` and each listen at their `address`.
    pub fn founding(
        &self,
        fabric: FabricId,
        kinds: &[SmolStr],
        address: impl Fn(usize) -> SocketAddr,
    ) -> Founding {
        let topology = Topology::new(self, 0);
        let applicant = |peer| Applicant {
            name: peer_name(peer),
            site: site_name(topology.site_of(peer)),
            address: address(peer),
            weight: 1,
            kinds: kinds.to_vec(),
        };
        Founding {
            fabric,
            slots: self.fabric.slots.unwrap_or(DEFAULT_SLOTS),
            members: (0..self.fabric.peers).map(applicant).collect(),
            declared: vec![("list".into(), self.fabric.roles)],
            grace: self.fabric.grace.map(Grace::of).unwrap_or_default(),
        }
    }
}

/// The sites of a scenario. Founders are numbered site by site, and joiners after them.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The first founder of each site, then the number of founders.
    firsts: Vec<usize>,
    round_trips: Vec<Duration>,
    /// For each site, whether others can't dial it.
    behind_nat: Vec<bool>,
}

impl Topology {
    /// Spreads the peers and draws the round trips.
    pub fn new(scenario: &Scenario, seed: u64) -> Topology {
        let (peers, sites) = (scenario.fabric.peers, scenario.fabric.sites);
        let largest = scenario.fabric.largest_site.unwrap_or(peers.div_ceil(sites));
        let (mut firsts, mut named) = (vec![0, largest], largest);
        for peers in &scenario.fabric.next_sites {
            named += peers;
            firsts.push(named);
        }
        let others = sites + 1 - firsts.len();
        firsts.extend((1..=others).map(|nth| named + ((peers - named) * nth).div_ceil(others)));

        let range = scenario.fabric.wan_rtt.unwrap_or_default();
        let mut rng = stream(seed, "round trips", 0);
        let mut round_trips = vec![Duration::ZERO; sites * sites];
        let regions = scenario.network.as_ref().map_or(&[][..], |net| &net.region_rtt_ms);
        let region = |site| scenario.fabric.region_of(site).unwrap_or(site * regions.len() / sites);
        for a in 0..sites {
            for b in 0..a {
                let round_trip = match regions.get(region(a)) {
                    Some(row) => Duration::from_millis(row[region(b)].into()),
                    None => rng.between(range.low, range.high),
                };
                round_trips[a * sites + b] = round_trip;
                round_trips[b * sites + a] = round_trip;
            }
        }
        let has_nat = |site| scenario.network.as_ref().is_some_and(|net| net.is_behind_nat(site));
        let behind_nat = (0..sites).map(has_nat).collect();
        Topology { firsts, round_trips, behind_nat }
    }

    /// How many sites there are.
    pub fn sites(&self) -> usize {
        self.firsts.len() - 1
    }

    /// Whether other sites can't dial `site`.
    pub fn is_behind_nat(&self, site: usize) -> bool {
        self.behind_nat[site]
    }

    /// How many founders there are.
    pub fn founders(&self) -> usize {
        self.firsts[self.sites()]
    }

    /// The founders at `site`.
    pub fn members(&self, site: usize) -> Range<usize> {
        self.firsts[site]..self.firsts[site + 1]
    }

    /// The site of a founder or a joiner. Joiners go to each site in turn.
    pub fn site_of(&self, peer: usize) -> usize {
        match peer.checked_sub(self.founders()) {
            Some(joiner) => joiner % self.sites(),
            None => self.firsts.partition_point(|&first| first <= peer) - 1,
        }
    }

    /// The round trip between two sites. It is zero within a site, and if the file gives none.
    pub fn round_trip(&self, a: usize, b: usize) -> Duration {
        self.round_trips[a * self.sites() + b]
    }
}
