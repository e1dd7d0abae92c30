//! Moves shelves between memory and disk.
//!
//! A shelf is written first, and leaves memory only if none of its roles has changed since. So a
//! write that fails loses nothing, and a shelf that was only read leaves again with no write.

use super::files::{Ended, Place};
use super::{Key, Label};
use crate::local_store::log::{self, Log, Pair};
use crate::local_store::{Pos, Replica, Replicas};
use alloc::vec::Vec;
use selvedge_role::State;
use selvedge_types::disk::DiskDone;
use selvedge_types::{Bytes, Cx, Duration, Event, Generation, RoleId, Time};

/// Deleted roles may take this part of the roles' budget.
const PART: u64 = 8;
/// How many shelves are read at once, and how many are looked at in one step.
const AT_ONCE: usize = 32;
const STEP: Duration = Duration::from_millis(1);
/// Reading a larger role back would hold up the peer. Its keys shrink where memory is short.
const LARGEST_ROLE: u64 = 16 << 20;

/// A role on a shelf, with its seal.
type Remains = (RoleId, Generation, Pos, Vec<Pair>);

impl Replicas {
    /// The memory that deleted roles may take.
    fn share(&self) -> u64 {
        self.tuning.deleted_bytes.min(self.tuning.memory_bytes / PART)
    }

    /// The most memory that one shelf's roles take, but for the last of them.
    fn shelf_memory(&self) -> u64 {
        (self.share() / 4).clamp(1 << 10, 64 << 10)
    }

    /// Whether replay must wait for deleted roles to leave memory.
    pub(in crate::local_store) fn awaits_shelving(
        &mut self,
        cx: &mut Cx,
        has_room: bool,
        awaited: Option<&RoleId>,
    ) -> bool {
        let is_over = |it: &Replicas| it.totals.deleted_memory > 2 * it.share();
        if is_over(self) {
            // Replay takes no time by the clock.
            self.shelves.look_at.take_if(|at| *at <= cx.now + STEP);
            let has_room = has_room || self.shelves.are_smaller_than_found();
            self.shelve(cx, has_room, |role| Some(role) == awaited);
        }
        is_over(self) && self.shelves.files.is_busy()
    }

    /// Puts deleted roles away while there are too many, and reads those that are wanted.
    pub(in crate::local_store) fn shelve(
        &mut self,
        cx: &mut Cx,
        has_room: bool,
        is_in_use: impl Fn(&RoleId) -> bool,
    ) {
        self.shelves.files.tidy(cx, !self.deleted.is_empty());
        self.shelves.look_at.take_if(|at| *at <= cx.now);
        self.shelves.trickle_at.take_if(|at| *at <= cx.now);
        if self.shelves.all.is_empty() && self.totals.deleted_memory <= self.share() {
            return;
        }
        let mut wait = self.tuning.resend;
        if self.shelves.look_at.is_none() && self.shelves.writing.is_empty() {
            let may_write = has_room && self.shelves.files.can_write(cx.now);
            if self.shelves.due.is_empty() && self.choose_due(may_write) {
                wait = STEP;
            }
            self.see_to_due(cx, may_write, &is_in_use);
        }
        self.start_reads(cx);
        let shelves = &self.shelves;
        let waits = [&shelves.urgent, &shelves.wanted, &shelves.due];
        if self.totals.deleted_memory > self.share() || waits.iter().any(|it| !it.is_empty()) {
            self.shelves.look_at.get_or_insert(cx.now + wait);
        }
    }

    /// Goes on round the deleted roles in memory. Says `false` at the end of the round.
    fn choose_due(&mut self, may_write: bool) -> bool {
        let most = (self.share() / 2 / self.shelf_memory()).clamp(1, AT_ONCE as u64);
        let is_over = self.totals.deleted_memory > self.share();
        let shelves = &mut self.shelves;
        for _ in 0..most {
            shelves.due.extend(may_write.then(|| shelves.files.next_wasteful()).flatten());
            let next = self.deleted.from(shelves.next_point).next().filter(|_| is_over);
            let Some((point, role)) = next else {
                shelves.next_point = if is_over { 0 } else { shelves.next_point };
                return false;
            };
            let slot = role.slot(self.slot_count);
            let key = shelves.covering(slot, point).map_or((slot, 0), |(key, _)| key);
            shelves.all.entry(key).or_default();
            shelves.due.insert(key);
            let end = shelves.end_of(key);
            let is_within = |it: &(u64, &RoleId)| it.0 <= end && it.1.slot(self.slot_count) == slot;
            let last = self.deleted.from(point).take_while(is_within).last();
            shelves.next_point = last.map_or(point, |it| it.0).wrapping_add(1);
        }
        true
    }

