//! `selvedge peers`.

use crate::Program;
use crate::cli::{Fabric, output};
use anyhow::{Result, ensure};
use selvedge_view::Description;
use serde_json::json;
use std::process::ExitCode;

/// List the peers, and why any of them is down
#[derive(clap::Args)]
pub struct Args {
    /// Only this site's peers
    #[arg(long)]
    site: Option<String>,
    /// Only those that are down
    #[arg(long)]
    down: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { site, down, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.run(async |session| {
        let view = session.view();
        if let Some(site) = &site {
            ensure!(view.find_site(site).is_some(), "the fabric has no site named {site:?}");
        }
        let mut peers: Vec<_> = view.describe_all().filter(|peer| !(down && peer.up)).collect();
        peers.retain(|peer| site.as_ref().is_none_or(|site| *site == peer.site));
        session.output.print(&json!({ "view": view.version(), "peers": peers }), || table(&peers))
    })
}

fn table(peers: &[Description]) -> String {
    let header = ["PEER", "SITE", "ADDRESS", "STATE", "SINCE VIEW", "SLOTS", "NOTES"];
    let rows = peers.iter().map(|peer| {
        [
            peer.id.to_string(),
            peer.site.to_string(),
            peer.address.to_string(),
            peer.state.into(),
            peer.since_view.to_string(),
            peer.slots.to_string(),
            peer.notes.join("; "),
        ]
    });
    output::table(&header, rows)
}
