//! How a disk's free space is shared out, so that what repairs a full fabric is refused last.
//!
//! As a disk fills, it refuses new chunks and pins, then the bodies that it lacks, then calls that
//! make a role larger, then names from other holders, then other role records. None of these takes
//! the room that compacting a segment needs. What is left is for deletions, seals and votes.

use selvedge_store::Space;
use selvedge_types::MAX_CHUNK_BYTES;

const MIB: u64 = 1 << 20;

/// A record of this size may be the first of a generation, which a role needs even to be read.
pub const SMALL_RECORD: u64 = 512;

/// A few names, without which a holder can't catch up.
const FEW_NAMES: u64 = 4096;

/// A batch of the journal has 32 bits for its length.
const LARGEST_WRITE: u64 = 2 << 30;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub total: u64,
    /// What is free once the role journal has written what waits.
    pub free: u64,
    /// What would be free with no role journal.
    pub for_roles: u64,
    /// The size of a checkpoint of the role journal.
    pub checkpoint: u64,
    /// How much of one is written, until what it replaces is known to be gone.
    pub rewritten: Option<u64>,
    /// Whether the peer holds more than its size, so that what is free is only for shrinking.
    pub is_exceeded: bool,
    /// What the file system has free beyond the size.
    pub beyond: u64,
    /// How much of that compaction may use.
    pub loan: u64,
    /// Whether the volume makes no more files, so that the spare ones are only for starting and freeing.
    pub lacks_files: bool,
    /// The most that compacting one segment takes.
    pub segment: u64,
    /// Whether compaction is using that room.
    pub is_copying: bool,
    /// What the journal of views grows by before it is compacted, besides what the floor covers.
    pub views: u64,
    /// What roles need to move their chunks to new pins, which is how they free the others.
    pub repinning: u64,
    /// The size of a role's copy that has just found no room.
    pub refused: Option<u64>,
}

impl Default for Budget {
    /// A disk that has yet to be measured holds nothing back.
    fn default() -> Budget {
        let ample = u64::MAX / 4;
        Budget {
            total: ample,
            free: ample,
            for_roles: ample,
            checkpoint: 0,
            rewritten: None,
            is_exceeded: false,
            beyond: 0,
            loan: 0,
            lacks_files: false,
            segment: 0,
            is_copying: false,
            views: 0,
            repinning: 0,
            refused: None,
        }
    }
}

impl Budget {
    /// The part of the reserve that does not depend on the roles.
    pub fn base(&self) -> u64 {
        selvedge_types::disk::base_reserve(self.total)
    }

    /// How much of what is `free` can be used. Without files, that is no more than the reserve.
    pub fn usable(&self, free: u64) -> u64 {
        if self.lacks_files { free.min(self.base() + self.left_to_write()) } else { free }
    }

    /// What only seals and votes may use.
    fn floor(&self) -> u64 {
        (self.base() / 8).min(4 * MIB)
    }

    /// What the smallest records leave free.
    fn bottom(&self) -> u64 {
        (self.floor() / 2).min(MIB / 8)
    }

    /// What is free besides the room for compaction. Where another program has taken part of that,
    /// the rest is of no use to compaction.
    fn spare(&self) -> u64 {
        self.free.checked_sub(self.segment).filter(|_| !self.is_copying).unwrap_or(self.free)
    }

    /// What the checkpoint under way has to write.
    fn promised(&self) -> u64 {
        self.rewritten.map_or(0, |_| self.left_to_write())
    }

    /// What the checkpoint under way, or else the next, has to write.
    fn left_to_write(&self) -> u64 {
        self.checkpoint.saturating_sub(self.rewritten.unwrap_or(0))
    }

    /// That, or what the one under way has given back by removing files, which the next one needs.
    fn kept(&self) -> u64 {
        let journal = self.for_roles.saturating_sub(self.free);
        (2 * self.checkpoint).saturating_sub(journal).clamp(self.left_to_write(), self.checkpoint)
    }

