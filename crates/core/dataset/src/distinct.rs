//! Adds up the sizes of distinct chunks, in bounded memory.

use alloc::collections::BTreeMap;
use selvedge_types::{Hash, MAX_CHUNK_BYTES};

/// It is exact up to so many chunks. Beyond that it scales up a sample of at least half as many.
const MOST: usize = if cfg!(test) { 1 << 12 } else { 1 << 20 };

/// No count is larger, so that no publisher's word can overflow a sum.
pub(crate) const MOST_BYTES: u64 = 1 << 50;

#[derive(Debug, Default)]
pub(crate) struct Distinct {
    /// The chunks whose names begin with `zeros` zero bits, by their first eight bytes.
    sizes: BTreeMap<u64, u32>,
    zeros: u32,
    sum: u64,
}

impl Distinct {
    /// Says whether it is known to be a repeat.
    pub fn add(&mut self, chunk: &Hash, bytes: u64) -> bool {
        let key = u64::from_be_bytes(*chunk.0.first_chunk().expect("a hash is longer"));
        let bytes = bytes.min(MAX_CHUNK_BYTES as u64) as u32;
        let is_repeat = self.sizes.contains_key(&key);
        if key.leading_zeros() >= self.zeros {
            self.sum += u64::from(bytes);
            self.sum -= u64::from(self.sizes.insert(key, bytes).unwrap_or(0));
        }
        if self.sizes.len() > MOST {
            self.zeros += 1;
            let left_out = self.sizes.split_off(&(1 << (64 - self.zeros)));
            self.sum -= left_out.into_values().map(u64::from).sum::<u64>();
        }
        is_repeat
    }

    pub fn bytes(&self) -> u64 {
        self.sum.saturating_mul(1 << self.zeros).min(MOST_BYTES)
    }
}

#[test]
fn repeats_count_once_and_a_sample_is_close() {
    for (chunks, error) in [(MOST as u64, 0), (50_000, 250_000)] {
        let mut distinct = Distinct::default();
        (0..2 * chunks)
            .for_each(|it| _ = distinct.add(&Hash::of(&(it % chunks).to_le_bytes()), 100));
        assert!(distinct.bytes().abs_diff(100 * chunks) <= error && distinct.sizes.len() <= MOST);
    }
}
