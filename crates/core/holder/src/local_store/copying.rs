//! The role that the journal has part of a checkpoint's copy of.
//!
//! It follows the journal's entries, as they are written or replayed. So the copy can go on after a
//! rewind of the role's log, and after a restart.

use super::entry::Entry;
use super::log::{Log, entry_size};
use super::partial::{Cursor, Page};
use alloc::collections::BTreeSet;
use selvedge_types::{Bytes, RoleId};

pub struct Copying {
    pub role: RoleId,
    cursor: Cursor,
    /// The keys so far that have been written since the last part.
    changed: BTreeSet<Bytes>,
    /// About what the parts so far take in memory.
    pub bytes: u64,
}

impl Copying {
    /// What is being copied after `entry`.
    pub fn follow(mut this: Option<Copying>, entry: &Entry, slot_count: u32) -> Option<Copying> {
        match (entry, &mut this) {
            (Entry::Copy { role, page }, _) => {
                let before = match page.from() {
                    Some(from) => this.filter(|it| it.is_at(role, from))?.bytes,
                    None => 0,
                };
                let added: u64 = page.pairs().map(|(key, it)| entry_size(key, it.len())).sum();
                let (role, cursor) = (role.clone(), page.cursor()?);
                Some(Copying { role, cursor, changed: BTreeSet::new(), bytes: before + added })
            }
            (Entry::Patch { role, rewind, records, .. }, Some(copying))
                if copying.role == *role =>
            {
                let undone = rewind.iter().flat_map(|it| &it.writes).map(|(key, _)| &key[..]);
                let keys = undone.chain(records.iter().flat_map(|record| record.keys()));
                let covered = keys.filter(|key| copying.cursor.covers(key));
                copying.changed.extend(covered.map(Bytes::copy_from_slice));
                this
            }
            (Entry::Page { role, last: true, .. }, Some(copying)) if copying.role == *role => None,
            (Entry::Dropped(slot), Some(copying)) if copying.role.slot(slot_count) == *slot => None,
            _ => this,
        }
    }

    pub fn is_at(&self, role: &RoleId, cursor: &Cursor) -> bool {
        self.role == *role && self.cursor == *cursor
    }

    /// The next part, of about `bytes`.
    pub fn next_page(&self, log: &Log, bytes: u64) -> Page {
        Page::with(log, Some(self.cursor.clone()), self.changed.iter().map(|key| &key[..]), bytes)
    }
}
