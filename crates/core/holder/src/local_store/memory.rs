//! The memory that the peer's copies of roles share with its index of chunks.
//!
//! Each may take what the other leaves, and the index leaves roles some room to grow. Roles leave
//! it a part too, or one of them could make its holders full, and cost them their slots.
//! Large and new roles are refused first, so one that grows without end does not stop the others.

use super::replicas::Replicas;
use super::{LocalStore, Replica};
use core::mem::replace;
use selvedge_role::incident::Class;
use selvedge_store::IndexBudget;
use selvedge_types::{MAX_CHUNK_BYTES, RoleId};
use serde::{Deserialize, Serialize};

/// What a role costs besides its state and its recent records: the first node of each of its trees.
const ROLE_BYTES: u64 = 1536;
/// The same for a deleted role that is packed: its places in the tables.
const PACKED_ROLE_BYTES: u64 = 128;
/// Deleted roles may take this part of the budget beside it, since no operator can free them.
const DELETED_PART: u64 = 2;
/// What async calls hold may take this part of the budget beside it, and two chunks. It would
/// otherwise stop the roles that those calls wait for.
const HELD_PART: u64 = 4;
/// All logs' tails may take this part of the budget beside it. They only save copying, so no call is
/// refused for them.
const TAILS_PART: u64 = 8;
/// What one role's calls hold may fill a smaller holder, or a disk, once it is this much.
const MUCH_HELD_BYTES: u64 = 4 << 20;
/// A role is large once it has more than this part of the budget.
const LARGE_PART: u64 = 1024;
/// Failed turns may take these parts of the budget and of the peer's size, and at most so much.
const INCIDENTS_PARTS: (u64, u64) = (16, 256);
const MOST_INCIDENT_BYTES: u64 = 64 << 20;
/// Copies that come with a slot may take this many budgets, which is four fifths of the memory.
const COPIED_BUDGETS: u64 = 2;

/// Threads, links, requests and the allocator take this much and an eighth of the memory, but at
/// most five eighths of it.
const WORKING_BYTES: u64 = 128 << 20;

/// A peer's budget, and what its roles take of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleMemory {
    budget: u64,
    used: u64,
}

/// What some replicas in memory take.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub memory: u64,
    /// The part of that which deleted roles take.
    pub deleted_memory: u64,
    /// The part which the other roles' tails take.
    pub tail_memory: u64,
    /// The size of their states, and of what their async calls hold in those.
    pub state_bytes: u64,
    pub held_bytes: u64,
    pub incident_bytes: u64,
}

impl Totals {
    pub fn of(replica: &Replica) -> Totals {
        Totals {
            memory: replica.memory(),
            deleted_memory: if replica.is_deleted { replica.memory() } else { 0 },
            tail_memory: if replica.is_deleted { 0 } else { replica.log.tail_memory() },
            state_bytes: replica.log.state_bytes(),
            held_bytes: replica.log.held_bytes(),
            incident_bytes: replica.log.incident_bytes(),
        }
    }

    pub fn replace(&mut self, old: Totals, new: Totals) {
        self.memory = self.memory + new.memory - old.memory;
        self.deleted_memory = self.deleted_memory + new.deleted_memory - old.deleted_memory;
        self.tail_memory = self.tail_memory + new.tail_memory - old.tail_memory;
        self.state_bytes = self.state_bytes + new.state_bytes - old.state_bytes;
        self.held_bytes = self.held_bytes + new.held_bytes - old.held_bytes;
        self.incident_bytes = self.incident_bytes + new.incident_bytes - old.incident_bytes;
    }
}

impl Replica {
    pub(super) fn memory(&self) -> u64 {
        let tables = if self.log.is_packed() { PACKED_ROLE_BYTES } else { ROLE_BYTES };
        tables + self.log.state_memory() + self.log.tail_memory()
    }
}

impl Replicas {
    /// Keeps the tails to their budget, now that that of `role` has grown or may shrink. Those that
    /// grew first are cut, each to its state's share of half the budget.
    pub(super) fn bound_tails(&mut self, role: &RoleId) {
        let budget = self.tuning.memory_bytes / TAILS_PART;
        if self.roles.get_mut(role).is_some_and(|it| !replace(&mut it.is_uncut, true)) {
            self.uncut.push_back(role.clone());
        }
        // Roles that have left the memory stay in the queue.
        while (self.totals.tail_memory > budget || self.uncut.len() > 2 * self.roles.len())
            && let Some(role) = self.uncut.pop_front()
        {
            let Some(replica) = self.roles.get_mut(&role) else { continue };
            replica.is_uncut = false;
            if !self.pins.contains_key(&role) {
                let before = Totals::of(replica);
                let share = u128::from(budget / 2) * u128::from(before.state_bytes);
                replica.log.shed((share / u128::from(self.totals.state_bytes.max(1))) as u64);
                self.totals.replace(before, Totals::of(replica));
            }
        }
    }
}