    fn see_to_due(&mut self, cx: &mut Cx, may_write: bool, is_in_use: &impl Fn(&RoleId) -> bool) {
        let mut batch = Vec::new();
        for key in core::mem::take(&mut self.shelves.due) {
            let Some(shelf) = self.shelves.all.get(&key) else { continue };
            if cx.now < shelf.held_until || self.shelves.in_checkpoint == Some(key) {
                continue;
            }
            let roles = self.free_to_leave(key, is_in_use);
            let stored = shelf.stored.as_ref();
            let is_wasteful = stored.is_some_and(|it| self.shelves.files.is_wasteful(it.0));
            let unchanged = roles.iter().filter(|role| self.roles[*role].is_on_shelf);
            let unchanged: Vec<_> = unchanged.cloned().collect();
            let is_current = stored.is_some_and(|(_, label)| label.marks.len() == unchanged.len());
            let wants_write = may_write && (is_wasteful || unchanged.len() < roles.len());
            if shelf.is_away {
                self.shelves.due.extend(wants_write.then_some(key));
            } else if is_current && (shelf.is_fresh || !wants_write) {
                self.put_away(cx, key, &unchanged);
            } else if may_write {
                batch.extend(self.pack_shelves(key, roles));
            }
        }
        if !batch.is_empty() {
            let file_bytes = self.shelf_memory().pow(2) / 256;
            self.shelves.files.write(cx, batch, file_bytes);
        }
    }

    /// The roles in a shelf's range that are in memory.
    pub(in crate::local_store) fn roles_of(&self, key: Key) -> impl Iterator<Item = &RoleId> {
        let end = self.shelves.end_of(key);
        let roles = self.contents(key.0).into_iter().flat_map(move |it| it.roles.from(key.1));
        roles.take_while(move |(point, _)| *point <= end).map(|(_, role)| role)
    }

    fn free_to_leave(&self, key: Key, is_in_use: &impl Fn(&RoleId) -> bool) -> Vec<RoleId> {
        let is_free = |role: &&RoleId| {
            let replica = &self.roles[*role];
            replica.is_deleted
                && replica.lsn <= self.journal.durable()
                && replica.log.state_bytes() <= LARGEST_ROLE
                && !self.pins.contains_key(*role)
                && self.copying.as_ref().is_none_or(|it| it.role != **role)
                && !is_in_use(role)
        };
        self.roles_of(key).filter(is_free).cloned().collect()
    }

    /// Encodes the `roles` of a shelf that is in memory, and splits it if they are too many.
    fn pack_shelves(&mut self, key: Key, roles: Vec<RoleId>) -> Vec<(Key, Bytes)> {
        if let Some((place, _)) = self.shelves.all.entry(key).or_default().stored.take() {
            self.shelves.files.release(place);
        }
        for role in Vec::from_iter(self.roles_of(key).cloned()) {
            self.roles.get_mut(&role).expect("it has just been listed").is_on_shelf = false;
        }
        let memory: u64 = roles.iter().map(|role| self.roles[role].memory()).sum();
        let each = memory.div_ceil(memory.div_ceil(self.shelf_memory()).max(1));
        let (mut packed, mut roles) = (Vec::new(), roles.into_iter().peekable());
        while let Some(first) = roles.peek() {
            let key = if packed.is_empty() { key } else { (key.0, first.point()) };
            self.shelves.all.entry(key).or_default();
            if self.shelves.writing.len() >= AT_ONCE {
                // The rest has a shelf of its own, for a later step.
                break;
            }
            let (mut remains, mut state_bytes, mut memory) = (Vec::<Remains>::new(), 0, 0);
            while let Some(role) = roles.next_if(|next| {
                memory < each || remains.last().is_some_and(|it| it.0.point() == next.point())
            }) {
                let replica = self.roles.get_mut(&role).expect("it has just been listed");
                replica.is_on_shelf = true;
                state_bytes += replica.log.state_bytes();
                memory += replica.memory();
                let pairs = log::page_of(&mut replica.log.state().iter(), u64::MAX);
                remains.push((role, replica.seal, replica.log.last(), pairs));
            }
            let mut marks = Vec::from_iter(remains.iter().map(|it| it.0.point() as u16));
            marks.sort_unstable();
            self.shelves.writing.push((key, Label { marks: marks.into(), state_bytes, memory }));
            packed.push((key, postcard::to_allocvec(&remains).expect("it is only bytes").into()));
        }
        packed
    }

