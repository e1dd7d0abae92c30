//! A verdict by probe falls only on a machine that was off, or out of two peers' reach.

use super::chain::node_of;
use super::{Checked, Promise};
use crate::world::{Conditions, Life, Nanos, NodeId, World, nanos};
use selvedge_scenario::{Network, SETTLE};
use selvedge_types::Duration;
use selvedge_view::{Cause, State, View};
use std::collections::BTreeSet;

/// No verdict may come of a network that loses up to this much, in bursts up to this long.
const ORDINARY_LOSS_PPM: u32 = 20_000;
const ORDINARY_BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Convictions {
    /// The machines that have had reason to look dead.
    excused: BTreeSet<NodeId>,
    /// Whether any has lost more packets at random than is ordinary.
    is_lossy: bool,
    last_fault: Nanos,
}

fn is_ordinary(network: &Network) -> bool {
    [network.loss, network.burst_loss].iter().flatten().all(|loss| loss.0 <= ORDINARY_LOSS_PPM)
        && network.burst.is_none_or(|burst| burst <= ORDINARY_BURST)
}

impl Convictions {
    pub fn on_fault(&mut self, now: Nanos) {
        self.last_fault = now;
    }

    pub fn on_power_loss(&mut self, node: NodeId) {
        self.excused.insert(node);
    }

    /// Call it when a machine's loss has changed. A packet meets the loss of both its ends.
    pub fn on_loss(&mut self, net: &Conditions) {
        self.is_lossy |= net.hosts.iter().any(|host| 2 * host.loss > ORDINARY_LOSS_PPM.into());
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

    /// Excuses end with the first view that comes long after their faults have.
    pub fn on_view(
        &mut self,
        world: &World,
        network: Option<&Network>,
        before: &View,
        view: &View,
    ) -> Checked {
        let net = &world.shared.net;
        if !self.is_lossy && network.is_none_or(is_ordinary) {
            self.judge(before, view)?;
        }
        if world.now > self.last_fault + nanos(SETTLE) {
            self.is_lossy = false;
            self.on_loss(net);
            self.excused.retain(|&node| !net.cuts.is_empty() || net.host(node).life == Life::Dark);
        }
        Ok(())
    }

    fn judge(&self, before: &View, view: &View) -> Checked {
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
