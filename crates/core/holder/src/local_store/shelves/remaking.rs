//! Makes the shelves that can't be read again, from the journal, while the peer runs.
//!
//! Their roles stay away meanwhile. A shelf is whole once its roles' digest is the one on its label.

use super::files::Place;
use super::{Fault, Key};
use crate::local_store::digest::term;
use crate::local_store::entry::Entry;
use crate::local_store::recovery::Parts;
use crate::local_store::{Replica, Replicas};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_store::Rereading;
use selvedge_types::{Bytes, Cx, RoleId, Time};

/// One pass over the journal.
pub struct Remaking {
    rereading: Rereading,
    parts: Parts,
    drafts: BTreeMap<Key, Draft>,
}

/// What the records so far say of a shelf's roles.
struct Draft {
    place: Place,
    roles: BTreeMap<RoleId, Replica>,
    digest: u64,
}

impl Replicas {
    /// Begins a pass, or reads its next file.
    pub(super) fn remake(&mut self, cx: &mut Cx, mut room: u64) {
        let shelves = &mut self.shelves;
        if shelves.files.is_rereading() {
            return;
        }
        shelves.remaking.take_if(|_| shelves.faults.is_empty());
        if shelves.remaking.is_none() && !shelves.faults.is_empty() {
            cx.mark("shelves-are-remade");
            let faulty = shelves.faults.keys().filter_map(|&key| shelves.stored_away(key));
            let files = BTreeSet::from_iter(faulty.map(|(place, _)| place.file));
            let mut drafts = BTreeMap::new();
            for key in shelves.after(None) {
                let Some(&(place, ref label)) = shelves.stored_away(key) else { continue };
                // The rest of a file is likely to be bad too, and each pass reads the whole journal.
                let is_suspect = files.contains(&place.file) && label.memory <= room;
                if is_suspect || shelves.faults.contains_key(&key) {
                    room = room.saturating_sub(label.memory);
                    drafts.insert(key, Draft { place, roles: BTreeMap::new(), digest: 0 });
                }
            }
            let (rereading, parts) = (self.journal.reread(), Parts::default());
            shelves.remaking = Some(Remaking { rereading, parts, drafts });
        }
        match shelves.remaking.as_ref().map(|it| it.rereading.next_read()) {
            Some(Some(read)) => shelves.files.reread(cx, read),
            // Roles are given up only in a turn that the disk begins.
            Some(None) => shelves.files.reread(cx, selvedge_types::disk::DiskOp::Probe),
            None => {}
        }
    }

    /// Takes a file of the journal. The shelves that were asked for stay in memory `until` then.
    pub(super) fn on_reread(&mut self, cx: &mut Cx, bytes: Bytes, until: Time) {
        let mut remaking = self.shelves.remaking.take().expect("it outlasts its reads");
        let is_away = |key: &Key, draft: &mut Draft| {
            self.shelves.stored_away(*key).is_some_and(|(place, _)| *place == draft.place)
        };
        remaking.drafts.retain(is_away);
        if remaking.rereading.next_read().is_some() {
            let records = remaking.rereading.take(cx, &bytes);
            for entry in records.filter_map(|record| Entry::decode(&record).ok()) {
                self.follow_entry(cx, &mut remaking, entry, until);
            }
            self.shelves.remaking = Some(remaking).filter(|it| !it.drafts.is_empty());
        } else if !remaking.rereading.is_overtaken(&self.journal) {
            let is_bad = |key: &Key| self.shelves.faults.remove(key) == Some(Fault::Bad);
            for key in Vec::from_iter(remaking.drafts.into_keys().filter(is_bad)) {
                self.give_shelf_up(cx, key);
            }
        }
    }

    fn follow_entry(&mut self, cx: &mut Cx, remaking: &mut Remaking, entry: Entry, until: Time) {
        if let Entry::Dropped(slot) = entry {
            for (_, draft) in remaking.drafts.range_mut((slot, 0)..=(slot, u64::MAX)) {
                (draft.roles, draft.digest) = Default::default();
            }
        }
        let Some((role, key)) = entry.role().and_then(|it| Some((it.clone(), self.shelf_of(it)?)))
        else {
            return;
        };
        let Some(draft) = remaking.drafts.get_mut(&key) else { return };
        let replica = draft.roles.entry(role.clone()).or_default();
        draft.digest = draft.digest.wrapping_sub(term(&role, replica));
        if let Entry::Seal { generation, .. } = entry {
            replica.seal = replica.seal.max(generation);
        } else if let Some((_, change)) = remaking.parts.follow(entry, replica.log.last()) {
            change.apply(&mut replica.log, 0);
            replica.seal = replica.seal.max(replica.log.last().generation);
        }
        draft.digest = draft.digest.wrapping_add(term(&role, replica));
        if self.shelves.stored_away(key).is_some_and(|(_, label)| label.digest == draft.digest) {
            let roles = remaking.drafts.remove(&key).into_iter().flat_map(|it| it.roles);
            // A record that fits no log has made none.
            let roles = roles.filter(|(role, replica)| term(role, replica) != 0);
            self.bring_back(cx, key, roles, until);
            self.shelves.unstore(key);
        }
    }

    /// Neither the shelf nor the journal has these roles any more.
    fn give_shelf_up(&mut self, cx: &mut Cx, key: Key) {
        let (_, label) = self.shelves.stored_away(key).expect("only such shelves have drafts");
        self.slots.entry(key.0).or_default().sum.lose_deleted(label.digest);
        self.bring_back(cx, key, core::iter::empty(), cx.now);
        self.shelves.unstore(key);
        self.shelves.has_lost_roles = true;
    }
}
