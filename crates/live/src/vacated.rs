//! The mark on a data folder that a move or a take-over leaves behind.

use crate::durable::sync_folder;
use crate::folder::shut_out_earlier_releases;
use crate::marks::{Folders, write_mark};
use anyhow::{Result, ensure};
use std::path::{Path, PathBuf};

/// The core's files never have this name.
const MARK: &str = "VACATED";

/// Keeps peers from starting on the data folders at or below `root`, and lists those.
pub fn mark_vacated(root: &Path) -> Result<Vec<PathBuf>> {
    Folders::lock_all(root)?.mark(|folder| {
        // Those don't know the mark.
        shut_out_earlier_releases(folder)?;
        write_mark(folder, MARK, b"")
    })
}

/// Durably marks the folder that this process has opened.
pub fn mark_own(folder: &Path) -> std::io::Result<()> {
    write_mark(folder, MARK, b"").and_then(|()| sync_folder(folder))
}

/// Refuses a folder that has the mark.
pub fn check(folder: &Path) -> Result<()> {
    ensure!(
        !folder.join(MARK).try_exists()?,
        "its peer has moved away, or its fabric was taken over. If this is the one copy that will ever run again, \
         delete the file {MARK} in it"
    );
    Ok(())
}
