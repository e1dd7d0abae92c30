//! How long roles with a live quorum went without an acting owner.

use super::{Promise, Seen, Spans, Verdict, evidence::Case};
use crate::faults::{Conditions, Process};
use crate::{Action, SETTLE, role_id, role_index};
use selvedge_types::{Generation, SlotId, Time};

/// One activation, from its commit until its owner said that it had ended.
#[derive(Clone)]
struct Tenure {
    peer: usize,
    generation: Generation,
    from: Time,
    to: Time,
}

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let track = |test: fn(&Conditions) -> Vec<bool>| {
        Spans::track(case.workload.topology(), &case.evidence.timeline, test)
    };
    let live = track(|conditions| conditions.serving(|_| true));
    // A peer that is handing over still acts, and a paused one does not.
    let able = track(|conditions| {
        let side = conditions.majority(|_| true);
        let peers = conditions.peers.iter();
        let runs = |process| !matches!(process, Process::Dead | Process::Paused);
        peers.map(|peer| runs(peer.process) && Some(peer.side) == side).collect()
    });
    // The rules for doubted disks, and bad links and disks, can rightly make a role wait.
    let sound = track(|conditions| {
        let has_leavers = conditions.peers.iter().any(|peer| peer.process == Process::Leaving);
        let is_clear = conditions.cuts.iter().all(|cut| cut.from.is_none() && !has_leavers)
            && !conditions.peers.iter().any(|peer| peer.impairment.hinders());
        conditions.serving(|peer| is_clear && !peer.doubted)
    });

    let evidence = case.evidence;
    for (role, tenures) in (0..).zip(tenures(case)) {
        let acting =
            tenures.iter().flat_map(|tenure| able[tenure.peer].within(tenure.from, tenure.to));
        let ownerless = acting.collect::<Spans>().not();
        let ownerless: Spans = ownerless.within(evidence.start, evidence.end).collect();
        if ownerless == Spans::default() {
            continue;
        }
        let slot = role_id(role).slot(evidence.placements.slot_count());
        let longest = |holders: &[Spans]| {
            ownerless.and(&quorum(case, slot, holders)).max_by_key(|&(from, to)| to - from)
        };
        let gap = longest(&live).map(|(from, to)| to - from).unwrap_or_default();
        verdict.longest_role_gap = verdict.longest_role_gap.max(gap);
        if let Some((from, to)) = longest(&sound).filter(|&(from, to)| to - from > SETTLE) {
            let (from, to) = (case.clock(from), case.clock(to));
            let detail =
                format_args!("list/{role} had a live quorum and no owner from {from} to {to}");
            verdict.broke(Promise::Liveness, detail);
        }
    }
}

/// When a majority of the slot's holders were within their `spans`.
fn quorum(case: &Case<'_>, slot: SlotId, spans: &[Spans]) -> Spans {
    let mut found = Vec::new();
    for (from, to, holders) in case.evidence.placements.history(slot) {
        let of = |peer: &usize| spans.get(*peer).map(|spans| spans.within(from, to).collect());
        let each: Vec<Spans> = holders.iter().map(|peer| of(peer).unwrap_or_default()).collect();
        for (index, one) in each.iter().enumerate() {
            let others = if each.len() == 1 { &each[..] } else { &each[..index] };
            found.extend(others.iter().flat_map(|other| one.and(other)));
        }
    }
    found.into_iter().collect()
}

/// Each role's tenures. One ends with its process, or when a higher generation commits.
fn tenures(case: &Case<'_>) -> Vec<Vec<Tenure>> {
    let mut ends = case.restarts.clone();
    for (at, action) in &case.evidence.timeline {
        if let Action::Kill(peer) | Action::PowerLoss(peer) = *action {
            ends[peer].push(*at);
        }
    }
    let mut roles = vec![Vec::<Tenure>::new(); case.workload.scenario().fabric.roles as usize];
    for sighting in &case.sightings {
        let (at, peer) = (sighting.at, sighting.peer);
        match &sighting.seen {
            &Seen::Activated { ref role, generation }
            | &Seen::Deactivated { ref role, generation } => {
                let tenures = role_index(role).and_then(|role| roles.get_mut(role as usize));
                let Some(tenures) = tenures else { continue };
                let begins = matches!(sighting.seen, Seen::Activated { .. });
                let is_newest = tenures.last().is_none_or(|last| last.generation < generation);
                if let Some(last) = tenures.last_mut()
                    && (is_newest || !begins && last.generation == generation)
                {
                    last.to = last.to.min(at);
                }
                if begins && is_newest {
                    tenures.push(Tenure { peer, generation, from: at, to: Time::NEVER });
                }
            }
            Seen::Stopped | Seen::Fatal(_) => ends[peer].push(at),
            _ => {}
        }
    }
    for tenure in roles.iter_mut().flatten() {
        let later = ends[tenure.peer].iter().filter(|&&end| end > tenure.from);
        tenure.to = later.copied().fold(tenure.to, Time::min);
    }
    roles
}
