//! The start of a peer whose folder an operator has put back from a backup of the whole fabric.
//!
//! The fabric ran on after the backup, and outside resources and clients remember its generations,
//! effect numbers and pins. All of those grow with the view's version. So the peer takes up no slot
//! until the fabric has skipped the versions that may have been used.

use crate::anti_entropy::CopyState;
use selvedge_types::{PeerId, SlotConfig, TrustLevel, ViewVersion};
use selvedge_view::View;

/// Every restore skips at least this many versions.
const LEAST_SKIP: u64 = 1 << 24;
/// It also skips to a count of the time, so that two restores of one backup use other versions.
const MS_PER_VERSION: u64 = 250;
/// That count begins with the year 2026, and ends where an effect's number stops fitting an `i64`.
const FIRST_MS: u64 = 1_767_225_600_000;
const LAST_COUNT: u64 = (1 << 31) - LEAST_SKIP;

#[derive(Default)]
pub struct Restore {
    /// The folder's own view.
    backed_up: Option<ViewVersion>,
    has_asked: bool,
}

impl Restore {
    /// Call it with each view, beginning with the folder's.
    pub fn on_view(&mut self, view: &View) {
        self.backed_up.get_or_insert(view.version());
    }

    /// Whether the fabric has skipped. Another folder's view, and so its request, may be a little older.
    pub fn is_done(&self, view: &View) -> bool {
        self.backed_up.is_some_and(|version| view.version().0 > version.0 + LEAST_SKIP / 2)
    }

    /// The version to ask for. It is given once, and only when every peer knows the request.
    pub fn request(&mut self, view: &View, wall_ms: u64) -> Option<ViewVersion> {
        if self.is_done(view) || view.rules() < 3 || core::mem::replace(&mut self.has_asked, true) {
            return None;
        }
        let by_clock = Some(wall_ms.saturating_sub(FIRST_MS) / MS_PER_VERSION);
        let by_clock = by_clock.filter(|&count| count <= LAST_COUNT).unwrap_or(0);
        Some(ViewVersion(by_clock.max(view.version().0 + LEAST_SKIP)))
    }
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
