//! A start votes under a DNS name only once its fellow members have found that the name leads to it.
//!
//! Many machines resolve their own names to themselves, whatever the DNS says, and so do their clones.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Cx, SmolStr, Time};
use selvedge_view::{ANCHOR_BYTES, View};

/// So many members are asked in each round, and further ones until so many are of other hosts.
const ASKED: usize = 16;
/// Further questions are dropped while the resolver has so many. They are repeated.
const MOST_LOOK_UPS: usize = 256;

/// The questions about names that this process asks and answers.
#[derive(Default)]
pub(super) struct OwnName {
    ask_at: Time,
    rounds: usize,
    /// The addresses that have had this round's question.
    asked: BTreeSet<SocketAddr>,
    /// Those that have had it once more, in return for their own.
    asked_back: BTreeSet<SocketAddr>,
    /// What the last member that did not vouch for the name has found.
    pub objection: Option<String>,
    /// The names that are being looked up, and who waits for each.
    look_ups: BTreeMap<SmolStr, BTreeSet<SocketAddr>>,
}

impl OwnName {
    /// Whether a whole round has passed with too few answers.
    pub fn is_overdue(&self) -> bool {
        self.rounds > 1
    }

    pub fn look_up(&mut self, cx: &mut Cx, name: &SmolStr, asker: Option<SocketAddr>) {
        if !self.look_ups.contains_key(name) {
            if self.look_ups.len() >= MOST_LOOK_UPS || name.len() > ANCHOR_BYTES {
                return;
            }
            cx.out.look_ups.push(name.clone());
        }
        self.look_ups.entry(name.clone()).or_default().extend(asker);
    }
}

impl Membership {
    /// Asks around while too few members have vouched, and says when it next will.
    pub(super) fn confirm_name(&mut self, cx: &mut Cx, view: &View) -> Time {
        if self.presence.unconfirmed_name(view).is_none() {
            return Time::NEVER;
        }
        if self.own_name.ask_at <= cx.now {
            let round = self.own_name.rounds;
            (self.own_name.ask_at, self.own_name.rounds) = (cx.now + self.tuning.repeat, round + 1);
            (self.own_name.asked, self.own_name.asked_back) = Default::default();
            // Each start begins after its own place, so that no member is asked by all.
            let first = self.presence.id.map_or(0, |it| it.0 as usize) + round * ASKED;
            let members = view.members().chain(view.members()).skip(first % view.roster_len());
            let members = Vec::from_iter(members.take(view.roster_len()));
            let others = members.iter().filter(|it| !self.presence.shares_host(view, it.0));
            let asked = Vec::from_iter(members.iter().take(ASKED).chain(others.take(ASKED)));
            for &(peer, member) in asked {
                if Some(peer) != self.presence.id && !self.presence.vouchers.contains(&peer) {
                    self.ask_for_name(cx, self.addresses.new_of(peer).unwrap_or(member.address));
                    // It may have moved too.
                    let name = member.anchor.iter().filter(|it| it.parse::<SocketAddr>().is_err());
                    name.for_each(|name| self.own_name.look_up(cx, name, None));
                }
            }
            let seeds = &self.presence.identity.seeds;
            if let Some(&seed) = seeds.get(round % seeds.len().max(1)) {
                self.ask_for_name(cx, seed);
            }
        }
        self.own_name.ask_at
    }

    fn ask_for_name(&mut self, cx: &mut Cx, to: SocketAddr) {
        if let Some(name) = self.view.as_ref().and_then(|it| self.presence.unconfirmed_name(it))
            && to != self.presence.identity.address
            && self.own_name.asked.insert(to)
        {
            Message::AskForName(name.clone()).send(cx, to);
        }
    }

    pub(super) fn on_ask_for_name(&mut self, cx: &mut Cx, from: SocketAddr, name: &SmolStr) {
        self.own_name.look_up(cx, name, Some(from));
        // It may have started since this round's question.
        if self.is_stray() && self.own_name.asked_back.insert(from) {
            self.own_name.asked.remove(&from);
            self.ask_for_name(cx, from);
        }
    }

    /// Takes the addresses that this machine's resolver has for a name in [`selvedge_types::Outputs::look_ups`].
    pub fn on_looked_up(&mut self, cx: &mut Cx, name: SmolStr, found: Vec<SocketAddr>) {
        let Some(askers) = self.own_name.look_ups.remove(&name).filter(|_| !self.is_halted) else {
            return;
        };
        found.iter().for_each(|&address| self.ask_for_name(cx, address));
        self.on_left_name_leads(&name, &found);
        let by = self.presence.identity.name.clone();
        let answer = Message::NameLeads { name, found, by };
        for &to in &askers {
            answer.send(cx, to);
        }
    }

    /// The peer `by` has `found` these addresses for `name`.
    pub(super) fn on_name_leads(
        &mut self,
        cx: &mut Cx,
        name: &SmolStr,
        found: &[SocketAddr],
        by: &SmolStr,
    ) {
        let (Some(view), presence) = (self.view.clone(), &mut self.presence) else { return };
        let is_fellow = |&peer: &_| Some(peer) != presence.id && !view.was_removed(by);
        let Some(peer) = view.find(by).filter(is_fellow) else { return };
        if presence.unconfirmed_name(&view) != Some(name) {
            return;
        }
        let (address, foothold) = (presence.identity.address, &presence.identity.foothold);
        let is_own = |it: &SocketAddr| *it == address || foothold.interfaces.contains(&it.ip());
        // A name that only its own machine knows, as a container's may be, leaves the listed number.
        let is_here = match found {
            [] => presence.member(&view).is_some_and(|it| it.address == address),
            found => found.iter().all(is_own),
        };
        if !is_here {
            self.own_name.objection = Some(format!("for the peer {by} it leads to {found:?}"));
            return;
        }
        presence.vouchers.insert(peer);
        if presence.unconfirmed_name(&view).is_none() {
            cx.mark("member-name-confirmed");
            self.own_name.objection = None;
            self.proposer_client.forgive();
            self.ask_for_needs(cx);
        }
    }

    /// The last answers were about another address or name.
    pub(super) fn forget_vouchers(&mut self) {
        self.presence.vouchers.clear();
        let look_ups = core::mem::take(&mut self.own_name.look_ups);
        self.own_name = OwnName { look_ups, ..OwnName::default() };
    }
}
