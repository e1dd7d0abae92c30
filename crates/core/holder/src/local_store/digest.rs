//! A digest of a slot's seals, logs and fences, for holders to compare.
//!
//! It is a sum, because members come by their roles in different orders. A role that has not changed
//! since the last comparison stays in the slot's total, so idle roles cost a comparison nothing.

use super::replicas::{Replica, Replicas};
use alloc::vec::Vec;
use selvedge_types::{Generation, RoleId, SlotId};
use xxhash_rust::xxh3::xxh3_64;

/// Each of a slot's roles is in `total`, or in `changed`.
#[derive(Default)]
pub struct Sum {
    total: u64,
    changed: Vec<RoleId>,
}

impl Sum {
    /// Call it before the replica changes, and for a new one.
    pub(super) fn take_out(&mut self, role: &RoleId, replica: &Replica) {
        self.total = self.total.wrapping_sub(term(role, replica));
        self.changed.push(role.clone());
    }
}

fn hash(words: [u64; 4]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn term(role: &RoleId, Replica { seal, log, .. }: &Replica) -> u64 {
    match *seal {
        Generation(0) => 0,
        seal => hash([role.point(), seal.0, log.last().generation.0, log.last().index]),
    }
}

impl Replicas {
    /// A checksum of the slot's roles, for comparing it with another holder's.
    pub fn digest(&self, slot: SlotId) -> u64 {
        let Some(contents) = self.contents(slot) else { return 0 };
        let changed = contents.sum.changed.iter().map(|role| term(role, &self.roles[role]));
        let fences =
            contents.fences.iter().map(|(role, fence)| hash([role.point(), 0, 0, fence.0]));
        let floor = Some(contents.fences.floor().0).filter(|&it| it > 0);
        let floor = floor.map(|floor| hash([0, 0, 0, floor]));
        changed.chain(fences).chain(floor).fold(contents.sum.total, u64::wrapping_add)
    }

    /// Makes the slot's later digests cheap.
    pub fn sum_up(&mut self, slot: SlotId) {
        let Some(contents) = self.slots.get_mut(&slot) else { return };
        for role in core::mem::take(&mut contents.sum.changed) {
            let replica = self.roles.get_mut(&role).expect("a slot lists only its replicas");
            replica.is_changed = false;
            contents.sum.total = contents.sum.total.wrapping_add(term(&role, replica));
        }
    }
}
