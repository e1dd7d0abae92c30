//! Carries out the takedowns that views list, and lets the store free what has no pin.
//!
//! Under rules 2, views forgot all but the latest takedowns. Holders that have kept those of a slot
//! have them listed again. Until then, one that may have missed any serves no chunk of that slot.

use crate::home::Home;
use alloc::collections::BTreeSet;
use selvedge_holder::local_store::{Heeded, LocalStore};
use selvedge_types::request::Refusal;
use selvedge_types::{Cx, Duration, Hash, SlotId, Time, TrustLevel};
use selvedge_view::{MemberRequest, Recall, View};

/// How often the store is asked again for the records that it has yet to write.
const RETRY: Duration = Duration::from_secs(1);

/// The most that one request recalls.
const RECALLED_HASHES: usize = 256;
const RECALLED_SLOTS: usize = 4096;

/// How many takedowns each part of the disk has been told of.
#[derive(Default)]
pub struct Deletion {
    cache: u64,
    store: u64,
    /// Those of the store's that are not on its disk yet.
    unrecorded: BTreeSet<Hash>,
    retry_at: Time,
    /// What it has asked to be listed again, and when it next looks for more.
    recalling: Option<Recall>,
    recall_at: Time,
}

impl Deletion {
    /// A cache can't ask anyone about takedowns that are no longer listed, so it starts again.
    pub fn tell_cache(&mut self, cx: &mut Cx, view: &View, home: &mut Home) {
        let known = core::mem::replace(&mut self.cache, view.takedowns());
        if cx.bug("cache-ignores-takedown") || known == self.cache {
            return;
        } else if known < view.forgotten_takedowns() {
            home.clear(cx);
        }
        home.erase(cx, view.takedowns_after(known).collect());
    }

    /// Call it once the peer's slots follow the view. Says whether they must all be compared.
    pub fn tell_store(&mut self, cx: &mut Cx, store: &mut LocalStore) -> bool {
        let LocalStore { view, chunks, slots, replicas, .. } = store;
        let known = core::mem::replace(&mut self.store, view.takedowns());
        if known == self.store {
            return false;
        }
        for hash in view.takedowns_after(known) {
            chunks.erase(cx, hash);
            self.unrecorded.extend(slots.keeps(hash.slot(view.slot_count())).then_some(hash));
        }
        self.retry_at = cx.now;
        let Heeded { recorded, erased } = replicas.takedowns();
        if known.max(erased) < view.forgotten_takedowns() {
            chunks.store_mut().erase_all_dead(cx);
        }
        let has_missed = known.max(recorded) < view.forgotten_takedowns();
        if has_missed {
            slots.suspect_all();
        }
        has_missed
    }

    /// A slot that is new here may get bodies from a holder that has missed their takedowns.
    pub fn enter(&mut self, store: &mut LocalStore, entered: &[SlotId]) {
        if store.view.takedowns() == 0 {
            return;
        }
        for &slot in entered {
            let held = store.slots.get(slot).filter(|it| it.trust_level == TrustLevel::Blank);
            let Some(is_refill) = held.map(|it| !it.config.missing.is_empty()) else { continue };
            self.unrecorded.extend(store.view.takedowns_in(slot));
            // Only the missing holders may know of one that is not listed.
            if is_refill && store.view.has_forgotten(slot) {
                store.suspect(slot);
            }
        }
    }

    /// The next of the forgotten takedowns that this peer can vouch for, once a view has the last.
    pub fn recall(&mut self, cx: &mut Cx, store: &LocalStore) -> Option<MemberRequest> {
        let view = &store.view;
        let is_due = view.forgotten_takedowns() > 0 && cx.now >= self.recall_at;
        let me = store.me().filter(|_| is_due && self.store == view.takedowns())?;
        if self.recalling.as_ref().is_some_and(|recall| !view.has_recall(recall)) {
            return None;
        }
        let (mut recall, segments) = (Recall::default(), store.chunks.store());
        // A doubted disk may have lost the segment with a takedown, and kept the journal's word for it.
        let can_vouch = |&slot: &SlotId| {
            view.has_forgotten(slot)
                && store.wholly_trusted_slot(slot).is_some()
                && !may_be_stale(store, slot)
        };
        for slot in view.slots_of(me).filter(can_vouch).take(RECALLED_SLOTS) {
            let span = segments.span(slot);
            let recorded = segments.taken_down(span);
            let unrecorded = self.unrecorded.iter().copied().filter(|hash| span.contains(hash));
            let unlisted = recorded.chain(unrecorded).filter(|hash| !view.keeps_takedown(hash));
            recall.hashes.extend(unlisted.take(RECALLED_HASHES - recall.hashes.len()));
            if recall.hashes.len() == RECALLED_HASHES {
                break;
            }
            recall.slots.push(slot);
        }
        self.recalling = Some(recall).filter(|recall| !view.has_recall(recall));
        if self.recalling.is_none() {
            self.recall_at = cx.now + RETRY;
        }
        self.recalling.clone().map(MemberRequest::Recall)
    }

