//! What the local store does about a disk that is short of space, unreadable or losing files.

use super::LocalStore;
use super::gauge::Traffic;
use alloc::vec::Vec;
use selvedge_types::disk::{DiskDone, DiskError, DiskHealth};
use selvedge_types::{Cx, Hash, SlotId, Time};

/// Roughly what a slot takes in a whole view.
const VIEW_BYTES_PER_SLOT: u64 = 8;
/// The journal of views grows to twice a view before it is written again, so these count twice.
const VIEW_BYTES_PER_TAKEDOWN: u64 = 2 * 36;
const VIEW_BYTES_PER_PIN: u64 = 2 * 100;
const VIEW_BYTES_PER_LOST_CHUNK: u64 = 2 * 48;

impl LocalStore {
    /// The space that the site's cache takes on the same disk.
    pub fn cache_bytes(&self) -> u64 {
        self.cache.bytes
    }

    /// Notes what the site's cache takes of the disk.
    pub fn set_cache_usage(&mut self, usage: selvedge_cache::Usage) {
        self.cache = usage;
    }

    /// Takes why the journal of views is failing, if it is.
    pub fn set_views_failure(&mut self, failure: Option<DiskError>) {
        self.gauge.views_failure = failure;
    }

    /// Takes whether the data folder holds more than the peer's size, and what the file system has
    /// free beyond that size.
    pub fn set_size(&mut self, is_exceeded: bool, beyond: u64) {
        (self.gauge.budget.is_exceeded, self.gauge.budget.beyond) = (is_exceeded, beyond);
    }

    /// Whether a checkpoint or a compaction may pass the peer's size, which has no room for it.
    pub fn overdraws(&self) -> bool {
        self.checkpoint.overdraws || self.gauge.budget.loan > 0
    }

    /// Whether the volume made no more files at the last survey.
    pub fn lacks_files(&self) -> bool {
        self.gauge.budget.lacks_files
    }

    /// How the disk was doing at the last flush.
    pub fn disk_health(&self) -> &DiskHealth {
        &self.gauge.health
    }

    /// Whether the free space is known, and counts every segment that has gone.
    pub fn knows_free_space(&self) -> bool {
        self.gauge.health.total > 0
            && !self.gauge.is_surveying()
            && !self.chunks.store().is_removing()
    }

    /// What the roles need of the disk, and what they have of it now, garbage included. Both count
    /// the room that is kept for their next checkpoint.
    pub fn space_of_roles(&self) -> (u64, u64) {
        let budget = &self.gauge.budget;
        (budget.taken_by_roles(), self.replicas.journal.bytes() + budget.reserved_for_roles())
    }

    /// Whether chunks have come up to the reserve, or their index to its budget.
    pub fn is_short_of_space(&self) -> bool {
        self.gauge.is_short || self.gauge.lacks_memory
    }

    /// Whether there is a body to serve. One that a full disk has yet to write again is not
    /// [held](LocalStore::holds), but its reader checks it.
    pub fn can_read(&self, hash: &Hash) -> bool {
        self.chunks.store().size(hash).is_ok_and(|size| size.is_some())
    }

    /// Since when the disk has kept this peer from running roles or storing chunks.
    pub fn stalled_since(&self) -> Option<Time> {
        let journal = self.replicas.journal.stalled_since();
        let chunks = self.chunks.store();
        let others =
            [self.gauge.exhausted_since, chunks.unreadable_since(), chunks.stalled_since()];
        others.into_iter().chain([journal, self.pulse.silent_since()]).flatten().min()
    }

    /// Whether the start has met a file that it can't read. A disk that is only slow has none.
    pub fn fails_to_read(&self) -> bool {
        self.replicas.journal.is_failing() || self.chunks.store().unreadable_since().is_some()
    }

