//! The slots that the peer is a member of, and how far its copy of each can be believed.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use selvedge_types::{PeerId, SlotConfig, SlotId, Standing, Table, ViewVersion};
use selvedge_view::View;

pub struct Slot {
    pub config: SlotConfig,
    pub standing: Standing,
    /// The peer has, or knows the name of, everything acknowledged before this epoch.
    pub level: ViewVersion,
}

impl Slot {
    pub fn is_level(&self) -> bool {
        self.level == self.config.epoch
    }

    /// Whether the peer may seal, witness and accept fenced effects.
    pub fn vouches(&self, me: PeerId) -> bool {
        self.standing == Standing::Trusted && self.config.up.contains(&me)
    }

    fn enter(&mut self, config: SlotConfig, me: PeerId, skipped: bool) {
        // A level holder that every quorum needed has missed nothing since, so it stays level.
        let whole = self.is_level() && !self.config.is_quorum(|peer| peer != me);
        let complete = config.missing.is_empty() && self.config.missing.is_empty();
        if whole && complete && !skipped {
            self.level = config.epoch;
        }
        if !config.holders.contains(&me) && config.placed != self.config.placed {
            (self.standing, self.level) = (Standing::Blank, ViewVersion(0));
        }
        self.config = config;
    }
}

/// What a view did to the peer's slots.
#[derive(Default)]
pub struct Changes {
    /// Slots in a new epoch, new ones included, in order.
    pub entered: Vec<SlotId>,
    /// Slots that the peer no longer needs to keep.
    pub left: Vec<SlotId>,
}

#[derive(Default)]
pub struct Slots {
    held: Table<SlotId, Slot>,
    /// Slots that the peer is no member of, but still has data of.
    leftover: BTreeSet<SlotId>,
}

impl Slots {
    pub fn get(&self, slot: SlotId) -> Option<&Slot> {
        self.held.get(&slot)
    }

    pub fn get_mut(&mut self, slot: SlotId) -> Option<&mut Slot> {
        self.held.get_mut(&slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SlotId, &Slot)> {
        self.held.iter().map(|(&id, slot)| (id, slot))
    }

    /// Notes slots found on disk, so that those which have moved away are dropped.
    pub fn found(&mut self, slots: impl Iterator<Item = SlotId>) {
        self.leftover.extend(slots);
    }

    /// Follows `view`. `standing` judges a slot that the peer turns out to be a holder of.
    pub fn adopt(
        &mut self,
        view: &View,
        me: PeerId,
        skipped: bool,
        standing: impl Fn(SlotId) -> Standing,
    ) -> Changes {
        let mut changes = Changes::default();
        let mut count = 0;
        for id in view.slots_of(me) {
            count += 1;
            let config = view.slot(id);
            match self.held.get_mut(&id) {
                Some(slot) if slot.config.epoch == config.epoch => continue,
                Some(slot) => slot.enter(config, me, skipped),
                None => {
                    let holder = config.holders.contains(&me);
                    let standing = if holder { standing(id) } else { Standing::Blank };
                    self.held.insert(id, Slot { config, standing, level: ViewVersion(0) });
                }
            }
            changes.entered.push(id);
        }
        if count < self.held.len() {
            let gone = self.held.extract_if(|&id, _| !view.slot(id).has_member(me));
            self.leftover.extend(gone.map(|(id, _)| id));
        }
        // A holder that was replaced without handing over keeps its data until it has.
        self.leftover.retain(|&id| {
            if self.held.contains_key(&id) || id.0 >= view.slot_count() {
                return false;
            }
            let keep = view.slot(id).missing.contains(&me);
            changes.left.extend((!keep).then_some(id));
            keep
        });
        changes
    }
}
