//! What the peer holds: its slots, and their role replicas, fences and chunks.

mod admission;
mod budget;
mod by_point;
mod carried;
mod checkpoint;
mod copying;
mod coverage;
#[cfg(test)]
mod crash_tests;
mod digest;
mod disk;
mod entry;
mod fences;
mod gated;
mod gauge;
mod history;
mod log;
mod losers;
mod memory;
mod partial;
mod pinned;
mod pulse;
mod quiet;
mod record;
mod recovery;
mod replicas;
mod shelves;
mod slots;
mod tokens;
mod trust;

use crate::DataPlaneTuning;
use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::{sync::Arc, vec::Vec};
use checkpoint::Checkpoint;
pub use digest::Digest;
use entry::Entry;
pub use entry::Heeded;
pub use gated::Gated;
use gauge::Gauge;
pub use log::{Log, LogSummary};
pub use losers::Losers;
pub use memory::RoleMemory;
pub use partial::{Added, Cursor, Page, Partial};
pub use pinned::Pinned;
pub use record::{Pos, Record};
use recovery::Recovery;
pub use replicas::{Replica, Replicas};
use selvedge_chunks::{Chunks, Presence, Stats};
use selvedge_store::{Journal, JournalNotice, Lsn};
use selvedge_types::disk::{Area, DiskDone};
use selvedge_types::net::{Endpoint, Lane, Message};
use selvedge_types::{
    Bytes, Cx, Duration, Event, Hash, Incarnation, PeerId, RoleId, SlotId, Time, TrustLevel,
    ViewVersion,
};
use selvedge_view::{Holdings, Taken, View};
pub use slots::{Slot, Slots};
pub use tokens::Unpaid;
use trust::Trust;
pub use trust::{Contents, Ends, Remembered};

/// What membership made of the data folder.
pub struct Admitted {
    /// How far the folder can be believed.
    pub trust_level: TrustLevel,
    /// The last process that left a stop token.
    pub stopped_by: Option<Incarnation>,
    /// From the boot record of the last process that used the folder.
    pub remembered: Option<Remembered>,
    /// A boot record that the journal of views does not match. It vouches for nothing.
    pub refuted: Option<Box<Remembered>>,
}

impl Admitted {
    /// The boot record from which the slots will be taken up, if any.
    pub fn inheritance(&self) -> Option<&Remembered> {
        self.remembered.as_ref().filter(|_| self.trust_level == TrustLevel::Trusted)
    }

    /// Whether no earlier process of this peer was ever admitted.
    pub fn is_first(&self) -> bool {
        self.trust_level == TrustLevel::Trusted
            && self.stopped_by.is_none()
            && self.remembered.is_none()
    }
}