impl LocalStore {
    /// What roles and the index may take together.
    fn shared_memory(&self) -> u64 {
        let total = self.tuning.total_memory_bytes;
        total - (WORKING_BYTES + total / 8).min(total / 8 * 5)
    }

    /// The room to grow that the index leaves to roles.
    fn kept_for_roles(&self) -> u64 {
        self.tuning.memory_bytes.min(self.shared_memory()) / 16
    }

    /// What roles leave to the index, however little it takes.
    fn kept_for_index(&self) -> u64 {
        self.shared_memory() / 16
    }

    /// The memory that the peer's copies of roles may take.
    pub fn role_budget(&self) -> u64 {
        // With less, the index would have no room for a new name once the roles are full.
        let index = match self.chunks.store().index_memory() {
            small if small < self.kept_for_index() / 2 => self.kept_for_index(),
            large => large + large / 8 + self.kept_for_roles() + self.kept_for_index(),
        };
        let left = self.shared_memory().saturating_sub(index);
        left.max(self.kept_for_roles()).min(self.tuning.memory_bytes)
    }

    /// The memory that the index of chunks may take.
    pub fn index_budget(&self) -> IndexBudget {
        let (shared, total) = (self.shared_memory(), self.tuning.total_memory_bytes);
        // Roles are refused from seven eighths of their budget.
        let roles = self.role_memory().min(self.tuning.memory_bytes) / 7 * 8;
        let for_known =
            shared.saturating_sub(roles + self.kept_for_roles()).max(self.kept_for_index());
        IndexBudget { for_new: for_known - for_known / 16, for_known, at_most: total / 8 * 7 }
    }

    /// About what the peer's copies of roles take of the budget.
    pub fn role_memory(&self) -> u64 {
        let (totals, shelves) = (self.replicas.totals, self.replicas.shelves.memory());
        let beside = (totals.deleted_memory + shelves).min(self.tuning.memory_bytes / DELETED_PART);
        let tails = totals.tail_memory.min(self.tuning.memory_bytes / TAILS_PART);
        totals.memory + shelves - beside - tails
    }

    /// Whether this peer may go on copying `role`, while unfinished copies take `pending` bytes.
    /// A role that it has is always kept up to date, or it could not be shrunk or deleted.
    pub fn has_memory_to_copy(&self, role: &RoleId, pending: impl FnOnce() -> u64) -> bool {
        self.replicas.last_of(role).index > 0
            || self.role_memory() + pending() < self.role_budget() * COPIED_BUDGETS
    }

    /// Whether this peer's copy of `role` may grow, or be made.
    pub fn has_memory_for(&self, role: &RoleId) -> bool {
        let beside = self.role_budget() / HELD_PART + 2 * MAX_CHUNK_BYTES as u64;
        self.has_room(
            role,
            self.role_memory().saturating_sub(self.replicas.totals.held_bytes.min(beside)),
        )
    }

    /// Whether the async calls of `role` may take chunks and other results.
    pub fn has_memory_for_results(&self, role: &RoleId) -> bool {
        self.has_room(role, self.role_memory())
    }

    /// Whether async calls hold so much that their ends might be what frees room for `role`.
    pub fn do_calls_crowd(&self, role: &RoleId) -> bool {
        self.replicas.totals.held_bytes > self.role_budget() / (2 * HELD_PART)
            || self.replicas.get(role).is_some_and(|it| it.log.held_bytes() > MUCH_HELD_BYTES)
    }

    /// How many more bytes failed turns may take. Mere rejections leave half to worse ones.
    pub fn room_for_incidents(&self, class: Class) -> u64 {
        let on_disk = self.tuning.size.unwrap_or(u64::MAX) / INCIDENTS_PARTS.1;
        let most = MOST_INCIDENT_BYTES.min(self.role_budget() / INCIDENTS_PARTS.0).min(on_disk);
        let most = if class == Class::Rejected { most / 2 } else { most };
        most.saturating_sub(self.replicas.totals.incident_bytes)
    }

    /// What other owners go by, when their roles read chunks.
    pub fn memory_for_results(&self) -> RoleMemory {
        RoleMemory { budget: self.role_budget(), used: self.role_memory() }
    }

    /// How many more bytes `role` may take on a holder with this `memory`.
    pub fn room_in(&self, memory: RoleMemory, role: &RoleId) -> u64 {
        let RoleMemory { budget, used } = memory;
        let is_small = |bytes| (1..=budget / LARGE_PART).contains(&bytes);
        let is_small = self.replicas.get(role).is_some_and(|it| is_small(it.log.state_bytes()));
        if is_small { budget } else { budget / 8 * 7 }.saturating_sub(used)
    }

    fn has_room(&self, role: &RoleId, used: u64) -> bool {
        self.room_in(RoleMemory { budget: self.role_budget(), used }, role) > 0
    }
}
