//! The local store's part of the boot record: which slots a start after a crash may trust, and how
//! it knows that the files are the same.

use super::{LocalStore, Slot, Slots};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_chunks::Chunks;
use selvedge_store::{Extent, Journal, JournalEnd, Lsn};
use selvedge_types::directive::Lacks;
use selvedge_types::{Cx, Duration, PeerId, SlotId, Time, TrustLevel, ViewVersion};
use serde::{Deserialize, Serialize};

/// Listing the trusted slots visits them all, so it is done at most this often.
const SURVEY_INTERVAL: Duration = Duration::from_millis(50);
/// While slots move, some become trusted all the time. The next list then waits so long for each.
const REST_PER_SLOT: Duration = Duration::from_micros(50);

/// What changes with a sync.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ends {
    roles: JournalEnd,
    pub(super) last_segment: Extent,
    segments: u32,
    revision: u32,
}

impl Ends {
    /// Whether the same [`Contents`] go with both.
    pub fn has_same_contents(&self, other: &Ends) -> bool {
        let key = |it: &Ends| (it.last_segment.segment(), it.segments, it.revision);
        key(self) == key(other)
    }
}

/// What seldom changes.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    trusted: Vec<SlotId>,
    earlier_segments: Vec<Extent>,
    /// The trusted slots that may lack a body which the peer owes, or `None` if any may. The record
    /// has it next, and may end without it.
    #[serde(skip)]
    pub unsure: Option<Vec<SlotId>>,
    /// The slots that are trusted for their roles alone, in order. They follow `unsure`, and are not
    /// in `trusted`, where an older build would take them for more.
    #[serde(skip)]
    pub unvouched: Vec<SlotId>,
}

/// What a process recorded of its local store.
pub struct Remembered {
    /// Where its files ended.
    pub ends: Ends,
    /// What else it knew of them.
    pub contents: Contents,
    /// The last view that it speaks for, if another process has passed it on since.
    pub seen: Option<ViewVersion>,
}

/// The slots that are trusted for what is on the disk, and not only in memory.
#[derive(Default)]
pub struct Trust {
    durable: Vec<SlotId>,
    /// Those of them that were not intact, in order.
    unsure: Vec<SlotId>,
    /// Those of them whose chunks are in doubt, in order.
    unvouched: Vec<SlotId>,
    /// Counts the changes to the lists.
    revision: u32,
    /// Newer lists, which hold once the journal is durable so far.
    next: Option<(Lsn, Vec<SlotId>, [Vec<SlotId>; 2])>,
    may_have_grown: bool,
    survey_at: Time,
}

impl Trust {
    /// Some slot may have become trusted.
    pub fn on_caught_up(&mut self) {
        self.may_have_grown = true;
    }

    /// No slot's chunks can be vouched for any more.
    pub(super) fn on_lost_names(&mut self) {
        (self.unsure, self.unvouched) = (self.durable.clone(), self.durable.clone());
        (self.next, self.may_have_grown) = (None, true);
        self.revision = self.revision.wrapping_add(1);
    }

    /// Nothing is wanted in the slot any more.
    pub fn on_filled(&mut self, slot: SlotId) {
        self.may_have_grown |= self.next.is_some() || self.unsure.binary_search(&slot).is_ok();
    }

    /// A view may have taken slots away, and that must show before their data goes.
    pub(super) fn on_view(&mut self, slots: &Slots) {
        let is_trusted = |slot: &SlotId| {
            slots.get(*slot).is_some_and(|it| it.trust_level == TrustLevel::Trusted)
        };
        let before = self.durable.len();
        self.durable.retain(is_trusted);
        self.next.iter_mut().for_each(|(_, next, _)| next.retain(is_trusted));
        self.revision = self.revision.wrapping_add((self.durable.len() != before).into());
        self.may_have_grown |= self.durable.len() < slots.count();
    }

