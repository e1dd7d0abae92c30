//! Where each slot belongs: a pure function of the roster, in integers only.
//!
//! This is capped rendezvous hashing that never scores every pair. Each peer has its own
//! pseudo-random order of all slots, and walks it at a speed equal to its weight. The time at
//! which it reaches a slot is the pair's score. So pairs come out best first, and the walk ends
//! when every slot is full, after about S ln S steps however many peers there are.

use crate::shares::{CAP_PERCENT_BY_SIZE, Shares, caps};
use alloc::collections::{BTreeMap, BinaryHeap};
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;
use selvedge_types::{Holders, PeerId, SiteId};

/// A peer that may be given slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Who.
    pub peer: PeerId,
    /// Where.
    pub site: SiteId,
    /// Its share, relative to the others.
    pub weight: u16,
    /// Its size in bytes, which then sets its share.
    pub size: Option<u64>,
}

/// Where peers have sizes, each walk has room for this percentage of the copies, with at most
/// this many copies of a slot in one site. The first walk places nearly all of them.
const WALKS_BY_SIZE: [(u64, usize); 5] =
    [(CAP_PERCENT_BY_SIZE, 1), (105, 1), (110, 1), (110, 2), (110, 3)];

/// The holders of each of `slots` slots. The order of `candidates` makes no difference.
///
/// No peer gets over 1.1 times its share, and no site two copies of a slot. Where both can't
/// hold, the spread over sites yields first. Peers with sizes are kept nearer to their shares,
/// since the fullest decides when the fabric is full.
pub fn target(candidates: &[Candidate], slots: u32) -> Vec<Holders> {
    let copies = candidates.len().min(3);
    let mut table = Table {
        holders: vec![Holders::new(); slots as usize],
        sites: vec![[SiteId(0); 3]; slots as usize],
        full: vec![copies == 0; slots as usize],
        open: if copies == 0 { 0 } else { slots },
        copies,
        blocked: vec![0; candidates.iter().map(|c| usize::from(c.site.0) + 1).max().unwrap_or(0)],
    };
    let shares = Shares::among(candidates);
    let weight = |candidate: &Candidate| shares.of(candidate);
    let total: u64 = candidates.iter().map(weight).sum();
    let mut by_weight = BTreeMap::<u64, Vec<Walker>>::new();
    for candidate in candidates {
        let share = weight(candidate) * copies as u64 * u64::from(slots);
        let by_weight_alone = || share.div_ceil(total).max(share * 11 / (total * 10));
        let cap = if shares.are_by_size() { 0 } else { by_weight_alone() };
        let key = mix(u64::from(candidate.peer.0));
        let walker = Walker { peer: candidate.peer, site: candidate.site, key, cap, taken: 0 };
        by_weight.entry(weight(candidate)).or_default().push(walker);
    }
    for walkers in by_weight.values_mut() {
        walkers.sort_unstable_by_key(|walker| (walker.phase(), walker.peer));
    }
    if shares.are_by_size() {
        table.fill_by_size(&mut by_weight);
        return table.holders;
    }
    for per_site in 1..=3 {
        table.walk(&mut by_weight, per_site);
    }
    // What is left can go only to peers that are at their cap. They take turns to pass it.
    let mut extra = 1;
    while table.open > 0 {
        by_weight.values_mut().flatten().for_each(|walker| walker.cap += extra);
        table.walk(&mut by_weight, 3);
        extra *= 2;
    }
    table.holders
}

/// The SplitMix64 finaliser.
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

struct Walker {
    peer: PeerId,
    site: SiteId,
    key: u64,
    /// How many slots it may take, and has taken.
    cap: u64,
    taken: u64,
}

impl Walker {
    /// How far into each step it acts, which orders the peers of one weight.
    fn phase(&self) -> u64 {
        self.key >> 40
    }

    /// Item `step` of its permutation of the numbers of `bits` bits. Each operation is one to one.
    fn slot(&self, step: u64, bits: u32) -> usize {
        let mask = (1 << bits) - 1;
        let mut value = step;
        for round in 0..3 {
            value = value.wrapping_add(self.key >> (20 * round)).wrapping_mul(0x2545_f491) & mask;
            value ^= value >> bits.div_ceil(2);
        }
        value as usize
    }
}

/// The peers of one weight, who take each step in the same order.
struct Pack<'a> {
    weight: u64,
    step: u64,
    waiting: vec::IntoIter<&'a mut Walker>,
    stepped: Vec<&'a mut Walker>,
}

