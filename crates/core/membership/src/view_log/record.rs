//! The format of the journal of views.

use super::lineage::{Lineage, OldLineage};
use crate::paxos::Acceptor;
use crate::wire::encode;
use alloc::{format, string::String, vec, vec::Vec};
use core::ops::Range;
use selvedge_store::Journal;
use selvedge_types::{Bytes, FabricId, History, Incarnation, SmolStr, ViewVersion};
use selvedge_view::{Clocks, OldAddress, Replaced, View};
use serde::{Deserialize, Serialize};

pub(super) const PREFIX: &str = "views";

/// Starts every [`Record`]. A change follows the record that announces it, and a snapshot stands
/// alone. Both are stored as they are, so that their bytes are shared and not copied.
const MAGIC: &[u8] = b"member";
const FORMAT: u8 = 1;

/// The secret that an orderly stop leaves on disk, and whose hash it leaves in the view.
pub(crate) type Token = [u8; 32];

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Owner {
        fabric: FabricId,
        name: SmolStr,
    },
    Started(Incarnation),
    /// The change that makes the next view follows.
    Changed,
    /// The value that was accepted follows, if there is one.
    Voted(ViewVersion, Acceptor),
    Closed(Incarnation, Token),
    Clocks(Clocks),
    OldLineage(OldLineage),
    /// Only the release with rules 5 wrote it, and nothing reads it.
    Partings(Vec<OldAddress>, Vec<(Range<ViewVersion>, u64)>),
    Lineage(Lineage),
    /// The journal has lost the record of this start, which was the last to serve from the folder.
    Served(Incarnation),
    /// The folder's part of what each take-over that it took part in has left, and the dates of the others.
    Replaced(Vec<Replaced>),
}

impl Record {
    pub fn encode(&self) -> Bytes {
        encode(MAGIC, &(FORMAT, self))
    }

    /// `None` for a change or a snapshot.
    pub fn decode(bytes: &[u8]) -> Result<Option<Record>, String> {
        match bytes.strip_prefix(MAGIC) {
            Some([FORMAT, record @ ..]) => postcard::from_bytes(record)
                .map(|record| match record {
                    Record::OldLineage(old) => Some(Record::Lineage(old.into())),
                    record => Some(record),
                })
                .map_err(|error| format!("the data folder has an unreadable record: {error}")),
            Some(_) => Err("the data folder was written by a later release".into()),
            None => Ok(None),
        }
    }
}

/// A founder's files once it has taken `view` from the order that founds `history`, for a caller that
/// gives that order to disks which it makes itself.
pub fn founding_files(view: &View, history: History, name: &str) -> Vec<(SmolStr, Vec<Bytes>)> {
    let owner = Record::Owner { fabric: view.fabric(), name: name.into() };
    let disk = view.find(name).and_then(|peer| view.member(peer)?.first_disk);
    let (start, mut lineage) =
        (Record::Started(disk.unwrap_or(Incarnation(0))), Lineage::default());
    lineage.history = history;
    let records =
        [Some(owner.encode()), Some(start.encode()), lineage.record(), Some(view.snapshot())];
    vec![Journal::file_of(PREFIX, &Vec::from_iter(records.into_iter().flatten()))]
}
