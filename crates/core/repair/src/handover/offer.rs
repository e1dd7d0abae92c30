//! What a peer offers of a leftover, and what a member of the slot does about it.

use crate::anti_entropy::AntiEntropyMessage;
use alloc::vec::Vec;
use selvedge_holder::local_store::{LocalStore, Pos};
use selvedge_holder::replication::Pulls;
use selvedge_holder::upcalls::Upcalls;
use selvedge_types::disk::DiskState;
use selvedge_types::net::Lane;
use selvedge_types::{
    Cx, Fence, Generation, Hash, PeerId, PinId, Pins, RoleId, SlotId, ViewVersion,
};
use serde::{Deserialize, Serialize};

/// One thing that a peer may not delete unasked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// A body with all its live pins, or a takedown that no view lists.
    Chunk(Hash, Pins),
    /// A role's log, up to here.
    Log(RoleId, Pos),
    Fence(Fence),
    Floor(Generation),
}

/// Part of one leftover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub(super) slot: SlotId,
    pub(super) epoch: ViewVersion,
    /// Drawn at random, so that no receipt is taken for another offer's.
    pub(super) id: u64,
    pub(super) items: Vec<Item>,
}

impl Offer {
    /// The roles whose logs it offers.
    pub fn roles(&self) -> impl Iterator<Item = &RoleId> {
        self.items
            .iter()
            .filter_map(|it| if let Item::Log(role, _) = it { Some(role) } else { None })
    }

    /// The chunks that it offers.
    pub fn chunks(&self) -> impl Iterator<Item = Hash> {
        self.items
            .iter()
            .filter_map(|it| if let Item::Chunk(hash, _) = it { Some(*hash) } else { None })
    }
}

/// The answer to an [`Offer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub(super) slot: SlotId,
    pub(super) id: u64,
    /// For each item, whether the member has synced it. Empty if it can't say in that epoch.
    pub(super) has: Vec<bool>,
}

/// Says what this member has of each offer, and sets out to fetch the rest. A receipt is as good
/// as an acknowledgement: from now on, whoever catches up with this peer sees all that it names.
pub(super) fn answer(
    cx: &mut Cx,
    store: &mut LocalStore,
    (pulls, upcalls): (&mut Pulls, &mut Upcalls),
    from: PeerId,
    offers: Vec<Offer>,
) {
    let (Some(me), Some(to)) = (store.me(), store.view.endpoint(from)) else { return };
    let is_failing = matches!(store.disk_health().state, DiskState::Failing(_));
    let may_promise = from != me && !is_failing && !store.view.is_given_up(me);
    let (mut for_chunks, mut for_roles) = (Vec::new(), Vec::new());
    for Offer { slot, epoch, id, items } in offers {
        let config = store.slots.get(slot).map(|held| &held.config);
        let is_member = config.is_some_and(|it| it.epoch == epoch && it.up.contains(&me));
        let items = if may_promise && is_member { items } else { Vec::new() };
        let has_roles = items.iter().any(|item| !matches!(item, Item::Chunk(..)));
        let (slot_count, mut lacking) = (store.view.slot_count(), Vec::new());
        let take = |item| match item {
            Item::Chunk(hash, pins) if hash.slot(slot_count) == slot => {
                let has = store.chunks.store().has_synced(&hash, &pins) == Ok(true)
                    || store.view.check_not_deleted(&hash, PinId::PERMANENT).is_err()
                    || store.holds(&hash) && cx.bug("handover-ignores-pins");
                lacking.extend((!has).then_some((hash, pins)));
                has
            }
            Item::Log(role, last) if role.slot(slot_count) == slot => {
                let has = store.replicas.last_of(&role) >= last;
                if !has {
                    cx.mark("handover-takes-log");
                    pulls.queue(&role, from, last);
                }
                has
            }
            Item::Fence(fence) => {
                store.replicas.raise_fence(slot, &fence);
                true
            }
            Item::Floor(floor) => {
                store.replicas.raise_floor(slot, floor);
                true
            }
            _ => false,
        };
        let has: Vec<bool> = items.into_iter().map(take).collect();
        if !lacking.is_empty() {
            cx.mark("handover-takes-chunks");
            store.chunks.take_offer(cx, slot, from, lacking);
        }
        // The giver waits only for a quorum, so the members see to the third copy.
        upcalls.audits.extend(has.contains(&false).then_some(slot));
        if has_roles { &mut for_roles } else { &mut for_chunks }.push(Receipt { slot, id, has });
    }
    if !for_chunks.is_empty() {
        cx.send(to, Lane::Data, &AntiEntropyMessage::Receipts(for_chunks));
    }
    if !for_roles.is_empty() {
        let lsn = store.replicas.journal().last();
        store.send_after(cx, lsn, to, &AntiEntropyMessage::Receipts(for_roles));
    }
}
