//! Requests a second, and per core-second, on a few peers that share some cores.

mod case;
mod closed_loop;
mod failover;
mod frontend;
mod rig;
mod workload;

pub use case::Case;
pub use closed_loop::Rate;
pub use failover::Resumption;
pub use rig::Cores;

use anyhow::{Context, Result};
use case::Job;
use rig::Rig;
use selvedge_types::{Duration, SmolStr};
use serde::Serialize;
use std::path::PathBuf;

/// How every case is run.
#[derive(Clone, Debug)]
pub struct BenchOptions {
    /// How many peers share the server's cores.
    pub peers: usize,
    /// Where the peers run, and where the load does.
    pub cores: Cores,
    /// How long a run is measured for, after its warm-up.
    pub duration: Duration,
    /// How many requests are kept in flight, if not the case's own number.
    pub in_flight: Option<usize>,
    /// The program that the peers run, if not this one.
    pub program: Option<PathBuf>,
    /// The kinds of role that it has.
    pub kinds: Vec<SmolStr>,
}

/// The result of one run of one case.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Figures {
    Rate(Rate),
    Resumption(Resumption),
}

/// Runs `case` once on a new fabric. A wrong answer or a failed request is an error.
pub fn bench(case: &Case, options: &BenchOptions) -> Result<Figures> {
    let run = || {
        let mut rig = Rig::start(options, case.job.roles())?;
        match case.job {
            Job::Failover => failover::measure(&mut rig, case.via).map(Figures::Resumption),
            Job::Steady(kind) => {
                closed_loop::measure(&rig, kind, case.via, options).map(Figures::Rate)
            }
        }
    };
    run().with_context(|| format!("{} failed", case.name))
}
