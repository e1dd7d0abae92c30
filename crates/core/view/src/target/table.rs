//! The target while it is being filled. Peers go by their places among the candidates.

use super::Candidate;
use super::walker::Walkers;
use crate::shares::Shares;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{rc::Rc, vec, vec::Vec};
use core::ops::ControlFlow;
use selvedge_types::{Holders, PeerId};

/// Peers that have room and fit no open slot are of at most a few sites or hosts, unless hosts claim
/// several sites. Way is made for this many.
const MOST_BLOCKED: usize = 4;

/// The most copies of one slot in a site, on a host, and in a region.
#[derive(Clone, Copy)]
pub(super) struct Spread {
    pub per_site: usize,
    pub per_host: usize,
    /// In one that is not large, and in one that is.
    pub per_region: [usize; 2],
}

/// A peer's site, host and region, which are numbered together. Without names, all is one region.
type Domains = [usize; 3];

/// The peers of one slot, in the order in which they took it.
#[derive(Clone, Copy, Default)]
struct Picks {
    peers: [u32; 3],
    len: u8,
}

impl Picks {
    fn iter(&self) -> impl DoubleEndedIterator<Item = usize> + ExactSizeIterator + Clone {
        self.peers[..self.len.into()].iter().map(|&peer| peer as usize)
    }

    fn len(&self) -> usize {
        self.len.into()
    }
}

/// The slots that have fewer than `goal` copies.
struct Open {
    /// Apart from the picks, because most steps meet a full slot and this stays in the cache.
    is_open: Vec<bool>,
    count: u32,
    /// For each site, host and region, those in which it has all the copies that it may.
    blocked: Vec<u32>,
}

impl Open {
    /// The site, host or region that keeps a peer out of every one.
    fn barrier(&self, domains: Domains) -> Option<usize> {
        domains.into_iter().find(|&domain| self.blocked[domain] == self.count)
    }
}

pub(super) struct Table<'a> {
    candidates: &'a [Candidate],
    walkers: Rc<Walkers>,
    domains: Vec<Domains>,
    domain_count: usize,
    picks: Vec<Picks>,
    taken: Vec<u64>,
    copies: usize,
    /// The copies that have yet to be placed.
    lacking: usize,
}

