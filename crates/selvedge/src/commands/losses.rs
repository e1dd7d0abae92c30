//! `selvedge lost-chunks` and `accept-loss`.

mod allowance;

use crate::cli::{Fabric, Session};
use allowance::Allowance;
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use selvedge_dataset::{Error, Pages, Store};
use selvedge_peer::records_in;
use selvedge_types::operation::{Done, Failure, Operation, Order, Topic};
use selvedge_types::{Hash, PeerId, PinId, Pins, RoleId};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Keeps the chunks that no view named, since any may have got a pin that the folder knows nothing of.
const PIN: &str = "recovered";

/// What a disk reads, or fails to, as a whole.
const SECTOR: usize = 4096;

/// How many chunks are given a pin at once.
const AT_ONCE: usize = 16;

/// The file, with zeros for the sectors that can't be read. `unread` gets the cause of those.
fn read_around_errors(path: &Path, unread: &mut BTreeSet<String>) -> Vec<u8> {
    let mut note =
        |error: std::io::Error| _ = unread.insert(format!("{}: {error}", path.display()));
    let opened = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
    let Ok((len, file)) = opened.map_err(&mut note) else { return Vec::new() };
    let mut bytes = vec![0; len as usize];
    for (offset, sector) in (0..).step_by(SECTOR).zip(bytes.chunks_mut(SECTOR)) {
        file.read_exact_at(sector, offset).unwrap_or_else(&mut note);
    }
    bytes
}

/// The room that a holder has for chunks, if it says.
async fn room_of(session: &Session, peer: PeerId) -> Option<u64> {
    let question = Operation::Inspect { peer, topic: Topic::Status };
    let Ok(Done::Report(status)) = session.client.execute(question).await else { return None };
    serde_json::from_slice::<serde_json::Value>(&status).ok()?["disk"]["room_bytes"].as_u64()
}

