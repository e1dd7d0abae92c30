//! Ranges of names, and digests of the names in them.

use core::ops::{AddAssign, SubAssign};
use selvedge_types::{Hash, SlotId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The names whose first 64 bits lie between two numbers, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    /// Every name.
    pub const ALL: Span = Span { first: 0, last: u64::MAX };

    /// How many parts a span is split into, when two holders disagree on it.
    pub const PARTS: u64 = 16;

    /// The narrowest span with `name`.
    pub fn at(name: &Hash) -> Span {
        Span { first: word(name, 0), last: word(name, 0) }
    }

    pub(super) fn covers(self, other: Span) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// What it has in common with `other`.
    pub(super) fn clip(self, other: Span) -> Span {
        Span { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    /// The names in `slot`, in a fabric of `slots` slots. Empty if there is no such slot.
    pub fn of_slot(slot: SlotId, slots: u32) -> Span {
        if slot.0 >= slots {
            return Span { first: 1, last: 0 };
        }
        let start = |slot: u32| (u64::from(slot) << 32).div_ceil(u64::from(slots));
        Span { first: start(slot.0) << 32, last: (start(slot.0 + 1) << 32).wrapping_sub(1) }
    }

    /// Whether `name` is in the span.
    pub fn contains(&self, name: &Hash) -> bool {
        (self.first..=self.last).contains(&word(name, 0))
    }

    /// Consecutive spans that make up this one: `parts` of them, or fewer if it is very narrow.
    pub fn split(self, parts: u64) -> impl Iterator<Item = Span> {
        let width = self.last.saturating_sub(self.first) / parts.max(1);
        let from =
            move |first: u64| Span { first, last: first.saturating_add(width).min(self.last) };
        core::iter::successors(Some(from(self.first)), move |part| {
            (part.last < self.last).then(|| from(part.last + 1))
        })
    }
}

/// One quarter of a name, as a number that sorts as the name does.
pub(super) fn word(name: &Hash, at: usize) -> u64 {
    u64::from_be_bytes(name.0.as_chunks().0[at])
}

/// A digest of a set of names and their pins, whatever their order. It is the default for the empty set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    /// How many names there are.
    pub count: u64,
    /// The sums of their last two quarters, or of their hashes under the digest of their pins.
    /// Unlike an XOR, a sum can't be steered by elimination.
    sums: [u64; 2],
}

impl Summary {
    /// `pins` is 0 for the permanent pin.
    pub(super) fn of(name: &Hash, pins: u64) -> Summary {
        if pins == 0 {
            return Summary { count: 1, sums: [word(name, 2), word(name, 3)] };
        }
        let hash = xxh3_128_with_seed(&name.0, pins);
        Summary { count: 1, sums: [(hash >> 64) as u64, hash as u64] }
    }
}

impl AddAssign for Summary {
    fn add_assign(&mut self, other: Summary) {
        self.count = self.count.wrapping_add(other.count);
        self.sums = [0, 1].map(|at| self.sums[at].wrapping_add(other.sums[at]));
    }
}

impl SubAssign for Summary {
    fn sub_assign(&mut self, other: Summary) {
        self.count = self.count.wrapping_sub(other.count);
        self.sums = [0, 1].map(|at| self.sums[at].wrapping_sub(other.sums[at]));
    }
}
