//! The shapes that protocols lay over the roster: sites, relay groups and the succession order.

use super::{Body, View};
use crate::{Candidate, Member, Region};
use alloc::{
    boxed::Box,
    collections::{BTreeMap, BTreeSet},
    vec,
    vec::Vec,
};
use core::ops::Range;
use selvedge_types::net::{Endpoint, SocketAddr};
use selvedge_types::{PeerId, SiteId, SmolStr, Table};

/// What follows from the roster alone, and so survives peers going down and coming back.
pub(super) struct Layout {
    sites: Vec<Vec<PeerId>>,
    /// For each site, unless no region is named.
    regions: Vec<Region>,
    /// For each id, its [`View::weakness`].
    weakness: Vec<u8>,
    least_weakness: u8,
    groups: Vec<Vec<PeerId>>,
    /// For each id, its group and its index there.
    places: Vec<Option<(u32, u32)>>,
    by_address: Vec<PeerId>,
    /// Where each address is in that. A search would wait for memory at every step.
    addresses: Table<SocketAddr, Range<u32>>,
    /// For each id, the first on its host.
    hosts: Vec<PeerId>,
    kinds: BTreeSet<SmolStr>,
}

impl Layout {
    fn of(body: &Body) -> Layout {
        let mut sites = vec![Vec::new(); body.sites.len()];
        let mut kinds = BTreeSet::new();
        for (peer, member) in body.roster() {
            sites[usize::from(member.site.0)].push(peer);
            kinds.extend(member.kinds.iter().cloned());
        }
        let size = body.roster_len.isqrt().max(4);
        let best = body.roster().map(|(_, member)| member.uplink.speed()).max();
        let weakness = Vec::from_iter(body.members.iter().map(|member| {
            // Older rules chose the proposer without this.
            let is_tiny = sites[usize::from(member.site.0)].len() * 4 < size;
            let speed = member.uplink.speed();
            2 * (u8::from(speed.is_thin()) + speed.steps_below(best))
                + u8::from(is_tiny && body.header.rules >= 4)
        }));
        let region = |site| body.regions.get(&SiteId(site as u16))?.as_deref();
        let groups = super::groups::of(&sites, region, size, |peer| weakness[peer.0 as usize]);
        let mut places = vec![None; body.members.len()];
        for (group, peers) in (0..).zip(&groups) {
            for (index, peer) in (0..).zip(peers) {
                places[peer.0 as usize] = Some((group, index));
            }
        }
        let mut by_address: Vec<_> = body.roster().map(|(peer, _)| peer).collect();
        by_address.sort_by_cached_key(|&peer| body.address(peer));
        let mut addresses = Table::default();
        for (place, &peer) in (0..).zip(&by_address) {
            let address = body.address(peer).expect("a member of the roster has an address");
            addresses.entry(address).or_insert(place..place).end += 1;
        }
        let hosts = crate::member::hosts(body.members.iter());
        let least_weakness =
            body.roster().map(|(it, _)| weakness[it.0 as usize]).min().unwrap_or(0);
        Layout {
            regions: body.lay_out_regions(&sites),
            sites,
            weakness,
            least_weakness,
            groups,
            places,
            by_address,
            addresses,
            hosts,
            kinds,
        }
    }
}

pub(super) fn is_fit_to_propose(member: &Member) -> bool {
    member.is_up() && member.can_write() && !member.draining
}

impl Body {
    fn layout(&self) -> &Layout {
        self.layout.get_or_init(|| Box::new(Layout::of(self)))
    }

    pub(super) fn site_regions(&self) -> &[Region] {
        &self.layout().regions
    }

    pub(super) fn candidate(&self, peer: PeerId, member: &Member) -> Candidate {
        let region = self.site_regions().get(usize::from(member.site.0)).copied();
        Candidate { region, ..member.candidate(peer, self.layout().hosts[peer.0 as usize]) }
    }

    fn address(&self, peer: PeerId) -> Option<SocketAddr> {
        self.members.get(peer.0).map(|member| member.address)
    }

