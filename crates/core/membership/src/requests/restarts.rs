//! The latest moments at which recent views' restarts can have begun, and members can have gone out
//! of reach or come back. A declared loss must not cover what came after it.

use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_types::{Duration, PeerId, Time, ViewVersion};
use selvedge_view::View;

/// No order is pressed for this long.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct AdmittedRestarts {
    /// When the last of each view's restarts began, at the latest.
    began: BTreeMap<ViewVersion, Time>,
    /// When a view last showed each running process go out of reach, or come back.
    turned: BTreeMap<PeerId, Time>,
    /// When views or time were last skipped, in which anyone may have restarted.
    skipped_at: Time,
}

impl AdmittedRestarts {
    pub fn on_skip(&mut self, now: Time) {
        self.skipped_at = now;
    }

    pub fn on_view(&mut self, now: Time, version: ViewVersion, last: Option<Time>) {
        self.began.extend(last.map(|last| (version, last)));
        while let Some(oldest) = self.began.first_entry().filter(|it| now - *it.get() > KEPT_FOR) {
            oldest.remove();
        }
    }

    pub fn on_turn(&mut self, now: Time, peer: PeerId) {
        self.turned.insert(peer, now);
    }

    /// Whether `peer` may have gone out of reach or come back after `moment`.
    pub fn has_turned_after(&self, moment: Time, peer: PeerId) -> bool {
        self.turned.get(&peer).is_some_and(|&at| at > moment)
    }

    /// Whether one of `peers` may have started after `moment`.
    pub fn has_any_after(&self, moment: Time, view: &View, peers: &BTreeSet<PeerId>) -> bool {
        let members = peers.iter().filter_map(|&peer| view.member(peer));
        let mut began = members.filter_map(|member| self.began.get(&member.admitted));
        self.skipped_at > moment || began.any(|&began| began > moment)
    }
}
