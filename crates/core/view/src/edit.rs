//! The steps from one view to the next, and what peers ask the proposer for.

use crate::{Applicant, Cause, Disk, OldAddress, Outgrown, Recall, Sighting, UplinkReport};
use alloc::{boxed::Box, vec::Vec};
use selvedge_types::dating::OrderId;
use selvedge_types::net::{Card, SocketAddr};
use selvedge_types::operation::Order;
use selvedge_types::{
    Bytes, Hash, Holders, Incarnation, PeerId, SlotId, SmolStr, TrustLevel, ViewVersion,
};
use serde::{Deserialize, Serialize};

/// One step of a change. Each is checked against the view as the edits before it left it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Edit {
    /// Lists a new process as up, in place of `predecessor`. An unknown name joins the roster.
    Admit {
        applicant: Box<Applicant>,
        incarnation: Incarnation,
        predecessor: Option<Incarnation>,
        /// How far its disk can be believed. The view only records it.
        trust_level: TrustLevel,
        /// The [`crate::RULES`] of its build.
        rules: u16,
    },
    /// The listed incarnation has failed.
    Down { peer: PeerId, incarnation: Incarnation, cause: Cause },
    /// The listed incarnation was marked down, and is still running.
    Up { peer: PeerId, incarnation: Incarnation },
    /// The listed incarnation stops in order, and leaves a token with this hash.
    Stop { peer: PeerId, incarnation: Incarnation, token: Hash },
    /// The listed incarnation's disk has stalled, or works again.
    Stalled { peer: PeerId, incarnation: Incarnation, stalled: bool },
    /// A peer that came back takes its roles again, and its slots if it was out.
    Settle(PeerId),
    /// A peer has been down past the grace time.
    Out(PeerId),
    /// A peer that holds nothing leaves the roster.
    Remove(PeerId),
    /// A holder can't reach the slot's other holders, and gives up the slot's roles.
    Yield { slot: SlotId, peer: PeerId },
    /// The slot's holders may own its roles again.
    Unyield(SlotId),
    /// Begins to add, replace or remove one holder.
    StartMove { slot: SlotId, next: Holders },
    /// Ends the move that version `placed` began, once every next holder has everything.
    FinishMove { slot: SlotId, placed: ViewVersion },
    /// Gives up the slot's move.
    CancelMove(SlotId),
    /// Replaces, without a move, holders that are out and too many for a move to have a source.
    Refill { slot: SlotId, holders: Holders },
    /// An operator's order.
    Order(Order),
    /// Raises the rules version. From rules 4 on, that marks down the peers that know only older ones.
    Rules(u16),
    /// The listed incarnation's word on its disk.
    Disk { peer: PeerId, incarnation: Incarnation, disk: Disk },
    /// A peer that is up has been unable to write for too long, and is out.
    Evict(PeerId),
    /// An incomplete slot, as version `placed` left it, has everything that these missing holders had.
    Excuse { slot: SlotId, placed: ViewVersion, peers: Holders },
    /// Begins a new epoch of a slot that is not moving, which ends the writes under way.
    Renew(SlotId),
    /// The listed incarnation is now at this address.
    Readdress { peer: PeerId, incarnation: Incarnation, address: SocketAddr },
    /// Stops listing this many of the first takedowns. Rules 3 refuse it.
    ForgetTakedowns(u64),
    /// The view that this change makes has this version, and no pin up to it is handed out.
    Skip(ViewVersion),
    /// Lists again takedowns that were forgotten.
    Recall(Recall),
    /// Ends an incomplete slot's move, once its incoming holder has everything, and restores no
    /// missing holder.
    Shift { slot: SlotId, placed: ViewVersion },
    /// An order to declare a peer lost, as rules 3 carry it.
    Lose(Loss),
    /// No pin gets an id that a forgotten history may have used. This number moves the count on.
    SkipPins(u32),
    /// Limits the slots that a peer takes past its share to keep copies apart, or ends the limit.
    Ration { peer: PeerId, ration: crate::Ration },
    /// What a member has found of chunks that have no good copy, or had none.
    Sightings { peer: PeerId, sightings: Vec<Sighting> },
    /// Follows the admission of this process, with its kinds that are not at the first version.
    Versions { name: SmolStr, incarnation: Incarnation, kinds: Vec<(SmolStr, u32)> },
    /// The listed incarnation can't run a role that it holds.
    Outgrown { peer: PeerId, incarnation: Incarnation, outgrown: Outgrown },
    /// Follows the admission of this process, with its key for datagrams.
    Card { name: SmolStr, incarnation: Incarnation, card: Card },
    /// Lists the slot as having lost chunks that nobody can name, and begins a new epoch of it.
    LoseNames(SlotId),
    /// The peer has made the handover that it has [owed](crate::Member::owes) since this version.
    Repay { peer: PeerId, since: ViewVersion },
    /// The listed incarnation has stood in for first ranks that are silent, and is the proposer now.
    Preside { peer: PeerId, incarnation: Incarnation },
    /// The listed incarnation's word on how fast it or its site can send.
    Uplink { peer: PeerId, incarnation: Incarnation, report: UplinkReport },
    /// The peer is leaving, and had no leftovers in view `since`.
    HandedOver { peer: PeerId, since: ViewVersion },
    /// The peer has run since it was declared lost.
    Runs(PeerId),
    /// Most of the holders have the role logs of the missing ones that the move of this version brings.
    Hear { slot: SlotId, placed: ViewVersion },
    /// The listed incarnation's word on where its old folders may be. Only rules 5 take it.
    OldAddresses { peer: PeerId, incarnation: Incarnation, all: Vec<OldAddress> },
    /// The anchor of the listed incarnation. It also follows the admission of one that has one.
    Anchor { name: SmolStr, incarnation: Incarnation, anchor: Option<SmolStr> },
    /// No majority of running processes stands behind this view, and this number tells it from a clone's.
    ColdStart(u32),
    /// The listed incarnation's word on where its folder ended, which it [owed](crate::Member::owes_reach).
    Reach { peer: PeerId, incarnation: Incarnation, reach: crate::Reach },
    /// The member's credentials name this region, and nothing has been said of its site's.
    Region { peer: PeerId, region: SmolStr },
    /// Adds to what a take-over has left.
    Replaced(Box<crate::Replaced>),
}

