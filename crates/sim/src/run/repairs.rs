//! Tells the faults that wait for it when a wiped or rolled-back disk has been repaired.

use super::{Halted, Runner};
use crate::world::{MILLISECOND, Nanos, NodeId};
use selvedge_types::Time;

/// The moment at which the only damaged disk has everything again.
pub const REPAIRED: &str = "repaired";

const GLANCE: Nanos = 20 * MILLISECOND;

impl Runner<'_> {
    /// As [`Runner::run_until`], and looks out for repairs if any fault is aimed at one.
    pub(super) fn run_watching_repairs(&mut self, end: Nanos) -> Result<(), Halted> {
        let faults = &self.workload.scenario().faults;
        let is_wanted = faults.iter().any(|fault| fault.on_mark.as_deref() == Some(REPAIRED));
        while is_wanted && self.world.now + GLANCE < end {
            self.run_until(self.world.now + GLANCE)?;
            if let [node] = self.checkers.chunks.damaged[..]
                && self.world.shared.armed.iter().any(|mark| mark == REPAIRED)
                && self.is_repaired(node)
                && let Some(director) = &mut self.director
            {
                director.repaired(node as usize);
                director.marked(Time(self.world.now), REPAIRED, node as usize);
            }
        }
        self.run_until(end)
    }

    /// This takes the peer's word, as an operator would. If that is wrong, the next loss shows it.
    fn is_repaired(&self, node: NodeId) -> bool {
        let view = self.checkers.chain.newest();
        let is_whole = view.unusual_slots().all(|slot| view.slot(slot).missing.is_empty());
        let status = self.world.status(node).filter(|_| !self.world.node(node).disk.rotten);
        is_whole
            && status.is_some_and(|status| {
                status.ready && status.view == view.version() && status.chunks.wanted == 0
            })
    }
}
