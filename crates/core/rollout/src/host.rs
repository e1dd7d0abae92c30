//! What a host says of itself.

use alloc::{string::String, vec::Vec};
use selvedge_role::stored;
use selvedge_role::tally::Tally;
use selvedge_view::View;

/// A host that has been silent for so long is given no turn.
const AWAY_MS: u64 = 20_000;
/// An older report begins no turn and no switch.
pub(crate) const FRESH_MS: u64 = 3_000;
/// A report names no more peers that are down.
const MOST_DOWN: usize = 1024;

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
    /// The serial of the release that it would go back to.
    #[serde(default)]
    pub base: u64,
    /// Whether its peers run the host's own program, whatever serial that stands for.
    #[serde(default)]
    pub is_own: bool,
    /// Whether the rest is about the finished release, which it needs before the open trial.
    #[serde(default)]
    pub is_catching_up: bool,
    /// Whether one of its peers has yet to take its roles back.
    #[serde(default)]
    pub is_settling: bool,
    /// Its peers that were removed, or are down and hold nothing.
    #[serde(default)]
    pub idle: Vec<String>,
    /// The fabric's members that are down. The role does not keep this.
    #[serde(default)]
    pub down: Vec<String>,
    /// How many members the fabric has.
    pub members: Option<usize>,
}

impl Report {
    /// Adds what `view` shows. The peer that passes it on does this, since a host has no view.
    pub fn witness(&mut self, view: &View) {
        let own = || {
            let member = |it| view.find(it).and_then(|id| Some((id, view.member(id)?)));
            self.peers.iter().filter_map(move |it| member(it.as_str()))
        };
        self.is_settling = own().any(|(_, it)| it.is_returning() && view.may_settle(it));
        let idle = own().filter(|(id, it)| !it.is_up() && view.slots_of(*id).len() == 0);
        self.idle = idle.map(|it| it.1.name.as_str().into()).collect();
        let down = view.members().filter(|it| !it.1.is_up()).take(MOST_DOWN);
        self.down = down.map(|it| it.1.name.as_str().into()).collect();
        self.members = Some(view.roster_len());
    }

    /// Whether no process of a trial is left there.
    pub(crate) fn is_back(&self, finished: u64, attempt: u64) -> bool {
        // A host that has yet to hear of the order may be about to take the trial, and a process that
        // is stopping can still run away.
        self.runs <= finished.max(self.base)
            && !self.is_mixed
            && !self.is_replacing
            && self.attempt == attempt
    }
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
    /// The finished release in whose place its operator has put another build, and that build.
    pub stand_in: Option<(u64, String)>,
}

impl Host {
    /// Whether it has been silent for a while.
    pub fn is_away(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.seen_ms) > AWAY_MS
    }

    /// Whether its peers have all stopped, if these are `down`.
    pub(crate) fn is_down(&self, down: &[String]) -> bool {
        self.report.peers.iter().all(|it| down.contains(it) || self.report.idle.contains(it))
    }

    pub(crate) fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.seen_ms) <= FRESH_MS
    }
}
