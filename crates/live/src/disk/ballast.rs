//! Space that no other program can take, given up when a journal finds the disk full.

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, open};
use std::os::fd::OwnedFd;
use std::path::Path;

/// Enough for the votes that admit new peers and drain this one.
pub const BALLAST_BYTES: u64 = 512 << 10;
/// It is taken only from a disk that has this much free.
const AMPLE_BYTES: u64 = 8 * BALLAST_BYTES;

/// A file with no name, so that its space also comes back for the next start.
#[derive(Default)]
pub struct Ballast(Option<OwnedFd>);

impl Ballast {
    /// A file system that can't make such a file goes without.
    pub fn take(&mut self, folder: &Path, free: u64) {
        if self.0.is_none() && free >= AMPLE_BYTES {
            let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
            self.0 = open(folder, flags, Mode::RUSR).ok();
            self.0.take_if(|file| {
                fallocate(file, FallocateFlags::empty(), 0, BALLAST_BYTES).is_err()
            });
        }
    }

    /// Says whether there was any.
    pub fn give_up(&mut self) -> bool {
        self.0.take().is_some()
    }
}
