//! What the role journal takes.
//!
//! Only a checkpoint frees any of it. So no role may grow here until the next one no longer fits,
//! and what shrinks a role may use the last of the room.

use super::budget::SMALL_RECORD;
use super::log::entry_size;
use super::{LocalStore, Log, Pos, Record};
use selvedge_role::{Lifecycle, State};
use selvedge_types::{Cx, PeerId, RoleId};

/// More than one turn of a deletion writes, unless its keys are long.
const DELETION_BYTES: u64 = 16 << 10;

impl LocalStore {
    pub(super) fn is_behind(&self) -> bool {
        self.replicas.journal.pending_bytes() > 64 << 20 || self.gated.len() > 1 << 18
    }

    /// Whether the journal is too far behind, or too short of space, to be given more.
    pub fn is_backlogged(&self) -> bool {
        self.is_behind() || self.gauge.budget.is_exhausted()
    }

    /// Whether role records can't be written, and no checkpoint is about to change that.
    pub fn refuses_records(&self) -> bool {
        self.replicas.journal.is_failing() || self.gauge.exhausted_since.is_some()
    }

    /// Whether it takes a turn of a deletion, even if it takes no other.
    pub fn takes_deletion(&self) -> bool {
        !self.is_behind()
            && !self.replicas.journal.is_failing()
            && self.gauge.budget.takes_shrinking(DELETION_BYTES)
    }

    /// Whether the role is being deleted, and may go on with that in the last of the room.
    pub fn is_deleting(&self, role: &RoleId) -> bool {
        self.gauge.budget.is_exhausted()
            && self.takes_deletion()
            && self.replicas.get(role).is_some_and(|it| is_deleted(&it.log))
    }

    /// Whether the disk has room for roles to grow.
    pub fn lets_roles_grow(&self) -> bool {
        self.gauge.budget.lets_roles_grow()
    }

    /// Whether this peer lets `role` grow, whoever owns it. With no room it rather falls behind, if
    /// the other holders can do without it until it has been replaced.
    pub fn has_disk_for(&self, role: &RoleId) -> bool {
        let budget = &self.gauge.budget;
        budget.lets_grow(self.state_bytes_of(role))
            || budget.is_overrun()
            || self.others_suffice(role)
    }

    fn others_suffice(&self, role: &RoleId) -> bool {
        let can_write = |&peer: &PeerId| {
            Some(peer) == self.me || self.view.member(peer).is_some_and(|it| it.can_write())
        };
        let holders = self.view.slot(self.slot_of(role)).holders;
        holders.len() > 2 && holders.iter().all(can_write) && !self.view.is_full()
    }

    /// Otherwise it takes what the role has grown by before its owner was told to stop, since the
    /// role could not even be deleted until that has committed.
    fn may_fall_behind(&self, role: &RoleId) -> bool {
        self.others_suffice(role) && self.view.owner(role) != self.me
    }

    /// Whether the journal takes a seal that comes with the role's `records`.
    pub fn takes(&mut self, role: &RoleId, records: &[Record]) -> bool {
        !self.is_behind() && self.has_room_for(role, records)
    }

    /// Whether the disk has room for the role's `records`. If not, a checkpoint may make some.
    pub fn has_room_for(&mut self, role: &RoleId, records: &[Record]) -> bool {
        let mut bytes = records.iter().map(Record::size).sum();
        // A checkpoint that is in the middle of the role may write them again.
        if bytes > SMALL_RECORD && self.replicas.copying.as_ref().is_some_and(|it| it.role == *role)
        {
            bytes *= 2;
        }
        let fits = self.fits(role, records, bytes);
        self.gauge.budget.spend(if fits { bytes } else { 0 });
        fits
    }

    fn fits(&mut self, role: &RoleId, records: &[Record], bytes: u64) -> bool {
        let budget = &self.gauge.budget;
        if budget.lets_roles_grow() && budget.takes_records(bytes) {
            return true;
        }
        let empty = Log::default();
        let log = self.replicas.get(role).map_or(&empty, |it| &it.log);
        let (before, after) = (log.state_bytes(), log.state_bytes_after(records));
        if after > before {
            self.takes_growth(role, bytes, after - before, false)
        } else if before - after > bytes / 2 || after < before && is_deleted(log) {
            budget.takes_shrinking(bytes)
        } else {
            budget.takes_records(bytes)
        }
    }

    /// The same for so much of a role's copy.
    pub fn takes_copy(&mut self, role: &RoleId, bytes: u64) -> bool {
        let (budget, is_new) = (&self.gauge.budget, self.replicas.last_of(role).index == 0);
        // Other copies may have ended since the budget was made.
        let since = self.checkpoint.size(&self.replicas).saturating_sub(budget.checkpoint);
        let older = self.state_bytes_of(role);
        match bytes.checked_sub(older) {
            _ if self.checkpoint.progress(&self.replicas).is_none()
                && budget.takes_in_checkpoint(bytes, older) =>
            {
                true
            }
            None if bytes <= DELETION_BYTES.min(older / 2) => budget.takes_shrinking(bytes),
            None => self.gauge.budget.ask_for(bytes),
            Some(_) if budget.is_exhausted() && self.view.owner(role) != self.me => false,
            Some(growth) => {
                self.takes_growth(role, bytes, growth + since, is_new && bytes > SMALL_RECORD)
            }
        }
    }

    fn takes_growth(&mut self, role: &RoleId, bytes: u64, growth: u64, may_wait: bool) -> bool {
        let cost = self.gauge.budget.cost_of_growth(growth).max(bytes);
        self.gauge.budget.takes_records(cost) || {
            let may_wait = may_wait || self.may_fall_behind(role);
            self.gauge.budget.ask_for(if may_wait { cost } else { bytes })
        }
    }

    fn state_bytes_of(&self, role: &RoleId) -> u64 {
        self.replicas.get(role).map_or(0, |it| it.log.state_bytes())
    }

    /// Replaces the role's log with a copy, if that is newer. One that would take the room of the
    /// next checkpoint is written as the first part of it.
    pub fn install(&mut self, cx: &mut Cx, role: &RoleId, pos: Pos, state: State) -> bool {
        let bytes = state.iter().map(|(key, value)| entry_size(key, value.len())).sum();
        let (budget, older) = (&self.gauge.budget, self.state_bytes_of(role));
        let takes_all = !budget.takes_records(bytes) && budget.takes_in_checkpoint(bytes, older);
        if takes_all || budget.displaces_checkpoint(bytes, older.min(bytes)) {
            self.checkpoint.begin_early(cx, &mut self.replicas);
        }
        let is_newer = self.replicas.install(role, pos, state);
        if takes_all {
            self.replicas.journal.keep_together();
        }
        if is_newer {
            self.checkpoint.on_installed(role);
            self.gauge.budget.spend(bytes);
        }
        is_newer
    }
}

fn is_deleted(log: &Log) -> bool {
    Lifecycle::of(&log.state()).is_deleted()
}
