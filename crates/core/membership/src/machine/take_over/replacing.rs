//! A take-over ends the history that it has replaced, wherever it can reach that.
//!
//! Its peers go on greeting the addresses and names that it has left, since forgotten machines may reboot
//! there. But it may have been a rehearsal on copies. So a majority stops only if it has started cold
//! after the take-over, and one that is found to go on is left alone for good.

use crate::Sighting;
use crate::machine::Membership;
use crate::machine::strangers::{Difference, PATIENCE};
use crate::view_log::Replaced;
use crate::wire::{MembershipMessage as Message, TakeOverMessage};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};
use selvedge_types::net::{Endpoint, Sender, SocketAddr};
use selvedge_types::{Cx, Duration, History, SmolStr, Time};
use selvedge_view::View;

const GREET_EVERY: Duration = Duration::from_secs(1);
/// Each peer greets so many addresses, and passes an answer on to so many fellows. More than half of the
/// roster takes part, so that leaves out no address.
const EACH: usize = 3;
/// A folder remembers so many take-overs.
const KEPT: usize = 4;
/// A majority that has been greeted for so long has lost all who would stop.
const OUTLASTS: Duration = Duration::from_secs(20);

/// This process's part on either side.
#[derive(Default)]
pub(super) struct Replacing {
    greet_at: Time,
    /// Where the names that it greets were last found to lead.
    leads: BTreeMap<SmolStr, Vec<SocketAddr>>,
    admitted_at: Option<Time>,
    /// Whether it had a majority when it was last greeted, since when that has been so, and when that was.
    greeted: Option<(bool, Time, Time)>,
    has_vacated: bool,
}

impl Membership {
    /// Whether the process has ended for a take-over, so that no other may start on its folder.
    pub fn has_vacated(&self) -> bool {
        self.take_overs.replacing.has_vacated
    }

    /// Whether the fabric that this one was taken over from has been found to go on.
    pub(in crate::machine) fn is_rehearsal(&self) -> bool {
        let is_own = |it: &&Replaced| it.by.may_become(self.history());
        self.view_log.replaced.iter().rfind(is_own).is_some_and(|it| it.goes_on)
    }

    /// Records this peer's share of the addresses in `view` at which none of the `party` is.
    pub(super) fn note_replaced(&mut self, cx: &Cx, view: &View, party: &[Sighting]) {
        let (by, taken) = (self.history(), BTreeSet::from_iter(party.iter().map(|it| it.address)));
        let left = view.members().map(|it| it.1).filter(|it| !taken.contains(&it.address));
        let left = Vec::from_iter(left);
        let rank = party.iter().position(|it| Some(it.peer) == self.presence.id);
        let Some(rank) = rank.filter(|_| by.is_pending() && !left.is_empty()) else { return };
        let share = left.iter().cycle().skip(rank * left.len() / party.len());
        let share = share.take(EACH.min(left.len()));
        let addresses = share.clone().map(|it| it.address).collect();
        let anchors = share.filter_map(|it| it.anchor.clone());
        let names = anchors.filter(|it| it.parse::<SocketAddr>().is_err()).collect();
        self.view_log.change_replaced(|all| {
            all.retain(|it| it.by.taken_over(0) != by.taken_over(0));
            all.drain(..all.len().saturating_sub(KEPT - 1));
            all.push(Replaced { by, wall_ms: cx.wall_ms, addresses, names, goes_on: false });
        });
    }

    /// Greets those addresses if that is due, and says when it next will be.
    pub(in crate::machine) fn greet_replaced(&mut self, cx: &mut Cx, view: &View) -> Time {
        let may_greet = !self.history().is_pending() && self.has_majority(cx.now);
        let replacing = &mut self.take_overs.replacing;
        replacing.admitted_at = replacing.admitted_at.or(self.presence.me().map(|_| cx.now));
        if self.view_log.replaced.is_empty() {
            return Time::NEVER;
        }
        if replacing.greet_at <= cx.now {
            replacing.greet_at = cx.now + GREET_EVERY;
            let is_taken = |it| view.peer_at(Endpoint::Peer(it)).is_some_and(|it| view.is_up(it));
            for it in self.view_log.replaced.iter().filter(|_| may_greet) {
                let age = Duration::from_millis(cx.wall_ms.saturating_sub(it.wall_ms));
                let greeting =
                    TakeOverMessage::Replaced { by: it.by, age: (!it.goes_on).then_some(age) };
                let greeting = Message::TakeOver(greeting);
                let mut all = BTreeSet::from_iter(it.addresses.iter().copied());
                for name in &it.names {
                    all.extend(replacing.leads.entry(name.clone()).or_default().iter());
                    self.own_name.look_up(cx, name, None);
                }
                all.into_iter().filter(|&it| !is_taken(it)).for_each(|to| greeting.send(cx, to));
            }
        }
        replacing.greet_at
    }