/// The peer's slots and all that is in them.
pub struct LocalStore {
    /// Timeouts and limits.
    pub tuning: DataPlaneTuning,
    /// The view that it follows.
    pub view: Arc<View>,
    /// The version that the process began with.
    opened_in: ViewVersion,
    /// The peer's id, once the disk has been read and a view lists this incarnation.
    me: Option<PeerId>,
    /// The slots that it holds.
    pub slots: Slots,
    /// Their roles and fences.
    pub replicas: Replicas,
    /// Their chunks.
    pub chunks: Chunks,
    /// Whether an operator has put the folder back from a backup, and some of it is still in doubt.
    pub is_restored: bool,
    /// The named tokens that the peer has been shown.
    pub leases: selvedge_access::Leases,
    /// Its credit on their quotas.
    pub meter: selvedge_access::Meter<Unpaid>,
    gauge: Gauge,
    pulse: pulse::Pulse,
    quiet: quiet::Quiet,
    /// What the site's cache takes of the same disk.
    cache: selvedge_cache::Usage,
    trust: Trust,
    recovery: Recovery,
    /// The record at which replay waits for the shelves, and what the journal has read meanwhile.
    paused_at: Option<Bytes>,
    unreplayed: VecDeque<DiskDone>,
    checkpoint: Checkpoint,
    /// The most that each half of the disk allows, once it has been read.
    roles_opened: Option<TrustLevel>,
    chunks_opened: Option<TrustLevel>,
    /// Frames that acknowledge journal entries. They leave in order, once those are durable.
    gated: VecDeque<Gated>,
    gated_bytes: usize,
    /// The entry that records a loss of chunks, until it is durable.
    blank_at: Option<Lsn>,
    /// The entry that makes all slots blank, if this process has written one.
    all_blank_at: Option<Lsn>,
    /// Whether files were deleted under this process before it was admitted.
    lost_segments: bool,
    closing: bool,
    /// The last entry of an orderly stop and its tail, while chunks that may yet be acknowledged are written.
    closed: Option<(Entry<'static>, Vec<SlotId>)>,
}

impl LocalStore {
    /// Starts to read the journal and the chunk files.
    pub fn open(
        cx: &mut Cx,
        view: Arc<View>,
        tuning: DataPlaneTuning,
        journal: selvedge_store::Tuning,
        chunks: selvedge_chunks::Tuning,
    ) -> LocalStore {
        let mut journal = Journal::open(cx, Area::Roles, "roles", journal);
        // Its files may have bytes that are taken down, or roles that are deleted.
        journal.discard_unread();
        journal.await_measure();
        let mut chunks = Chunks::open(cx, view.slot_count(), chunks);
        // Until an admission spends the stop token, the next start may check the same list of them.
        chunks.store_mut().keep_segments(cx.now, true);
        chunks.store_mut().await_numbers();
        LocalStore {
            tuning,
            opened_in: view.version(),
            me: None,
            slots: Slots::default(),
            replicas: Replicas::new(journal, view.slot_count(), tuning),
            chunks,
            view,
            is_restored: false,
            leases: Default::default(),
            meter: Default::default(),
            gauge: Gauge::default(),
            pulse: Default::default(),
            quiet: Default::default(),
            cache: Default::default(),
            trust: Trust::default(),
            recovery: Recovery::default(),
            paused_at: None,
            unreplayed: VecDeque::new(),
            checkpoint: Checkpoint::default(),
            roles_opened: None,
            chunks_opened: None,
            gated: VecDeque::new(),
            gated_bytes: 0,
            blank_at: None,
            all_blank_at: None,
            lost_segments: false,
            closing: false,
            closed: None,
        }
    }

    /// The peer's id, while it may acknowledge anything.
    pub fn me(&self) -> Option<PeerId> {
        self.me
    }

    /// Stops acknowledging, because the view no longer lists this process.
    pub fn retire(&mut self) {
        self.me = None;
    }

    /// Returns the previous view. The slots stay as they are until [`LocalStore::follow`].
    pub fn replace_view(&mut self, view: Arc<View>) -> Arc<View> {
        core::mem::replace(&mut self.view, view)
    }

    /// Notes for the boot record that some slot may have become trusted.
    pub fn on_caught_up(&mut self) {
        self.trust.on_caught_up();
    }

    /// The same for a slot that may have become intact.
    pub fn on_filled(&mut self, slot: SlotId) {
        self.trust.on_filled(slot);
    }

    /// Whether the journal and the chunk files have been read.
    pub fn is_open(&self) -> bool {
        self.roles_opened.is_some() && self.chunks_opened.is_some()
    }

    /// Notes that the chunk files have been read.
    pub fn on_chunks_opened(&mut self, damaged: bool) {
        let intact = if self.chunks.was_torn() { TrustLevel::Doubted } else { TrustLevel::Trusted };
        self.chunks_opened = Some(if damaged { TrustLevel::Blank } else { intact });
    }

