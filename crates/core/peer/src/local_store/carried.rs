//! The chunks whose bytes are in the role journal, because roles have stored or read them.
//!
//! Once one is taken down and no call has it any more, a checkpoint rids the journal of it.

use super::entry::Entry;
use super::replicas::Replicas;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_role::bodies::{chunk_in, has_chunk, may_bring_chunk};
use selvedge_role::{Effect, outbox};
use selvedge_types::{Bytes, Cx, Duration, Hash, PinId, RoleId, Time};
use selvedge_view::View;

/// The least time between two checkpoints for takedowns. It grows by a second for each MiB of state.
const REST: Duration = Duration::from_secs(2);

/// What has been written since the last checkpoint began.
#[derive(Default)]
pub struct Carried {
    /// Each chunk with the roles that had it.
    chunks: BTreeMap<Hash, Vec<RoleId>>,
    /// Those that have yet to be looked up in a view, and those that are taken down.
    unchecked: Vec<Hash>,
    doomed: BTreeSet<Hash>,
    /// How many takedowns it has been told of.
    takedowns: u64,
    look_at: Time,
    pub(super) wants_checkpoint: bool,
}

impl Carried {
    /// Takes an entry that is written or replayed.
    pub(super) fn note(&mut self, entry: &Entry) {
        match entry {
            Entry::Patch { role, rewind, records, .. } => {
                for (key, value) in rewind.iter().flat_map(|rewind| &rewind.writes) {
                    value.iter().for_each(|value| self.add(role, key, value));
                }
                for record in records.iter() {
                    for (key, value) in record.borrowed_writes().filter(|it| may_bring_chunk(it.0))
                    {
                        let value = value.map(|value| record.encoded().slice_ref(value));
                        value.iter().for_each(|value| self.add(role, key, value));
                    }
                }
            }
            Entry::Page { role, pairs, .. } => {
                pairs.iter().for_each(|(key, value)| self.add(role, key, value));
            }
            Entry::Copy { role, page } => {
                page.entries().for_each(|(key, value)| self.add(role, key, value));
            }
            _ => {}
        }
    }

    fn add(&mut self, role: &RoleId, key: &[u8], value: &Bytes) {
        chunk_in(key, value).into_iter().for_each(|hash| self.add_chunk(role, hash));
    }

    fn add_chunk(&mut self, role: &RoleId, hash: Hash) {
        let roles = self.chunks.entry(hash).or_default();
        if !roles.contains(role) {
            roles.push(role.clone());
            self.unchecked.push(hash);
        }
    }
}

impl Replicas {
    /// A checkpoint begins. The reads under way may end before it has copied their roles.
    pub(super) fn forget_carried(&mut self) {
        let Carried { takedowns, look_at, .. } = self.carried;
        let mut carried = Carried { takedowns, look_at, ..Carried::default() };
        for (role, replica) in self.working().iter().filter_map(|it| Some((it, self.get(it)?))) {
            for (_, effect) in outbox(&replica.log.state(), 0) {
                if let Effect::Get(hash) = effect {
                    carried.add_chunk(role, hash);
                }
            }
        }
        self.carried = carried;
    }

    /// Asks for a checkpoint if that would erase a chunk that `view` has taken down.
    pub fn heed_takedowns(&mut self, cx: &mut Cx, view: &View) {
        // Nobody knows what is in a file that was never read, and the other holders had all of it.
        self.carried.wants_checkpoint |= view.takedowns() > 0 && self.journal.release_unread();
        let Replicas { carried, roles, state_bytes, .. } = self;
        let Carried { chunks, unchecked, doomed, takedowns, look_at, wants_checkpoint } = carried;
        let is_down = |hash: &Hash| view.check_not_deleted(hash, PinId::PERMANENT).is_err();
        doomed.extend(unchecked.drain(..).filter(is_down));
        if *takedowns < view.takedowns() {
            let known = core::mem::replace(takedowns, view.takedowns());
            doomed.extend(view.takedowns_after(known).filter(|hash| chunks.contains_key(hash)));
        }
        if doomed.is_empty() || cx.now < *look_at || cx.bug("takedown-skips-role-logs") {
            return;
        }
        *look_at = cx.now + REST + Duration::from_secs(*state_bytes >> 20);
        let is_in_use = |hash: &Hash, role: &RoleId| {
            roles.get(role).is_some_and(|replica| has_chunk(&replica.log.state(), *hash))
        };
        if doomed.iter().any(|hash| chunks[hash].iter().any(|role| !is_in_use(hash, role))) {
            cx.mark("takedown-rewrites-role-journal");
            *wants_checkpoint = true;
        }
    }
}