    /// Takes the resolver's answer for any name.
    pub(in crate::machine) fn on_left_name_leads(&mut self, name: &SmolStr, found: &[SocketAddr]) {
        if let Some(leads) = self.take_overs.replacing.leads.get_mut(name) {
            *leads = found.iter().copied().take(EACH).collect();
        }
    }

    /// Takes such a greeting. The take-over is `age` old, unless it is known to have been a rehearsal.
    pub(super) fn on_replaced(
        &mut self,
        cx: &mut Cx,
        (from, sender): (SocketAddr, Sender),
        by: History,
        age: Option<Duration>,
    ) {
        let own = self.history();
        if own.is_pending() || own.taken_over(0) != by.taken_over(0) || self.is_borrowing() {
            return;
        }
        let has_majority = self.has_majority(cx.now);
        let view = self.view.as_ref().expect("a peer with no view takes no part");
        let admitted = self.presence.member(view).map(|it| it.admitted).unwrap_or_default();
        let cold_start = view.last_cold_start().unwrap_or_default();
        let replacing = &mut self.take_overs.replacing;
        let unbroken =
            replacing.greeted.filter(|it| it.0 == has_majority && cx.now - it.2 < PATIENCE);
        let since = unbroken.map_or(cx.now, |it| it.1);
        replacing.greeted = Some((has_majority, since, cx.now));
        let (mut stops, mut goes_on) = (false, false);
        if let Some(age) = age {
            let is_later = replacing.admitted_at.is_none_or(|at| cx.now - at < age);
            stops = !self.presence.was_admitted
                || is_later && cold_start >= admitted
                || !has_majority && cx.now - since >= PATIENCE;
            goes_on =
                has_majority && (!is_later && cold_start <= admitted || cx.now - since >= OUTLASTS);
        }
        if stops {
            cx.mark("member-replaced-stops");
            replacing.has_vacated = true;
            let theirs = sender.history;
            let cause = format!(
                "this folder belongs to {own}, and the peer at {from} to {theirs}, which has replaced \
                 that. The folder keeps its data. To join that fabric, start this peer on an empty folder"
            );
            return self.halt(cx, cause);
        }
        self.note_stranger(cx, from, sender, Difference::History(sender.history));
        Message::TakeOver(TakeOverMessage::Runs { by, goes_on }).send(cx, from);
    }

    /// Takes the answer of a peer that has not stopped, or a fellow's word of one.
    pub(super) fn on_replaced_runs(
        &mut self,
        cx: &mut Cx,
        (from, sender): (SocketAddr, Sender),
        by: History,
        goes_on: bool,
    ) {
        if sender.history != self.history() {
            self.note_stranger(cx, from, sender, Difference::History(sender.history));
        }
        let at = self.view_log.replaced.iter().position(|it| it.by == by && !it.goes_on);
        let Some((at, view)) = at.filter(|_| goes_on).zip(self.view.clone()) else { return };
        cx.mark("member-finds-rehearsal");
        self.view_log.change_replaced(|all| all[at].goes_on = true);
        // Others may greet only peers that are down, and would end those as they start.
        let ring =
            view.members().chain(view.members()).skip_while(|it| Some(it.0) != self.presence.id);
        for (_, member) in ring.skip(1).filter(|(_, it)| it.is_up()).take(EACH) {
            Message::TakeOver(TakeOverMessage::Runs { by, goes_on }).send(cx, member.address);
        }
    }
}