/// Says which orders a view has carried out for one peer, since the state may not show it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    /// The peer that is declared lost.
    pub peer: PeerId,
    /// The callers' orders.
    pub ids: Vec<OrderId>,
    /// A view that had been decided when the last of them was given, if the edit says.
    pub after: Option<ViewVersion>,
}

/// What one version changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    /// The version that it makes, unless it has an [`Edit::Skip`].
    pub version: ViewVersion,
    /// The steps, in order.
    pub edits: Vec<Edit>,
    /// The digest of the view that it makes.
    pub digest: Hash,
}

impl Change {
    /// The change as it is voted on, stored and passed on.
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).expect("changes have only encodable fields").into()
    }
}

/// What a member asks of the proposer, until [`crate::View::reflects`] it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum MemberRequest {
    /// I have everything that the move begun in version `placed` needs of me.
    MoveReady { slot: SlotId, placed: ViewVersion },
    /// My disk has stalled, or works again.
    Stalled(bool),
    /// I can't reach this slot's other holders.
    Yield { slot: SlotId },
    /// I am stopping in order, and will leave a token with this hash.
    Stop { token: Hash },
    /// An operator gave me this order.
    Order(Order),
    /// This is how my disk is doing.
    Disk(Disk),
    /// I have taken what my fellow holders had, after the return in version `since`.
    CaughtUp { since: ViewVersion },
    /// I had all that these missing holders had, and a move has copied it to the other holders.
    Excuse { slot: SlotId, placed: ViewVersion, peers: Holders },
    /// I have lost a chunk that nobody else has, and a write in `epoch` may still count my word.
    Renew { slot: SlotId, epoch: ViewVersion },
    /// My address has changed to this.
    Address(SocketAddr),
    /// My folder is from a backup, and versions below this may have been used since it was taken.
    Skip(ViewVersion),
    /// I have kept these takedowns, which views have forgotten.
    Recall(Recall),
    /// I am leaving, and in view `since` I had handed over all that I had of any slot.
    HandedOver { since: ViewVersion },
    /// Nobody has a good copy of these chunks, or I have one again.
    Sightings(Vec<Sighting>),
    /// I own a role whose version is too high for me.
    Outgrown(Outgrown),
    /// In `epoch`, every holder of the slot has said that it lost segment files.
    LoseNames { slot: SlotId, epoch: ViewVersion },
    /// I have made the handover that I have [owed](crate::Member::owes) since this version.
    Repay { since: ViewVersion },
    /// This is how fast I or my site can send.
    Uplink(UplinkReport),
    /// I have seen that I was declared lost.
    Runs,
    /// I have caught up in the move of this version, but for bodies, and its slot's roles wait.
    HasLogs { slot: SlotId, placed: ViewVersion },
    /// My anchor has changed to this.
    Anchor(Option<SmolStr>),
    /// My folder's data ended here as I started.
    Reach(crate::Reach),
    /// One view may begin so many moves for me. I say so for as long as this one lasts.
    Pace { slot: SlotId, placed: ViewVersion, moves: u32 },
    /// My credentials name this region for my site.
    Region(SmolStr),
    /// I know this of what a take-over has left.
    Replaced(Box<crate::Replaced>),
}

/// Why a change makes no view.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ApplyError {
    #[error("the change makes view {change}, and this is view {base}")]
    Version { base: ViewVersion, change: ViewVersion },
    #[error("edit {index} of view {version} does not apply: {why}")]
    Edit { version: ViewVersion, index: usize, why: &'static str },
    #[error("view {version} was agreed as {agreed:?}, and this build computes {computed:?}")]
    Digest { version: ViewVersion, agreed: Hash, computed: Hash },
    #[error("the fabric follows rules {0}, and this build knows only up to {max}", max = crate::RULES)]
    Rules(u16),
}
