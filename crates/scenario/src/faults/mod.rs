//! Faults: what a world is told to do, who decides it, and what state that leaves the peers in.

mod conditions;
mod director;
mod doubt;

pub(crate) use conditions::{Conditions, Machine, Process};
pub use director::Director;
pub(crate) use doubt::restarted_near_a_loss;

use crate::{Amount, peer_name};
use selvedge_types::operation::Order;
use selvedge_types::{Duration, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Every action of a run, with when it was ordered.
pub type Timeline = Vec<(Time, Action)>;

/// One thing for the simulator or the live runner to do. Peers are given by number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Action {
    /// Ends the process at once. Its ports refuse connections.
    Kill(usize),
    /// The peer goes silent, and loses what it had not synced.
    PowerLoss(usize),
    /// Asks for an orderly stop.
    Stop(usize),
    /// Asks the peer to leave for good.
    Leave(usize),
    Pause(usize),
    Resume(usize),
    /// The paused peer's machine sleeps until the peer resumes or ends. With `is_frozen`, none of
    /// its clocks counts that time. Otherwise its wall clock does, and perhaps no other.
    Sleep {
        peer: usize,
        is_frozen: bool,
    },
    /// Starts the peer again; if it is still stopping, once it has stopped.
    Start {
        peer: usize,
        disk: Disk,
    },
    /// Starts a new peer on an empty disk.
    Join {
        peer: usize,
        site: usize,
    },
    /// These peers' machines get new addresses, and nothing answers at the old ones.
    Readdress(Vec<usize>),
    /// Copies every peer's disk, for [`Disk::Old`]. A peer with no copy gets an empty disk.
    CopyDisks,
    Cut(Cut),
    /// Ends the cut with this id.
    Heal(u32),
    /// Replaces the impairment of the peer's machine, which outlives its process.
    Impair {
        peer: usize,
        impairment: Impairment,
    },
    /// Rots a count or a share of the peer's stored blocks.
    Corrupt {
        peer: usize,
        amount: Amount,
    },
    /// Deletes this many in a million of the peer's files, and at least one.
    LoseFiles {
        peer: usize,
        ppm: u32,
    },
    /// Gives the operator's order that declares the peer lost.
    DeclareLost(usize),
    /// Gives the order to drain the peer.
    Drain(usize),
    /// Takes that order back.
    Undrain(usize),
    /// Gives the order to remove the peer, which is dead and stays so.
    Remove(usize),
    /// Gives the order to revoke the running peer.
    Revoke(usize),
    /// Gives the order that puts each of these sites in its region.
    NameRegions(Vec<(usize, usize)>),
    /// Notes that the peer's damaged disk has everything again. There is nothing to do.
    Repaired(usize),
    /// Notes that the peer's small disk has run short of room. There is nothing to do.
    Cramped(usize),
}

impl Action {
    /// Whether it does anything to the fabric.
    pub fn is_fault(&self) -> bool {
        !matches!(self, Action::CopyDisks | Action::Repaired(_) | Action::Cramped(_))
    }

    /// The operator's order that it is, if it is one.
    pub fn order(&self) -> Option<Order> {
        Some(match *self {
            Action::DeclareLost(peer) => Order::DeclareLost(peer_name(peer)),
            Action::Drain(peer) => Order::Drain(peer_name(peer)),
            Action::Undrain(peer) => Order::Undrain(peer_name(peer)),
            Action::Remove(peer) => Order::Remove(peer_name(peer)),
            Action::NameRegions(ref sites) => Order::NameRegions(
                sites.iter().copied().map(crate::topology::site_region).collect(),
            ),
            Action::Revoke(peer) => {
                Order::Revoke { host: peer_name(peer), assurance: Default::default() }
            }
            _ => return None,
        })
    }
}

/// The disk on which a peer starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disk {
    /// As it was left.
    #[default]
    Kept,
    /// The latest copy.
    Old,
    /// Nothing on it.
    Empty,
}

