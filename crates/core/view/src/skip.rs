//! How far the first view of a new history skips.
//!
//! No folder knows how many versions its parent has used, so the clock gives a guess. Where that is too
//! low, pins keep apart by chance, and effects by their origins.

use selvedge_types::{Cx, Source, ViewVersion};

/// A restore skips to a count of the time, so that each of several uses other versions.
const MS_PER_VERSION: u64 = 250;
/// That count begins with the year 2026, and ends where an effect's number stops fitting an `i64`.
const FIRST_MS: u64 = 1_767_225_600_000;
const LAST_COUNT: u64 = (1 << 31) - BLIND_SKIP;
/// It goes so far beyond the count, since a fabric may make views faster for a while.
const LEAD: u64 = 1 << 20;
/// A clock that would skip fewer versions than this is taken for wrong.
const LEAST_SKIP: u64 = 1 << 12;
/// So many are skipped then, and by chance up to as many again.
const BLIND_SKIP: u64 = 1 << 24;
/// The same for a take-over. Its folders are as a rule the newest, and a fabric may need many in a row.
const BLIND_TAKE_OVER: u64 = 1 << 18;

/// The version to which a history of this `source` skips from `version`.
pub fn skip_target(cx: &mut Cx, source: Source, version: ViewVersion) -> ViewVersion {
    let blind = if matches!(source, Source::TakeOver(_)) { BLIND_TAKE_OVER } else { BLIND_SKIP };
    ViewVersion(target(version.0, cx.wall_ms, blind + cx.rng.u64() % blind))
}

/// It grows with the clock even where an earlier restore has left `version`
/// ahead of that, since only half of such a lead is kept.
fn target(version: u64, wall_ms: u64, blind: u64) -> u64 {
    let count = wall_ms.saturating_sub(FIRST_MS) / MS_PER_VERSION;
    let target = count + LEAD + version.saturating_sub(count) / 2;
    let is_credible = (1..=LAST_COUNT).contains(&count) && target >= version + LEAST_SKIP;
    if is_credible { target } else { version + blind }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = FIRST_MS + 400 * 86_400_000;
    const MINUTE: u64 = 60_000;

    #[test]
    fn each_restore_passes_the_one_before_even_if_its_backup_followed_a_restore() {
        let (mut backup, mut used, mut now) = (50, 150, NOW);
        for _ in 0..8 {
            for _ in 0..2 {
                now += MINUTE;
                assert!(target(backup, now, 0) > used, "{backup} at {now}");
                used = target(backup, now, 0) + 100;
            }
            backup = used - 50;
        }
    }

    #[test]
    fn a_wrong_clock_still_skips() {
        let backup = target(50, NOW, 0);
        for wall_ms in [0, FIRST_MS + MINUTE, NOW - 30 * 86_400_000, u64::MAX] {
            assert_eq!(target(backup, wall_ms, 7), backup + 7);
        }
    }
}
