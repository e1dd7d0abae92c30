//! What a change to a dataset rests on, so that one which its sender has given up can't act later.
//!
//! A sender that still waits takes a new basis, and sends the change again.

use super::{Commit, Settings, records::Record, skips::last_skipped};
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
    /// Only edits with no settings have come since this revision. If it is set, more of those don't
    /// outdate the change, unless that replaces the whole tree. A far sender could not outrun them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edited_since: Option<u64>,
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
    /// Counts a change, unless one that it may not pass has come since its basis.
    pub fn revise(&mut self, cx: &mut Context, basis: Option<Basis>) -> Result {
        let oldest = |it: Basis| it.edited_since.and(self.edited_since).unwrap_or(self.revision);
        let holds = |it: Basis| (oldest(it)..=self.revision).contains(&it.revision);
        ensure!(basis.is_none_or(holds), "{OUTDATED}");
        (self.revision, self.edited_since) = (self.revision.max(last_skipped(cx)) + 1, None);
        Ok(())
    }

    /// The same for a commit.
    pub fn revise_by(&mut self, cx: &mut Context, commit: &Commit) -> Result {
        let (is_edit, since) =
            (commit.edited.is_some(), self.edited_since.unwrap_or(self.revision));
        let basis = commit
            .basis
            .map(|it| Basis { edited_since: it.edited_since.filter(|_| is_edit), ..it });
        let is_plain = is_edit && commit.settings == Settings::default();
        let has_skipped = self.revision < last_skipped(cx);
        self.revise(cx, basis)?;
        self.edited_since = (is_plain && !has_skipped).then_some(since);
        Ok(())
    }
}
