//! The mark on a data folder that a move leaves behind.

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

/// Refuses a folder that has the mark.
pub fn check(folder: &Path) -> Result<()> {
    ensure!(
        !folder.join(MARK).try_exists()?,
        "its peer has moved away. If this is the one copy that will ever run again, \
         delete the file {MARK} in it"
    );
    Ok(())
}
