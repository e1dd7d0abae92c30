//! A replica's side of seals and role logs.
//!
//! The owner pushes new records, and nothing else. A replica that finds a gap, a new owner that
//! lacks the newest log and a holder that is catching up all close the difference with a pull.

mod export;
mod lag;
mod pull;
mod reads;
mod replica;
mod stream;
mod window;

use crate::local_store::{Pos, Record, RoleMemory};
use alloc::vec::Vec;
pub use export::Exports;
pub use pull::Pulls;
pub use reads::{Inquiry, SlowReads, on_inquiry};
pub use replica::{
    EarlySeals, OwnerClaim, greet_heirs, on_append, on_direct_reply, report, witness,
};
use selvedge_types::net::{Endpoint, Manner, Message, Protocol};
use selvedge_types::operation::RoleError;
use selvedge_types::{Bytes, Generation, OpId, RoleId, ViewVersion};
use serde::{Deserialize, Serialize};
use stream::{Fetch, Slice};
pub use window::{Flight, Window};

/// Both ends give a stream up after this many times `pull_timeout` without a word.
const SILENCES_TO_GIVE_UP: u32 = 20;

/// A message about one role's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicationMessage {
    /// The role.
    pub role: RoleId,
    /// The epoch of its slot at the sender.
    pub epoch: ViewVersion,
    /// What is said.
    pub step: Step,
}

/// The steps of the protocol.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Step {
    /// From a new owner. Answered with `State`.
    Seal(Generation),
    /// From the owner; without records, it asks how far the replica is. Answered with `State`.
    Append { generation: Generation, after: Pos, records: Vec<Record> },
    /// From an owner that has the log on disk up to `pos`.
    DirectReply(DirectReply),
    /// What a trusted replica has on disk, and whether it has the memory for the role to grow.
    State { seal: Generation, last: Pos, has_memory: bool },
    /// The replica runs, but can't take records yet: it is not trusted, or it is copying the log
    /// from another holder.
    NotReady,
    /// Asks for more of what is newer than the sender's log.
    Fetch(Fetch),
    /// Answers a fetch.
    Slice(Slice),
    /// A `State` with memory for the role to grow, and none for more results of its async calls.
    Crowded { seal: Generation, last: Pos },
    /// From an owner whose roles read chunks. Answered with `Room`.
    AskRoom,
    /// The memory that the replica has for the results of all roles' async calls.
    Room(RoleMemory),
    /// A `State` with memory for the role to grow, and no disk space.
    Full { seal: Generation, last: Pos },
}

/// A reply for a replica to pass on once it has `pos` on disk too, which makes the quorum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectReply {
    /// The record that must be durable first.
    pub pos: Pos,
    /// Where the caller listens.
    pub to: Endpoint,
    /// Its request.
    pub op: OpId,
    /// The owner's generation.
    pub generation: Generation,
    /// What the method returned.
    pub result: Result<Bytes, RoleError>,
}

impl Message for ReplicationMessage {
    const PROTOCOL: Protocol = Protocol::Replication;

    /// One reordered frame would abort a role's copy. But nothing follows a stream's first fetch until
    /// that is answered, and most streams end there.
    fn manner(&self) -> Manner {
        match self.step {
            Step::Seal(_) | Step::Append { .. } | Step::Fetch(Fetch { number: 0, .. }) => {
                Manner::Asks
            }
            Step::DirectReply(_)
            | Step::State { .. }
            | Step::Crowded { .. }
            | Step::Full { .. }
            | Step::NotReady
            | Step::Slice(Slice { number: 0, .. }) => Manner::Tells,
            Step::Fetch(_) | Step::Slice(_) | Step::AskRoom | Step::Room(_) => Manner::Ordered,
        }
    }
}
