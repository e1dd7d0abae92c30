//! Where files and pages are cut. A cut depends on what is near it, so a change moves few cuts.

use alloc::vec::Vec;
use fastcdc::v2020::{FastCDC, Normalization};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The sizes that a publisher aims at. Readers take any, but only equal cuts share chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cuts {
    /// A file of up to this size lies in its folder's page.
    pub(crate) inline: usize,
    /// A piece has from half of this to three times as much.
    piece: usize,
    /// A page has from a quarter of this to four times as much.
    pub(crate) page: usize,
}

/// An item counts for at least this, so that no page names very many chunks.
const LEAST_WEIGHT: usize = 128;

impl Cuts {
    /// What every publisher uses.
    pub const STANDARD: Cuts = Cuts { inline: 4 << 10, piece: 128 << 10, page: 32 << 10 };

    /// Makes deep trees of a few kilobytes, for tests.
    pub const TINY: Cuts = Cuts { inline: 32, piece: 512, page: 384 };

    /// No piece is longer.
    pub fn largest_piece(&self) -> usize {
        3 * self.piece
    }

    /// The length of the first piece of `rest`, which ends the file or fills the largest piece.
    pub fn first_piece(&self, rest: &[u8]) -> usize {
        let (least, most) = (self.piece / 2, self.largest_piece());
        FastCDC::with_level(rest, least, self.piece, most, Normalization::Level2)
            .cut(0, rest.len())
            .1
    }
}

impl Default for Cuts {
    fn default() -> Cuts {
        Cuts::STANDARD
    }
}

/// The length of an item's encoding.
pub(crate) fn size(item: &impl serde::Serialize) -> usize {
    let size = postcard::serialize_with_flavor(item, postcard::ser_flavors::Size::default());
    size.expect("an item is encodable")
}

/// The items of a page or a list that is still open.
pub(crate) struct Open<T> {
    pub items: Vec<T>,
    weight: usize,
}

impl<T> Default for Open<T> {
    fn default() -> Self {
        Open { items: Vec::new(), weight: 0 }
    }
}

impl<T: serde::Serialize> Open<T> {
    /// Adds an item, and says whether the page ends with it. That is drawn from its `key`.
    pub fn push(&mut self, cuts: &Cuts, height: usize, key: &[u8], item: T) -> bool {
        let weight = size(&item).next_multiple_of(LEAST_WEIGHT);
        self.items.push(item);
        self.weight += weight;
        let is_drawn = xxh3_64_with_seed(key, height as u64) % (cuts.page as u64) < weight as u64;
        self.items.len() > 1
            && (self.weight >= 4 * cuts.page || is_drawn && self.weight >= cuts.page / 4)
    }

    pub fn take(&mut self) -> Vec<T> {
        core::mem::take(self).items
    }
}
