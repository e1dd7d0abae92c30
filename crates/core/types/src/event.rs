//! What the core tells logs, traces and checkers.

use crate::{Fence, Generation, Hash, OpId, Pos, RoleId, SlotId, ViewVersion};
use alloc::string::String;
use serde::Serialize;

/// How much a note matters to an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Severity {
    /// Normal operation.
    Info,
    /// Something is wrong, and the peer carries on.
    Warning,
}

/// Something that happened. An adapter must act only on `TokenRefused`, `Stopped` and `Fatal`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[allow(missing_docs)]
pub enum Event {
    /// The peer now holds this view.
    ViewAdopted { version: ViewVersion, digest: Hash },
    /// The first record of this generation committed, so the peer acts as the role's owner.
    Activated { role: RoleId, generation: Generation },
    /// The peer no longer acts as the role's owner.
    Deactivated { role: RoleId, generation: Generation },
    /// This holder of `slot` sent its acknowledgement of a chunk written under `fence`. Only with
    /// marks on.
    FencedPut { slot: SlotId, epoch: ViewVersion, hash: Hash, fence: Fence },
    /// This peer has deleted its leftover of a chunk, on receipts of that epoch. Only with marks on.
    HandedOver { slot: SlotId, epoch: ViewVersion, hash: Hash },
    /// The read whose first request was `op` took its result from replicas. Only with marks on.
    Polled { op: OpId, role: RoleId, epoch: ViewVersion, record: Pos },
    /// An owner ran this method, and logged these bytes for its turn. Only with marks on.
    Ran { role: RoleId, method: crate::SmolStr, writes: crate::Bytes },
    /// The links of clients with this token are to be closed.
    TokenRefused { token: crate::token::TokenId, cause: String },
    /// A rare path was reached. Only with marks on.
    Mark(&'static str),
    /// A line for the log.
    Note(Severity, String),
    /// The orderly stop or leave is complete, and the process may exit.
    Stopped,
    /// The peer can't go on, for this reason. The process must exit.
    Fatal(String),
}
