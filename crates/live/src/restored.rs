//! The mark on a data folder that was put back from a backup.

use crate::backup_record::backup_of;
use crate::folder::write_synced;
use crate::marks::{Folders, write_mark};
use anyhow::{Context, Result, anyhow, bail};
use selvedge_peer::Restoring;
use selvedge_types::Hash;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const MARK: &str = "RESTORED";
/// Holds a number that each restore draws. It stays when the mark is gone.
const LAST: &str = "LAST-RESTORE";
/// Precedes the id of its backup there.
const BACKUP: &str = "backup ";
/// What the mark, which begins empty, holds once that number is its own.
const NUMBERED: &[u8] = b"started\n";
/// What the mark holds once the fabric has skipped its views.
const SKIPPED: &[u8] = b"skipped\n";

/// Marks every data folder at or below `root` as restored, and lists them with their backup's id. It marks
/// none if one is in use, or is no whole copy from that backup.
pub fn mark_restored(root: &Path) -> Result<(Vec<PathBuf>, u64)> {
    let advice = "Use the copies made while `selvedge backup` had halted all peers, and delete the \
        folder of a peer that was down then. Any other archive needs --for-take-over";
    let folders = Folders::lock_all(root)?;
    let mut backups = BTreeSet::new();
    for folder in folders.paths() {
        let backup = backup_of(folder).and_then(|it| it.context("it records no backup"));
        let refusal = |cause| anyhow!("can't restore {}: {cause:#}. {advice}", folder.display());
        backups.insert(backup.map_err(refusal)?);
    }
    let [backup] = Vec::from_iter(backups)[..] else {
        bail!("the folders in {} are from different backups", root.display());
    };
    Ok((folders.mark(|folder| mark(folder, Some(backup)))?, backup))
}

/// The same for folders of which nothing shows that they are from one moment. They wait for a take-over.
pub fn mark_for_take_over(root: &Path) -> Result<Vec<PathBuf>> {
    Folders::lock_all(root)?.mark(|folder| mark(folder, None))
}

fn mark(folder: &Path, backup: Option<u64>) -> io::Result<()> {
    write_mark(folder, MARK, b"").and_then(|()| draw_number(folder, backup))
}

/// The first start does this if an earlier release has made the mark.
fn draw_number(folder: &Path, backup: Option<u64>) -> io::Result<()> {
    let backup = backup.map_or(String::new(), |id| format!("{BACKUP}{id:016x}\n"));
    write_mark(folder, LAST, format!("{:016x}\n{backup}", selvedge_links::random()).as_bytes())?;
    [&folder.join(LAST), folder].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
    write_synced(&folder.join(MARK), &[NUMBERED.into()])
}

/// Stands for the last restore of `folder`, and is 0 if there was none. The id of its backup follows.
pub fn last_restore(folder: &Path) -> Result<(u64, Option<u64>)> {
    let path = folder.join(LAST);
    match fs::read(&path) {
        Ok(bytes) => {
            let text = String::from_utf8_lossy(&bytes);
            let backup =
                text.split_once(BACKUP).and_then(|it| u64::from_str_radix(it.1.trim(), 16).ok());
            Ok((u64::from_le_bytes(Hash::of(&bytes).0[..8].try_into()?), backup))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok((0, None)),
        Err(error) => Err(error).context(format!("can't read {}", path.display())),
    }
}

/// A mark that a start has found.
pub struct Mark {
    path: PathBuf,
    stage: Option<Restoring>,
}

impl Mark {
    pub fn find(folder: &Path) -> Result<Option<Mark>> {
        let path = folder.join(MARK);
        let stage = match fs::read(&path) {
            Ok(text) if text == SKIPPED => Restoring::Comparing,
            Ok(text) if text.is_empty() => {
                draw_number(folder, None)
                    .with_context(|| format!("can't change {}", path.display()))?;
                Restoring::Skipping
            }
            Ok(_) => Restoring::Skipping,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error).context(format!("can't read {}", path.display())),
        };
        Ok(Some(Mark { path, stage: Some(stage) }))
    }

    pub fn stage(&self) -> Option<Restoring> {
        self.stage
    }

    /// Notes how far the restore has come. If that is lost, the next start only repeats a stage.
    pub fn follow(&mut self, stage: Option<Restoring>) {
        if std::mem::replace(&mut self.stage, stage) == stage {
            return;
        }
        let changed = match stage {
            // In place, since an empty mark would be a new one.
            Some(_) => File::options()
                .write(true)
                .open(&self.path)
                .and_then(|mut it| it.write_all(SKIPPED)),
            None => fs::remove_file(&self.path),
        };
        if let Err(error) = changed {
            tracing::warn!("can't change {}: {error}", self.path.display());
        }
    }
}
