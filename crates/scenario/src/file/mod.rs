//! The scenario file.

mod limits;
mod network;
mod values;

pub(crate) use limits::MOST_SITES;
pub use network::{Network, Profile, SiteNetwork};
pub use values::{Amount, Capacity, Rate, Share, Size, Span, Who};

use selvedge_types::Duration;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use values::Text;

/// Why a scenario can't be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// It is not TOML, or a key or a value is not understood.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range, or does not fit another.
    #[error("`{key}` {cause}")]
    Invalid {
        /// The key's path.
        key: String,
        /// What is wrong with it.
        cause: String,
    },
}

/// A fabric, its load and its faults.
#[serde_with::serde_as]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Shown in the report.
    pub name: String,
    /// How long the load lasts.
    #[serde_as(as = "Text")]
    pub duration: Duration,
    /// The peers.
    pub fabric: Fabric,
    /// The internet between the sites. Without it, they are only delayed.
    pub network: Option<Network>,
    /// What clients ask.
    pub load: Option<Load>,
    /// Changes to the load.
    #[serde(default, rename = "phase", skip_serializing_if = "Vec::is_empty")]
    pub phases: Vec<Phase>,
    /// What goes wrong.
    #[serde(default, rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// Limits that the run must keep, beyond the promises.
    pub expect: Option<Expect>,
    /// The simulator's own settings, which it checks. A live run ignores them.
    pub sim: Option<toml::Table>,
}

/// The `[fabric]` table.
#[serde_with::serde_as]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fabric {
    /// Founding peers.
    pub peers: usize,
    /// Sites.
    pub sites: usize,
    /// The peers at site 0. The rest are spread evenly.
    pub largest_site: Option<usize>,
    /// The peers at sites 1, 2 and so on, which then take no part in that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub next_sites: Vec<usize>,
    /// How many sites each region has, in order. Any that are left are in none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<usize>,
    /// Declares `list/0` up to `list/(roles - 1)`.
    pub roles: u32,
    /// Each pair of sites draws its round trip from this range.
    pub wan_rtt: Option<Span>,
    /// How long a peer, or a whole site, may be down before it is replaced.
    #[serde_as(as = "Option<Text>")]
    pub grace: Option<Duration>,
    /// Units of placement.
    pub slots: Option<u32>,
    /// The peers take these sizes in turn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sizes: Vec<Capacity>,
}

impl Fabric {
    /// The region of site number `site`, if it has one.
    pub fn region_of(&self, site: usize) -> Option<usize> {
        let mut end = 0;
        self.regions.iter().position(|sites| {
            end += sites;
            site < end
        })
    }

    /// The size in bytes of peer number `peer`, if the peers have sizes.
    pub fn size_of(&self, peer: usize) -> Option<u64> {
        Some(self.sizes[peer.checked_rem(self.sizes.len())?].0)
    }
}

/// "4KiB" and "4096B" are one key, and the second must not silently replace the first.
type Weights = serde_with::MapPreventDuplicates<serde_with::Same, serde_with::Same>;

/// The `[load]` table.
#[serde_with::serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Load {
    /// Requests a second, from all sites together.
    pub rate: f64,
    /// Chunks stored before the load begins.
    pub preload_chunks: u32,
    /// The weight of each kind of request.
    pub mix: Mix,
    /// The weight of each size of chunk.
    #[serde_as(as = "Weights")]
    pub chunk_sizes: BTreeMap<Size, f64>,
    /// The Zipf exponent of chunk reads.
    pub chunk_skew: f64,
    /// The Zipf exponent of role requests.
    pub role_skew: f64,
    /// The share of chunk reads aimed at chunks acknowledged in the last second.
    pub read_recent: f64,
    /// In `run`, the share of requests that go through the gateways of the client's own site.
    pub http: Share,
    /// The memory in which each client keeps chunks. It has none unless this is given, since one client
    /// stands for all the callers of its site, who share no memory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_cache: Option<Size>,
}

