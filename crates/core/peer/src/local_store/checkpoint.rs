//! Compacts the role journal by writing every replica again, a little at a time.

use super::budget::Budget;
use super::entry::Entry;
use super::partial::{Cursor, Page};
use super::replicas::Replicas;
use alloc::vec::Vec;
use selvedge_role::Lifecycle;
use selvedge_store::Lsn;
use selvedge_types::{Cx, Fence, PeerId, RoleId, ViewVersion};

/// Roughly what a checkpoint writes for each role besides its state, and for each slot.
const ROLE_BYTES: u64 = 64;
const SLOT_BYTES: u64 = 8;

/// One step writes this part of a page, which takes about a millisecond with the smallest entries.
const SHARES_PER_PAGE: u64 = 2;

/// Even an empty journal counts for about half of this.
const LEAST_BYTES: u64 = 2 << 10;

#[derive(Default)]
pub struct Checkpoint {
    /// While one runs: the roles still to write.
    remaining: Option<Vec<RoleId>>,
    /// The role that it is in the middle of.
    copying: Option<(RoleId, Option<Cursor>)>,
    /// The last part of a role that it gave the journal.
    last_part: Lsn,
    /// What the last one has written.
    written: u64,
    /// How much more than estimated that was, for each of the slots that there were.
    excess_per_slot: u64,
    /// Its last record.
    end: Lsn,
}

impl Checkpoint {
    pub fn begin(&mut self, replicas: &mut Replicas) {
        let before = replicas.journal.pending_bytes();
        self.remaining = Some(write_slots(replicas));
        self.copying.iter_mut().for_each(|(_, cursor)| *cursor = None);
        self.written = replicas.journal.pending_bytes() - before;
    }

    /// About how large one would be now.
    pub fn size(&self, replicas: &Replicas) -> u64 {
        estimate(replicas) + self.excess_per_slot * replicas.slots.len() as u64
    }

    /// What the one that has yet to replace the old files has written.
    pub fn progress(&self, replicas: &Replicas) -> Option<u64> {
        let journal = &replicas.journal;
        let is_running = self.remaining.is_some()
            || journal.durable() < self.end
            || journal.is_replacing_files();
        is_running.then_some(self.written)
    }

    fn is_due(&self, replicas: &Replicas, budget: &Budget) -> bool {
        let least = replicas.tuning.checkpoint_bytes.min(budget.base());
        let usual = least.max(3 * replicas.state_bytes).max(2 * budget.checkpoint);
        let bytes = replicas.journal.bytes();
        let is_large =
            bytes > usual.max(LEAST_BYTES) || bytes > LEAST_BYTES && budget.wants_checkpoint(bytes);
        (is_large || replicas.carried.wants_checkpoint)
            && budget.fits_checkpoint()
            && self.progress(replicas).is_none()
    }

    /// Starts or continues a checkpoint, if one is due. Each batch that is written calls this
    /// again, so the disk sets the pace.
    pub fn step(&mut self, cx: &mut Cx, me: PeerId, replicas: &mut Replicas, budget: &Budget) {
        if replicas.journal.needs_checkpoint() || self.is_due(replicas, budget) {
            cx.mark("roles-checkpoint");
            return self.begin(replicas);
        }
        // Only one share is unwritten at a time, so a call's record is never behind more.
        if self.remaining.is_none() || replicas.journal.written() < self.last_part {
            return;
        }
        let (before, share) =
            (replicas.journal.pending_bytes(), replicas.tuning.page_bytes / SHARES_PER_PAGE);
        // It keeps pace with other records, which the old files would otherwise grow by many times.
        let share = before.clamp(share, 4 * share);
        let (mut spent, mut is_done) = (0, false);
        while !is_done && spent < share {
            match self.write_part(cx, me, replicas, share) {
                Some(bytes) => spent += bytes,
                None => is_done = true,
            }
        }
        self.written += replicas.journal.pending_bytes() - before;
        if is_done {
            replicas.journal.end_checkpoint();
            let excess = self.written.saturating_sub(estimate(replicas));
            self.excess_per_slot = excess.div_ceil(replicas.slots.len().max(1) as u64);
            (self.remaining, self.end) = (None, replicas.journal.last());
        }
    }

    /// Writes about `bytes` of one role, if one is left, and says how much that was in memory.
    fn write_part(
        &mut self,
        cx: &mut Cx,
        me: PeerId,
        replicas: &mut Replicas,
        bytes: u64,
    ) -> Option<u64> {
        let next = || Some((self.remaining.as_mut()?.pop()?, None));
        let (role, from) = self.copying.take().or_else(next)?;
        replicas.unpin(&role, me);
        let Some(replica) = replicas.get(&role) else { return Some(ROLE_BYTES) };
        if cx.bug("checkpoint-drops-deleted") && Lifecycle::of(&replica.log.state()).is_deleted() {
            return Some(ROLE_BYTES);
        }
        let spent = bytes.min(ROLE_BYTES + replica.log.state_bytes());
        let (generation, mut page) = (replica.seal, Page::of(&replica.log, from, bytes));
        if !page.changes.is_empty() {
            cx.mark("checkpoint-follows-changes");
        }
        if cx.bug("checkpoint-skips-changes") {
            page.changes.clear();
        }
        let cursor = page.cursor();
        self.last_part = replicas.write(&Entry::Copy { role: role.clone(), page });
        match cursor {
            Some(cursor) => {
                replicas.pin(&role, me, cursor.pos.index);
                self.copying = Some((role, Some(cursor)));
            }
            None => _ = replicas.write(&Entry::Seal { role, generation }),
        }
        Some(spent)
    }
}

fn estimate(replicas: &Replicas) -> u64 {
    let (roles, slots) = (replicas.count() as u64, replicas.slots.len() as u64);
    replicas.state_bytes + roles * ROLE_BYTES + slots * SLOT_BYTES
}

/// Starts the new file with everything but the roles, and returns those.
fn write_slots(replicas: &mut Replicas) -> Vec<RoleId> {
    replicas.journal.begin_checkpoint();
    replicas.forget_carried();
    let (mut caught_up_in, mut fences, mut roles) = (Vec::new(), Vec::new(), Vec::new());
    for (&slot, contents) in &replicas.slots {
        if contents.caught_up_in > ViewVersion(0) {
            caught_up_in.push((slot, contents.caught_up_in));
        }
        for (role, &generation) in &contents.fences {
            fences.push(Entry::Fence { slot, fence: Fence { role: role.clone(), generation } });
        }
        roles.extend_from_slice(&contents.roles);
    }
    let marks =
        Entry::Marks { blank: replicas.blank, caught_up_in, chunks: replicas.caught_up_chunks };
    for entry in [marks].iter().chain(&fences) {
        replicas.write(entry);
    }
    if replicas.takedowns != Default::default() {
        replicas.record_takedowns(replicas.takedowns, replicas.caught_up_chunks);
    }
    roles
}
