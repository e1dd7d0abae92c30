//! A take-over ends the history that it has replaced, wherever it can reach that.
//!
//! Views list the addresses and names that it has left, and the members go on greeting those, since forgotten
//! machines may reboot there. But it may have been a rehearsal on copies. So a majority stops only if it has
//! started cold after the take-over, and none of it ran in between. One that is found to go on is left alone for good.

use crate::Sighting;
use crate::machine::Membership;
use crate::machine::strangers::{Difference, PATIENCE};
use crate::wire::{MembershipMessage as Message, TakeOverMessage};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, vec::Vec};
use selvedge_types::net::{Endpoint, Sender, SocketAddr};
use selvedge_types::{Cx, Duration, History, SmolStr, Time, ViewVersion};
use selvedge_view::{MemberRequest, Replaced, View};

const GREET_EVERY: Duration = Duration::from_secs(1);
/// Each peer records so many addresses, and greets at least so many. More than half of the roster
/// takes part, so that leaves out no address.
const EACH: usize = 3;
/// A process asks so many that may have run through its cold start, and waits so long for one.
const WITNESSES: usize = 16;
const WITNESS_WAIT: Duration = Duration::from_secs(2);
/// A process has its majority for about so long after a proof began.
const PROOF_HOLDS: Duration = Duration::from_secs(3);
/// It remembers so many cold starts that it has run through itself.
const COLD_STARTS_KEPT: usize = 8;
/// A folder that took no part asks its fellows so long for a take-over's age.
const AGE_WAIT: Duration = Duration::from_secs(20);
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
    /// When its last proof of a majority began.
    pub proven_since: Time,
    /// The last cold start in its view.
    cold_start: Option<ViewVersion>,
    /// For those since its admission: when it saw each, and when its last proof before that began.
    cold_starts: Vec<(Time, Time)>,
    /// When it began to ask its fellows whether they ran after the take-over.
    asked_at: Option<Time>,
    pub in_question_until: Time,
    /// The take-over after which one did.
    outlived: Option<History>,
    /// Since when it has asked for the age of each take-over.
    undated: Vec<(History, Time)>,
    has_vacated: bool,
}

impl Replacing {
    fn on_view(&mut self, now: Time, view: &View, is_listed: bool) {
        let cold_start = view.last_cold_start();
        let is_new = core::mem::replace(&mut self.cold_start, cold_start) != cold_start;
        if is_new && self.admitted_at.is_some() {
            self.cold_starts.drain(..self.cold_starts.len().saturating_sub(COLD_STARTS_KEPT - 1));
            self.cold_starts.push((now, self.proven_since));
        }
        self.admitted_at = self.admitted_at.or(is_listed.then_some(now));
    }

    /// Whether the process is from before a take-over of this `age`, and had a majority after it with no cold start.
    fn has_run_through(&self, now: Time, age: Duration) -> bool {
        let is_after = |at: Time| now - at < age;
        let next = self.cold_starts.iter().find(|it| is_after(it.0));
        self.admitted_at.is_some_and(|at| !is_after(at))
            && now - next.map_or(self.proven_since, |it| it.1) < age.saturating_add(PROOF_HOLDS)
    }

    pub fn on_fellow_ran(&mut self, by: History) {
        (self.outlived, self.asked_at, self.in_question_until) = (Some(by), None, Time(0));
    }
}

/// The part of `all` for the peer of this `rank` among so many `peers`.
fn share<T>(all: &[T], rank: usize, peers: usize) -> impl Iterator<Item = &T> + Clone {
    let count = EACH.max(all.len().div_ceil(peers)).min(all.len());
    all.iter().cycle().skip(rank * all.len() / peers).take(count)
}

impl Membership {
    /// Whether the process has ended for a take-over, so that no other may start on its folder.
    pub fn has_vacated(&self) -> bool {
        self.take_overs.replacing.has_vacated
    }

    /// Whether the fabric that this one was taken over from has been found to go on.
    pub(in crate::machine) fn is_rehearsal(&self) -> bool {
        let is_own = |it: &&Replaced| it.by.may_become(self.history());
        self.view.iter().flat_map(|it| it.replaced()).rfind(is_own).is_some_and(|it| it.goes_on)
    }

