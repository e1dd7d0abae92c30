//! The generations below which a slot refuses roles' chunks.
//!
//! A slot has a fence for each role that has lately stored a chunk in it, and one *floor* for all
//! roles. A fence is forgotten only by raising the floor to it, so what a slot refuses never shrinks.
//! A rightful owner that the floor refuses takes a new generation.

use super::entry::Entry;
use super::{LocalStore, Replicas};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Cx, Fence, Generation, RoleId, SlotId, ViewVersion};

/// What a fence takes besides its role's name.
const FENCE_BYTES: u64 = 96;
/// Fences may take this part of the memory, and of the disk.
const PART: u64 = 64;
/// How many slots one batch of inputs may thin out.
const SLOTS_PER_STEP: usize = 16;

/// Those of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fences {
    floor: Generation,
    /// Each is above the floor.
    of_roles: BTreeMap<RoleId, Generation>,
    bytes: u64,
}

fn size(role: &RoleId) -> u64 {
    FENCE_BYTES + role.as_str().len() as u64
}

impl Fences {
    /// No role stores a chunk under a lower generation.
    pub fn floor(&self) -> Generation {
        self.floor
    }

    /// The roles that have stored one under a higher generation, in order.
    pub fn iter(&self) -> impl Iterator<Item = (&RoleId, &Generation)> {
        self.of_roles.iter()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The floor that would replace the older half. An owner in `view` must be able to reach it.
    fn median(&self, view: ViewVersion) -> Option<Generation> {
        let known = self.of_roles.values().copied().filter(|it| it.view() <= view);
        let mut known: Vec<_> = known.collect();
        let middle = known.len().checked_sub(1)? / 2;
        Some(*known.select_nth_unstable(middle).1)
    }
}

impl Replicas {
    /// The lowest generation of `role` that may store a chunk in `slot`.
    pub fn fence_of(&self, slot: SlotId, role: &RoleId) -> Generation {
        let fences = self.contents(slot).map(|contents| &contents.fences);
        fences.map_or(Generation(0), |it| it.of_roles.get(role).copied().unwrap_or(it.floor))
    }

    /// The same for every role.
    pub fn floor_of(&self, slot: SlotId) -> Generation {
        self.contents(slot).map_or(Generation(0), |contents| contents.fences.floor)
    }

    /// Records the fence, unless the slot has one as high.
    pub fn raise_fence(&mut self, slot: SlotId, fence: &Fence) {
        if self.set_fence(slot, fence) {
            self.write(&Entry::Fence { slot, fence: fence.clone() });
        }
    }

    /// The same for the floor.
    pub fn raise_floor(&mut self, slot: SlotId, generation: Generation) {
        if self.set_floor(slot, generation) {
            self.write(&Entry::Floor { slot, generation });
        }
    }

    pub(super) fn set_fence(&mut self, slot: SlotId, Fence { role, generation }: &Fence) -> bool {
        let is_higher = *generation > self.fence_of(slot, role);
        if is_higher {
            let fences = &mut self.slots.entry(slot).or_default().fences;
            if fences.of_roles.insert(role.clone(), *generation).is_none() {
                fences.bytes += size(role);
                self.fence_bytes += size(role);
            }
        }
        is_higher
    }

    pub(super) fn set_floor(&mut self, slot: SlotId, floor: Generation) -> bool {
        let is_higher = floor > self.floor_of(slot);
        if is_higher {
            let fences = &mut self.slots.entry(slot).or_default().fences;
            // An emptied tree would keep its last node.
            let old = core::mem::take(&mut fences.of_roles);
            fences.of_roles = old.into_iter().filter(|(_, it)| *it > floor).collect();
            let bytes = fences.of_roles.keys().map(size).sum();
            self.fence_bytes -= fences.bytes - bytes;
            (fences.floor, fences.bytes) = (floor, bytes);
        }
        is_higher
    }
}

impl LocalStore {
    /// While there are too many fences, the slots take turns to give up the older half of theirs.
    pub(super) fn thin_fences(&mut self, cx: &mut Cx) {
        let room = self.tuning.total_memory_bytes.min(self.gauge.budget.total) / PART;
        let replicas = &mut self.replicas;
        for _ in 0..SLOTS_PER_STEP {
            if replicas.fence_bytes <= room.min(self.tuning.fence_bytes) {
                return;
            }
            let (slots, next) = (&replicas.slots, replicas.next_to_thin);
            let mut slots = slots.range(next..).chain(slots.range(..next));
            let (&slot, contents) =
                slots.find(|(_, it)| it.fences.bytes > 0).expect("the fences are in some slot");
            replicas.next_to_thin = SlotId(slot.0 + 1);
            let Some(floor) = contents.fences.median(self.view.version()) else { continue };
            cx.mark("fences-give-way-to-floor");
            replicas.raise_floor(slot, floor);
            if cx.bug("fences-go-without-floor") {
                replicas.slots.entry(slot).or_default().fences.floor = Generation(0);
            }
        }
    }
}