    /// Takes the result of an operation on the journal, or of a survey of the disk.
    pub fn on_journal_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        if done.tag == pulse::PROBE {
            return self.pulse.on_probed(done);
        } else if done.tag == gauge::SURVEY {
            self.gauge.on_surveyed(cx, done);
            return self.chunks.store_mut().try_again(cx);
        }
        if self.replicas.shelves.owns(done.tag) {
            let hold =
                if self.roles_opened.is_some() { self.tuning.resend } else { Duration::ZERO };
            self.replicas.on_shelves_disk(cx, done, hold);
        } else if self.paused_at.is_some() && self.replicas.journal.is_replaying() {
            return self.unreplayed.push_back(done);
        } else {
            self.replicas.journal.on_disk(cx, done);
        }
        while let Some(notice) = self.next_notice(cx) {
            match notice {
                JournalNotice::Record(record) => {
                    let awaited = self.recovery.awaited.as_ref();
                    if self.replicas.awaits_shelving(cx, self.has_room_for_shelves(), awaited) {
                        return self.paused_at = Some(record);
                    }
                    match self.recovery.replay(&mut self.replicas, &record) {
                        Ok(true) => {}
                        Ok(false) => return self.paused_at = Some(record),
                        Err(cause) => return cx.emit(Event::Fatal(cause)),
                    }
                }
                JournalNotice::Opened { damaged, .. } => {
                    self.recovery.awaited = None;
                    self.roles_opened =
                        Some(if damaged { TrustLevel::Blank } else { TrustLevel::Trusted });
                    let ends = self.recovery.ends.iter().flatten().map(|end| end.segment());
                    let listed = self.recovery.segments.iter().copied().chain(ends);
                    let recorded = listed.fold(self.replicas.caught_up_chunks.segment(), u32::max);
                    let recorded = if cx.bug("segment-reuses-number") { 0 } else { recorded };
                    self.chunks.store_mut().number_after(recorded);
                }
                JournalNotice::Durable => {}
            }
        }
        let durable = self.replicas.journal.durable();
        if self.blank_at.take_if(|lsn| *lsn <= durable).is_some() {
            self.chunks.accept_damage(cx);
        }
        while let Some(gated) = self.gated.pop_front_if(|gated| gated.lsn <= durable) {
            self.gated_bytes -= gated.size();
            gated.release(cx, self);
        }
    }

    fn next_notice(&mut self, cx: &mut Cx) -> Option<JournalNotice> {
        loop {
            let paused_at = self.paused_at.take().map(JournalNotice::Record);
            if let Some(notice) = paused_at.or_else(|| self.replicas.journal.poll()) {
                return Some(notice);
            }
            self.replicas.journal.on_disk(cx, self.unreplayed.pop_front()?);
        }
    }

    fn has_room_for_shelves(&self) -> bool {
        self.gauge.has_surveyed() && self.lets_roles_grow() && !self.lacks_files()
    }

    /// Moves deleted roles between memory and disk. One that `is_in_use` stays in memory.
    pub fn shelve(&mut self, cx: &mut Cx, is_in_use: impl Fn(&RoleId) -> bool) {
        let is_refill =
            self.roles_opened.is_none() && self.replicas.shelves.are_smaller_than_found();
        let is_in_use = |it: &RoleId| is_in_use(it) || self.recovery.awaited.as_ref() == Some(it);
        self.replicas.shelve(cx, self.has_room_for_shelves() || is_refill, is_in_use);
    }