    /// The proposer stays while it can, because it keeps the planner's clocks. It avoids the
    /// largest site, whose loss is the worst one even without an election on top.
    pub(super) fn choose_proposer(&self, incumbent: Option<PeerId>) -> Option<PeerId> {
        if incumbent.and_then(|peer| self.members.get(peer.0)).is_some_and(is_fit_to_propose) {
            return incumbent;
        }
        let sites = &self.layout().sites;
        let size = |member: &Member| sites[usize::from(member.site.0)].len();
        let largest = sites.iter().map(Vec::len).max().unwrap_or(0);
        let smallest = sites.iter().map(Vec::len).filter(|&len| len > 0).min().unwrap_or(0);
        let flaws = |peer: PeerId, member: &Member| {
            let exposed = size(member) == largest && largest > smallest;
            (
                !member.can_write(),
                member.draining,
                !member.settled,
                self.layout().weakness[peer.0 as usize],
                exposed,
            )
        };
        let sitting = self.header.proposer;
        if let Some(peer) = sitting
            && let Some(member) = self.members.get(peer.0)
            && member.is_up()
            && flaws(peer, member) == (false, false, false, 0, false)
        {
            return sitting;
        }
        let up = self.roster().filter(|(_, member)| member.is_up());
        up.min_by_key(|&(peer, member)| {
            (flaws(peer, member), Some(peer) != sitting, member.since, peer)
        })
        .map(|(peer, _)| peer)
    }
}

impl View {
    /// The site's members, up or down, by ascending id.
    pub fn site_members(&self, site: SiteId) -> &[PeerId] {
        self.body.layout().sites.get(usize::from(site.0)).map_or(&[], |peers| peers)
    }

    /// How ill `peer` is suited to serve the whole fabric, as a delegate, relay or proposer. It is 0
    /// unless its uplink is thin, or its site is so tiny beside the roster that it is probably a home.
    pub fn weakness(&self, peer: PeerId) -> u8 {
        self.body.layout().weakness.get(peer.0 as usize).copied().unwrap_or(0)
    }

    /// Whether some member is better suited than `peer`.
    pub fn is_outclassed(&self, peer: PeerId) -> bool {
        self.weakness(peer) > self.body.layout().least_weakness
    }

    /// The first member that was ever on the [host](Member::host) of `peer`.
    pub fn host_of(&self, peer: PeerId) -> PeerId {
        self.body.layout().hosts.get(peer.0 as usize).copied().unwrap_or(peer)
    }

    /// The region of `peer`, unless the fabric has named none.
    pub fn region_of(&self, peer: PeerId) -> Option<Region> {
        self.body.site_regions().get(usize::from(self.member(peer)?.site.0)).copied()
    }

    /// How many pairs of `peers` share a host, what those that share a region cost, and how many
    /// share a site. Less is better.
    pub fn crowding(&self, peers: &[PeerId]) -> (usize, usize, usize) {
        let site = |peer| self.member(peer).map(|member| member.site);
        let pairs =
            (1..peers.len()).flat_map(|at| peers[..at].iter().map(move |&it| (it, peers[at])));
        let hosts = pairs.clone().filter(|&(a, b)| self.host_of(a) == self.host_of(b)).count();
        let shared = |(a, b)| self.region_of(a).filter(|&it| Some(it) == self.region_of(b));
        // A pair in a large region is better than one in another, which is better than all three.
        let regions = pairs.clone().filter_map(shared).map(|it| 3 - usize::from(it.is_large)).sum();
        (hosts, regions, pairs.filter(|&(a, b)| site(a) == site(b)).count())
    }

    /// The roster in groups of about the square root of its size, for two-level trees. A group is
    /// a site, a part of a large site, or several small sites. Its best uplinks come first. Who is up
    /// makes no difference.
    pub fn groups(&self) -> &[Vec<PeerId>] {
        &self.body.layout().groups
    }

    /// The index of `peer`'s group, and its own index in that group.
    pub fn group_of(&self, peer: PeerId) -> Option<(usize, usize)> {
        let (group, index) = (*self.body.layout().places.get(peer.0 as usize)?)?;
        Some((group as usize, index as usize))
    }

    /// The member at this address. If several have had it, one that is up, or was admitted last.
    pub fn peer_at(&self, endpoint: Endpoint) -> Option<PeerId> {
        let Endpoint::Peer(address) = endpoint else { return None };
        let there = self.peers_at(address);
        there.max_by_key(|&peer| self.member(peer).map(|it| (it.is_up(), it.admitted)))
    }

