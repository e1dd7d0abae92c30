//! Looks at all of a tree, to learn whether it has stood still since the last look.
//!
//! **What is read between two looks that agree is the tree of one moment.**

use super::folder::{Folder, name_in};
use super::own_files;
use rustix::fs::{FileType, Stat};
use selvedge_dataset::{Kind, Result, check_depth, join};
use std::collections::HashMap;
use std::time::{Duration, SystemTime};

/// A smaller file is read again whenever its folder is, so that it takes no memory.
const REMEMBERED_BYTES: i64 = 256 << 10;

/// How long changes can get the same time, on disks with and without fractions of seconds.
const TICK: Duration = Duration::from_millis(20);
const COARSE_TICK: Duration = Duration::from_millis(2020);

/// It has no inode numbers, which some disks draw anew for what the kernel has forgotten.
pub type Mark = blake3::Hash;

#[derive(Default)]
pub struct Look {
    /// The folders and the large files, by their paths.
    seen: HashMap<Vec<u8>, Seen>,
    /// The time and the path of the last change.
    newest: ((i64, u32), Vec<u8>),
    /// The first of a fabric's own files, and why that matters.
    pub objection: Option<(Vec<u8>, String)>,
}

struct Seen {
    inode: u64,
    /// Covers all that is under it.
    mark: Mark,
    read: Option<Kind>,
}

impl Look {
    /// An error of `go_on` ends it.
    pub fn at(root: &Folder, go_on: &mut impl FnMut() -> Result) -> Result<Look> {
        let mut look = Look::default();
        look.entry(root, b".", Vec::new(), go_on)?;
        Ok(look)
    }

    /// What can't be seen is left for the reading to report.
    fn entry(
        &mut self,
        folder: &Folder,
        name: &[u8],
        path: Vec<u8>,
        go_on: &mut impl FnMut() -> Result,
    ) -> Result<Mark> {
        go_on()?;
        let mut mark = blake3::Hasher::new();
        let Ok(stat) = folder.stat(name) else { return Ok(mark.finalize()) };
        self.stamp(&stat, &path, &mut mark);
        if self.objection.is_none() {
            self.objection = own_files::objection(folder, name).map(|why| (path.clone(), why));
        }
        let is_folder = FileType::from_raw_mode(stat.st_mode).is_dir();
        if is_folder
            && check_depth(&path).is_ok()
            && let Ok(inner) = folder.at(name)
        {
            let keys = inner.keys().unwrap_or_default();
            // A listing can miss a name that is replaced meanwhile.
            inner.own_stat().iter().for_each(|after| self.stamp(after, &path, &mut mark));
            for key in keys {
                let below = self.entry(&inner, name_in(&key), join(&path, name_in(&key)), go_on)?;
                mark.update(&key).update(&[0]).update(below.as_bytes());
            }
        }
        let mark = mark.finalize();
        if is_folder || stat.st_size >= REMEMBERED_BYTES {
            self.seen.insert(path, Seen { inode: stat.st_ino, mark, read: None });
        }
        Ok(mark)
    }

    fn stamp(&mut self, stat: &Stat, path: &[u8], mark: &mut blake3::Hasher) {
        let (changed, nanos) = (stat.st_ctime, stat.st_ctime_nsec as u32);
        let modified = [stat.st_mtime, stat.st_mtime_nsec as i64];
        let others = [stat.st_size, stat.st_mode.into(), changed, nanos.into()];
        modified.iter().chain(&others).for_each(|it| _ = mark.update(&it.to_le_bytes()));
        if (changed, nanos) >= self.newest.0 {
            self.newest = ((changed, nanos), path.into());
        }
    }

    /// Waits until any further change gets a time of its own.
    pub fn let_the_clock_tick(&self) {
        let (seconds, nanos) = self.newest.0;
        let tick = if nanos == 0 { COARSE_TICK } else { TICK };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let age = now.saturating_sub(Duration::new(seconds.max(0) as u64, nanos));
        std::thread::sleep(tick.saturating_sub(age));
    }

    /// The path of what was changed last.
    pub fn newest(&self) -> &[u8] {
        &self.newest.1
    }

    pub fn agrees_with(&self, other: &Look) -> bool {
        self.mark() == other.mark()
    }

    /// Stands for all that it has seen.
    pub fn mark(&self) -> Option<Mark> {
        self.seen.get(&b""[..]).map(|root| root.mark)
    }

    /// Notes what was read at `path` after this look.
    pub fn remember(&mut self, path: &[u8], stat: &Stat, kind: &Kind) {
        if let Some(seen) = self.seen.get_mut(path).filter(|it| it.inode == stat.st_ino) {
            seen.read = Some(kind.clone());
        }
    }

    /// Takes over what was read after an `earlier` look, and has not changed since that.
    pub fn inherit(&mut self, earlier: Look) {
        for (path, old) in earlier.seen {
            let is_same = |it: &&mut Seen| (it.inode, it.mark) == (old.inode, old.mark);
            if let Some(seen) = self.seen.get_mut(&path).filter(is_same) {
                seen.read = old.read;
            }
        }
    }

    pub fn recall(&self, path: &[u8], stat: &Stat) -> Option<Kind> {
        self.seen.get(path).filter(|it| it.inode == stat.st_ino)?.read.clone()
    }
}
