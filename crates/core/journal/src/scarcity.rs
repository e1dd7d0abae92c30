//! What a journal does so that crashes don't use up a disk that is short of space.
//!
//! A crash can leave an unfinished checkpoint, a torn batch, and a batch that the next start would
//! write again. Nothing frees these but a checkpoint, and they would take its room.

use super::{Journal, Loss};
use selvedge_types::Cx;

/// A batch of this size that can't be spared begins a file, which can be removed if it is torn.
const LARGE_BATCH: u64 = 16 << 10;

const BLOCK: u64 = 4096;

/// A file takes whole blocks. From this size on, that wastes little of a checkpoint's room.
const THRIFTY_FILE: u64 = 256 << 10;

/// How long a file may grow on a volume that makes no more.
const LONGEST_FILE: u64 = 256 << 20;

/// Each start leaves a short file. There, more than this many are worth a checkpoint.
const SHORT_FILES: u64 = 3;

impl Journal {
    /// Has a start write nothing again until [`set_spare`](Journal::set_spare) is called. Call that
    /// once replay is over, if the answer depends on what it gave.
    pub fn await_measure(&mut self) {
        self.spare = None;
    }

    /// Says how many bytes may be wasted.
    pub fn set_spare(&mut self, bytes: u64) {
        self.spare = Some(bytes);
    }

    /// Says whether the volume makes only a few more files than are removed.
    pub fn set_lacks_files(&mut self, lacks_files: bool) {
        self.lacks_files = lacks_files;
    }

    /// Whether a checkpoint would give such a volume some back.
    pub fn wastes_files(&self) -> bool {
        self.lacks_files && self.files.count() > SHORT_FILES + self.bytes() / LONGEST_FILE
    }

    /// Whether files are still to be read.
    pub fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    /// The file of the records that replay gave last.
    pub fn replayed_file(&self) -> u64 {
        self.replayed_file
    }

    /// The files that a checkpoint may be taken to have begun with, in order, each with the size of
    /// those that it would replace. Replay found nothing wrong from there on.
    pub fn resumable(&self) -> impl Iterator<Item = (u64, u64)> {
        self.files.bytes_before(self.resumable.iter().map(|start| start.file))
    }

    /// Like [`begin_checkpoint`](Journal::begin_checkpoint), but the records from `file` on count as
    /// part of it, and the user appends only what those lack. The file must be
    /// [resumable](Journal::resumable).
    pub fn resume_checkpoint(&mut self, file: u64) {
        let start = core::mem::take(&mut self.resumable).into_iter().find(|it| it.file == file);
        self.begun = Some(start.expect("the file is resumable"));
        self.loss = self.loss.map(|loss| loss.max(Loss::Rewriting));
        self.files.sync_before_mark(file);
    }

    /// Has all that was appended since [`begin_checkpoint`](Journal::begin_checkpoint) written as
    /// one batch. A crash then leaves either the whole of it, or a file that the next start removes.
    pub fn keep_together(&mut self) {
        self.unbroken_to = self.last;
    }

    /// What the records that are not yet written may take of the disk. Each whole batch of them may
    /// begin a file, and so waste a block.
    pub fn pending_disk_bytes(&self) -> u64 {
        let files = self.pending_bytes / LARGE_BATCH.max(self.tuning.batch_bytes as u64);
        self.pending_bytes + files * BLOCK
    }

    pub(super) fn begins_file(&self, batch_bytes: u64) -> bool {
        batch_bytes >= LARGE_BATCH && self.lacks(batch_bytes) && !self.lacks_files
    }

    /// The size at which a file ends.
    pub(super) fn file_bytes(&self) -> u64 {
        let least = if self.lacks(self.bytes()) { THRIFTY_FILE } else { 0 };
        self.tuning.journal_file_bytes.max(if self.lacks_files { LONGEST_FILE } else { least })
    }

    fn lacks(&self, bytes: u64) -> bool {
        self.spare.is_some_and(|spare| spare < bytes)
    }

    pub(super) fn awaits_measure(&self) -> bool {
        self.spare.is_none() && self.unproven_at.is_some()
    }

    /// Removes the files that have only a torn batch, and tries to do without writing the last whole
    /// one again.
    pub(super) fn spare_space(&mut self, cx: &mut Cx) {
        while self.lacks(1)
            && let Some(file) = self.torn_files.pop()
        {
            cx.mark("journal-removes-torn-file");
            self.files.discard(cx, file);
        }
        let waiting = self.commit.as_ref().filter(|commit| !commit.in_flight);
        let is_costly = waiting.is_some_and(|commit| self.lacks(commit.batch.size()));
        if is_costly && !core::mem::replace(&mut self.has_tried_proof, true) {
            self.prove_in_place(cx);
        }
    }
}
