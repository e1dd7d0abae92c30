//! Reads that the page cache can answer, made on the event loop without ever waiting for the disk.

use super::buffers::Buffers;
use lru::LruCache;
use rustix::io::{ReadWriteFlags, preadv2};
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, SmolStr};
use std::fs::File;
use std::io::IoSliceMut;
use std::num::NonZero;
use std::path::{Path, PathBuf};

const OPEN_FOR_READING: NonZero<usize> = NonZero::new(512).unwrap();

/// Longer reads are recovery's or the scrubber's, and would hold up the loop.
const LONGEST_BYTES: usize = MAX_CHUNK_BYTES + 4096;

pub struct CachedReads {
    path: PathBuf,
    open: LruCache<SmolStr, File>,
    pub buffers: Buffers,
}

impl CachedReads {
    pub fn new(path: &Path) -> CachedReads {
        CachedReads {
            path: path.into(),
            open: LruCache::new(OPEN_FOR_READING),
            buffers: Buffers::default(),
        }
    }

    /// Gives all `len` bytes, or `None` if a disk thread must look.
    pub fn read(&mut self, name: &SmolStr, offset: u64, len: usize) -> Option<Bytes> {
        // The kernel takes an offset of -1 to mean the file's own position.
        if len > LONGEST_BYTES || offset == u64::MAX {
            return None;
        }
        let open = || File::open(self.path.join(name.as_str()));
        let file = self.open.try_get_or_insert_ref(name, open).ok()?;
        // A deleted file can still be read, and nothing must be vouched for from it.
        if !rustix::fs::fstat(file).is_ok_and(|it| it.st_nlink > 0) {
            self.forget(name);
            return None;
        }
        self.buffers.filled(len, |buffer| {
            preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == Ok(len)
        })
    }

    /// The name no longer means the file that it did.
    pub fn forget(&mut self, name: &SmolStr) {
        self.open.pop(name);
    }
}
