//! What a change to a dataset rests on, so that one which its sender has given up can't act later.
//!
//! A sender that still waits takes a new basis, and sends the change again.

use super::{records::Record, versions::NUMBERS_PER_VIEW};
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
    /// When its sender is known to have waited, by the catalog's clock.
    pub at_ms: u64,
    /// Whose clock that is. A later owner's may show any time.
    pub generation: Generation,
}

/// Refuses a change that may have been long on its way.
pub(super) fn check_age(cx: &Context, basis: Option<Basis>) -> Result {
    let is_young =
        |it: Basis| it.generation == cx.steady().0 && cx.now_ms().abs_diff(it.at_ms) < LIFE_MS;
    ensure!(basis.is_none_or(is_young), "{OUTDATED}");
    Ok(())
}

impl Record {
    /// Counts a change, unless another has come since its basis.
    pub fn revise(&mut self, cx: &mut Context, basis: Option<Basis>) -> Result {
        ensure!(basis.is_none_or(|it| it.revision == self.revision), "{OUTDATED}");
        self.revision = self.revision.max(cx.restored_in() * NUMBERS_PER_VIEW) + 1;
        Ok(())
    }
}
