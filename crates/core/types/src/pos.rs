//! Places in a role's log.

use crate::Generation;
use serde::{Deserialize, Serialize};

/// A record's place. Logs that share a place share everything before it, and of two logs the one
/// that ends at the greater place is the newer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Pos {
    /// The activation that wrote the record.
    pub generation: Generation,
    /// Counts the role's records from 1.
    pub index: u64,
}
