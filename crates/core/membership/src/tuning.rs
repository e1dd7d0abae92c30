//! Timeouts and limits. No answer's correctness depends on any of them.

use selvedge_types::{Duration, Rng};

/// How membership paces itself.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long a peer may take to acknowledge a submission before the next in rank is tried.
    pub timeout: Duration,
    /// How long a delegate may take before another is tried as well.
    pub delegate_timeout: Duration,
    /// How many delegates of each group get a call at first.
    pub delegates: usize,
    /// How long a delegate holds votes while it expects more.
    pub gather_votes: Duration,
    /// Up to this many members, the proposer talks to each itself.
    pub direct_roster: usize,
    /// A lull in arrivals this long ends a batch of requests that are not urgent.
    pub batch_lull: Duration,
    /// The longest that such a request waits for company.
    pub batch_limit: Duration,
    /// Views that are not urgent are this far apart for each member, up to `batch_limit`.
    pub spacing_per_member: Duration,
    /// How often a peer repeats what it has asked for.
    pub repeat: Duration,
    /// How long a conviction stands unless it is repeated.
    pub conviction_life: Duration,
    /// A proposer without a quorum for this long asks the next in rank to try too.
    pub stuck_after: Duration,
    /// How long a listed process may be silent before one at another address takes its place.
    pub duplicate_check: Duration,
    /// How long an orderly stop waits for a view that shows it.
    pub stop_timeout: Duration,
    /// The journal is rewritten once it is this much larger than two snapshots.
    pub compact_bytes: u64,
    /// Past this backlog of unwritten bytes the peer stops recording views, and so stops voting.
    pub backlog_bytes: u64,
    /// For the journal.
    pub journal: selvedge_store::Tuning,
    /// For failure detection and proofs of majority contact.
    pub detector: selvedge_detector::Tuning,
    /// For housekeeping and fetching views.
    pub view: selvedge_view::Tuning,
}

impl Default for Tuning {
    fn default() -> Tuning {
        let ms = Duration::from_millis;
        Tuning {
            timeout: ms(450),
            delegate_timeout: ms(300),
            delegates: 2,
            gather_votes: ms(4),
            direct_roster: 32,
            batch_lull: ms(25),
            batch_limit: ms(800),
            spacing_per_member: Duration::from_micros(200),
            repeat: ms(1000),
            conviction_life: ms(2000),
            stuck_after: ms(2000),
            duplicate_check: ms(5000),
            stop_timeout: ms(1500),
            compact_bytes: 256 << 10,
            backlog_bytes: 4 << 20,
            journal: Default::default(),
            detector: Default::default(),
            view: Default::default(),
        }
    }
}

impl Tuning {
    /// Legal but odd values, for sweeps.
    pub fn draw(rng: &mut Rng) -> Tuning {
        let mut ms = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
        Tuning {
            timeout: ms(&[150, 450, 700]),
            delegate_timeout: ms(&[80, 300, 500]),
            gather_votes: ms(&[0, 4, 30]),
            batch_lull: ms(&[0, 25, 100]),
            batch_limit: ms(&[100, 800]),
            repeat: ms(&[400, 1000]),
            stuck_after: ms(&[1000, 2000]),
            delegates: rng.pick(&[1, 2]),
            direct_roster: rng.pick(&[0, 4, 32]),
            compact_bytes: rng.pick(&[0, 4 << 10, 256 << 10]),
            backlog_bytes: rng.pick(&[1 << 10, 4 << 20]),
            journal: selvedge_store::Tuning::draw(rng),
            detector: selvedge_detector::Tuning::draw(rng),
            view: selvedge_view::Tuning::draw(rng),
            ..Tuning::default()
        }
    }
}
