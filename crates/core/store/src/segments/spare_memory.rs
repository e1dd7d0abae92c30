//! Copies of the index's runs in memory that nothing else needs, where a seek is slow.
//!
//! Bodies pass through the page cache faster than a block of the index is read again, so without
//! these a read seeks twice. A copy only answers in place of the disk, and is checked as that is.
//! See journal/decisions/disks/the-index-in-spare-memory.md.

use super::index::Blocks;
use super::storing::Stored;
use super::{Job, Segments};
use alloc::collections::BTreeMap;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Cx, Duration, Time};

/// The copies take one part in so many of what the index leaves of its budget.
const SHARE: u64 = 3;

/// How long the runs and the budget go unwatched at most, while the store is in use.
const REVIEW: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    runs: BTreeMap<u32, Bytes>,
    is_reading: bool,
    review_at: Time,
    /// Whether the last review found a copy of every run.
    pub are_all: bool,
}

impl Copies {
    /// The bytes of `blocks`, if their run has a copy. One that has them wrong is dropped.
    pub fn read(&mut self, blocks: &Blocks) -> Option<Bytes> {
        let run = self.runs.get(&blocks.run)?;
        if run.get(blocks.range.clone()).is_some_and(|it| blocks.are(it)) {
            return Some(run.slice(blocks.range.clone()));
        }
        self.runs.remove(&blocks.run);
        None
    }

    /// Keeps a run, unless the next review finds no room for it.
    pub fn keep(&mut self, now: Time, run: u32, bytes: Bytes) {
        self.runs.insert(run, bytes);
        self.review_at = now;
    }

    pub fn on_read(&mut self, now: Time, run: u32, result: Result<DiskReply, DiskError>) {
        self.is_reading = false;
        self.review_at = now + REVIEW;
        if let Ok(DiskReply::Data(bytes)) = result {
            self.keep(now, run, bytes);
        }
    }
}

impl<T> Segments<T> {
    pub(super) fn do_copies_pay(&self) -> bool {
        self.jobs.queue.delay() >= self.tuning.index.slow_seek
    }

    /// Drops the copies that are outdated or no longer fit, and reads one more if that pays.
    pub(super) fn copy_runs(&mut self, cx: &mut Cx) {
        if cx.now < self.copies.review_at || self.recovery.is_some() {
            return;
        }
        let pays = self.do_copies_pay();
        let mut room = self.budget.for_new.saturating_sub(self.index_memory()) / SHARE;
        let mut fits = |len| room.checked_sub(len).map(|left| room = left).is_some();
        let (copies, runs) = (&mut self.copies, &self.holdings.index.runs);
        copies.runs.retain(|run, it| runs.guides.contains_key(run) && fits(it.len() as u64));
        let is_on_disk = |run| !copies.runs.contains_key(run) && !runs.resident.contains_key(run);
        let mut on_disk = runs.guides.iter().filter(|it| is_on_disk(it.0)).peekable();
        let are_all = on_disk.peek().is_none();
        let next = on_disk.find(|(_, guides)| fits(guides.range.start.into()));
        (copies.are_all, copies.review_at) = (are_all, cx.now + REVIEW);
        if let Some((&run, guides)) = next.filter(|_| pays && !copies.is_reading) {
            cx.mark("index-copies-run");
            copies.is_reading = true;
            let (file, len) = (Stored::Run.name(run), guides.range.start);
            self.jobs.start(cx, Job::CopyRun(run), DiskOp::Read { file, offset: 0, len });
        }
    }
}