    /// Refuses to serve a body that may have been taken down, though the view does not list it.
    #[inline]
    pub fn check_read(&self, cx: &mut Cx, store: &LocalStore, hash: &Hash) -> Result<(), Refusal> {
        let slot = hash.slot(store.view.slot_count());
        if !store.view.has_forgotten(slot) || !store.can_read(hash) {
            return Ok(());
        } else if self.unrecorded.contains(hash) {
            return Err(Refusal::TakenDown);
        }
        if may_be_stale(store, slot) && !cx.bug("holder-serves-missed-takedowns") {
            return Err(Refusal::CatchingUp);
        }
        Ok(())
    }

    /// Carries out the deletions and takedowns of the view.
    pub fn flush(&mut self, cx: &mut Cx, store: &mut LocalStore) {
        let (me, is_full) = (store.me(), store.is_short_of_space());
        let LocalStore { view, chunks, slots, replicas, .. } = store;
        if me.is_some() {
            replicas.heed_takedowns(cx, view);
        }
        if me.is_some() && chunks.is_idle() && chunks.failure().is_none() {
            if !self.unrecorded.is_empty() && cx.now >= self.retry_at {
                self.retry_at = cx.now + RETRY;
                self.unrecorded.retain(|hash| !chunks.store().is_taken_down(hash));
                // A body that was still held last time has left dead bytes if its slot has gone.
                self.unrecorded.iter().for_each(|hash| chunks.erase(cx, *hash));
                self.unrecorded.retain(|hash| slots.keeps(hash.slot(view.slot_count())));
            }
            let is_recorded = self.unrecorded.is_empty() && !slots.has_suspects()
                || cx.bug("holder-forgets-missed-takedowns");
            let mut heeded = replicas.takedowns();
            if is_recorded {
                heeded.recorded = heeded.recorded.max(self.store);
            }
            if heeded.erased < self.store && is_recorded && !chunks.store().is_erasing() {
                heeded.erased = self.store;
            }
            if view.forgotten_takedowns() > 0 && heeded != replicas.takedowns() {
                replicas.record_takedowns(heeded, chunks.extent());
            }
        }
        // Safety does not rest on this wait. It spares a holder that has missed a chunk's new pin
        // from freeing the body and fetching it again. A full disk may have no room to catch up.
        let may_free = |slot: SlotId| {
            let is_whole = slots.get(slot).is_some_and(|held| held.config.missing.is_empty());
            me.is_some() && (is_full || is_whole && !slots.must_catch_up(slot))
        };
        chunks.store_mut().free(cx, may_free);
    }
}

/// Whether the peer may have missed a takedown in the slot, if views have forgotten any.
fn may_be_stale(store: &LocalStore, slot: SlotId) -> bool {
    let held = store.slots.get(slot);
    let is_new = held.is_some_and(|it| it.trust_level == TrustLevel::Blank && !it.has_gathered());
    let is_unchecked = store.me().is_none() && !is_known_clean(store, slot);
    // Until the bytes are erased, only the takedown's record keeps them from being served.
    let may_lack_record = held.is_some_and(|it| it.trust_in_all() == TrustLevel::Doubted)
        && store.replicas.takedowns().erased < store.view.forgotten_takedowns();
    is_unchecked || is_new || may_lack_record || store.slots.is_suspect(slot)
}

/// Whether the journal shows that no segment has the bytes of a takedown that the view no longer lists.
fn is_known_clean(store: &LocalStore, slot: SlotId) -> bool {
    let config = store.view.slot(slot);
    store.is_open()
        && store.replicas.takedowns().erased >= store.view.forgotten_takedowns()
        && config.next.is_none()
        && config.missing.is_empty()
}
