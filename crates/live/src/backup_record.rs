//! The file by which a halted peer's folder says which backup it is, and what it then held.
//!
//! The core only appends to files and removes them, so their names and lengths show any write. A copy that
//! was begun before the halt, or ended after it, differs from the record or has none.

use crate::durable::sync_name;
use crate::folder::write_synced;
use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const RECORD: &str = "BACKUP";
/// The files that hold the peer's state. A backup may leave the others out.
const STATE: [&str; 5] = ["views-", "roles-", "shelves-", "chunks-", "expect-"];

#[derive(Serialize, Deserialize)]
struct Record {
    id: String,
    lengths: BTreeMap<String, u64>,
}

/// Whether only a peer's data folder has a file of this name. A host's name may begin like one.
pub(crate) fn is_peers_file(name: &str) -> bool {
    let is_number =
        |it: &str, least| it.len() >= least && it.chars().all(|c| c.is_ascii_hexdigit());
    match name.split_once('-') {
        Some(("views" | "roles" | "shelves" | "chunks", rest)) => {
            is_number(rest.split_once('.').map_or(rest, |it| it.0), 8)
        }
        Some(("expect" | "ballast" | "HISTORY", rest)) => is_number(rest, 1),
        _ => false,
    }
}

fn lengths(folder: &Path) -> io::Result<BTreeMap<String, u64>> {
    let name_of = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
    let names: Vec<String> = fs::read_dir(folder)?.map(name_of).collect::<io::Result<_>>()?;
    let state =
        names.into_iter().filter(|name| STATE.iter().any(|prefix| name.starts_with(prefix)));
    state.map(|name| fs::metadata(folder.join(&name)).map(|it| (name, it.len()))).collect()
}

/// The backup that `folder` is a copy of, if it has a record. It fails unless the folder matches that.
pub fn backup_of(folder: &Path) -> Result<Option<u64>> {
    let bytes = match fs::read(folder.join(RECORD)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let record: Record = serde_json::from_slice(&bytes).context("its file BACKUP is damaged")?;
    let found = lengths(folder)?;
    let mut names = record.lengths.keys().chain(found.keys());
    if let Some(name) = names.find(|&name| record.lengths.get(name) != found.get(name)) {
        let [then, now] = [&record.lengths, &found]
            .map(|it| it.get(name).map_or("no such file".into(), |bytes| format!("{bytes} bytes")));
        bail!(
            "it was not copied whole during the halt: for {name} the peer recorded {then}, and the copy has {now}"
        );
    }
    Ok(Some(u64::from_str_radix(&record.id, 16).context("its file BACKUP is damaged")?))
}

/// Keeps the record in step with a running peer.
pub struct BackupRecord {
    folder: PathBuf,
    written: Option<u64>,
}

impl BackupRecord {
    /// Erases any record, since the start is about to write.
    pub fn erase(folder: &Path) -> BackupRecord {
        // If it stays, the lengths soon refute it.
        let _ = fs::remove_file(folder.join(RECORD));
        BackupRecord { folder: folder.into(), written: None }
    }

    /// Erases or writes it, and gives the result of a write. That waits until no file `is_changing`.
    pub fn follow(&mut self, wanted: Option<u64>, is_changing: bool) -> Option<Result<(), String>> {
        if self.written.is_some() && self.written != wanted {
            *self = BackupRecord::erase(&self.folder);
        }
        let id = wanted.filter(|_| self.written.is_none() && !is_changing)?;
        self.written = Some(id);
        Some(self.write(id).map_err(|error| format!("its folder can't record the backup: {error}")))
    }

    fn write(&self, id: u64) -> io::Result<()> {
        // A snapshot of the disk has only what is synced.
        rustix::fs::syncfs(File::open(&self.folder)?)?;
        let record = Record { id: format!("{id:016x}"), lengths: lengths(&self.folder)? };
        let path = self.folder.join(RECORD);
        write_synced(&path, &[serde_json::to_vec_pretty(&record)?.into()])?;
        sync_name(&path)
    }
}
