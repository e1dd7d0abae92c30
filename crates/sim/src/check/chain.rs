//! Views form one chain, and every peer that holds a version computes the same placement.

use super::{Checked, Promise, Receipt};
use crate::world::{Nanos, NodeId, node_at};
use selvedge_types::net::Endpoint;
use selvedge_types::{Hash, PeerId, SlotId, Table, ViewVersion};
use selvedge_view::View;
use std::{collections::BTreeMap, sync::Arc};

/// The machine of a member.
pub fn node_of(view: &View, peer: PeerId) -> NodeId {
    view.member(peer).and_then(|member| node_at(member.address)).unwrap_or(NodeId::MAX)
}

fn is_joint_majority(view: &View, slot: SlotId, counts: impl Fn(PeerId) -> bool) -> bool {
    let config = view.slot(slot);
    let mut sets = [&config.holders].into_iter().chain(&config.next);
    sets.all(|holders| holders.iter().filter(|&&peer| counts(peer)).count() * 2 > holders.len())
}

/// Every view that any peer has held.
#[derive(Default)]
pub struct Chain {
    pub views: BTreeMap<ViewVersion, Arc<View>>,
    /// When each was first held.
    pub since: BTreeMap<ViewVersion, Nanos>,
    digests: Table<ViewVersion, Hash>,
    /// The version that each running process holds.
    held: Table<NodeId, ViewVersion>,
}

impl Chain {
    pub fn newest(&self) -> &Arc<View> {
        self.views.values().next_back().expect("the founding view is recorded first")
    }

    /// Whether `nodes` are a majority of the slot's holders in `epoch` and, in a move, of the next
    /// ones too. Whoever names an epoch has held a view of it, and none comes before the first.
    pub fn is_quorum(&self, slot: SlotId, epoch: ViewVersion, nodes: &[NodeId]) -> bool {
        self.views.range(epoch..).next().is_some_and(|(_, view)| {
            is_joint_majority(view, slot, |peer| nodes.contains(&node_of(view, peer)))
        })
    }

    /// An acknowledged chunk needs receipts of one epoch, from a quorum of that epoch's holders.
    /// Those of two epochs may stand for one copy, if a holder was written off in between.
    pub fn has_one_epoch(&self, hash: Hash, receipts: &[Receipt]) -> Checked {
        let is_enough = |&(_, epoch): &Receipt| {
            self.views.get(&epoch).is_none_or(|view| {
                // An address may change within an epoch.
                let gave = |peer| {
                    receipts.iter().any(|receipt| {
                        matches!(*receipt, (Endpoint::Peer(from), of)
                        if of == epoch && node_at(from) == Some(node_of(view, peer)))
                    })
                };
                is_joint_majority(view, hash.slot(view.slot_count()), gave)
            })
        };
        receipts.iter().any(is_enough).then_some(()).ok_or_else(|| {
            let detail = "was acknowledged without a quorum in one epoch";
            (Promise::Durability, format!("chunk {hash:?} {detail}: {receipts:?}"))
        })
    }

    /// A peer may call a chunk absent only with every view that anyone had when it was `asked`.
    pub fn was_current(&self, view: ViewVersion, asked: Nanos) -> Checked {
        match self.since.range(view..).find(|&(&later, &since)| later > view && since < asked) {
            Some((later, _)) => {
                let detail =
                    format!("it denied a chunk in view {view}, though {later} was decided");
                Err((Promise::Durability, detail))
            }
            None => Ok(()),
        }
    }

    pub fn held_by(&self, node: NodeId) -> ViewVersion {
        self.held.get(&node).copied().unwrap_or_default()
    }

    pub fn exited(&mut self, node: NodeId) {
        self.held.remove(&node);
    }

    pub fn adopted(&mut self, node: NodeId, version: ViewVersion, digest: Hash) -> Checked {
        let first = *self.digests.entry(version).or_insert(digest);
        let detail = match self.held.insert(node, version) {
            _ if first != digest => {
                format!("view {version} is {digest:?} here, and {first:?} elsewhere")
            }
            Some(before) if before > version => {
                format!("it went from view {before} back to {version}")
            }
            _ => return Ok(()),
        };
        Err((Promise::OnePlacement, detail))
    }

    /// A copy that a peer computed for itself is compared slot by slot, not by its own digest.
    pub fn holds(&mut self, view: &Arc<View>) -> Checked {
        let first = self.views.entry(view.version()).or_insert_with(|| view.clone());
        if Arc::ptr_eq(first, view) {
            return Ok(());
        }
        // Each version samples other slots, so that large fabrics stay cheap to check.
        let (version, stride) = (view.version(), view.slot_count().div_ceil(1024));
        let slots = (version.0 as u32 % stride..view.slot_count()).step_by(stride as usize);
        let differs = |slot: &SlotId| {
            first.slot(*slot) != view.slot(*slot)
                || view
                    .declared_in(*slot)
                    .take(4)
                    .any(|role| first.owner(&role) != view.owner(&role))
        };
        let detail = match slots.map(SlotId).find(differs) {
            Some(slot) => {
                format!("its view {version} places slot {slot} otherwise than others' do")
            }
            None if first.placement_digest() == view.placement_digest() => return Ok(()),
            None => format!("its view {version} has another placement digest than others' have"),
        };
        Err((Promise::OnePlacement, detail))
    }
}
