//! The fault switch: the faults that a test run asks the live adapters to make.

mod shaper;

pub(crate) use shaper::{Fate, Path, Shaper};

use anyhow::{Context, Result};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, SmolStr};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path};

const FORMAT: u8 = 2;

/// Every fault in force. All peers and clients of a run are given the same value, and each makes
/// its own part. Network faults are made by the receiver, so hosts need no common clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults {
    /// The sites' names.
    pub sites: Vec<SmolStr>,
    /// The round trip between each two of `sites`. What is missing is zero.
    pub round_trip_us: Vec<Vec<u32>>,
    /// The partitions.
    pub cuts: Vec<Cut>,
    /// Faults of single peers, by advertised address.
    pub peers: BTreeMap<SocketAddr, PeerFaults>,
}

/// A group that is cut from the rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The peers in the group, by advertised address.
    pub peers: BTreeSet<SocketAddr>,
    /// The sites whose clients are in the group.
    pub client_sites: BTreeSet<SmolStr>,
    /// Only what the group sends is lost.
    pub one_way: bool,
    /// The group is cut from the peers and clients of this one alone, and not from all the rest.
    pub from: Option<Box<Cut>>,
}

/// What is wrong with one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerFaults {
    /// How many packets in a million its links lose.
    pub loss_ppm: u32,
    /// How much longer each disk operation takes.
    pub disk_delay: Duration,
    /// Appends find no space.
    pub disk_full: bool,
    /// How many of its syncs in a million fail.
    pub failing_sync_ppm: u32,
    /// Added to its wall clock.
    pub clock_offset_ms: i64,
    /// It drops what it has not synced, and hangs with its sockets open until it is killed.
    pub powered_off: bool,
}

impl Faults {
    /// Atomically replaces the file that peers read at their start and on SIGUSR1.
    pub fn save(&self, path: impl AsRef<path::Path>) -> Result<()> {
        let (path, bytes) = (path.as_ref(), postcard::to_allocvec(&(FORMAT, self))?);
        let draft = path.with_added_extension("new");
        fs::write(&draft, bytes)
            .and_then(|()| fs::rename(&draft, path))
            .with_context(|| format!("can't write {}", path.display()))
    }

    /// Reads the file.
    pub fn load(path: impl AsRef<path::Path>) -> Result<Faults> {
        let path = path.as_ref();
        let read = || match fs::read(path)?.split_first() {
            Some((&FORMAT, rest)) => Ok(postcard::from_bytes(rest)?),
            _ => Err(anyhow::anyhow!("it is not a fault file of format {FORMAT}")),
        };
        read().with_context(|| format!("can't read faults from {}", path.display()))
    }

    /// The faults of the peer that advertises `address`.
    pub fn of(&self, address: SocketAddr) -> PeerFaults {
        self.peers.get(&address).copied().unwrap_or_default()
    }
}
