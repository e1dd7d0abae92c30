//! What a change to a dataset rests on, so that one which its sender has given up can't act later.
//!
//! A sender that still waits takes a new basis, and sends the change again.

use super::{records::Record, skips::last_skipped};
use selvedge_role::{Context, Result, ensure, stored};
use selvedge_types::Generation;

/// As long as a caller waits for one call.
const LIFE_MS: u64 = 10_000;

/// The refusal of a change whose basis has passed.
pub const OUTDATED: &str =
    "the dataset has changed since this change was asked for, or it came too late";

/// What the catalog last told the sender of a change.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// Rises with each of the dataset's publications, retirements and settings.
    pub revision: u64,
    /// When it was read, by the owner's steady clock, which nobody sets. A later owner has another.
    pub steady: (Generation, u64),
    /// The same by its wall clock, which may also count a time for which the machine slept.
    pub wall_ms: u64,
    /// How long before that its sender is last known to have waited.
    pub age_ms: u64,
}

/// Refuses a change that may have been long on its way.
pub(super) fn check_age(cx: &Context, basis: Option<Basis>) -> Result {
    let is_young = |it: Basis| {
        let passed = cx.ms_since(it.steady).max(cx.now_ms().abs_diff(it.wall_ms));
        it.steady.0 == cx.steady().0 && passed.saturating_add(it.age_ms) < LIFE_MS
    };
    ensure!(basis.is_none_or(is_young), "{OUTDATED}");
    Ok(())
}

impl Record {
    /// Counts a change, unless another has come since its basis.
    pub fn revise(&mut self, cx: &mut Context, basis: Option<Basis>) -> Result {
        ensure!(basis.is_none_or(|it| it.revision == self.revision), "{OUTDATED}");
        self.revision = self.revision.max(last_skipped(cx)) + 1;
        Ok(())
    }
}