    /// Records this peer's share of the addresses in `view` at which none of the `party` is.
    pub(super) fn note_replaced(&mut self, cx: &Cx, view: &View, party: &[Sighting]) {
        let (by, taken) = (self.history(), BTreeSet::from_iter(party.iter().map(|it| it.address)));
        let left = view.members().map(|it| it.1).filter(|it| !taken.contains(&it.address));
        let left = Vec::from_iter(left);
        let rank = party.iter().position(|it| Some(it.peer) == self.presence.id);
        let Some(rank) = rank.filter(|_| by.is_pending() && !left.is_empty()) else { return };
        let share = share(&left, rank, party.len());
        let addresses = share.clone().map(|it| it.address).collect();
        let anchors = share.filter_map(|it| it.anchor.clone());
        let names = anchors.filter(|it| it.parse::<SocketAddr>().is_err()).collect();
        self.view_log.change_replaced(|all| {
            all.retain(|it| it.by.taken_over(0) != by.taken_over(0));
            all.drain(..all.len().saturating_sub(Replaced::KEPT - 1));
            all.push(Replaced { by, wall_ms: cx.wall_ms, addresses, names, goes_on: false });
        });
    }

    /// Greets its share of what views list if that is due, and says when it next will be.
    pub(in crate::machine) fn greet_replaced(&mut self, cx: &mut Cx, view: &View) -> Time {
        self.take_overs.replacing.on_view(cx.now, view, self.presence.me().is_some());
        if self.view_log.replaced.is_empty() && view.replaced().is_empty() {
            return Time::NEVER;
        }
        let may_greet = !self.history().is_pending() && self.has_majority(cx.now);
        if may_greet && self.take_overs.replacing.greet_at <= cx.now {
            self.take_overs.replacing.greet_at = cx.now + GREET_EVERY;
            let mut parts = self.view_log.replaced.iter().filter(|it| !it.addresses.is_empty());
            let unlisted = parts.find(|it| !view.lists_replaced(it)).cloned();
            let up = view.members().filter(|it| it.1.is_up());
            let rank = up.take_while(|it| Some(it.0) != self.presence.id).count();
            for it in view.replaced() {
                self.greet_share(cx, view, it, rank, view.up_count().max(1));
            }
            if let Some(own) = unlisted {
                self.greet_share(cx, view, &own, 0, 1);
                self.request_edit(cx, MemberRequest::Replaced(Box::new(own)));
            }
        }
        if may_greet { self.take_overs.replacing.greet_at } else { cx.now + GREET_EVERY }
    }

    fn greet_share(
        &mut self,
        cx: &mut Cx,
        view: &View,
        left: &Replaced,
        rank: usize,
        peers: usize,
    ) {
        let Some(age) = self.age_of(cx, left.by) else { return self.ask_age(cx, view, left) };
        let goes_on =
            view.replaced().iter().any(|it| it.by == left.by && it.goes_on) || left.goes_on;
        let greeting = TakeOverMessage::Replaced { by: left.by, age: (!goes_on).then_some(age) };
        let greeting = Message::TakeOver(greeting);
        let mut all = BTreeSet::from_iter(share(&left.addresses, rank, peers).copied());
        for name in share(&left.names, rank, peers) {
            all.extend(self.take_overs.replacing.leads.entry(name.clone()).or_default().iter());
            self.own_name.look_up(cx, name, None);
        }
        let is_taken = |it| view.peer_at(Endpoint::Peer(it)).is_some_and(|it| view.is_up(it));
        all.into_iter().filter(|&it| !is_taken(it)).for_each(|to| greeting.send(cx, to));
    }

    /// How long ago the take-over was, if this machine's clock has dated it.
    pub(super) fn age_of(&self, cx: &Cx, by: History) -> Option<Duration> {
        let own = self.view_log.replaced.iter().find(|it| it.by == by)?;
        Some(Duration::from_millis(cx.wall_ms.saturating_sub(own.wall_ms)))
    }

