//! Every role replica and chunk fence that the peer holds, and the journal that keeps them.
//!
//! A change shows in memory at once. Whoever acknowledges it first waits for its [`Lsn`].

use super::Losers;
use super::by_point::ByPoint;
use super::carried::Carried;
use super::copying::Copying;
use super::digest::Sum;
use super::entry::{Entry, Heeded};
use super::fences::Fences;
use super::log::{Log, page_of};
use super::memory::Totals;
use super::record::{Pos, Record};
use super::shelves::Shelves;
use crate::DataPlaneTuning;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use alloc::{borrow::Cow, boxed::Box};
use core::ops::Bound;
use selvedge_capture::Histories;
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
    /// Whether it is deleted and has none. That follows from where its log ends, on every holder alike.
    pub is_deleted: bool,
    /// The epoch in which this process unloaded the role as its owner, unless it has changed since.
    pub unloaded_in: Option<ViewVersion>,
    /// Whether its shelf has it as it is, and whether it has ever been only there.
    pub(super) is_on_shelf: bool,
    pub(super) was_away: bool,
    /// Whether its slot's [`Sum`] lists it as changed.
    pub(super) is_changed: bool,
    /// Whether it is in the queue of those whose tails may be cut.
    pub(super) is_uncut: bool,
}

/// What the journal says about one slot.
#[derive(Default)]
pub struct Contents {
    /// Those that are in memory.
    pub roles: ByPoint,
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
    /// They are boxed, since the table moves all its entries at once when it doubles.
    pub(super) roles: Table<RoleId, Box<Replica>>,
    pub(super) slots: BTreeMap<SlotId, Contents>,
    /// The disk lost data, so a slot that has not caught up since is blank.
    pub(super) blank: bool,
    /// The slots that needed it when a start missed segments, until each is recorded as caught up.
    pub(super) bereft: BTreeSet<SlotId>,
    /// The losses of the holders whose places it has taken, for as long. An entry that names nobody
    /// is for a disk that was found to be older, which may have had any body.
    pub(super) inherited: BTreeMap<SlotId, Losers>,
    /// The last view that admitted this peer with a blank disk, which no crash can erase.
    pub(super) wiped: ViewVersion,
    /// What was durable of the open segment when a slot's catching up was last recorded.
    pub(super) caught_up_chunks: Extent,
    pub(super) takedowns: Heeded,
    pub(super) carried: Carried,
    pub(super) histories: Histories,
    pub(super) copying: Option<Copying>,
    pub(super) totals: Totals,
    /// The size of every slot's fences, and whose turn it is to give some up.
    pub(super) fence_bytes: u64,
    pub(super) next_to_thin: SlotId,
    /// The deleted roles that are in memory, and the others.
    pub(super) deleted: ByPoint,
    pub(super) shelves: Shelves,
    /// The slots of the roles that were last taken out of their sums, oldest first.
    taken_out: VecDeque<SlotId>,
    /// The roles whose tails have changed since they were last cut, in that order.
    pub(super) uncut: VecDeque<RoleId>,
    /// Every role in memory, in order.
    names: BTreeSet<RoleId>,
    /// Those that have work, so that no view has to look at the others.
    working: BTreeSet<RoleId>,
    /// For the roles that are being pulled: the index after which each puller needs the records.
    pub(super) pins: BTreeMap<RoleId, BTreeMap<PeerId, u64>>,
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
            inherited: BTreeMap::new(),
            wiped: ViewVersion(0),
            caught_up_chunks: Extent::default(),
            takedowns: Heeded::default(),
            carried: Carried::default(),
            histories: Histories::new(tuning.total_memory_bytes),
            copying: None,
            totals: Totals::default(),
            fence_bytes: 0,
            next_to_thin: SlotId(0),
            deleted: ByPoint::default(),
            shelves: Shelves::default(),
            taken_out: VecDeque::new(),
            uncut: VecDeque::new(),
            names: BTreeSet::new(),
            working: BTreeSet::new(),
            pins: BTreeMap::new(),
        }
    }

    /// The journal that keeps them.
    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// The copy of this role, if there is one [at hand](Replicas::fetch).
    pub fn get(&self, role: &RoleId) -> Option<&Replica> {
        self.roles.get(role).map(Box::as_ref)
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
        self.roles.len() + self.shelves.away().0 as usize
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
        self.bereft.contains(&slot) || self.inherited.contains_key(&slot)
    }

    pub(super) fn bereft_slots(&self) -> impl Iterator<Item = SlotId> {
        self.bereft.iter().chain(self.inherited.keys()).copied()
    }

    /// Whose segments those were, if this peer is `me`.
    pub fn losers(&self, slot: SlotId, me: PeerId) -> Losers {
        let own = if self.bereft.contains(&slot) { Losers::One(me) } else { Losers::Nobody };
        own.and(self.inherited.get(&slot).copied().unwrap_or_default())
    }

    /// Records that the disk may have had bodies of `slots` that it now lacks.
    pub(super) fn note_lost_bodies(&mut self, slots: impl Iterator<Item = SlotId>) {
        for slot in slots {
            if !self.is_bereft(slot) && !self.is_blank(slot) {
                self.inherited.insert(slot, Losers::Nobody);
                self.write(&Entry::Bereft(slot));
            }
        }
    }

    /// Records that this holds of the holder whose place the peer takes.
    pub fn inherit_bereft(&mut self, slot: SlotId, losers: Losers) {
        let known = self.inherited.get(&slot).copied().unwrap_or_default();
        if known.and(losers) != known {
            self.inherited.insert(slot, known.and(losers));
            self.write(&Entry::Bereft(slot));
        }
    }

    pub(super) fn replica(&mut self, role: &RoleId) -> &mut Replica {
        if self.taken_out.len() > MOST_TAKEN_OUT
            && let Some(slot) = self.taken_out.pop_front()
        {
            self.sum_up(slot);
        }
        if !self.roles.contains_key(role) {
            assert!(self.is_at_hand(role), "{role} would begin anew, though it may be on a shelf");
            self.insert(role.clone(), Replica::default());
        }
        let replica = self.roles.get_mut(role).expect("it has just been found or made");
        (replica.is_on_shelf, replica.unloaded_in) = (false, None);
        if !core::mem::replace(&mut replica.is_changed, true) {
            let slot = role.slot(self.slot_count);
            self.slots.entry(slot).or_default().sum.take_out(role, replica);
            self.taken_out.push_back(slot);
        }
        replica
    }

    /// Puts an idle role in memory. Its slot's digest stays as it is.
    pub(super) fn insert(&mut self, role: RoleId, replica: Replica) {
        self.slots.entry(role.slot(self.slot_count)).or_default().roles.insert(&role);
        self.names.insert(role.clone());
        if replica.is_deleted {
            self.deleted.insert(&role);
        }
        self.totals.replace(Totals::default(), Totals::of(&replica));
        let earlier = self.roles.insert(role, replica.into());
        assert!(earlier.is_none(), "a role is in memory twice");
    }

    /// Takes a role out of memory. Its slot's digest stays as it is.
    pub(super) fn remove(&mut self, role: &RoleId) {
        let replica = self.roles.remove(role).expect("only a replica is removed");
        if let Some(contents) = self.slots.get_mut(&role.slot(self.slot_count)) {
            contents.roles.remove(role);
        }
        self.names.remove(role);
        self.histories.forget(role);
        self.working.remove(role);
        self.deleted.remove(role);
        self.totals.replace(Totals::of(&replica), Totals::default());
    }

    /// Changes a role's log, and keeps its seal and the total size in step.
    pub(super) fn edit(&mut self, role: &RoleId, lsn: Lsn, change: impl FnOnce(&mut Log)) {
        let replica = self.replica(role);
        let before = Totals::of(replica);
        change(&mut replica.log);
        replica.seal = replica.seal.max(replica.log.last().generation);
        replica.lsn = lsn;
        let state = replica.log.state();
        let has_work = !selvedge_role::is_idle(&state);
        let is_deleted = !has_work && selvedge_role::listing::is_gone(&state);
        let had_work = core::mem::replace(&mut replica.has_work, has_work);
        let was_deleted = core::mem::replace(&mut replica.is_deleted, is_deleted);
        let after = Totals::of(replica);
        self.totals.replace(before, after);
        match (had_work, has_work) {
            (false, true) => _ = self.working.insert(role.clone()),
            (true, false) => _ = self.working.remove(role),
            _ => {}
        }
        match (was_deleted, is_deleted) {
            (false, true) => self.deleted.insert(role),
            (true, false) => self.deleted.remove(role),
            _ => {}
        }
    }

    pub(super) fn write(&mut self, entry: &Entry) -> Lsn {
        self.carried.note(entry);
        self.copying = Copying::follow(self.copying.take(), entry, self.slot_count);
        self.journal.append(match entry {
            Entry::Marks { .. } if self.bereft_slots().next().is_some() => {
                entry.encode_with((&self.bereft, &self.inherited))
            }
            Entry::Bereft(slot) => entry.encode_with(self.inherited[slot]),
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
        self.end_history(role, joint, &records);
        self.extend(role, (from, joint), records, keep_after);
        true
    }

    /// Takes a log that ends at `from` back to `joint`, and adds `records`.
    pub(super) fn extend(
        &mut self,
        role: &RoleId,
        (from, joint): (Pos, Pos),
        records: Vec<Record>,
        keep_after: u64,
    ) {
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
        self.bound_tails(role);
    }

    /// Sets [`Replica::unloaded_in`].
    pub fn set_unloaded(&mut self, role: &RoleId, epoch: Option<ViewVersion>) {
        self.roles.get_mut(role).expect("an owner has a replica").unloaded_in = epoch;
    }

    /// Lets go of records that were kept only until they had committed, up to the index `commit`.
    pub fn trim(&mut self, role: &RoleId, commit: u64) {
        let least = self.tuning.tail_bytes;
        let Some(replica) = self.roles.get_mut(role) else { return };
        replica.log.release(commit);
        let (lsn, is_uncut) = (replica.lsn, replica.is_uncut);
        if replica.log.wants_trim(least) && !self.pins.contains_key(role) {
            self.edit(role, lsn, |log| log.trim(least, commit));
        }
        if !is_uncut {
            self.bound_tails(role);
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
            // The role may have been deleted in the turns that the snapshot skips.
            self.histories.forget(role);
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
        self.inherited.remove(&slot);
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
        contents.roles.iter().for_each(|role| self.remove(role));
        self.shelves.forget(slot);
        true
    }
}
