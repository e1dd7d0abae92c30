//! `selvedge restore`: marks data folders as put back from a backup.

use crate::Program;
use anyhow::Result;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Mark the data folders of an unpacked backup, on every host before any of them starts.
///
/// The fabric then skips the generations, effect numbers and pins that it may have used since the
/// backup, and refills a host whose archive is lost.
#[derive(clap::Args)]
pub struct Args {
    /// A data folder, or a folder above some, such as that of `host` or `up`.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Args { dir }: Args, _: &Program) -> Result<ExitCode> {
    for folder in selvedge_live::mark_restored(&dir)? {
        writeln!(std::io::stdout(), "Marked {} as restored.", folder.display())?;
    }
    Ok(ExitCode::SUCCESS)
}
