//! `selvedge lost-chunks` and `accept-loss`.

use crate::cli::Fabric;
use anyhow::{Context, Result, ensure};
use selvedge_client::Client;
use selvedge_peer::bodies_in;
use selvedge_types::operation::{Operation, Order};
use selvedge_types::{Hash, PinId, Pins};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Gives how many of the listed chunks it has stored, and how many the folder lacks. A file that
/// can't be read is an error, once the others have been searched.
async fn recover(client: &Client, folder: &Path) -> Result<(usize, usize)> {
    let view = client.current_view().await?;
    let pin_of = |pins: &Pins| pins.listed().first().copied().unwrap_or(PinId::PERMANENT);
    let mut left =
        BTreeMap::from_iter(view.lost_chunks().map(|(name, it)| (*name, pin_of(&it.pins))));
    let files = std::fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let mut files = files.with_context(|| format!("can't read {}", folder.display()))?;
    files.retain(|file| file.path().extension().is_some_and(|it| it == "seg"));
    ensure!(
        !files.is_empty(),
        "{} has no segment files; name a peer's own data folder",
        folder.display()
    );
    let mut unread = Vec::new();
    for file in files {
        let bytes = tokio::fs::read(file.path()).await.unwrap_or_else(|error| {
            unread.push(format!("{}: {error}", file.path().display()));
            Vec::new()
        });
        let name = file.file_name();
        for (hash, body) in bodies_in(&name.to_string_lossy(), &bytes, |it| left.contains_key(it)) {
            if let Some(pin) = left.remove(&hash) {
                client.put_pinned(pin, body.to_vec().into()).await?;
            }
        }
    }
    ensure!(left.is_empty() || unread.is_empty(), "can't read {}", unread.join("; "));
    Ok((view.lost_chunks().len() - left.len(), left.len()))
}

pub(super) mod lost_chunks {
    use super::*;

    /// List the chunks of which no holder has a good copy
    #[derive(clap::Args)]
    pub struct Args {
        /// Store them again from a data folder that is no longer in use, such as a removed peer's
        #[arg(long, value_name = "DIR")]
        recover_from: Option<PathBuf>,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { recover_from, fabric }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
            if let Some(folder) = &recover_from {
                let (recovered, left) = recover(&session.client, folder).await?;
                let report = json!({ "recovered": recovered, "left": left });
                return session.output.print(&report, || {
                    format!("lost chunks stored again: {recovered}; not found: {left}")
                });
            }
            let report = session.client.current_view().await?.report_losses();
            session.output.print(&report, || {
                let mut lines: Vec<_> = report.chunks.iter().map(Hash::to_string).collect();
                match report.slots_with_more.len() {
                    0 if lines.is_empty() => lines.push("no chunk is lost".into()),
                    0 => {}
                    slots if lines.is_empty() => {
                        lines.push(format!("{slots} slots have lost chunks that nobody can name"))
                    }
                    slots => lines.push(format!("and more, in {slots} slots")),
                }
                lines.join("\n")
            })
        })
    }
}

pub(super) mod accept_loss {
    use super::*;

    /// Forget a chunk that has no good copy, so that it reads as absent and leaves the health
    #[derive(clap::Args)]
    #[group(skip)]
    pub struct Args {
        /// The chunk's hash, as `lost-chunks` lists it
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        hash: Option<Hash>,
        /// Forget all that `lost-chunks` lists now
        // Ends a large loss in one order. Off, so that nobody forgets a loss by a slip. Turn it on
        // once all that can be stored again has been. See journal/lost-chunks.md.
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { hash, fabric, .. }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
            let view = session.client.current_view().await?;
            if let Some(hash) = hash {
                let is_lost = view.lost_chunk(&hash).is_some();
                ensure!(
                    is_lost,
                    "chunk {hash} is not listed as lost; `lost-chunks` shows those that are"
                );
            }
            let order = Order::AcceptLoss { chunk: hash, seen: view.version() };
            session.client.execute(Operation::Order(order)).await?;
            let chunks = if hash.is_some() { 1 } else { view.lost_chunks().len() };
            let report = json!({ "accepted": chunks });
            session.output.print(&report, || format!("lost chunks forgotten: {chunks}"))
        })
    }
}