    /// Two machines' clocks may be hours apart, and an age that is too high would end a real fabric for a
    /// rehearsal. So the view's date counts only if no fellow has one of its own.
    fn ask_age(&mut self, cx: &mut Cx, view: &View, left: &Replaced) {
        let undated = &mut self.take_overs.replacing.undated;
        match undated.iter().find(|it| it.0 == left.by) {
            Some(it) if cx.now - it.1 >= AGE_WAIT => {
                return self.date_take_over(left.by, left.wall_ms);
            }
            Some(_) => {}
            None => undated.push((left.by, cx.now)),
        }
        let fellows = view.members().filter(|it| it.1.is_up() && Some(it.0) != self.presence.id);
        let fellows = Vec::from_iter(fellows.map(|it| it.1.address));
        let first = cx.rng.below(fellows.len().max(1) as u64) as usize;
        let question = Message::TakeOver(TakeOverMessage::AskAge { by: left.by });
        share(&fellows, first, fellows.len().max(1)).for_each(|&to| question.send(cx, to));
    }

    /// Records when a listed take-over was by this machine's clock, unless the folder knows that.
    pub(super) fn date_take_over(&mut self, by: History, wall_ms: u64) {
        let is_listed = |by| self.view.iter().flat_map(|it| it.replaced()).any(|it| it.by == by);
        if is_listed(by) && self.view_log.replaced.iter().all(|it| it.by != by) {
            self.take_overs.replacing.undated.retain(|it| it.0 != by);
            self.view_log.change_replaced(|all| {
                all.retain(|it| !it.addresses.is_empty() || is_listed(it.by));
                let (addresses, names) = (Vec::new(), Vec::new());
                all.push(Replaced { by, wall_ms, addresses, names, goes_on: false });
            });
        }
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
        let has_majority = self.me().is_some() && self.detector.has_majority(cx.now);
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
            let has_outlived = replacing.outlived == Some(by)
                || !is_later && cold_start <= admitted
                || replacing.has_run_through(cx.now, age);
            let is_cold = is_later && cold_start >= admitted && !has_outlived;
            stops = !self.presence.was_admitted || !has_majority && cx.now - since >= PATIENCE;
            goes_on = has_majority && (has_outlived || cx.now - since >= OUTLASTS);
            if is_cold && !stops {
                stops = !self.awaits_witness(cx, by, age);
                goes_on = false;
            }
        }
        if stops {
            cx.mark("member-replaced-stops");
            self.take_overs.replacing.has_vacated = true;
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

    /// Asks the members that are from before the last cold start whether the fabric ran after the take-over.
    /// In a fabric of two, one reboot is such a start. Says whether an answer may still come.
    fn awaits_witness(&mut self, cx: &mut Cx, by: History, age: Duration) -> bool {
        let view = self.view.as_ref().expect("a peer with no view takes no part");
        let older = view.members().filter(|(peer, it)| {
            it.is_up()
                && Some(it.admitted) < view.last_cold_start()
                && Some(*peer) != self.presence.id
        });
        let question = Message::TakeOver(TakeOverMessage::AskWhetherItRan { by, age });
        let asked = older.take(WITNESSES).map(|it| question.send(cx, it.1.address)).count();
        let replacing = &mut self.take_overs.replacing;
        let last = replacing.asked_at.filter(|_| cx.now < replacing.in_question_until);
        let asked_at = *replacing.asked_at.insert(last.unwrap_or(cx.now));
        replacing.in_question_until = cx.now + PATIENCE;
        asked > 0 && cx.now - asked_at < WITNESS_WAIT
    }

    pub(super) fn on_ask_whether_it_ran(
        &mut self,
        cx: &mut Cx,
        from: SocketAddr,
        by: History,
        age: Duration,
    ) {
        let replacing = &self.take_overs.replacing;
        if replacing.outlived == Some(by) || replacing.has_run_through(cx.now, age) {
            Message::TakeOver(TakeOverMessage::Ran { by }).send(cx, from);
        }
    }

    /// Takes the answer of a peer that has not stopped.
    pub(super) fn on_replaced_runs(
        &mut self,
        cx: &mut Cx,
        (from, sender): (SocketAddr, Sender),
        by: History,
        goes_on: bool,
    ) {
        self.note_stranger(cx, from, sender, Difference::History(sender.history));
        let listed = self.view.iter().flat_map(|it| it.replaced());
        let found = listed.chain(&self.view_log.replaced).find(|it| it.by == by);
        let Some(found) = found.filter(|it| goes_on && !it.goes_on) else { return };
        cx.mark("member-finds-rehearsal");
        let (addresses, names) = (Vec::new(), Vec::new());
        let news = Replaced { goes_on, addresses, names, ..*found };
        self.request_edit(cx, MemberRequest::Replaced(Box::new(news)));
    }
}
