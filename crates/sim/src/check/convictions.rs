//! A verdict by probe falls only on a machine that was off, or out of two peers' reach.

use super::chain::node_of;
use super::{Checked, Promise};
use crate::world::{Conditions, NodeId, World};
use selvedge_view::{Cause, State, View};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Convictions {
    /// The machines that have had reason to look dead.
    excused: BTreeSet<NodeId>,
    /// Whether any has lost packets at random.
    is_lossy: bool,
}

impl Convictions {
    pub fn on_power_loss(&mut self, node: NodeId) {
        self.excused.insert(node);
    }

    pub fn on_loss(&mut self) {
        self.is_lossy = true;
    }

    /// Call it when a cut has begun.
    pub fn on_cut(&mut self, net: &Conditions) {
        for node in 0..net.peers {
            let is_cut = |&other: &NodeId| net.is_cut(node, other) || net.is_cut(other, node);
            if !self.excused.contains(&node) && (0..net.peers).filter(is_cut).nth(1).is_some() {
                self.excused.insert(node);
            }
        }
    }

    pub fn on_view(&self, world: &World, before: &View, view: &View) -> Checked {
        let (net, host) = (&world.shared.net, &world.shared.settings.host);
        if self.is_lossy || net.internet.is_some() || host.queue_ms.is_some() {
            return Ok(());
        }
        for &peer in view.changed_members().unwrap_or_default() {
            let Some(member) = view.member(peer).filter(|_| before.is_up(peer)) else { continue };
            let is_excused = self.excused.contains(&node_of(view, peer));
            if member.state == State::Down(Cause::Unacknowledged) && !is_excused {
                let (version, name) = (view.version(), &member.name);
                let detail = format!("view {version} takes the machine of {name} for dead");
                return Err((Promise::Liveness, detail));
            }
        }
        Ok(())
    }
}
