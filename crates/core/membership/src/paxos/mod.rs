//! One Paxos decision, with no network, disk or clock.
//!
//! Each view version is decided by the roster of the view before it. The machines here are small
//! enough to model-check, and the rest of the crate only carries their messages.

mod acceptor;
mod proposer;
mod quorum;
mod starts;
mod votes;

pub use acceptor::Acceptor;
pub use proposer::{Progress, Proposer};
pub use quorum::Quorum;
pub(crate) use starts::Starts;
pub use votes::{PeerSet, Votes};

use selvedge_types::{Bytes, Incarnation};
use serde::{Deserialize, Serialize};

/// Orders the attempts to decide one version.
///
/// A ballot belongs to one start of one process, so a proposer needs no disk to keep from using
/// it twice, and a disk that comes back old can't make it do so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Round 0 belongs to the incarnation that the previous view names, and needs no promises.
    pub round: u32,
    /// Whose ballot it is.
    pub owner: Incarnation,
}

/// An encoded change, offered in a ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The ballot.
    pub ballot: Ballot,
    /// The change, which acceptors don't read.
    pub value: Bytes,
}

/// The two halves of a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// Acceptors promise to refuse lower ballots, and say what they have accepted.
    Prepare,
    /// Acceptors accept a value.
    Accept,
}

/// What a proposer asks of every acceptor.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// The ballot.
    pub ballot: Ballot,
    /// The phase.
    pub phase: Phase,
    /// The value to accept. Empty while preparing.
    pub value: Bytes,
}
