//! Handing over before deleting.
//!
//! A *leftover* is what a peer still has of a slot that names it neither as a member nor as missing.
//! However it came to be one, a body goes only once a quorum of the slot's members, in one epoch,
//! has synced it with all its live pins. Role logs go once such a quorum has them or later ones.
//! The peer offers each by its full name, and members fetch what they lack from it. Nothing here is
//! stored: a start finds its leftovers on the disk, and offers them again.

mod census;
mod offer;
mod pass;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
pub(crate) use census::Census;
pub use offer::{Offer, Receipt};
use pass::{Page, Pass};
use selvedge_holder::local_store::LocalStore;
use selvedge_holder::replication::Pulls;
use selvedge_holder::upcalls::Upcalls;
use selvedge_types::net::Lane;
use selvedge_types::{Backoff, Cx, Duration, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::{MemberRequest, View};

use crate::anti_entropy::AntiEntropyMessage;

/// The most items that wait for receipts at once, and that one turn looks at.
const WINDOW: usize = 4096;
/// What a page counts for in that besides its items.
const PAGE_WEIGHT: usize = 8;
/// The wait after passes in a row that have freed nothing.
const RETRIES: Backoff = Backoff::new(Duration::from_millis(250), 6);
/// It grows by this for each item that is left, which bounds the traffic of a long wait.
const WAIT_PER_ITEM: Duration = Duration::from_millis(1);
/// Health names a leftover that so many passes have not ended.
const PASSES_TO_REPORT: u32 = 3;
/// A peer that has come back gets most of its slots again. It keeps their data for this long after it has
/// settled, or has last been given one.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// One that it keeps is offered meanwhile, unless it has so many names. They would fill a thin line.
const MANY_NAMES: u64 = 1024;

struct Leftover {
    pass: Pass,
    /// The offer that waits for receipts.
    page: Option<Page>,
    /// When that is given up, or else when the next is made.
    due: Time,
    /// How many passes have ended, and how many of the last freed nothing.
    passes: u32,
    idle_passes: u32,
    /// The members that had all that was left, at the end of this epoch's last pass.
    served: Vec<PeerId>,
    /// Whether it rests only since its slot is expected back.
    is_kept: bool,
}

/// The giving end of every handover.
#[derive(Default)]
pub struct Handover {
    leftovers: BTreeMap<SlotId, Leftover>,
    /// The leftovers that wait for their turn, and those that wait for receipts, by `due`.
    resting: BTreeSet<(Time, SlotId)>,
    offered: BTreeSet<(Time, SlotId)>,
    /// The weight of the pages that wait for receipts.
    in_flight: usize,
    /// The view in which the peer has said that its removal need not wait.
    cleared_in: Option<ViewVersion>,
    /// The handover that it last said it no longer owes.
    repaid: Option<ViewVersion>,
    /// Until when the peer expects slots back.
    keeps_until: Time,
    /// Which ones, once it is in the target, and the view in which that last changed.
    expected: Option<(ViewVersion, BTreeSet<SlotId>)>,
}

impl Handover {
    /// Call it once the peer's slots follow the view.
    pub fn on_view(&mut self, cx: &Cx, store: &mut LocalStore) {
        let Some(me) = store.me() else { return *self = Handover::default() };
        // A missing holder hands over by a move, which the slot waits for.
        let is_left = |slot: &SlotId| !store.view.slot(*slot).missing.contains(&me);
        let left: BTreeSet<_> = store.slots.leftovers().filter(is_left).collect();
        for slot in Vec::from_iter(self.leftovers.keys().copied().filter(|it| !left.contains(it))) {
            self.remove(slot);
            if cx.now < self.keeps_until && store.view.slot(slot).has_member(me) {
                self.keeps_until = cx.now + KEPT_FOR;
            }
        }
        self.review_keeping(cx.now, &store.view, me, &left);
        for slot in left {
            let epoch = store.view.slot(slot).epoch;
            if self.leftovers.get(&slot).is_none_or(|it| it.pass.epoch != epoch) {
                self.begin(cx, store, slot);
            }
        }
    }

    /// Offers all of a slot that the peer has left. Earlier receipts count for nothing now.
    pub fn begin(&mut self, cx: &Cx, store: &mut LocalStore, slot: SlotId) {
        let passes = self.remove(slot).map_or(0, |it| it.passes);
        store.leave_slot(slot);
        let (pass, served) = (Pass::new(&store.view.slot(slot)), Vec::new());
        let segments = store.chunks.store();
        let is_long = segments.count(segments.span(slot)) >= MANY_NAMES;
        let waits = self.kept_until(cx.now, slot).filter(|_| is_long);
        let (due, is_kept) = (waits.unwrap_or(cx.now), waits.is_some());
        self.insert(
            slot,
            Leftover { pass, page: None, due, passes, idle_passes: 0, served, is_kept },
        );
    }

    /// Works out which of the slots that are `left` will come back, and makes the others due.
    fn review_keeping(&mut self, now: Time, view: &View, me: PeerId, left: &BTreeSet<SlotId>) {
        let member = view
            .member(me)
            .filter(|it| it.is_listed() && !it.draining && !it.has_bad_disk() && it.owes.is_none());
        match member {
            None => self.keeps_until = Time(0),
            Some(it) if it.out || !it.settled => self.keeps_until = now + KEPT_FOR,
            Some(_) => {}
        }
        if self.keeps_until <= now || left.is_empty() || member.is_none_or(|it| it.out) {
            self.expected = None;
        } else if self.expected.as_ref().is_none_or(|it| it.0 != view.retargeted()) {
            let own = (0..).map(SlotId).zip(view.target()).filter(|it| it.1.contains(&me));
            self.expected = Some((view.retargeted(), own.map(|it| it.0).collect()));
        }
        let ended = self
            .leftovers
            .iter()
            .filter(|(slot, it)| it.is_kept && self.kept_until(now, **slot).is_none());
        for slot in Vec::from_iter(ended.map(|it| *it.0)) {
            let leftover = self.remove(slot).expect("it has just been listed");
            let due = if leftover.page.is_none() { now } else { leftover.due };
            self.insert(slot, Leftover { due, is_kept: false, ..leftover });
        }
    }

    /// Until when nothing of the slot is deleted, if it is expected back.
    fn kept_until(&self, now: Time, slot: SlotId) -> Option<Time> {
        let is_expected = self.expected.as_ref().is_none_or(|it| it.1.contains(&slot));
        Some(self.keeps_until).filter(|&until| now < until && is_expected)
    }

    fn insert(&mut self, slot: SlotId, leftover: Leftover) {
        let queue = if leftover.page.is_some() { &mut self.offered } else { &mut self.resting };
        queue.insert((leftover.due, slot));
        self.in_flight += leftover.weight();
        self.leftovers.insert(slot, leftover);
    }

    fn remove(&mut self, slot: SlotId) -> Option<Leftover> {
        let leftover = self.leftovers.remove(&slot)?;
        let queue = if leftover.page.is_some() { &mut self.offered } else { &mut self.resting };
        queue.remove(&(leftover.due, slot));
        self.in_flight -= leftover.weight();
        Some(leftover)
    }

    /// Takes the messages of a handover, and gives any other back.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        (pulls, upcalls): (&mut Pulls, &mut Upcalls),
        from: PeerId,
        message: AntiEntropyMessage,
    ) -> Option<AntiEntropyMessage> {
        match message {
            AntiEntropyMessage::Offers(offers) => {
                offer::answer(cx, store, (pulls, upcalls), from, offers)
            }
            AntiEntropyMessage::Receipts(receipts) => {
                receipts.into_iter().for_each(|it| self.on_receipt(cx, store, from, it))
            }
            AntiEntropyMessage::AnyLeftovers => self.on_census(cx, store, from),
            other => return Some(other),
        }
        None
    }

    fn on_receipt(&mut self, cx: &mut Cx, store: &mut LocalStore, from: PeerId, receipt: Receipt) {
        let slot = receipt.slot;
        let page = self.leftovers.get_mut(&slot).and_then(|it| it.page.as_mut());
        if page.is_some_and(|page| page.take(cx, &store.view, from, receipt)) {
            self.conclude(cx, store, slot);
        }
    }

    /// Acts on the receipts that the slot's page has.
    fn conclude(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        let mut leftover = self.remove(slot).expect("only a leftover has a page");
        let Some(page) = leftover.page.take_if(|page| page.is_loaded(store)) else {
            let due = store.chunks.store().retry_at(cx.now);
            return self.insert(slot, Leftover { due, ..leftover });
        };
        leftover.pass.conclude(cx, store, page, self.kept_until(cx.now, slot).is_some());
        self.insert(slot, Leftover { due: cx.now, ..leftover });
    }

    /// Names the slots of `asker` of which it may lack something that is left here, and offers
    /// those again soon, since requests wait for them.
    fn on_census(&mut self, cx: &mut Cx, store: &LocalStore, asker: PeerId) {
        let is_owed = |slot: &SlotId| {
            !self.leftovers[slot].served.contains(&asker)
                && store.view.slot(*slot).has_member(asker)
        };
        let slots: Vec<_> = self.leftovers.keys().copied().filter(is_owed).collect();
        for &slot in &slots {
            let mut leftover = self.remove(slot).expect("it has just been listed");
            if leftover.page.is_none() {
                leftover.due = leftover.due.min(cx.now + RETRIES.wait(0u32));
            }
            self.insert(slot, leftover);
        }
        let answer = AntiEntropyMessage::Leftovers { view: store.view.version(), slots };
        store.send(cx, asker, Lane::Data, &answer);
    }

    /// Makes the offers that are due, and lets the peer's removal go on once nothing is left.
    pub fn flush(&mut self, cx: &mut Cx, store: &mut LocalStore, upcalls: &mut Upcalls) {
        let Some(me) = store.me() else { return *self = Handover::default() };
        while let Some(&(_, slot)) = self.offered.first().filter(|(due, _)| *due <= cx.now) {
            self.conclude(cx, store, slot);
        }
        let (mut offers, mut visited) = (BTreeMap::<PeerId, Vec<Offer>>::new(), 0);
        while self.in_flight.max(visited) < WINDOW
            && let Some(&(_, slot)) = self.resting.first().filter(|(due, _)| *due <= cx.now)
        {
            let mut leftover = self.remove(slot).expect("only leftovers are queued");
            let Ok((page, count)) = leftover.pass.next_page(cx, store, slot) else {
                let due = store.chunks.store().retry_at(cx.now);
                self.insert(slot, Leftover { due, ..leftover });
                visited += PAGE_WEIGHT;
                continue;
            };
            visited += PAGE_WEIGHT + count;
            if let Some(page) = &page {
                let members = store.view.slot(slot).up;
                members.iter().for_each(|&to| offers.entry(to).or_default().push(page.offer()));
                leftover.due = cx.now + store.tuning.pull_timeout * u32::from(!members.is_empty());
            } else if count == 0
                && leftover.end_pass(cx, store, slot, self.kept_until(cx.now, slot))
            {
                continue;
            }
            self.insert(slot, Leftover { page, ..leftover });
        }
        for (to, offers) in offers {
            store.send(cx, to, Lane::Data, &AntiEntropyMessage::Offers(offers));
        }
        let request = |since| MemberRequest::HandedOver { since };
        let since = store.view.version();
        if self.cleared_in != Some(since)
            && !store.view.reflects(me, &request(since))
            && has_nothing_left(store)
        {
            self.cleared_in = Some(since);
            upcalls.member_requests.push(request(since));
        }
        upcalls.member_requests.extend(self.repay(store, me));
    }

    /// Says once that nothing is left here of what an order had given up.
    fn repay(&mut self, store: &LocalStore, me: PeerId) -> Option<MemberRequest> {
        let since = store.view.member(me)?.owes.filter(|&since| self.repaid != Some(since))?;
        // A slot that is moving back here is no leftover, though its holders may still lack something.
        if !has_nothing_left(store)
            || store.slots.iter().any(|(_, held)| !held.config.holders.contains(&me))
        {
            return None;
        }
        self.repaid = Some(since);
        Some(MemberRequest::Repay { since })
    }

    /// When [`Handover::flush`] next has work.
    pub fn deadline(&self) -> Time {
        let turn = self.resting.first().filter(|_| self.in_flight < WINDOW);
        turn.into_iter().chain(self.offered.first()).map(|it| it.0).min().unwrap_or(Time::NEVER)
    }

    /// How many slots have leftovers that their holders are slow to take.
    pub fn count_late(&self) -> usize {
        self.leftovers.values().filter(|it| it.passes >= PASSES_TO_REPORT).count()
    }
}

