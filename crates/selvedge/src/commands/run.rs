//! `selvedge run`.

use super::scenario_file;
use crate::Program;
use selvedge_local::RunOptions;
use std::{path::PathBuf, process::ExitCode};

/// Put live peers on this machine through a scenario, and check every answer
///
/// The peers' data goes in the temporary folder, which TMPDIR can change. A scenario with a
/// `network` table needs iproute2, and either unprivileged user namespaces or root.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// Decides the round trips, the load and the faults' draws
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Print the report as one JSON object
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
    /// Run in this new folder, and leave the peers' logs and data there
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

pub fn run(
    Args { scenario, seed, json, keep }: Args,
    program: &Program,
) -> anyhow::Result<ExitCode> {
    let (scenario, kinds) = (scenario_file::read(&scenario)?, program.registry().kinds());
    let options = RunOptions { scenario, seed, keep, kinds };
    scenario_file::print(&selvedge_local::run(&options, program.simulator().scripts())?, json)
}
