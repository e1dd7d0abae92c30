//! What an order to declare a peer lost bears on, and whether a view has carried one out.

use super::View;
use crate::Loss;
use alloc::collections::BTreeSet;
use selvedge_types::{PeerId, SlotConfig, SlotId};

impl View {
    /// The slots that list the peer of this name as a member or as missing.
    fn slots_naming(&self, name: &str) -> impl Iterator<Item = SlotConfig> {
        self.find(name).into_iter().flat_map(move |peer| {
            let slots = self.slots_of(peer).chain(self.unusual_slots()).map(|slot| self.slot(slot));
            slots.filter(move |slot| slot.has_member(peer) || slot.missing.contains(&peer))
        })
    }

    /// The peers whose disks an order to declare `name` lost takes as they are.
    pub fn covered_by_loss(&self, name: &str) -> BTreeSet<PeerId> {
        let mut peers = BTreeSet::from_iter(self.find(name));
        for slot in self.slots_naming(name) {
            peers.extend(slot.members().chain(slot.missing.iter().copied()));
        }
        peers
    }

    /// Whether a missing holder of `slot` has the disk that it had when it was replaced. If not,
    /// only an order ends the wait for it.
    pub fn kept_data(&self, slot: SlotId, peer: PeerId) -> bool {
        self.row(slot).is_some_and(|row| crate::planner::kept_data(self, row, peer))
    }

    /// Whether a blank copy of `slot` on `peer` may stand for a folder that no order has given up. A
    /// refill's stand-in had nothing of the slot to lose before then.
    pub fn may_hide_folder(&self, slot: SlotId, peer: PeerId) -> bool {
        self.row(slot).zip(self.member(peer)).is_some_and(|(row, member)| {
            let is_stand_in = row.holders().first() != Some(&peer)
                && row.rare().is_some_and(|rare| rare.refilled > member.wiped);
            member.has_unnamed_wipe() && !is_stand_in
        })
    }

    /// The losses that this very view has declared. A view that came from a snapshot shows none.
    pub fn losses(&self) -> &[Loss] {
        self.delta.as_ref().map_or(&[], |delta| &delta.losses)
    }
}
