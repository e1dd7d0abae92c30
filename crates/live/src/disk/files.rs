//! The file operations themselves, as a disk thread runs them.

use super::append::{ALIGNMENT, Appender, Bypass};
use super::ballast::{self, Ballast};
use super::handles::Handles;
use super::pool::Pool;
use super::reading::{self, open_waiting};
use super::spares::Spares;
use crate::folder::Replaced;
use lru::LruCache;
use rustix::fs::OFlags;
use rustix::io::Errno;
use selvedge_types::disk::{Area, DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Rng, SmolStr};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Instant;

const OPEN_FOR_APPEND: NonZero<usize> = NonZero::new(8).unwrap();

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
    ballast: Arc<Ballast>,
    spares: Arc<Spares>,
    open: LruCache<SmolStr, Appending>,
    /// How much of each file with unsynced bytes is safe.
    unsynced: BTreeMap<SmolStr, u64>,
    /// After a failed sync the kernel may drop the pages and report success the next time. An empty
    /// file has none to drop.
    poisoned: BTreeSet<SmolStr>,
    /// Whether another file has taken the path of one that is open.
    pub is_replaced: bool,
    /// Whether a write has found no room in a pool, which may choose the same disk again and again,
    /// and no new file has been written since.
    has_met_end: bool,
    bypass: Bypass,
    /// The file that probes read.
    probed: Option<PathBuf>,
    switch: Arc<Switch>,
    /// Draws the syncs that the switch fails.
    rng: Rng,
}

impl Files {
    pub fn new(
        path: &Path,
        ballast: Arc<Ballast>,
        spares: Arc<Spares>,
        switch: Arc<Switch>,
        seed: u64,
    ) -> Files {
        Files {
            path: path.into(),
            ballast,
            spares,
            open: LruCache::new(OPEN_FOR_APPEND),
            unsynced: BTreeMap::new(),
            poisoned: BTreeSet::new(),
            is_replaced: false,
            has_met_end: false,
            bypass: Bypass::new(Instant::now()),
            probed: None,
            switch,
            rng: Rng::new(seed),
        }
    }

