//! Reads that the page cache can answer, made on the event loop without ever waiting for the disk.

use super::buffers::Buffers;
use super::handles::{Handles, has_name};
use rustix::io::{ReadWriteFlags, preadv2};
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, SmolStr};
use std::io::IoSliceMut;

/// Longer reads are recovery's or the scrubber's, and would hold up the loop.
const LONGEST_BYTES: usize = MAX_CHUNK_BYTES + 4096;

/// A try that misses has the kernel start the read on the event loop's time. So once misses lead
/// hits by this many, only one read in `TRIED_ONE_IN` is tried.
const MISSES: u8 = 16;
const TRIED_ONE_IN: u8 = 64;

#[derive(Default)]
pub struct CachedReads {
    pub buffers: Buffers,
    lead: u8,
    skipped: u8,
}

impl CachedReads {
    /// Gives all `len` bytes, or `None` if a disk thread must look.
    pub fn read(
        &mut self,
        handles: &Handles,
        file: &SmolStr,
        offset: u64,
        len: usize,
    ) -> Option<Bytes> {
        self.skipped = if self.lead == MISSES { (self.skipped + 1) % TRIED_ONE_IN } else { 0 };
        // The kernel takes an offset of -1 to mean the file's own position.
        if self.skipped > 0 || len > LONGEST_BYTES || offset == u64::MAX {
            return None;
        }
        let file = handles.find(file)?;
        // A file system that may wait refuses such a read, and so is asked nothing else.
        let bytes = self.buffers.filled(len, |buffer| {
            preadv2(&file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)
                == Ok(len)
                && has_name(&file)
        });
        self.lead =
            if bytes.is_some() { self.lead.saturating_sub(1) } else { MISSES.min(self.lead + 1) };
        bytes
    }
}