    /// What chunks must leave free.
    pub fn reserve(&self) -> u64 {
        let base = self.base() + self.segment.saturating_sub(self.base() / 2);
        let usual = base + self.views + self.repinning + self.reserved_for_roles();
        if self.is_exceeded { usual.max(self.free) } else { usual }
    }

    /// The part of that which comes and goes with the roles.
    pub fn reserved_for_roles(&self) -> u64 {
        self.checkpoint / 4 + self.kept()
    }

    /// What the roles take of the disk, with that part, once their journal has no garbage.
    pub fn taken_by_roles(&self) -> u64 {
        2 * self.checkpoint + self.checkpoint / 4
    }

    /// A disk counts as full once the largest chunk might not fit.
    pub fn margin(&self) -> u64 {
        (self.total / 16).min(MAX_CHUNK_BYTES as u64)
    }

    /// What names may use. They leave room for a compaction or the next checkpoint, but not for both
    /// at once, or a role that grew would keep its holder from ever catching up.
    fn unclaimed(&self) -> u64 {
        let beside_compaction = self.spare().saturating_sub(self.promised());
        let beside_either = beside_compaction.min(self.free.saturating_sub(self.left_to_write()));
        beside_either.saturating_sub(self.floor() * 3 / 2)
    }

    pub fn for_chunks(&self, is_short: bool, is_measured: bool) -> Space {
        let for_names = match self.is_overrun() {
            true => self.free.saturating_sub(self.bottom()).min(FEW_NAMES),
            false => self.unclaimed(),
        };
        // The same chunks take a little more room on one holder than on another.
        let only_frees = self.is_exceeded || self.lacks_files;
        let leeway = if only_frees { 0 } else { self.base() / 16 + self.repinning };
        Space {
            for_bodies: self.free.saturating_sub(self.reserve()),
            for_repair: self.free.saturating_sub(self.reserve() - leeway),
            for_names,
            for_pins: for_names.saturating_sub(if self.is_copying { self.segment } else { 0 }),
            for_copies: self.free.saturating_sub(self.left_to_write() + 2 * self.floor()),
            for_deletion: (self.free + self.loan)
                .saturating_sub(self.promised() + self.bottom() / 2),
            is_measured,
            is_short,
            is_cramped: !self.lets_roles_grow(),
            lacks_files: self.lacks_files,
            segment_bytes: self.base() / 2,
        }
    }

    /// Lets compaction pass a size that leaves it no room, as after that was lowered.
    pub fn review_loan(&mut self) {
        let lacks_room = if self.is_copying { self.loan > 0 } else { self.free < self.segment };
        let is_stuck = lacks_room && self.rewritten.is_none();
        self.loan = if is_stuck { self.beyond.min(self.segment + self.floor()) } else { 0 };
    }

    /// The least garbage that is worth a checkpoint when space is short.
    fn least_garbage(&self) -> u64 {
        (self.base() + self.checkpoint) / 8
    }

    /// Whether a role journal of `bytes` should be compacted for the sake of space.
    pub fn wants_checkpoint(&self, bytes: u64) -> bool {
        let garbage = bytes.saturating_sub(self.checkpoint);
        let after = Budget { free: self.free + garbage, ..*self };
        self.is_tight() && garbage > self.least_garbage()
            || self.refused.is_some_and(|it| after.takes_records(it) && !self.takes_records(it))
    }

    /// Whether its garbage has taken half of the room that names and the next checkpoint can spare.
    pub fn is_last_chance(&self, bytes: u64) -> bool {
        let garbage = bytes.saturating_sub(self.checkpoint);
        self.is_tight() && garbage > self.unclaimed().max(self.least_garbage() / 8)
    }

    /// Whether a journal of `bytes` is freed only by a checkpoint that passes the peer's size, as
    /// after that was lowered. It must be of use, and leave room for the next within the size.
    pub fn must_overdraw(&self, bytes: u64) -> bool {
        let garbage = bytes.saturating_sub(self.checkpoint);
        let with = |more: u64| Budget { free: self.free.saturating_add(more), ..*self };
        !self.fits_checkpoint()
            && self.rewritten.is_none()
            && garbage > if self.is_exhausted() { self.least_garbage() } else { self.checkpoint }
            && with(garbage).fits_checkpoint()
            && with(self.beyond).fits_checkpoint()
    }

