//! When the comparisons of a peer that has come back give way to requests.
//!
//! It is not ready before the last of them, so they keep a fixed pace. But where most peers have
//! stayed, nothing else waits for it, and its first seconds belong to its callers' backlog.

use selvedge_holder::local_store::LocalStore;
use selvedge_net::Remotes;
use selvedge_types::net::LATE;
use selvedge_types::{Duration, Time};

/// The backlog takes this long to show as a delay.
const FIRST_RUSH: Duration = Duration::from_secs(2);
/// No lateness holds the comparisons up for longer.
const LONGEST_RUSH: Duration = Duration::from_secs(8);

/// A return that the peer has yet to catch up with.
#[derive(Clone, Copy)]
pub(super) struct Returning {
    since: Time,
    have_most_stayed: bool,
    /// On a full host a process finds no queue now and then, so one is enough.
    has_been_late: bool,
}

impl Returning {
    /// What follows `before` in a new view.
    pub fn on_view(before: Option<Returning>, now: Time, store: &LocalStore) -> Option<Returning> {
        let stayed = || store.view.members().filter(|(_, it)| it.settled).count();
        store.slots.is_behind_in_any().then(|| Returning {
            since: before.map_or(now, |it| it.since),
            has_been_late: before.is_some_and(|it| it.has_been_late),
            have_most_stayed: 2 * stayed() > store.view.roster_len(),
        })
    }

    /// Whether its turns rest as those of any other comparisons do.
    pub fn gives_way(&mut self, now: Time, remotes: &Remotes) -> bool {
        self.has_been_late |= remotes.own(now) > LATE / 2;
        let rush = if self.has_been_late { LONGEST_RUSH } else { FIRST_RUSH };
        self.have_most_stayed && now - self.since < rush
    }
}
