//! How far each member that is draining or out has come, from rules 5 on. Whatever permits its removal
//! must have been said since it last held a slot, and a view knows when that was.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::Member;
use alloc::{collections::BTreeMap, sync::Arc};
use selvedge_types::{PeerId, SlotId, ViewVersion};
use serde::{Deserialize, Serialize};

pub(super) type Partings = BTreeMap<PeerId, Parting>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Parting {
    /// It may not have handed over any slot that has moved since this version.
    began: ViewVersion,
    /// The version since which it has been leaving with no slot, and the same process and reach.
    idle: Option<ViewVersion>,
    /// Whether it has said since then that it has no leftovers.
    has_handed_over: bool,
    /// Whether it has been up while leaving.
    was_up: bool,
}

impl Parting {
    fn takes_word(&self, since: ViewVersion) -> bool {
        !self.has_handed_over && self.idle.is_some_and(|idle| idle <= since)
    }
}

impl View {
    /// Whether `peer` is leaving, and its listed process has no leftovers.
    pub fn has_handed_over(&self, peer: PeerId) -> bool {
        self.body.partings.get(&peer).is_some_and(|it| it.has_handed_over)
    }

    /// Whether `peer` is known not to have been up since any order to remove it.
    pub(crate) fn left_while_down(&self, peer: PeerId) -> bool {
        self.body.partings.get(&peer).is_some_and(|it| !it.was_up)
    }

    /// Whether it would count if `peer` had said that in view `since`.
    pub(super) fn awaits_handover(&self, peer: PeerId, since: ViewVersion) -> bool {
        self.is_up(peer) && self.body.partings.get(&peer).is_some_and(|it| it.takes_word(since))
    }

    /// The partings of members out of reach that began to wait for their removal after view `checked`.
    fn unchecked(&self, checked: ViewVersion) -> impl Iterator<Item = (&PeerId, &Parting)> {
        self.body.partings.iter().filter(move |&(&peer, it)| {
            it.idle > Some(checked)
                && self.member(peer).is_some_and(Member::is_out_of_reach)
                && !it.has_handed_over
                && !self.is_given_up(peer)
        })
    }

    /// The slots whose bodies `holder` must read before such a member goes, which may have the last
    /// good copy of one. It has done so for the removals of view `checked`.
    pub fn slots_to_check(
        &self,
        holder: PeerId,
        checked: ViewVersion,
    ) -> impl Iterator<Item = SlotId> {
        let began = self.unchecked(checked).map(|(_, it)| it.began).min();
        began.into_iter().flat_map(move |began| {
            self.slots_of(holder).filter(move |&slot| self.slot(slot).placed >= began)
        })
    }

    /// Whether the removal of `peer` waits for that.
    pub(super) fn awaits_check(&self, peer: PeerId, checked: ViewVersion) -> bool {
        let own = self.unchecked(checked).find(|it| *it.0 == peer);
        own.is_some_and(|(_, it)| self.rows().any(|(_, row)| row.placed() >= it.began))
    }
}

impl Draft<'_> {
    pub fn hand_over(&mut self, peer: PeerId, since: ViewVersion) -> Applied {
        let is_open = self.body.partings.get(&peer).is_some_and(|it| it.takes_word(since));
        require(is_open && self.base.is_up(peer), "no removal waits for that word")?;
        Arc::make_mut(&mut self.body.partings)
            .entry(peer)
            .and_modify(|it| it.has_handed_over = true);
        Ok(())
    }

    /// `peer` has nothing left of the slots that it had lost before view `since`.
    pub fn on_no_leftovers(&mut self, peer: PeerId, since: ViewVersion) {
        Arc::make_mut(&mut self.body.partings).entry(peer).and_modify(|it| it.began = since);
    }

    /// Call it once the slots are indexed, with the members that may have begun to drain, or gone out.
    pub fn follow_partings(&mut self, changed: impl Iterator<Item = PeerId>) {
        let (base, version) = (self.base, self.version());
        let peers = base.body.partings.keys().copied().chain(changed);
        let parting = |peer| {
            let member = self.member(peer).ok().filter(|it| it.draining || it.out)?;
            let old = self.body.partings.get(&peer);
            let went = if member.is_out_of_reach() { member.since } else { version };
            // A peer that never ran has nothing.
            let began = old
                .map_or(member.incarnation.map_or(ViewVersion(u64::MAX), |_| went), |it| it.began);
            let is_idle = member.leaving && self.body.slots_of(peer).is_empty();
            let standing = |it: &Member| (it.since, it.is_out_of_reach(), it.lost);
            let is_same = is_idle && base.member(peer).map(standing) == Some(standing(member));
            // Older rules kept no record of it.
            let was_leaving = base.member(peer).is_some_and(|it| it.leaving);
            let was_up =
                member.leaving && (member.is_up() || old.map_or(was_leaving, |it| it.was_up));
            let fresh =
                Parting { began, idle: is_idle.then_some(version), has_handed_over: false, was_up };
            Some((peer, old.copied().filter(|it| is_same && it.idle.is_some()).unwrap_or(fresh)))
        };
        let partings: Partings = peers.filter_map(parting).collect();
        if self.body.header.rules >= 5 && partings != *self.body.partings {
            self.body.partings = partings.into();
        }
    }
}