    /// Whether a copy of `bytes`, which makes so much garbage, leaves no room for a checkpoint
    /// unless it is a part of that.
    pub fn displaces_checkpoint(&self, bytes: u64, garbage: u64) -> bool {
        let without = |less: u64| Budget { free: self.free.saturating_sub(less), ..*self };
        let growth = bytes - garbage;
        garbage > self.least_garbage() / 8
            && without(growth).fits_checkpoint()
            && !without(bytes + growth + self.floor()).fits_checkpoint()
    }

    /// Whether the copy of a large role may have the room for compaction too, as part of a
    /// checkpoint. It is then written at once, so that no crash leaves its pieces there.
    pub fn takes_in_checkpoint(&self, bytes: u64, older: u64) -> bool {
        let growth = bytes.saturating_sub(older);
        older > self.least_garbage()
            && !self.is_copying
            && self.free > self.checkpoint + 2 * growth + self.floor()
            && bytes < LARGEST_WRITE
    }

    /// Whether the disk is full, or nearly.
    pub fn is_tight(&self) -> bool {
        self.slack() == 0
    }

    /// What is free until then.
    pub fn slack(&self) -> u64 {
        self.free.saturating_sub(self.reserve() + 2 * self.margin())
    }

    /// Whether a checkpoint fits. One that did not would fill the disk for good.
    pub fn fits_checkpoint(&self) -> bool {
        self.free > self.checkpoint + self.floor() / 2
    }

    /// The same for one of which so much is `done`. The starts since may have used its margin.
    pub fn fits_rest(&self, done: u64) -> bool {
        self.free > self.checkpoint.saturating_sub(done) + self.floor().min(self.free) / 2
    }

    /// Whether roles may grow, and still leave room to compact them and any segment.
    pub fn lets_roles_grow(&self) -> bool {
        self.lets_grow(0)
    }

    /// The same for a role of `bytes`. It leaves the others as much as it takes, up to a part of the
    /// reserve, so that the largest roles stop first.
    pub fn lets_grow(&self, bytes: u64) -> bool {
        let kept = self.segment + self.views + 2 * self.floor() + bytes.min(self.base() / 32);
        self.for_roles >= 2 * self.checkpoint + self.least_garbage() + kept
    }

    /// Whether less is free than the peer's own writes leave, so that another program has the reserve.
    pub fn is_overrun(&self) -> bool {
        self.free < self.floor()
    }

    /// Whether role records of `bytes` may be written now.
    pub fn takes_records(&self, bytes: u64) -> bool {
        if bytes <= SMALL_RECORD {
            return self.spare() > self.bottom();
        }
        self.spare() > bytes + self.floor() + self.promised()
    }

    /// The same, where a checkpoint is wanted if it would make the room.
    pub fn ask_for(&mut self, bytes: u64) -> bool {
        let fits = self.takes_records(bytes);
        self.refused = self.refused.or((!fits).then_some(bytes));
        fits
    }

    /// The same for records that make a role smaller.
    pub fn takes_shrinking(&self, bytes: u64) -> bool {
        self.takes_records(bytes) || self.spare() > bytes + self.bottom() / 2 + self.promised()
    }

    /// The room that roles need to grow by `bytes`. Unless the next checkpoint fits beside them and
    /// some garbage, no deletion could ever free the journal. Names need a little more.
    pub fn cost_of_growth(&self, bytes: u64) -> u64 {
        let checkpoint = self.checkpoint + bytes + self.least_garbage() / 4;
        bytes + checkpoint.saturating_sub(self.free - self.spare()) + self.floor()
    }

    /// Counts a write until the budget is next made.
    pub fn spend(&mut self, bytes: u64) {
        self.free = self.free.saturating_sub(bytes);
    }

    /// Whether ordinary role records must wait for space.
    pub fn is_exhausted(&self) -> bool {
        !self.takes_records(SMALL_RECORD + 1)
    }
}

