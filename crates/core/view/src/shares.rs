//! What each peer's share is, from the sizes and weights in a view, in integers only.

use crate::{Candidate, Region};
use alloc::{collections::BTreeMap, vec, vec::Vec};

/// A larger size gets the same share as this one.
const LARGEST_SIZE: u64 = 1 << 48;

/// The most that a peer gets of its share, where peers have sizes and their sites allow it.
pub(crate) const CAP_PERCENT_BY_SIZE: u64 = 102;

/// The bytes that a unit of weight stands for, going by the peers that have a size.
#[derive(Clone, Copy)]
pub(crate) struct Shares(Option<u64>);

impl Shares {
    pub fn among(candidates: &[Candidate]) -> Shares {
        let (mut bytes, mut weights) = (0u128, 0u128);
        for candidate in candidates {
            if let Some(size) = candidate.size {
                bytes += u128::from(size.min(LARGEST_SIZE));
                weights += u128::from(candidate.weight.max(1));
            }
        }
        Shares(bytes.checked_div(weights).map(|unit| unit as u64))
    }

    pub fn are_by_size(self) -> bool {
        self.0.is_some()
    }

    /// The most that a peer gets of its share, unless copies need it to be apart.
    pub fn cap_percent(self) -> u64 {
        if self.are_by_size() { CAP_PERCENT_BY_SIZE } else { 110 }
    }

    /// The peer's size, or what its weight stands for. `None` if no peer has a size.
    pub fn bytes(self, candidate: &Candidate) -> Option<u64> {
        let by_weight = self.0?.saturating_mul(candidate.weight.max(1).into());
        Some(candidate.size.unwrap_or(by_weight).min(LARGEST_SIZE))
    }

    /// The peer's share, relative to the others. It is 1 to 2^38.
    pub fn of(self, candidate: &Candidate) -> u64 {
        self.bytes(candidate).map_or(candidate.weight.into(), |bytes| bytes >> 10).max(1)
    }

    /// The most slots for each of `candidates`, if they may have this percentage of their shares.
    pub fn caps(self, candidates: &[Candidate], slots: u32, percent: u64) -> Vec<u64> {
        let caps = if self.are_by_size() { Shares::levelled } else { Shares::in_proportion };
        let by_region = self.within_regions(candidates, slots, percent);
        by_region.unwrap_or_else(|| caps(self, candidates, slots, percent))
    }

    /// What a region can't hold of its share falls to the others, whose peers share that out too.
    /// `None` if the regions are too few to keep copies apart.
    fn within_regions(
        self,
        candidates: &[Candidate],
        slots: u32,
        percent: u64,
    ) -> Option<Vec<u64>> {
        let mut regions = BTreeMap::<Region, Vec<usize>>::new();
        for (index, candidate) in candidates.iter().enumerate() {
            regions.entry(candidate.region?).or_default().push(index);
        }
        let each =
            |peers: &[usize]| Vec::from_iter(peers.iter().map(|&it| self.of(&candidates[it])));
        let total: u64 = candidates.iter().map(|it| self.of(it)).sum();
        // A region has a place for one copy of each slot, or a large one for two if that is needed.
        let places = |region: &Region| 1 + usize::from(region.is_large && regions.len() < 3);
        let shares = regions.iter().flat_map(|(region, peers)| {
            let share = (u128::from(each(peers).iter().sum::<u64>()) << 32) / u128::from(total);
            core::iter::repeat_n((share as u64).max(1), places(region))
        });
        let shares = Some(Vec::from_iter(shares)).filter(|it| it.len() >= 3)?;
        let mut parts = caps(&shares, slots, copies(candidates, slots)).into_iter();
        let mut all = vec![0; candidates.len()];
        for (region, peers) in &regions {
            let part: u64 = parts.by_ref().take(places(region)).sum();
            let own = caps(&each(peers), slots, part * percent / 100);
            peers.iter().zip(own).for_each(|(&peer, cap)| all[peer] = cap);
        }
        Some(all)
    }

    /// What a large peer can't hold of its share falls to the others.
    pub fn levelled(self, candidates: &[Candidate], slots: u32, percent: u64) -> Vec<u64> {
        let each: Vec<u64> = candidates.iter().map(|it| self.of(it)).collect();
        caps(&each, slots, copies(candidates, slots) * percent / 100)
    }

    /// A weight's share is rounded up. A size's is not, since one slot may be more than it holds.
    fn in_proportion(self, candidates: &[Candidate], slots: u32, percent: u64) -> Vec<u64> {
        let total: u128 = candidates.iter().map(|it| u128::from(self.of(it))).sum();
        let cap = |candidate| {
            let share = u128::from(self.of(candidate)) * u128::from(copies(candidates, slots));
            let least = if self.are_by_size() { 0 } else { share.div_ceil(total) };
            least.max(share * u128::from(percent) / (total * 100)) as u64
        };
        candidates.iter().map(cap).collect()
    }

    /// The slots that each of `candidates` takes whatever its ration: the cap on its share, or its
    /// part of what larger peers can't hold. So a fabric that is full all over is placed by shares.
    pub fn dues(self, candidates: &[Candidate], slots: u32) -> Vec<u64> {
        let by_share = self.in_proportion(candidates, slots, self.cap_percent()).into_iter();
        by_share.zip(self.levelled(candidates, slots, 100)).map(|(a, b)| a.max(b)).collect()
    }
}

fn copies(candidates: &[Candidate], slots: u32) -> u64 {
    candidates.len().min(3) as u64 * u64::from(slots)
}

/// The most slots for each of `shares`, such that there is room for `copies` and the fullest peer is
/// as empty as can be. Rounding down spares a peer for which one slot more would be a large part.
fn caps(shares: &[u64], slots: u32, copies: u64) -> Vec<u64> {
    let cap =
        |level: u128, share: u64| ((level * u128::from(share)) >> 64).min(slots.into()) as u64;
    // A level is the slots for each unit of share, times 2^64.
    let (mut low, mut high) = (0, u128::from(slots) << 64);
    while low < high {
        let level = low.midpoint(high);
        if shares.iter().map(|&share| cap(level, share)).sum::<u64>() >= copies {
            high = level;
        } else {
            low = level + 1;
        }
    }
    shares.iter().map(|&share| cap(high, share)).collect()
}
