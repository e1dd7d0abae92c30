//! Files by which an operator's command tells the next start something about its folder.

use crate::backup_record::is_peers_file;
use crate::durable::sync_folder;
use crate::folder::{LABEL, lock};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

/// Data folders that are locked, so that all can be looked at before any is marked.
pub struct Folders(Vec<(PathBuf, File)>);

impl Folders {
    /// Finds those at or below `root`. It fails if one is in use, or has lost its label.
    pub fn lock_all(root: &Path) -> Result<Folders> {
        let mut found = Vec::new();
        for entry in walkdir::WalkDir::new(root).follow_links(true).sort_by_file_name() {
            let entry = match entry {
                Err(error) if error.path().is_some_and(|path| path.ends_with("lost+found")) => {
                    continue;
                }
                entry => entry?,
            };
            let Some(folder) = entry.path().parent() else { continue };
            if entry.file_type().is_file() && is_peers_file(&entry.file_name().to_string_lossy()) {
                ensure!(
                    folder.join(LABEL).exists(),
                    "{} has a peer's files but no {LABEL}, so it was not copied whole. Copy it \
                     again, or delete it",
                    folder.display()
                );
            } else if entry.file_name() == LABEL {
                let locked =
                    lock(folder).with_context(|| format!("can't use {}", folder.display()))?;
                found.push((folder.to_path_buf(), locked));
            }
        }
        ensure!(!found.is_empty(), "{} has no peer's data folder", root.display());
        Ok(Folders(found))
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(|(folder, _)| folder.as_path())
    }

    /// Durably marks each, and lists them.
    pub fn mark(self, write: impl Fn(&Path) -> io::Result<()>) -> Result<Vec<PathBuf>> {
        let mark = |(folder, _locked): (PathBuf, File)| {
            let written = write(&folder).and_then(|()| sync_folder(&folder));
            written.with_context(|| format!("can't write to {}", folder.display())).map(|()| folder)
        };
        self.0.into_iter().map(mark).collect()
    }
}

/// The peer must read and change the mark, whoever makes it and under whatever umask.
pub fn write_mark(folder: &Path, name: &str, text: &[u8]) -> io::Result<()> {
    let unless = |kind, result: io::Result<()>| match result {
        Err(error) if error.kind() == kind => Ok(()),
        result => result,
    };
    // Only a new file is given away, and never what a link of this name leads to.
    unless(ErrorKind::NotFound, fs::remove_file(folder.join(name)))?;
    let (mut mark, like) = (File::create_new(folder.join(name))?, folder.metadata()?);
    // Some file systems have no modes, and only root may change an owner.
    let mode = Permissions::from_mode(like.mode() & 0o666 | 0o644);
    unless(ErrorKind::PermissionDenied, mark.set_permissions(mode))?;
    unless(ErrorKind::PermissionDenied, fchown(&mark, Some(like.uid()), Some(like.gid())))?;
    mark.write_all(text)
}
