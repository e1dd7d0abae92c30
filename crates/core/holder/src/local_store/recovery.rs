//! Reads the role journal back into replicas.

use super::copying::Copying;
use super::coverage::Coverage;
use super::entry::Entry;
use super::log::{Log, extend};
use super::partial::{Added, Partial};
use super::replicas::Replicas;
use alloc::collections::BTreeSet;
use alloc::{string::String, vec::Vec};
use selvedge_role::State;
use selvedge_store::{Extent, Lsn};
use selvedge_types::{Incarnation, RoleId, SlotId};

#[derive(Default)]
pub struct Recovery {
    /// The pages of the snapshot being read. A snapshot's pages are always next to each other.
    snapshot: Option<State>,
    /// The role that a checkpoint is copying. Other entries come between its parts.
    copy: Option<(RoleId, Partial)>,
    /// A `Closed` entry, while that is the last one read.
    closed: Option<(Incarnation, BTreeSet<SlotId>)>,
    /// The segments at the last orderly stop, if nothing was written after it.
    pub segments: Vec<u32>,
    /// How far each of them was durable. Older releases did not say.
    pub ends: Option<Vec<Extent>>,
    /// The slots for whose chunks that stop did not vouch.
    pub unvouched: Vec<SlotId>,
    pub coverage: Coverage,
    /// The last role that a record has waited for. It stays in memory, or it might leave again
    /// before that record is replayed.
    pub awaited: Option<RoleId>,
}

impl Recovery {
    /// The slots that the process `by` left trusted. Another's list may be from any time before:
    /// a process that stops while it still loads the disk leaves a token, but no list.
    pub fn left_trusted(self, by: Option<Incarnation>) -> BTreeSet<SlotId> {
        self.closed
            .filter(|closed| Some(closed.0) == by)
            .map(|(_, slots)| slots)
            .unwrap_or_default()
    }

    /// Says `false`, and does nothing, if the record must wait for its role to be read.
    pub fn replay(&mut self, replicas: &mut Replicas, record: &[u8]) -> Result<bool, String> {
        let entry = Entry::decode(record)?;
        if !replicas.fetch_all(entry.role()) {
            self.awaited = entry.role().cloned();
            return Ok(false);
        }
        self.closed = None;
        let (segments, ends) = (core::mem::take(&mut self.segments), self.ends.take());
        let earlier_pages = self.snapshot.take();
        replicas.carried.note_replayed(&entry);
        self.coverage.note(&entry, replicas, earlier_pages.is_some());
        replicas.copying = Copying::follow(replicas.copying.take(), &entry, replicas.slot_count);
        match entry {
            Entry::Seal { role, generation } => {
                let replica = replicas.replica(&role);
                replica.seal = replica.seal.max(generation);
            }
            Entry::Patch { role, from, rewind, records } if replicas.last_of(&role) == from => {
                let least = replicas.tuning.tail_bytes;
                replicas.edit(&role, Lsn::default(), |log| {
                    if let Some(rewind) = rewind {
                        log.replay_rewind(rewind);
                    }
                    records.into_owned().into_iter().for_each(|record| log.push(record));
                    log.trim(least, u64::MAX);
                });
                replicas.bound_tails(&role);
            }
            Entry::Patch { .. } => {}
            Entry::Page { role, pos, first, last, pairs } => {
                let Some(mut snapshot) = first.then(State::new).or(earlier_pages) else {
                    return Ok(true);
                };
                extend(&mut snapshot, pairs.into_owned());
                if !last {
                    self.snapshot = Some(snapshot);
                } else if pos > replicas.last_of(&role) {
                    replicas.edit(&role, Lsn::default(), |log| {
                        *log = Log::from_snapshot(pos, snapshot)
                    });
                }
            }
            // While the older files are there, they give the same state.
            Entry::Copy { role, page } if page.pos <= replicas.last_of(&role) => self.copy = None,
            Entry::Copy { role, page } => {
                let earlier = self.copy.take().filter(|(copied, _)| *copied == role);
                let (pos, mut partial) = (page.pos, earlier.map(|it| it.1).unwrap_or_default());
                match partial.add(page) {
                    Added::All(state) => {
                        replicas.edit(&role, Lsn::default(), |log| {
                            *log = Log::from_snapshot(pos, state)
                        });
                    }
                    Added::More => self.copy = Some((role, partial)),
                    Added::Nothing => {}
                }
            }
            Entry::Fence { slot, fence } => _ = replicas.set_fence(slot, &fence),
            Entry::Floor { slot, generation } => _ = replicas.set_floor(slot, generation),
            Entry::Bereft(slot) => match Entry::tail(record) {
                Some(losers) => _ = replicas.inherited.insert(slot, losers),
                None => _ = replicas.bereft.insert(slot),
            },
            Entry::Dropped(slot) => {
                replicas.forget(slot);
            }
            Entry::CaughtUp { slot, epoch, chunks } => {
                _ = replicas.set_caught_up(slot, epoch, chunks)
            }
            Entry::Marks { blank, caught_up_in, chunks } => {
                let own_only = || (Entry::tail(record).unwrap_or_default(), Default::default());
                (replicas.bereft, replicas.inherited) =
                    Entry::tail(record).unwrap_or_else(own_only);
                replicas.set_marks(blank, caught_up_in, chunks)
            }
            Entry::Closed { by, trusted } => {
                self.unvouched = match ends {
                    Some(_) => Entry::tail(record).unwrap_or_default(),
                    None => trusted.clone(),
                };
                self.closed = Some((by, trusted.into_iter().collect()));
                (self.segments, self.ends) = (segments, ends);
            }
            Entry::Takedowns { heeded, chunks } => {
                (replicas.takedowns, replicas.caught_up_chunks) = (heeded, chunks)
            }
            Entry::Segments(segments) => {
                (self.segments, self.ends) = (segments, Entry::tail(record))
            }
        }
        Ok(true)
    }
}
