//! `selvedge read-back`.

use super::load::ReachArgs;
use crate::Program;
use std::io::{Write, stdout};
use std::{path::PathBuf, process::ExitCode};

/// Try again, from any host, to read what `load` could not read back, and update its records
///
/// Do it before the fabric takes another load. It exits with 1 if something is still unread.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    reach: ReachArgs,
    /// The files that `load` wrote
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    records: Vec<PathBuf>,
}

pub fn run(args: Args, _: &Program) -> anyhow::Result<ExitCode> {
    let unread = selvedge_local::read_back(args.reach.read()?, &args.records)?;
    writeln!(stdout(), "{unread} chunks and lists are unread")?;
    Ok(if unread == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
