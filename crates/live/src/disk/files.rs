//! The file operations themselves, as a disk thread runs them.

use super::append::{ALIGNMENT, Appender, Bypass};
use super::ballast::{BALLAST_BYTES, Ballast};
use lru::LruCache;
use rustix::fs::{Advice, Mode, OFlags};
use rustix::io::Errno;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Rng, SmolStr};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

const OPEN_FOR_APPEND: NonZero<usize> = NonZero::new(8).unwrap();
const SHORTAGE_WAIT: Duration = Duration::from_millis(50);
const WAITS_PER_WARNING: u64 = 200;

/// The disk's part of the fault switch.
#[derive(Default)]
pub struct Switch {
    pub full: AtomicBool,
    pub failing_sync_ppm: AtomicU32,
    pub powered_off: AtomicBool,
}

struct Appending {
    appender: Appender,
    /// Whether the folder has been synced since the file was opened.
    named: bool,
}

/// The files that one thread changes.
pub struct Files {
    path: PathBuf,
    ballast: Ballast,
    open: LruCache<SmolStr, Appending>,
    /// How much of each file with unsynced bytes is safe.
    unsynced: BTreeMap<SmolStr, u64>,
    /// After a failed sync the kernel may drop the pages and report success the next time.
    poisoned: BTreeSet<SmolStr>,
    bypass: Bypass,
    switch: Arc<Switch>,
    /// Draws the syncs that the switch fails.
    rng: Rng,
}

impl Files {
    pub fn new(path: &Path, switch: Arc<Switch>, seed: u64) -> Files {
        Files {
            path: path.into(),
            ballast: Ballast::default(),
            open: LruCache::new(OPEN_FOR_APPEND),
            unsynced: BTreeMap::new(),
            poisoned: BTreeSet::new(),
            bypass: Bypass::new(Instant::now()),
            switch,
            rng: Rng::new(seed),
        }
    }

