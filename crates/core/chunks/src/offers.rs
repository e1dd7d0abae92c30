//! Both ends of a handover: the peer that has left a slot, and the members that take its chunks.

use crate::shared::{Shared, Ticket};
use crate::{Chunks, Notice};
use alloc::vec::Vec;
use selvedge_types::{Cx, Hash, PeerId, Pins, SlotId};

impl Chunks {
    /// The peer is no member of the slot any more. Its chunks stay until they are handed over.
    pub fn leave_slot(&mut self, slot: SlotId) {
        self.reconciler.drop_slot(&mut self.shared, slot);
        self.shared.intact.remove(&slot);
        self.shared.awaited.remove(&slot);
        self.shared.givers.remove(&slot);
    }

    /// Says `Leftover` if a write has landed in a slot that the peer has left.
    pub fn on_late_write(&mut self, slot: SlotId) {
        if self.shared.has_left(slot) {
            self.shared.notices.push_back(Notice::Leftover(slot));
        }
    }

    /// Records the `names` that `giver` offers, and fetches their bodies from it. What the disk
    /// refuses is offered again.
    pub fn take_offer(
        &mut self,
        cx: &mut Cx,
        slot: SlotId,
        giver: PeerId,
        mut names: Vec<(Hash, Pins)>,
    ) {
        names.retain(|(name, pins)| self.shared.store.covers(name, pins) != Ok(true));
        self.add_giver(cx, slot, giver);
        if !names.is_empty() {
            let _refused = self.shared.store.want(cx, names, Ticket::Offered(slot, giver));
        }
    }

    pub(crate) fn add_giver(&mut self, cx: &Cx, slot: SlotId, giver: PeerId) {
        if !self.is_filled(slot) && !self.shared.has_left(slot) {
            self.shared.givers.entry(slot).or_default().insert(giver);
            self.fetcher.wake(cx.now, &self.shared);
        }
    }
}

impl Shared {
    /// The peers that have offered a body which the slot wants, and are up. A disk that fails to
    /// write may still read.
    pub fn givers(&self, slot: SlotId) -> impl Iterator<Item = PeerId> {
        let is_up = |&peer: &PeerId| self.seat.as_ref().is_some_and(|(view, _)| view.is_up(peer));
        self.givers.get(&slot).into_iter().flatten().copied().filter(is_up)
    }
}
