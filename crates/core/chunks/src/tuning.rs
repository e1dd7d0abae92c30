//! Limits and timeouts.

use selvedge_flow::UNIT_BYTES;
use selvedge_types::{Duration, Rng};

/// How a holder compares and fetches chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The segment store's.
    pub store: selvedge_store::Tuning,
    /// How many ranges one message compares. At most 1,024.
    pub digests: usize,
    /// A range with no more names than this is listed, not split.
    pub leaf_names: u64,
    /// How long another holder may take to answer.
    pub timeout: Duration,
    /// The wait when another holder, or the disk, can't take work just now.
    pub pause: Duration,
    /// The first wait before wanted chunks are asked for again. It doubles up to 16 times this.
    pub refetch: Duration,
    /// About how many bytes of bodies are searched for at once.
    pub window_bytes: u64,
    /// How many slots are filled at once, so that many sources work.
    pub slots_at_once: usize,
    /// With so many bodies wanted, sources are asked for the order of their disks.
    pub browsed_from: u64,
    /// Other holders are refused bodies while the disk's background work would take this long.
    pub longest_backlog: Duration,
    /// An operator's limit on the repair that crosses the site's line, each way, for all its peers.
    // Off. The peer's `site_repair` option sets it, and gives the gain, the reason and the journal
    // entry.
    pub site_repair_bytes_per_s: Option<u64>,
    /// The smallest part in which a body moves.
    pub unit: u32,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            store: selvedge_store::Tuning::default(),
            digests: 1024,
            leaf_names: 16,
            timeout: Duration::from_secs(3),
            pause: Duration::from_millis(50),
            refetch: Duration::from_millis(500),
            window_bytes: 8 << 20,
            slots_at_once: 16,
            browsed_from: 256,
            longest_backlog: Duration::from_millis(1500),
            site_repair_bytes_per_s: None,
            unit: UNIT_BYTES,
        }
    }
}

impl Tuning {
    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        Tuning {
            store: selvedge_store::Tuning::draw(rng),
            digests: rng.pick(&[8, 64, 1024]),
            leaf_names: rng.pick(&[1, 4, 16]),
            timeout: Duration::from_millis(rng.pick(&[1500, 3000])),
            pause: Duration::from_millis(rng.pick(&[20, 50])),
            refetch: Duration::from_millis(rng.pick(&[50, 500])),
            window_bytes: rng.pick(&[256 << 10, 4 << 20]),
            slots_at_once: rng.pick(&[2, 16]),
            // From a copy, so that the seeds of recorded scenarios keep their other values.
            browsed_from: rng.clone().pick(&[2, 256]),
            longest_backlog: Duration::from_millis(rng.pick(&[200, 1000])),
            site_repair_bytes_per_s: rng.pick(&[None, Some(64 << 20)]),
            unit: rng.pick(&[UNIT_BYTES, 1024, UNIT_BYTES]),
        }
    }
}
