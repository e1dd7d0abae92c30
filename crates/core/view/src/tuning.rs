//! The times and limits of following views and of the proposer's housekeeping.

use selvedge_types::{Backoff, Duration, Rng};

/// The longest probation is this many doublings of the shortest.
const MAX_FLAPS: u32 = 5;

/// None of these needs to be the same on every peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tuning {
    /// How many changes are kept for those who are behind.
    pub history: usize,
    /// How many bytes those changes may hold together.
    pub history_bytes: usize,
    /// The first wait for changes before asking again.
    pub fetch_retry: Duration,
    /// The first wait for a snapshot before asking again.
    pub snapshot_retry: Duration,
    /// The least time between housekeeping views in a small fabric.
    pub round_min: Duration,
    /// The same in a fabric of 4,000 peers or more.
    pub round_max: Duration,
    /// The least that a peer that came back waits to settle. Each flap doubles it.
    pub probation: Duration,
    /// A removed peer loses its links. So one that runs goes only when it has been parting for this
    /// long without saying that it still serves a client. A host that has such clients sets it.
    pub parting: Duration,
    /// How long a full or failing disk keeps its slots, unless the fabric's grace time is shorter.
    pub disk_grace: Duration,
    /// How long a full disk keeps the slots that need it to be apart, while the other holders take
    /// their writes. What is written meanwhile has two copies, which must not last for ever.
    pub apart_grace: Duration,
    /// How long a holder that yielded a slot stays away from its roles.
    pub yield_time: Duration,
    /// How long the roster must rest before slots are rebalanced.
    pub quiet: Duration,
    /// How many moves a peer takes part in at first. Moves that end quickly raise it.
    pub moves_per_peer: u32,
    /// The most moves that one view starts.
    pub moves_per_view: u32,
    /// How long a move waits for a holder that is down.
    pub down_holder_timeout: Duration,
    /// How long any move may take.
    pub move_timeout: Duration,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            history: 256,
            history_bytes: 1 << 20,
            fetch_retry: Duration::from_millis(60),
            snapshot_retry: Duration::from_secs(1),
            round_min: Duration::from_millis(250),
            round_max: Duration::from_secs(10),
            probation: Duration::from_secs(20),
            parting: Duration::ZERO,
            disk_grace: Duration::from_secs(15),
            apart_grace: Duration::from_secs(600),
            yield_time: Duration::from_secs(30),
            quiet: Duration::from_secs(2),
            moves_per_peer: 16,
            moves_per_view: 1 << 16,
            down_holder_timeout: Duration::from_secs(30),
            move_timeout: Duration::from_secs(6 * 3600),
        }
    }
}

impl Tuning {
    /// How long a peer that came back waits to settle, after so many flaps.
    pub fn probation_after(&self, flaps: u8) -> Duration {
        Backoff::new(self.probation, MAX_FLAPS).wait(flaps)
    }

    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        let ms = Duration::from_millis;
        let history = rng.pick(&[1, 3, 16, 256]);
        Tuning {
            history,
            history_bytes: rng.pick(&[256, 1 << 20]),
            fetch_retry: rng.between(ms(20), ms(300)),
            snapshot_retry: rng.between(ms(200), ms(1500)),
            round_min: rng.between(ms(20), ms(500)),
            round_max: rng.between(ms(500), ms(10_000)),
            probation: rng.pick(&[ms(100), ms(1000), ms(5000), ms(20_000)]),
            parting: Duration::ZERO,
            disk_grace: rng.pick(&[ms(200), ms(3000), ms(15_000)]),
            apart_grace: ms(if history < 16 { 20_000 } else { 600_000 }),
            yield_time: rng.between(ms(2000), ms(30_000)),
            quiet: rng.between(ms(0), ms(2000)),
            moves_per_peer: rng.pick(&[1, 4, 16, 1024]),
            moves_per_view: rng.pick(&[64, 1 << 16]),
            down_holder_timeout: rng.between(ms(100), ms(10_000)),
            move_timeout: rng.between(ms(20_000), ms(120_000)),
        }
    }
}
