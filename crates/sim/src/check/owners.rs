//! Each generation has one owner, the one that its view names.

use super::chain::node_of;
use super::{Chain, Checked, Promise};
use crate::world::NodeId;
use selvedge_types::{Generation, RoleId, Table};

#[derive(Default)]
pub struct Owners {
    activations: Table<(RoleId, Generation), NodeId>,
    /// Who acts under each role's highest generation, and that generation.
    highest: Table<RoleId, (Option<NodeId>, Generation)>,
}

impl Owners {
    pub fn acting(&self, role: &RoleId) -> Option<NodeId> {
        self.highest.get(role)?.0
    }

    pub fn activated(
        &mut self,
        node: NodeId,
        role: &RoleId,
        generation: Generation,
        chain: &Chain,
    ) -> Checked {
        let highest = self.highest.entry(role.clone()).or_default();
        if generation > highest.1 {
            *highest = (Some(node), generation);
        }
        let what = format!("it activated generation {generation} of {role}");
        if let Some(other) = self.activations.insert((role.clone(), generation), node) {
            return Err((Promise::OneOwner, format!("{what}, as peer-{other} had done before")));
        }
        if let Some(view) = chain.views.get(&generation.view())
            && view.owner(role).map(|owner| node_of(view, owner)) != Some(node)
        {
            let detail = format!("{what}, though view {} names another owner", view.version());
            return Err((Promise::OneOwner, detail));
        }
        Ok(())
    }

    pub fn deactivated(&mut self, node: NodeId, role: &RoleId, generation: Generation) {
        if let Some(highest) =
            self.highest.get_mut(role).filter(|h| **h == (Some(node), generation))
        {
            highest.0 = None;
        }
    }

    /// The processes of these peers, which are sorted, have ended.
    pub fn exited(&mut self, nodes: &[NodeId]) {
        for (owner, _) in self.highest.values_mut() {
            owner.take_if(|owner| nodes.binary_search(owner).is_ok());
        }
    }
}
