//! Listing again the takedowns that views forgot under rules 2, and that only holders have kept.

use super::View;
use super::draft::{Applied, Draft, require};
use alloc::vec::Vec;
use selvedge_types::{Hash, SlotId};
use serde::{Deserialize, Serialize};

/// A change takes no more recalls once they have added this many hashes and slots.
const MOST_PER_CHANGE: usize = 16_384;

/// A holder's word on the takedowns that views have forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recall {
    /// Chunks that were taken down.
    pub hashes: Vec<Hash>,
    /// Slots that had no other takedown than these and those that were listed.
    pub slots: Vec<SlotId>,
}

impl View {
    /// Whether a chunk of `slot` may have been taken down, though this view does not list it.
    #[inline]
    pub fn has_forgotten(&self, slot: SlotId) -> bool {
        self.forgotten_takedowns() > 0 && self.body.deletions.lasting.recalled.get(&slot) == 0
    }

    /// Whether `recall` would add nothing to this view, or can't be added.
    pub fn has_recall(&self, recall: &Recall) -> bool {
        self.rules() < 3 || !self.body.deletions.needs(recall, self.slot_count())
    }
}

impl super::Deletions {
    fn needs(&self, Recall { hashes, slots }: &Recall, slot_count: u32) -> bool {
        let is_new = |slot: &SlotId| self.forgotten > 0 && self.lasting.recalled.get(slot) == 0;
        slots.iter().all(|slot| slot.0 < slot_count)
            && (hashes.iter().any(|hash| self.listed.get(hash) == 0) || slots.iter().any(is_new))
    }

    fn recalled_count(&self) -> usize {
        self.listed.len() + self.lasting.recalled.len()
    }
}

impl Draft<'_> {
    /// Only takedowns that the view before had are forgotten, so each is listed by some view.
    pub fn forget_takedowns(&mut self, count: u64) -> Applied {
        require(self.body.header.rules < 3, "views keep every takedown")?;
        let is_listed = count > self.body.deletions.forgotten && count <= self.base.takedowns();
        require(is_listed, "those takedowns are not listed")?;
        let deletions = self.deletions();
        deletions.forgotten = count;
        deletions.listed = deletions.listed.above(count).copied().collect();
        Ok(())
    }

    pub fn recall(&mut self, recall: &Recall) -> Applied {
        let slot_count = self.base.slot_count();
        require(self.base.rules() >= 3, "the fabric's rules are too old for this edit")?;
        require(self.body.deletions.needs(recall, slot_count), "it adds nothing")?;
        let most = self.base.body.deletions.recalled_count() + MOST_PER_CHANGE;
        require(self.body.deletions.recalled_count() < most, "the change is full")?;
        let deletions = self.deletions();
        recall.hashes.iter().for_each(|hash| deletions.take_down(*hash));
        recall.slots.iter().for_each(|slot| deletions.lasting.recalled.raise(*slot, 1));
        if deletions.forgotten == 0 || deletions.lasting.recalled.len() == slot_count as usize {
            (deletions.forgotten, deletions.lasting.recalled) = Default::default();
        }
        Ok(())
    }
}
