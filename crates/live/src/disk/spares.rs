//! Empty files that stand in for new ones, on a volume that has free bytes but makes no more files.
//!
//! mergerfs does so below its `minfreespace`, and any file system once its inodes are used up. A file
//! that is removed meanwhile becomes a spare, since no other could be made in its place. In a
//! pool, a spare moves to the disk that has most room before it is used.

use super::handles::Handles;
use super::pool::Pool;
use super::reading::open_waiting;
use rustix::fs::OFlags;
use selvedge_types::SmolStr;
use selvedge_types::disk::Area;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub const SPARES: usize = 48;
/// The number of a file that has yet to be emptied, or that shows whether one more can be made.
const PASSING: usize = SPARES;

/// The spare files of one data folder.
pub struct Spares {
    handles: Arc<Handles>,
    /// Whether the volume made a file when it was last asked to.
    makes_files: Mutex<bool>,
}

impl Spares {
    pub fn new(handles: Arc<Handles>) -> Spares {
        Spares { handles, makes_files: Mutex::new(false) }
    }

    fn lock(&self) -> MutexGuard<'_, bool> {
        self.makes_files.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn spare(&self, number: usize) -> PathBuf {
        self.handles.folder.join(format!("{}-{number}", super::ballast::NAME))
    }

    /// Those that `area` may have, beginning with the ones that the lesser areas may not.
    fn of(&self, area: Area) -> impl Iterator<Item = PathBuf> {
        let most = match area {
            Area::Views => SPARES,
            Area::Roles => SPARES - 12,
            Area::Chunks => SPARES / 2,
            Area::Cache => 0,
        };
        (0..most).rev().map(|number| self.spare(number))
    }

    /// Makes those that are missing. It fails unless the volume would make one more.
    pub fn top_up(&self) -> io::Result<()> {
        let mut makes_files = self.lock();
        if !*makes_files || !self.spare(0).exists() {
            *makes_files = false;
            self.reuse(Area::Views)?;
            let missing = self.of(Area::Views).filter(|it| !it.exists());
            for spare in missing.filter(|it| !self.make_in_pool(it)) {
                File::create(spare)?;
            }
            File::create(self.spare(PASSING))?;
            fs::remove_file(self.spare(PASSING))?;
            *makes_files = true;
        }
        Ok(())
    }

    /// Gives one the `name`, unless all that `area` may have are gone. Says whether it did.
    pub fn take(&self, area: Area, name: &str) -> bool {
        let (mut makes_files, path) = (self.lock(), self.handles.folder.join(name));
        *makes_files = false;
        is_absent(&path)
            && self.of(area).filter(|it| area != Area::Chunks || it.exists()).any(|spare| {
                self.make_in_pool(&spare);
                fs::rename(spare, &path).is_ok()
            })
    }

    /// Has a pool make a file while a failed write still fills its disk, so that the folder comes to
    /// be on another.
    pub fn reach_next_disk(&self) {
        *self.lock() = false;
        _ = self.top_up();
    }

    /// In a pool, makes the file on the roomiest disk, unless it exists.
    pub fn make_roomy(&self, name: &str) {
        let (_lock, path) = (self.lock(), self.handles.folder.join(name));
        if is_absent(&path) {
            self.make_in_pool(&path);
        }
    }

    /// Makes it anew on a pool's roomiest disk, and says whether it did. A power cut may leave the
    /// old one on another disk, which is why this comes before it gets a name that matters.
    fn make_in_pool(&self, spare: &Path) -> bool {
        let (folder, name) = (&self.handles.folder, format!("{}-new", super::ballast::NAME));
        Pool::of(folder).is_some_and(|pool| File::create(pool.roomiest.join(&name)).is_ok())
            && fs::rename(folder.join(name), spare).is_ok()
    }

    /// Removes the file, or makes a spare of it if `area` lacks one.
    pub fn remove(&self, area: Area, name: &SmolStr) -> io::Result<()> {
        let (makes_files, path) = (self.lock(), self.handles.folder.join(name.as_str()));
        // Another name for the same bytes may be a backup's.
        let is_own = || path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1);
        if !*makes_files
            && self.of(area).any(|it| !it.exists())
            && is_own()
            && fs::rename(&path, self.spare(PASSING)).is_ok()
        {
            self.handles.on_reused(name);
            return self.reuse(area);
        }
        drop(makes_files);
        fs::remove_file(path)
    }

    /// Empties the file that is passing, if there is one, and makes it a spare.
    fn reuse(&self, area: Area) -> io::Result<()> {
        let passing = self.spare(PASSING);
        if !passing.exists() {
            return Ok(());
        }
        let Some(spare) = self.of(area).find(|it| !it.exists()) else {
            return fs::remove_file(passing);
        };
        // No power cut may leave it empty under its old name, or with its bytes under a new one.
        open_waiting(&self.handles.folder, OFlags::empty())?.sync_all()?;
        open_waiting(&passing, OFlags::WRONLY | OFlags::TRUNC)?.sync_all()?;
        fs::rename(passing, spare)
    }
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_file_becomes_an_empty_spare_unless_it_has_another_name() {
        let folder = tempfile::tempdir().unwrap();
        let (handles, path) = (Arc::new(Handles::new(folder.path())), |it| folder.path().join(it));
        let spares = Spares::new(handles.clone());
        ["own", "linked"].into_iter().for_each(|name| fs::write(path(name), "old").unwrap());
        fs::hard_link(path("linked"), path("backup")).unwrap();
        spares.remove(Area::Chunks, &"linked".into()).unwrap();
        assert!(!spares.take(Area::Chunks, "new") && fs::read(path("backup")).unwrap() == b"old");

        let read = handles.unless_reused(|| spares.remove(Area::Chunks, &"own".into()).unwrap());
        assert!(read.is_none(), "a read under way may have met another file's bytes");
        assert!(spares.take(Area::Chunks, "new") && fs::read(path("new")).unwrap().is_empty());

        fs::write(spares.spare(PASSING), "left by a crash").unwrap();
        spares.top_up().unwrap();
        assert!(!spares.spare(PASSING).exists());
        assert!(spares.of(Area::Views).all(|it| fs::read(it).unwrap().is_empty()));
    }
}
