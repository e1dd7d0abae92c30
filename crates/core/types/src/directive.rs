//! An operator's orders that no view can carry, since the fabric has none to give or must not write.

use crate::dating::Stamp;
use crate::net::SocketAddr;
use crate::{Bytes, Hash, History, Incarnation, SlotId, SmolStr};
use alloc::{string::String, vec::Vec};
use serde::{Deserialize, Serialize};

/// An order for one process. It is repeated until its report says how it has ended, and nothing of
/// it is begun once that process's clock has passed `until`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Directive {
    /// Begins a history with the peers that run. Its report is a [`TakingOver`].
    TakeOver(TakeOver),
    /// Halts for the backup `id`, and goes on at `until` unless that has been recorded. This and the
    /// next two report a [`Halted`], or why the peer is not.
    Halt { id: u64, until: Stamp },
    /// All peers have halted, so the folder is to record the backup.
    Record(u64),
    /// Ends the halt. It reports what it has ended.
    Resume(u64),
    /// Asks whether it waits for the fabric to be founded. This and the next report a [`Meeting`].
    Meet,
    /// Gives the first view of the founding that has drawn `id`. Only a disk that it names takes it,
    /// so it needs no deadline.
    Found { id: u64, view: Bytes },
}

impl Directive {
    /// The most that a first view may take. That of 4,000 peers takes 1.2 MB.
    pub const MAX_VIEW_BYTES: usize = crate::MAX_CHUNK_BYTES;

    /// The size of the view that it carries, if any.
    pub fn view_bytes(&self) -> usize {
        if let Directive::Found { view, .. } = self { view.len() } else { 0 }
    }
}

/// A process that has neither a view nor data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    /// Its peer.
    pub name: SmolStr,
    /// Its start, which is on its disk, and so stands for that.
    pub disk: Incarnation,
    /// Where others reach it.
    pub address: SocketAddr,
    /// What stands for its machine alone, if anything does.
    pub anchor: Option<SmolStr>,
}

/// What the order to found a fabric finds at one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Meeting {
    /// The process has yet to read or write its disk.
    Starting,
    /// It waits for a view, as do these others, which have lately greeted it.
    Waiting(Founder, Vec<Founder>),
    /// Its folder belongs to a history. That `serves` if it has a majority, and every slot a quorum.
    #[allow(missing_docs)]
    Bound { name: SmolStr, history: History, serves: bool },
}

/// The order to take a fabric over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakeOver {
    /// Drawn by the caller, and the same in all its attempts.
    pub id: u64,
    /// When its caller gives it up.
    pub until: Stamp,
    /// Whether it may leave out peers that could have the only copies of acknowledged writes.
    pub accepts_loss: bool,
    /// Where else peers may run.
    pub addresses: Vec<SocketAddr>,
}

/// How far a take-over has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TakingOver {
    /// The peers are being found and told.
    UnderWay,
    /// It has ended for this cause, and has given no peer a vote.
    Refused(String),
    /// Those that run may vote where they are.
    Begun {
        /// The members that it has left out.
        absent: Vec<SmolStr>,
    },
}

/// A peer's halt for a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halted {
    /// The backup's id.
    pub id: u64,
    /// Whether its folder has recorded that.
    pub is_recorded: bool,
    /// Stands for the processes that its view lists as up.
    pub processes: Hash,
    /// What its folder had yet to get.
    pub lacks: Lacks,
}

/// The slots for which a folder can't stand in, since it may lack some of their data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lacks {
    /// None.
    #[default]
    Nothing,
    /// These, in order.
    Slots(Vec<SlotId>),
    /// Too many to list, or any.
    Many,
    /// The folder has yet to be read.
    Unknown,
}

impl Lacks {
    const MOST_LISTED: usize = 1024;

    /// Those that come in order.
    pub fn of(slots: impl Iterator<Item = SlotId>) -> Lacks {
        match Vec::from_iter(slots.take(Lacks::MOST_LISTED + 1)) {
            slots if slots.is_empty() => Lacks::Nothing,
            slots if slots.len() > Lacks::MOST_LISTED => Lacks::Many,
            slots => Lacks::Slots(slots),
        }
    }

    /// Whether `slot` may be one of them.
    pub fn covers(&self, slot: SlotId) -> bool {
        match self {
            Lacks::Nothing => false,
            Lacks::Slots(slots) => slots.binary_search(&slot).is_ok(),
            Lacks::Many | Lacks::Unknown => true,
        }
    }
}
