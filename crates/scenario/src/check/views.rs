//! One digest for each view version, and convergence.

use super::{Excuse, Promise, Seen, Verdict, before, evidence::Case};
use crate::faults::Process;
use crate::{SETTLE, peer_name};
use selvedge_types::{Duration, Hash, Time, ViewVersion};
use std::collections::BTreeMap;

/// A peer that has recorded nothing for this long since others adopted a view, has ended.
const SILENCE: Duration = Duration::from_secs(3);

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let evidence = case.evidence;
    let faults = evidence.timeline.iter().filter(|(_, action)| action.is_fault());
    let last_fault = faults.map(|(at, _)| *at).next_back().unwrap_or(evidence.start);
    let connected = &case.connected;

    let mut firsts: BTreeMap<ViewVersion, (Time, usize, Hash)> = BTreeMap::new();
    let mut held = Held::new(connected);
    let mut converged = None;
    for sighting in &case.sightings {
        let Seen::ViewAdopted { version, digest } = sighting.seen else { continue };
        let (at, peer) = (sighting.at, sighting.peer);
        let (_, first, known) = *firsts.entry(version).or_insert((at, peer, digest));
        if known != digest {
            let (first, second) = (peer_name(first), peer_name(peer));
            let detail =
                format_args!("view {version} is {known:?} at {first}, {digest:?} at {second}");
            verdict.broke(Promise::OnePlacement, detail);
        }
        if at > last_fault && held.is_one() {
            converged.get_or_insert(last_fault);
        }
        // What a peer held before its last restart, it holds no longer.
        if connected[peer] && case.restarts[peer].last().is_none_or(|&restart| at >= restart) {
            held.adopt(peer, version);
        }
        if at >= last_fault && held.is_one() {
            converged.get_or_insert(at);
        }
    }
    let converged = converged.or(held.is_one().then_some(last_fault));
    verdict.view_convergence = converged.map(|at| at - last_fault);
    verdict.views = firsts.values().filter(|(at, ..)| *at > evidence.start).count() as u64;

    let horizon = before(evidence.end, SILENCE + evidence.clock_error);
    let due = firsts.iter().rev().find(|(_, (at, ..))| (*at).max(last_fault) < horizon);
    for (peer, machine) in case.conditions.peers.iter().enumerate() {
        if !connected[peer] && machine.process == Process::Running {
            verdict.excuse(Excuse::Convergence);
        } else if let Some(((version, (at, ..)), &heard)) = due.zip(evidence.last_heard.get(&peer))
            && connected[peer]
            && held.by[peer] < *version
            && heard < *at
        {
            let (peer, at) = (peer_name(peer), case.clock(*at));
            let detail = format_args!("{peer} has recorded nothing since view {version} at {at}");
            verdict.broke(Promise::NoCrash, detail);
        }
    }

    if held.counts.is_empty() {
        return;
    }
    if verdict.view_convergence.is_none_or(|took| took > SETTLE) {
        let oldest = held.counts.keys().next().copied().unwrap_or_default();
        let laggard = (0..connected.len()).find(|&peer| connected[peer] && held.by[peer] == oldest);
        let (peer, newest) = (peer_name(laggard.unwrap_or(0)), firsts.keys().next_back());
        let detail = format_args!(
            "the connected peers did not hold one view within {SETTLE:?} of the last fault; \
             {peer} ended with view {oldest} of {}",
            newest.copied().unwrap_or_default()
        );
        return verdict.broke(Promise::Convergence, detail);
    }
    // Agreeing once is not enough: a later view must reach everyone too.
    let horizon = before(evidence.end, SETTLE + Duration::from_millis(1));
    let due = firsts.iter().rev().find(|(_, (at, ..))| (*at).max(last_fault) < horizon);
    for peer in (0..connected.len()).filter(|&peer| connected[peer]) {
        if let Some((version, _)) = due.filter(|(version, _)| held.by[peer] < **version) {
            let peer = peer_name(peer);
            let detail = format_args!("{peer} still lacked view {version} after {SETTLE:?}");
            verdict.broke(Promise::Convergence, detail);
        }
    }
}

/// The view that each connected peer holds, where 0 is none.
struct Held {
    by: Vec<ViewVersion>,
    counts: BTreeMap<ViewVersion, usize>,
}

impl Held {
    fn new(connected: &[bool]) -> Held {
        let count = connected.iter().filter(|&&connected| connected).count();
        let counts = (count > 0).then_some((ViewVersion(0), count)).into_iter().collect();
        Held { by: vec![ViewVersion(0); connected.len()], counts }
    }

    fn adopt(&mut self, peer: usize, version: ViewVersion) {
        let old = std::mem::replace(&mut self.by[peer], version);
        *self.counts.entry(version).or_default() += 1;
        let left = self.counts.entry(old).or_default();
        *left -= 1;
        if *left == 0 {
            self.counts.remove(&old);
        }
    }

    fn is_one(&self) -> bool {
        self.counts.len() == 1 && !self.counts.contains_key(&ViewVersion(0))
    }
}
