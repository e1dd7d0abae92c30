//! `selvedge report`.

use super::scenario_file;
use crate::Program;
use selvedge_local::MergeOptions;
use selvedge_scenario::{Report, WorkloadFigures};
use std::{path::PathBuf, process::ExitCode, time::Duration};

/// Merge the records that `load` wrote with the peers' events, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// The load's scenario file, with the faults as they were in fact made
    scenario: PathBuf,
    /// The files that `load` wrote
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    records: Vec<PathBuf>,
    /// Each peer's --record file, with peer-N as its name or its folder's
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    events: Vec<PathBuf>,
    /// The most by which the clock of a peer's host, or any that `load` could not measure, was off
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "0s")]
    clock_error: Duration,
    /// The most by which two hosts' clocks drifted apart during the load
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "5ms")]
    clock_drift: Duration,
    /// Write the slowest 2% of each kind of request to this file, as CSV
    #[arg(long, value_name = "FILE")]
    slowest: Option<PathBuf>,
    /// Write when each client ended each stage, and how its requests went, to this file, as CSV
    #[arg(long, value_name = "FILE")]
    clients: Option<PathBuf>,
    /// The most by which a fault came into force later than the scenario says
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "0s")]
    fault_lag: Duration,
    /// Print the report as one JSON object
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args, program: &Program) -> anyhow::Result<ExitCode> {
    let options = MergeOptions {
        scenario: scenario_file::read(&args.scenario)?,
        records: args.records,
        events: args.events,
        clock_error: args.clock_error,
        clock_drift: args.clock_drift,
        slowest: args.slowest,
        clients: args.clients,
        fault_lag: args.fault_lag,
    };
    // A workload's records can't cross hosts, so `load` runs none, and the report must say so.
    let count = program.simulator().scripts().len() as u64;
    let workloads = (count > 0).then(|| WorkloadFigures { count, ..Default::default() });
    scenario_file::print(&Report { workloads, ..selvedge_local::merge(&options)? }, args.json)
}
