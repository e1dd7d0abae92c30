//! `selvedge get`.

use crate::Program;
use crate::cli::{Fabric, Session, output};
use anyhow::{Context, Result, ensure};
use selvedge_client::{Client, pass_on_access};
use selvedge_types::Hash;
use selvedge_types::file::{ChunkList, Part};
use serde_json::json;
use std::fs::{File, Permissions};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tokio::io::AsyncWrite;
use tokio::signal::unix::{SignalKind, signal};

/// As many symbolic links as Linux follows.
const MOST_LINKS: usize = 40;

/// Fetch a file or a single chunk by its hash
#[derive(clap::Args)]
pub struct Args {
    /// What `put` printed, or a chunk's hash
    hash: Hash,
    /// Where to write it [default: standard output]
    #[arg(short, long, value_name = "FILE", required_if_eq("json", "true"))]
    output: Option<PathBuf>,
    /// Give the chunk itself, even if it is a file's chunk list
    // Shows a file's chunk list. Off, since most callers want the file. Turn it on to inspect the
    // list, or for a chunk that only looks like one. The gain is not measured, and has no journal
    // entry.
    #[arg(long)]
    raw: bool,
    /// Read from the holders, past the site's cache, to check that it is stored
    // Proves that the holders have it. Off, since the cache took a simulated read's p50 from 33 to
    // 0.4 ms. Turn it on for audits. See journal/decisions/disks/site-cache.md.
    #[arg(long)]
    no_cache: bool,
    #[command(flatten)]
    fabric: Fabric,
}

pub fn run(Args { hash, output, raw, no_cache, fabric }: Args, _: &Program) -> Result<ExitCode> {
    fabric.run(async |session| {
        let client = &if no_cache { session.client.uncached() } else { session.client.clone() };
        let chunk = client.get(hash).await?;
        let chunk = chunk.ok_or_else(|| Session::failed(format!("the fabric has no {hash}")))?;
        let list = ChunkList::decode(&chunk).ok().filter(|_| !raw).unwrap_or_else(|| ChunkList {
            depth: 0,
            parts: vec![Part { hash, bytes: chunk.len() as u64 }],
        });
        let Some(path) = output.filter(|path| path != Path::new("-")) else {
            ensure!(!session.output.json, "with --json, name a file for --output");
            return fetch(client, &list, tokio::io::stdout()).await;
        };
        save(client, &list, &path).await?;
        let report = json!({ "hash": hash, "bytes": list.bytes(), "path": path.to_string_lossy() });
        session.output.print(&report, String::new)
    })
}

/// A file appears whole or not at all, so a failed fetch leaves what was there before.
async fn save(client: &Client, list: &ChunkList, path: &Path) -> Result<()> {
    let cannot = || format!("can't write {}", path.display());
    if let Some(sink) = open_descriptor(path).with_context(cannot)? {
        return fetch(client, list, tokio::fs::File::from_std(sink)).await;
    }
    let existing = path.metadata().ok();
    if existing.as_ref().is_some_and(|existing| !existing.is_file()) {
        // A device or a pipe must be written to, not replaced.
        let sink = tokio::fs::File::create(path).await.with_context(cannot)?;
        return fetch(client, list, sink).await;
    }
    let path = path.canonicalize().or_else(|_| std::path::absolute(path)).with_context(cannot)?;
    let mode = Permissions::from_mode(if existing.is_some() { 0o600 } else { 0o666 });
    let folder = path.parent().with_context(cannot)?;
    // From here on a signal ends the command through its error, which deletes the draft.
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // A handler would undo `nohup`.
    let ignored = procfs::process::Process::myself().and_then(|it| it.status());
    let heeds =
        |kind: &SignalKind| ignored.is_ok_and(|it| it.sigign >> (kind.as_raw_value() - 1) & 1 == 0);
    let mut hangup = Some(SignalKind::hangup()).filter(heeds).map(signal).transpose()?;
    let draft =
        tempfile::Builder::new().permissions(mode).tempfile_in(folder).with_context(cannot)?;
    let (file, draft) = draft.into_parts();
    if let Ok(old) = rustix::fs::stat(&path) {
        let open = File::open(&path).ok();
        let mode = pass_on_access(open.as_ref(), &old, &file, old.st_mode & 0o100 != 0);
        file.set_permissions(Permissions::from_mode(mode)).with_context(cannot)?;
    }
    let mut file = tokio::fs::File::from_std(file);
    tokio::select! {
        fetched = fetch(client, list, &mut file) => fetched?,
        _ = interrupt.recv() => return Err(Session::failed("interrupted")),
        _ = terminate.recv() => return Err(Session::failed("terminated")),
        Some(()) = async { hangup.as_mut()?.recv().await } => return Err(Session::failed("hung up")),
    }
    file.sync_all().await.with_context(cannot)?;
    // Some mounts take a file's bytes only when it is closed.
    drop(file.into_std().await);
    draft.persist(&path).with_context(cannot)?;
    // A folder that its user may not read can be synced only with its whole disk.
    let synced = File::open(folder).and_then(|folder| folder.sync_all());
    let sync_disk = |_| Ok(rustix::fs::syncfs(File::open(&path)?)?);
    synced.or_else::<std::io::Error, _>(sync_disk).with_context(cannot)
}

/// If `path` leads to one of this process's descriptors, as `/dev/stdout` does, opens that. Whoever
/// passed it on has chosen whether its file is emptied, and may write more to it.
fn open_descriptor(path: &Path) -> std::io::Result<Option<File>> {
    let Ok(descriptors) = Path::new("/dev/fd").canonicalize() else { return Ok(None) };
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let mut links = std::iter::successors(std::path::absolute(path).ok(), follow).take(MOST_LINKS);
    let is_listing = |folder: &Path| folder.canonicalize().is_ok_and(|it| it == descriptors);
    let Some(link) = links.find(|it| it.parent().is_some_and(is_listing)) else { return Ok(None) };
    // A duplicate shares the position too, but safe code can make one only of a standard stream.
    Ok(Some(match link.file_name().and_then(|name| name.to_str()) {
        Some("1") => std::io::stdout().as_fd().try_clone_to_owned()?.into(),
        Some("2") => std::io::stderr().as_fd().try_clone_to_owned()?.into(),
        _ => File::options().append(true).open(link)?,
    }))
}

async fn fetch(client: &Client, list: &ChunkList, sink: impl AsyncWrite + Unpin) -> Result<()> {
    let bar = output::progress(Some(list.bytes()));
    let fetched = client.get_file(list, sink, |bytes| bar.inc(bytes)).await;
    bar.finish_and_clear();
    fetched.map_err(|error| match error.is::<std::io::Error>() {
        true => error.context("can't write the file"),
        false => Session::failed(error),
    })
}
