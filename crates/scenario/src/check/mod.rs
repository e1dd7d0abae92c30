//! The checkers. They know only what clients sent and got, what was done to the peers, and the
//! events that peers announced; nothing of the protocols' own bookkeeping.

mod answers;
mod evidence;
mod excuses;
mod fitness;
mod gaps;
mod generations;
mod lists;
mod losses;
mod minority;
mod order;
mod spans;
mod stops;
#[cfg(test)]
mod tests;
mod views;

pub use evidence::{Evidence, Seen, Sighting};
pub use excuses::Excuse;
pub use order::HostClock;
pub(crate) use spans::Spans;

use crate::Workload;
use selvedge_types::{Duration, Time};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, panic::Location};

/// A report spells out this many violations of each promise by each check, and counts the rest.
const MOST_DETAILS: u64 = 5;

/// What can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&str")]
pub enum Promise {
    /// Generations never go back, and a resource refuses those below one that it has accepted.
    Fencing,
    /// No generation has two owners.
    OneOwner,
    /// What was acknowledged stays readable.
    Durability,
    /// A chunk read gives the bytes that were stored, and every answer fits its question.
    RightAnswers,
    /// Each role's history is that of one list, changed by one request at a time.
    Linearizability,
    /// One view version has one digest.
    OnePlacement,
    /// Connected peers come to hold one view.
    Convergence,
    /// A minority acknowledges no write and activates no role.
    Minority,
    /// The fabric serves, and a role with a live quorum gets an owner.
    Liveness,
    /// Operators are told of every copy that is missing, and of no other.
    Health,
    /// No peer's files pass its size.
    Capacity,
    /// No peer ends by itself.
    NoCrash,
    /// One seed gives one trace.
    Determinism,
    /// The scenario's `[expect]` table, or a user's own invariant.
    Expectation,
    /// Every client left its record, so that the other promises can be checked.
    Evidence,
}

impl From<Promise> for &str {
    fn from(promise: Promise) -> &'static str {
        match promise {
            Promise::Fencing => "fencing",
            Promise::OneOwner => "one_owner",
            Promise::Durability => "durability",
            Promise::RightAnswers => "right_answers",
            Promise::Linearizability => "linearizability",
            Promise::OnePlacement => "one_placement",
            Promise::Convergence => "convergence",
            Promise::Minority => "minority",
            Promise::Liveness => "liveness",
            Promise::Health => "health",
            Promise::Capacity => "capacity",
            Promise::NoCrash => "no_crash",
            Promise::Determinism => "determinism",
            Promise::Expectation => "expectation",
            Promise::Evidence => "evidence",
        }
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How. Times in it count from the start of the load.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", <&str>::from(self.promise), self.detail)
    }
}

/// What the checkers found and measured.
#[derive(Debug, Default)]
pub(crate) struct Verdict {
    pub violations: Vec<Violation>,
    counts: BTreeMap<(Promise, &'static Location<'static>), u64>,
    pub excused: BTreeMap<Excuse, u64>,
    pub acknowledged_lost: u64,
    pub lost_beyond_promise: u64,
    pub longest_role_gap: Duration,
    pub longest_forced_wait: Duration,
    pub longest_unforced_gap: Duration,
    pub generation_changes: u64,
    pub most_generation_changes: u64,
    pub views: u64,
    pub view_convergence: Option<Duration>,
}

impl Verdict {
    pub fn of(workload: &Workload, evidence: &Evidence) -> Verdict {
        let case = evidence::Case::new(workload, evidence);
        let mut verdict = Verdict::default();
        answers::check(&case, &mut verdict);
        lists::check(&case, &mut verdict);
        generations::check(&case, &mut verdict);
        views::check(&case, &mut verdict);
        minority::check(&case, &mut verdict);
        gaps::check(&case, &mut verdict);
        stops::check(&case, &mut verdict);
        for (&(promise, _), count) in
            verdict.counts.iter().filter(|(_, count)| **count > MOST_DETAILS)
        {
            let detail = format!("and {} more of the same", count - MOST_DETAILS);
            verdict.violations.push(Violation { promise, detail });
        }
        verdict
    }

    fn excuse(&mut self, excuse: Excuse) {
        *self.excused.entry(excuse).or_default() += 1;
    }

    #[track_caller]
    fn broke(&mut self, promise: Promise, detail: fmt::Arguments<'_>) {
        let count = self.counts.entry((promise, Location::caller())).or_default();
        *count += 1;
        if *count <= MOST_DETAILS {
            self.violations.push(Violation { promise, detail: detail.to_string() });
        }
    }
}

/// `time`, less `span`.
fn before(time: Time, span: Duration) -> Time {
    Time(time.0.saturating_sub(span.as_nanos() as u64))
}
