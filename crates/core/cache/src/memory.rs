//! Chunks in a reader's own memory, within a budget.

use crate::frequency::Frequency;
use alloc::vec::Vec;
use selvedge_types::{Hash, Table, Time};

/// A read costs about as much as this many more bytes would, for its packets.
const READ_BYTES: u64 = 32 << 10;

/// About what an entry takes beside its chunk.
const ENTRY_BYTES: u64 = 192;

/// A larger chunk is kept only from its second read, so that a download takes no memory.
const FIRST_READ_BYTES: u64 = 128 << 10;

/// How many entries are compared to find one that goes.
const SAMPLE: usize = 8;

#[derive(Clone, Debug)]
struct Entry<Chunk> {
    hash: Hash,
    chunk: Chunk,
    size: u64,
    until: Time,
}

/// Keeps the chunks that spare the most for their size: those that are small, and often read. They may
/// be in any form.
#[derive(Clone, Debug)]
pub struct Memory<Chunk> {
    budget: u64,
    used: u64,
    entries: Vec<Entry<Chunk>>,
    places: Table<Hash, usize>,
    frequency: Frequency,
    /// Where the next sample begins.
    hand: usize,
}

impl<Chunk> Memory<Chunk> {
    /// One that may take `budget` bytes.
    pub fn new(budget: u64) -> Self {
        let (entries, places, frequency) = Default::default();
        Memory { budget, used: 0, entries, places, frequency, hand: 0 }
    }

    /// The bytes that it takes.
    pub fn used(&self) -> u64 {
        self.used
    }

    /// Counts a read, and gives the chunk if it is here.
    pub fn get(&mut self, now: Time, hash: &Hash) -> Option<&Chunk> {
        if self.budget == 0 {
            return None;
        }
        self.frequency.count(hash, self.entries.len().max((self.budget >> 17).min(4096) as usize));
        let entry = &self.entries[*self.places.get(hash)?];
        (now < entry.until).then_some(&entry.chunk)
    }

    /// Keeps a chunk of `size` until the given time, if it is worth more than those that must go.
    pub fn offer(&mut self, hash: Hash, size: u32, until: Time, chunk: impl FnOnce() -> Chunk) {
        if let Some(&place) = self.places.get(&hash) {
            self.entries[place].until = until;
            return;
        }
        let size = u64::from(size) + ENTRY_BYTES;
        if size > self.budget / 4 || size > FIRST_READ_BYTES && self.frequency.of(&hash) < 2 {
            return;
        }
        // Its own read does not count. Every entry has had one too, which may have faded since.
        let worth = worth(self.frequency.of(&hash).saturating_sub(1), size);
        while self.used + size > self.budget {
            let (least, victim) = self.sample();
            if least >= worth {
                return;
            }
            self.remove(&victim);
        }
        self.used += size;
        self.places.insert(hash, self.entries.len());
        self.entries.push(Entry { hash, chunk: chunk(), size, until });
    }

    /// The least worth among the next few entries, with its chunk.
    fn sample(&mut self) -> (u64, Hash) {
        let count = self.entries.len();
        self.hand = (self.hand + SAMPLE) % count;
        let sample = (self.hand..self.hand + SAMPLE).map(|place| &self.entries[place % count]);
        let weigh = |it: &Entry<_>| (worth(self.frequency.of(&it.hash), it.size), it.hash);
        sample.map(weigh).min().expect("a sample is never empty")
    }

    /// Forgets a chunk.
    pub fn remove(&mut self, hash: &Hash) {
        let Some(place) = self.places.remove(hash) else { return };
        self.used -= self.entries.swap_remove(place).size;
        if let Some(moved) = self.entries.get(place) {
            self.places.insert(moved.hash, place);
        }
    }

    /// Forgets every chunk, but not how often each was read.
    pub fn clear(&mut self) {
        (self.used, self.entries, self.places) = Default::default();
    }
}

/// What a chunk spares for each byte that it takes, in no unit.
fn worth(reads: u8, size: u64) -> u64 {
    (u64::from(reads) << 8) * (size + READ_BYTES) / size
}