    /// Takes up the peer's slots, once the disk is open.
    pub fn admit(&mut self, cx: &mut Cx, me: PeerId, admitted: Admitted) -> Vec<SlotId> {
        let disk = self.roles_opened.min(self.chunks_opened).unwrap_or(TrustLevel::Blank);
        let first = admitted.is_first();
        let seen = self.seen_by(admitted.remembered.as_ref());
        let mut trust_level =
            if first { TrustLevel::Trusted } else { admitted.trust_level.min(disk) };
        // A doubted disk is believed up to its records of catching up, but this one lost older
        // names.
        let mut is_void = self.chunks.was_torn_within(self.replicas.caught_up_chunks);
        let recorded = admitted.remembered.as_ref().map(|it| it.ends.last_segment);
        let is_older = admitted
            .remembered
            .iter()
            .chain(admitted.refuted.as_deref())
            .any(|it| !self.has_segments(it));
        let noted = Some(self.replicas.caught_up_chunks);
        let noted = noted.filter(|it| self.chunks.store().found_all(&[it.segment()]));
        let left = self.recovery.ends.iter().flatten().copied().chain(recorded).chain(noted).max();
        self.chunks.store_mut().was_left_at(cx, left.unwrap_or_default());
        let mut remembered =
            admitted.remembered.filter(|_| admitted.trust_level == TrustLevel::Trusted);
        // The list is out of date if a process has run since the one that wrote it.
        let is_orderly = trust_level == TrustLevel::Trusted && admitted.stopped_by.is_some();
        let listed = if is_orderly { &self.recovery.segments[..] } else { &[] };
        let mut ends = self.recovery.ends.iter().flatten().filter(|_| is_orderly);
        let store = self.chunks.store();
        let is_whole = store.found_all(listed)
            && (ends.all(|&end| store.was_found_to(end)) || cx.bug("stop-ignores-lengths"));
        let lacks_listed = core::mem::take(&mut self.lost_segments)
            || (store.missed_segments() || !is_whole) && !cx.bug("stop-ignores-files");
        // A backup is older than the boot record.
        let lacks_recorded = remembered.as_ref().is_some_and(|it| self.lacks_only_segments(it));
        let is_cut = noted.is_some_and(|end| !store.was_found_to(end));
        if is_cut || lacks_listed || lacks_recorded && !self.is_restored {
            self.replicas.bereft.extend(self.view.slots_needing(me));
        }
        if lacks_listed {
            cx.mark("slots-lack-segments");
            cx.warn(
                "segment files are missing from the data folder, or cut short; catching up".into(),
            );
            (trust_level, is_void, remembered) = (trust_level.min(TrustLevel::Doubted), true, None);
        }
        // A crash may tear a segment's end, so the record says how far each must be whole.
        let remembered = remembered.filter(|_| trust_level != TrustLevel::Blank);
        let unsure = remembered.as_ref().and_then(|it| it.contents.unsure.clone());
        let still_unvouched =
            remembered.as_ref().map(|it| it.contents.unvouched.clone()).unwrap_or_default();
        let inherited = remembered.map(|it| self.inherit(cx, it));
        if matches!(inherited, Some(None)) {
            (trust_level, is_void) = (trust_level.min(TrustLevel::Doubted), true);
        }
        // Doubt would let an earlier order cover this loss too.
        if is_void && self.shares_with_given_up(me) {
            trust_level = TrustLevel::Blank;
        }
        let member = self.view.member(me);
        let (since, wiped) = member.map(|it| (it.admitted, it.wiped)).unwrap_or_default();
        self.replicas.wiped = wiped;
        if (is_void || is_older) && !self.is_restored {
            self.replicas.note_lost_bodies(self.view.slots_needing(me));
        }
        if trust_level == TrustLevel::Blank {
            cx.mark("slots-blank-disk");
            cx.warn("the data folder is empty, damaged or old; catching up from others".into());
            self.replicas.forget_caught_up(true);
            self.all_blank_at = Some(self.replicas.journal.last());
        } else if is_void {
            self.replicas.forget_caught_up(false);
        }
        let has_lost =
            |&slot: &SlotId| self.replicas.is_blank(slot) || self.replicas.is_bereft(slot);
        self.view.slots_needing(me).filter(has_lost).for_each(|slot| self.chunks.mark_bereft(slot));
        if is_void || self.chunks_opened == Some(TrustLevel::Blank) {
            self.blank_at = Some(self.replicas.journal.last());
        } else {
            // A torn end only overrules a stop token, and this admission has spent that.
            self.chunks.accept_damage(cx);
        }
        let is_damaged = self.roles_opened == Some(TrustLevel::Blank);
        self.checkpoint.take_over(core::mem::take(&mut self.recovery.coverage), is_damaged);
        let bug = cx.bug("trust-restarted-disk");
        if bug {
            trust_level = TrustLevel::Trusted;
        }
        self.me = Some(me);
        self.chunks.store_mut().keep_segments(cx.now, false);
        self.slots.found(self.replicas.slots.keys().copied().chain(self.chunks.occupied()));
        let unvouched = core::mem::take(&mut self.recovery.unvouched);
        let closed = core::mem::take(&mut self.recovery).left_trusted(admitted.stopped_by);
        let inherited = inherited.flatten().unwrap_or_default();
        let (view, replicas) = (&self.view, &self.replicas);
        // A first process has missed nothing before its admission. A record speaks for the views
        // that its writer had seen.
        let vouched = if first { since } else { since.min(seen) };
        let is_vouched = |slot| {
            trust_level == TrustLevel::Trusted && (first || closed.contains(&slot))
                || inherited.binary_search(&slot).is_ok() && !replicas.is_blank(slot)
        };
        self.slots.unvouched = view.slots_needing(me).filter(|&it| !is_vouched(it)).collect();
        let entered = self.slots.adopt(view, me, true, |slot| {
            let is_new = || view.may_be_refilled(slot, vouched) && !cx.bug("refill-is-trusted");
            if is_vouched(slot) && !is_new() || bug {
                TrustLevel::Trusted
            } else if replicas.is_blank(slot) {
                TrustLevel::Blank
            } else {
                TrustLevel::Doubted
            }
        });
        let by_stop = unvouched.into_iter().filter(|slot| closed.contains(slot));
        for slot in by_stop.chain(still_unvouched.into_iter().filter(|it| !closed.contains(it))) {
            self.slots.unvouched.insert(slot);
            self.slots.doubt_chunks(slot, !cx.bug("old-stop-vouches-for-chunks"));
        }
        // A slot that turns out not to be trusted loses this again as it enters its epoch.
        let is_sure = |slot: &&SlotId| {
            unsure.as_ref().is_some_and(|it| it.binary_search(slot).is_err())
                || cx.bug("record-forgets-losses")
        };
        for &slot in inherited.iter().filter(is_sure).filter(|&&it| self.slots.get(it).is_some()) {
            self.chunks.inherit_intact(slot);
        }
        self.trust.on_view(&self.slots);
        // These are trusted for what the start has found, so the boot record need wait for no write.
        self.trust.survey(cx, &self.slots, &self.chunks, Lsn(0));
        self.trust.settle(Lsn(0));
        entered
    }

