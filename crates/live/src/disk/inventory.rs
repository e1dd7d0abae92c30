//! Notices files that someone else has deleted from the data folder.

use super::reading::is_shortage;
use crate::folder::DataFolder;
use selvedge_types::SmolStr;
use selvedge_types::disk::{Area, DiskOp, DiskReply};
use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// A second change within this time may leave a folder's time stamp as it is.
const CLOCK_STEP: Duration = Duration::from_millis(20);

/// How many of the newest files of chunks and of the cache are watched.
const NEWEST: usize = 32;

/// A folder's device, inode and time of change.
type Stamp = (u64, u64, SystemTime);

/// The files that the core knows of. Checking them costs one `stat` while the folder is unchanged,
/// and one for each watched file once it has changed. The others are left to a [`Listing`].
#[derive(Default)]
pub struct Inventory {
    known: BTreeSet<SmolStr>,
    /// The watched files: those of journals, and the newest others.
    journals: BTreeSet<SmolStr>,
    newest: VecDeque<SmolStr>,
    /// The folder's stamp when all of those were last found.
    stamp: Option<Stamp>,
    /// The same for all files.
    listed: Option<Stamp>,
    pub is_listing: bool,
    /// Whether all that the start found is on the disk. The core hears of no file until then.
    is_durable: bool,
}

impl Inventory {
    /// Call it before the file is removed.
    pub fn forget(&mut self, file: &SmolStr) {
        self.known.remove(file);
        self.journals.remove(file);
        self.newest.retain(|it| it != file);
    }

    /// Takes an operation that has succeeded.
    pub fn note(&mut self, area: Area, op: &DiskOp, reply: &DiskReply) {
        let is_journal = matches!(area, Area::Views | Area::Roles);
        match (op, reply) {
            (DiskOp::Append { file, .. }, _) if !self.known.contains(file) => {
                self.add(file, is_journal);
            }
            (DiskOp::List { prefix }, DiskReply::Files(files)) => {
                files.iter().for_each(|it| self.add(&it.0, is_journal && !prefix.is_empty()));
            }
            _ => return,
        }
        (self.stamp, self.listed) = (None, None);
    }

    fn add(&mut self, file: &SmolStr, is_journal: bool) {
        let is_new = self.known.insert(file.clone());
        if is_journal {
            self.newest.retain(|it| it != file);
            self.journals.insert(file.clone());
        } else if is_new {
            self.newest.push_front(file.clone());
            self.newest.truncate(NEWEST);
        }
    }

    /// Whether the folder has changed since the last [`Listing`], and has files that are not watched.
    pub fn is_listing_due(&self, folder: &Path) -> bool {
        !self.is_listing
            && self.known.len() > self.journals.len() + self.newest.len()
            && (self.listed.is_none() || self.listed != stamp_of(folder))
    }

    /// The files that a listing lacks. They may be newer than it.
    pub fn on_listed(&mut self, listing: Option<&Listing>) -> Vec<SmolStr> {
        self.is_listing = false;
        let Some(listing) = listing else { return Vec::new() };
        self.listed = listing.stamp;
        listing.lacks(&self.known)
    }

    /// The files that have gone since the last check. All are looked for only if a watched
    /// one or one of the `suspects` is among them. An error means that nothing may be written.
    pub fn check(
        &mut self,
        folder: &DataFolder,
        suspects: &[SmolStr],
    ) -> anyhow::Result<Vec<SmolStr>> {
        let (began, path) = (SystemTime::now(), folder.path());
        let stamp = stamp_of(path);
        if stamp.is_some() && stamp == self.stamp && suspects.is_empty() {
            return Ok(Vec::new());
        }
        folder.restore()?;
        if !self.is_durable {
            crate::durable::sync_folder(folder.path())?;
            self.is_durable = true;
        }
        let watched = self.journals.iter().chain(&self.newest).chain(suspects);
        let is_gone = |file: &SmolStr| path.join(file.as_str()).symlink_metadata().is_err();
        let mut gone = Vec::new();
        if watched.filter(|file| self.known.contains(*file)).any(is_gone) {
            gone = match Listing::of(path) {
                // The open files can still be written, and a sync checks its own.
                Err(error) if is_shortage(&error) => return Ok(Vec::new()),
                listing => listing?.lacks(&self.known),
            };
        }
        gone.iter().for_each(|file| self.forget(file));
        self.stamp = stamp.filter(|&stamp| is_settled(stamp, began));
        Ok(gone)
    }
}

fn stamp_of(folder: &Path) -> Option<Stamp> {
    fs::metadata(folder).and_then(|it| Ok((it.dev(), it.ino(), it.modified()?))).ok()
}

/// Whether any change after `now` gives another stamp.
fn is_settled((.., changed): Stamp, now: SystemTime) -> bool {
    now.duration_since(changed).unwrap_or_else(|it| it.duration()) > CLOCK_STEP
}

/// All that is in a folder. That takes long for a large one, so no write waits for it.
pub struct Listing {
    names: HashSet<OsString>,
    stamp: Option<Stamp>,
}

impl Listing {
    pub fn of(folder: &Path) -> std::io::Result<Listing> {
        let began = SystemTime::now();
        let stamp = stamp_of(folder).filter(|&stamp| is_settled(stamp, began));
        let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
        Ok(Listing { names: names.collect::<std::io::Result<_>>()?, stamp })
    }

    fn lacks(&self, files: &BTreeSet<SmolStr>) -> Vec<SmolStr> {
        let lacks = |file: &&SmolStr| !self.names.contains(std::ffi::OsStr::new(file.as_str()));
        files.iter().filter(lacks).cloned().collect()
    }
}