    pub fn run(&mut self, area: Area, op: &DiskOp) -> Result<DiskReply, DiskError> {
        let done = |()| DiskReply::Done;
        let result = self.check_power().and_then(|()| match op {
            DiskOp::List { prefix } => self.list(prefix).map(DiskReply::Files),
            DiskOp::Append { file, parts, sync } => self.append(area, file, parts, *sync).map(done),
            // Reads come here only when no thread can be started for them.
            DiskOp::Read { .. } | DiskOp::ReadUncached { .. } => {
                reading::run(&Handles::new(&self.path), op, Vec::new())
            }
            DiskOp::Remove { file } => self.remove(area, file).map(done),
            DiskOp::Survey => self.survey(),
            DiskOp::Probe => super::probe::run(&self.path, &mut self.probed).map(done),
        });
        let cause = result.as_ref().err().and_then(io::Error::get_ref);
        self.is_replaced |= cause.is_some_and(|it| it.is::<Replaced>());
        result.map_err(disk_error)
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
        let usable = Pool::of(&self.path).map_or(u64::MAX, |pool| pool.free);
        let free = self.ballast.survey(usable.min(space.f_bavail * space.f_frsize));
        let free = if self.switch.full.load(SeqCst) { 0 } else { free };
        let total = space.f_blocks * space.f_frsize;
        let lacks_files = self.spares.top_up().is_err_and(|it| makes_no_file(&it));
        Ok(DiskReply::Space { free, total, lacks_files })
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(SmolStr, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            // A listing of everything may meet a volume's `lost+found`.
            let is_wanted = |name: &&str| {
                name.starts_with(prefix)
                    && !name.starts_with(ballast::NAME)
                    && !(prefix.is_empty() && entry.path().is_dir())
            };
            if let Some(name) = entry.file_name().to_str().filter(is_wanted) {
                // Waiting would not help, and the core would take the file for a damaged one.
                let opened = open_waiting(&self.path_of(name), OFlags::empty());
                if opened.is_err_and(|it| it.kind() == ErrorKind::PermissionDenied) {
                    return Err(io::Error::other(DiskError::Denied(name.into())));
                }
                // A link's own length says nothing of the file that it leads to.
                let found = fs::metadata(entry.path()).or_else(|_| entry.metadata())?;
                files.push((name.into(), found.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn append(
        &mut self,
        area: Area,
        name: &SmolStr,
        parts: &[Bytes],
        sync: bool,
    ) -> io::Result<()> {
        let bytes = parts.iter().map(Bytes::len).sum();
        if bytes > 0 && self.switch.full.load(SeqCst) {
            return Err(ErrorKind::StorageFull.into());
        }
        let makes_room = |error: &io::Error, bytes: usize| {
            is_full(error) && self.ballast.give(area, bytes as u64)
        };
        if self.has_met_end && area != Area::Cache {
            self.spares.make_roomy(name);
        }
        if let Err(error) = appending(&mut self.open, &self.path, name)
            && !(makes_no_file(&error) && self.spares.take(area, name))
            && !makes_room(&error, 0)
        {
            return Err(error);
        }
        let appender = &mut appending(&mut self.open, &self.path, name)?.appender;
        // A write past the end of a file that was cut short would hide the cut behind zeros.
        appender.check()?;
        let start = appender.length;
        self.unsynced.entry(name.clone()).or_insert(start);
        let mut result = appender.append(parts, self.bypass.stage(Instant::now(), bytes, sync));
        while let Err(error) = &result {
            let written = (appender.length - start) as usize;
            if !makes_room(error, bytes - written) {
                if is_full(error) && area != Area::Cache && Pool::of(&self.path).is_some() {
                    // A large write can fail while the pool still finds its disk roomy enough.
                    let all = Bytes::from(parts.concat());
                    let mut pages = all[written..].chunks(ALIGNMENT);
                    _ = pages.try_for_each(|it| appender.append(&[all.slice_ref(it)], None));
                    self.spares.reach_next_disk();
                    self.has_met_end = true;
                }
                return result;
            }
            result = appender.append(&[Bytes::from(parts.concat()).slice(written..)], None);
        }
        self.has_met_end &= start > 0 || bytes == 0;
        if sync { self.sync(name) } else { Ok(()) }
    }

    fn sync(&mut self, name: &SmolStr) -> io::Result<()> {
        self.check_power()?;
        let open = appending(&mut self.open, &self.path, name)?;
        if open.appender.length > 0 && !self.poisoned.insert(name.clone()) {
            return Err(io::Error::other("an earlier sync of this file failed"));
        }
        if self.rng.below(1_000_000) < self.switch.failing_sync_ppm.load(SeqCst).into() {
            return Err(Errno::IO.into());
        }
        open.appender.file.sync_data()?;
        if !open.named {
            open_waiting(&self.path, OFlags::empty())?.sync_all()?;
            open.named = true;
        }
        open.appender.check()?;
        self.poisoned.remove(name);
        self.unsynced.remove(name);
        Ok(())
    }

    fn remove(&mut self, area: Area, name: &SmolStr) -> io::Result<()> {
        self.open.pop(name);
        match self.spares.remove(area, name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
        self.unsynced.remove(name);
        self.poisoned.remove(name);
        open_waiting(&self.path, OFlags::empty())?.sync_all()
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A full pool calls itself read-only if it has a disk that takes no new files.
fn makes_no_file(error: &io::Error) -> bool {
    is_full(error) || error.kind() == ErrorKind::ReadOnlyFilesystem
}

pub fn disk_error(error: io::Error) -> DiskError {
    match error.kind() {
        _ if is_full(&error) => DiskError::Full,
        ErrorKind::NotFound => DiskError::NotFound,
        _ => error.downcast().unwrap_or_else(|error| DiskError::Failed(error.to_string())),
    }
}

fn appending<'a>(
    open: &'a mut LruCache<SmolStr, Appending>,
    folder: &Path,
    name: &SmolStr,
) -> io::Result<&'a mut Appending> {
    open.try_get_or_insert_mut_ref(name, || {
        Ok(Appending { appender: Appender::open(&folder.join(name.as_str()))?, named: false })
    })
}
