//! The role that the journal has part of a checkpoint's copy of.
//!
//! It follows the journal's entries, as they are written or replayed. So the copy can go on after a
//! rewind of the role's log, and after a restart.

use super::entry::Entry;
use super::log::{Log, entry_size};
use super::partial::{Cursor, Page};
use alloc::collections::BTreeMap;
use selvedge_types::{Bytes, RoleId};

pub struct Copying {
    pub role: RoleId,
    cursor: Cursor,
    /// The keys so far that have been written since the last part, with their entries' sizes.
    changed: BTreeMap<Bytes, u64>,
    /// The sum of those, which the next part writes again.
    pub owed: u64,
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
                Some(Copying {
                    role,
                    cursor,
                    changed: BTreeMap::new(),
                    owed: 0,
                    bytes: before + added,
                })
            }
            (Entry::Patch { role, rewind, records, .. }, Some(copying))
                if copying.role == *role =>
            {
                let undone = rewind.iter().flat_map(|it| &it.writes);
                let undone = undone.map(|(key, value)| (&key[..], value.as_deref()));
                for (key, value) in undone.chain(records.iter().flat_map(|it| it.borrowed_writes()))
                {
                    if copying.cursor.covers(key) {
                        let size = entry_size(key, value.map_or(0, <[u8]>::len));
                        let earlier = copying.changed.insert(Bytes::copy_from_slice(key), size);
                        copying.owed = copying.owed + size - earlier.unwrap_or(0);
                    }
                }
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
        Page::with(log, Some(self.cursor.clone()), self.changed.keys().map(|key| &key[..]), bytes)
    }
}
