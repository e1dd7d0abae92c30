//! Each generation has one owner, the one that its view names, and builds on the last one's log.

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

    /// The highest generation that has committed a record.
    pub fn generation(&self, role: &RoleId) -> Option<Generation> {
        Some(self.highest.get(role)?.1)
    }

    /// `base` is the generation of the last record that the new owner kept, if that was seen.
    pub fn activated(
        &mut self,
        node: NodeId,
        role: &RoleId,
        generation: Generation,
        base: Option<Generation>,
        chain: &Chain,
    ) -> Checked {
        let highest = self.highest.entry(role.clone()).or_default();
        let before = highest.1;
        if generation > before {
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
        // To be activated is to have committed a record, so every later log must reach that one.
        if let Some(base) = base.filter(|&base| base < before && before < generation) {
            let detail = format!("{what} on a log of {base}, without what {before} had committed");
            return Err((Promise::Durability, detail));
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
