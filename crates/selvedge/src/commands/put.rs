//! `selvedge put`.

use crate::Program;
use crate::cli::{Fabric, output};
use anyhow::{Context, Result, ensure};
use selvedge_types::PinId;
use serde_json::json;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;
use tokio::io::AsyncRead;

/// Store a file of any size, and print the hash that names it
#[derive(clap::Args)]
pub struct Args {
    /// The file, or - for standard input
    file: PathBuf,
    /// Keep it only until this pin is dropped, and not for good
    #[arg(long, value_name = "NAME|ID")]
    pin: Option<String>,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { file, pin, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.run(async |session| {
        let pin = match pin {
            Some(pin) => super::pin::resolve(session, &pin).await?,
            None => PinId::PERMANENT,
        };
        let cannot = || format!("can't read {}", file.display());
        let opened = open(&file).await.with_context(cannot)?;
        let before = stamp(opened.as_ref()).with_context(cannot)?;
        let source: Box<dyn AsyncRead + Unpin> = match &opened {
            Some(file) => Box::new(tokio::fs::File::from_std(file.try_clone()?)),
            None => Box::new(tokio::io::stdin()),
        };
        let bar = output::progress(before.map(|(size, _)| size));
        let stored = session.client.put_file_pinned(pin, source, |bytes| bar.inc(bytes)).await;
        bar.finish_and_clear();
        let stored = stored?;
        let after = stamp(opened.as_ref()).with_context(cannot)?;
        ensure!(after == before, "{}: it changed while it was read", cannot());
        let report = json!({ "hash": stored.hash, "bytes": stored.bytes });
        session.output.print(&report, || stored.hash.to_string())
    })
}

/// Gives none for standard input.
async fn open(path: &Path) -> Result<Option<File>> {
    if path == Path::new("-") {
        return Ok(None);
    }
    let file = tokio::fs::File::open(path).await?;
    ensure!(!file.metadata().await?.is_dir(), "it is a folder");
    Ok(Some(file.into_std().await))
}

/// The size of a regular file, and the time of its last write.
fn stamp(file: Option<&File>) -> Result<Option<(u64, SystemTime)>> {
    let found = file.map(File::metadata).transpose()?.filter(|it| it.is_file());
    found.map(|it| Ok((it.len(), it.modified()?))).transpose()
}
