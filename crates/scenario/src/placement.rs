//! What faults and checkers need to know of a view.

use crate::peer_index;
use selvedge_types::{PeerId, RoleId, SlotId, Time, ViewVersion};
use selvedge_view::{Member, View};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A view, in terms of a scenario's peer numbers.
pub trait Placement {
    /// How many slots there are.
    fn slots(&self) -> u32;
    /// The current holders of `slot`.
    fn holders(&self, slot: SlotId) -> [Option<usize>; 3];
    /// The peer to which the only holder of `slot` is copying it.
    fn second(&self, _slot: SlotId) -> Option<usize> {
        None
    }
    /// The owner of `role`.
    fn owner_of(&self, role: &RoleId) -> Option<usize>;
    /// Who proposes the next view.
    fn next_proposer(&self) -> Option<usize>;
    /// The roster, each member with the version that last admitted it.
    fn roster(&self) -> Vec<(usize, ViewVersion)>;
    /// The members that are not up.
    fn down(&self) -> BTreeSet<usize> {
        BTreeSet::new()
    }
    /// The members that are revoked.
    fn revoked(&self) -> BTreeSet<usize> {
        BTreeSet::new()
    }
    /// The slots that were refilled while two holders were away, ascending.
    fn incomplete(&self) -> Vec<SlotId> {
        Vec::new()
    }
}

impl Placement for View {
    fn slots(&self) -> u32 {
        self.slot_count()
    }

    fn holders(&self, slot: SlotId) -> [Option<usize>; 3] {
        let holders = self.slot(slot).holders;
        std::array::from_fn(|place| number(self, *holders.get(place)?))
    }

    fn second(&self, slot: SlotId) -> Option<usize> {
        let config = self.slot(slot);
        number(self, config.members().nth(1).filter(|_| config.holders.len() == 1)?)
    }

    fn owner_of(&self, role: &RoleId) -> Option<usize> {
        number(self, self.owner(role)?)
    }

    fn next_proposer(&self) -> Option<usize> {
        number(self, self.proposer()?)
    }

    fn roster(&self) -> Vec<(usize, ViewVersion)> {
        let entry = |(_, member): (_, &Member)| Some((peer_index(&member.name)?, member.admitted));
        self.members().filter_map(entry).collect()
    }

    fn down(&self) -> BTreeSet<usize> {
        let down = self.members().filter(|(_, member)| !member.is_up());
        down.filter_map(|(_, member)| peer_index(&member.name)).collect()
    }

    fn revoked(&self) -> BTreeSet<usize> {
        let revoked = self.members().filter(|(_, member)| member.is_revoked());
        revoked.filter_map(|(_, member)| peer_index(&member.name)).collect()
    }

    fn incomplete(&self) -> Vec<SlotId> {
        self.unusual_slots().filter(|&slot| !self.slot(slot).missing.is_empty()).collect()
    }
}

/// Joiners get their ids in the order of their admission, so only the name tells the number.
fn number(view: &View, peer: PeerId) -> Option<usize> {
    peer_index(&view.member(peer)?.name)
}

type Holders = [Option<u16>; 3];

/// Who held each slot through a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlacementLog {
    slots: Vec<Vec<(Time, Holders)>>,
    /// The peers to which each slot was copied while it had one holder.
    seconds: BTreeSet<(SlotId, usize)>,
    /// From when until when the roster had one member.
    alone: Vec<(Time, Time)>,
    /// The members that are up, and since when.
    up: BTreeMap<usize, Time>,
    /// Each peer that was marked down, with when it had come up, and when it went down.
    pub(crate) downs: Vec<(usize, Time, Time)>,
    /// The peers that a view has revoked. An order that was refused revokes nobody.
    pub(crate) revoked: BTreeSet<usize>,
    /// That of the newest view.
    pub(crate) roster: Vec<(usize, ViewVersion)>,
    /// Those of the newest view.
    pub(crate) incomplete: Vec<SlotId>,
    /// Since when every slot has been complete, with three holders that are up.
    #[serde(default)]
    pub(crate) whole_since: Option<Time>,
}

impl PlacementLog {
    /// Notes the holders in a view that was first seen `at`. Views must come in order.
    pub fn record(&mut self, at: Time, view: &dyn Placement) {
        (self.roster, self.incomplete) = (view.roster(), view.incomplete());
        self.revoked.extend(view.revoked());
        let down = view.down();
        for &(peer, _) in &self.roster {
            match down.contains(&peer) {
                true => self.downs.extend(self.up.remove(&peer).map(|up| (peer, up, at))),
                false => _ = self.up.entry(peer).or_insert(at),
            }
        }
        match self.alone.last_mut().filter(|(_, to)| *to == Time::NEVER) {
            Some((_, to)) if self.roster.len() > 1 => *to = at,
            None if self.roster.len() == 1 => {
                self.alone.push((if self.slots.is_empty() { Time(0) } else { at }, Time::NEVER));
            }
            _ => {}
        }
        self.slots.resize(view.slots() as usize, Vec::new());
        let mut is_whole = self.incomplete.is_empty();
        for (slot, changes) in (0..).zip(&mut self.slots) {
            let holders = view.holders(SlotId(slot));
            is_whole &= holders.iter().all(|peer| peer.is_some_and(|it| !down.contains(&it)));
            let mut holders = holders.map(|peer| peer?.try_into().ok());
            holders.sort_unstable();
            if holders[1].is_none() {
                self.seconds.extend(view.second(SlotId(slot)).map(|peer| (SlotId(slot), peer)));
            }
            match changes.last() {
                None => *changes = vec![(Time(0), holders)],
                Some((_, last)) if *last != holders => changes.push((at, holders)),
                Some(_) => {}
            }
        }
        self.whole_since = is_whole.then(|| self.whole_since.unwrap_or(at));
    }

    pub(crate) fn slot_count(&self) -> u32 {
        self.slots.len() as u32
    }

    /// Each set of holders that `slot` had, with when it began and ended.
    pub(crate) fn history(&self, slot: SlotId) -> impl Iterator<Item = (Time, Time, Vec<usize>)> {
        let changes = self.slots.get(slot.0 as usize).map_or(&[][..], Vec::as_slice);
        let ends = changes.iter().skip(1).map(|(at, _)| *at).chain([Time::NEVER]);
        changes.iter().zip(ends).map(|((from, holders), to)| {
            (*from, to, holders.iter().flatten().map(|&peer| usize::from(peer)).collect())
        })
    }

    /// The peers to which `slot` was copied while it had one holder.
    pub(crate) fn seconds(&self, slot: SlotId) -> impl Iterator<Item = usize> {
        self.seconds.range((slot, 0)..=(slot, usize::MAX)).map(|(_, peer)| *peer)
    }

    /// Whether the roster had one member at some moment from `from` to `to`.
    pub(crate) fn was_alone(&self, from: Time, to: Time) -> bool {
        self.alone.iter().any(|&(begin, end)| begin <= to && from <= end)
    }

    /// How many times a slot got a new holder after `start`.
    pub(crate) fn moves_after(&self, start: Time) -> u64 {
        let pairs = self.slots.iter().flat_map(|changes| changes.windows(2));
        let arrivals = pairs.filter(|pair| pair[1].0 > start).map(|pair| {
            pair[1].1.iter().filter(|peer| peer.is_some() && !pair[0].1.contains(peer)).count()
        });
        arrivals.sum::<usize>() as u64
    }
}
