//! What the journal's later files would give a start without the earlier ones.
//!
//! Any file can be taken for the beginning of a checkpoint, if all that the files from there on lack
//! is then written. That is how one that a crash has cut short goes on.

use super::checkpoint::ROLE_BYTES;
use super::entry::Entry;
use super::replicas::Replicas;
use alloc::collections::BTreeMap;
use selvedge_types::{Pos, RoleId, SlotId, Table};

/// For each thing, the last file from which replay gives all of it. Whatever has been written since
/// the start is in later files, and only adds to that.
#[derive(Default)]
pub struct Coverage {
    states: Table<RoleId, u64>,
    seals: Table<RoleId, u64>,
    fences: Table<(SlotId, RoleId), u64>,
    floors: Table<SlotId, u64>,
    marks: u64,
    /// Where the last snapshot began, and the last copy by a checkpoint.
    snapshot: u64,
    copy: u64,
}

impl Coverage {
    /// Takes an entry that replay has yet to apply, and whether it follows a page of a snapshot.
    pub fn note(&mut self, entry: &Entry, replicas: &Replicas, is_in_snapshot: bool) {
        let file = replicas.journal.replayed_file();
        let is_current = |role, pos: Pos| replicas.last_of(role) == pos;
        let whole = match entry {
            Entry::Patch { role, from, .. } => {
                (*from == Pos::default() && is_current(role, *from)).then_some((role, file))
            }
            Entry::Page { role, pos, first, last, .. } => {
                self.snapshot = if *first { file } else { self.snapshot };
                let is_whole = *last && (*first || is_in_snapshot);
                (is_whole && *pos > replicas.last_of(role)).then_some((role, self.snapshot))
            }
            Entry::Copy { role, page } => {
                self.copy = match page.from() {
                    // Such a copy is the role's only source, so nothing is known to go on from.
                    _ if !is_current(role, page.pos) => 0,
                    None => file,
                    Some(from) if replicas.copying.iter().any(|it| it.is_at(role, from)) => {
                        self.copy
                    }
                    Some(_) => 0,
                };
                page.cursor().is_none().then_some((role, self.copy))
            }
            Entry::Seal { role, generation } if *generation >= replicas.seal_of(role) => {
                self.seals.insert(role.clone(), file);
                None
            }
            Entry::Fence { slot, fence }
                if fence.generation >= replicas.fence_of(*slot, &fence.role) =>
            {
                self.fences.insert((*slot, fence.role.clone()), file);
                None
            }
            Entry::Floor { slot, generation } if *generation >= replicas.floor_of(*slot) => {
                self.floors.insert(*slot, file);
                None
            }
            Entry::Marks { .. } => {
                self.marks = file;
                None
            }
            _ => None,
        };
        if let Some((role, file)) = whole.filter(|&(_, file)| file > 0) {
            self.states.insert(role.clone(), file);
        }
        // A checkpoint writes all that has been on a shelf.
        if self.states.len().max(self.seals.len()) > 2 * replicas.roles.len() + 4096 {
            self.states.retain(|role, _| replicas.get(role).is_some());
            self.seals.retain(|role, _| replicas.get(role).is_some());
        }
    }

    pub fn has_state(&self, file: u64, role: &RoleId) -> bool {
        self.states.get(role).is_some_and(|&since| since >= file)
    }

    pub fn has_seal(&self, file: u64, role: &RoleId) -> bool {
        self.seals.get(role).is_some_and(|&since| since >= file)
    }

    pub fn has_fence(&self, file: u64, slot: SlotId, role: &RoleId) -> bool {
        self.fences.get(&(slot, role.clone())).is_some_and(|&since| since >= file)
    }

    pub fn has_floor(&self, file: u64, slot: SlotId) -> bool {
        self.floors.get(&slot).is_some_and(|&since| since >= file)
    }

    pub fn has_marks(&self, file: u64) -> bool {
        self.marks >= file
    }

    /// Whether that goes for the parts of the role that was being copied.
    pub fn has_parts(&self, file: u64) -> bool {
        self.copy >= file
    }

    /// The file from which a checkpoint of `size` needs the least room, and how much of it is there.
    /// What it leaves in place takes room from the next one, so that counts too.
    pub fn best(&self, replicas: &Replicas, size: u64) -> Option<(u64, u64)> {
        let mut by_file = BTreeMap::<u64, u64>::new();
        for (role, &file) in self.states.iter() {
            let bytes = replicas.get(role).map_or(0, |it| ROLE_BYTES + it.log.state_bytes());
            *by_file.entry(file).or_default() += bytes;
        }
        if let Some(copying) = &replicas.copying {
            let is_new = self.states.get(&copying.role).is_none_or(|&file| file < self.copy);
            *by_file.entry(self.copy).or_default() += if is_new { copying.bytes } else { 0 };
        }
        let (mut done, mut best, mut most) = (by_file.values().sum::<u64>(), None, 0);
        for (file, replaced) in replicas.journal.resumable() {
            while let Some(earlier) = by_file.first_entry().filter(|it| *it.key() < file) {
                done -= earlier.remove();
            }
            let saved = done.saturating_sub(size.saturating_sub(replaced));
            if saved > 0 && saved >= most {
                (best, most) = (Some((file, done)), saved);
            }
        }
        best
    }
}
