//! Selvedge's deterministic simulator.
//!
//! It runs the real peers and clients on simulated links, disks, clocks and CPUs, under a
//! scenario's load and faults, and checks every promise from outside the protocols. One build,
//! scenario and seed always give one run.
//!
//! ```
//! use selvedge_sim::Simulator;
//!
//! let simulator = Simulator::new(selvedge_role::Registry::stock());
//! simulator.sweep(0..4)?.assert_ok();
//! # Ok::<(), selvedge_sim::Error>(())
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `world` | Machines, links, disks and the event queues |
//! | `users` | The scenario's load and a program's own [`Workload`] |
//! | `run` | The stages of a run, and its faults |
//! | `check` | The checks that need every frame, disk and event |
//! | `trace` | The canonical trace, the readable log, the timeline, and comparing two runs |
//! | `sweep` | Drawing scenarios from seeds, and shrinking those that fail |

mod check;
mod run;
mod settings;
mod simulator;
mod sweep;
mod trace;
mod users;
mod world;

pub use check::Balance;
pub use run::{Options, Run};
pub use selvedge_scenario::{Excuse, Report, Scenario, Violation};
pub use settings::{HostSettings, Settings, Shipment};
pub use simulator::Simulator;
pub use sweep::{Failure, MARKS, Sweep, catch, draw, shrink, sweep};
pub use trace::{Detail, Filter, Header, build, timeline, with_role_log};
#[doc(hidden)]
pub use users::{Script, Stage, Task};
pub use users::{User, Verdict, Workload};

/// Why a simulation could not be run. A broken promise is no error: the report has it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The scenario is not valid.
    #[error(transparent)]
    Scenario(#[from] selvedge_scenario::ScenarioError),
    /// Its `[sim]` table is not.
    #[error("in the scenario's [sim] table: {0}")]
    Settings(String),
    /// Its fabric can't be founded.
    #[error("the fabric can't be founded: {0}")]
    Founding(#[from] selvedge_view::FoundingError),
    /// A file is not a trace.
    #[error("this is not a trace that this build can read: {0}")]
    Trace(String),
    /// A planted bug was asked of a build that has none.
    #[error("this build has no planted bugs; build it with `--features planted`")]
    NotPlanted,
    /// There is no planted bug of that name.
    #[error("there is no planted bug called {0:?}; there are: {all}", all = all_planted().join(", "))]
    NoSuchBug(String),
    /// Threads could not be started.
    #[error("could not start threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    /// A trace or a log could not be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// The names of the planted bugs, in a build that has them.
pub fn planted() -> Result<Vec<&'static str>, Error> {
    cfg!(feature = "planted").then(all_planted).ok_or(Error::NotPlanted)
}

fn all_planted() -> Vec<&'static str> {
    [&selvedge_peer::planted(), selvedge_dataset::PLANTED].concat()
}
