//! `selvedge vacate`: voids the data folders that a move leaves behind.

use crate::Program;
use anyhow::Result;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Mark the data folders of stopped peers before you move them, so that only one copy can run.
///
/// Use it if their addresses or DNS names move too, or if `take-over` is to follow.
/// No peer starts on a folder that has the file VACATED. Delete that from the new copy alone.
#[derive(clap::Args)]
pub struct Args {
    /// A data folder, or a folder above some, such as that of `host` or `up`.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Args { dir }: Args, _: &Program) -> Result<ExitCode> {
    for folder in selvedge_live::mark_vacated(&dir)? {
        writeln!(std::io::stdout(), "Marked {} as vacated.", folder.display())?;
    }
    writeln!(std::io::stdout(), "Copy each, and delete the file VACATED from the copy alone.")?;
    Ok(ExitCode::SUCCESS)
}