    fn shares_with_given_up(&self, me: PeerId) -> bool {
        let mut holders = self.view.slots_of(me).flat_map(|slot| self.view.slot(slot).holders);
        holders.any(|peer| peer != me && self.view.is_given_up(peer))
    }

    /// Follows `self.view`, and returns the slots that entered a new epoch.
    pub fn follow(&mut self, cx: &mut Cx, me: PeerId, skipped: bool) -> Vec<SlotId> {
        let skipped = skipped && !cx.bug("skipped-refill-is-trusted");
        let entered = self.slots.adopt(&self.view, me, skipped, |_| TrustLevel::Blank);
        self.trust.on_view(&self.slots);
        entered
    }

    /// What the peer has of the slot is a leftover from now on. It goes piece by piece, so no
    /// record may say any more that the disk has it all.
    pub fn leave_slot(&mut self, slot: SlotId) {
        assert!(self.slots.get(slot).is_none(), "a member's data is no leftover");
        self.slots.found([slot].into_iter());
        self.chunks.leave_slot(slot);
        let is_missed = self.me.is_some_and(|me| self.view.slot(slot).missing.contains(&me));
        if is_missed && self.replicas.is_bereft(slot) {
            // The slot has yet to hear of the loss, which has voided the records already.
            return;
        }
        if self.replicas.caught_up_in(slot) > ViewVersion(0) || self.replicas.is_bereft(slot) {
            self.replicas.record_caught_up(slot, ViewVersion(0), self.replicas.caught_up_chunks);
        }
    }

