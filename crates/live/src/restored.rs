//! The mark on a data folder that was put back from a backup.

use crate::durable::sync_folder;
use crate::folder::{LABEL, lock};
use anyhow::{Context, Result, ensure};
use selvedge_peer::Restoring;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const MARK: &str = "RESTORED";
/// What it holds once the fabric has skipped its views.
const SKIPPED: &[u8] = b"skipped\n";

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
        let written = write_mark(&folder.join(MARK), &locked).and_then(|()| sync_folder(&folder));
        written.with_context(|| format!("can't write to {}", folder.display())).map(|()| folder)
    };
    found.into_iter().map(mark).collect()
}

/// The peer must read and change the mark, whoever makes it and under whatever umask.
fn write_mark(path: &Path, folder: &File) -> io::Result<()> {
    let unless = |kind, result: io::Result<()>| match result {
        Err(error) if error.kind() == kind => Ok(()),
        result => result,
    };
    // Only a new file is given away, and never what a link of this name leads to.
    unless(ErrorKind::NotFound, fs::remove_file(path))?;
    let (mark, like) = (File::create_new(path)?, folder.metadata()?);
    // Some file systems have no modes, and only root may change an owner.
    let mode = Permissions::from_mode(like.mode() & 0o666 | 0o644);
    unless(ErrorKind::PermissionDenied, mark.set_permissions(mode))?;
    unless(ErrorKind::PermissionDenied, fchown(&mark, Some(like.uid()), Some(like.gid())))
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
            Some(_) => fs::write(&self.path, SKIPPED),
            None => fs::remove_file(&self.path),
        };
        if let Err(error) = changed {
            tracing::warn!("can't change {}: {error}", self.path.display());
        }
    }
}
