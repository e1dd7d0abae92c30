//! `selvedge peers`.

use crate::Program;
use crate::cli::{Fabric, Session, output};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use selvedge_types::operation::Topic;
use selvedge_view::{Description, View};
use serde::Serialize;
use serde_json::{Value, json};
use std::process::ExitCode;

/// Peers are asked about themselves if no more than this many are listed, and so many at a time.
const ASKED: usize = 128;

/// List the peers, their builds and disks, and why any of them is down
#[derive(clap::Args)]
pub struct Args {
    /// Only this site's peers
    #[arg(long)]
    site: Option<String>,
    /// Only those that are down
    // Gains a short list. Off, since it hides the rest. Turn it on to find the dead in a large
    // fabric. The gain is not measured, and has no journal entry.
    #[arg(long)]
    down: bool,
    /// Ask each peer for its build and disk even if over 128 are listed
    // Gains every build and disk. Off, since it costs a request to each peer. Turn it on to follow
    // an upgrade of a large fabric. The gain is not measured, and has no journal entry.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    peer: Description,
    /// These are null unless the peer was asked, and answered.
    build: Value,
    disk: Value,
    behind_nat: Value,
    relays: Value,
}

pub fn run(Args { site, down, all, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.survey(async |session| {
        let view = session.look_up(|view| {
            if let Some(site) = &site {
                ensure!(view.find_site(site).is_some(), "the fabric has no site named {site:?}");
            }
            Ok(view.clone())
        });
        let view = view.await?;
        let mut peers: Vec<_> = view.describe_all().filter(|peer| !(down && peer.up)).collect();
        peers.retain(|peer| {
            site.as_ref().is_none_or(|it| view.find_site(it) == view.find_site(&peer.site))
        });
        let may_ask = all || peers.len() <= ASKED;
        let rows = stream::iter(peers).map(|peer| ask(session, &view, peer, may_ask));
        let peers: Vec<_> = rows.buffered(ASKED).collect().await;
        session.output.print(&json!({ "view": view.version(), "peers": peers }), || table(&peers))
    })
}

async fn ask(session: &Session, view: &View, mut peer: Description, may_ask: bool) -> Row {
    let mut status = match view.find(&peer.id).filter(|_| may_ask && peer.up) {
        Some(id) => session.inspect(id, Topic::Status).await.unwrap_or_default(),
        None => Value::Null,
    };
    let mut field = |name| status.get_mut(name).map(Value::take).unwrap_or_default();
    let (behind_nat, relays) = (field("behind_nat"), field("relays"));
    peer.notes.extend((behind_nat == true).then_some("behind NAT"));
    Row { peer, build: field("build"), disk: field("disk"), behind_nat, relays }
}

fn free_space(disk: &Value) -> String {
    let size = |field| disk[field].as_u64().map(output::bytes);
    let Some((free, total)) = size("free_bytes").zip(size("total_bytes")) else {
        return "-".into();
    };
    let fault = ["failing", "full"].into_iter().find(|&flag| disk[flag] == true);
    format!("{free} of {total}{}", fault.map_or(String::new(), |fault| format!(", {fault}")))
}

fn notes(peer: &Description) -> String {
    let speed = |what, bits: Option<u64>| Some(format!("{what} {:.1} Mbit/s", bits? as f64 / 1e6));
    let notes = peer.notes.iter().map(|note| note.to_string());
    let notes = notes.chain(speed("its site's uplink has", peer.uplink_bits_per_s));
    Vec::from_iter(notes.chain(speed("sends at most", peer.max_upload_bits_per_s))).join("; ")
}

fn table(peers: &[Row]) -> String {
    let header =
        ["PEER", "SITE", "ADDRESS", "STATE", "SINCE VIEW", "SLOTS", "BUILD", "FREE", "NOTES"];
    let rows = peers.iter().map(|Row { peer, build, disk, .. }| {
        [
            peer.id.to_string(),
            peer.site.to_string(),
            peer.address.to_string(),
            peer.state.into(),
            peer.since_view.to_string(),
            peer.slots.to_string(),
            build.as_str().unwrap_or("-").into(),
            free_space(disk),
            notes(peer),
        ]
    });
    output::table(&header, rows)
}