    fn put_away(&mut self, cx: &mut Cx, key: Key, roles: &[RoleId]) {
        cx.mark("shelf-leaves-memory");
        // The slot's digest goes on counting them.
        self.sum_up(key.0);
        roles.iter().for_each(|role| self.remove(role));
        let shelf = self.shelves.all.get_mut(&key).expect("only a shelf is put away");
        let (_, label) = shelf.stored.as_ref().expect("it has been written");
        (shelf.is_away, shelf.is_fresh) = (true, false);
        self.shelves.roles += label.marks.len() as u64;
        self.shelves.state_bytes += label.state_bytes;
    }

    fn start_reads(&mut self, cx: &mut Cx) {
        let mut room = (2 * self.share()).saturating_sub(self.totals.deleted_memory);
        let shelves = &mut self.shelves;
        if cx.now < shelves.files.rest_until {
            return;
        }
        let mut reading = Vec::from_iter(shelves.files.reads());
        let mut present = Vec::new();
        let first = shelves.urgent.iter().chain(&shelves.due).map(|key| (*key, false));
        for (key, is_upkeep) in first.chain(shelves.wanted.iter().map(|key| (*key, true))) {
            let shelf = shelves.all.get(&key).filter(|shelf| shelf.is_away);
            let Some((place, label)) = shelf.and_then(|shelf| shelf.stored.as_ref()) else {
                present.push(key);
                continue;
            };
            if !reading.contains(&key) {
                // What fills the memory may be unable to leave, so upkeep only slows down.
                if reading.len() >= AT_ONCE
                    || is_upkeep && room == 0 && shelves.trickle_at.is_some()
                {
                    break;
                }
                if is_upkeep {
                    shelves.trickle_at = Some(cx.now + self.tuning.resend / AT_ONCE as u32);
                }
                shelves.files.read(cx, key, *place);
                reading.push(key);
            }
            room = room.saturating_sub(label.memory);
        }
        for key in present {
            shelves.urgent.remove(&key);
            shelves.wanted.remove(&key);
        }
    }

    /// Takes the result of an operation on the shelves. One that was asked for stays for `hold`.
    pub(in crate::local_store) fn on_shelves_disk(
        &mut self,
        cx: &mut Cx,
        done: DiskDone,
        hold: Duration,
    ) {
        let shelves = &mut self.shelves;
        shelves.look_at = None;
        match shelves.files.on_disk(cx.now, done) {
            Some(Ended::Write(places)) => {
                for ((key, label), place) in shelves.writing.drain(..).zip(places) {
                    match shelves.all.get_mut(&key) {
                        Some(shelf) => {
                            (shelf.stored, shelf.is_fresh) = (Some((place, label)), true)
                        }
                        None => shelves.files.release(place),
                    }
                    shelves.due.insert(key);
                }
            }
            Some(Ended::Read(key, place, bytes)) => {
                self.bring_back(cx, key, place, bytes, cx.now + hold)
            }
            // Only a read that succeeds shows that the disk works again.
            Some(Ended::FailedRead(key)) => _ = shelves.urgent.insert(key),
            None => {}
        }
    }

    fn bring_back(
        &mut self,
        cx: &mut Cx,
        key: Key,
        place: Place,
        bytes: Option<Bytes>,
        until: Time,
    ) {
        let shelves = &mut self.shelves;
        let Some(shelf) = shelves.all.get_mut(&key).filter(|shelf| shelf.is_away) else { return };
        let Some((_, label)) = shelf.stored.as_ref().filter(|it| it.0 == place) else { return };
        let Some(bytes) = bytes else {
            return cx.emit(Event::Fatal(crate::SHELVES_ARE_DAMAGED.into()));
        };
        cx.mark("shelf-returns");
        shelf.is_away = false;
        if shelves.urgent.remove(&key) | shelves.wanted.remove(&key) {
            shelf.held_until = until;
            shelves.returned.push(key.0);
        }
        shelves.roles -= label.marks.len() as u64;
        shelves.state_bytes -= label.state_bytes;
        let remains: Vec<Remains> = postcard::from_bytes(&bytes).expect("this process wrote it");
        for (role, seal, pos, pairs) in remains {
            let (mut replica, mut state) = (Replica::default(), State::new());
            log::extend(&mut state, pairs);
            (replica.seal, replica.log) = (seal, Log::from_snapshot(pos, state));
            (replica.is_deleted, replica.is_on_shelf, replica.was_away) = (true, true, true);
            self.insert(role, replica);
        }
    }
}
