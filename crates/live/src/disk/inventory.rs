//! Notices files that someone else has deleted from the data folder.

use super::reading::is_shortage;
use crate::folder::DataFolder;
use selvedge_types::SmolStr;
use selvedge_types::disk::{DiskOp, DiskReply};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

/// A second change within this time may leave a folder's time stamp as it is.
const CLOCK_STEP: Duration = Duration::from_millis(20);

/// The files that the core knows of. Checking them costs one `stat` while the folder is unchanged.
#[derive(Default)]
pub struct Inventory {
    known: BTreeSet<SmolStr>,
    /// The folder's device, inode and time of change when all were last found.
    stamp: Option<(u64, u64, SystemTime)>,
    /// Whether all that the start found is on the disk. The core hears of no file until then.
    is_durable: bool,
}

impl Inventory {
    /// Call it before the file is removed.
    pub fn forget(&mut self, file: &SmolStr) {
        self.known.remove(file);
    }

    /// Takes an operation that has succeeded.
    pub fn note(&mut self, op: &DiskOp, reply: &DiskReply) {
        match (op, reply) {
            (DiskOp::Append { file, .. }, _) if !self.known.contains(file) => {
                self.known.insert(file.clone());
            }
            (_, DiskReply::Files(files)) => self.known.extend(files.iter().map(|it| it.0.clone())),
            _ => return,
        }
        self.stamp = None;
    }

    /// The files that have gone since the last check. An error means that nothing may be written.
    pub fn check(&mut self, folder: &DataFolder) -> anyhow::Result<Vec<SmolStr>> {
        let stamp =
            fs::metadata(folder.path()).and_then(|it| Ok((it.dev(), it.ino(), it.modified()?)));
        let stamp = stamp.ok();
        if stamp.is_some() && stamp == self.stamp {
            return Ok(Vec::new());
        }
        let began = SystemTime::now();
        folder.restore()?;
        if !self.is_durable {
            crate::durable::sync_folder(folder.path())?;
            self.is_durable = true;
        }
        let entries = match fs::read_dir(folder.path()) {
            // The open files can still be written, and a sync checks its own.
            Err(error) if is_shortage(&error) => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut gone = self.known.clone();
        for entry in entries {
            entry?.file_name().to_str().map(|name| gone.remove(name));
        }
        self.known.retain(|name| !gone.contains(name));
        let age = |at: SystemTime| began.duration_since(at).unwrap_or_else(|it| it.duration());
        self.stamp = stamp.filter(|&(.., changed)| age(changed) > CLOCK_STEP);
        Ok(gone.into_iter().collect())
    }
}