    pub fn run(&mut self, op: &DiskOp) -> Result<DiskReply, DiskError> {
        let done = |()| DiskReply::Done;
        let result = self.check_power().and_then(|()| match op {
            DiskOp::List { prefix } => self.list(prefix).map(DiskReply::Files),
            DiskOp::Append { file, parts, sync } => self.append(file, parts, *sync).map(done),
            DiskOp::Read { file, offset, len } => {
                self.read(file, *offset, *len).map(DiskReply::Data)
            }
            DiskOp::ReadUncached { file, offset, len } => {
                self.read_uncached(file, *offset, *len).map(DiskReply::Data)
            }
            DiskOp::Remove { file } => self.remove(file).map(done),
            DiskOp::Survey => self.survey(),
        });
        result.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                self.ballast.give_up();
                DiskError::Full
            }
            ErrorKind::NotFound => DiskError::NotFound,
            _ => error.downcast().unwrap_or_else(|error| DiskError::Failed(error.to_string())),
        })
    }

    /// Does to the files what a power cut would.
    pub fn drop_unsynced(&mut self) -> io::Result<()> {
        self.unsynced.iter().try_for_each(|(name, &safe)| match safe {
            0 => fs::remove_file(self.path_of(name)),
            _ => File::options().write(true).open(self.path_of(name))?.set_len(safe),
        })
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn check_power(&self) -> io::Result<()> {
        if self.switch.powered_off.load(SeqCst) {
            Err(io::Error::other("no power"))
        } else {
            Ok(())
        }
    }

    fn survey(&mut self) -> io::Result<DiskReply> {
        let space = rustix::fs::statvfs(&self.path)?;
        if space.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY) {
            return Err(Errno::ROFS.into());
        }
        let free = space.f_bavail * space.f_frsize;
        if free < BALLAST_BYTES && self.ballast.give_up() {
            return self.survey();
        }
        self.ballast.take(&self.path, free);
        let free = if self.switch.full.load(SeqCst) { 0 } else { free };
        Ok(DiskReply::Space { free, total: space.f_blocks * space.f_frsize })
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(SmolStr, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().filter(|name| name.starts_with(prefix)) {
                // Waiting would not help, and the core would take the file for a damaged one.
                if self.open_to_read(name).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
                {
                    return Err(io::Error::other(DiskError::Denied(name.into())));
                }
                files.push((name.into(), entry.metadata()?.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn open_to_read(&self, name: &str) -> io::Result<File> {
        open_waiting(&self.path_of(name), OFlags::empty())
    }

    fn read_uncached(&self, name: &str, offset: u64, len: u32) -> io::Result<Bytes> {
        match self.read_direct(name, offset, len as usize) {
            // This file system reads only through the cache, so the pages are dropped from that.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                rustix::fs::fadvise(self.open_to_read(name)?, 0, None, Advice::DontNeed)?;
                self.read(name, offset, len)
            }
            result => result,
        }
    }

    fn read_direct(&self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        let file = open_waiting(&self.path_of(name), OFlags::DIRECT)?;
        let skipped = offset as usize % ALIGNMENT;
        let span = (skipped + len).next_multiple_of(ALIGNMENT);
        let mut buffer = vec![0; span + ALIGNMENT];
        let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        let read = file.read_at(&mut buffer[start..][..span], offset - skipped as u64)?;
        let len = read.saturating_sub(skipped).min(len);
        Ok(Bytes::from(buffer).slice(start + skipped..).slice(..len))
    }

    fn read(&self, name: &str, offset: u64, len: u32) -> io::Result<Bytes> {
        let file = self.open_to_read(name)?;
        let there = file.metadata()?.len().saturating_sub(offset);
        let mut bytes = vec![0; there.min(len.into()) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn append(&mut self, name: &SmolStr, parts: &[Bytes], sync: bool) -> io::Result<()> {
        let bytes = parts.iter().map(Bytes::len).sum();
        if bytes > 0 && self.switch.full.load(SeqCst) {
            return Err(ErrorKind::StorageFull.into());
        }
        let appender = &mut appending(&mut self.open, &self.path, name)?.appender;
        self.unsynced.entry(name.clone()).or_insert(appender.length);
        appender.append(parts, self.bypass.stage(Instant::now(), bytes, sync))?;
        if sync { self.sync(name) } else { Ok(()) }
    }

    fn sync(&mut self, name: &SmolStr) -> io::Result<()> {
        self.check_power()?;
        let open = appending(&mut self.open, &self.path, name)?;
        if !self.poisoned.insert(name.clone()) {
            return Err(io::Error::other("an earlier sync of this file failed"));
        }
        if self.rng.below(1_000_000) < self.switch.failing_sync_ppm.load(SeqCst).into() {
            return Err(Errno::IO.into());
        }
        open.appender.file.sync_data()?;
        let synced = open.appender.file.metadata()?;
        if synced.nlink() == 0 || synced.len() != open.appender.length {
            return Err(io::Error::other(format!("another program has deleted or changed {name}")));
        }
        if !open.named {
            open_waiting(&self.path, OFlags::empty())?.sync_all()?;
            open.named = true;
        }
        self.poisoned.remove(name);
        self.unsynced.remove(name);
        Ok(())
    }

    fn remove(&mut self, name: &SmolStr) -> io::Result<()> {
        match fs::remove_file(self.path_of(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
        self.open.pop(name);
        self.unsynced.remove(name);
        self.poisoned.remove(name);
        open_waiting(&self.path, OFlags::empty())?.sync_all()
    }
}

/// Whether the process lacks handles or memory, which says nothing of the file.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Opens for reading. It waits out a shortage, since a failed read counts against the file.
fn open_waiting(path: &Path, flags: OFlags) -> io::Result<File> {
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

fn appending<'a>(
    open: &'a mut LruCache<SmolStr, Appending>,
    folder: &Path,
    name: &SmolStr,
) -> io::Result<&'a mut Appending> {
    open.try_get_or_insert_mut_ref(name, || {
        let file = File::options().create(true).append(true).open(folder.join(name.as_str()))?;
        Ok(Appending { appender: Appender { length: file.metadata()?.len(), file }, named: false })
    })
}
