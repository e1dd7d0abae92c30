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

    /// What its writer must be told, if `Stored` is no longer true.
    pub fn check_stored(&self, store: &LocalStore) -> Result<(), Response> {
        store.view.check_not_deleted(&self.hash, self.pin).map_err(Response::Refused)?;
        store.holds(&self.hash).then_some(()).ok_or(Response::Deposed)
    }
}
