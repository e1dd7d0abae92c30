//! Keeps copies of folders from running as a second fabric.
//!
//! The folder that was copied can't know of it, and may start again with all its rights. So the copy
//! is the one to hold back. At another address than its peer's it is a *stray*, and has the rights of a
//! newcomer: it neither votes nor proposes, and a fabric that runs without it may admit it.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use selvedge_types::{Cx, Time};
use selvedge_view::View;

/// Why a stray is not admitted.
pub(super) const WAIT: &str = "its folder is a copy from another address, and has no vote while the \
    original could run. If the original will never start again, delete the file HOME-* from this \
    folder, and start the peer again. For a backup, use `selvedge restore`";

/// So many members are greeted at a time.
const GREETED: usize = 3;

/// A stray's search for a fabric that runs.
#[derive(Default)]
pub(super) struct Search {
    greet_at: Time,
    has_found: bool,
}

impl Membership {
    /// Takes word, right after the boot, that the folder is a copy of one that may still run.
    pub fn start_as_copy(&mut self) {
        assert!(!self.view_log.is_open(), "a copy is noted before it could vote");
        self.presence.is_copy = true;
    }

    /// Whether this is a stray that may not ask for its place yet. Peers that all restart would
    /// otherwise vote their own old copies in.
    pub(super) fn holds_back(&self, view: &View) -> bool {
        self.presence.is_stray(view) && !self.search.has_found
    }

    /// Greets members while it holds back, and says when it next will.
    pub(super) fn seek_fabric(&mut self, cx: &mut Cx, view: &View) -> Time {
        if !self.holds_back(view) {
            return Time::NEVER;
        }
        if self.search.greet_at <= cx.now {
            self.search.greet_at = cx.now + self.tuning.repeat;
            let first = cx.rng.below(view.roster_len() as u64) as usize;
            let members = view.members().chain(view.members()).skip(first).take(GREETED);
            members.for_each(|(_, member)| Message::Hello.send(cx, member.address));
        }
        self.search.greet_at
    }

    /// A process that a view has admitted has answered a greeting.
    pub(super) fn on_fabric_found(&mut self, cx: &mut Cx) {
        if self.presence.is_copy && !core::mem::replace(&mut self.search.has_found, true) {
            self.ask_for_needs(cx);
        }
    }
}
