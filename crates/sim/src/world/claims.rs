//! The links of a process that gives another's address as its own.

use super::conditions::{Conditions, NodeId};
use super::process::Machine;
use selvedge_types::Time;
use selvedge_view::{Claim, Claimant};

/// Where one process's frames go that are for an address which a second process claims.
#[derive(Default)]
pub struct Claims {
    /// The address's owner, and the node whose link has replaced that one's.
    taken: Option<(NodeId, NodeId)>,
}

impl Claims {
    /// Takes a frame of `from`, which is called `name`. Gives the node that it counts as, or why its link
    /// is refused.
    pub fn judge(
        &mut self,
        (machine, now): (&Machine, Time),
        net: &Conditions,
        from: NodeId,
        name: impl FnOnce(NodeId) -> String,
    ) -> Result<NodeId, String> {
        let (Some(original), Machine::Peer(peer)) = (net.host(from).poses_as, machine) else {
            self.taken.take_if(|(original, _)| *original == from);
            return Ok(from);
        };
        let claimant = Claimant {
            name: &name(original),
            address: net.address(original),
            claim: Claim::default(),
            has_answered: false,
            comes_from_there: false,
        };
        let objection = claimant.objection(peer.view_for_claims(now).map(|it| &**it), false);
        self.taken = objection.is_none().then_some((original, from));
        objection.map_or(Ok(original), Err)
    }

    /// The node that gets the frames for the address of `to`.
    pub fn route(&self, to: NodeId) -> NodeId {
        self.taken.filter(|it| it.0 == to).map_or(to, |it| it.1)
    }
}
