//! The mark on a data folder that was put back from a backup.

use crate::folder::write_synced;
use crate::marks::{mark_all, write_mark};
use anyhow::{Context, Result};
use selvedge_peer::Restoring;
use selvedge_types::Hash;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const MARK: &str = "RESTORED";
/// Holds a number that each restore draws. It stays when the mark is gone.
const LAST: &str = "LAST-RESTORE";
/// What the mark, which begins empty, holds once that number is its own.
const NUMBERED: &[u8] = b"started\n";
/// What the mark holds once the fabric has skipped its views.
const SKIPPED: &[u8] = b"skipped\n";

/// Marks every data folder at or below `root` as restored, and lists them. It marks none if one is in use.
pub fn mark_restored(root: &Path) -> Result<Vec<PathBuf>> {
    mark_all(root, |folder| write_mark(folder, MARK, b"").and_then(|()| draw_number(folder)))
}

/// The first start does this if an earlier release has made the mark.
fn draw_number(folder: &Path) -> io::Result<()> {
    write_mark(folder, LAST, format!("{:016x}\n", selvedge_links::random()).as_bytes())?;
    [&folder.join(LAST), folder].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
    write_synced(&folder.join(MARK), &[NUMBERED.into()])
}

/// Stands for the last restore of `folder`, and is 0 if there was none.
pub fn last_restore(folder: &Path) -> Result<u64> {
    let path = folder.join(LAST);
    match fs::read(&path) {
        Ok(text) => Ok(u64::from_le_bytes(Hash::of(&text).0[..8].try_into()?)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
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
                draw_number(folder).with_context(|| format!("can't change {}", path.display()))?;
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
