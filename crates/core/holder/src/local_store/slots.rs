//! The slots that the peer is a member of, and how far its copy of each can be believed.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use selvedge_types::{PeerId, SlotConfig, SlotId, TrustLevel, ViewVersion};
use selvedge_view::View;

/// A slot that the peer holds.
pub struct Slot {
    /// Its holders and epoch.
    pub config: SlotConfig,
    /// How far this copy can be believed.
    pub trust_level: TrustLevel,
    /// A stop has vouched for its roles, but not for the lengths of the segments.
    pub may_lack_chunks: bool,
    /// The last epoch in which this process lost names that it may have acknowledged.
    pub lost_names_in: ViewVersion,
    /// The peer has, or knows the name of, everything acknowledged before this epoch.
    pub caught_up_in: ViewVersion,
    /// The last epoch in which the slot was incomplete and the peer took all that the members who
    /// were up had. That is enough to replace a holder that is down, since it then counts as missing.
    pub merged: ViewVersion,
    /// The same if it got the names of them all, unless another peer has become a holder since.
    pub heard_all_in: ViewVersion,
    /// The epoch of a refill that the peer entered with everything that the slot had acknowledged.
    pub outlived: ViewVersion,
    /// Since this epoch, every quorum has included a majority of the present holders, and whoever
    /// has caught up has had all that the slot acknowledged before.
    pub held_since: ViewVersion,
}

impl Slot {
    /// How far it can be believed to have everything, chunks included.
    pub fn trust_in_all(&self) -> TrustLevel {
        match self.may_lack_chunks {
            true => self.trust_level.min(TrustLevel::Doubted),
            false => self.trust_level,
        }
    }

    /// Whether that is fully.
    pub fn is_wholly_trusted(&self) -> bool {
        self.trust_in_all() == TrustLevel::Trusted
    }

    /// Whether it has caught up in its present epoch.
    pub fn is_caught_up(&self) -> bool {
        self.caught_up_in == self.config.epoch && self.caught_up_in > ViewVersion(0)
    }

    /// Whether there is nothing more to take from other members in this epoch.
    pub fn has_gathered(&self) -> bool {
        self.is_caught_up() || self.merged == self.config.epoch
    }

    /// Whether a holder is down.
    pub fn has_loss(&self) -> bool {
        self.config.holders.iter().any(|holder| !self.config.up.contains(holder))
    }

    /// Whether the peer may seal, witness and accept fenced effects.
    pub fn acks(&self, me: PeerId) -> bool {
        self.trust_level == TrustLevel::Trusted && self.config.up.contains(&me)
    }

    /// [`Slot::held_since`] in the config that follows this one, unless that begins anew.
    fn held_since_in(&self, view: &View, new: &SlotConfig) -> Option<ViewVersion> {
        let old = &self.config;
        let took_part = |&peer: &PeerId| {
            view.member(peer).is_some_and(|member| member.is_up() && member.since <= old.placed)
        };
        let ends_move = old.next.as_ref() == Some(&new.holders)
            && old.missing.iter().all(|peer| new.holders.contains(peer))
            && new.holders.iter().all(took_part);
        if !new.missing.is_empty() {
            None
        } else if old.holders == new.holders && old.missing.is_empty() {
            Some(self.held_since)
        } else {
            ends_move.then_some(old.placed)
        }
    }

    fn enter(&mut self, view: &View, id: SlotId, config: SlotConfig, me: PeerId, skipped: bool) {
        assert!(config.has_member(me), "a peer keeps only the slots that name it");
        // A caught-up holder that every quorum needed has missed nothing since, so it stays caught
        // up.
        let whole = self.is_caught_up() && !self.config.is_quorum(|peer| peer != me);
        if whole && self.config.missing.is_empty() && !skipped {
            *if config.missing.is_empty() { &mut self.caught_up_in } else { &mut self.outlived } =
                config.epoch;
        }
        let (seen, has_moved) = (self.config.epoch, config.placed != self.config.placed);
        let restores = self.config.missing.iter().any(|peer| !config.missing.contains(peer));
        if has_moved {
            let since = self.held_since_in(view, &config).filter(|_| !skipped);
            self.held_since = since.unwrap_or(config.placed);
        }
        if !config.holders.contains(&me) && has_moved {
            (self.trust_level, self.caught_up_in) = (TrustLevel::Blank, ViewVersion(0));
        } else if skipped && seen > ViewVersion(0) && view.may_be_refilled(id, seen) {
            self.trust_level = self.trust_level.min(TrustLevel::Doubted);
            self.caught_up_in = ViewVersion(0);
        } else if has_moved
            && (self.merged >= self.config.placed || restores && !skipped)
            && self.config.next.as_ref() == Some(&config.holders)
        {
            // The move has given everything to this holder or, if it restored a missing one, at
            // least to both others. So it is no empty disk any more.
            self.trust_level = self.trust_level.max(TrustLevel::Doubted);
        }
        if skipped || config.holders.iter().any(|peer| !self.config.holders.contains(peer)) {
            self.heard_all_in = ViewVersion(0);
        }
        self.config = config;
    }
}

