//! A minority acknowledges no write and activates no role.

use super::{Promise, Seen, Spans, Verdict, before, evidence::Case};
use crate::faults::{Conditions, Machine, Process};
use crate::{Action, Cut, End, Kind, Place, Timeline, peer_name, site_name};
use selvedge_types::{Duration, Time, ViewVersion};
use std::cell::OnceCell;

/// A proof of majority contact may be this old.
pub(super) const WINDOW: Duration = Duration::from_secs(3);

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let evidence = case.evidence;
    let whole_cuts = evidence.timeline.iter().filter_map(|(at, action)| match action {
        Action::Cut(cut) if cut.from.is_none() => Some((*at, cut)),
        _ => None,
    });
    for (at, cut) in whole_cuts {
        let heal = evidence.timeline.iter().find(|(_, action)| *action == Action::Heal(cut.id));
        let from = at + evidence.fault_lag + evidence.clock_error;
        let to = before(heal.map_or(Time::NEVER, |(at, _)| *at), evidence.clock_error);
        let is_minority = minority_test(case, cut, to);
        let is_heard = |peer| cut.one_way || is_minority(Place::Peer(peer));
        let starts = window_starts(&evidence.timeline, from, is_heard);
        let is_late = |first: Time, last: Time| {
            first > from && !starts.iter().any(|&start| last >= start && first <= start + WINDOW)
        };
        let slowed = OnceCell::new();
        let slowed = |peer, to| {
            let side = usize::from(cut.group.contains(&Place::Peer(peer)));
            slowed.get_or_init(|| slowed_sides(case, cut))[side].touches(from, to)
        };
        let cut = format!("the cut at {}", case.clock(at));

        for record in &evidence.records {
            if !is_minority(Place::Clients(record.site)) {
                continue;
            }
            let requests = record.requests.iter().filter(|request| request.end == End::Ok);
            let writes = requests.filter(|op| matches!(op.kind, Kind::ChunkPut | Kind::RoleWrite));
            for write in
                writes.filter(|write| is_late(write.sent(), write.ended()) && write.ended() < to)
            {
                let (kind, site) = (write.kind.name(), site_name(record.site));
                let sent = case.clock(write.sent());
                let detail =
                    format_args!("after {cut}, a {kind} sent by {site} at {sent} was acknowledged");
                verdict.broke(Promise::Minority, detail);
            }
        }

        let mut held_at_cut = vec![ViewVersion(0); case.conditions.peers.len()];
        for sighting in case.sightings.iter().take_while(|sighting| sighting.at < to) {
            let (at, peer) = (sighting.at, sighting.peer);
            match &sighting.seen {
                Seen::ViewAdopted { version, .. } if at <= from => held_at_cut[peer] = *version,
                Seen::Activated { role, generation }
                    if at > from && is_minority(Place::Peer(peer)) =>
                {
                    // An activation that had its proof before the cut may still be committing.
                    let began_before = generation.view() <= held_at_cut[peer];
                    if !began_before || (is_late(at, at) && !slowed(peer, at)) {
                        let (peer, at) = (peer_name(peer), case.clock(at));
                        let detail = format_args!("after {cut}, {peer} activated {role} at {at}");
                        verdict.broke(Promise::Minority, detail);
                    }
                }
                _ => {}
            }
        }
    }
}

/// When the window of a cut at `from` begins, and begins again. A peer whose clocks all stood still
/// before the window had passed takes its proof for young when it wakes, and may lend it.
fn window_starts(timeline: &Timeline, from: Time, is_heard: impl Fn(usize) -> bool) -> Vec<Time> {
    let mut starts = vec![from];
    for (index, (at, action)) in timeline.iter().enumerate() {
        if let Action::Sleep { peer, is_frozen: true } = *action
            && is_heard(peer)
            && starts.iter().any(|&start| *at <= start + WINDOW)
        {
            let ends = [Action::Resume(peer), Action::Kill(peer), Action::PowerLoss(peer)];
            let end = timeline[index..].iter().find(|(_, action)| ends.contains(action));
            let waking = end.filter(|(at, action)| *at > from && *action == Action::Resume(peer));
            starts.extend(waking.map(|(at, _)| *at));
        }
    }
    starts
}

/// Tells whether a place is on a side that has at most half of the roster until `to`, whichever
/// of the joins and leaves ordered by then have taken effect.
fn minority_test<'a>(case: &Case<'_>, cut: &'a Cut, to: Time) -> impl Fn(Place) -> bool + 'a {
    let founders = case.workload.topology().founders();
    let mut is_certain = vec![true; founders];
    for (_, action) in case.evidence.timeline.iter().take_while(|(at, _)| *at < to) {
        match *action {
            Action::Join { .. } => is_certain.push(false),
            Action::Leave(peer) | Action::Remove(peer) | Action::Revoke(peer) => {
                is_certain[peer] = false
            }
            _ => {}
        }
    }
    let small = [false, true].map(|side| {
        let is_here = |peer: &usize| cut.group.contains(&Place::Peer(*peer)) == side;
        let here = (0..is_certain.len()).filter(is_here).count();
        here <= (0..is_certain.len()).filter(|peer| !is_here(peer) && is_certain[*peer]).count()
    });
    move |place| small[usize::from(cut.group.contains(&place))]
}

/// For the outside of `cut` and then its inside: when a peer there was paused or hindered, or
/// another cut parted two of them. A one-way cut lets answers through, so there both sides count.
fn slowed_sides(case: &Case<'_>, cut: &Cut) -> Vec<Spans> {
    let is_slow = |peer: &Machine| peer.process == Process::Paused || peer.impairment.slows();
    let is_slowed = |conditions: &Conditions, inside: bool| {
        let peers = conditions.peers.iter().enumerate().map(|(peer, it)| (Place::Peer(peer), it));
        let is_heard = |place: &Place| cut.one_way || cut.group.contains(place) == inside;
        let side = || peers.clone().filter(|(place, _)| is_heard(place));
        let parts = |other: &Cut| {
            let within = side().find(|(place, _)| other.group.contains(place));
            within.is_some_and(|(one, _)| side().any(|(place, _)| other.blocks(one, place)))
        };
        side().any(|(_, peer)| is_slow(peer))
            || conditions.cuts.iter().filter(|other| other.id != cut.id).any(parts)
    };
    let sides =
        |conditions: &Conditions| [false, true].map(|it| is_slowed(conditions, it)).to_vec();
    Spans::track(case.workload.topology(), &case.evidence.timeline, sides)
}
