//! Small files that are written many at a time, and get their names after one sync of the disk.
//!
//! **No draft gets its name before its bytes are on the disk.**

use super::copy::Copy;
use super::folder::{Folder, unfinished_name};
use super::swaps::Fate;
use selvedge_dataset::{Entry, File, Kind, Modified, join};
use selvedge_types::Hash;
use std::io::{Result, Write};
use std::time::{Duration, Instant};

/// A larger file is streamed, and synced by itself.
pub const FILE_BYTES: u64 = 256 << 10;

/// Drafts wait for their sync until they take so much memory, the first is so old, or the files that
/// they replace take so much room beside them.
const MEMORY: u64 = 12 << 20;
const LONGEST: Duration = Duration::from_secs(2);
const REPLACED_BYTES: u64 = 8 << 20;

/// A file or a link that is whole, under an unfinished name.
pub struct Draft {
    pub entry: Entry,
    name: Vec<u8>,
    fate: Fate,
}

impl Draft {
    /// A small file's entry has its bytes.
    fn memory(&self) -> u64 {
        let totals = self.entry.kind.totals();
        size_of::<Draft>() as u64 + if totals.chunks == 0 { totals.bytes } else { 0 }
    }
}

/// The drafts of one job, with their folder's path.
pub type Drafts = (Vec<u8>, Vec<Draft>);

/// Drafts that have yet to be synced.
#[derive(Default)]
pub struct Unsynced {
    all: Vec<Drafts>,
    memory: u64,
    replaced_bytes: u64,
    since: Option<Instant>,
}

impl Unsynced {
    pub fn add(&mut self, copy: &Copy, (above, drafts): Drafts) {
        let replaces = |it: &&Draft| copy.item(&join(&above, &it.entry.name)).is_some();
        let room = |it: &Draft| it.entry.kind.totals().bytes.next_multiple_of(4096);
        self.replaced_bytes += drafts.iter().filter(replaces).map(room).sum::<u64>();
        self.memory += drafts.iter().map(Draft::memory).sum::<u64>();
        self.since.get_or_insert_with(Instant::now);
        self.all.push((above, drafts));
    }

    /// Gives them up if it is time, or nothing else is left to do.
    pub fn take(&mut self, is_idle: bool) -> Option<Vec<Drafts>> {
        let is_old = self.since?.elapsed() >= LONGEST;
        (is_idle || is_old || self.memory >= MEMORY || self.replaced_bytes >= REPLACED_BYTES)
            .then(|| std::mem::take(self).all)
    }
}

impl Copy {
    /// Makes the draft `name` of the file at `path`.
    pub fn begin_file(
        &self,
        folder: &Folder,
        name: &[u8],
        path: &[u8],
        file: &File,
    ) -> Result<std::fs::File> {
        let mode = if file.is_executable { 0o777 } else { 0o666 };
        // It gets the mode of the file that it replaces only at the end.
        folder.create(name, if self.item(path).is_some() { mode & 0o700 } else { mode })
    }

    /// Gives a draft that has all its bytes its note and its time.
    pub fn end_file(
        &self,
        (folder, name, open): (&Folder, &[u8], &std::fs::File),
        path: &[u8],
        content: Hash,
        time: Modified,
    ) -> Result<()> {
        self.notes.add(&self.root, open, path, content);
        folder.set_time(name, time)
    }

    /// Writes files with their bytes, and links. It syncs those that a sync of the root's disk would miss.
    pub fn draft_all(
        &self,
        folder: &Folder,
        above: &[u8],
        entries: Vec<(Entry, Fate, Vec<u8>)>,
    ) -> Result<Vec<Draft>> {
        let is_synced_later = folder.is_synced_with(&self.root);
        let draft = |(entry, fate, bytes): (Entry, _, Vec<u8>)| {
            let name = unfinished_name(&entry.name);
            match &entry.kind {
                Kind::File(file) => {
                    let path = join(above, &entry.name);
                    let mut open = self.begin_file(folder, &name, &path, file)?;
                    open.write_all(&bytes)?;
                    self.end_file((folder, &name, &open), &path, file.hash(), entry.modified)?;
                    if !is_synced_later {
                        open.sync_all()?;
                    }
                }
                Kind::Link(target) => {
                    folder.create_link(&name, target)?;
                    folder.set_time(&name, entry.modified)?;
                }
                Kind::Folder(_) => unreachable!("a folder is entered"),
            }
            Ok(Draft { entry, name, fate })
        };
        entries.into_iter().map(draft).collect()
    }

    /// Gives synced drafts their names. It stops at a path that somebody else has changed, and gives that.
    pub fn name_all(&self, folder: &Folder, (above, drafts): &Drafts) -> Result<Option<Vec<u8>>> {
        for Draft { entry, name, fate } in drafts {
            let path = join(above, &entry.name);
            if !self.replace(folder, (name, &entry.kind), &path, *fate)? {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}
