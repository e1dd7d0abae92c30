//! `selvedge replay`.

pub(super) mod peers;
mod role;

use crate::Program;
use crate::cli::Output;
use anyhow::{Context, Result, anyhow, ensure};
use selvedge_capture::Capture;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Run a role's captured turns or recorded peers again, and check that they do the same
///
/// It runs this program's own code on one thread, needs no fabric, and causes no effect. It stops at
/// the first turn or step that differs, and then exits with 1.
#[derive(clap::Args)]
pub struct Args {
    /// A file from `role capture`, a folder of recordings, or one of them
    file: PathBuf,
    /// Stop after this turn, and show the state there
    #[arg(long, value_name = "N", help_heading = "A capture")]
    turn: Option<u64>,
    /// List at most so many of each thing in the state
    #[arg(long, default_value_t = 20, help_heading = "A capture")]
    limit: u32,
    /// Also write a trace to this new file, for `trace`
    #[arg(long, value_name = "FILE", help_heading = "Recordings")]
    trace: Option<PathBuf>,
    /// Print one JSON object
    // Gains output that scripts can parse. Off, since people read text. Turn it on in scripts. The
    // gain is not measured, and has no journal entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args, program: &Program) -> Result<ExitCode> {
    let is_same = replay(&args, program, Output { json: args.json });
    is_same
        .map(super::sim::verdict)
        .with_context(|| format!("can't replay {}", args.file.display()))
}

fn replay(args: &Args, program: &Program, output: Output) -> Result<bool> {
    if let Some(files) = peers::recordings(&args.file)? {
        ensure!(args.turn.is_none(), "--turn is only for a role's capture");
        return peers::replay(&files, args.trace.as_deref(), program, output);
    }
    ensure!(begins(&args.file, Capture::FORMAT)?, "it is neither a capture nor a recording");
    ensure!(args.trace.is_none(), "--trace is only for peers' recordings");
    let capture = Capture::decode(&std::fs::read(&args.file)?).map_err(|why| anyhow!(why))?;
    role::replay(&capture, args, program, output)
}

fn begins(file: &Path, format: &str) -> Result<bool> {
    let mut start = Vec::new();
    std::fs::File::open(file)?.take(format.len() as u64).read_to_end(&mut start)?;
    Ok(start == format.as_bytes())
}
