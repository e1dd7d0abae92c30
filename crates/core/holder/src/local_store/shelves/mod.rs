//! Keeps deleted roles on disk, once they pass their share of the memory.
//!
//! A *shelf* has the deleted roles of one range of a slot's points. It is only memory that is paged
//! out: the journal keeps every role, and each start makes the shelves again. A shelf is either
//! *away*, or all its roles are ordinary replicas.
//!
//! [`Replicas`] shows nothing of a role that is away. So whoever would change a role, or take its
//! absence for a fact, first asks [`Replicas::fetch`].

mod files;
mod paging;

use super::Replicas;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec::Vec};
use core::ops::Bound;
use files::{Files, Place};
use selvedge_types::disk::{DiskError, DiskTag};
use selvedge_types::{RoleId, SlotId, Time};

/// What a shelf takes of memory, and each role on it.
const SHELF_BYTES: u64 = 160;
const MARK_BYTES: u64 = 2;

/// A shelf's slot and first point. It ends where the slot's next one begins.
pub type Key = (SlotId, u64);

/// What is known of a shelf's roles without reading it.
struct Label {
    /// The low bits of their points, in order.
    marks: Box<[u16]>,
    /// The size of their states, and the memory that they would take.
    state_bytes: u64,
    memory: u64,
}

#[derive(Default)]
struct Shelf {
    stored: Option<(Place, Label)>,
    is_away: bool,
    /// Whether it has just been written, and so leaves even if more roles could go with it by now.
    is_fresh: bool,
    /// It stays in memory until then, for whoever asked for it.
    held_until: Time,
}

#[derive(Default)]
pub struct Shelves {
    all: BTreeMap<Key, Shelf>,
    files: Files,
    /// Those that a request waits for, and those that upkeep does.
    urgent: BTreeSet<Key>,
    wanted: BTreeSet<Key>,
    /// Those that are read to be written again.
    due: BTreeSet<Key>,
    /// Those that are being written.
    writing: Vec<(Key, Label)>,
    /// The point from which deleted roles are put away next.
    next_point: u64,
    look_at: Option<Time>,
    /// When upkeep may read the next, though there is no room.
    trickle_at: Option<Time>,
    /// The one whose roles a checkpoint is writing.
    pub(super) in_checkpoint: Option<Key>,
    /// The slots of those that have come back.
    returned: Vec<SlotId>,
    /// How many roles are away, and the size of their states.
    roles: u64,
    state_bytes: u64,
}

impl Shelves {
    fn covering(&self, slot: SlotId, point: u64) -> Option<(Key, &Shelf)> {
        self.all.range((slot, 0)..=(slot, point)).next_back().map(|(key, shelf)| (*key, shelf))
    }

    /// The last point of a shelf.
    pub(super) fn end_of(&self, (slot, first): Key) -> u64 {
        let mut later = self.all.range((Bound::Excluded((slot, first)), Bound::Unbounded));
        later.next().filter(|(key, _)| key.0 == slot).map_or(u64::MAX, |(key, _)| key.1 - 1)
    }

    /// The shelves after `key`, or all.
    pub(super) fn after(&self, key: Option<Key>) -> impl Iterator<Item = Key> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        self.all.range((start, Bound::Unbounded)).map(|(key, _)| *key)
    }

    /// Says whether the shelf is in memory. If not, it is read once there is room.
    pub(super) fn want(&mut self, key: Key) -> bool {
        let is_away = self.all.get(&key).is_some_and(|shelf| shelf.is_away);
        self.wanted.extend(is_away.then_some(key));
        !is_away
    }

    pub(super) fn forget(&mut self, slot: SlotId) {
        for (_, shelf) in self.all.extract_if((slot, 0)..=(slot, u64::MAX), |_, _| true) {
            let Some((place, label)) = shelf.stored else { continue };
            self.files.release(place);
            if shelf.is_away {
                self.roles -= label.marks.len() as u64;
                self.state_bytes -= label.state_bytes;
            }
        }
    }

    /// How many roles are away, and the size of their states.
    pub(super) fn away(&self) -> (u64, u64) {
        (self.roles, self.state_bytes)
    }

    pub(super) fn memory(&self) -> u64 {
        self.all.len() as u64 * SHELF_BYTES + self.roles * MARK_BYTES
    }

    pub(super) fn owns(&self, tag: DiskTag) -> bool {
        self.files.owns(tag)
    }

    pub(super) fn failure(&self) -> Option<&DiskError> {
        self.files.failure.as_ref().filter(|_| self.roles > 0)
    }

    /// All the bytes that have been written, and how many files have been removed.
    pub(super) fn traffic(&self) -> (u64, u64) {
        self.files.traffic
    }

    /// Whether they take less of the disk than those that the start has removed.
    pub(super) fn are_smaller_than_found(&self) -> bool {
        self.files.bytes() < self.files.found_bytes
    }

    pub(super) fn deadline(&self) -> Time {
        self.look_at.into_iter().chain(self.trickle_at).min().unwrap_or(Time::NEVER)
    }
}

impl Replicas {
    /// The shelf that is away and may have the role.
    fn shelf_of(&self, role: &RoleId) -> Option<Key> {
        if self.shelves.roles == 0 || self.roles.contains_key(role) {
            return None;
        }
        let (key, shelf) = self.shelves.covering(role.slot(self.slot_count), role.point())?;
        let (_, label) = shelf.stored.as_ref().filter(|_| shelf.is_away)?;
        label.marks.binary_search(&(role.point() as u16)).is_ok().then_some(key)
    }

    /// Whether the role may be only on disk, and so must be fetched.
    pub fn may_be_shelved(&self, role: &RoleId) -> bool {
        self.shelf_of(role).is_some()
    }

    /// How many deleted roles are only on disk.
    pub fn shelved(&self) -> u64 {
        self.shelves.roles
    }

    /// Whether all that the peer has of the role is in memory.
    pub fn is_at_hand(&self, role: &RoleId) -> bool {
        self.shelf_of(role).is_none()
    }

    /// The same, and if not, it is read.
    pub fn fetch(&mut self, role: &RoleId) -> bool {
        let key = self.shelf_of(role);
        self.shelves.urgent.extend(key);
        key.is_none()
    }

    /// The same for several.
    pub fn fetch_all<'a>(&mut self, roles: impl IntoIterator<Item = &'a RoleId>) -> bool {
        roles.into_iter().filter(|role| !self.fetch(role)).count() == 0
    }

    /// The same for upkeep, which waits until there is room.
    pub fn fetch_later(&mut self, role: &RoleId) -> bool {
        self.shelf_of(role).is_none_or(|key| self.shelves.want(key))
    }

    /// The point up to which all the slot's roles are in memory, from `first` on. If there is none,
    /// they are read once there is room.
    pub fn fetch_from(&mut self, slot: SlotId, first: u64) -> Option<u64> {
        let Some((key, _)) = self.shelves.covering(slot, first) else { return Some(u64::MAX) };
        let mut rest = self.shelves.all.range(key..=(slot, u64::MAX));
        let Some((&away, _)) = rest.find(|(_, shelf)| shelf.is_away) else { return Some(u64::MAX) };
        self.shelves.want(away);
        (away != key).then(|| away.1 - 1)
    }

    /// The slots of which some roles have been read since the last call.
    pub fn take_fetched(&mut self) -> Vec<SlotId> {
        core::mem::take(&mut self.shelves.returned)
    }
}
