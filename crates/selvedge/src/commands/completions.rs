//! `selvedge completions`.

use crate::Program;
use clap::CommandFactory;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

/// Print a shell's completion script
#[derive(clap::Args)]
pub struct Args {
    /// The shell
    shell: clap_complete::Shell,
}

pub fn run(args: Args, _: &Program) -> anyhow::Result<ExitCode> {
    // A user's own program has its own name.
    let invoked = std::env::args_os().next().unwrap_or_default();
    let name = Path::new(&invoked).file_name().unwrap_or("selvedge".as_ref()).to_string_lossy();
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut super::Cli::command(), name, &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
