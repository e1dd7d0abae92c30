//! The mark on a data folder that was put back from a backup.

use crate::folder::{LABEL, lock, write_synced};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const MARK: &str = "RESTORED";

/// Marks every data folder at or below `root` as restored, and lists them. It marks none if one is in use.
pub fn mark_restored(root: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in walkdir::WalkDir::new(root).follow_links(true).sort_by_file_name() {
        let entry = match entry {
            Err(error) if error.path().is_some_and(|path| path.ends_with("lost+found")) => continue,
            entry => entry?,
        };
        if let Some(folder) = entry.path().parent().filter(|_| entry.file_name() == LABEL) {
            let locked = lock(folder).with_context(|| format!("can't use {}", folder.display()))?;
            found.push((folder.to_path_buf(), locked));
        }
    }
    ensure!(!found.is_empty(), "{} has no peer's data folder", root.display());
    let mark = |(folder, locked): (PathBuf, File)| {
        let written = write_synced(&folder.join(MARK), &[]).and_then(|()| locked.sync_all());
        written.with_context(|| format!("can't write to {}", folder.display())).map(|()| folder)
    };
    found.into_iter().map(mark).collect()
}

/// A mark that a start has found.
pub struct Mark(PathBuf);

impl Mark {
    pub fn find(folder: &Path) -> Result<Option<Mark>> {
        let path = folder.join(MARK);
        let is_there =
            path.try_exists().with_context(|| format!("can't read {}", path.display()))?;
        Ok(is_there.then_some(Mark(path)))
    }

    /// A mark that stays only has the next start skip views again.
    pub fn erase(self) {
        if let Err(error) = fs::remove_file(&self.0) {
            tracing::warn!("can't remove {}: {error}", self.0.display());
        }
    }
}