    pub(super) fn share_space(&mut self, cx: &mut Cx) {
        let is_writing = self.replicas.journal.stalled_since().is_some();
        self.chunks.store_mut().set_disk_shared(cx.now, is_writing);
        let index_budget = self.index_budget();
        self.chunks.store_mut().set_index_budget(index_budget);
        self.gauge.lacks_memory = self.chunks.store().lacks_memory();
        let (journal, budget) = (&self.replicas.journal, &mut self.gauge.budget);
        let progress = self.checkpoint.progress(&self.replicas);
        budget.checkpoint = self.checkpoint.size(&self.replicas);
        budget.rewritten = progress.or(budget.rewritten);
        budget.segment = self.chunks.store().room_to_compact();
        budget.is_copying = self.chunks.store().is_compacting(cx.now);
        budget.views = u64::from(self.view.slot_count()) * VIEW_BYTES_PER_SLOT
            + self.view.takedowns() * VIEW_BYTES_PER_TAKEDOWN
            + self.view.pins().len() as u64 * VIEW_BYTES_PER_PIN
            + self.view.lost_chunks().len() as u64 * VIEW_BYTES_PER_LOST_CHUNK;
        if core::mem::take(&mut self.gauge.is_fresh) {
            budget.repinning = self.chunks.store().room_to_repin(|pin| self.view.is_of_a_role(pin));
        }
        let (chunk_bytes, removed_segments) = self.chunks.store().traffic();
        let shelves = self.replicas.shelves.traffic();
        let (chunk_bytes, removed_segments) = (
            chunk_bytes + self.cache.written + shelves.0,
            removed_segments + self.cache.removed + shelves.1,
        );
        let (journal_bytes, is_compacting) = (journal.written_bytes(), progress.is_some());
        let traffic = Traffic { journal_bytes, chunk_bytes, removed_segments, is_compacting };
        self.gauge.reckon(cx, journal, traffic);
        self.gauge.budget.review_loan();
        let space = self.gauge.budget.for_chunks(self.gauge.is_short, self.gauge.has_surveyed());
        self.chunks.store_mut().set_space(space);
        self.replicas.journal.set_lacks_files(self.gauge.budget.lacks_files);
        if self.gauge.has_surveyed() && !self.replicas.journal.is_replaying() {
            self.replicas.journal.set_spare(self.gauge.budget.slack());
        }
    }

    /// Says whether a start may go on without files that it has long failed to read.
    pub fn may_skip_unreadable(&mut self, is_spare: bool) {
        self.replicas.journal.may_skip_unreadable(is_spare);
        self.chunks.store_mut().may_skip_unreadable(is_spare);
    }

    /// Does what a start does that misses segments, and returns the slots that must catch up.
    pub fn on_lost_names(&mut self, cx: &mut Cx) -> Vec<SlotId> {
        cx.mark("slots-lose-names");
        cx.warn(
            "segment files are gone or bad, and so is their part of the index; catching up".into(),
        );
        self.lost_segments |= self.me.is_none();
        if self.me.is_none() && !(self.closing && self.is_open()) {
            return Vec::new();
        }
        self.closed = None;
        self.replicas.bereft.extend(self.me.iter().flat_map(|&me| self.view.slots_needing(me)));
        self.replicas.bereft_slots().for_each(|slot| self.chunks.mark_bereft(slot));
        self.replicas.forget_caught_up(false);
        self.blank_at = Some(self.replicas.journal.last());
        self.trust.on_lost_names();
        self.slots.doubt_all_chunks()
    }

    /// Takes the result of an operation on the chunk files.
    pub fn on_chunks_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        // Until the lost names are written again, a restart must not believe that it has them.
        if matches!(&done.result, Err(DiskError::Vanished(files)) if selvedge_store::has_segment(files))
        {
            if self.me.is_some() || self.closing && self.is_open() {
                self.replicas.forget_caught_up(false);
            } else {
                self.lost_segments = true;
            }
        }
        self.chunks.on_disk(cx, done);
    }
}