    /// Forgets a leftover whose logs and fences have been handed over, unless it still has a chunk.
    pub fn forget_slot(&mut self, cx: &mut Cx, slot: SlotId) -> bool {
        let is_empty = self.chunks.is_empty(slot);
        if is_empty {
            cx.mark("slots-dropped");
            self.replicas.drop_slot(slot);
            self.chunks.store_mut().drop_slot(cx, slot);
            self.slots.forget(slot);
        }
        is_empty
    }

    /// Whether this peer alone would make the slot's quorum, though the roster has another disk.
    pub fn holds_alone(&self, cx: &Cx, slot: SlotId) -> bool {
        let config = self.slots.get(slot).map(|held| &held.config);
        config.is_some_and(|it| it.holders.len() == 1 && it.next.is_none())
            && self.view.roster_len() > 1
            && !cx.bug("sole-holder-acks")
    }

    /// The view that the fabric's last restore skipped to, or 0.
    pub fn restored_in(&self, cx: &Cx) -> u64 {
        cx.sender.history.restored_in().or(self.view.unnamed_skip()).unwrap_or_default().0
    }

    /// The slot that the role's name maps to.
    pub fn slot_of(&self, role: &RoleId) -> SlotId {
        role.slot(self.view.slot_count())
    }

    /// The view in which the slot's configuration began.
    pub fn epoch(&self, slot: SlotId) -> ViewVersion {
        self.slots.get(slot).map_or_else(|| self.view.slot(slot).epoch, |held| held.config.epoch)
    }

    /// The slot may get bodies that have been taken down, which a restart must not forget.
    pub fn suspect(&mut self, slot: SlotId) {
        self.slots.suspect(slot);
        if self.replicas.takedowns() != Heeded::default() {
            self.replicas.record_takedowns(Heeded::default(), self.chunks.extent());
        }
    }

    /// Whether it has the chunk.
    pub fn holds(&self, hash: &Hash) -> bool {
        self.chunks.lookup(hash) == Presence::Held
    }

    /// The space that its chunks take, once the disk has been read.
    pub fn holdings(&self) -> Option<Holdings> {
        let Stats { chunks, bytes, disk_bytes, .. } = self.chunks.stats();
        let pins = self.chunks.store().use_by_pin().into_iter().collect();
        self.is_open().then_some(Holdings { taken: Taken { chunks, bytes, disk_bytes }, pins })
    }

    /// The slot, if the peer may seal, witness and accept fenced effects for it.
    pub fn trusted_slot(&self, slot: SlotId) -> Option<&Slot> {
        self.slots.get(slot).filter(|slot| self.me.is_some_and(|me| slot.acks(me)))
    }

    /// The same if it also knows of every chunk that it has acknowledged, so that it may deny one.
    pub fn wholly_trusted_slot(&self, slot: SlotId) -> Option<&Slot> {
        self.trusted_slot(slot).filter(|slot| slot.is_wholly_trusted())
    }

    /// Sends to a peer, if the view has its address.
    pub fn send<M: Message>(&self, cx: &mut Cx, to: PeerId, lane: Lane, message: &M) {
        if let Some(to) = self.view.endpoint(to) {
            cx.send(to, lane, message);
        }
    }

    /// Sends `message` once the journal is durable up to `lsn`.
    pub fn send_after<M: Message>(&mut self, cx: &mut Cx, lsn: Lsn, to: Endpoint, message: &M) {
        self.gate(cx, Gated::new(cx, lsn, to, message));
    }

