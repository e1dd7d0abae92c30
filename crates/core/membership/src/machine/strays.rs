//! A start votes only at the address that its view lists.
//!
//! Nothing in a folder can show that it is no copy, and the one that was left at the listed address may
//! start again with all its rights. So a start anywhere else is a *stray*, and has the rights of a
//! newcomer: it neither votes nor proposes, and a fabric that runs without it may admit it.

use super::Membership;
use crate::requests::ChangeRequest;
use crate::wire::MembershipMessage as Message;
use alloc::string::{String, ToString};
use alloc::{collections::BTreeMap, format, vec::Vec};
use selvedge_types::{Cx, Duration, PeerId, Time, net::SocketAddr};
use selvedge_view::View;

/// So many members are drawn for each question.
const ASKED: usize = 3;
/// So many seeds are too, in turn. A take-over finds a peer behind NAT only through one that it has reached.
const SEEDS_ASKED: usize = 3;
/// How long an answer counts.
const ANSWER_LIFE: Duration = Duration::from_secs(3);
/// How long a status names a stray that has asked.
const NAMED_FOR: Duration = Duration::from_secs(15);

/// A stray's search for a fabric that runs.
#[derive(Default)]
pub(super) struct Search {
    ask_at: Time,
    next_seed: usize,
    /// Who last had a majority, and when.
    found: Option<(SocketAddr, Time)>,
    /// The strays that have asked this peer, and when.
    askers: BTreeMap<SocketAddr, Time>,
    /// The members whose strays have asked, whether or not it has a majority, and when they last did.
    strays: BTreeMap<PeerId, Time>,
}

impl Membership {
    /// Whether this process has no vote, since its view lists its peer elsewhere.
    pub fn is_stray(&self) -> bool {
        self.view.as_ref().is_some_and(|view| self.presence.is_stray(view))
    }

    /// Whether it is known to be elsewhere, and does not only wait for others to look its name up.
    fn is_elsewhere(&self, view: &View) -> bool {
        self.presence.is_misplaced(view)
            || self.presence.is_stray(view) && self.own_name.objection.is_some()
    }

    /// Where it is listed, if it is known to be elsewhere.
    pub fn listed_at(&self) -> Option<String> {
        let member =
            self.presence.member(self.view.as_ref().filter(|it| self.is_elsewhere(it))?)?;
        Some(member.anchor.as_ref().map_or(member.address.to_string(), ToString::to_string))
    }

    /// Whether this is a stray that may not ask for its place. A fabric that needs the originals' votes
    /// would otherwise have them vote their own old copies in.
    pub(super) fn holds_back(&self, view: &View) -> bool {
        self.presence.is_stray(view) && self.search.found.is_none()
    }

    /// Why this process is not admitted, if it is a stray that has found no fabric to admit it.
    pub fn wait_as_stray(&self) -> Option<String> {
        if self.presence.is_withheld {
            let history = self.history();
            let advice = "Once all peers have started, give `selvedge take-over`";
            return Some(format!("its folder belongs to {history}, and it has no vote. {advice}"));
        }
        let listed = self.listed_at().filter(|_| self.search.found.is_none())?;
        let objection = self.own_name.objection.as_ref().map(|it| format!(" ({it})"));
        let objection = objection.unwrap_or_default();
        Some(format!(
            "it has no vote on a machine that is not at {listed}{objection}, where its view lists it, and it has \
             found no majority to admit it. Start enough peers where they are listed. If those will \
             never run again, give `selvedge take-over`"
        ))
    }

    /// The members whose strays have lately asked for a majority, while this peer has none.
    pub fn waiting_strays(&self, now: Time) -> Vec<PeerId> {
        let is_waiting = |at: Time| now - at < NAMED_FOR && !self.has_majority(now);
        self.search.strays.iter().filter(|it| is_waiting(*it.1)).map(|it| *it.0).collect()
    }

    /// Asks around while it is a stray, and says when it next will.
    pub(super) fn seek_fabric(&mut self, cx: &mut Cx, view: &View) -> Time {
        let Some(id) = self.presence.id.filter(|_| self.presence.is_stray(view)) else {
            return Time::NEVER;
        };
        let is_elsewhere = self.is_elsewhere(view);
        if !is_elsewhere && !self.own_name.is_overdue() {
            return Time::NEVER;
        }
        if self.search.found.take_if(|(_, at)| cx.now - *at > ANSWER_LIFE).is_some() {
            self.drop_own(|request| matches!(request, ChangeRequest::Admit { .. }));
        }
        if self.search.ask_at <= cx.now {
            self.search.ask_at = cx.now + self.tuning.repeat;
            let draw = cx.rng.below(1 << 31) as usize;
            let members = view.members().chain(view.members()).skip(draw % view.roster_len());
            let seeds = &self.presence.identity.seeds;
            self.search.next_seed = (self.search.next_seed + SEEDS_ASKED) % seeds.len().max(1);
            let seeds = seeds
                .iter()
                .chain(seeds)
                .skip(self.search.next_seed)
                .take(SEEDS_ASKED.min(seeds.len()));
            let known = seeds.copied().chain(self.search.found.map(|it| it.0));
            for to in members.take(ASKED).map(|(_, member)| member.address).chain(known) {
                Message::AskForMajority(is_elsewhere.then_some(id)).send(cx, to);
            }
        }
        self.search.ask_at
    }

    /// An earlier proof may rest on originals that have just crashed.
    pub(super) fn on_ask_for_majority(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        peer: Option<PeerId>,
    ) {
        let listed =
            peer.filter(|&peer| self.view.as_ref().is_some_and(|it| it.member(peer).is_some()));
        self.search.strays.extend(listed.map(|peer| (peer, cx.now)));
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
        if self.is_stray() && self.search.found.replace((at, cx.now)).is_none() {
            self.ask_for_needs(cx);
        }
    }
}
