//! Which peers of a site keep a chunk for it, and what this caller has learnt of that cache.

use selvedge_types::file::PART_BYTES;
use selvedge_types::request::Source;
use selvedge_types::{Duration, Hash, PeerId, Table, Time};

/// The most homes that one chunk has in one site.
const MAX_HOMES: u8 = 32;

/// For how long a chunk's reads stay spread after a peer last asked for that.
const SPREAD_LIFE: Duration = Duration::from_secs(10);

/// The most chunks whose reads are spread.
const MAX_HOT: usize = 1024;

/// A cold cache is given this many reads before it is judged.
const TRIAL_READS: u32 = 1024;

/// About how many of the last reads the averages cover.
const MEMORY: u64 = 256;

/// A rate of 1.
const ALWAYS: u64 = 1 << 24;

/// The cache is bypassed below the first hit rate, and used again above the second.
const HIT_RATES: (u64, u64) = (ALWAYS / 64, ALWAYS / 16);

/// One chunk in this many is read through a bypassed cache. They are always the same ones, so they
/// hit as often as all would.
const SAMPLED: u8 = 16;

/// Chunks of this size are parts of files, whose second download may come after any number of misses.
const FILE_PART_BYTES: u64 = 256 << 10;

/// For how many reads one part of a file makes its reader a reader of files.
const FILE_READS: u8 = 3;

/// How much longer such a reader waits for a peer of its own site. Many of them keep that peer busy,
/// and passing it over costs the site's line about as long.
pub(crate) const FILE_TIMEOUT: Duration = Duration::from_millis(80);

/// A peer's score as a chunk's home. It depends on no view, and no two peers tie.
pub(crate) fn score(hash: &Hash, peer: PeerId) -> u64 {
    let key = u64::from_le_bytes(hash.0.as_chunks().0[3]);
    let mixed = (key ^ u64::from(peer.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// `peers` by falling score. Each one costs a pass, and few are ever taken.
pub(crate) fn ranked(hash: Hash, peers: &[PeerId]) -> impl Iterator<Item = PeerId> {
    let best_below = move |ceiling| {
        let scored = peers.iter().map(|&peer| (score(&hash, peer), peer));
        scored.filter(|&(score, _)| score < ceiling).max()
    };
    let mut ceiling = u64::MAX;
    core::iter::from_fn(move || best_below(ceiling).inspect(|it| ceiling = it.0).map(|it| it.1))
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Homes {
    /// How many homes each hot chunk has, and until when.
    hot: Table<Hash, (u8, Time)>,
    reads: u32,
    /// Moving averages.
    hit_rate: u64,
    bytes: u64,
    file_reads: u8,
    is_bypassed: bool,
}

impl Homes {
    /// How many homes share this chunk's reads.
    pub fn spread(&self, now: Time, hash: &Hash) -> u8 {
        self.hot.get(hash).filter(|(_, until)| now < *until).map_or(1, |(homes, _)| *homes)
    }

    /// Notes that a peer asked for the chunk's reads to be spread over so many homes.
    pub fn on_heat(&mut self, now: Time, hash: Hash, homes: u8) {
        let homes = homes.min(MAX_HOMES);
        if homes < 2 || homes < self.spread(now, &hash) {
            return;
        }
        if self.hot.len() >= MAX_HOT {
            self.hot.retain(|_, (_, until)| now + SPREAD_LIFE / 2 < *until);
        }
        if self.hot.len() >= MAX_HOT {
            self.hot.clear();
        }
        self.hot.insert(hash, (homes, now + SPREAD_LIFE));
    }

    /// Counts a read that a home has answered.
    pub fn on_read(&mut self, source: Source, bytes: usize) {
        self.reads = self.reads.saturating_add(1);
        let weight = MEMORY.min(self.reads.into());
        let average = |old: u64, new: u64| (old * (weight - 1) + new) / weight;
        self.hit_rate = average(self.hit_rate, u64::from(source == Source::Kept) * ALWAYS);
        self.bytes = average(self.bytes, bytes as u64);
        match source {
            Source::Kept => self.is_bypassed &= self.hit_rate < HIT_RATES.1,
            Source::Fetched { is_full } => {
                self.is_bypassed |= self.reads >= TRIAL_READS
                    && self.hit_rate < HIT_RATES.0
                    && (is_full || self.bytes < FILE_PART_BYTES);
            }
        }
    }

    /// Counts a chunk that was read, from anywhere.
    pub fn on_size(&mut self, bytes: u32) {
        let is_part = bytes as usize >= PART_BYTES;
        self.file_reads = if is_part { FILE_READS } else { self.file_reads.saturating_sub(1) };
    }

    /// Whether the caller seems to be downloading a file. A read does not know its chunk's size.
    pub fn reads_files(&self) -> bool {
        self.file_reads > 0
    }

    /// Whether the cache has been seen not to pay, and this chunk is not one that keeps trying it.
    pub fn bypasses(&self, hash: &Hash) -> bool {
        self.is_bypassed && !hash.0[23].is_multiple_of(SAMPLED)
    }
}