/// Gives how many lost chunks it has stored, and how many the folder has no good bytes of. In a slot
/// whose losses nobody can name, any chunk may be one. What can't be read is an error, once the rest
/// has been searched.
async fn recover(session: &Session, folder: &Path) -> Result<(usize, usize)> {
    let client = &session.client;
    let view = client.current_view().await?;
    let files = std::fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let mut files = files.with_context(|| format!("can't read {}", folder.display()))?;
    files.retain(|file| file.path().extension().is_some_and(|it| it == "seg"));
    ensure!(
        !files.is_empty(),
        "{} has no segment files; name a peer's own data folder",
        folder.display()
    );
    let mut left =
        BTreeMap::from_iter(view.lost_chunks().map(|(name, it)| (*name, it.pins.clone())));
    let (mut unread, has_unnamed) = (BTreeSet::new(), view.slots_with_unnamed_losses().len() > 0);
    let mut spare = Pins::none();
    if has_unnamed {
        ensure!(
            selvedge_live::fabric_of_folder(folder) == Some(view.fabric()),
            "{} has no file OWNER that names this fabric, so its chunks may be another's",
            folder.display()
        );
        spare = client.create_pin(PIN).await?.into();
        _ = writeln!(
            std::io::stderr(),
            "the folder knows no later pins, so the pin `{PIN}` keeps its chunks too, even those that were dropped; drop that only once you have pinned what you need"
        );
    }
    // A chunk's pins may be recorded in other files than its body.
    let mut pages = Pages::default();
    for file in files.iter().filter(|_| has_unnamed) {
        let (name, bytes) = (file.file_name(), read_around_errors(&file.path(), &mut unread));
        for (hash, pins, body) in records_in(&name.to_string_lossy(), &bytes, |_| true) {
            body.inspect(|body| pages.add(hash, body));
            if view.may_have_lost(&hash) && !pins.is_none() && pins != Pins::TakenDown {
                let known = left.entry(hash).or_insert_with(Pins::none);
                *known = known.join(&view.keeping(&hash, &pins.join(&spare)));
            }
        }
    }
    left.retain(|_, pins| !pins.is_none());
    // A catalog that has moved to a later pin still knows its versions.
    let newest = |catalog: &RoleId| {
        let own = view.pins().filter(|(_, pin)| has_unnamed && pin.role() == Some(catalog));
        Some(own.last()?.0)
    };
    let mut unpinned = BTreeSet::new();
    let on_kept = |hash, pin: PinId| {
        left.entry(hash).and_modify(|it| *it = it.join(&pin.into()));
        if view.may_have_lost(&hash) && view.lost_chunk(&hash).is_none() {
            unpinned.insert((hash, pin));
        }
    };
    let mut walked = pages.walk(&client.datasets(), newest, on_kept).await;
    let (mut stored, mut passed, mut allowance) = (0, 0, Allowance::default());
    // Chunks whose known pins were all dropped come last, since they may fill the fabric.
    let last = files.iter().filter(|_| has_unnamed).map(|file| (file, true));
    for (file, is_last) in files.iter().map(|file| (file, false)).chain(last) {
        let (name, bytes) = (file.file_name(), read_around_errors(&file.path(), &mut unread));
        let is_due = |pins: Option<&Pins>| pins.is_some_and(|it| is_last || *it != spare);
        let records = records_in(&name.to_string_lossy(), &bytes, |it| is_due(left.get(it)));
        'chunks: for (hash, _, body) in records {
            let body = body.filter(|_| is_due(left.get(&hash)));
            let Some((body, pins)) = body.and_then(|it| Some((it, left.remove(&hash)?))) else {
                continue;
            };
            let is_doubtful = pins == spare;
            let pins = if pins == Pins::Permanent { &[PinId::PERMANENT] } else { pins.listed() };
            // What an earlier run has stored takes no more room.
            let is_held = match pins.first().filter(|_| view.lost_chunk(&hash).is_none()) {
                Some(&pin) => client.keep(pin, hash).await.unwrap_or(false),
                None => false,
            };
            if has_unnamed && !is_held {
                let holders = view.slot(hash.slot(view.slot_count())).holders;
                let ask =
                    async |peer| if view.is_up(peer) { room_of(session, peer).await } else { None };
                if !allowance.takes(&view, &holders, body.len(), is_doubtful, ask).await {
                    passed += 1;
                    continue;
                }
            }
            for &pin in &pins[usize::from(is_held)..] {
                match Store::put(client, pin, body.to_vec().into()).await {
                    Err(error) if error.is_takedown() => continue 'chunks,
                    // A catalog that waited for these very chunks drops its old pin.
                    Err(Error::Fabric(Failure::Gone(_))) if spare != pin.into() => {
                        let newer = client.current_view().await?;
                        left.retain(|hash, pins| {
                            *pins = newer.keeping(hash, pins);
                            !pins.is_none()
                        });
                    }
                    ended => ended?,
                }
            }
            stored += 1;
            pins.iter().for_each(|&pin| _ = unpinned.remove(&(hash, pin)));
        }
    }
    // Another folder may have brought a chunk back before the pages that name it.
    let mut pinning =
        stream::iter(unpinned).map(|(hash, pin)| client.keep(pin, hash)).buffered(AT_ONCE);
    while let Some(ended) = pinning.next().await {
        // A catalog drops its pin only once all that it keeps has a later one.
        if !matches!(ended, Err(Error::Fabric(Failure::Gone(_)))) {
            walked = walked.and(ended.map(drop));
        }
    }
    let is_done = left.is_empty() && !has_unnamed;
    ensure!(
        is_done || unread.is_empty(),
        "stored {stored} chunks again, but can't read {}",
        Vec::from_iter(unread).join("; ")
    );
    if let Err(error) = walked {
        return Err(Session::failed(format!(
            "stored {stored} chunks again, but some datasets could not be read, and theirs may lack their pins ({error}); run this again before you drop any pin"
        )));
    }
    if passed > 0 {
        return Err(Session::failed(format!(
            "stored {stored} chunks again, but not {passed} more whose known pins were all dropped, since such chunks get only half of a peer's room; if data is still missing, add room if it is short, start or replace peers that are down, and run this again"
        )));
    }
    Ok((stored, left.len()))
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
                let (recovered, left) = recover(session, folder).await?;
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
        // once all that can be stored again has been. See journal/decisions/placement/lost-chunks.md.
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
