//! `selvedge space`.

use crate::Program;
use crate::cli::output::{bytes, table};
use crate::cli::{Fabric, Session};
use anyhow::Result;
use selvedge_view::{PinSpace, SpaceReport, Taken};
use std::process::ExitCode;

/// Show the space that chunks take, counting every copy
#[derive(clap::Args)]
pub struct Args {
    /// What the rows are; --json gives all three
    #[arg(long, value_enum, default_value = "pin")]
    by: By,
    #[command(flatten)]
    fabric: Fabric,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum By {
    Pin,
    Peer,
    Site,
}

pub fn run(Args { by, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.survey(async |session| {
        let report = session.client.space().await;
        let report = report.ok_or_else(|| Session::failed("no majority confirms the view"))?;
        session.output.print(&report, || describe(&report, by))
    })
}

fn describe(report: &SpaceReport, by: By) -> String {
    let of_pin = |PinSpace { pin, kept }: &PinSpace| {
        let name = pin.role.iter().fold(pin.name.to_string(), |name, it| format!("{name} of {it}"));
        let (chunks, unshared) = (kept.chunks.to_string(), bytes(kept.unshared_bytes));
        [pin.id.to_string(), name, chunks, bytes(kept.bytes), unshared]
    };
    let row = |name: &str, taken: &Taken| {
        [name.into(), taken.chunks.to_string(), bytes(taken.bytes), bytes(taken.disk_bytes)]
    };
    let header = |first| [first, "CHUNKS", "SIZE", "ON DISK"];
    let rows = match by {
        By::Pin => {
            table(&["ID", "PIN", "CHUNKS", "SIZE", "UNSHARED"], report.pins.iter().map(of_pin))
        }
        By::Peer => table(&header("PEER"), report.peers.iter().map(|it| row(&it.id, &it.taken))),
        By::Site => table(&header("SITE"), report.sites.iter().map(|(site, it)| row(site, it))),
    };
    let [_, chunks, size, on_disk] = row("", &report.total);
    let mut text = format!("{rows}\n\n{chunks} copies of chunks: {size}, and {on_disk} on disk");
    if !report.silent.is_empty() {
        text += &format!("\nnot counted, since they did not answer: {}", report.silent.join(", "));
    }
    text
}
