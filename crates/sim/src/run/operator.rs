//! The operator, who reads `status` after the faults and gives the one order that it calls for.

use super::Runner;
use crate::check::Outlook;
use crate::world::{Nanos, NodeId, SECOND};
use selvedge_peer::{Input, LOST_HISTORY, Status};
use selvedge_scenario::{Director, Disk, peer_name};
use selvedge_types::OpId;
use selvedge_types::operation::{Operation, Order};

/// Between two looks. The order is given when two in a row show the fabric waiting.
const TIMEOUT: Nanos = 5 * SECOND;

/// How many peers are told, since a fabric that can't agree on views passes little on.
const PEERS_TOLD: usize = 3;

pub struct Operator {
    /// The one peer that is really gone or damaged, so that no data is at risk.
    lost: NodeId,
    next_look: Nanos,
    was_waiting: bool,
}

impl Operator {
    pub fn new(lost: NodeId) -> Operator {
        Operator { lost, next_look: 0, was_waiting: false }
    }
}

fn waits_for(status: &Status, name: &str) -> bool {
    let for_slots = status.waiting.iter().flat_map(|slot| &slot.waits_for);
    status.view_waits_for.iter().chain(for_slots).any(|peer| peer == name)
}

impl Runner<'_> {
    /// A revocation is refused while the peer may have an only copy, so it is given again.
    pub(super) fn revoke(&mut self) {
        for (node, due) in self.aftermath.revoking.clone() {
            let order =
                Order::Revoke { host: peer_name(node as usize), assurance: Default::default() };
            if due <= self.world.now && self.checkers.chain.newest().has_order(&order) != Ok(true) {
                self.aftermath.revoking.insert(node, self.world.now + TIMEOUT);
                self.order(node, &order);
            }
        }
    }

    /// Names a peer whose revocation is still refused, though every peer is up.
    pub(super) fn unrevoked(&self, view: &selvedge_view::View) -> Option<String> {
        let mut names = self.aftermath.revoking.keys().map(|&node| peer_name(node as usize));
        let name = names.find(|name| !view.was_removed(name))?;
        (view.up_count() == view.roster_len()).then(|| format!("{name} is not revoked"))
    }

    pub(super) fn operate(&mut self) {
        self.repeat_removals();
        self.revoke();
        self.replace_nameless_folders();
        let world = &self.world;
        let Some(operator) = self.operator.as_mut().filter(|it| it.next_look <= world.now) else {
            return;
        };
        let (lost, name) = (operator.lost, world.shared.names.of(operator.lost));
        let mut statuses = (0..world.shared.net.peers).filter_map(|peer| world.status(peer));
        let is_waiting = statuses.any(|status| waits_for(&status, name));
        let is_stuck = is_waiting && operator.was_waiting;
        (operator.next_look, operator.was_waiting) = (world.now + TIMEOUT, is_waiting && !is_stuck);
        // An order would hide a wait that the fabric must end by itself.
        let unaided = || Outlook { has_operator: false, ..self.outlook() };
        if is_stuck && !unaided().is_whole(self.checkers.chain.newest()) {
            self.trace.announce(world.now, format!("the operator declares {name} lost"));
            self.order(lost, &Order::DeclareLost(peer_name(lost as usize)));
        }
    }

    /// Data with no record of its history joins no fabric, and `status` asks for an empty folder. Unless
    /// a fault has taken the mark, the peer stays out, and fails the run.
    fn replace_nameless_folders(&mut self) {
        let asks = |&node: &NodeId| {
            let status = || self.world.status(node).unwrap_or_default();
            !self.world.node(node).disk.files.is_marked()
                && status().other_histories.iter().any(|it| it.contains(LOST_HISTORY))
        };
        for node in Vec::from_iter(self.aftermath.unmarked.iter().copied().filter(asks)) {
            let name = peer_name(node as usize);
            self.trace.announce(self.world.now, format!("the operator empties {name}'s folder"));
            self.halt(node, true);
            self.restart(node, Disk::Empty);
        }
    }

    fn repeat_removals(&mut self) {
        let now = self.world.now;
        let timed_out =
            self.aftermath.removals.extract_if(.., |_, given| *given + 2 * TIMEOUT <= now);
        for (node, _) in Vec::from_iter(timed_out) {
            let order = Order::Remove(peer_name(node as usize));
            if self.checkers.chain.newest().has_order(&order) == Ok(false) {
                self.order(node, &order);
            }
        }
    }

    /// No view carries a `declare-lost` if a holder restarts, or its carrier goes down, while it waits.
    /// Nor does one if the dead peer is only then listed as down. The command then fails, so the
    /// operator gives it again. One that was confirmed must do.
    pub(super) fn repeat_refused_orders(&mut self) {
        let view = self.checkers.chain.newest();
        let is_refused = |&node: &NodeId| {
            let member = view.find(self.world.shared.names.of(node)).and_then(|it| view.member(it));
            let may_have_failed = |it: &Director| {
                self.world.shared.settings.operator && it.may_have_refused_loss_of(node as usize)
                    || self.aftermath.lost_while_up.contains(&node)
                        && it.has_given_up(node as usize)
            };
            self.director.iter().any(may_have_failed) && member.is_some_and(|it| !it.lost)
        };
        for node in Vec::from_iter(self.aftermath.unconfirmed.keys().copied().filter(is_refused)) {
            self.order(node, &Order::DeclareLost(peer_name(node as usize)));
        }
    }

    /// Holders that have rebooted can't tell that a write whose only copy was damaged never ended.
    /// Its writer can, and accepts that loss. Any other stays, and fails the run.
    pub(super) fn accept_unfinished_losses(&mut self) {
        let (view, peers) = (self.checkers.chain.newest(), self.world.shared.net.peers);
        let has_damage = !self.checkers.chunks.damaged.is_empty()
            || self.aftermath.has_repaired
            || (0..peers).any(|node| self.world.node(node).disk.rotten);
        if has_damage && self.checkers.health.has_lost_only_unfinished_writes(view) {
            self.order(peers, &Order::AcceptLoss { chunk: None, seen: view.version() });
        }
    }

    pub(super) fn order(&mut self, about: NodeId, order: &Order) {
        if self.world.shared.settings.repeats_removals && matches!(order, Order::Remove(_)) {
            self.aftermath.removals.insert(about, self.world.now);
        }
        let runs = |&peer: &NodeId| peer != about && self.world.node(peer).process.is_some();
        let peers: Vec<_> =
            (0..self.world.shared.net.peers).filter(runs).take(PEERS_TOLD).collect();
        if matches!(order, Order::DeclareLost(_)) {
            let ops = (self.aftermath.orders + 1..).take(peers.len()).map(OpId);
            self.aftermath.unconfirmed.insert(about, ops.collect());
        }
        for peer in peers {
            self.aftermath.orders += 1;
            let operation = Operation::Order(order.clone());
            self.give(peer, 0, Input::Submit { op: OpId(self.aftermath.orders), operation });
        }
    }
}
