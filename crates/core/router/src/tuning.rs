//! A router's times and limits.

use selvedge_flow::UNIT_BYTES;
use selvedge_types::{Duration, Rng};

/// No answer's correctness depends on any of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tuning {
    /// How long an operation is retried, from its start or from when its body last moved.
    pub budget: Duration,
    /// How many operations may be unfinished. More are refused at once.
    pub max_operations: usize,
    /// How many bytes of chunks and arguments they may hold.
    pub max_bytes: usize,
    /// How many operations may wait for overloaded peers. More are refused at once.
    pub max_queued: usize,
    /// The smallest part in which a chunk moves.
    pub unit: u32,
    /// The least that an answer may be later than the round trip before another peer is asked.
    pub hedge_slack: Duration,
    /// The wait for an answer before a request is sent again. It doubles once.
    pub resend: Duration,
    /// The first wait after a refusal or a broken link. It doubles up to six times.
    pub backoff: Duration,
    /// Has a client open its trunks to every site within this time, and keep them open.
    // Off. `keep_links` in the client's `Options` sets it, and gives the gain, the reason and the
    // journal entry.
    pub keep_links: Option<Duration>,
    /// A site with fewer peers is reached on their own links. A trunk would merge few of those, and
    /// load two of its peers with all the traffic.
    pub least_trunk_peers: usize,
    /// The memory in which it keeps the chunks that it reads most. The host knows how much there is.
    pub cache_bytes: u64,
    /// How a client follows views.
    pub follow: selvedge_view::Tuning,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            budget: Duration::from_secs(10),
            max_operations: 1 << 17,
            max_bytes: 1 << 30,
            max_queued: 128,
            unit: UNIT_BYTES,
            hedge_slack: Duration::from_millis(8),
            resend: Duration::from_secs(1),
            backoff: Duration::from_millis(5),
            keep_links: None,
            least_trunk_peers: 5,
            cache_bytes: 0,
            follow: selvedge_view::Tuning::default(),
        }
    }
}

impl Tuning {
    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            max_operations: rng.pick(&[64, 1 << 17]),
            hedge_slack: rng.pick(&[ms(0), ms(8), ms(200)]),
            resend: rng.pick(&[ms(100), ms(400), ms(1000)]),
            backoff: rng.between(ms(2), ms(10)),
            follow: selvedge_view::Tuning::draw(rng),
            least_trunk_peers: rng.pick(&[1, 1, 2, 5]),
            unit: rng.pick(&[UNIT_BYTES, 256]),
            ..Tuning::default()
        }
    }
}
