//! Counts what each kind of role has done under this owner.

use alloc::collections::BTreeMap;
use selvedge_role::{Registry, Turn};
use selvedge_types::{RoleId, SmolStr};

/// Totals for one kind since the process started.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Tally {
    /// Turns that were logged.
    pub turns: u64,
    /// Read-only calls.
    pub reads: u64,
    /// Those of either that gave an error or a warning.
    pub errors: u64,
}

pub struct Tallies(pub BTreeMap<SmolStr, Tally>);

impl Tallies {
    pub fn new(registry: &Registry) -> Tallies {
        Tallies(registry.kinds().into_iter().map(|kind| (kind, Tally::default())).collect())
    }

    pub fn count_turn(&mut self, role: &RoleId, turn: &Turn) {
        let Some(tally) = self.0.get_mut(role.kind()) else { return };
        let has_failed = matches!(turn.reply, Some(Ok((_, Err(_))))) && !turn.is_repeat
            || turn.resolved.iter().any(|(.., result)| result.is_err());
        tally.turns += 1;
        tally.errors += u64::from(has_failed || turn.warning.is_some());
    }

    pub fn count_read(&mut self, role: &RoleId, has_failed: bool) {
        let Some(tally) = self.0.get_mut(role.kind()) else { return };
        tally.reads += 1;
        tally.errors += u64::from(has_failed);
    }
}