/// The slots that the peer is a member of, and those that it has yet to hand over.
#[derive(Default)]
pub struct Slots {
    /// In order, so that a view's pass over all of a founder's 65,536 slots stays in the cache.
    ids: Vec<SlotId>,
    held: Vec<Slot>,
    /// The view that they follow.
    adopted: ViewVersion,
    /// Slots that the peer is no member of, but still has data of.
    leftover: BTreeSet<SlotId>,
    /// While the peer waits to settle: the version that brought it back.
    returned: Option<ViewVersion>,
    /// The slots that it has not caught up with since it began to wait.
    behind: BTreeSet<SlotId>,
    /// The slots whose chunks may have been taken down without its knowledge.
    suspect: BTreeSet<SlotId>,
    /// The slots that needed the peer at its start, for which nothing has vouched since.
    pub(super) unvouched: BTreeSet<SlotId>,
}

impl Slots {
    fn index(&self, slot: SlotId) -> Option<usize> {
        // A peer that holds every slot needs no search.
        let direct = Some(slot.0 as usize).filter(|&index| self.ids.get(index) == Some(&slot));
        direct.or_else(|| self.ids.binary_search(&slot).ok())
    }

    /// The slot, if it is held.
    pub fn get(&self, slot: SlotId) -> Option<&Slot> {
        self.index(slot).map(|index| &self.held[index])
    }

    fn get_mut(&mut self, slot: SlotId) -> Option<&mut Slot> {
        self.index(slot).map(|index| &mut self.held[index])
    }

    /// Makes the copy trusted, and caught up in its present epoch. After admission nothing else
    /// does. The caller has taken everything from enough of the slot's other members.
    pub fn mark_trusted(&mut self, slot: SlotId) {
        let held = self.get_mut(slot).expect("only a member catches up");
        (held.trust_level, held.caught_up_in) = (TrustLevel::Trusted, held.config.epoch);
        held.may_lack_chunks = false;
        self.unvouched.remove(&slot);
    }

    /// Whether the disk may have forgotten something of the slot before this process began.
    pub fn is_unvouched(&self, slot: SlotId) -> bool {
        self.unvouched.contains(&slot)
    }

    /// Says whether the copy's trust stops short of its chunks, and returns whether it did.
    pub fn doubt_chunks(&mut self, slot: SlotId, doubts: bool) -> bool {
        self.get_mut(slot).is_some_and(|held| core::mem::replace(&mut held.may_lack_chunks, doubts))
    }

    /// Makes every copy catch up again before it vouches for its chunks, and returns them all.
    pub fn doubt_all_chunks(&mut self) -> Vec<SlotId> {
        for held in &mut self.held {
            (held.may_lack_chunks, held.caught_up_in) = (true, ViewVersion(0));
            held.lost_names_in = held.config.epoch;
            (held.merged, held.heard_all_in, held.outlived) = Default::default();
        }
        self.ids.clone()
    }

    /// Notes that the peer has all that the up members of an incomplete slot have, or can tell.
    pub fn mark_merged(&mut self, slot: SlotId, has_heard_all: bool) {
        let held = self.get_mut(slot).expect("only a member catches up");
        held.merged = held.config.epoch;
        if has_heard_all {
            held.heard_all_in = held.merged;
        }
    }