impl Pack<'_> {
    /// When its next peer acts, if any has a step below `steps` left.
    fn due(&mut self, steps: u64) -> Option<u64> {
        if self.waiting.len() == 0 {
            self.step += 1;
            self.waiting = core::mem::take(&mut self.stepped).into_iter();
        }
        let next = self.waiting.as_slice().first().filter(|_| self.step < steps)?;
        Some((((self.step << 24) | next.phase()) << 16) / self.weight)
    }
}

struct Table {
    holders: Vec<Holders>,
    sites: Vec<[SiteId; 3]>,
    /// Apart from `holders`, because most steps meet a full slot and this stays in the cache.
    full: Vec<bool>,
    open: u32,
    copies: usize,
    /// For each site, the open slots in which it has all the copies that it may.
    blocked: Vec<u32>,
}

impl Table {
    /// Walks under ever higher caps. It ends, since in the end every peer may take every slot.
    fn fill_by_size(&mut self, by_weight: &mut BTreeMap<u64, Vec<Walker>>) {
        let each = by_weight.iter().flat_map(|(&share, all)| all.iter().map(move |_| share));
        let (shares, slots): (Vec<u64>, _) = (each.collect(), self.full.len() as u32);
        let beyond = (0..).map(|doublings| (110 + (5 << doublings), 3));
        for (percent, per_site) in WALKS_BY_SIZE.into_iter().chain(beyond) {
            if self.open == 0 {
                return;
            }
            let copies = (self.copies as u64 * u64::from(slots)).saturating_mul(percent) / 100;
            for (walker, cap) in by_weight.values_mut().flatten().zip(caps(&shares, slots, copies))
            {
                walker.cap = cap;
            }
            self.walk(by_weight, per_site);
        }
    }

    fn count_blocked(&mut self, per_site: usize) {
        self.blocked.fill(0);
        for (holders, sites) in self.holders.iter().zip(&self.sites) {
            let open = if holders.len() < self.copies { &sites[..holders.len()] } else { &[] };
            for site in sites_at_limit(open, per_site) {
                self.blocked[usize::from(site.0)] += 1;
            }
        }
    }

    /// Lets every peer with room walk its order once.
    fn walk(&mut self, by_weight: &mut BTreeMap<u64, Vec<Walker>>, per_site: usize) {
        self.count_blocked(per_site);
        let bits = self.full.len().next_power_of_two().ilog2().max(1);
        let mut packs: Vec<_> = by_weight
            .iter_mut()
            .map(|(&weight, walkers)| {
                let waiting = walkers.iter_mut().collect::<Vec<_>>().into_iter();
                Pack { weight, step: 0, waiting, stepped: Vec::new() }
            })
            .collect();
        let due = |(index, pack): (usize, &mut Pack)| Some(Reverse((pack.due(1 << bits)?, index)));
        let mut queue: BinaryHeap<_> = packs.iter_mut().enumerate().filter_map(due).collect();
        while let Some(Reverse((_, index))) = queue.pop().filter(|_| self.open > 0) {
            let pack = &mut packs[index];
            if let Some(walker) = pack.waiting.next()
                && walker.taken < walker.cap
                && self.blocked[usize::from(walker.site.0)] < self.open
            {
                self.offer(walker.slot(pack.step, bits), walker, per_site);
                pack.stepped.push(walker);
            }
            queue.extend(due((index, pack)));
        }
    }

    fn offer(&mut self, slot: usize, walker: &mut Walker, per_site: usize) {
        if self.full.get(slot).is_none_or(|&full| full) {
            return;
        }
        let (holders, sites) = (&mut self.holders[slot], &mut self.sites[slot]);
        let before = holders.len();
        let here = copies_in(&sites[..before], walker.site);
        if here >= per_site || holders.contains(&walker.peer) {
            return;
        }
        sites[before] = walker.site;
        holders.push(walker.peer);
        walker.taken += 1;
        if holders.len() < self.copies {
            self.blocked[usize::from(walker.site.0)] += u32::from(here + 1 == per_site);
            return;
        }
        self.full[slot] = true;
        self.open -= 1;
        for site in sites_at_limit(&sites[..before], per_site) {
            self.blocked[usize::from(site.0)] -= 1;
        }
    }
}

fn copies_in(sites: &[SiteId], site: SiteId) -> usize {
    sites.iter().filter(|&&own| own == site).count()
}

/// Those of a slot's `sites` that have `per_site` of its copies, each once.
fn sites_at_limit(sites: &[SiteId], per_site: usize) -> impl Iterator<Item = SiteId> {
    let is_last = move |&index: &usize| copies_in(&sites[..=index], sites[index]) == per_site;
    (0..sites.len()).filter(is_last).map(|index| sites[index])
}
