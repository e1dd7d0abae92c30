//! When peers settle, go out and are removed.

use super::Round;
use super::apart::is_rationed_for_spread;
use super::clocks::{Clocks, Trouble};
use crate::{CopyReports, Edit, Member, View};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::operation::Order;
use selvedge_types::{Cx, Duration, PeerId, Time, ViewVersion};

/// A peer that fails this soon after the order to remove it may have been dead at the order.
const UNNOTICED: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Roster {
    seen: ViewVersion,
    /// The members that are down, unsettled or leaving, and since when they have been as they are.
    watched: BTreeMap<PeerId, Clock>,
    /// The members that are up and parting, and since when they are not known to serve a client.
    parting: BTreeMap<PeerId, Time>,
    /// Those that were up while leaving and have not handed over, and from when on they count as
    /// having run since.
    awaited: BTreeMap<PeerId, Time>,
    /// For each id, since when it has had room for another slot.
    roomy: Vec<Option<Time>>,
    /// Those that can write and have had no such room, and since when.
    cramped: BTreeMap<PeerId, Time>,
    /// The holders' last word on their copies, and whether a removal waits for another.
    pub reports: CopyReports,
    pub awaits_reports: bool,
    pub clocks: Clocks,
}

#[derive(Clone, Copy, Debug)]
struct Clock {
    state: (ViewVersion, Trouble),
    started: Time,
    /// Whether the member has said since then that it has caught up.
    has_caught_up: bool,
}

impl Roster {
    pub fn on_view(&mut self, now: Time, view: &View) {
        self.clocks.on_view(now, view);
        if view.version() == self.seen {
            return;
        }
        match view.changed_members().filter(|_| view.version().0 == self.seen.0 + 1) {
            Some(changed) => changed.iter().for_each(|&peer| self.observe(now, view, peer)),
            None => (0..view.id_limit() as u32).for_each(|id| self.observe(now, view, PeerId(id))),
        }
        if self.seen == ViewVersion(0) {
            // The last planner may have been waiting for any of these.
            let down = self.watched.keys().filter(|&&peer| !view.is_up(peer));
            self.awaited = down.map(|&peer| (peer, now)).collect();
        }
        self.seen = view.version();
    }

    fn observe(&mut self, now: Time, view: &View, peer: PeerId) {
        let waits = |m: &&Member| m.is_listed() && (!m.settled || m.leaving);
        let Some(member) = view.member(peer).filter(waits) else {
            self.watched.remove(&peer);
            return;
        };
        let state = (member.since, Trouble::of(member));
        let fresh = Clock { state, started: now, has_caught_up: false };
        let clock = self.watched.entry(peer).or_insert(fresh);
        if clock.state != fresh.state {
            *clock = fresh;
        }
    }

    /// Notes that `peer` has caught up, and returns whether that is news.
    pub fn on_caught_up(&mut self, peer: PeerId) -> bool {
        let clock = self.watched.get_mut(&peer);
        clock.is_some_and(|clock| !core::mem::replace(&mut clock.has_caught_up, true))
    }

    pub fn on_still_serving(&mut self, now: Time, peer: PeerId) {
        self.parting.entry(peer).and_modify(|since| *since = now);
    }

    /// When this planner first saw `peer` down, if it is.
    pub fn down_since(&self, view: &View, peer: PeerId) -> Option<Time> {
        self.watched.get(&peer).filter(|_| !view.is_up(peer)).map(|clock| clock.started)
    }

    /// When `peer` will have been up and unable to write for `wait`. Never, if it is not so now.
    pub fn troubled_for(&self, round: &Round, peer: PeerId, wait: Duration) -> Time {
        match round.view.member(peer).map(Trouble::of) {
            None | Some(Trouble::None) => Time::NEVER,
            Some(_) => round.now + wait.saturating_sub(self.clocks.trouble_age(peer)),
        }
    }

    /// When this planner will have seen room on `peer` for `wait`.
    pub fn roomy_for(&self, peer: PeerId, wait: Duration) -> Time {
        self.roomy.get(peer.0 as usize).copied().flatten().map_or(Time::NEVER, |since| since + wait)
    }

    /// The peers that take slots and can write, but have no room for another, each with since when.
    pub fn cramped(&self) -> impl Iterator<Item = (PeerId, Time)> {
        self.cramped.iter().map(|(&peer, &since)| (peer, since))
    }

    fn note_room(&mut self, now: Time, view: &View) {
        self.roomy.resize(view.id_limit(), None);
        let cramped = core::mem::take(&mut self.cramped);
        for (peer, member) in view.members() {
            let slots = view.slots_of(peer).len() as u64 + 1;
            let has_room = member.can_write() && member.disk.fits_without_memory(slots);
            let since = &mut self.roomy[peer.0 as usize];
            *since = has_room.then(|| since.unwrap_or(now));
            if !has_room && member.can_write() && member.takes_slots() {
                self.cramped.insert(peer, cramped.get(&peer).copied().unwrap_or(now));
            }
        }
    }

