//! The file operations themselves, as a disk thread runs them.

use super::append::{Appender, Bypass};
use lru::LruCache;
use rustix::io::Errno;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Rng, SmolStr};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::unix::fs::FileExt;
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
    folder: File,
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
    pub fn new(path: &Path, switch: Arc<Switch>, seed: u64) -> io::Result<Files> {
        Ok(Files {
            path: path.into(),
            folder: File::open(path)?,
            open: LruCache::new(OPEN_FOR_APPEND),
            unsynced: BTreeMap::new(),
            poisoned: BTreeSet::new(),
            bypass: Bypass::new(Instant::now()),
            switch,
            rng: Rng::new(seed),
        })
    }

    pub fn run(&mut self, op: &DiskOp) -> Result<DiskReply, DiskError> {
        let done = |()| DiskReply::Done;
        let result = self.check_power().and_then(|()| match op {
            DiskOp::List { prefix } => self.list(prefix).map(DiskReply::Files),
            DiskOp::Append { file, parts, sync } => self.append(file, parts, *sync).map(done),
            DiskOp::Read { file, offset, len } => {
                self.read(file, *offset, *len).map(DiskReply::Data)
            }
            DiskOp::Remove { file } => self.remove(file).map(done),
            DiskOp::Survey => self.survey(),
        });
        result.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskError::Full,
            ErrorKind::NotFound => DiskError::NotFound,
            _ => DiskError::Failed(error.to_string()),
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

    fn survey(&self) -> io::Result<DiskReply> {
        let space = rustix::fs::statvfs(&self.path)?;
        let free = if self.switch.full.load(SeqCst) { 0 } else { space.f_bavail * space.f_frsize };
        Ok(DiskReply::Space { free, total: space.f_blocks * space.f_frsize })
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(SmolStr, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().filter(|name| name.starts_with(prefix)) {
                // The core would take a file that it may not read for a damaged one, and remove it.
                if self.open_to_read(name).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
                {
                    return Err(io::Error::other(format!("this user may not read {name}")));
                }
                files.push((name.into(), entry.metadata()?.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    /// Waits out a shortage of handles or memory, since a failed read counts against the file.
    fn open_to_read(&self, name: &str) -> io::Result<File> {
        let is_shortage = |error: &io::Error| {
            matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
        };
        let mut waits = 0u64;
        loop {
            match File::open(self.path_of(name)) {
                Err(error) if is_shortage(&error) => {
                    if waits.is_multiple_of(WAITS_PER_WARNING) {
                        tracing::warn!(%error, "waiting to open {name}");
                    }
                    waits += 1;
                    std::thread::sleep(SHORTAGE_WAIT);
                }
                result => return result,
            }
        }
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
        if !open.named {
            self.folder.sync_all()?;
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
        self.folder.sync_all()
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
