//! What one write of a chunk leaves in the local store.

use super::LocalStore;
use selvedge_types::{Hash, PinId, SlotId};
use serde::{Deserialize, Serialize};

/// A chunk under one pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pinned {
    pub(crate) hash: Hash,
    pub(crate) pin: PinId,
}

impl Pinned {
    pub(crate) fn slot(&self, store: &LocalStore) -> SlotId {
        self.hash.slot(store.view.slot_count())
    }

    pub(crate) fn is_kept(&self, store: &LocalStore) -> bool {
        store.chunks.keeps(&self.hash, self.pin)
    }
}
