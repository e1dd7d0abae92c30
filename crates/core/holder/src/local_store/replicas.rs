//! Every role replica and chunk fence that the peer holds, and the journal that keeps them.
//!
//! A change shows in memory at once. Whoever acknowledges it first waits for its [`Lsn`].

use super::carried::Carried;
use super::copying::Copying;
use super::digest::Sum;
use super::entry::{Entry, Heeded};
use super::fences::Fences;
use super::log::{Log, page_of};
use super::record::{Pos, Record};
use crate::DataPlaneTuning;
use alloc::borrow::Cow;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::ops::Bound;
use selvedge_role::State;
use selvedge_store::{Extent, Journal, Lsn};
use selvedge_types::{Cx, Generation, PeerId, RoleId, SlotId, Table, ViewVersion};

/// A puller may keep this many pages of records in a log's tail, beyond twice its usual size.
const PINNED_PAGES: u64 = 32;
/// And at least this many bytes, so that a few of the largest records fit.
const LEAST_PINNED_BYTES: u64 = 16 << 20;
/// At most so many roles are left out of their slots' sums, since a failover sums them all up at once.
const MOST_TAKEN_OUT: usize = 16_384;

/// This peer's copy of one role.
#[derive(Default)]
pub struct Replica {
    /// No lower generation is accepted. It is never below that of the last record.
    pub seal: Generation,
    /// Its state and recent records.
    pub log: Log,
    /// The journal has all of the above once this is durable.
    pub lsn: Lsn,
    /// Whether it has timers or effects to see to.
    has_work: bool,
    /// Whether its slot's [`Sum`] lists it as changed.
    pub(super) is_changed: bool,
}

/// What the journal says about one slot.
#[derive(Default)]
pub struct Contents {
    pub roles: Vec<RoleId>,
    pub(super) sum: Sum,
    /// The generations below which it refuses roles' chunks.
    pub fences: Fences,
    /// The disk had everything acknowledged before this epoch, or 0.
    pub caught_up_in: ViewVersion,
}

/// The roles and fences of every slot, and the journal that keeps them.
pub struct Replicas {
    pub(super) journal: Journal,
    pub(super) tuning: DataPlaneTuning,
    pub(super) slot_count: u32,
    pub(super) roles: Table<RoleId, Replica>,
    pub(super) slots: BTreeMap<SlotId, Contents>,
    /// The disk lost data, so a slot that has not caught up since is blank.
    pub(super) blank: bool,
    /// The slots that needed it when a start missed segments, until each is recorded as caught up.
    pub(super) bereft: BTreeSet<SlotId>,
    /// The last view that admitted this peer with a blank disk, which no crash can erase.
    pub(super) wiped: ViewVersion,
    /// What was durable of the open segment when a slot's catching up was last recorded.
    pub(super) caught_up_chunks: Extent,
    pub(super) takedowns: Heeded,
    pub(super) carried: Carried,
    pub(super) copying: Option<Copying>,
    /// The size of every role's state together.
    pub(super) state_bytes: u64,
    /// The same for their recent records.
    pub(super) tail_bytes: u64,
    /// The same for what their async calls hold, which is part of their states.
    pub(super) held_bytes: u64,
    /// The size of every slot's fences, and whose turn it is to give some up.
    pub(super) fence_bytes: u64,
    pub(super) next_to_thin: SlotId,
    /// How many roles are deleted and packed.
    pub(super) packed: u64,
    /// The slots of the roles that were last taken out of their sums, oldest first.
    taken_out: VecDeque<SlotId>,
    /// Every role, in order.
    names: BTreeSet<RoleId>,
    /// Those that have work, so that no view has to look at the others.
    working: BTreeSet<RoleId>,
    /// For the roles that are being pulled: the index after which each puller needs the records.
    pins: BTreeMap<RoleId, BTreeMap<PeerId, u64>>,
}

