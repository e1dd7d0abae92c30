//! A replica's side of seals and role logs.
//!
//! The owner pushes new records, and nothing else. A replica that finds a gap, a new owner that
//! lacks the newest log and a holder that is levelling all close the difference with a pull.

mod export;
mod lag;
mod pull;
mod replica;

use crate::shelf::{Outline, Pair, Pos, Record};
use alloc::vec::Vec;
pub use export::Exports;
pub use lag::Lag;
pub use pull::Pulls;
pub use replica::{on_append, on_handover, report, witness};
use selvedge_types::net::{Endpoint, Message, Protocol};
use selvedge_types::operation::RoleError;
use selvedge_types::{Bytes, Generation, OpId, RoleId, ViewVersion};
use serde::{Deserialize, Serialize};

/// The longest burst of answers to one pull.
const MOST_PAGES: u8 = 8;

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
    Handover(Handover),
    /// What a trusted replica has on disk.
    State { seal: Generation, last: Pos },
    /// The replica runs, but can't vouch for anything yet.
    NotReady,
    /// Asks for whatever is newer than the outlined log, or for more of the image at a place, in a
    /// burst of at most `pages` answers. All but the last of them say that `more` follow.
    Pull { have: Outline, resume: Option<(Pos, u64)>, pages: u8 },
    /// Answers a pull. No records means that the source has nothing newer.
    Patch { after: Pos, records: Vec<Record>, more: bool },
    /// Answers a pull with part of an image, starting at the pair numbered `offset`.
    Page { pos: Pos, offset: u64, last: bool, pairs: Vec<Pair>, more: bool },
}

/// A reply for a replica to pass on once it has `pos` on disk too, which makes the quorum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub pos: Pos,
    pub to: Endpoint,
    pub op: OpId,
    pub generation: Generation,
    pub result: Result<Bytes, RoleError>,
}

impl Message for ReplicationMessage {
    const PROTOCOL: Protocol = Protocol::Replication;
}
