//! A second reading of a journal's files, beside its writing.

use super::format::Start;
use super::replay::Replay;
use super::{Journal, JournalNotice};
use alloc::collections::VecDeque;
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, SmolStr};

/// Gives the records that were written when it began, up to the first that is lost. Its user reads
/// the files.
#[derive(Clone, Debug)]
pub struct Rereading {
    start: Start,
    /// Each one's number, name and size.
    files: VecDeque<(u64, SmolStr, u64)>,
    replay: Replay,
}

impl Journal {
    /// Begins at the last checkpoint.
    pub fn reread(&self) -> Rereading {
        let start = self.files.start();
        let replay = Replay { last: start.after, highest: start.after, ..Replay::default() };
        Rereading { start, files: self.files.logs().collect(), replay }
    }
}

impl Rereading {
    /// The read of the next file, if there is one.
    pub fn next_read(&self) -> Option<DiskOp> {
        let (_, name, size) = self.files.front()?;
        let len = u32::try_from(*size).unwrap_or(u32::MAX);
        Some(DiskOp::Read { file: name.clone(), offset: 0, len })
    }

    /// Takes that file's bytes, or none if it is gone, and gives its records.
    pub fn take(&mut self, cx: &mut Cx, bytes: &Bytes) -> impl Iterator<Item = Bytes> + use<> {
        let (file, name, _) = self.files.pop_front().expect("it has been read");
        let mut notices = VecDeque::new();
        self.replay.read(cx, file, &name, bytes, &mut notices);
        notices.into_iter().filter_map(|notice| match notice {
            JournalNotice::Record(record) => Some(record),
            _ => None,
        })
    }

    /// Whether a later checkpoint may have removed its files.
    pub fn is_overtaken(&self, journal: &Journal) -> bool {
        self.start != journal.files.start()
    }
}