    /// Gives [`Slot::outlived`], once.
    pub fn take_outlived(&mut self, slot: SlotId) -> ViewVersion {
        self.get_mut(slot).map(|held| core::mem::take(&mut held.outlived)).unwrap_or_default()
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = (SlotId, &Slot)> {
        self.ids.iter().copied().zip(&self.held)
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.ids.len()
    }

    /// Whether the peer must compare the slot with all of its other members before it settles.
    pub fn is_behind(&self, slot: SlotId) -> bool {
        self.behind.contains(&slot)
    }

    /// Whether that is so for any slot.
    pub fn is_behind_in_any(&self) -> bool {
        !self.behind.is_empty()
    }

    /// A trusted holder among two more that are up gains nothing from being caught up, unless it
    /// waits to settle.
    pub fn must_catch_up(&self, slot: SlotId) -> bool {
        self.get(slot).is_some_and(|held| {
            let config = &held.config;
            let calm = config.next.is_none() && config.up.len() == config.holders.len();
            !held.has_gathered() && (!held.is_wholly_trusted() || !calm)
                || self.is_behind(slot)
                || self.is_suspect(slot) && config.missing.is_empty()
        })
    }

    /// Whether the peer is a member of the slot, or has yet to hand it over.
    pub fn keeps(&self, slot: SlotId) -> bool {
        self.index(slot).is_some() || self.leftover.contains(&slot)
    }

    /// The peer has missed takedowns that no view lists any more.
    pub fn suspect_all(&mut self) {
        self.suspect = self.ids.iter().chain(&self.leftover).copied().collect();
    }

    /// Notes that chunks of the slot may have been taken down without this peer's knowledge.
    pub fn suspect(&mut self, slot: SlotId) {
        self.suspect.insert(slot);
    }

    /// Whether the slot is suspect.
    pub fn is_suspect(&self, slot: SlotId) -> bool {
        self.suspect.contains(&slot)
    }

    /// Whether any slot is suspect.
    pub fn has_suspects(&self) -> bool {
        !self.suspect.is_empty()
    }

    /// The peer has the takedowns of the slot's other members.
    pub fn clear_suspect(&mut self, slot: SlotId) {
        self.suspect.remove(&slot);
    }

    /// Takes away the slot's mark of being behind.
    pub fn clear_behind(&mut self, slot: SlotId) {
        self.behind.remove(&slot);
    }

    /// The version that brought the peer back, if it waits to settle and is behind in no slot.
    pub fn caught_up(&self) -> Option<ViewVersion> {
        self.returned.filter(|_| self.behind.is_empty())
    }

    /// Notes slots found on disk, so that those which have moved away are handed over.
    pub fn found(&mut self, slots: impl Iterator<Item = SlotId>) {
        self.leftover.extend(slots);
    }

    /// Makes `ids` the peer's slots, keeping what it knows of those that it had.
    fn replace(&mut self, ids: Vec<SlotId>, new: impl Fn(SlotId) -> Slot) {
        let old = core::mem::replace(&mut self.ids, ids);
        let held = core::mem::replace(&mut self.held, Vec::with_capacity(self.ids.len()));
        let mut old = old.into_iter().zip(held).peekable();
        for &id in &self.ids {
            while let Some((gone, _)) = old.next_if(|(had, _)| *had < id) {
                self.leftover.insert(gone);
            }
            self.held
                .push(old.next_if(|(had, _)| *had == id).map_or_else(|| new(id), |(_, slot)| slot));
        }
        self.leftover.extend(old.map(|(gone, _)| gone));
    }

    /// Follows `view`. `trust_level` judges a slot that the peer turns out to be a holder of.
    /// Returns the slots in a new epoch, new ones included, and those to catch up with, in order.
    pub fn adopt(
        &mut self,
        view: &View,
        me: PeerId,
        skipped: bool,
        trust_level: impl Fn(SlotId) -> TrustLevel,
    ) -> Vec<SlotId> {
        let mut entered = Vec::new();
        if !view.slots_of(me).eq(self.ids.iter().copied()) {
            self.replace(view.slots_of(me).collect(), |id| {
                let holder = view.slot(id).holders.contains(&me);
                let trust_level = if holder { trust_level(id) } else { TrustLevel::Blank };
                let (config, caught_up_in, merged, outlived, held_since) = Default::default();
                let may_lack_chunks = false;
                Slot {
                    config,
                    trust_level,
                    may_lack_chunks,
                    lost_names_in: ViewVersion(0),
                    heard_all_in: ViewVersion(0),
                    caught_up_in,
                    merged,
                    outlived,
                    held_since,
                }
            });
        }
        let returned = view.member(me).filter(|it| it.is_returning()).map(|it| it.since);
        let has_changed = core::mem::replace(&mut self.returned, returned) != returned;
        if has_changed {
            self.behind = self.ids.iter().copied().filter(|_| returned.is_some()).collect();
        }
        self.behind.retain(|id| self.ids.binary_search(id).is_ok());
        // Most of a mass move's views change no member, and few of a peer's slots.
        let follows =
            core::mem::replace(&mut self.adopted, view.version()).0 + 1 == view.version().0;
        let is_same_roster = follows && view.changed_members().is_some_and(<[_]>::is_empty);
        let changed = view.changed_slots().filter(|_| is_same_roster && !skipped && !has_changed);
        let mut changed = changed.map(|it| it.iter().copied().peekable());
        for (&id, slot) in self.ids.iter().zip(&mut self.held) {
            if let Some(changed) = &mut changed {
                while changed.next_if(|other| *other < id).is_some() {}
                if changed.peek() != Some(&id) && slot.config.epoch > ViewVersion(0) {
                    continue;
                }
            }
            let config = view.slot(id);
            let is_new = config.epoch != slot.config.epoch;
            if is_new {
                slot.enter(view, id, config, me, skipped);
            }
            if is_new || has_changed && returned.is_some() {
                entered.push(id);
            }
        }
        self.leftover.retain(|id| self.ids.binary_search(id).is_err() && id.0 < view.slot_count());
        entered
    }

    /// The slots that the peer is no member of, and may have data of, in order.
    pub fn leftovers(&self) -> impl Iterator<Item = SlotId> {
        self.leftover.iter().copied()
    }

    /// Nothing is left of such a slot.
    pub(super) fn forget(&mut self, slot: SlotId) {
        self.leftover.remove(&slot);
        self.clear_suspect(slot);
    }
}
