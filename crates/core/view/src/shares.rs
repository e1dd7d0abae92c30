//! What each peer's share is, from the sizes and weights in a view, in integers only.

use crate::Candidate;
use alloc::vec::Vec;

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

    /// The peer's size, or what its weight stands for. `None` if no peer has a size.
    fn bytes(self, candidate: &Candidate) -> Option<u64> {
        let by_weight = self.0?.saturating_mul(candidate.weight.max(1).into());
        Some(candidate.size.unwrap_or(by_weight).min(LARGEST_SIZE))
    }

    /// The peer's share, relative to the others. It is 1 to 2^38.
    pub fn of(self, candidate: &Candidate) -> u64 {
        self.bytes(candidate).map_or(candidate.weight.into(), |bytes| bytes >> 10).max(1)
    }
}

/// The most slots for each of `shares`, such that there is room for `copies` and the fullest peer is
/// as empty as can be. Rounding down spares a peer for which one slot more would be a large part.
pub(crate) fn caps(shares: &[u64], slots: u32, copies: u64) -> Vec<u64> {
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
