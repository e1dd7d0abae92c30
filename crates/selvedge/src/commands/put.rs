//! `selvedge put`.

use crate::Program;
use crate::cli::{Fabric, output};
use anyhow::{Context, Result, ensure};
use selvedge_types::PinId;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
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
        let (source, size) =
            open(&file).await.with_context(|| format!("can't read {}", file.display()))?;
        let bar = output::progress(size);
        let stored = session.client.put_file_pinned(pin, source, |bytes| bar.inc(bytes)).await;
        bar.finish_and_clear();
        let stored = stored?;
        let report = json!({ "hash": stored.hash, "bytes": stored.bytes });
        session.output.print(&report, || stored.hash.to_string())
    })
}

async fn open(path: &Path) -> Result<(Box<dyn AsyncRead + Unpin>, Option<u64>)> {
    if path == Path::new("-") {
        return Ok((Box::new(tokio::io::stdin()), None));
    }
    let file = tokio::fs::File::open(path).await?;
    let metadata = file.metadata().await?;
    ensure!(!metadata.is_dir(), "it is a folder");
    Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
}
