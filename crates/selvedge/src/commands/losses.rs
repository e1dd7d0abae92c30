//! `selvedge lost-chunks` and `accept-loss`.

use crate::cli::Fabric;
use anyhow::{Result, ensure};
use selvedge_types::Hash;
use selvedge_types::operation::{Operation, Order};
use serde_json::json;
use std::process::ExitCode;

pub(super) mod lost_chunks {
    use super::*;

    /// List the chunks of which no holder has a good copy
    #[derive(clap::Args)]
    pub struct Args {
        #[command(flatten)]
        fabric: Fabric,
    }

    pub fn run(Args { fabric }: Args, _: &crate::Program) -> Result<ExitCode> {
        fabric.run(async |session| {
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