impl Replicas {
    /// Empty, until the journal is replayed.
    pub fn new(journal: Journal, slot_count: u32, tuning: DataPlaneTuning) -> Replicas {
        let (roles, slots) = Default::default();
        Replicas {
            journal,
            tuning,
            slot_count,
            roles,
            slots,
            blank: false,
            bereft: BTreeSet::new(),
            wiped: ViewVersion(0),
            caught_up_chunks: Extent::default(),
            takedowns: Heeded::default(),
            carried: Carried::default(),
            copying: None,
            state_bytes: 0,
            tail_bytes: 0,
            held_bytes: 0,
            fence_bytes: 0,
            next_to_thin: SlotId(0),
            packed: 0,
            taken_out: VecDeque::new(),
            names: BTreeSet::new(),
            working: BTreeSet::new(),
            pins: BTreeMap::new(),
        }
    }

    /// The journal that keeps them.
    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// The copy of this role, if there is one.
    pub fn get(&self, role: &RoleId) -> Option<&Replica> {
        self.roles.get(role)
    }

    /// The generation that the role is sealed at here.
    pub fn seal_of(&self, role: &RoleId) -> Generation {
        self.get(role).map_or(Generation(0), |replica| replica.seal)
    }

    /// Where the role's log ends here.
    pub fn last_of(&self, role: &RoleId) -> Pos {
        self.get(role).map_or(Pos::default(), |replica| replica.log.last())
    }