    pub fn plan(&mut self, cx: &mut Cx, round: &mut Round) {
        let (view, grace) = (round.view, round.view.grace());
        self.note_room(round.now, view);
        let mut down_in = BTreeMap::new();
        let watched = || self.watched.iter().filter_map(|(&p, c)| Some((p, view.member(p)?, *c)));
        for (_, member, _) in watched().filter(|(_, member, _)| !member.is_up()) {
            *down_in.entry(member.site).or_insert(0) += 1;
        }
        let (mut settling, parting) = (Vec::new(), core::mem::take(&mut self.parting));
        let awaited = core::mem::take(&mut self.awaited);
        let needs = view.needs(&self.reports);
        self.awaits_reports = false;
        for (peer, member, Clock { state: (_, trouble), started, has_caught_up }) in watched() {
            let away_too_long = if trouble != Trouble::None {
                // A stall is more often a busy disk than a dead one, so it gets a peer's time.
                let wait = match trouble {
                    Trouble::Stalled => grace.peer.max(round.tuning.disk_grace),
                    _ => grace.peer.min(round.tuning.disk_grace),
                };
                // After a drop, some peers have room again sooner than others.
                let freed_by = self.clocks.roomy_for(wait);
                // The trouble may be older than this planner.
                let before = self.clocks.trouble_age(peer).saturating_sub(round.now - started);
                // Its going would bring all its slots' copies together, so its ration gets a second cut.
                let turns = if is_rationed_for_spread(view, peer, member) { 2 } else { 1 };
                let wait = (wait * turns).saturating_sub(before);
                let is_due = !member.out && round.reached(started + wait);
                if is_due && member.has_reached_size() && !round.reached(freed_by) {
                    cx.mark("planner-keeps-full-peer");
                } else if is_due && !cx.bug("planner-keeps-bad-disk") {
                    cx.mark("planner-evict");
                    round.edits.push(Edit::Evict(peer));
                }
                false
            } else if member.is_up() {
                let probation = round.tuning.probation_after(member.flaps);
                let has_caught_up = has_caught_up || cx.bug("planner-settles-on-a-timer");
                let is_ready = !member.settled && has_caught_up && view.may_settle(member);
                if is_ready && round.reached(started + probation) {
                    settling.push((started, peer));
                }
                false
            } else if member.out {
                round.reached(self.clocks.away_for(member, grace.removal))
            } else {
                let down = down_in.get(&member.site).copied().unwrap_or(0);
                let with_site = down > 1 && down * 2 > view.site_members(member.site).len();
                let wait = if with_site { grace.site } else { grace.peer };
                if round.reached(self.clocks.away_for(member, wait)) {
                    cx.mark("planner-out");
                    round.edits.push(Edit::Out(peer));
                }
                false
            };
            let is_idle = view.slots_of(peer).len() == 0;
            let running = member.is_up().then(|| round.now + UNNOTICED * u32::from(!is_idle));
            let ran = awaited.get(&peer).copied().into_iter().chain(running).min();
            let may_have_run = member.leaving && !view.left_while_down(peer);
            let ran = ran.filter(|_| may_have_run && !view.has_handed_over(peer));
            self.awaited.extend(ran.map(|since| (peer, since)));
            if member.is_up() && view.is_parting(peer) {
                let since = parting.get(&peer).copied().unwrap_or(round.now);
                self.parting.insert(peer, since);
                if !round.reached(since + round.tuning.parting) {
                    continue;
                }
            }
            // A removed peer is shut out, so a running one must have handed everything over. One
            // that went down first gets the grace time.
            let has_run = |since| started >= since || member.stop_token.is_some();
            let is_awaited = |since| member.is_up() || !member.out && has_run(since);
            let may_have_leftovers =
                is_idle && !view.is_given_up(peer) && ran.is_some_and(is_awaited);
            if (member.leaving || away_too_long)
                && !may_have_leftovers
                && is_idle
                && view.check(&Edit::Remove(peer)).is_ok()
            {
                if needs(peer).is_some() {
                    self.awaits_reports = true;
                    continue;
                }
                cx.mark("planner-remove");
                // The holders check their copies only for a member that is leaving.
                let order = Edit::Order(Order::Remove(member.name.clone()));
                let edit = if member.leaving { Edit::Remove(peer) } else { order };
                round.edits.extend(view.check(&edit).is_ok().then_some(edit));
            }
        }
        settling.sort_unstable();
        settling.truncate((view.roster_len() / 40).max(2));
        round.edits.extend(settling.into_iter().map(|(_, peer)| Edit::Settle(peer)));
    }
}
