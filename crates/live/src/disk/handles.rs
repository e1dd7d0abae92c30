//! The files that are open for reading. Opening or closing one may wait for the disk, so only disk
//! threads do either, and never under the lock.

use super::reading::open_waiting;
use lru::LruCache;
use rustix::fs::{Advice, OFlags, fadvise, fstat};
use rustix::process::{Resource, getrlimit};
use selvedge_types::SmolStr;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const MOST_OPEN: u64 = 2048;

/// They take at most one in this many of the process's handles, since links need the rest.
const LIMIT_SHARE: u64 = 8;

/// A deleted file can still be read, and nothing must be acknowledged from it. On FUSE, asking
/// waits for the daemon.
pub fn has_name(file: &File) -> bool {
    fstat(file).is_ok_and(|it| it.st_nlink > 0)
}

pub struct Handles {
    pub folder: PathBuf,
    open: Mutex<LruCache<SmolStr, Arc<File>>>,
    /// How many removed files have been given other contents.
    reused: AtomicU64,
}

impl Handles {
    pub fn new(folder: &Path) -> Handles {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most = NonZero::new(MOST_OPEN.min(limit / LIMIT_SHARE) as usize);
        let open = Mutex::new(LruCache::new(most.unwrap_or(NonZero::<usize>::MIN)));
        Handles { folder: folder.into(), open, reused: AtomicU64::new(0) }
    }

    /// The file, if it is open already. This never waits for the disk.
    pub fn find(&self, name: &SmolStr) -> Option<Arc<File>> {
        self.lock().get(name).cloned()
    }

    pub fn open(&self, name: &SmolStr) -> io::Result<Arc<File>> {
        if let Some(file) = self.find(name).filter(|file| has_name(file)) {
            return Ok(file);
        }
        self.close(name);
        let reused = self.reused.load(SeqCst);
        let file = Arc::new(open_waiting(&self.folder.join(name.as_str()), OFlags::empty())?);
        // Neighbours in a segment have nothing to do with each other, so reading ahead is waste.
        _ = fadvise(&file, 0, None, Advice::Random);
        let _displaced = {
            let mut open = self.lock();
            (self.reused.load(SeqCst) == reused).then(|| open.push(name.clone(), file.clone()))
        };
        // If it was removed meanwhile, the handle would keep its space taken.
        if !has_name(&file) {
            self.close(name);
        }
        Ok(file)
    }

    pub fn close(&self, name: &SmolStr) {
        let _closed = self.lock().pop(name);
    }

    /// The file has lost its name, and is about to get other contents.
    pub fn on_reused(&self, name: &SmolStr) {
        let _closed = {
            let mut open = self.lock();
            self.reused.fetch_add(1, SeqCst);
            open.pop(name)
        };
    }

    /// The result of `read`, unless that may have met such contents.
    pub fn unless_reused<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        let before = self.reused.load(SeqCst);
        let result = read();
        (self.reused.load(SeqCst) == before).then_some(result)
    }

    fn lock(&self) -> MutexGuard<'_, LruCache<SmolStr, Arc<File>>> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
