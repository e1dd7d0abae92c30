//! `selvedge faults`.

use super::scenario_file;
use crate::Program;
use serde_json::json;
use std::{io::Write, path::PathBuf, process::ExitCode};

/// List the faults that `report` expects of a scenario, for you to make on the hosts
///
/// Each line is a JSON object: `at_s`, counted from the start of the load, and an `action`.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// The seed of the load
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args, _: &Program) -> anyhow::Result<ExitCode> {
    let scenario = scenario_file::read(&args.scenario)?;
    let mut out = std::io::stdout().lock();
    for (at, action) in selvedge_local::planned_faults(&scenario, args.seed)? {
        writeln!(out, "{}", json!({ "at_s": at.as_secs_f64(), "action": action }))?;
    }
    Ok(ExitCode::SUCCESS)
}
