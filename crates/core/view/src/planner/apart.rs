//! When a move may bring a slot's copies together. Every move of a complete slot must pass this,
//! from its start to its end, whatever the target says.

use super::room::{Room, with};
use super::steps::{has_holder, without_memory};
use super::{Roster, Round};
use crate::view::Row;
use crate::{Condition, Member, View};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::{Cx, Holders, PeerId, Time};

/// Whether the slot may go from `holders` to `next` now. If only time is lacking, the planner wakes then.
pub(super) fn allows(
    cx: &mut Cx,
    round: &mut Round,
    roster: &Roster,
    row: &Row,
    holders: &[PeerId],
    next: &[PeerId],
) -> bool {
    held_until(round, roster, row, holders, next).is_none_or(|time| round.reached(time))
        || cx.bug("planner-puts-sizes-before-sites")
}

/// Whether the move gives one host every copy. An operator who drains all others has asked for that.
pub(crate) fn leaves_to_one_host(view: &View, holders: &[PeerId], next: &[PeerId]) -> bool {
    let is_elsewhere = |peer: &PeerId| view.host_of(*peer) != view.host_of(next[0]);
    !next.iter().any(is_elsewhere)
        && holders.iter().any(is_elsewhere)
        && view.members().any(|(peer, member)| !member.draining && is_elsewhere(&peer))
}

/// The site, the host and the region of `peer`. Without names, the site stands for the region.
pub(super) fn domains(view: &View, peer: PeerId) -> [u32; 3] {
    let site = view.member(peer).map_or(0, |it| it.site.0);
    [site.into(), view.host_of(peer).0, view.region_of(peer).map_or(site, |it| it.first.0).into()]
}

/// Whether the peer has filled its size under a ration, and no peer without one could keep its
/// slots' copies as far apart.
pub(super) fn is_rationed_for_spread(view: &View, peer: PeerId, member: &Member) -> bool {
    let has_gap = |level: usize| {
        let roomy = view.takers().filter(|(_, it)| it.ration.slots.is_none());
        let roomy = BTreeSet::from_iter(roomy.map(|(other, _)| domains(view, other)[level]));
        roomy.len() < 3 && !roomy.contains(&domains(view, peer)[level])
    };
    let has_filled = member.has_reached_size() && member.is_limited_by_size();
    member.ration.slots.is_some() && has_filled && (0..3).any(has_gap)
}

/// The peers with rations to spare. The target may have spent those on slots that stay on a holder
/// that is out, and so left others to one host.
pub(super) fn unspent(view: &View, room: &Room) -> Vec<PeerId> {
    let has_kept = has_holder(view, |it| it.out && it.is_readable());
    let has_spare = |&(peer, member): &(PeerId, &Member)| {
        let held = view.slots_of(peer).len() as u32;
        has_kept && member.ration.slots.is_some_and(|most| held < most) && room.admits(peer)
    };
    view.takers().filter(has_spare).map(|(peer, _)| peer).collect()
}

/// `goal` with one of those, if it and the `holders` are all on one host.
pub(super) fn off_one_host(
    view: &View,
    holders: &[PeerId],
    goal: &Holders,
    unspent: &[PeerId],
) -> Holders {
    let is_elsewhere = |peer: &&PeerId| view.host_of(**peer) != view.host_of(holders[0]);
    let is_alone = || !holders.iter().chain(goal).any(|it| is_elsewhere(&it));
    let spare = unspent.iter().find(is_elsewhere).filter(|_| goal.is_full() && is_alone());
    spare.map_or_else(|| goal.clone(), |&peer| with(goal, Some(0), peer))
}

fn held_until(
    round: &Round,
    roster: &Roster,
    row: &Row,
    holders: &[PeerId],
    next: &[PeerId],
) -> Option<Time> {
    let view = round.view;
    let peer = *holders.iter().find(|peer| !next.contains(peer))?;
    let incoming = *next.iter().find(|peer| !holders.contains(peer))?;
    let leaver = view.member(peer)?;
    // One that runs on after it was declared lost can be drained like any other.
    let is_readable = leaver.is_readable() && (!leaver.lost || leaver.draining);
    if !is_readable || !row.missing().is_empty() {
        return None;
    }
    if view.crowding(next) <= view.crowding(holders) {
        // In a fabric that was full all are out, and the target is a makeshift until they have settled.
        let is_makeshift = || view.takers().nth(2).is_none() && view.is_about_to_return(leaver);
        let settled = roster.roomy_for(peer, round.tuning.probation * 2);
        return (leaver.out && settled != Time::NEVER && is_makeshift()).then_some(settled);
    }
    if leaves_to_one_host(view, holders, next) {
        return Some(Time::NEVER);
    }
    // A ration may outlast its cause, since it is slow to rise.
    let is_rationed =
        leaver.ration.slots.is_some_and(|it| !leaver.disk.fits(2 * u64::from(it) + 1));
    let lacks_roles = without_memory(view, row, holders).is_some_and(|at| holders[at] == peer);
    if lacks_roles || is_rationed && leaver.takes_slots() {
        return None;
    }
    let fellows: Holders = holders.iter().copied().filter(|&it| it != peer).collect();
    if leaver.draining {
        let is_better = |other: PeerId| {
            !holders.contains(&other)
                && view.crowding(&with(&fellows, None, other)) < view.crowding(next)
        };
        // A better peer that is down soon comes back, or goes out.
        if view.takers().any(|(other, member)| !member.is_up() && is_better(other)) {
            return Some(Time::NEVER);
        }
        // Its disk may be full for a while only, so it gets as long as a full holder does.
        let since = roster.cramped().filter(|it| is_better(it.0)).map(|(_, since)| since).max();
        return since.map(|since| since + round.tuning.apart_grace);
    }
    if leaver.disk.condition != Condition::Full {
        return Some(Time::NEVER);
    }
    let short = view.grace().peer.min(round.tuning.disk_grace);
    let troubled_for = |peer, wait| roster.troubled_for(round, peer, wait);
    // The other two take the writes, unless one of them can't either, or they share a host.
    let second = fellows.iter().map(|&it| troubled_for(it, short)).min()?;
    let refused = second.max(troubled_for(peer, short));
    let is_pressing = view.crowding(&fellows).0 > 0 || is_rationed && leaver.is_limited_by_size();
    let lasting = troubled_for(peer, if is_pressing { short } else { round.tuning.apart_grace });
    // After a drop, some peers have room again sooner than others.
    Some(refused.min(lasting).max(roster.roomy_for(incoming, short)))
}
