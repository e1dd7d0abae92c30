//! A whole fabric that moves with no names to follow it, and goes on by `take-over`.

use super::{Halted, Runner};
use crate::world::{Nanos, NodeId, SECOND};
use selvedge_peer::{Input, Pressure};
use selvedge_scenario::{Action, Disk};
use selvedge_types::directive::{Directive, TakeOver};
use selvedge_types::net::{Access, Endpoint, Frame, Sender};
use selvedge_types::operation::Topic;
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Bytes, ClientId, Duration, OpId};

/// How long an order lasts, and how often it is given. It is refused while a folder is being read.
const ORDER_LIFE: Duration = Duration::from_secs(20);
const ATTEMPTS: usize = 4;
const STOP_LIMIT: Nanos = 30 * SECOND;

impl Runner<'_> {
    /// Moves a fabric that has lost nothing. The stages that follow must find all that it had.
    pub(super) fn take_over(&mut self) -> Result<(), Halted> {
        let (outlook, view) = (self.outlook(), self.checkers.chain.newest().clone());
        let is_calm = outlook.lost.is_empty()
            && outlook.leaving.is_empty()
            && outlook.connected.len() == view.roster_len()
            && self.world.shared.net.cuts.is_empty();
        // An operator can give the order only to a peer that can be dialled.
        let (net, all) = (&self.world.shared.net, &outlook.connected);
        let is_open = |&node: &NodeId| all.iter().all(|&other| net.nat(node, other).is_none());
        let takers = Vec::from_iter(all.iter().copied().filter(is_open));
        if !self.world.shared.settings.take_over || !is_calm || takers.is_empty() {
            return Ok(());
        }
        self.begin("take-over");
        let peers = Vec::from_iter(outlook.connected.iter().map(|&it| it as usize));
        let ends: [fn(usize) -> Action; 3] = [Action::Stop, Action::Kill, Action::PowerLoss];
        let end = self.rng.pick(&ends);
        peers.iter().for_each(|&peer| self.carry_out(end(peer)));
        let runs = |run: &mut Self| {
            let peer = peers.iter().find(|&&it| run.world.node(it as NodeId).process.is_some())?;
            Some(format!("peer-{peer} is still stopping"))
        };
        if let Some(obstacle) = self.wait(STOP_LIMIT, runs)? {
            return self.wreck(obstacle);
        }
        self.fleet.has_names = false;
        self.readdress(&peers);
        peers.iter().for_each(|&peer| self.carry_out(Action::Start { peer, disk: Disk::Kept }));
        self.run_until(self.world.now + 5 * SECOND)?;
        let before = self.checkers.chain.newest().version();
        let waits = |run: &mut Self| {
            let has_gone_on = run.checkers.chain.newest().version().0 > before.0 + (1 << 16);
            (!has_gone_on).then(|| "no view has skipped".to_string())
        };
        for _ in 0..ATTEMPTS {
            let taker = self.rng.pick(&takers);
            self.give_take_over(taker, &outlook.connected);
            if self.wait(ORDER_LIFE.as_secs() * SECOND, waits)?.is_none() {
                return self.await_recovery();
            }
        }
        self.wreck(format!("the fabric has not gone on after {ATTEMPTS} orders to take it over"))
    }

    fn give_take_over(&mut self, taker: NodeId, peers: &[NodeId]) {
        let node = self.world.node(taker);
        let now = node.clock.read(self.world.now).time;
        let Some(until) = node.peer().map(|peer| peer.stamp(now + ORDER_LIFE)) else { return };
        let addresses = peers.iter().map(|&it| self.world.shared.net.address(it)).collect();
        let order = TakeOver { id: self.rng.u64(), until, accepts_loss: false, addresses };
        let topic = Topic::Directive(Directive::TakeOver(order).into());
        let request = Request::new(OpId(1), RequestKind::Inspect(topic));
        let frame = Frame::new(Sender::default(), &request, Bytes::new());
        let (from, pressure) = (Endpoint::Client(ClientId(u64::MAX)), Pressure::at(now));
        self.give(taker, 0, Input::Frame { from, access: Access::Admin, frame, pressure });
    }
}
