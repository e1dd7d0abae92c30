//! One owner for each generation, and how often generations changed.

use super::{Promise, Seen, Verdict, evidence::Case};
use crate::peer_name;
use selvedge_types::{Generation, RoleId, Time};
use std::collections::BTreeMap;

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let mut owners: BTreeMap<(&RoleId, Generation), (usize, Time)> = BTreeMap::new();
    let mut changes: BTreeMap<&RoleId, u64> = BTreeMap::new();
    for sighting in &case.sightings {
        let (at, peer) = (sighting.at, sighting.peer);
        let Seen::Activated { role, generation } = &sighting.seen else { continue };
        if let Some((first, then)) = owners.insert((role, *generation), (peer, at)) {
            let (first, second) = (peer_name(first), peer_name(peer));
            let (then, at) = (case.clock(then), case.clock(at));
            let detail = format_args!(
                "{role}: {first} activated generation {generation} at {then}, \
                         and so did {second} at {at}"
            );
            verdict.broke(Promise::OneOwner, detail);
        }
        // A role's first activation, even one that comes late, changes nothing.
        let is_change = at > case.evidence.start;
        changes.entry(role).and_modify(|count| *count += u64::from(is_change)).or_insert(0);
    }
    verdict.generation_changes = changes.values().sum();
    verdict.most_generation_changes = changes.values().copied().max().unwrap_or(0);
}