impl<'a> Table<'a> {
    pub fn new(candidates: &'a [Candidate], shares: Shares, slots: u32) -> Table<'a> {
        let sites = candidates.iter().map(|it| usize::from(it.site.0) + 1).max().unwrap_or(0);
        let hosts: BTreeSet<PeerId> = candidates.iter().map(|it| it.host).collect();
        let hosts: BTreeMap<PeerId, usize> = hosts.into_iter().zip(sites..).collect();
        let copies = candidates.len().min(3);
        let regions = BTreeSet::from_iter(candidates.iter().map(|it| it.region));
        let regions = BTreeMap::from_iter(regions.into_iter().zip(sites + hosts.len()..));
        let domains = |it: &Candidate| [it.site.0.into(), hosts[&it.host], regions[&it.region]];
        Table {
            candidates,
            walkers: Walkers::new(candidates.iter().map(|it| (it.peer, shares.of(it)))).into(),
            domains: candidates.iter().map(domains).collect(),
            domain_count: sites + hosts.len() + regions.len(),
            picks: vec![Picks::default(); slots as usize],
            taken: vec![0; candidates.len()],
            copies,
            lacking: copies * slots as usize,
        }
    }

    pub fn into_holders(self) -> Vec<Holders> {
        assert_eq!(self.lacking, 0, "every slot gets all its copies");
        let holders = |picks: &Picks| picks.iter().map(|peer| self.candidates[peer].peer).collect();
        self.picks.iter().map(holders).collect()
    }

    /// Lets every peer that is below its cap walk its order once.
    pub fn walk(&mut self, spread: Spread, caps: &[u64]) {
        self.walk_to(self.copies, spread, caps);
    }

    /// Walks, and then undoes the choices that left slots open while peers are below their caps.
    pub fn fill(&mut self, spread: Spread, caps: &[u64]) {
        self.walk(spread, caps);
        if self.lacking > 0 && spread.per_host == 1 && self.vacate_shared_sites(caps) {
            self.walk(spread, caps);
        }
        // What one pass frees may be on peers that the last open slots have already.
        for _ in 0..3 {
            if self.lacking == 0 || !self.make_way(spread, caps) {
                break;
            }
            self.walk(spread, caps);
        }
    }

    /// Gives every slot a second copy under this spread before any has a third. That decides
    /// whether the loss of one site or host loses data.
    pub fn share_out(&mut self, spread: Spread, caps: &[u64]) {
        if self.lacking == 0 || self.copies < 3 {
            return;
        }
        let poor = self.open(2, spread);
        if self.release(poor.count as usize, &poor, caps, |_, _| true) {
            self.walk_to(2, spread, caps);
            self.walk(spread, caps);
        }
    }

    /// Leaves no slot to one host, site or region while a peer elsewhere is below its cap. Health counts
    /// on that, and the walks miss a few where hosts claim several sites.
    pub fn break_monopolies(&mut self, caps: &[u64]) {
        // Each exchange makes a slot less crowded, and may leave room for another.
        while self.copies > 1 && [1, 0, 2].into_iter().any(|level| self.break_up(level, caps)) {}
    }

    /// Does so once for the sites, at level 0, the hosts or the regions. Says whether a slot changed.
    fn break_up(&mut self, level: usize, caps: &[u64]) -> bool {
        let sole_domain = |table: &Table, slot: usize| {
            let mut all = table.picks.get(slot)?.iter().map(|peer| table.domains[peer][level]);
            all.next().filter(|&first| all.all(|it| it == first))
        };
        let mut owned = vec![0; self.domain_count];
        (0..self.picks.len()).filter_map(|it| sole_domain(self, it)).for_each(|it| owned[it] += 1);
        let before: usize = owned.iter().sum();
        let mut left = before;
        self.walkers.clone().walk(self.picks.len(), |peer, slot| {
            let own = self.domains[peer][level];
            if self.taken[peer] >= caps[peer] || owned[own] == left {
                return ControlFlow::Break(());
            }
            if let Some(domain) = sole_domain(self, slot).filter(|&it| it != own) {
                let shared = |&it: &usize| {
                    [1, 0, 2].map(|at| self.domains[it][at] == self.domains[peer][at])
                };
                let crowd = |&it: &usize| (shared(&it), self.copies_in(slot, self.domains[it]));
                let outgoing = self.picks[slot].iter().max_by_key(crowd).expect("it has holders");
                self.remove(slot, outgoing);
                self.add(slot, peer);
                (owned[domain], left) = (owned[domain] - 1, left - 1);
            }
            ControlFlow::Continue(())
        });
        left < before
    }

    /// A large site is in every open slot and has room left, while full slots do without it. It
    /// takes over some of their copies, which frees other peers for the open slots.
    fn make_way(&mut self, spread: Spread, caps: &[u64]) -> bool {
        let open = self.open(self.copies, spread);
        let (mut seen, mut blocked) = (BTreeSet::new(), Vec::new());
        let (mut spare_caps, mut spare) = (vec![0; caps.len()], 0);
        for peer in self.walkers.indexes().filter(|&peer| self.taken[peer] < caps[peer]) {
            spare_caps[peer] = caps[peer];
            spare += (caps[peer] - self.taken[peer]) as usize;
            let barrier = open.barrier(self.domains[peer]).unwrap_or(self.domain_count + peer);
            if blocked.len() < MOST_BLOCKED && seen.insert(barrier) {
                blocked.push(peer);
            }
        }
        let has_taker =
            |table: &Table, slot| blocked.iter().any(|&peer| table.admits(slot, peer, spread));
        let has_released = self.release(self.lacking.min(spare), &open, caps, has_taker);
        if has_released {
            self.walk(spread, &spare_caps);
        }
        has_released
    }

    /// Takes one copy out of each of the first `count` full slots that `may_give` once it is
    /// gone, of a peer that one of the `needy` slots could use within its cap. Says whether there was any.
    fn release(
        &mut self,
        count: usize,
        needy: &Open,
        caps: &[u64],
        may_give: impl Fn(&Table, usize) -> bool,
    ) -> bool {
        let before = self.lacking;
        for slot in 0..self.picks.len() {
            let picks = self.picks[slot];
            if self.lacking == before + count {
                break;
            } else if picks.len() == self.copies
                && let Some(peer) = picks.iter().rfind(|&it| {
                    self.taken[it] <= caps[it] && needy.barrier(self.domains[it]).is_none()
                })
            {
                self.remove(slot, peer);
                if !may_give(self, slot) {
                    self.add(slot, peer);
                    self.picks[slot] = picks;
                }
            }
        }
        self.lacking > before
    }

    /// A host that claims several sites may keep another host out of a slot. In the open slots it
    /// goes to the site that has the fewest hosts. Says whether any did.
    fn vacate_shared_sites(&mut self, caps: &[u64]) -> bool {
        let mut hosts_in = vec![0; self.domain_count];
        BTreeSet::from_iter(&self.domains).into_iter().for_each(|[site, ..]| hosts_in[*site] += 1);
        let mut peers_of = vec![Vec::new(); self.domain_count];
        self.walkers.indexes().for_each(|peer| peers_of[self.domains[peer][1]].push(peer));
        let rivals: Vec<u32> = self.domains.iter().map(|[site, ..]| hosts_in[*site]).collect();
        peers_of.iter_mut().for_each(|peers| peers.sort_by_key(|&peer| rivals[peer]));
        let mut has_changed = false;
        for slot in 0..self.picks.len() {
            let picks = self.picks[slot];
            if picks.len() == self.copies {
                continue;
            }
            for peer in picks.iter() {
                let siblings = peers_of[self.domains[peer][1]].iter().copied();
                let better = siblings.take_while(|&it| rivals[it] < rivals[peer]).find(|&it| {
                    let [in_site, _, in_region] = self.copies_in(slot, self.domains[it]);
                    let is_apart = in_region == 0 || self.domains[it][2] == self.domains[peer][2];
                    self.taken[it] < caps[it] && in_site == 0 && is_apart
                });
                if let Some(better) = better {
                    self.remove(slot, peer);
                    self.add(slot, better);
                    has_changed = true;
                }
            }
        }
        has_changed
    }

    fn walk_to(&mut self, goal: usize, spread: Spread, caps: &[u64]) {
        if self.lacking == 0 {
            return;
        }
        let mut open = self.open(goal, spread);
        self.walkers.clone().walk(self.picks.len(), |peer, slot| {
            if self.taken[peer] >= caps[peer] || open.barrier(self.domains[peer]).is_some() {
                return ControlFlow::Break(());
            }
            if open.is_open.get(slot) == Some(&true) && self.admits(slot, peer, spread) {
                self.at_limit(slot, spread, |domain| open.blocked[domain] -= 1);
                self.add(slot, peer);
                if self.picks[slot].len() < goal {
                    self.at_limit(slot, spread, |domain| open.blocked[domain] += 1);
                } else {
                    (open.is_open[slot], open.count) = (false, open.count - 1);
                }
            }
            ControlFlow::Continue(())
        });
    }

    fn open(&self, goal: usize, spread: Spread) -> Open {
        let is_open: Vec<_> = self.picks.iter().map(|picks| picks.len() < goal).collect();
        let (mut count, mut blocked) = (0, vec![0; self.domain_count]);
        for slot in (0..is_open.len()).filter(|&slot| is_open[slot]) {
            count += 1;
            self.at_limit(slot, spread, |domain| blocked[domain] += 1);
        }
        Open { is_open, count, blocked }
    }

    /// Visits the sites, hosts and regions that may have no more copies of the slot, each once.
    fn at_limit(&self, slot: usize, spread: Spread, mut visit: impl FnMut(usize)) {
        let picks = &self.picks[slot];
        for (before, peer) in picks.iter().enumerate() {
            for (level, limit) in self.limits(peer, spread).into_iter().enumerate() {
                let domain = self.domains[peer][level];
                let earlier =
                    picks.iter().take(before).filter(|&it| self.domains[it][level] == domain);
                if earlier.count() + 1 == limit {
                    visit(domain);
                }
            }
        }
    }

    /// The most copies of one slot in each of the peer's domains.
    fn limits(&self, peer: usize, spread: Spread) -> [usize; 3] {
        let is_large = self.candidates[peer].region.is_some_and(|it| it.is_large);
        [spread.per_site, spread.per_host, spread.per_region[usize::from(is_large)]]
    }

    fn copies_in(&self, slot: usize, domains: Domains) -> [usize; 3] {
        let fellows = self.picks[slot].iter().map(|peer| self.domains[peer]);
        [0, 1, 2].map(|level| fellows.clone().filter(|it| it[level] == domains[level]).count())
    }

    fn admits(&self, slot: usize, peer: usize, spread: Spread) -> bool {
        let copies = self.copies_in(slot, self.domains[peer]).into_iter();
        copies.zip(self.limits(peer, spread)).all(|(copies, limit)| copies < limit)
            && self.picks[slot].iter().all(|it| it != peer)
    }

    fn add(&mut self, slot: usize, peer: usize) {
        let picks = &mut self.picks[slot];
        picks.peers[picks.len()] = peer as u32;
        picks.len += 1;
        self.taken[peer] += 1;
        self.lacking -= 1;
    }

    fn remove(&mut self, slot: usize, peer: usize) {
        let picks = &mut self.picks[slot];
        let at = picks.iter().position(|it| it == peer).expect("the peer has the slot");
        picks.peers[at..].rotate_left(1);
        picks.len -= 1;
        self.taken[peer] -= 1;
        self.lacking += 1;
    }
}
