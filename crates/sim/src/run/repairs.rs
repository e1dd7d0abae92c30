//! Notes when a wiped or rolled-back disk has been repaired, and tells the faults that wait for that.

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
        let (is_wanted, mut since) = (self.is_aimed_at_repairs(), self.world.now);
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

    /// Notes since when each replaced disk has had everything. It ends no window, so it leaves the
    /// run as it is.
    pub(super) fn glance_at_repairs(&mut self) {
        let now = self.world.now;
        if now < self.aftermath.next_glance || self.aftermath.replaced.is_empty() {
            return;
        }
        self.aftermath.next_glance = now + SETTLING / 4;
        let mut replaced = std::mem::take(&mut self.aftermath.replaced);
        for (&node, since) in &mut replaced {
            *since = self.has_everything(node).then(|| since.unwrap_or(now));
        }
        self.aftermath.replaced = replaced;
    }

    /// Before a fault strikes, the disks that have been repaired cease to count as losses. Nothing
    /// shows when all of a disk's rot has been found.
    pub(super) fn note_repairs(&mut self) {
        if self.is_aimed_at_repairs() {
            return;
        }
        for (node, since) in self.aftermath.replaced.clone() {
            let disk = &self.world.node(node).disk;
            if since.is_some_and(|since| self.world.now - since >= SETTLING)
                && !disk.rotten
                && disk.is_at_rest()
                && self.has_everything(node)
            {
                self.aftermath.replaced.remove(&node);
                self.director.iter_mut().for_each(|director| director.repaired(node as usize));
            }
        }
    }

    fn is_aimed_at_repairs(&self) -> bool {
        let faults = &self.workload.scenario().faults;
        faults.iter().any(|fault| fault.on_mark.as_deref() == Some(REPAIRED))
    }

    fn mended_peer(&self) -> Option<NodeId> {
        let [node] = self.checkers.chunks.damaged[..] else { return None };
        let is_awaited = self.world.shared.armed.iter().any(|mark| mark == REPAIRED);
        (is_awaited && self.has_everything(node)).then_some(node)
    }

    /// This takes the peer's word, as an operator would. If that is wrong, the next loss shows it.
    fn has_everything(&self, node: NodeId) -> bool {
        let view = self.checkers.chain.newest();
        let is_whole = view.unusual_slots().all(|slot| view.slot(slot).missing.is_empty());
        self.world.status(node).is_some_and(|status| {
            let is_ready = status.ready && status.roles_activating == 0;
            is_whole && is_ready && status.view == view.version() && status.chunks.wanted == 0
        })
    }
}
