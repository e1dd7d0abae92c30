//! A peer stays within its size, and so may be short of copies once it has reached that.

use super::{Checked, Promise};
use crate::world::Disk;
use selvedge_view::{Condition, Member};

/// Checks the files of a peer that was given a size.
pub fn within_size(disk: &Disk) -> Checked {
    let Some(size) = disk.allowed.filter(|&size| disk.files.bytes() > size) else { return Ok(()) };
    let detail = format!("its files take {} bytes, and its size is {size}", disk.files.bytes());
    Err((Promise::Capacity, detail))
}

/// Whether the peer says that it is full, and really has reached its size. It then keeps the slots
/// that fit nowhere else, and fetches nothing.
pub fn is_spent(member: &Member, disk: &Disk) -> bool {
    member.disk.condition == Condition::Full && disk.has_reached_size()
}
