//! One owner for each generation, fences at chunk holders, and how often generations changed.

use super::{Promise, Seen, Verdict, evidence::Case};
use crate::peer_name;
use selvedge_types::{Fence, Generation, Hash, RoleId, SlotId, Time};
use std::collections::BTreeMap;

pub(super) fn check(case: &Case<'_>, verdict: &mut Verdict) {
    let mut owners: BTreeMap<(&RoleId, Generation), (usize, Time)> = BTreeMap::new();
    let mut changes: BTreeMap<&RoleId, u64> = BTreeMap::new();
    let mut puts = FencedPuts::default();
    for sighting in &case.sightings {
        let (at, peer) = (sighting.at, sighting.peer);
        match &sighting.seen {
            Seen::Activated { role, generation } => {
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
            Seen::FencedPut { slot, hash, fence } => {
                if let Some(newer) = puts.vouch(peer, *slot, *hash, fence) {
                    let (Fence { role, generation }, at) = (fence, case.clock(at));
                    let detail = format_args!(
                        "{role}: at {at}, two holders of slot {slot} took {hash} from generation \
                         {generation}, after two had taken a chunk from {newer}"
                    );
                    verdict.broke(Promise::Fencing, detail);
                }
            }
            _ => {}
        }
    }
    verdict.generation_changes = changes.values().sum();
    verdict.most_generation_changes = changes.values().copied().max().unwrap_or(0);
}

/// The fenced resource is a slot's quorum, so one holder alone may still take a stale chunk.
#[derive(Default)]
struct FencedPuts<'a> {
    /// The highest generation of each role that two holders of a slot have vouched for.
    accepted: BTreeMap<(SlotId, &'a RoleId), Generation>,
    /// The first holder to vouch for each put, and the first to do so once it was stale.
    vouchers: BTreeMap<(&'a RoleId, Generation, Hash, bool), usize>,
}

impl<'a> FencedPuts<'a> {
    /// Returns the newer generation, if this completes a quorum for a stale put.
    fn vouch(
        &mut self,
        peer: usize,
        slot: SlotId,
        hash: Hash,
        fence: &'a Fence,
    ) -> Option<Generation> {
        let accepted = self.accepted.entry((slot, &fence.role)).or_default();
        let is_stale = fence.generation < *accepted;
        let first = self.vouchers.entry((&fence.role, fence.generation, hash, is_stale));
        if *first.or_insert(peer) == peer {
            return None;
        }
        *accepted = fence.generation.max(*accepted);
        is_stale.then_some(*accepted)
    }
}
