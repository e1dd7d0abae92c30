//! A digest of a slot's seals, logs and fences, for holders to compare.
//!
//! It is a sum, because members come by their roles in different orders. A role that has not changed
//! since the last comparison stays in the slot's total, so idle roles cost a comparison nothing.

use super::replicas::{Replica, Replicas};
use alloc::vec::Vec;
use selvedge_types::{Generation, RoleId, SlotId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A checksum of what a holder has of a slot. Deleted roles are apart, so that holders who agree on
/// those need not read them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Of the deleted roles.
    pub deleted: u64,
    /// Of the other roles, and the fences.
    pub rest: u64,
}

impl Digest {
    fn add(&mut self, replica: &Replica, term: u64) {
        let part = if replica.is_deleted { &mut self.deleted } else { &mut self.rest };
        *part = part.wrapping_add(term);
    }
}

/// Each of a slot's roles is in `total`, or in `changed`.
#[derive(Default)]
pub struct Sum {
    total: Digest,
    changed: Vec<RoleId>,
}

impl Sum {
    /// Call it before the replica changes, and for a new one.
    pub(super) fn take_out(&mut self, role: &RoleId, replica: &Replica) {
        self.total.add(replica, term(role, replica).wrapping_neg());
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
    pub fn digest(&self, slot: SlotId) -> Digest {
        let Some(contents) = self.contents(slot) else { return Digest::default() };
        let mut digest = contents.sum.total;
        for (role, replica) in contents.sum.changed.iter().map(|role| (role, &self.roles[role])) {
            digest.add(replica, term(role, replica));
        }
        let fences =
            contents.fences.iter().map(|(role, fence)| hash([role.point(), 0, 0, fence.0]));
        let floor = Some(contents.fences.floor().0).filter(|&it| it > 0);
        let floor = floor.map(|floor| hash([0, 0, 0, floor]));
        Digest { rest: fences.chain(floor).fold(digest.rest, u64::wrapping_add), ..digest }
    }

    /// Makes the slot's later digests cheap.
    pub fn sum_up(&mut self, slot: SlotId) {
        let Some(contents) = self.slots.get_mut(&slot) else { return };
        for role in core::mem::take(&mut contents.sum.changed) {
            let replica = self.roles.get_mut(&role).expect("a slot lists only its replicas");
            replica.is_changed = false;
            contents.sum.total.add(replica, term(&role, replica));
        }
    }
}
