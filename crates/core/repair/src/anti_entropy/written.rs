//! The slots that are to be compared only because they took a chunk.
//!
//! Each holder has a receipt from the one before it, round the ring. So if a holder missed a chunk,
//! one that has it lacks a receipt, and only that one need ask.

use alloc::collections::{BTreeMap, btree_map::Entry};
use alloc::vec::Vec;
use selvedge_holder::local_store::Pinned;
use selvedge_types::SlotId;

/// A slot that lacks this many receipts is compared, whether or not they come.
const MOST_AWAITED: usize = 32;

#[derive(Default)]
pub struct Written(BTreeMap<SlotId, Vec<Pinned>>);

impl Written {
    pub fn on_stored(&mut self, slot: SlotId, chunk: Pinned) {
        let awaited = self.0.entry(slot).or_default();
        if awaited.len() < MOST_AWAITED && !awaited.contains(&chunk) {
            awaited.push(chunk);
        }
    }

    /// All of the chunk's receipts have come.
    pub fn on_receipts(&mut self, slot: SlotId, chunk: Pinned) {
        if let Entry::Occupied(mut awaited) = self.0.entry(slot)
            && awaited.get().len() < MOST_AWAITED
        {
            awaited.get_mut().retain(|other| *other != chunk);
            if awaited.get().is_empty() {
                awaited.remove();
            }
        }
    }

    /// A fellow that has the same chunks is asking the others.
    pub fn forget(&mut self, slot: SlotId) {
        self.0.remove(&slot);
    }

    pub fn take(&mut self) -> impl Iterator<Item = SlotId> + use<> {
        core::mem::take(&mut self.0).into_keys()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Hash;

    fn chunk(number: usize) -> Pinned {
        Pinned { hash: Hash([number as u8; 32]), pin: Default::default() }
    }

    #[test]
    fn a_slot_is_left_out_only_if_every_chunk_has_its_receipts() {
        let mut written = Written::default();
        for (slot, stored, confirmed) in [(0, 2, 2), (1, 2, 1), (2, 40, 39), (3, 0, 1)] {
            (0..stored).for_each(|it| written.on_stored(SlotId(slot), chunk(it)));
            (0..confirmed).for_each(|it| written.on_receipts(SlotId(slot), chunk(it)));
        }
        assert!(written.take().eq([SlotId(1), SlotId(2)]));
    }
}
