//! `selvedge takedown`.

use crate::Program;
use crate::cli::Fabric;
use anyhow::Result;
use selvedge_types::Hash;
use selvedge_types::file::TakedownMode;
use serde_json::json;
use std::process::ExitCode;

/// Refuse a file or a chunk for good, whatever its pins
#[derive(clap::Args)]
pub struct Args {
    /// The hash that `put` printed
    hash: Hash,
    /// Ban the file and record its parts, which stay for the other files that have them
    // None of the three modes is a default, since only the operator knows whether the bytes or
    // other files matter more. The gain is not measured. See
    // journal/decisions/disks/takedown-spares-shared-parts.md.
    #[arg(long, group = "mode")]
    name_only: bool,
    /// Erase and ban the file's parts, also after --name-only. It breaks every file that shares one
    #[arg(long, group = "mode")]
    erase_parts: bool,
    /// Erase and ban this one chunk, and record nothing of a file that it lists
    #[arg(long, group = "mode")]
    chunk: bool,
    /// Confirm that this can't be undone
    // Lets the takedown go ahead. Off, so that nobody erases data by a slip. Turn it on once you
    // have checked the hash. The gain is not measured. See journal/decisions/disks/deletion.md.
    #[arg(long, required = true)]
    for_good: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(args: Args, _: &Program) -> Result<ExitCode> {
    let Args { hash, name_only, erase_parts, chunk, fabric, .. } = args;
    let mode = name_only.then_some(TakedownMode::NameOnly);
    let mode = mode.or(erase_parts.then_some(TakedownMode::EraseParts));
    fabric.run(async |session| {
        let chunks = match chunk {
            true => session.client.take_down(hash).await.map(|()| 1)?,
            false => session.client.take_down_file(hash, mode).await?,
        };
        let report = json!({ "hash": hash, "chunks": chunks });
        session.print_closed(report, || format!("chunks taken down: {chunks}"))
    })
}
