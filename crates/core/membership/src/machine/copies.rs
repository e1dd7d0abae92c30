//! Keeps copies of folders from running as a second fabric.
//!
//! The folder that was copied can't know of it, and may start again with all its rights. So the copy
//! is the one to hold back. At another address than its peer's it is a *stray*, and has the rights of a
//! newcomer: it neither votes nor proposes, and a fabric that runs without it may admit it.

use super::Membership;
use crate::requests::ChangeRequest;
use crate::wire::MembershipMessage as Message;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time, net::SocketAddr};
use selvedge_view::View;

/// Why a stray is not admitted.
pub(super) const WAIT: &str = "its folder is a copy from another address, and has no vote while the \
    original could run. If the original will never start again, delete the file HOME-* from this \
    folder, and start the peer again. For a backup, use `selvedge restore`";

/// So many members are drawn for each question.
const ASKED: usize = 3;
/// How long an answer counts.
const ANSWER_LIFE: Duration = Duration::from_secs(3);
/// How long a status names a stray that has asked.
const NAMED_FOR: Duration = Duration::from_secs(15);

/// A stray's search for a fabric that runs.
#[derive(Default)]
pub(super) struct Search {
    ask_at: Time,
    /// Who last had a majority, and when.
    found: Option<(SocketAddr, Time)>,
    /// The strays that have asked this peer, and when.
    askers: BTreeMap<SocketAddr, Time>,
    /// The members whose strays have asked, whether or not it has a majority, and when they last did.
    strays: BTreeMap<PeerId, Time>,
}

impl Membership {
    /// Takes word, right after the boot, that the folder is a copy of one that may still run.
    pub fn start_as_copy(&mut self) {
        assert!(!self.view_log.is_open(), "a copy is noted before it could vote");
        self.presence.is_copy = true;
    }

    /// Whether this is a stray that may not ask for its place. A fabric that needs the originals' votes
    /// would otherwise have them vote their own old copies in.
    pub(super) fn holds_back(&self, view: &View) -> bool {
        self.presence.is_stray(view) && self.search.found.is_none()
    }

    /// Why this process is not admitted, if it waits as a copy.
    pub fn wait_as_copy(&self) -> Option<&'static str> {
        self.view.as_ref().filter(|view| self.holds_back(view)).map(|_| WAIT)
    }

    /// The members whose copies have lately asked for a majority, while this peer has none.
    pub fn waiting_copies(&self, now: Time) -> Vec<PeerId> {
        let is_waiting = |at: Time| now - at < NAMED_FOR && !self.has_majority(now);
        self.search.strays.iter().filter(|it| is_waiting(*it.1)).map(|it| *it.0).collect()
    }

    /// Asks around while it is a stray, and says when it next will.
    pub(super) fn seek_fabric(&mut self, cx: &mut Cx, view: &View) -> Time {
        let Some(id) = self.presence.id.filter(|_| self.presence.is_stray(view)) else {
            return Time::NEVER;
        };
        if self.search.found.take_if(|(_, at)| cx.now - *at > ANSWER_LIFE).is_some() {
            self.drop_own(|request| matches!(request, ChangeRequest::Admit { .. }));
        }
        if self.search.ask_at <= cx.now {
            self.search.ask_at = cx.now + self.tuning.repeat;
            let draw = cx.rng.below(1 << 31) as usize;
            let members = view.members().chain(view.members()).skip(draw % view.roster_len());
            let seeds = &self.presence.identity.seeds;
            let seed = seeds.get(draw % seeds.len().max(1)).copied();
            let known = seed.into_iter().chain(self.search.found.map(|it| it.0));
            for to in members.take(ASKED).map(|(_, member)| member.address).chain(known) {
                Message::AskForMajority(id).send(cx, to);
            }
        }
        self.search.ask_at
    }

    /// An earlier proof may rest on originals that have just crashed.
    pub(super) fn on_ask_for_majority(&mut self, cx: &mut Cx, from: SocketAddr, peer: PeerId) {
        if self.view.as_ref().is_some_and(|view| view.member(peer).is_some()) {
            self.search.strays.insert(peer, cx.now);
        }
        if self.has_majority(cx.now) {
            self.search.askers.entry(from).or_insert(cx.now);
            self.want_proof(cx);
        }
    }

    pub(super) fn answer_strays(&mut self, cx: &mut Cx) {
        let proven = self.proven_since();
        for (to, _) in self.search.askers.extract_if(.., |_, asked| Some(*asked) <= proven) {
            Message::HasMajority.send(cx, to);
        }
    }

    pub(super) fn on_fabric_found(&mut self, cx: &mut Cx, at: SocketAddr) {
        if self.presence.is_copy && self.search.found.replace((at, cx.now)).is_none() {
            self.ask_for_needs(cx);
        }
    }
}
