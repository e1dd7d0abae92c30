//! Scenario files, their load and faults, and the checkers that judge a run.
//!
//! The simulator and the live runner share this crate, which has no IO and no clock. A run goes:
//!
//! 1. Found the fabric that the [`Topology`] describes, and wait until every role is owned.
//! 2. Drive each site's [`Errands::preload`].
//! 3. Drive each site's [`SiteLoad`], and carry out the [`Director`]'s actions, until all are done.
//! 4. Wait until the connected peers hold one view, for at most [`SETTLE`].
//! 5. Drive [`Errands::read_back`], and give the evidence to the report.
//!
//! Peers and sites are numbered from 0, and every time is on one clock: the simulator's, or the
//! hosts' wall clock.

mod check;
mod faults;
mod file;
mod internet;
mod load;
mod placement;
mod report;
mod topology;

pub use check::{Evidence, Excuse, HostClock, Promise, Seen, Sighting, Violation};
pub use faults::{Action, Cut, Director, Disk, Impairment, Place, Timeline};
pub use file::{
    Amount, Capacity, Expect, Fabric, Fault, FaultKind, Load, Mix, Network, Phase, Profile, Rate,
    Scenario, ScenarioError, Share, SiteNetwork, Size, Span, Who,
};
pub use internet::{DOWNLOAD_ROUND_TRIP, Duplex, Gateway, Internet, Line};
pub use load::{
    Bodies, End, Errands, Findings, Kind, Mark, Part, Reply, Request, SiteLoad, SiteRecord, Source,
    TIMEOUT, Value, Weighted, Workload, nominal_len,
};
pub use placement::{Placement, PlacementLog};
pub use report::{
    Cost, Goodput, Hosts, KindReport, Laggard, MostFailed, Outcomes, OverloadFigures, PhaseFigures,
    Report, Slowest, WorkloadFigures,
};
pub use topology::{Topology, peer_index, peer_name, role_id, role_index, site_name};

use selvedge_types::{Duration, Rng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How long after the last fault all connected peers must hold one view.
pub const SETTLE: Duration = Duration::from_secs(30);

/// The random stream of one purpose, so that no draw shifts any other.
fn stream(seed: u64, purpose: &str, index: u64) -> Rng {
    let purpose = xxh3_64_with_seed(purpose.as_bytes(), seed);
    Rng::new(xxh3_64_with_seed(&index.to_le_bytes(), purpose))
}
