//! The seam at which a simulator shares views between its peers.

use crate::{ApplyError, Change, DecodeError, View};
use alloc::sync::Arc;
use selvedge_types::Bytes;

/// Makes views. A simulator shares the results between its peers.
pub trait Views: Send + Sync {
    /// As [`View::apply`].
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError>;
    /// As [`View::decode`].
    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError>;
    /// Reads an encoded [`Change`].
    fn change(&self, encoded: Bytes) -> Option<Arc<Change>> {
        postcard::from_bytes(&encoded).ok()
    }
}

/// Computes every view itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unshared;

impl Views for Unshared {
    fn apply(&self, base: &Arc<View>, change: &Change) -> Result<Arc<View>, ApplyError> {
        base.apply(change).map(Arc::new)
    }

    fn decode(&self, snapshot: Bytes) -> Result<Arc<View>, DecodeError> {
        View::decode(snapshot).map(Arc::new)
    }
}