    /// The members of the roster that have this address, up or down.
    pub fn listed_at(&self, address: SocketAddr) -> impl Iterator<Item = (PeerId, &Member)> {
        let there = self.peers_at(address).filter_map(|peer| Some((peer, self.member(peer)?)));
        there.filter(|(_, member)| member.is_listed())
    }

    fn peers_at(&self, address: SocketAddr) -> impl Iterator<Item = PeerId> {
        let Layout { by_address, addresses, .. } = self.body.layout();
        addresses.get(&address).cloned().unwrap_or_default().map(|at| by_address[at as usize])
    }

    /// This view with some members at other addresses. It serves only to find paths, and is no view of the chain.
    pub fn with_addresses(&self, moved: impl IntoIterator<Item = (PeerId, SocketAddr)>) -> View {
        let mut body = Body { layout: Default::default(), ..self.body.clone() };
        for (peer, address) in moved.into_iter().filter(|(peer, _)| self.member(*peer).is_some()) {
            body.members.get_mut(peer.0).address = address;
        }
        body.seal(None)
    }

    /// The member that is up at `address`, unless it is called `name`.
    pub fn rival_at(&self, address: SocketAddr, name: &str) -> Option<(PeerId, &Member)> {
        let peer = self.peer_at(Endpoint::Peer(address))?;
        Some((peer, self.member(peer).filter(|it| it.is_up() && it.name != name)?))
    }

    /// Whether any member, up or down, runs roles of this kind.
    pub fn runs_kind(&self, kind: &str) -> bool {
        self.body.layout().kinds.contains(kind)
    }

    /// The whole roster in the order in which its members step in to propose: the proposer, the
    /// others that are up, then those that are down. Neighbours are in different regions and
    /// sites where they can be, so that the loss of one costs one step. Weak sites, and those with a member down, go after
    /// the others, and those that have been quiet for longest go first. Otherwise an overloaded
    /// one would be given the first ranks' work, and the links for it, again and again.
    pub fn succession(&self) -> &[PeerId] {
        self.succession.get_or_init(|| {
            let mut ranked = Vec::with_capacity(self.roster_len());
            let home = self.proposer().and_then(|peer| self.member(peer)).map(|m| m.site);
            for peers in &self.body.layout().sites {
                let rank = |&peer: &PeerId| {
                    let member = self.member(peer)?;
                    let is_reluctant = member.is_up() && !member.can_write();
                    let class = (!member.is_up(), Some(peer) != self.proposer(), is_reluctant);
                    // Peers with nearby ids may share a machine, which could not serve all first ranks.
                    let spread = peer.0.reverse_bits();
                    Some((
                        class,
                        (self.weakness(peer), member.since),
                        spread,
                        peer,
                        Some(member.site) != home,
                    ))
                };
                let mut site: Vec<_> = peers.iter().filter_map(rank).collect();
                site.sort_unstable();
                let has_down = site.last().is_some_and(|((is_down, ..), ..)| *is_down);
                let trouble = (has_down, site.iter().map(|(_, (_, since), ..)| *since).max());
                for (turn, (class, (weakness, _), _, peer, away)) in site.into_iter().enumerate() {
                    ranked.push((class, turn, weakness, trouble, away, peers.len(), peer));
                }
            }
            ranked.sort_unstable();
            if let Some(sitting) = self.proposer().and_then(|peer| self.region_of(peer)) {
                let mut turns = BTreeMap::new();
                let ranked_by_region = ranked.iter().map(|&(class, turn, weakness, .., peer)| {
                    let (tier, region) = ((class, turn, weakness), self.region_of(peer));
                    let place = turns.entry((tier, region)).or_insert(0);
                    *place += 1;
                    ((tier, *place, region == Some(sitting)), peer)
                });
                let mut all: Vec<_> = ranked_by_region.collect();
                all.sort_by_key(|&(rank, _)| rank);
                return Box::new(all.into_iter().map(|(_, peer)| peer).collect());
            }
            Box::new(ranked.into_iter().map(|(.., peer)| peer).collect())
        })
    }
}
