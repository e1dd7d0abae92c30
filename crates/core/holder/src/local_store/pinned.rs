//! What one write of a chunk leaves in the local store.

use super::LocalStore;
use selvedge_types::request::Response;
use selvedge_types::{Hash, PinId, SlotId};
use serde::{Deserialize, Serialize};

/// A chunk under one pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pinned {
    /// The chunk.
    pub hash: Hash,
    /// The pin.
    pub pin: PinId,
}

impl Pinned {
    /// The chunk's slot.
    pub fn slot(&self, store: &LocalStore) -> SlotId {
        self.hash.slot(store.view.slot_count())
    }

    /// Whether the store keeps the chunk under this pin.
    pub fn is_kept(&self, store: &LocalStore) -> bool {
        store.chunks.keeps(&self.hash, self.pin)
    }

    /// What its writer must be told, if `Stored` is no longer true. A chunk that was lost waits for
    /// a view to end that, or an order to accept the old loss would cover the new copies too.
    pub fn check_stored(&self, store: &LocalStore) -> Result<(), Response> {
        store.view.check_not_deleted(&self.hash, self.pin).map_err(Response::Refused)?;
        let is_lost = store.me().is_some_and(|me| store.view.counts_as_lost(me, &self.hash));
        (store.holds(&self.hash) && !is_lost).then_some(()).ok_or(Response::Deposed)
    }
}
