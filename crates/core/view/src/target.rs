//! Where each slot belongs: a pure function of the roster, in integers only.
//!
//! This is capped rendezvous hashing that never scores every pair. Each peer has its own
//! pseudo-random order of all slots, and walks it at a speed equal to its weight. The time at
//! which it reaches a slot is the pair's score. So pairs come out best first, and the walk ends
//! when every slot is full, after about S ln S steps however many peers there are.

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
}

/// The holders of each of `slots` slots. The order of `candidates` makes no difference.
///
/// No peer gets over 1.1 times its share, and no site two copies of a slot. Where both can't
/// hold, the spread over sites yields first.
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
    let weight = |candidate: &Candidate| u64::from(candidate.weight.max(1));
    let total: u64 = candidates.iter().map(weight).sum();
    let mut by_weight = BTreeMap::<u64, Vec<Walker>>::new();
    for candidate in candidates {
        let share = weight(candidate) * copies as u64 * u64::from(slots);
        let room = share.div_ceil(total).max(share * 11 / (total * 10));
        let key = mix(u64::from(candidate.peer.0));
        let walker = Walker { peer: candidate.peer, site: candidate.site, key, room };
        by_weight.entry(weight(candidate)).or_default().push(walker);
    }
    for walkers in by_weight.values_mut() {
        walkers.sort_unstable_by_key(|walker| (walker.phase(), walker.peer));
    }
    for per_site in 1..=3 {
        table.walk(&mut by_weight, per_site);
    }
    // What is left can go only to peers that are at their cap. They take turns to pass it.
    let mut extra = 1;
    while table.open > 0 {
        by_weight.values_mut().flatten().for_each(|walker| walker.room += extra);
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
    /// How many more slots it may take.
    room: u64,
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
    /// Lets every peer with room walk its order once.
    fn walk(&mut self, by_weight: &mut BTreeMap<u64, Vec<Walker>>, per_site: usize) {
        // Each walk allows more than the last, or all three, so no site starts out blocked.
        self.blocked.fill(0);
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
                && walker.room > 0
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
        let copies_in = |sites: &[SiteId], site| sites.iter().filter(|&&own| own == site).count();
        let before = holders.len();
        let here = copies_in(&sites[..before], walker.site);
        if here >= per_site || holders.contains(&walker.peer) {
            return;
        }
        sites[before] = walker.site;
        holders.push(walker.peer);
        walker.room -= 1;
        if holders.len() < self.copies {
            self.blocked[usize::from(walker.site.0)] += u32::from(here + 1 == per_site);
            return;
        }
        self.full[slot] = true;
        self.open -= 1;
        for (index, &site) in sites[..before].iter().enumerate() {
            let reached_limit = copies_in(&sites[..=index], site) == per_site;
            self.blocked[usize::from(site.0)] -= u32::from(reached_limit);
        }
    }
}
