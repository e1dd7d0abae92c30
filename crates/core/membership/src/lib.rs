//! How Selvedge's peers join and agree on views.
//!
//! Each version is one [`paxos`] decision, in which every member of the roster is an acceptor.
//! Whatever a peer wants of the next view is a [`ChangeRequest`], which travels to the first peer
//! in the view's succession that answers. That peer proposes, and its calls, the votes and the
//! decision travel along a two-level tree. [`Membership`] holds all this together, and drives the
//! failure detector.
#![no_std]

extern crate alloc;

mod addresses;
mod foothold;
mod lead;
mod machine;
pub mod paxos;
mod presence;
mod requests;
mod tree;
mod tuning;
mod view_log;
mod voter;
mod wire;

pub use addresses::Sighting;
pub use foothold::Foothold;
pub use machine::{AWAITS_VIEW, Admission, LOST_HISTORY, Membership};
pub use requests::{Began, ChangeRequest, DatedRequest};
pub use selvedge_view::MemberRequest;
pub use tuning::Tuning;
pub use view_log::{Bookmark, founding_files};
pub use wire::{Hop, MembershipMessage, Standing, TakeOverMessage, Topic};

use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{FabricId, PeerId, SmolStr, TrustLevel};
use selvedge_view::{Applicant, Member, View};

/// The bugs that can be planted in this crate.
pub const PLANTED: &[&str] = &[
    "member-minority-decides",
    "member-ignores-accepted",
    "member-trusts-doubted-votes",
    "member-counts-blank-votes",
    "member-forgets-unasked",
    "member-trusts-restart",
    "member-keeps-old-addresses",
    "member-trusts-claims",
    "empty-start-replaces-folder",
];

/// Who a peer is, as its operator and its credentials say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The fabric that it belongs to.
    pub fabric: FabricId,
    /// Its name there.
    pub name: SmolStr,
    /// The peers that may fail together with it.
    pub site: SmolStr,
    /// The region that its site gets, unless something has been said of that site's.
    pub region: Option<SmolStr>,
    /// Where others reach it.
    pub address: SocketAddr,
    /// How much of that is its own machine's.
    pub foothold: Foothold,
    /// Its share of the slots, relative to others.
    pub weight: u16,
    /// The kinds of role that it runs.
    pub kinds: Vec<SmolStr>,
    /// Their versions. It may leave out those that are at the first.
    pub versions: Vec<(SmolStr, u32)>,
    /// Peers to ask for a view when it has none, or when nobody in its own answers.
    pub seeds: Vec<SocketAddr>,
    /// What it may decide as the whole roster.
    pub sole: SoleRights,
}

/// What a peer's credentials let it decide while its view lists no other. Its folder may be a copy
/// from before the fabric grew, and then only they can show that it is no majority.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SoleRights {
    /// Whether it may decide views that keep it alone.
    pub may_act_alone: bool,
    /// The only peer that it may admit. An old copy then forks the views only beside that one's
    /// empty folder, as the folder of one of two founders would.
    pub first_joiner: Option<SmolStr>,
}

impl Identity {
    /// How the peer describes itself to the fabric.
    pub fn applicant(&self) -> Applicant {
        let Identity { name, site, address, weight, kinds, .. } = self.clone();
        Applicant { name, site, address, weight, kinds }
    }

    /// Whether it is where `member` is listed. Only one machine can be, so an anchor replaces the
    /// address, which a clone may claim too, or which may be another machine's by now.
    pub(crate) fn is_at(&self, member: &Member) -> bool {
        match (&member.anchor, &self.foothold.anchor) {
            (None, _) => member.address == self.address,
            (Some(listed), Some(own)) => listed == own || listed.parse() == Ok(self.address),
            (Some(_), None) => false,
        }
    }
}

/// What [`Membership`] tells its parent.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Notice {
    /// Each adopted version, in order. `skipped` is set after a start or a snapshot.
    View { view: Arc<View>, skipped: bool },
    /// Given once, just before the first view that lists this process.
    Admitted(TrustLevel),
    /// There is a newer proof of majority contact, or a newer confirmation of the view.
    Proof,
    /// A peer will soon be suspected, or a view waits for its vote, unless some way to it is found.
    Unanswered(PeerId),
    /// A view shows this peer's stop or removal, or the wait for one has timed out.
    MayStop,
    /// [`Membership::close`] is done.
    Closed,
}
