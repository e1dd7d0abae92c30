//! How much a role remembers, and how far it may fall behind.

use selvedge_types::Rng;

/// The engine's settings. Peers need not agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tuning {
    /// How long a router's call id is remembered. A later retry is refused as too old.
    pub session_memory_ms: u64,
    /// About how much memory those ids and their replies may take before the oldest go early.
    pub session_bytes: u64,
    /// An idempotency key is remembered at least this long.
    pub key_memory_ms: u64,
    /// So many of the newest keys are remembered however old they are.
    pub keys_kept: u64,
    /// The most ids that one turn forgets.
    pub forget_batch: usize,
    /// With so many effects waiting, a client's call that would add one is told to retry.
    pub outbox: u64,
    /// With so many async calls under way, a client's next one is told to retry.
    pub flows: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            session_memory_ms: 30_000,
            session_bytes: 96 << 20,
            key_memory_ms: 24 * 3_600_000,
            keys_kept: 100_000,
            forget_batch: 128,
            outbox: 65_536,
            flows: 16_384,
        }
    }
}

impl Tuning {
    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        Tuning {
            session_memory_ms: rng.pick(&[2_000, 12_000, 30_000]),
            session_bytes: rng.pick(&[64 << 10, 96 << 20]),
            forget_batch: rng.pick(&[2, 16, 128]),
            outbox: rng.pick(&[256, 65_536]),
            flows: rng.pick(&[256, 16_384]),
            ..Tuning::default()
        }
    }
}