/// A segment that the start could not read may have any chunk that has been lost since.
fn has_nothing_left(store: &LocalStore) -> bool {
    let losses = store.view.lost_chunks().len() + store.view.slots_with_unnamed_losses().len();
    store.slots.leftovers().next().is_none()
        && !(losses > 0 && store.chunks.store().has_unread_segment())
}

impl Leftover {
    fn weight(&self) -> usize {
        self.page.as_ref().map_or(0, |page| PAGE_WEIGHT + page.len())
    }

    /// Plans the next pass, or says that nothing is left.
    fn end_pass(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        slot: SlotId,
        kept_until: Option<Time>,
    ) -> bool {
        let ended = core::mem::replace(&mut self.pass, Pass::new(&store.view.slot(slot)));
        self.is_kept = ended.kept == 0 && ended.has_spared;
        if self.is_kept {
            cx.mark("handover-keeps");
            (self.due, self.passes, self.served) = (kept_until.unwrap_or(cx.now), 0, ended.served);
            return false;
        }
        if ended.kept == 0 && store.forget_slot(cx, slot) {
            return true;
        }
        cx.mark("handover-waits");
        self.idle_passes = if ended.has_freed { 0 } else { self.idle_passes.saturating_add(1) };
        self.due =
            cx.now + RETRIES.wait(self.idle_passes.saturating_sub(1)) + WAIT_PER_ITEM * ended.kept;
        (self.passes, self.served) = (self.passes.saturating_add(1), ended.served);
        false
    }
}
