//! `selvedge load-worker`.

use crate::Program;
use std::process::ExitCode;

/// Carry load for the `run` that started this process
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {}

pub fn run(_: Args, _: &Program) -> anyhow::Result<ExitCode> {
    selvedge_local::work()?;
    Ok(ExitCode::SUCCESS)
}
