//! What passes between the data plane's machines and the rest of the peer.

use alloc::vec::Vec;
use selvedge_types::net::Access;
use selvedge_types::operation::Operation;
use selvedge_types::{Bytes, OpId, PeerId, PinId, SlotId, Time};
use selvedge_view::MemberRequest;

/// What is known about reaching a majority of the fabric.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct QuorumCheck {
    /// Whether a majority is in reach.
    pub majority: bool,
    /// When the newest complete proof began.
    pub proven_since: Option<Time>,
}

/// A chunk to store for its writer.
pub struct Spread {
    /// The operation that stores it.
    pub op: OpId,
    /// Its bytes.
    pub chunk: Bytes,
    /// What keeps it.
    pub pin: PinId,
    /// The writer, if it is a peer.
    pub writer: Option<PeerId>,
    /// The client that it is stored for.
    pub behalf: Option<Access>,
}

/// What the data plane wants of membership and the router.
#[derive(Default)]
pub struct Upcalls {
    /// Whether a new proof of majority contact is wanted.
    pub proof: bool,
    /// Changes to the view to ask for.
    pub member_requests: Vec<MemberRequest>,
    /// Fellow holders whose silence blocks a role or a slot.
    pub unanswered: Vec<PeerId>,
    /// Slots in which a fellow holder may lack something that it needs soon.
    pub audits: Vec<SlotId>,
    /// Operations for the router to start.
    pub operations: Vec<(OpId, Operation)>,
    /// Chunks for the router to store.
    pub spreads: Vec<Spread>,
    ops: u64,
}

impl Upcalls {
    /// An id for an operation of the peer's own.
    pub fn new_op(&mut self) -> OpId {
        self.ops += 1;
        OpId::own(self.ops)
    }

    /// Has the router start `operation`, and returns its id.
    pub fn submit(&mut self, operation: Operation) -> OpId {
        let op = self.new_op();
        self.operations.push((op, operation));
        op
    }
}
