//! Compares the holders' copies of the hoard, and of other roles.

use super::Runner;
use crate::check::Promise;
use crate::sweep::Hoard;
use crate::world::NodeId;
use selvedge_peer::Pos;
use selvedge_role::Role;
use selvedge_types::RoleId;

/// A copy that keeps up lacks fewer records than this, however far apart the holders are.
const MOST_RECORDS_BEHIND: u64 = 40;
/// So many roles of each kind are compared.
const MOST_COMPARED: u32 = 32;

impl Runner<'_> {
    /// Each running holder, with the end of its log and its state's digest.
    fn copies(&self, role: &RoleId) -> Vec<(NodeId, Pos, u64)> {
        let view = self.checkers.chain.newest();
        let holders = view.slot(role.slot(view.slot_count())).holders;
        let holds = |&node: &NodeId| {
            view.find(self.world.shared.names.of(node)).is_some_and(|peer| holders.contains(&peer))
        };
        let copy = |node| {
            let (pos, digest) = self.world.node(node).peer()?.role_digest(role).unwrap_or_default();
            Some((node, pos, digest))
        };
        (0..self.world.shared.net.peers).filter(holds).filter_map(copy).collect()
    }

    /// While the writes still go on, every copy has caught up.
    pub(super) fn check_hoard_keeps_up(&mut self) {
        if !self.world.shared.settings.hoard_keeps_up {
            return;
        }
        let copies = self.copies(&RoleId::new(Hoard::KIND, 0).expect("the name is legal"));
        let newest = copies.iter().map(|(_, pos, _)| pos.index).max().unwrap_or(0);
        for (node, pos, _) in copies {
            if pos.index + MOST_RECORDS_BEHIND < newest {
                let detail =
                    format!("peer-{node} has {} of the hoard's {newest} records", pos.index);
                self.violate(Promise::Durability, detail);
            }
        }
    }

    /// Copies of a declared role that end at the same place have the same state.
    pub(super) fn check_copies_agree(&mut self) {
        let view = self.checkers.chain.newest().clone();
        let declared = view.declared().iter().flat_map(|(kind, count)| {
            (0..MOST_COMPARED.min(*count)).filter_map(move |number| RoleId::new(kind, number).ok())
        });
        for role in declared {
            let mut copies = self.copies(&role);
            copies.sort_unstable_by_key(|&(_, pos, _)| pos);
            for pair in copies.windows(2) {
                let ((one, pos, digest), (other, other_pos, other_digest)) = (pair[0], pair[1]);
                if pos == other_pos && pos.index > 0 && digest != other_digest {
                    let detail = format!("peer-{one} and peer-{other} differ on {role} at {pos:?}");
                    self.violate(Promise::Durability, detail);
                }
            }
        }
    }
}
