//! The messages of joining and agreeing.

use crate::Sighting;
use crate::paxos::{Ballot, Phase, Votes};
use crate::requests::DatedRequest;
use alloc::{boxed::Box, string::String, vec::Vec};
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Founder, Lacks};
use selvedge_types::net::{Endpoint, Lane, Message, Protocol, SocketAddr};
use selvedge_types::{Bytes, Cx, Duration, FabricId, Incarnation, PeerId, ViewVersion};
use selvedge_types::{History, SmolStr};
use serde::{Deserialize, Serialize};

/// Names one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    /// The version being decided.
    pub version: ViewVersion,
    /// The ballot.
    pub ballot: Ballot,
    /// The phase.
    pub phase: Phase,
}

/// Which step down the tree a message is taking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    /// From the proposer to one member.
    Direct,
    /// From the proposer to a delegate, for the members of its group that are up.
    ToUp,
    /// From the proposer to a delegate, for all of its group.
    ToAll,
    /// From a delegate to a member.
    Delegated,
}

/// What peers say to each other about views.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum MembershipMessage {
    /// Asks whether a peer that has a view is there.
    Hello,
    /// The peer `by` is. A newcomer should fetch its first view from `source`, to spare the seed.
    Welcome { fabric: FabricId, source: SocketAddr, by: SmolStr },
    /// What the next view should do. With `help`, the receiver is to propose it itself. The
    /// frame's body has the [`selvedge_types::ages`] of restarts, and then a
    /// [`selvedge_types::dating::Dating`] for each order.
    Submit { id: u64, help: bool, requests: Vec<DatedRequest> },
    /// The receiver of a submission will propose it or pass it on. If the view has long had no
    /// quorum, `missing` names some of the members whose votes it waits for. The body is a `Receipt`.
    Taken { id: u64, missing: Vec<PeerId> },
    /// A call to vote. The frame's body is the value, if there is one.
    Call { topic: Topic, hop: Hop },
    /// A member's answer, for its delegate. The body has the age of a doubted or blank process.
    Vote { topic: Topic, votes: Votes },
    /// Answers, for the proposer, with such ages.
    Tally { topic: Topic, votes: Votes },
    /// The frame's body is the change that makes this version.
    Decided { version: ViewVersion, hop: Hop },
    /// A delegate has passed a decision on, or an overloaded member has only now come to it.
    Spread { version: ViewVersion },
    /// Says nothing but the version in its envelope, to a peer that is behind. In answer to
    /// `Deferring`, its body has the version and ballot, which the sender still presses.
    Nudge,
    /// Asks which process is at this address.
    DuplicateCheck,
    /// This one is.
    Present(Incarnation),
    /// The process will never be admitted, for this reason.
    Rejected { incarnation: Incarnation, cause: String },
    /// From a peer that its view has just removed: is that view on the receiver's disk?
    ConfirmRemoval,
    /// It is.
    RemovalAck,
    /// The sender has left the proposing to the receiver, which need not wait for this ballot.
    Ceded { version: ViewVersion, ballot: Ballot },
    /// The sender is waiting for this ballot. If the receiver does not press it, it cedes it.
    Deferring { version: ViewVersion, ballot: Ballot },
    /// Where members are that the view lists elsewhere. Unless it is a reply, it asks for one.
    Addresses { sightings: Vec<Sighting>, is_reply: bool },
    /// From a start that has long failed to read its votes: can the fabric do without them?
    AskToForget,
    /// Whether it can.
    MayForget(bool),
    /// From a peer that is about to be removed, to the proposer: a client still needs it.
    StillServing,
    /// The sender's history has a majority, so a receiver of an earlier one should exit.
    Outlived,
    /// From a voter that has heard a call: its disk may take so long for each vote on this version.
    Slow { version: ViewVersion, vote_time: Duration },
    /// From a start that has no vote: does the fabric run without it? It names its member if it is
    /// known to be elsewhere than listed.
    AskForMajority(Option<PeerId>),
    /// The sender has reached one since it was asked.
    HasMajority,
    /// Goes with a greeting, for the order that founds the fabric.
    Waiting(Founder),
    /// The receiver's views are no part of the sender's past, which may have several peers for good.
    Forked { has_grown: bool },
    /// From a proposer that has an empty start to admit: which peers' folders may the receiver need?
    AskWhomItAwaits,
    /// The holders of the slots that this process can't answer for.
    Awaits { process: Incarnation, peers: Vec<PeerId> },
    /// Between the peers of a take-over. It is read whatever the sender's history.
    TakeOver(TakeOverMessage),
    /// From a start whose view lists it under this DNS name: where does that lead?
    AskForName(SmolStr),
    /// To these addresses, on the machine of the peer `by`.
    NameLeads { name: SmolStr, found: Vec<SocketAddr>, by: SmolStr },
}

