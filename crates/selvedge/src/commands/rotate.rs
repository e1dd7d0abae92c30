//! `selvedge rotate`: replaces a fabric's key and tokens.

use crate::Program;
use anyhow::Result;
use selvedge_live::Authority;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

/// Replace the fabric's key and tokens, in two rolling restarts.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made.
    #[arg(long)]
    dir: PathBuf,
    /// Ends a rotation, once every peer and every client has its new credentials.
    // Shuts the old credentials out. Off, since that includes whoever still uses them. Turn it on
    // once nobody does. The gain is not measured. See journal/decisions/views/rotating-credentials.md.
    #[arg(long)]
    finish: bool,
}

pub fn run(Args { dir, finish }: Args, _: &Program) -> Result<ExitCode> {
    let mut authority = Authority::load_from(&dir)?;
    let changed = if finish { authority.finish_rotation() } else { authority.begin_rotation() };
    // A repeat writes everything again, since the first try may have been cut short.
    authority.save_in(&dir)?;
    changed?;
    writeln!(
        stdout(),
        "For each host in turn: run `issue`, copy its credentials there, and restart it. \
         A fabric of `up` needs only the restart."
    )?;
    if finish {
        writeln!(stdout(), "Each peer then refuses the old tokens and certificates.")?;
    } else {
        writeln!(
            stdout(),
            "Until that is done, clients need the old files, now in {}/.",
            Authority::RETIRING
        )?;
        writeln!(
            stdout(),
            "Then hand out the new read.toml, write.toml and admin.toml, and use --finish."
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
