//! The chunks whose bytes are in the role journal, because roles have stored or read them.
//!
//! Once one is taken down and no call has it any more, a checkpoint rids the journal of it.

use super::entry::Entry;
use super::replicas::Replicas;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};
use selvedge_capture::Histories;
use selvedge_role::bodies::{chunk_in, chunks_in, may_bring_chunk, may_have_chunk};
use selvedge_types::file::Lent;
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
    /// Those that are taken down, each with a role whose call has it, once the log has said so.
    lent: Lent,
    /// How many takedowns it has been told of.
    takedowns: u64,
    look_at: Time,
    pub(super) wants_checkpoint: bool,
    /// Whether a checkpoint has begun since the start, and so replaces whatever was torn.
    is_rewritten: bool,
}

impl Carried {
    /// Takes an entry that is written. A call's result is known already, by the effect that brought it.
    pub(super) fn note(&mut self, entry: &Entry) {
        self.look_into(entry, may_bring_chunk);
    }

    /// Takes one that is replayed. That effect may have been in a file that is gone.
    pub(super) fn note_replayed(&mut self, entry: &Entry) {
        self.look_into(entry, may_have_chunk);
    }

    fn look_into(&mut self, entry: &Entry, counts: fn(&[u8]) -> bool) {
        match entry {
            Entry::Patch { role, rewind, records, .. } => {
                for (key, value) in rewind.iter().flat_map(|rewind| &rewind.writes) {
                    value.iter().for_each(|value| self.add(role, key, value));
                }
                for record in records.iter() {
                    for (key, value) in record.borrowed_writes().filter(|it| counts(it.0)) {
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

fn is_down(view: &View, hash: &Hash) -> bool {
    view.check_not_deleted(hash, PinId::PERMANENT).is_err()
}

impl Replicas {
    /// A checkpoint begins. Calls may write their chunks again, and end before it has copied their roles.
    pub(super) fn forget_carried(&mut self) {
        let Carried { takedowns, look_at, .. } = self.carried;
        let mut carried = Carried { takedowns, look_at, is_rewritten: true, ..Carried::default() };
        let roles = BTreeSet::from_iter(self.carried.chunks.values().flatten());
        for (role, replica) in roles.into_iter().filter_map(|it| Some((it, self.get(it)?))) {
            chunks_in(&replica.log.state()).for_each(|hash| carried.add_chunk(role, hash));
        }
        carried.lent = core::mem::take(&mut self.carried.lent);
        carried.lent.retain(|(hash, _)| carried.chunks.contains_key(hash));
        self.carried = carried;
    }

    /// The taken-down chunks that calls still have. `None` until it has heeded so many `takedowns`.
    pub fn lent(&self, view: &View, takedowns: u64) -> Option<Lent> {
        let Carried { chunks, unchecked, doomed, takedowns: heeded, .. } = &self.carried;
        let hashes = doomed.iter().chain(unchecked.iter().filter(|hash| is_down(view, hash)));
        let uses = hashes.flat_map(|hash| chunks[hash].iter().map(|role| (*hash, role.clone())));
        let lent = uses.filter(|(hash, role)| self.is_in_use(hash, role));
        (*heeded >= takedowns).then(|| lent.collect())
    }

    /// Whether one of those is this chunk, and the log has said so.
    pub fn lends(&self, view: &View, hash: &Hash) -> bool {
        let lent = self.lent(view, 0).unwrap_or_default();
        lent.intersection(&self.carried.lent).any(|(lent, _)| lent == hash)
    }

    /// Whether the role has had a chunk that is taken down, since the last checkpoint began.
    pub(super) fn has_had_taken_down(&self, view: &View, role: &RoleId) -> bool {
        let Carried { chunks, unchecked, doomed, .. } = &self.carried;
        let mut hashes = doomed.iter().chain(unchecked.iter().filter(|hash| is_down(view, hash)));
        view.takedowns() > 0 && hashes.any(|hash| chunks[hash].contains(role))
    }

    fn is_in_use(&self, hash: &Hash, role: &RoleId) -> bool {
        self.get(role).is_some_and(|it| chunks_in(&it.log.state()).any(|found| found == *hash))
    }

    /// Asks for a checkpoint if that would erase a chunk that `view` has taken down, or might.
    pub fn heed_takedowns(&mut self, cx: &mut Cx, view: &View) {
        let Carried { chunks, unchecked, doomed, takedowns, .. } = &mut self.carried;
        doomed.extend(unchecked.drain(..).filter(|hash| is_down(view, hash)));
        self.histories.set_time(cx.now);
        if *takedowns < view.takedowns() {
            // Recent turns may have the bytes in any form, as in an argument.
            self.histories = Histories::new(self.tuning.total_memory_bytes);
            let known = core::mem::replace(takedowns, view.takedowns());
            doomed.extend(view.takedowns_after(known).filter(|hash| chunks.contains_key(hash)));
        }
        let Carried { chunks, doomed, takedowns, look_at, is_rewritten, .. } = &self.carried;
        let is_unknown = *takedowns > 0 && self.journal.was_torn() && !is_rewritten;
        let is_due = cx.now >= *look_at && (is_unknown || !doomed.is_empty());
        if !is_due || cx.bug("takedown-skips-role-logs") {
            return;
        }
        let uses = doomed.iter().flat_map(|hash| chunks[hash].iter().map(|it| (*hash, it.clone())));
        let (lent, left): (Vec<_>, Vec<_>) = uses.partition(|(hash, it)| self.is_in_use(hash, it));
        for (hash, role) in lent {
            if self.carried.lent.insert((hash, role.clone())) {
                cx.warn(format!(
                    "chunk {hash} is taken down, but its bytes stay in the log of {role} until a \
                     call that has it ends, or the role is deleted"
                ));
            }
        }
        if is_unknown || !left.is_empty() {
            cx.mark("takedown-rewrites-role-journal");
            self.carried.wants_checkpoint = true;
        }
        self.carried.look_at = cx.now + REST + Duration::from_secs(self.totals.state_bytes >> 20);
    }
}
