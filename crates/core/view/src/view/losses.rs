//! What an order to declare a peer lost bears on, and whether a view has carried one out.

use super::View;
use alloc::collections::BTreeSet;
use selvedge_types::operation::Order;
use selvedge_types::{PeerId, SlotConfig, ViewVersion};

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

    /// Whether `order` declares a loss, and a view after `seen` has done so. An earlier order for that
    /// peer does not stand in for it.
    pub fn has_loss_since(&self, order: &Order, seen: ViewVersion) -> bool {
        let Order::DeclareLost(name) = order else { return false };
        self.version() > seen
            && self.find(name).and_then(|peer| self.member(peer)).is_some_and(|it| it.lost)
            && self.slots_naming(name).all(|slot| slot.floor > seen)
    }
}
