//! What a view records about a member's disk.

use crate::{Member, View};
use serde::{Deserialize, Serialize};

/// Moves fill a disk up to this many tenths, which leaves the rest for new writes.
const FILL_TENTHS: u128 = 9;

/// What a disk can still do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// It takes everything.
    #[default]
    Sound,
    /// It has no space for new chunks.
    Full,
    /// Its operations fail.
    Failing,
}

/// How many slots fit on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Space {
    /// The bytes that the peer holds, and those that it could add.
    pub capacity: u64,
    /// The size of its average slot. Hashing makes that the size of any other too.
    pub slot_bytes: u64,
}

/// A member's last word on its disk. It outlasts a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Disk {
    /// What it can still do.
    pub condition: Condition,
    /// `None` while it could take at least as much again as it holds.
    pub space: Option<Space>,
}

impl Disk {
    /// Whether it has room for this many slots in all.
    pub fn fits(&self, slots: u64) -> bool {
        self.space.is_none_or(|space| {
            let bytes = u128::from(slots) * u128::from(space.slot_bytes);
            bytes <= u128::from(space.capacity) * FILL_TENTHS / 10
        })
    }
}

impl View {
    /// Whether settling would give the member no more slots than fit on its disk. One that is out
    /// and came back for a share too large would fill up and lose it again.
    pub fn may_settle(&self, member: &Member) -> bool {
        if !member.out || member.disk.space.is_none() {
            return true;
        }
        let others = self.members().filter(|(_, other)| other.takes_slots());
        let (weight, slots) = (u64::from(member.weight), u64::from(self.slot_count()));
        let total = weight + others.map(|(_, other)| u64::from(other.weight)).sum::<u64>();
        member.disk.fits((slots * 3 * weight * 11).div_ceil(total.max(1) * 10).min(slots))
    }
}
