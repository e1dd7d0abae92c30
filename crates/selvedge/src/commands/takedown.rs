//! `selvedge takedown`.

use crate::Program;
use crate::cli::Fabric;
use anyhow::Result;
use selvedge_types::Hash;
use serde_json::json;
use std::process::ExitCode;

/// Erase a file whatever its pins, and refuse its chunks for good
#[derive(clap::Args)]
pub struct Args {
    /// The hash that `put` printed
    hash: Hash,
    /// Take down this one chunk, and not the file that it lists
    // Spares the chunks that the list names. Off, since the file's bytes would then stay. Turn it
    // on if other files need them. The gain is not measured. See
    // journal/takedown-of-a-file-missed-parts.md.
    #[arg(long)]
    chunk: bool,
    /// Confirm that this can't be undone, and breaks every file that shares a chunk
    // Lets the takedown go ahead. Off, so that nobody erases data by a slip. Turn it on once you
    // have checked the hash. The gain is not measured. See journal/deletion.md.
    #[arg(long, required = true)]
    for_good: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { hash, chunk, fabric, .. }: Args, _: &Program) -> Result<ExitCode> {
    fabric.run(async |session| {
        let chunks = match chunk {
            true => session.client.take_down(hash).await.map(|()| 1)?,
            false => session.client.take_down_file(hash).await?,
        };
        session
            .output
            .print(&json!({ "chunks": chunks }), || format!("chunks taken down: {chunks}"))
    })
}
