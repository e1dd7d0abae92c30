//! Space that no other program can take, given up bit by bit to the writes that keep a peer going.

use rustix::fs::{FallocateFlags, fallocate};
use selvedge_types::disk::Area;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// It has a name, since otherwise a crash would hand its space to others. That space lies past its
/// end while it is whole, so a backup has none of it.
pub const NAME: &str = "ballast";

/// Enough for the votes that admit new peers and drain this one.
const BALLAST_BYTES: u64 = 512 << 10;
/// It is taken only from a disk that has this much free.
const AMPLE_BYTES: u64 = 8 * BALLAST_BYTES;
/// Only votes get the last of it.
const VOTE_BYTES: u64 = BALLAST_BYTES / 4;
/// A write may need these too, for its file's last block and for the file system's own records.
const EXTRA_BYTES: u64 = 8 << 10;

/// The ballast of one data folder.
pub struct Ballast {
    path: PathBuf,
    /// Whether the last survey found the disk full, so that the core writes no new chunks.
    is_needed: Mutex<bool>,
}

impl Ballast {
    pub fn new(folder: &Path) -> Ballast {
        Ballast { path: folder.join(NAME), is_needed: Mutex::new(false) }
    }

    fn lock(&self) -> MutexGuard<'_, bool> {
        self.is_needed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |it| it.blocks() * 512).min(BALLAST_BYTES)
    }

    /// Tops it up from `free` bytes, and says how many the peer can write with its help. A file
    /// system that can't set space aside goes without.
    pub fn survey(&self, free: u64) -> u64 {
        let mut is_needed = self.lock();
        *is_needed = free < BALLAST_BYTES;
        if free >= AMPLE_BYTES && self.bytes() < BALLAST_BYTES {
            let fill = |file| fallocate(file, FallocateFlags::KEEP_SIZE, 0, BALLAST_BYTES);
            let _ = File::create(&self.path).map(fill);
        }
        if *is_needed { free + self.bytes() } else { free }
    }

    /// Frees enough for an append of `bytes`, if `area` may have that much. Says whether it did.
    pub fn give(&self, area: Area, bytes: u64) -> bool {
        let (is_needed, has) = (self.lock(), self.bytes());
        let wanted = bytes.next_multiple_of(EXTRA_BYTES) + EXTRA_BYTES;
        let most = match area {
            Area::Views => has,
            Area::Chunks if !*is_needed => 0,
            Area::Roles | Area::Chunks => has.saturating_sub(VOTE_BYTES).min(BALLAST_BYTES / 2),
            Area::Cache => 0,
        };
        let shrink = |file: File| file.set_len(has).and_then(|()| file.set_len(has - wanted));
        wanted <= most && File::options().write(true).open(&self.path).and_then(shrink).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_outlasts_its_process_and_keeps_its_last_part_for_votes() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(Ballast::new(folder.path()).survey(AMPLE_BYTES), AMPLE_BYTES);
        let ballast = Ballast::new(folder.path());
        assert!(!ballast.give(Area::Chunks, 1), "the core has yet to stop taking chunks");
        assert_eq!(ballast.survey(0), BALLAST_BYTES);
        assert!(!ballast.give(Area::Cache, 1) && !ballast.give(Area::Roles, BALLAST_BYTES / 2));
        assert!(ballast.give(Area::Chunks, 1));
        while ballast.give(Area::Roles, 1) {}
        assert!((VOTE_BYTES..2 * VOTE_BYTES).contains(&ballast.survey(0)));
        assert!(ballast.give(Area::Views, VOTE_BYTES / 2));
        ballast.survey(AMPLE_BYTES);
        assert_eq!(ballast.survey(0), BALLAST_BYTES);
    }
}
