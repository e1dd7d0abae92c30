//! Adding bytes to the end of a file, through the page cache or past it.

use super::stage::Stage;
use crate::folder::{Replaced, is_same};
use rustix::fs::{OFlags, fcntl_setfl};
use selvedge_types::Bytes;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Beyond this much a second, appends go straight to the disk. Filling new pages of the cache would
/// be their largest cost, and would push out chunks that are being read. Below it they are cached,
/// since new chunks are soon read.
const STREAM_BYTES: usize = 32 << 20;
/// Smaller appends are not worth a wait of their own.
const DIRECT_BYTES: usize = 256 << 10;
/// A direct write's address, offset and length are multiples of this.
pub const ALIGNMENT: usize = 4096;

/// Tells a fast stream of appends from ordinary ones.
struct AppendRate {
    second: Instant,
    /// In the second that began then, and in the one before.
    bytes: [usize; 2],
}

impl AppendRate {
    fn new(now: Instant) -> AppendRate {
        AppendRate { second: now, bytes: [0; 2] }
    }

    /// Counts an append, and says whether this second or the last has been fast.
    fn is_streaming(&mut self, now: Instant, bytes: usize) -> bool {
        match (now - self.second).as_secs() {
            0 => {}
            1 => *self = AppendRate { second: now, bytes: [0, self.bytes[0]] },
            _ => *self = AppendRate::new(now),
        }
        self.bytes[0] += bytes;
        self.bytes.iter().any(|&bytes| bytes > STREAM_BYTES)
    }
}

/// Decides which of one thread's appends go past the cache, and keeps a stage while any do.
pub struct Bypass {
    rate: AppendRate,
    stage: Option<Stage>,
}

impl Bypass {
    pub fn new(now: Instant) -> Bypass {
        Bypass { rate: AppendRate::new(now), stage: None }
    }

    /// Counts an append of `bytes`, and gives the stage if it should go past the cache.
    pub fn stage(&mut self, now: Instant, bytes: usize, sync: bool) -> Option<&mut Stage> {
        if !self.rate.is_streaming(now, bytes) {
            self.stage = None;
            return None;
        }
        if !sync || bytes < DIRECT_BYTES {
            return None;
        }
        self.stage = self.stage.take().or_else(|| Stage::new().ok());
        self.stage.as_mut()
    }
}

/// A file that is open for appending. Each write names its offset, since FUSE sends the pieces of a
/// direct write at once, and `O_APPEND` would have them land in the order of their arrival.
pub struct Appender {
    path: PathBuf,
    pub file: File,
    pub length: u64,
}

impl Appender {
    /// Opens the file, and creates it if need be.
    pub fn open(path: &Path) -> io::Result<Appender> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(Appender { path: path.into(), length: file.metadata()?.len(), file })
    }

    /// Fails unless the path still leads to this file, and that ends where this left it.
    pub fn check(&self) -> io::Result<()> {
        let changed = || {
            let path = self.path.display();
            Err(io::Error::other(format!("another program has deleted or changed {path}")))
        };
        let named = match std::fs::metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return changed(),
            named => named?,
        };
        let open = self.file.metadata()?;
        if !is_same(&named, &open) {
            return Err(io::Error::other(Replaced));
        }
        if open.nlink() > 0 && open.len() == self.length { Ok(()) } else { changed() }
    }

    /// Appends `parts`. With a stage, their whole pages go past the cache.
    pub fn append(&mut self, parts: &[Bytes], stage: Option<&mut Stage>) -> io::Result<()> {
        let parts = parts.iter().filter(|part| !part.is_empty());
        let mut slices: Vec<_> = parts.map(|part| IoSlice::new(part)).collect();
        let mut left: usize = slices.iter().map(|part| part.len()).sum();
        let mut rest = &mut slices[..];
        if let Some(stage) = stage {
            let head = (self.length.next_multiple_of(ALIGNMENT as u64) - self.length) as usize;
            let head = stage.gather(&mut rest, head.min(left));
            self.write(&mut [IoSlice::new(head)])?;
            left -= head.len();
            while left >= ALIGNMENT {
                let pages = stage.gather(&mut rest, left / ALIGNMENT * ALIGNMENT);
                self.write_direct(pages)?;
                left -= pages.len();
            }
        }
        self.write(rest)
    }

    /// What the file system won't take directly goes through the cache.
    fn write_direct(&mut self, mut pages: &[u8]) -> io::Result<()> {
        if fcntl_setfl(&self.file, OFlags::DIRECT).is_ok() {
            let before = self.length;
            let result = self.write(&mut [IoSlice::new(pages)]);
            fcntl_setfl(&self.file, OFlags::empty())?;
            match result {
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                result => return result,
            }
            pages = &pages[(self.length - before) as usize..];
        }
        self.write(&mut [IoSlice::new(pages)])
    }

    fn write(&mut self, mut slices: &mut [IoSlice]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            match rustix::io::pwritev(&self.file, slices, self.length).map_err(io::Error::from) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => {
                    let written = result?;
                    self.length += written as u64;
                    IoSlice::advance_slices(&mut slices, written);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::stage::STAGE_BYTES;
    use selvedge_types::{Duration, Rng};

    #[test]
    fn only_a_fast_stream_goes_past_the_cache() {
        let start = Instant::now();
        let mut bypass = Bypass::new(start);
        let mut at = |ms, bytes, sync| {
            bypass.stage(start + Duration::from_millis(ms), bytes, sync).is_some()
        };
        assert!(!at(0, STREAM_BYTES, true) && !at(1000, STREAM_BYTES, true));
        assert!(at(1500, DIRECT_BYTES, true) && at(2500, DIRECT_BYTES, true));
        assert!(!at(2500, DIRECT_BYTES - 1, true) && !at(2500, DIRECT_BYTES, false));
        assert!(!at(3500, DIRECT_BYTES, true));
        assert!(bypass.stage.is_none());
    }

    #[test]
    fn direct_and_cached_appends_of_any_shape_read_back_in_order() {
        let (mut rng, named) = (Rng::new(1), tempfile::NamedTempFile::new().unwrap());
        let (mut appender, mut expected) = (Appender::open(named.path()).unwrap(), Vec::new());
        let sizes = [0, 1, 40, ALIGNMENT - 1, ALIGNMENT, DIRECT_BYTES, STAGE_BYTES + 7];
        let mut shapes = vec![vec![DIRECT_BYTES], vec![STAGE_BYTES, ALIGNMENT]];
        shapes.extend((0..24).map(|count| (0..count % 5).map(|_| rng.pick(&sizes)).collect()));
        let mut stage = Stage::new().unwrap();
        for shape in shapes {
            let mut parts: Vec<_> = shape.into_iter().map(|size| vec![0; size]).collect();
            parts.iter_mut().for_each(|part| rng.fill(part));
            expected.extend(parts.concat());
            let parts = Vec::from_iter(parts.into_iter().map(Bytes::from));
            appender.append(&parts, Some(&mut stage)).unwrap();
            assert_eq!(appender.length, expected.len() as u64);
            assert!(std::fs::read(&named).unwrap() == expected);
            assert!(!rustix::fs::fcntl_getfl(&appender.file).unwrap().contains(OFlags::APPEND));
        }
    }
}