/// The steps of a take-over. Each is answered with the receiver's [`Standing`], and none is taken once
/// the receiver's clock has passed `until`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TakeOverMessage {
    /// Asks for no more than that.
    Ask,
    /// The answer.
    Standing(Box<Standing>),
    /// If the receiver's history is still the one that it `was`, it is to store that of this order.
    Enlist { was: History, order: u64, until: Stamp },
    /// All but the `absent` have stored it, and are at these addresses. The receiver may vote.
    Warrant { order: u64, absent: Vec<PeerId>, sightings: Vec<Sighting>, until: Stamp },
    /// To an address that the take-over `by` has left so long ago. One that has turned out to be a
    /// rehearsal gives no age. This and the next five get no standing.
    Replaced { by: History, age: Option<Duration> },
    /// A peer of the replaced history has not stopped for that. It says whether its fabric goes on.
    Runs { by: History, goes_on: bool },
    /// From a fellow that is so greeted: did the receiver have a majority after the take-over?
    AskWhetherItRan { by: History, age: Duration },
    /// It did.
    Ran { by: History },
    /// From a fellow whose folder took no part in that take-over: how long ago was it?
    AskAge { by: History },
    /// So long, by the sender's own clock.
    Age { by: History, age: Duration },
    /// The receiver has named this contact, which has not answered. It may be behind NAT.
    Fetch(SocketAddr),
    /// Passes that on. The receiver is to give its standing to this address, and so opens a link there.
    Report(SocketAddr),
}

/// What a take-over must know of a process, besides the view and the history in its envelope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub(crate) name: SmolStr,
    pub(crate) stamp: Stamp,
    pub(crate) has_majority: bool,
    /// Whether it has no vote.
    pub(crate) is_stuck: bool,
    /// Whether its folder is empty, damaged or old.
    pub(crate) is_blank: bool,
    pub(crate) lacks: Lacks,
    pub(crate) is_warranted: bool,
    pub(crate) has_stored_history: bool,
    /// Where other peers may be.
    pub(crate) contacts: Vec<SocketAddr>,
}

/// The body of [`MembershipMessage::Taken`].
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// Whether views wait although a majority votes.
    pub is_majority_stuck: bool,
    /// Set if a declared loss was left out for want of a date, with the submission's `help`.
    pub redate: Option<(Stamp, bool)>,
}

impl Message for MembershipMessage {
    const PROTOCOL: Protocol = Protocol::Membership;
}

impl MembershipMessage {
    /// The peer that it names as its sender, whose process may be yet to be admitted.
    pub(crate) fn author(&self) -> Option<&SmolStr> {
        match self {
            Self::Welcome { by, .. } | Self::NameLeads { by, .. } => Some(by),
            _ => None,
        }
    }

    pub(crate) fn send(&self, cx: &mut Cx, to: SocketAddr) {
        self.send_with(cx, to, &Bytes::new());
    }

    pub(crate) fn send_with(&self, cx: &mut Cx, to: SocketAddr, body: &Bytes) {
        cx.send_with(Endpoint::Peer(to), Lane::Control, self, body.clone());
    }
}

/// Encodes a change or a record.
pub(crate) fn encode(prefix: &[u8], value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, prefix.to_vec()).expect("every field can be encoded").into()
}
