//! Sizes and paces.

use selvedge_types::{Duration, Rng};

/// How a journal or a segment store sizes its files and paces its background work.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// A journal starts a new file past this size. Replay reads one whole file at a time.
    /// At most 256 MiB.
    pub journal_file_bytes: u64,
    /// One group commit takes no more once it has this many bytes. At most 64 MiB.
    pub batch_bytes: usize,
    /// For each member of the fabric, how long a record that nothing waits for may stay unwritten.
    pub ride_per_member: Duration,
    /// The first wait after a failed write. It doubles up to 32 times this.
    pub retry: Duration,
    /// A segment is finalised past this size, which bounds a restart's scan. At most 256 MiB.
    pub segment_bytes: u32,
    /// A segment is also finalised past this many names.
    pub segment_names: usize,
    /// Puts are refused while this many bytes wait for the disk. A refused body has already been
    /// sent, decrypted and hashed, so the queue is long enough for a burst of large ones.
    pub unsynced_bytes: usize,
    /// How much of a segment that has no index one read scans. At least 64.
    pub scan_bytes: u32,
    /// The time that the scrubber may take to check every chunk.
    pub scrub_period: Duration,
    /// How often the scrubber wakes while it has found no rot.
    pub scrub_every: Duration,
    /// How long compaction waits, so that one pass serves many dropped slots.
    pub compact_after: Duration,
    /// For how long after a request background work keeps its turns at the disk short.
    pub busy_for: Duration,
    /// The index's.
    pub index: IndexTuning,
}

impl From<Tuning> for selvedge_journal::Tuning {
    fn from(tuning: Tuning) -> Self {
        let Tuning { journal_file_bytes, batch_bytes, ride_per_member, retry, .. } = tuning;
        Self { journal_file_bytes, batch_bytes, ride_per_member, retry }
    }
}

/// How the index of chunks is stored. Its files may have been written under other values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexTuning {
    /// The table in memory becomes a run at this many names.
    pub table_names: usize,
    /// The most names in a shard that has just been merged.
    pub shard_names: usize,
    /// How many names a lookup reads.
    pub block_names: usize,
    /// A cell is split past this many names.
    pub cell_names: usize,
    /// Each shard is merged once for so many tables.
    pub tables_per_merge: usize,
    /// How many looked-up names are kept at least.
    pub cached_names: usize,
    /// The most records that are sorted at once when the index is rebuilt, however much memory there is.
    pub sorted_names: usize,
    /// A manifest is written once a start would have to read so many segments.
    pub replay_segments: usize,
    /// Runs are copied into spare memory if the disk takes this long over a small operation.
    pub slow_seek: Duration,
}

impl Default for IndexTuning {
    fn default() -> IndexTuning {
        IndexTuning {
            table_names: 1 << 18,
            shard_names: 1 << 17,
            block_names: 64,
            cell_names: 8192,
            tables_per_merge: 16,
            cached_names: 1 << 16,
            sorted_names: 1 << 26,
            replay_segments: 256,
            slow_seek: Duration::from_millis(3),
        }
    }
}

impl IndexTuning {
    /// Values under which a few dozen chunks reach every path.
    pub fn draw(rng: &mut Rng) -> IndexTuning {
        IndexTuning {
            table_names: rng.pick(&[2, 7, 30]),
            shard_names: rng.pick(&[8, 40, 1000]),
            block_names: rng.pick(&[1, 3, 64]),
            cell_names: rng.pick(&[3, 20, 8192]),
            tables_per_merge: rng.pick(&[2, 16]),
            cached_names: rng.pick(&[1, 30]),
            sorted_names: rng.pick(&[40, 1 << 26]),
            replay_segments: rng.pick(&[2, 256]),
            slow_seek: rng.clone().pick(&[Duration::ZERO, Duration::MAX, Duration::MAX]),
        }
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            journal_file_bytes: 8 << 20,
            batch_bytes: 8 << 20,
            ride_per_member: Duration::from_micros(1500),
            retry: Duration::from_millis(30),
            segment_bytes: 64 << 20,
            segment_names: 16_384,
            unsynced_bytes: 96 << 20,
            scan_bytes: 256 << 10,
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            scrub_every: Duration::from_secs(60),
            compact_after: Duration::from_secs(10),
            busy_for: Duration::from_secs(5),
            index: IndexTuning::default(),
        }
    }
}

impl Tuning {
    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        Tuning {
            journal_file_bytes: rng.pick(&[2_000, 64 << 10, 8 << 20]),
            batch_bytes: rng.pick(&[16 << 10, 256 << 10, 8 << 20]),
            ride_per_member: Duration::from_millis(rng.pick(&[0, 1, 200])),
            retry: Duration::from_millis(rng.pick(&[5, 30])),
            segment_bytes: rng.pick(&[8 << 10, 256 << 10, 64 << 20]),
            segment_names: rng.pick(&[3, 40, 16_384]),
            unsynced_bytes: rng.pick(&[1 << 20, 32 << 20]),
            scan_bytes: rng.pick(&[4 << 10, 256 << 10]),
            scrub_period: Duration::from_secs(rng.pick(&[5, 20])),
            scrub_every: Duration::from_secs(rng.pick(&[2, 5])),
            compact_after: Duration::from_millis(rng.pick(&[1, 300, 10_000])),
            busy_for: Duration::from_secs(rng.pick(&[1, 5])),
            // From a copy, so that the seeds of recorded scenarios keep their other values.
            index: Some(rng.clone().fork())
                .and_then(|mut rng| rng.one_in(2).then(|| IndexTuning::draw(&mut rng)))
                .unwrap_or_default(),
        }
    }
}
