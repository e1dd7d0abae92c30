//! What a host says of itself.

use alloc::{string::String, vec::Vec};
use selvedge_role::stored;
use selvedge_role::tally::Tally;

/// A host that has been silent for so long takes no turn, and holds up none.
const AWAY_MS: u64 = 20_000;
/// An older report begins no turn and no switch.
const FRESH_MS: u64 = 3_000;

/// The totals of a method's runs that tell one build from another.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Runs {
    /// The role's kind.
    pub kind: String,
    /// The method.
    pub method: String,
    /// However they ended.
    pub all: u64,
    /// Those that panicked, or that the build could not take.
    pub failed: u64,
    /// Those that may be their callers' fault.
    pub refused: u64,
}

impl From<&Tally> for Runs {
    fn from(it: &Tally) -> Runs {
        let (failed, refused) = (it.crashed + it.unable, it.rejected + it.unfit);
        let (kind, method) = (it.kind.clone(), it.method.clone());
        Runs { kind, method, all: it.ok + failed + refused, failed, refused }
    }
}

impl Runs {
    /// Adds it to its method's row in `sum`.
    pub fn add_to(&self, sum: &mut Vec<Runs>) {
        match sum.iter_mut().find(|it| (&it.kind, &it.method) == (&self.kind, &self.method)) {
            Some(row) => {
                row.all = row.all.saturating_add(self.all);
                row.failed = row.failed.saturating_add(self.failed);
                row.refused = row.refused.saturating_add(self.refused);
            }
            None => sum.push(self.clone()),
        }
    }

    /// What has been added since `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &[Runs]) -> Runs {
        let same = earlier.iter().find(|it| (&it.kind, &it.method) == (&self.kind, &self.method));
        same.map_or_else(
            || self.clone(),
            |it| Runs {
                all: self.all.saturating_sub(it.all),
                failed: self.failed.saturating_sub(it.failed),
                refused: self.refused.saturating_sub(it.refused),
                ..self.clone()
            },
        )
    }
}

/// Why a host does not run the release that it should.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// It has yet to get the program, and goes on trying.
    Fetching(String),
    /// It will not run the program.
    Refuses(String),
    /// The program has failed there.
    Failed(String),
}

/// One host's state.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// That of its first peer.
    pub name: String,
    /// Its site.
    pub site: String,
    /// Its peers' names.
    pub peers: Vec<String>,
    /// The [`Plan::attempt`](crate::Plan::attempt) that the rest is about.
    pub attempt: u64,
    /// The serial of the release that its peers run, or 0 for the program that it was started with.
    pub runs: u64,
    /// Whether some of them still run an earlier one.
    pub is_mixed: bool,
    /// Whether a process of an earlier one has yet to end.
    #[serde(default)]
    pub is_replacing: bool,
    /// Their build.
    pub build: String,
    /// Whether it has fetched and checked the release that it should run.
    pub is_prepared: bool,
    /// What that release would change.
    pub change: Option<crate::Change>,
    /// What is wrong.
    pub trouble: Option<Trouble>,
    /// Whether all its peers are ready.
    pub is_ready: bool,
    /// Whether one of its slots has two holders in its site.
    pub is_crowded: bool,
    /// Why the fabric can't spare a site, if it can't.
    pub shortage: Option<String>,
    /// How many of its peers are listed as up.
    pub peers_up: usize,
    /// How many of the fabric's are.
    pub fabric_up: usize,
    /// How many HTTP requests a switch would cut off there.
    #[serde(default)]
    pub long_requests: usize,
    /// Whether it has done its work as the [resumer](crate::Trial::resumer).
    pub has_resumed: bool,
    /// The runs on its peers since they took this release, or since a trial of it was resumed.
    pub methods: Vec<Runs>,
}

/// What the role knows of a host.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Host {
    /// Its last report.
    pub report: Report,
    /// When that came.
    pub seen_ms: u64,
    /// Its last `methods` from before the trial.
    pub before: Vec<Runs>,
}

impl Host {
    /// Whether it has been silent for a while.
    pub fn is_away(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.seen_ms) > AWAY_MS
    }

    pub(crate) fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.seen_ms) <= FRESH_MS
    }
}
