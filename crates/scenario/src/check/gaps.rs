//! How long roles with a live quorum went without an acting owner.

use super::{Excuse, Promise, Seen, Spans, Verdict, evidence::Case, fitness::Fitness};
use crate::faults::{Conditions, Machine, Process};
use crate::{Action, SETTLE, role_id, role_index};
use selvedge_types::{Generation, Time};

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
            && !conditions.peers.iter().any(Machine::is_hindered);
        let mut sound = conditions.serving(|peer| is_clear && !peer.doubted);
        // A leaver that has crashed may still be in the roster, without a vote that counts.
        let roster =
            conditions.peers.iter().filter(|it| it.process != Process::Leaving || it.doubted);
        if sound.iter().filter(|&&sound| sound).count() * 2 <= roster.count() {
            sound.fill(false);
        }
        sound
    });
    let damaged = track(|conditions| conditions.peers.iter().map(|peer| peer.damaged).collect());

    let (evidence, fitness) = (case.evidence, Fitness::of(case));
    for (role, tenures) in (0..).zip(tenures(case)) {
        let acting =
            tenures.iter().flat_map(|tenure| able[tenure.peer].within(tenure.from, tenure.to));
        let ownerless = acting.collect::<Spans>().not();
        let ownerless: Spans = ownerless.within(evidence.start, evidence.end).collect();
        if ownerless == Spans::default() {
            continue;
        }
        let slot = role_id(role).slot(evidence.placements.slot_count());
        let longest = |unable: &mut dyn Iterator<Item = (Time, Time)>| {
            ownerless.and(&unable.collect::<Spans>().not()).max_by_key(|&(from, to)| to - from)
        };
        let history = || evidence.placements.history(slot);
        let now = history().flat_map(|(from, to, holders)| no_quorum(&holders, &live, from, to));
        // A slot that lost a quorum of its earlier holders is incomplete, whoever holds it now.
        let ever =
            history().flat_map(|(from, _, holders)| no_quorum(&holders, &sound, from, Time::NEVER));
        let awaited = missing(history(), &sound, &damaged).into_iter();
        let mut ever =
            ever.chain(awaited.flat_map(|(peer, from, to)| no_quorum(&[peer], &sound, from, to)));
        let gaps: Spans = ownerless.and(&now.collect::<Spans>().not()).collect();
        let is_long = gaps.iter().any(|(from, to)| to - from > SETTLE);
        let unfit = history().flat_map(|(from, to, holders)| {
            no_quorum(&Vec::from_iter(0..holders.len()), &fitness.among(&holders), from, to)
        });
        let unfit: Spans = unfit.collect();
        for (figure, spans) in [
            (&mut verdict.longest_forced_wait, gaps.and(&unfit).collect()),
            (&mut verdict.longest_unforced_gap, gaps.and(&unfit.not()).collect()),
            (&mut verdict.longest_role_gap, gaps),
        ] {
            *figure = spans.iter().map(|(from, to)| to - from).fold(*figure, Ord::max);
        }
        // An incomplete slot waits for its lost holder, even when the other has come back.
        let waits = evidence.placements.incomplete.contains(&slot) && case.is_beyond_promise(slot);
        let gap = longest(&mut ever).filter(|&(from, to)| !waits && to - from > SETTLE);
        if let Some((from, to)) = gap {
            let (from, to) = (case.clock(from), case.clock(to));
            let detail =
                format_args!("list/{role} had a live quorum and no owner from {from} to {to}");
            verdict.broke(Promise::Liveness, detail);
        } else if is_long {
            verdict.excuse(Excuse::RoleGaps);
        }
    }
}

/// The holders that a slot waited for, each from when until it was a holder again with its disk.
/// One that was away handed nothing over if a second was replaced with it, or the slot was waiting
/// already.
fn missing(
    mut history: impl Iterator<Item = (Time, Time, Vec<usize>)>,
    sound: &[Spans],
    damaged: &[Spans],
) -> Vec<(usize, Time, Time)> {
    let mut missing: Vec<(usize, Time, Time)> = Vec::new();
    let Some((mut since, _, mut old)) = history.next() else { return missing };
    for (at, _, new) in history {
        old.retain(|peer| !new.contains(peer));
        let was_waiting = missing.iter().any(|&(.., to)| to == Time::NEVER);
        old.retain(|&peer| !no_quorum(&[peer], sound, since, at).is_empty());
        if old.len() < 2 && !was_waiting {
            old.clear();
        }
        let is_back = |peer: usize| {
            new.contains(&peer) && !damaged.get(peer).is_some_and(|it| it.contains(at))
        };
        for (_, _, to) in missing.iter_mut().filter(|(peer, ..)| is_back(*peer)) {
            *to = at.min(*to);
        }
        missing.extend(old.into_iter().map(|peer| (peer, at, Time::NEVER)));
        (since, old) = (at, new);
    }
    missing
}

/// When, from `from` up to `to`, no majority of `holders` were within their `spans`.
fn no_quorum(holders: &[usize], spans: &[Spans], from: Time, to: Time) -> Vec<(Time, Time)> {
    let nobody = Spans::default();
    let each: Vec<_> = holders.iter().map(|&peer| spans.get(peer).unwrap_or(&nobody)).collect();
    let pairs = each.iter().enumerate().flat_map(|(index, one)| {
        let others = if each.len() == 1 { &each[..] } else { &each[..index] };
        others.iter().flat_map(|other| one.and(other))
    });
    pairs.collect::<Spans>().not().within(from, to).collect()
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
