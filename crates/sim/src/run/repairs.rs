//! Tells the faults that wait for it when a wiped or rolled-back disk has been repaired.

use super::{Halted, Runner};
use crate::world::{MILLISECOND, Nanos, NodeId};
use selvedge_types::Time;

/// The moment at which the only damaged disk has everything again.
pub const REPAIRED: &str = "repaired";

const GLANCE: Nanos = 20 * MILLISECOND;

/// A peer says that it has caught up before its disk records that.
const SETTLING: Nanos = 500 * MILLISECOND;

impl Runner<'_> {
    /// As [`Runner::run_until`], and looks out for repairs if any fault is aimed at one.
    pub(super) fn run_watching_repairs(&mut self, end: Nanos) -> Result<(), Halted> {
        let faults = &self.workload.scenario().faults;
        let is_wanted = faults.iter().any(|fault| fault.on_mark.as_deref() == Some(REPAIRED));
        let mut since = self.world.now;
        while is_wanted && self.world.now + GLANCE < end {
            self.run_until(self.world.now + GLANCE)?;
            let Some(node) = self.mended_peer() else {
                since = self.world.now;
                continue;
            };
            if self.world.now - since >= SETTLING
                && self.world.node(node).disk.is_at_rest()
                && let Some(director) = &mut self.director
            {
                director.repaired(node as usize);
                director.marked(Time(self.world.now), REPAIRED, node as usize);
            }
        }
        self.run_until(end)
    }

    /// This takes the peer's word, as an operator would. If that is wrong, the next loss shows it.
    fn mended_peer(&self) -> Option<NodeId> {
        let [node] = self.checkers.chunks.damaged[..] else { return None };
        let (view, status) = (self.checkers.chain.newest(), self.world.status(node)?);
        let is_awaited = self.world.shared.armed.iter().any(|mark| mark == REPAIRED);
        let is_whole = view.unusual_slots().all(|slot| view.slot(slot).missing.is_empty());
        let is_ready = status.ready && status.roles_activating == 0;
        let has_all = is_ready && status.view == view.version() && status.chunks.wanted == 0;
        (is_awaited && is_whole && has_all).then_some(node)
    }
}
