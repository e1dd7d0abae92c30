//! A peer that is told to leave ends.

use super::Run;
use crate::now;
use anyhow::Result;
use selvedge_scenario::{Director, SETTLE, peer_name};
use selvedge_types::{Duration, Time};

/// A handover takes as long as its data needs, but each move that ends makes a view.
const LONGEST_MOVE: Duration = Duration::from_secs(180);

impl Run {
    /// Waits for every leaver that can end, and names one that does not.
    pub(super) fn await_leavers(&mut self, director: &Director) -> Result<Option<String>> {
        for peer in director.unhindered_leavers() {
            if let Some(detail) = self.await_leaver(peer)? {
                return Ok(Some(detail));
            }
        }
        Ok(None)
    }

    fn await_leaver(&mut self, peer: usize) -> Result<Option<String>> {
        let (name, mut last_step) = (peer_name(peer), None);
        while let Some(view) = self.view.clone().filter(|_| self.stage.fleet.pid(peer).is_some()) {
            let heirs = view.members().filter(|(_, it)| !it.draining && it.name != name).count();
            let (step, limit, event) = match view.was_removed(&name) {
                true => (None, SETTLE, "its removal"),
                false if heirs >= 3 => (Some(view.version()), LONGEST_MOVE, "the last view"),
                false => break,
            };
            last_step.take_if(|(last, _)| *last != step);
            if now() - last_step.get_or_insert((step, now())).1 > limit {
                return Ok(Some(format!(
                    "the leaver {name} had not ended {limit:?} after {event}"
                )));
            }
            self.tick(Time::NEVER)?;
        }
        Ok(None)
    }
}