    /// The roles from `start` on, in order.
    pub fn roles_from(&self, start: Bound<&RoleId>) -> impl Iterator<Item = &RoleId> + use<'_> {
        self.names.range((start, Bound::Unbounded))
    }

    /// The roles that have timers or effects to see to.
    pub fn working(&self) -> &BTreeSet<RoleId> {
        &self.working
    }

    /// How many roles there are.
    pub fn count(&self) -> usize {
        self.roles.len()
    }

    /// What is kept for the slot.
    pub fn contents(&self, slot: SlotId) -> Option<&Contents> {
        self.slots.get(&slot)
    }

    /// The epoch in which the slot was last recorded as caught up.
    pub fn caught_up_in(&self, slot: SlotId) -> ViewVersion {
        self.contents(slot).map_or(ViewVersion(0), |contents| contents.caught_up_in)
    }

    /// Whether the slot is known to have lost data that it has not got back.
    pub fn is_blank(&self, slot: SlotId) -> bool {
        // A view may ask this of every slot, and most disks have never lost data.
        self.wiped > ViewVersion(0) && self.caught_up_in(slot) < self.wiped
            || self.blank && self.caught_up_in(slot) == ViewVersion(0)
    }

    /// Whether segments went missing that may have had the slot's chunks, names and all.
    pub fn is_bereft(&self, slot: SlotId) -> bool {
        self.bereft.contains(&slot)
    }

    /// Records that this holds of the holder whose place the peer takes.
    pub fn inherit_bereft(&mut self, slot: SlotId) {
        if self.bereft.insert(slot) {
            self.write(&Entry::Bereft(slot));
        }
    }

    pub(super) fn replica(&mut self, role: &RoleId) -> &mut Replica {
        if self.taken_out.len() > MOST_TAKEN_OUT
            && let Some(slot) = self.taken_out.pop_front()
        {
            self.sum_up(slot);
        }
        let (slots, names, slot_count) = (&mut self.slots, &mut self.names, self.slot_count);
        let replica = self.roles.entry(role.clone()).or_insert_with(|| {
            slots.entry(role.slot(slot_count)).or_default().roles.push(role.clone());
            names.insert(role.clone());
            Replica::default()
        });
        if !core::mem::replace(&mut replica.is_changed, true) {
            let slot = role.slot(slot_count);
            slots.entry(slot).or_default().sum.take_out(role, replica);
            self.taken_out.push_back(slot);
        }
        replica
    }

    /// Changes a role's log, and keeps its seal and the total size in step.
    pub(super) fn edit(&mut self, role: &RoleId, lsn: Lsn, change: impl FnOnce(&mut Log)) {
        let replica = self.replica(role);
        let before =
            (replica.log.state_bytes(), replica.log.tail_bytes(), replica.log.held_bytes());
        let was_packed = replica.log.is_packed();
        change(&mut replica.log);
        let is_packed = replica.log.is_packed();
        replica.seal = replica.seal.max(replica.log.last().generation);
        replica.lsn = lsn;
        let after = (replica.log.state_bytes(), replica.log.tail_bytes(), replica.log.held_bytes());
        let has_work = !selvedge_role::is_idle(&replica.log.state());
        match (core::mem::replace(&mut replica.has_work, has_work), has_work) {
            (false, true) => _ = self.working.insert(role.clone()),
            (true, false) => _ = self.working.remove(role),
            _ => {}
        }
        self.state_bytes = self.state_bytes + after.0 - before.0;
        self.tail_bytes = self.tail_bytes + after.1 - before.1;
        self.held_bytes = self.held_bytes + after.2 - before.2;
        self.packed = self.packed + u64::from(is_packed) - u64::from(was_packed);
    }

    pub(super) fn write(&mut self, entry: &Entry) -> Lsn {
        self.carried.note(entry);
        self.copying = Copying::follow(self.copying.take(), entry, self.slot_count);
        self.journal.append(match entry {
            Entry::Marks { .. } if !self.bereft.is_empty() => entry.encode_with(&self.bereft),
            _ => entry.encode(),
        })
    }

    /// Raises the role's seal to `generation`, if it is lower.
    pub fn seal(&mut self, role: &RoleId, generation: Generation) {
        if generation > self.seal_of(role) {
            let lsn = self.write(&Entry::Seal { role: role.clone(), generation });
            let replica = self.replica(role);
            (replica.seal, replica.lsn) = (generation, lsn);
        }
    }

    /// Takes `records`, which follow `after` in another log, if they join this one and make it
    /// newer. Nothing after the index `keep_after` leaves the tail.
    pub fn patch(
        &mut self,
        role: &RoleId,
        after: Pos,
        mut records: Vec<Record>,
        keep_after: u64,
    ) -> bool {
        let log = &self.replica(role).log;
        let from = log.last();
        let Some((joint, known)) = log.join(after, &records) else { return false };
        records.drain(..known);
        let mut rewind = None;
        if joint != from {
            self.edit(role, Lsn::default(), |log| rewind = Some(log.rewind(joint)));
        }
        let borrowed = Cow::Borrowed(&records[..]);
        let lsn = self.write(&Entry::Patch { role: role.clone(), from, rewind, records: borrowed });
        let least = self.tuning.tail_bytes;
        let pinned = self.pins.get(role).and_then(|pins| pins.values().copied().min());
        let spare = (PINNED_PAGES * self.tuning.page_bytes).max(LEAST_PINNED_BYTES);
        self.edit(role, lsn, |log| {
            records.into_iter().for_each(|record| log.push(record));
            match pinned {
                Some(pinned) => log.trim_pinned(least, keep_after, pinned, spare),
                None => log.trim(least, keep_after),
            }
            assert!(log.last() > from, "a patch took the log of {role} back from {from:?}");
        });
        true
    }

    /// Lets go of records that were kept only until they had committed, up to the index `commit`.
    pub fn trim(&mut self, role: &RoleId, commit: u64) {
        let least = self.tuning.tail_bytes;
        if let Some(replica) = self.get(role)
            && replica.log.wants_trim(least)
            && !self.pins.contains_key(role)
        {
            self.edit(role, replica.lsn, |log| log.trim(least, commit));
        }
    }

    /// Keeps the role's records after `index` for `puller`, within a bound.
    pub fn pin(&mut self, role: &RoleId, puller: PeerId, index: u64) {
        self.pins.entry(role.clone()).or_default().insert(puller, index);
    }

    /// Stops keeping the role's records for `puller`.
    pub fn unpin(&mut self, role: &RoleId, puller: PeerId) {
        if let Some(pins) = self.pins.get_mut(role) {
            pins.remove(&puller);
            if pins.is_empty() {
                self.pins.remove(role);
            }
        }
    }

    /// Replaces the role's log with a snapshot of another, if that is newer.
    pub fn install(&mut self, role: &RoleId, pos: Pos, state: State) -> bool {
        // No log gets this long, and a garbled index must leave room for the records that follow.
        let is_newer = pos > self.last_of(role) && pos.index < u64::MAX / 2;
        if is_newer {
            let lsn = self.write_snapshot(role, pos, &state);
            self.edit(role, lsn, |log| *log = Log::from_snapshot(pos, state));
        }
        is_newer
    }

    /// For the planted bug that adopts an older log.
    pub fn forget_log(&mut self, role: &RoleId) {
        self.edit(role, self.journal.last(), |log| *log = Log::default());
    }

    fn write_snapshot(&mut self, role: &RoleId, pos: Pos, state: &State) -> Lsn {
        let (mut first, mut rest) = (true, state.iter());
        loop {
            let page = page_of(&mut rest, self.tuning.page_bytes);
            let (role, last) = (role.clone(), rest.len() == 0);
            let lsn = self.write(&Entry::Page { role, pos, first, last, pairs: page.into() });
            if last {
                return lsn;
            }
            first = false;
        }
    }

    /// Records that the slot has caught up in `epoch`, with the chunk files at `chunks`.
    pub fn record_caught_up(&mut self, slot: SlotId, epoch: ViewVersion, chunks: Extent) {
        let entry = self.set_caught_up(slot, epoch, chunks);
        self.write(&entry);
    }

    /// The same where nothing waits for the record. Losing it only makes a restart claim less.
    pub fn note_caught_up(
        &mut self,
        cx: &mut Cx,
        slot: SlotId,
        epoch: ViewVersion,
        chunks: Extent,
        members: usize,
    ) {
        let entry = self.set_caught_up(slot, epoch, chunks);
        self.journal.append_later(cx, entry.encode(), members);
    }

    pub(super) fn set_caught_up(
        &mut self,
        slot: SlotId,
        epoch: ViewVersion,
        chunks: Extent,
    ) -> Entry<'static> {
        self.slots.entry(slot).or_default().caught_up_in = epoch;
        self.caught_up_chunks = chunks;
        self.bereft.remove(&slot);
        Entry::CaughtUp { slot, epoch, chunks }
    }

    /// The takedowns that are recorded as carried out.
    pub fn takedowns(&self) -> Heeded {
        self.takedowns
    }

    /// Records takedowns as carried out, with the chunk files at `chunks`.
    pub fn record_takedowns(&mut self, heeded: Heeded, chunks: Extent) {
        (self.takedowns, self.caught_up_chunks) = (heeded, chunks);
        self.write(&Entry::Takedowns { heeded, chunks });
    }

    /// Voids the records of catching up. With `blank`, the disk lost data, and a restart must not
    /// turn that into mere doubt. Without, a slot that was refilled after an earlier loss stays so.
    pub fn forget_caught_up(&mut self, blank: bool) {
        let was_blank = self.blank || self.wiped > ViewVersion(0);
        let refilled = self.slots.keys().filter(|&&it| was_blank && !blank && !self.is_blank(it));
        let least = self.wiped.max(ViewVersion(1));
        let caught_up_in: Vec<_> = refilled.map(|&slot| (slot, least)).collect();
        let (blank, chunks) = (blank || self.blank, Extent::default());
        self.set_marks(blank, caught_up_in.clone(), chunks);
        self.write(&Entry::Marks { blank, caught_up_in, chunks });
        // As the last block it could rot unnoticed, which would bring the old records back.
        self.journal.close();
    }

    pub(super) fn set_marks(
        &mut self,
        blank: bool,
        caught_up_in: Vec<(SlotId, ViewVersion)>,
        chunks: Extent,
    ) {
        (self.blank, self.caught_up_chunks, self.takedowns) = (blank, chunks, Heeded::default());
        self.slots.values_mut().for_each(|contents| contents.caught_up_in = ViewVersion(0));
        for (slot, epoch) in caught_up_in {
            self.slots.entry(slot).or_default().caught_up_in = epoch;
        }
    }

    /// Forgets all that is in the slot, and records that.
    pub fn drop_slot(&mut self, slot: SlotId) {
        if self.forget(slot) {
            self.write(&Entry::Dropped(slot));
        }
    }

    pub(super) fn forget(&mut self, slot: SlotId) -> bool {
        let Some(contents) = self.slots.remove(&slot) else { return false };
        self.fence_bytes -= contents.fences.bytes();
        for role in &contents.roles {
            let Some(replica) = self.roles.remove(role) else { continue };
            self.names.remove(role);
            self.working.remove(role);
            self.tail_bytes -= replica.log.tail_bytes();
            self.packed -= u64::from(replica.log.is_packed());
            self.state_bytes -= replica.log.state_bytes();
            self.held_bytes -= replica.log.held_bytes();
        }
        true
    }
}
