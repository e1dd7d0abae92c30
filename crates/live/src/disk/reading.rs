//! Reading from a file, which any thread may do.

use super::append::ALIGNMENT;
use super::handles::Handles;
use rustix::fs::{Advice, Mode, OFlags, fadvise};
use rustix::io::Errno;
use selvedge_types::Bytes;
use selvedge_types::disk::{DiskOp, DiskReply};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

const SHORTAGE_WAIT: Duration = Duration::from_millis(50);
const WAITS_PER_WARNING: u64 = 200;

/// The allocator maps up to 4 MiB for each of these sizes, in each thread that asks for one.
const COSTLY_SIZES: std::ops::RangeInclusive<u32> = 8 << 10..=512 << 10;

/// A buffer for `op`, if the event loop had better allocate it than each of many threads.
pub fn buffer_for(op: &DiskOp) -> Vec<u8> {
    match op {
        DiskOp::Read { len, .. } if COSTLY_SIZES.contains(len) => Vec::with_capacity(*len as usize),
        _ => Vec::new(),
    }
}

/// Runs `op`, which must be a read. It may use the empty `buffer`.
pub fn run(handles: &Handles, op: &DiskOp, buffer: Vec<u8>) -> io::Result<DiskReply> {
    let bytes = match op {
        DiskOp::Read { file, offset, len } => read(&*handles.open(file)?, *offset, *len, buffer),
        DiskOp::ReadUncached { file, offset, len } => {
            let path = handles.folder.join(file.as_str());
            read_uncached(|flags| open_waiting(&path, flags), *offset, *len)
        }
        _ => Err(ErrorKind::Unsupported.into()),
    };
    bytes.map(DiskReply::Data)
}

fn read(file: &File, offset: u64, len: u32, mut bytes: Vec<u8>) -> io::Result<Bytes> {
    let there = file.metadata()?.len().saturating_sub(offset);
    bytes.resize(there.min(len.into()) as usize, 0);
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes.into())
}

/// `open` opens the file for reading, with these flags besides.
pub fn read_uncached(
    open: impl Fn(OFlags) -> io::Result<File>,
    offset: u64,
    len: u32,
) -> io::Result<Bytes> {
    match open(OFlags::DIRECT).and_then(|file| read_direct(&file, offset, len as usize)) {
        // This file system reads only through the cache, so the pages are dropped from that.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            let file = open(OFlags::empty())?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            read(&file, offset, len, Vec::new())
        }
        result => result,
    }
}

fn read_direct(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
    let skipped = offset as usize % ALIGNMENT;
    let span = (skipped + len).next_multiple_of(ALIGNMENT);
    let mut buffer = vec![0; span + ALIGNMENT];
    let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
    let read = file.read_at(&mut buffer[start..][..span], offset - skipped as u64)?;
    let len = read.saturating_sub(skipped).min(len);
    Ok(Bytes::from(buffer).slice(start + skipped..).slice(..len))
}

/// Whether the process lacks handles or memory, which says nothing of the file.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Opens for reading. It waits out a shortage, since a failed read counts against the file.
pub fn open_waiting(path: &Path, flags: OFlags) -> io::Result<File> {
    let mut waits = 0u64;
    loop {
        match rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty()).map_err(Into::into) {
            Err(error) if is_shortage(&error) => {
                if waits.is_multiple_of(WAITS_PER_WARNING) {
                    tracing::warn!(%error, "waiting to open {}", path.display());
                }
                waits += 1;
                std::thread::sleep(SHORTAGE_WAIT);
            }
            result => return result.map(File::from),
        }
    }
}