    pub(super) fn flush(&mut self, cx: &Cx, slots: &Slots, chunks: &Chunks, journal: &Journal) {
        if self.deadline() <= cx.now {
            self.survey(cx, slots, chunks, journal.last());
        }
        self.settle(journal.durable());
    }

    /// Draws up the lists, which hold once the journal is durable up to `after`.
    pub(super) fn survey(&mut self, cx: &Cx, slots: &Slots, chunks: &Chunks, after: Lsn) {
        let is_taken =
            |slot: &Slot| slot.trust_level == TrustLevel::Trusted || cx.bug("record-trusts-all");
        let is_unvouched = |slot: &Slot| slot.trust_in_all() != slot.trust_level;
        let unvouched = slots.iter().filter(|(_, it)| is_unvouched(it)).map(|(id, _)| id);
        let trusted = slots.iter().filter(|(_, slot)| is_taken(slot));
        let trusted: Vec<_> = trusted.map(|(id, _)| id).collect();
        // Both are in order. A look-up for each slot would take much of a core in a mass move.
        let mut intact = chunks.intact_slots().peekable();
        let is_unsure = |slot: &SlotId| {
            while intact.next_if(|other| other < slot).is_some() {}
            intact.peek() != Some(slot)
        };
        let unsure = trusted.iter().copied().filter(is_unsure).collect();
        self.next = Some((after, trusted, [unsure, unvouched.collect()]));
        let are_moving = slots.iter().any(|(_, slot)| slot.config.next.is_some());
        let rest = REST_PER_SLOT * if are_moving { slots.count() as u32 } else { 0 };
        (self.may_have_grown, self.survey_at) = (false, cx.now + SURVEY_INTERVAL.max(rest));
    }

    pub(super) fn settle(&mut self, durable: Lsn) {
        if let Some((_, next, [unsure, unvouched])) = self.next.take_if(|(lsn, ..)| *lsn <= durable)
            && (next != self.durable || unsure != self.unsure || unvouched != self.unvouched)
        {
            (self.durable, self.unsure, self.unvouched) = (next, unsure, unvouched);
            self.revision = self.revision.wrapping_add(1);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        if self.may_have_grown && self.next.is_none() { self.survey_at } else { Time::NEVER }
    }
}

impl LocalStore {
    /// The slots of which the folder of `peer` may lack data, whether or not it has been admitted.
    pub fn lacks(&self, peer: PeerId) -> Lacks {
        if !self.is_open() {
            return Lacks::Unknown;
        }
        let wiped = self.view.member(peer).map(|it| it.wiped).unwrap_or_default();
        let has_lost_files = self.me.is_none()
            && (self.roles_opened == Some(TrustLevel::Blank)
                || self.chunks.store().missed_segments());
        Lacks::of(self.view.slots_of(peer).filter(|&slot| {
            let is_blank = match self.slots.get(slot) {
                Some(held) if self.is_restored => held.trust_level == TrustLevel::Blank,
                Some(held) => !held.is_wholly_trusted(),
                None => self.replicas.is_blank(slot) || self.replicas.caught_up_in(slot) < wiped,
            };
            has_lost_files
                || is_blank
                || self.replicas.is_bereft(slot)
                || !self.chunks.is_filled(slot)
        }))
    }

    /// The holders of the slots that it holds and can't answer for, once it has taken them up. A restore
    /// has vouched for its folders, and waits only to hear the others.
    pub fn awaited(&self) -> Option<Vec<PeerId>> {
        let me = self.me?;
        let held = self.slots.iter().map(|it| it.1).filter(|it| it.config.holders.contains(&me));
        let doubted = held.filter(|it| it.trust_level != TrustLevel::Trusted && !self.is_restored);
        let peers = BTreeSet::from_iter(doubted.flat_map(|it| it.config.holders.iter().copied()));
        Some(peers.into_iter().collect())
    }