#[test]
fn a_checkpoint_is_wanted_for_a_refused_copy_only_if_it_would_make_the_room() {
    let full = Budget { total: 16 * MIB, free: MIB, checkpoint: MIB / 2, ..Budget::default() };
    let wants = |refused| Budget { refused, ..full }.wants_checkpoint(MIB / 2 + MIB / 8);
    assert!(wants(Some(MIB - MIB / 16)));
    assert!(!wants(None) && !wants(Some(MIB / 2)) && !wants(Some(2 * MIB)));
}

#[test]
fn names_leave_room_for_a_compaction_or_a_checkpoint_but_not_for_both() {
    for (segment, checkpoint) in [(520_000, 290_000), (290_000, 520_000)] {
        let full =
            Budget { total: 3 * MIB, free: 980_000, segment, checkpoint, ..Budget::default() };
        let names = full.for_chunks(true, true).for_names;
        assert!(names >= FEW_NAMES);
        let after = Budget { free: full.free - names, ..full };
        assert!(after.fits_checkpoint() && !after.is_exhausted());
        assert!(after.for_chunks(true, true).for_deletion >= segment);
        assert_eq!(Budget { rewritten: Some(0), ..full }.for_chunks(true, true).for_names, 0);
    }
}

#[test]
fn a_volume_that_makes_no_files_has_only_its_reserve_free() {
    let sound = Budget { total: 360 * MIB, free: 320 * MIB, ..Budget::default() };
    assert_eq!(sound.usable(sound.free), sound.free);
    let mut full = Budget { lacks_files: true, ..sound };
    full.free = full.usable(full.free);
    assert!(full.free < 25 * MIB && !full.is_exhausted());
    assert_eq!(full.for_chunks(true, true).for_repair, 0);
}

#[test]
fn copies_of_new_roles_leave_room_for_a_checkpoint() {
    let mut budget = Budget { total: 100 * MIB, free: 100 * MIB, ..Budget::default() };
    while budget.takes_records(budget.cost_of_growth(6 * MIB)) {
        (budget.free, budget.checkpoint) = (budget.free - 6 * MIB, budget.checkpoint + 6 * MIB);
    }
    assert!(budget.fits_checkpoint() && budget.checkpoint == 48 * MIB);
}

#[test]
fn a_checkpoint_is_due_before_garbage_has_taken_its_room() {
    for free in (47..56).map(|it| it * MIB) {
        let mut budget =
            Budget { total: 100 * MIB, free, checkpoint: 45 * MIB, ..Budget::default() };
        let mut bytes = budget.checkpoint;
        while !budget.wants_checkpoint(bytes) && !budget.is_last_chance(bytes) {
            (budget.free, bytes) = (budget.free - 10_000, bytes + 10_000);
        }
        assert!(budget.fits_checkpoint(), "with {free} bytes free");
    }
}

#[test]
fn roles_that_grew_until_they_were_refused_leave_room_for_names() {
    for free in (4..40).map(|it| it * MIB) {
        let mut budget = Budget { total: 64 * MIB, free, segment: 2 * MIB, ..Budget::default() };
        while budget.takes_records(budget.cost_of_growth(1000)) {
            (budget.free, budget.checkpoint) = (budget.free - 1000, budget.checkpoint + 1000);
        }
        let mut bytes = budget.checkpoint;
        while !budget.wants_checkpoint(bytes) && !budget.is_last_chance(bytes) {
            assert!(budget.for_chunks(true, true).for_names >= FEW_NAMES, "with {free} bytes free");
            (budget.free, bytes) = (budget.free - 1000, bytes + 1000);
        }
    }
}

#[test]
fn chunks_do_not_take_what_a_checkpoint_has_just_given_back() {
    let (total, free, checkpoint) = (64 * MIB, 16 * MIB, 10 * MIB);
    let full =
        Budget { total, free, for_roles: free + checkpoint, checkpoint, ..Budget::default() };
    for rewritten in [None, Some(checkpoint)] {
        assert_eq!(Budget { rewritten, ..full }.for_chunks(true, true).for_repair, 0);
    }
}
