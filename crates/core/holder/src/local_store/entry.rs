//! The records of the role journal.

use super::log::{Pair, Rewind};
use super::partial::Page;
use super::record::{Pos, Record};
use alloc::{borrow::Cow, format, string::String, vec::Vec};
use selvedge_store::Extent;
use selvedge_types::{Bytes, Fence, Generation, Incarnation, RoleId, SlotId, ViewVersion};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The first byte of every record.
const FORMAT: u8 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The replica refuses lower generations from now on.
    Seal { role: RoleId, generation: Generation },
    /// Changes a log that ends at `from`. After a checkpoint has removed the start of the journal,
    /// those that precede the role's snapshot fit nothing and are skipped.
    Patch { role: RoleId, from: Pos, rewind: Option<Rewind>, records: Cow<'a, [Record]> },
    /// Part of a role's whole state. It replaces the log once the last page has been read.
    Page { role: RoleId, pos: Pos, first: bool, last: bool, pairs: Cow<'a, [Pair]> },
    /// The slot refuses chunks from lower generations of this role.
    Fence { slot: SlotId, fence: Fence },
    /// Everything about the slot is forgotten.
    Dropped(SlotId),
    /// The disk had everything that the slot acknowledged before `epoch`, if `chunks` is intact.
    CaughtUp { slot: SlotId, epoch: ViewVersion, chunks: Extent },
    /// Replaces every `CaughtUp`. With `blank`, a slot that has none is known to have lost data.
    /// The record's tail has the slots that lost segments and have no later `CaughtUp`, if any did,
    /// and then what `Bereft` has said.
    Marks { blank: bool, caught_up_in: Vec<(SlotId, ViewVersion)>, chunks: Extent },
    /// Ends the orderly stop of the process `by`, with the slots that were trusted and complete.
    /// The record's tail has those of them whose chunks were still in doubt, if there were any.
    Closed { by: Incarnation, trusted: Vec<SlotId> },
    /// The segments that held anything at an orderly stop. The record's tail has every segment's end.
    Segments(Vec<u32>),
    /// Part of a checkpoint's copy of a role, which may change between one part and the next.
    Copy { role: RoleId, page: Page },
    /// It holds if `chunks` is intact, and until the next `Marks`.
    Takedowns { heeded: Heeded, chunks: Extent },
    /// The peer has taken the place of a holder that had lost segments, and counts as that one.
    /// The record's tail says whose they were.
    Bereft(SlotId),
    /// The slot refuses chunks from lower generations of any role. It replaces the fences up to it.
    Floor { slot: SlotId, generation: Generation },
}

/// How many of the fabric's first takedowns the segments are known to heed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heeded {
    /// Those that are in the peer's slots have their records.
    pub recorded: u64,
    /// No segment has their bytes.
    pub erased: u64,
}

impl Entry<'_> {
    /// The role whose replica it changes.
    pub fn role(&self) -> Option<&RoleId> {
        match self {
            Entry::Seal { role, .. }
            | Entry::Patch { role, .. }
            | Entry::Page { role, .. }
            | Entry::Copy { role, .. } => Some(role),
            _ => None,
        }
    }

    pub fn encode(&self) -> Bytes {
        self.encode_with(())
    }

    /// The same with a `tail`, which older releases ignore.
    pub fn encode_with(&self, tail: impl Serialize) -> Bytes {
        let bytes = postcard::to_extend(&(FORMAT, self, tail), Vec::with_capacity(256));
        bytes.expect("entries have only encodable fields").into()
    }

    /// A record's tail, if its writer gave it one.
    pub fn tail<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
        postcard::from_bytes(bytes).ok().map(|(_, _, tail): (u8, Entry, T)| tail)
    }

    /// The journal has verified the record's checksum, so a failure means another release.
    pub fn decode(bytes: &[u8]) -> Result<Entry<'static>, String> {
        match bytes.split_first() {
            Some((&FORMAT, rest)) => postcard::from_bytes(rest)
                .map_err(|error| format!("a record of the role journal can't be read: {error}")),
            other => Err(format!(
                "the role journal has format {}, and this build reads {FORMAT}",
                other.map_or(0, |(version, _)| *version)
            )),
        }
    }
}