/// What is wrong with a peer's machine. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impairment {
    /// Packets lost on its links, in parts per million.
    pub loss_ppm: u32,
    /// Added to each disk operation.
    pub disk_delay: Duration,
    /// Writes find no space.
    pub disk_full: bool,
    /// How many bytes its files may take.
    #[serde(default)]
    pub disk_bytes: Option<u64>,
    /// Every disk operation fails.
    #[serde(default)]
    pub disk_dead: bool,
    /// Reads that fail, in parts per million.
    #[serde(default)]
    pub failing_read_ppm: u32,
    /// Syncs that fail, in parts per million.
    pub failing_sync_ppm: u32,
    /// Added to its wall clock.
    pub clock_offset_ms: i64,
}

/// From these on, a fault can stop a peer. Under anything less, every promise is demanded.
const HEAVY_LOSS_PPM: u32 = 150_000;
const STALLING_DELAY: Duration = Duration::from_millis(1500);
const FAILING_SYNC_PPM: u32 = 100_000;
const FAILING_READ_PPM: u32 = 300_000;

/// A read is tried again, and at every holder, so it takes more to stop one.
const UNREADABLE_LOSS_PPM: u32 = 300_000;
const UNREADABLE_DISK_PPM: u32 = 600_000;
const UNREADABLE_DELAY: Duration = Duration::from_secs(2);

impl Impairment {
    /// Whether it can make the peer's work late. A wrong clock can't.
    pub fn slows(&self) -> bool {
        Impairment { clock_offset_ms: 0, ..*self } != Impairment::default()
    }

    /// Whether it can make a few disk operations outlast the time that a check allows.
    pub(crate) fn stalls(&self) -> bool {
        self.disk_delay >= STALLING_DELAY
    }

    /// Whether it can keep the peer from doing its work. A small disk can't, until it is
    /// [cramped](Action::Cramped).
    pub fn hinders(&self) -> bool {
        self.loss_ppm >= HEAVY_LOSS_PPM
            || self.stalls()
            || self.disk_dead
            || self.disk_full
            || self.failing_sync_ppm >= FAILING_SYNC_PPM
            || self.failing_read_ppm >= FAILING_READ_PPM
    }

    /// Whether it can keep the peer from serving the chunks that it has.
    pub fn stops_reads(&self) -> bool {
        self.loss_ppm >= UNREADABLE_LOSS_PPM
            || self.failing_read_ppm >= UNREADABLE_DISK_PPM
            || self.disk_delay >= UNREADABLE_DELAY
            || self.disk_dead
    }

    fn and(self, other: Impairment) -> Impairment {
        Impairment {
            loss_ppm: self.loss_ppm.max(other.loss_ppm),
            disk_delay: self.disk_delay.saturating_add(other.disk_delay),
            disk_full: self.disk_full || other.disk_full,
            disk_bytes: self.disk_bytes.into_iter().chain(other.disk_bytes).min(),
            disk_dead: self.disk_dead || other.disk_dead,
            failing_read_ppm: self.failing_read_ppm.max(other.failing_read_ppm),
            failing_sync_ppm: self.failing_sync_ppm.max(other.failing_sync_ppm),
            clock_offset_ms: self.clock_offset_ms.saturating_add(other.clock_offset_ms),
        }
    }
}

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    /// This peer.
    Peer(usize),
    /// The clients at this site.
    Clients(usize),
}

/// A cut in the network. A group has a site's clients when it has all of that site's peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Names it to [`Action::Heal`].
    pub id: u32,
    /// Who is cut off.
    pub group: BTreeSet<Place>,
    /// From whom, if not from all the rest.
    pub from: Option<BTreeSet<Place>>,
    /// Only what the group sends is lost.
    pub one_way: bool,
}

impl Cut {
    /// Whether what `sender` sends to `receiver` is lost.
    pub fn blocks(&self, sender: Place, receiver: Place) -> bool {
        let leaves = |inside: Place, outside: Place| {
            self.group.contains(&inside)
                && !self.group.contains(&outside)
                && self.from.as_ref().is_none_or(|from| from.contains(&outside))
        };
        leaves(sender, receiver) || (!self.one_way && leaves(receiver, sender))
    }
}