    /// Where the files end now.
    pub fn ends(&self) -> Ends {
        let mut segments = self.chunks.store().ends();
        Ends {
            roles: self.replicas.journal.end(),
            segments: segments.len() as u32,
            last_segment: segments.next_back().unwrap_or_default(),
            revision: self.trust.revision << 1 | u32::from(self.chunks.store().has_lost_bodies()),
        }
    }

    /// The role journal's last batch and the end of the segments, each once the start has read them.
    pub fn found_ends(&self) -> (Option<u64>, Option<(u32, u64)>) {
        let roles = self.roles_opened.map(|_| self.replicas.journal.end().batch());
        (roles, self.chunks.store().found_end().map(|it| (it.segment(), it.size())))
    }

    /// Whether the start has found the role journal damaged, so that all slots begin blank.
    pub fn was_found_damaged(&self) -> bool {
        self.roles_opened == Some(TrustLevel::Blank)
    }

    /// The journal's last batch, if the start has found any beyond the damage.
    pub fn end_past_damage(&self) -> Option<u64> {
        self.replicas.journal.end_past_damage()
    }

    /// Whether a later start would know that too, even if it met no damage.
    pub fn has_recorded_damage(&self) -> bool {
        self.was_found_damaged()
            && self.all_blank_at.is_some_and(|it| it <= self.replicas.journal.durable())
    }

    /// What a boot record keeps about the files, apart from their ends.
    pub fn contents(&self) -> Contents {
        let earlier_segments = self.chunks.store().ends().rev().skip(1).collect();
        let unsure = (!self.chunks.store().has_lost_bodies()).then(|| self.trust.unsure.clone());
        let is_vouched = |slot: &SlotId| self.trust.unvouched.binary_search(slot).is_err();
        let (trusted, unvouched) = self.trust.durable.iter().copied().partition(is_vouched);
        Contents { trusted, earlier_segments, unsure, unvouched }
    }

    /// The last view that the record of an earlier process speaks for, until this one writes or finds a loss.
    pub fn still_matches(&self, remembered: &Remembered) -> Option<ViewVersion> {
        let is_unchanged =
            self.replicas.journal.last() == Lsn(0) && !self.chunks.store().has_lost_bodies();
        is_unchanged.then(|| self.seen_by(Some(remembered)))
    }

    /// The last view that the writer of the folder's record had seen.
    pub(super) fn seen_by(&self, remembered: Option<&Remembered>) -> ViewVersion {
        remembered.and_then(|it| it.seen).map_or(self.opened_in, |it| it.min(self.opened_in))
    }

    pub(super) fn has_segments(&self, Remembered { ends, contents, .. }: &Remembered) -> bool {
        let mut segments = contents.earlier_segments.iter().chain([&ends.last_segment]);
        segments.all(|&end| self.chunks.store().was_found_to(end))
    }

    /// Whether this is the journal that the last process left, without all of its segments.
    pub(super) fn lacks_only_segments(&self, remembered: &Remembered) -> bool {
        self.replicas.journal.was_found_at(remembered.ends.roles) && !self.has_segments(remembered)
    }

    /// The slots that the last process trusted, in order, if the start found all that it had written.
    pub(super) fn inherit(&self, cx: &mut Cx, remembered: Remembered) -> Option<Vec<SlotId>> {
        let has_segments = self.has_segments(&remembered);
        let Remembered { ends, contents, .. } = remembered;
        let Contents { mut trusted, unvouched, .. } = contents;
        trusted.extend(unvouched);
        trusted.sort_unstable();
        // A process that ended before it had read the journal knew nothing of it, and trusted no slot.
        let is_unread = ends.roles == JournalEnd::default() && trusted.is_empty();
        let is_whole =
            (is_unread || self.replicas.journal.was_found_at(ends.roles)) && has_segments;
        if !is_whole && !cx.bug("record-ignores-files") {
            cx.mark("record-differs");
            cx.warn("the data folder is not as the last process left it; catching up".into());
            return None;
        }
        cx.mark("record-restores-trust");
        Some(trusted)
    }
}
