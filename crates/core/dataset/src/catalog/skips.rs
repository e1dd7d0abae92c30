//! The numbers that restores have passed by, which another history may have given to versions.

use super::records::{DATASETS, NOT_SKIPPED, Record, SKIPPED, VERSIONS};
use alloc::string::String;
use selvedge_role::{Context, Result};

/// A restore skips so many of a dataset's numbers and revisions with each view, and so thousands for each second.
const NUMBERS_PER_VIEW: u64 = 1000;

/// The highest number, revision or draft that may have been given before the last restore, or 0.
pub(super) fn last_skipped(cx: &Context) -> u64 {
    cx.restored_in() * NUMBERS_PER_VIEW
}

/// Whether a restore has passed a number by, or may have.
pub(super) fn is_skipped(cx: &Context, name: &str, number: u64) -> Result<bool> {
    let (key, record) =
        ((String::from(name), number), DATASETS.get(cx, &name.into())?.unwrap_or_default());
    if number > record.last {
        return Ok(number <= last_skipped(cx));
    } else if record.may_have_skipped(cx, number) {
        return Ok(!VERSIONS.contains(cx, &key) && !NOT_SKIPPED.contains(cx, &key));
    }
    let mut later = SKIPPED.range(cx, key..=(name.into(), u64::MAX));
    Ok(later.next().transpose()?.is_some_and(|(_, first)| first <= number))
}

impl Record {
    /// Whether an earlier release has gone on from the end of a skip that may have covered `number`.
    fn may_have_skipped(&self, cx: &Context, number: u64) -> bool {
        let end = number.next_multiple_of(NUMBERS_PER_VIEW);
        number > 0 && end < self.unnoted.unwrap_or(self.last) && end <= last_skipped(cx)
    }

    /// Takes the dataset's next number.
    pub fn next_number(&mut self, cx: &mut Context, name: &str) -> u64 {
        self.unnoted.get_or_insert(self.last);
        let passed = last_skipped(cx);
        if passed > self.last {
            SKIPPED.insert(cx, &(name.into(), passed), &(self.last + 1));
        }
        self.last = self.last.max(passed) + 1;
        self.last
    }

    /// Lets a repeat of a retirement succeed.
    pub fn note_retired(&self, cx: &mut Context, version: &(String, u64)) {
        if self.may_have_skipped(cx, version.1) {
            NOT_SKIPPED.insert(cx, version, &());
        }
    }
}