impl Default for Load {
    fn default() -> Load {
        Load {
            rate: 100.0,
            preload_chunks: 0,
            mix: Mix { chunk_get: 70.0, chunk_put: 5.0, role_read: 20.0, role_write: 5.0 },
            chunk_sizes: [(Size(4096), 1.0)].into(),
            chunk_skew: 0.0,
            role_skew: 0.0,
            read_recent: 0.0,
            http: Share(0),
            client_cache: None,
        }
    }
}

/// The weight of each kind of request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
#[allow(missing_docs)]
pub struct Mix {
    pub chunk_get: f64,
    pub chunk_put: f64,
    pub role_read: f64,
    pub role_write: f64,
}

impl Mix {
    /// In the order of [`crate::Kind::ALL`].
    pub fn weights(&self) -> [f64; 4] {
        [self.chunk_get, self.chunk_put, self.role_read, self.role_write]
    }
}

/// A `[[phase]]`: the keys of [`Load`] that change from `at` on.
#[serde_with::serde_as]
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Phase {
    #[serde_as(as = "Text")]
    pub at: Duration,
    pub rate: Option<f64>,
    pub mix: Option<Mix>,
    #[serde_as(as = "Option<Weights>")]
    pub chunk_sizes: Option<BTreeMap<Size, f64>>,
    pub chunk_skew: Option<f64>,
    pub role_skew: Option<f64>,
    pub read_recent: Option<f64>,
    /// Other keys become the popular ones.
    // Tests caches that have gone cold. Off, so that a phase changes only what it names. Turn it on
    // to model a new release. The gain is not measured, and has no journal entry.
    #[serde(default, skip_serializing_if = "is_false")]
    pub reshuffle: bool,
}

impl Phase {
    /// `load` with this phase's changes.
    pub fn applied_to(&self, load: &Load) -> Load {
        Load {
            rate: self.rate.unwrap_or(load.rate),
            preload_chunks: load.preload_chunks,
            client_cache: load.client_cache,
            mix: self.mix.unwrap_or(load.mix),
            chunk_sizes: self.chunk_sizes.as_ref().unwrap_or(&load.chunk_sizes).clone(),
            chunk_skew: self.chunk_skew.unwrap_or(load.chunk_skew),
            role_skew: self.role_skew.unwrap_or(load.role_skew),
            read_recent: self.read_recent.unwrap_or(load.read_recent),
            http: load.http,
        }
    }
}

/// A `[[fault]]`.
#[serde_with::serde_as]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it first fires, from the start of the load.
    #[serde_as(as = "Text")]
    pub at: Duration,
    /// What happens.
    pub kind: FaultKind,
    /// To whom.
    pub who: Who,
    /// For how long. Without it the fault is permanent.
    pub lasts: Option<Span>,
    /// It repeats this often, with a fresh draw.
    #[serde_as(as = "Option<Text>")]
    pub every: Option<Duration>,
    /// It does not fire after this.
    #[serde_as(as = "Option<Text>")]
    pub until: Option<Duration>,
    /// How much, for the kinds that need it.
    pub amount: Option<Amount>,
    /// A partition loses only what `who` sends.
    // Tests peers that hear but are not heard. Off, since most cuts go both ways. Turn it on to
    // model a firewall. The gain is not measured, and has no journal entry.
    #[serde(default, skip_serializing_if = "is_false")]
    pub one_way: bool,
    /// A partition cuts `who` from these alone, and not from all the rest.
    pub from: Option<Who>,
    /// Each firing waits until some peer reaches this coverage mark. Only in the simulator.
    pub on_mark: Option<String>,
}

impl Fault {
    /// A permanent fault that fires once.
    pub fn new(at: Duration, kind: FaultKind, who: Who) -> Fault {
        let (lasts, every, until, amount, from) = (None, None, None, None, None);
        Fault { at, kind, who, lasts, every, until, amount, one_way: false, from, on_mark: None }
    }

    /// The times at which it fires, in a load that lasts `duration`.
    pub fn firings(&self, duration: Duration) -> impl Iterator<Item = Duration> + '_ {
        std::iter::successors(Some(self.at), move |at| {
            let next = at.checked_add(self.every?)?;
            (next < duration && self.until.is_none_or(|until| next <= until)).then_some(next)
        })
    }
}

