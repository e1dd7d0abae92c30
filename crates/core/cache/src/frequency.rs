//! About how often each chunk has been asked for lately, whether it is kept or not.

use alloc::{vec, vec::Vec};
use selvedge_types::Hash;

/// For each chunk that is kept there are at least this many counters, and all are halved after as
/// many reads.
const HISTORY: usize = 32;

/// A count-min sketch with conservative updates, as in TinyLFU.
#[derive(Clone, Debug)]
pub(crate) struct Frequency {
    /// A power of two of them.
    counters: Vec<u8>,
    reads: usize,
}

impl Default for Frequency {
    fn default() -> Frequency {
        Frequency { counters: vec![0; 1024], reads: 0 }
    }
}

impl Frequency {
    fn places(&self, hash: &Hash) -> [usize; 3] {
        let (words, mask) = (hash.0.as_chunks().0, self.counters.len() - 1);
        [2, 3, 4].map(|word| u32::from_le_bytes(words[word]) as usize & mask)
    }

    pub fn of(&self, hash: &Hash) -> u8 {
        self.places(hash).into_iter().fold(u8::MAX, |least, at| least.min(self.counters[at]))
    }

    /// Counts a read, while `kept` chunks are in the cache.
    pub fn count(&mut self, hash: &Hash, kept: usize) {
        if self.counters.len() < kept * HISTORY {
            // A place only gains a bit, so every count stays as it was.
            self.counters.extend_from_within(..);
        }
        let count = self.of(hash).saturating_add(1);
        for at in self.places(hash) {
            self.counters[at] = self.counters[at].max(count);
        }
        self.reads += 1;
        if self.reads >= self.counters.len() {
            self.counters.iter_mut().for_each(|count| *count /= 2);
            self.reads = 0;
        }
    }
}