    /// Sends the message once its place in the journal is durable.
    pub fn gate(&mut self, cx: &mut Cx, gated: Gated) {
        if gated.lsn <= self.replicas.journal.durable() || cx.bug("ack-before-journal-sync") {
            gated.release(cx, self);
        } else if !self.is_behind() {
            self.gated_bytes += gated.size();
            self.gated.push_back(gated);
        }
    }

    /// Whether another method's result may wait for the journal.
    pub fn has_room_for_result(&self) -> bool {
        self.gated_bytes < 32 << 20
    }

    /// Starts the writes that a batch of inputs has called for.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.share_space(cx);
        if self.me.is_some() && !self.closing && self.gauge.has_surveyed() {
            self.thin_fences(cx);
            self.checkpoint.step(cx, &mut self.replicas, &self.gauge.budget);
        }
        self.gauge.budget.refused = None;
        self.note_last_batch(cx.now);
        self.record_stop();
        self.trust.flush(cx, &self.slots, &self.chunks, &self.replicas.journal);
        self.replicas.journal.flush(cx);
        self.chunks.flush(cx);
        let (journal, chunks) = (&self.replicas.journal, &self.chunks);
        if self.me.is_some() {
            self.pulse.flush(cx, (journal.durable(), chunks.extent(), chunks.store().slow_reads()));
        }
        self.gauge.judge(
            cx,
            [
                journal.failure().or(self.replicas.shelves.failure()),
                chunks.failure(),
                self.pulse.failure(),
            ],
        );
    }

    /// Does what is due.
    pub fn tick(&mut self, cx: &mut Cx) {
        self.replicas.journal.tick(cx);
        self.chunks.tick(cx);
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        let stores = self.replicas.journal.deadline().min(self.chunks.deadline());
        let stores = stores.min(self.replicas.shelves.deadline());
        let pulse = self.me.map_or(Time::NEVER, |_| self.pulse.deadline());
        stores.min(pulse).min(self.gauge.deadline()).min(self.trust.deadline())
    }

    /// Records which slots the next start may trust. Nothing may change them afterwards.
    pub fn close(&mut self, now: Time) {
        let complete = |(id, slot): (SlotId, &Slot)| {
            (slot.trust_level == TrustLevel::Trusted && self.chunks.is_filled(id)).then_some(id)
        };
        let mut trusted: Vec<SlotId> = self.slots.iter().filter_map(complete).collect();
        trusted.sort_unstable();
        let is_unvouched =
            |id: &SlotId| self.slots.get(*id).is_some_and(|it| !it.is_wholly_trusted());
        let unvouched = trusted.iter().copied().filter(is_unvouched).collect();
        self.closing = true;
        self.chunks.store_mut().keep_segments(now, true);
        if let Some(by) = self.me.take().and_then(|me| self.view.member(me)?.incarnation) {
            self.closed = Some((Entry::Closed { by, trusted }, unvouched));
        }
    }

    fn record_stop(&mut self) {
        let Some((closed, unvouched)) = self.closed.take_if(|_| self.chunks.is_idle()) else {
            return;
        };
        let store = self.chunks.store();
        let ends: Vec<_> = store.ends().collect();
        self.replicas.journal.append(Entry::Segments(store.segments().collect()).encode_with(ends));
        self.replicas.journal.append(match unvouched.is_empty() {
            true => closed.encode(),
            false => closed.encode_with(unvouched),
        });
        self.replicas.journal.close();
    }

    /// Whether a clean stop has written all that it must.
    pub fn is_closed(&self) -> bool {
        let journal = &self.replicas.journal;
        self.closing
            && self.closed.is_none()
            && journal.durable() >= journal.last()
            && (!self.is_open() || self.chunks.is_idle())
    }
}
