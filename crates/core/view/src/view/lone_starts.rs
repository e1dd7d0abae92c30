//! Tells a fabric's own past from that of an old copy of its first folder.
//!
//! With its first credentials such a copy acts alone, and decides views and writes of its own. Each
//! start draws an incarnation, so the first of those views admits one that the fabric never had.

use super::View;
use super::draft::Draft;
use alloc::sync::Arc;
use selvedge_types::Incarnation;

/// How many starts a view keeps. A copy from before those can't show that it has not acted.
const KEPT: usize = 256;

impl View {
    /// Whether it has several peers for good, so that no later view has one.
    pub fn has_grown(&self) -> bool {
        self.rules() >= 4 && self.roster_len() > 1
    }

    /// Whether this view has one peer, and is no part of the past of `later`.
    pub fn is_fork_of(&self, later: &View) -> bool {
        let last = self.body.lone_starts.last().filter(|_| self.roster_len() == 1);
        last.is_some_and(|last| !later.body.lone_starts.contains(last))
    }
}

impl Draft<'_> {
    /// Call it with each incarnation that is admitted.
    pub(super) fn note_start(&mut self, incarnation: Incarnation) {
        if self.body.header.rules >= 4 && self.body.roster_len == 1 {
            let starts = Arc::make_mut(&mut self.body.lone_starts);
            starts.push(incarnation);
            starts.drain(..starts.len().saturating_sub(KEPT));
        }
    }
}
