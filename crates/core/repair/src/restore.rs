//! The start of a peer whose folder an operator has put back from a backup of the whole fabric.
//!
//! The fabric ran on after the backup, and outside resources and clients remember its generations,
//! effect numbers and pins. All of those grow with the view's version. So the peer takes up no slot
//! until the fabric has skipped the versions that may have been used.
//!
//! No folder knows how many those are, so the clock gives a guess. Where that is too low, pins keep
//! apart by chance, and effects by their origins.

use crate::anti_entropy::CopyState;
use alloc::vec::Vec;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::{Cx, PeerId, SlotConfig, SlotId, TrustLevel, ViewVersion};
use selvedge_view::View;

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

/// What is left of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restoring {
    /// The fabric has yet to skip the views since the backup.
    Skipping,
    /// The folder has slots that are in doubt, until they have been compared with the other holders'.
    Comparing,
}

/// Follows the restore of this peer's folder from a backup.
pub struct Restore {
    /// How far it has got.
    pub stage: Restoring,
    /// The folder's own view.
    backed_up: Option<ViewVersion>,
    has_asked: bool,
    /// The folder's slots that may still be in doubt, once the peer has taken them up.
    doubted: Option<Vec<SlotId>>,
}

impl Restore {
    /// One that has got as far as `stage`.
    pub fn new(stage: Restoring) -> Restore {
        Restore { stage, backed_up: None, has_asked: false, doubted: None }
    }

    /// Call it with each view, beginning with the folder's.
    pub fn on_view(&mut self, view: &View) {
        if view.version().0 >= self.backed_up.get_or_insert(view.version()).0 + LEAST_SKIP {
            self.stage = Restoring::Comparing;
        }
    }

    /// The version to ask for, the first time.
    pub fn request(&mut self, cx: &mut Cx, view: &View) -> Option<ViewVersion> {
        if core::mem::replace(&mut self.has_asked, true) {
            return None;
        }
        Some(ViewVersion(target(view.version().0, cx.wall_ms, cx.rng.u64())))
    }

    /// Whether the operator's word is needed no longer. It covers the backup, and no later fault.
    pub fn is_over(&mut self, store: &LocalStore) -> bool {
        if store.me().is_none() {
            return false;
        }
        let all = || store.slots.iter().map(|(slot, _)| slot).collect();
        let doubted = self.doubted.get_or_insert_with(all);
        let trust_level = |slot| store.slots.get(slot).map(|held| held.trust_level);
        while doubted.pop_if(|slot| trust_level(*slot) != Some(TrustLevel::Doubted)).is_some() {}
        doubted.is_empty()
    }
}

/// Whether the fabric may be a restored one that has yet to skip. A new peer has no mark, nor has
/// one whose archive was lost. But neither can be handed a slot, or catch up on one, until the marked
/// holders have taken theirs up.
pub fn may_precede_skip(store: &LocalStore) -> bool {
    let Some(me) = store.me() else { return true };
    !store.slots.iter().any(|(_, held)| {
        held.trust_level != TrustLevel::Blank
            && held.config.holders.contains(&me)
            && held.config.missing.is_empty()
    })
}

/// The version to skip to. It grows with the clock even where an earlier restore has left `version`
/// ahead of that, since only half of such a lead is kept.
fn target(version: u64, wall_ms: u64, chance: u64) -> u64 {
    let count = wall_ms.saturating_sub(FIRST_MS) / MS_PER_VERSION;
    let target = count + LEAD + version.saturating_sub(count) / 2;
    let is_credible = (1..=LAST_COUNT).contains(&count) && target >= version + LEAST_SKIP;
    if is_credible { target } else { version + BLIND_SKIP + chance % BLIND_SKIP }
}

/// Whether a restored holder that has taken these `copies` has everything. A restored folder is in
/// doubt as after a loss of power, but the operator has vouched for it. One archive may be lost.
pub fn is_vouched_for(config: &SlotConfig, copies: &[(PeerId, CopyState)]) -> bool {
    let has_answered = |holder: &PeerId| copies.iter().any(|(peer, _)| peer == holder);
    let is_blank = |(peer, copy): &&(PeerId, CopyState)| {
        config.holders.contains(peer) && copy.trust_level == TrustLevel::Blank
    };
    config.missing.is_empty()
        && config.holders.iter().all(has_answered)
        && copies.iter().filter(is_blank).count() <= 1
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
            assert_eq!(target(backup, wall_ms, 7), backup + BLIND_SKIP + 7);
        }
    }
}