/// What a fault does. `docs/scenarios.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultKind {
    Kill,
    PowerLoss,
    Stop,
    Pause,
    Suspend,
    Freeze,
    Partition,
    Lossy,
    SlowDisk,
    FullDisk,
    SmallDisk,
    DeadDisk,
    FailingSync,
    FailingReads,
    LoseFiles,
    Wipe,
    OldDisk,
    Corrupt,
    ClockJump,
    NewAddress,
    Join,
    Leave,
    DeclareLost,
    Drain,
    Remove,
    Revoke,
    NameRegions,
}

/// The `[expect]` table: the most that the report may show under each key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Expect {
    /// Failed requests of all kinds, without the stranded.
    pub failed: Option<u64>,
    pub acknowledged_lost: Option<u64>,
    pub longest_role_gap_ms: Option<u64>,
    pub longest_unforced_gap_ms: Option<u64>,
    pub generation_changes: Option<u64>,
    pub most_generation_changes: Option<u64>,
    pub slots_moved: Option<u64>,
    pub view_convergence_ms: Option<u64>,
    pub three_holders_ms: Option<u64>,
    pub slowdown_percent: Option<u64>,
    pub role_read_p99_ms: Option<u64>,
    pub role_write_p99_ms: Option<u64>,
    pub other_roles_p99_ms: Option<u64>,
    pub chunk_get_p99_ms: Option<u64>,
    pub chunk_put_p99_ms: Option<u64>,
    pub running_marked_down: Option<u64>,
}

fn is_false(flag: &bool) -> bool {
    !flag
}

impl Scenario {
    /// Reads and checks a scenario file's text.
    pub fn parse(text: &str) -> Result<Scenario, ScenarioError> {
        let scenario: Scenario = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// The text of a file that parses to this scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario has only values that TOML can hold")
    }

    /// The load from the start and from each phase on, with whether its keys are reshuffled.
    pub fn loads(&self) -> Vec<(Duration, Load, bool)> {
        let first = self.load.clone().unwrap_or(Load { rate: 0.0, ..Load::default() });
        let mut phases: Vec<_> = self.phases.iter().collect();
        phases.sort_by_key(|phase| phase.at);
        let mut loads = vec![(Duration::ZERO, first, false)];
        for phase in phases {
            loads.push((phase.at, phase.applied_to(&loads[loads.len() - 1].1), phase.reshuffle));
        }
        loads
    }

    /// See [`Load::client_cache`].
    pub fn client_cache_bytes(&self) -> u64 {
        self.load.as_ref().and_then(|load| load.client_cache).map_or(0, |size| size.0.into())
    }

    /// The sum over the load's phases of `per_request` times the requests in that phase.
    pub fn total(&self, per_request: impl Fn(&Load) -> f64) -> f64 {
        let loads = self.loads();
        let ends = loads.iter().skip(1).map(|(at, ..)| *at).chain([self.duration]);
        let phase = |((at, load, _), end): (&(Duration, Load, bool), Duration)| {
            load.rate * end.saturating_sub(*at).as_secs_f64() * per_request(load)
        };
        loads.iter().zip(ends).map(phase).sum()
    }

    /// The founders and everyone who joins.
    pub fn most_peers(&self) -> usize {
        let joiners = |fault: &Fault| match (fault.kind, fault.who) {
            (FaultKind::Join, Who::Peers(count)) => {
                count.saturating_mul(fault.firings(self.duration).count())
            }
            _ => 0,
        };
        self.faults.iter().map(joiners).fold(self.fabric.peers, usize::saturating_add)
    }
}

impl Load {
    /// The mean size of a chunk, in bytes.
    pub fn mean_chunk_bytes(&self) -> f64 {
        let bytes = self.chunk_sizes.iter().map(|(size, weight)| f64::from(size.0) * weight);
        bytes.sum::<f64>() / self.chunk_sizes.values().sum::<f64>()
    }
}
