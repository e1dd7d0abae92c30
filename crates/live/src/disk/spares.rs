//! Empty files that stand in for new ones, on a volume that has free bytes but makes no more files.
//!
//! mergerfs does so below its `minfreespace`, and any file system once its inodes are used up.

use selvedge_types::disk::Area;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub const SPARES: usize = 48;

fn spare(folder: &Path, number: usize) -> PathBuf {
    folder.join(format!("{}-{number}", super::ballast::NAME))
}

/// Makes those that are missing. The first is taken first and made last, so it vouches for the rest.
pub fn top_up(folder: &Path) -> io::Result<()> {
    if spare(folder, 0).exists() {
        return Ok(());
    }
    let all = (0..SPARES).rev().map(|number| spare(folder, number));
    all.filter(|it| !it.exists()).try_for_each(|it| File::create(it).map(drop))
}

/// Gives one the `name`, unless all that `area` may have are gone. Says whether it did.
pub fn take(folder: &Path, area: Area, name: &str) -> bool {
    let most = match area {
        Area::Views => SPARES,
        Area::Roles => SPARES - 8,
        Area::Chunks => SPARES / 2,
        Area::Cache => 0,
    };
    let path = folder.join(name);
    path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
        && (0..most).any(|number| fs::rename(spare(folder, number), &path).is_ok())
}
