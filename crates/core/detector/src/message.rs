//! What detectors say to each other.

use alloc::vec::Vec;
use selvedge_types::net::{Message, Protocol};
use selvedge_types::{Duration, PeerId, SiteId, ViewVersion};
use selvedge_view::{Cause, View};
use serde::{Deserialize, Serialize};

/// A challenge: a reading of the asker's clock that only the asking process can read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

/// Which roster a majority was counted in. Ids are never reused, so along the chain of views
/// these two numbers name the roster and order it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterId {
    joined: u32,
    removed: u32,
}

impl RosterId {
    pub(crate) fn of(view: &View) -> RosterId {
        let joined = view.id_limit() as u32;
        RosterId { joined, removed: joined - view.roster_len() as u32 }
    }
}

/// The detector's protocol. In an answer, `lead` is how long before the question's arrival the
/// evidence began. The asker takes it from the time of asking, so transit makes evidence older.
/// `newest` is the newest view among those who answered, which the delegate may not have yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum DetectorMessage {
    /// To a neighbour: "I am running, and have lately heard from you."
    Beat,
    /// Asks for a `Pong`. It is no sign of life, since its sender may be deaf.
    Ping(Stamp),
    /// Answers a `Ping`. With `has_voted`, the sender has voted for a view that it has not adopted.
    Pong { stamp: Stamp, has_voted: bool },
    /// Asks a delegate for a proof with a lead of at most `max_lead`.
    Prove { stamp: Stamp, max_lead: Duration },
    /// Asks any peer for such a proof, when it has one. It does no work to get one.
    Borrow { stamp: Stamp, max_lead: Duration },
    /// More than half of `roster` answered a challenge.
    Proven { stamp: Stamp, lead: Duration, roster: RosterId },
    /// Asks a delegate for a proof of which every answer is given after this question arrives.
    Confirm(Stamp),
    /// More than half of `roster` have since said that they have voted for no view after `newest`.
    Confirmed { stamp: Stamp, roster: RosterId, newest: ViewVersion },
    /// The delegate is running, but has no such proof yet.
    Unproven,
    /// Asks a delegate who in its group answers.
    Count { stamp: Stamp, max_lead: Duration },
    /// These peers answered. More may follow. Names, unlike sums, can't be counted twice.
    /// Those of them in `ahead` have voted for the view after `newest`.
    Counted {
        stamp: Stamp,
        lead: Duration,
        peers: Vec<PeerId>,
        newest: ViewVersion,
        ahead: Vec<PeerId>,
    },
    /// To an aggregator: the sender can't reach these peers.
    Suspect(Vec<Unreachable>),
    /// To an aggregator: the sender can't reach the peers that this view lists as up in the site.
    SuspectSite { site: SiteId, as_of: ViewVersion },
    /// To a helper or a bystander: the target's kernel has stopped acknowledging its monitor's
    /// probes.
    RequestProbe { target: PeerId, stamp: Stamp },
    /// What the helper found.
    ProbeReport { target: PeerId, stamp: Stamp, probe_result: ProbeResult },
    /// To an aggregator: this peer's machine acknowledges neither the sender nor its helpers.
    SuspectMachine { peer: PeerId, since: ViewVersion },
    /// To the sender's monitor: its machine is overloaded, and may drop probes.
    Swamped,
    /// Answers a `Ping` as a sign of life that counts for no majority, since the roster that the
    /// asker counts in may have been replaced.
    Uncounted(Stamp),
    /// As `Confirm`, where it does not matter what those who answer have voted for.
    Reach(Stamp),
    /// More than half of `roster` have since answered.
    Reached { stamp: Stamp, roster: RosterId },
    /// From a site monitor: asks for a `Flash` this often, until `lease` after this has arrived.
    Watch { stamp: Stamp, every: Duration, lease: Duration },
    /// A sign of life. It was due `held` after the last `Watch` arrived.
    Flash { stamp: Stamp, held: Duration },
}

/// A peer that a reporter can't reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreachable {
    /// Which one.
    pub peer: PeerId,
    /// The version since which it has been up.
    pub since: ViewVersion,
    /// The evidence.
    pub cause: Cause,
}

/// A helper's word on a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeResult {
    /// It acknowledged probes until lately, and now acknowledges none.
    Silent,
    /// It answers, or is to be spared.
    Objection,
    /// It has no working probe link to it, and will object if it answers a ping.
    Unsure,
}

impl Message for DetectorMessage {
    const PROTOCOL: Protocol = Protocol::Detector;
}
