//! A second process under a running peer's name, as an operator might start by mistake.

use super::{Halted, Runner};
use crate::world::{Nanos, NodeId, SECOND};

const REJECTION_LIMIT: Nanos = 60 * SECOND;

impl Runner<'_> {
    /// The spare machine that the twin runs on, if the run has one. It comes after the peers'.
    pub(super) fn twin(&self) -> Option<NodeId> {
        self.world.shared.settings.twin.then(|| self.world.shared.net.peers - 1)
    }

    /// The twin must give up. If it displaced the peer, that would, which the run counts as a crash.
    pub(super) fn start_twin(&mut self) -> Result<(), Halted> {
        let (outlook, view) = (self.outlook(), self.checkers.chain.newest().clone());
        // A process that the proposer can't reach is rightly replaced.
        let is_calm = outlook.lost.is_empty()
            && outlook.leaving.is_empty()
            && self.world.shared.net.cuts.is_empty();
        let Some(twin) = self.twin().filter(|_| is_calm && !outlook.connected.is_empty()) else {
            return Ok(());
        };
        self.begin("twin");
        let name = self.rng.pick(&outlook.connected);
        // A copy has its original's options, and perhaps its folder. Nothing can stop one of a sole peer.
        if view.roster_len() > 1 && !self.rng.one_in(3) {
            self.world.shared.net.hosts[twin as usize].poses_as = Some(name);
            if self.rng.one_in(2) {
                let files = self.world.node(name).disk.files.clone();
                self.world.with(twin, |node, _, _| node.disk.files = files);
            }
        }
        self.fleet.start_as(&mut self.world, twin, name, &view);
        let runs = |run: &mut Self| {
            let process = run.world.node(twin).process.as_ref();
            process.map(|_| format!("a second process named peer-{name} is still running"))
        };
        self.wait(REJECTION_LIMIT, runs)?.map_or(Ok(()), |obstacle| self.wreck(obstacle))
    }
}
