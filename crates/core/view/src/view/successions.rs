//! How far each folder went when it took the place of a process that a cold start had ended.
//!
//! That folder may be a clone, whose original wrote on and then crashed. An old copy is a part of what
//! was found, and such an original goes further. No view lies between the two, so nothing else tells.
//!
//! A damaged folder takes no slot on by itself. So the folder that it followed stays out only where the
//! slots have no need of it, or an order has given up that very peer's data. A blank one may only have
//! stood in for a late volume, so the folder that it followed joins, and keeps what an order has given up.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::Member;
use alloc::vec::Vec;
use selvedge_types::{Incarnation, PeerId, SlotConfig, TrustLevel, ViewVersion};
use serde::{Deserialize, Serialize};

/// How many a member keeps.
const KEPT: usize = 8;

/// Where a folder's data ends. Whatever a holder acknowledges raises one of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reach {
    /// The last batch of its role journal.
    pub roles: u64,
    /// Its last segment of chunks, and the size of that.
    pub chunks: (u32, u64),
    /// Whether the journal has lost records, so that all its slots begin blank.
    pub is_damaged: bool,
}

impl Reach {
    /// That of a folder whose damage hides where it ended.
    pub const UNKNOWN: Reach =
        Reach { roles: u64::MAX, chunks: (u32::MAX, u64::MAX), is_damaged: true };

    fn passes(self, other: Reach) -> bool {
        self.roles > other.roles || self.chunks > other.chunks
    }
}

/// A doubted start that followed `process` across a cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Succession {
    process: Incarnation,
    /// The view that admitted that start.
    version: ViewVersion,
    /// The first process that has taken up the slots since, and what it found.
    found: Option<(Incarnation, Reach)>,
}

impl Member {
    /// Whether it must list its folder's [`Reach`] before it takes up its slots.
    pub fn owes_reach(&self) -> bool {
        self.successions.last().is_some_and(|it| it.found.is_none())
    }

    fn successions_since(&self, view: &View) -> &[Succession] {
        &self.successions[self.successions.partition_point(|it| it.version <= view.version())..]
    }

    /// Whether it runs, and no start since `view` is known to have lacked data.
    fn is_whole_since(&self, view: &View) -> bool {
        let is_whole = |it: &Succession| it.found.is_some_and(|(_, reach)| !reach.is_damaged);
        self.is_up()
            && self.wiped <= view.version()
            && self.successions_since(view).iter().all(is_whole)
    }
}

impl View {
    /// Whether a folder of `peer` may have data that this view's history has gone on without. It has the
    /// view `own`, and `has_used` says which processes ran on it. `None` if that takes its `reach`.
    pub fn may_lack_data_of(
        &self,
        peer: PeerId,
        own: &View,
        has_used: impl Fn(Incarnation) -> bool,
        reach: Option<Reach>,
    ) -> Option<bool> {
        let is_replaced = |it: &&Member| !it.incarnation.is_some_and(&has_used);
        let Some(member) = self.member(peer).filter(is_replaced) else { return Some(false) };
        let later = member.successions_since(own);
        let found = match later.iter().rfind(|it| has_used(it.process)).map(|it| it.found) {
            Some(Some((successor, _))) if has_used(successor) => return Some(false),
            Some(found) => found.map_or(Reach::UNKNOWN, |it| it.1),
            // Its own may have been forgotten.
            None if later.len() == KEPT => return Some(true),
            None => return Some(false),
        };
        if found.is_damaged {
            let is_whole = |it| self.member(it).is_some_and(|it| it.is_whole_since(own));
            if !self.may_be_clones_of(own) {
                return Some(false);
            }
            // An order for another peer takes shared slots on too, but gives up nothing that this one has.
            if member.given_up > Some(own.version()) {
                return Some(true);
            }
            // It may have the last copy of what it acknowledged with a holder that has lost its own,
            // even if that one has since been replaced.
            let mut slots = own.slots_of(peer).flat_map(|it| [own.slot(it), self.slot(it)]);
            let is_covered = |slot: SlotConfig| {
                slot.members()
                    .chain(slot.missing.iter().copied())
                    .all(|it| it == peer || is_whole(it))
            };
            if found == Reach::UNKNOWN || !slots.all(is_covered) {
                return Some(false);
            }
        }
        reach.map(|it| it.passes(found))
    }

    /// If a blank start of `peer` has replaced the folder with the view `own`, and an order has let slots go
    /// on without what that had, the view which admitted that start.
    pub fn has_given_up_folder(
        &self,
        peer: PeerId,
        own: &View,
        has_used: impl Fn(Incarnation) -> bool,
    ) -> Option<ViewVersion> {
        let (member, last) = (self.member(peer)?, own.member(peer)?.admitted);
        let is_replaced = member.wiped > last && !member.incarnation.is_some_and(has_used);
        (is_replaced && member.given_up > Some(last)).then_some(member.wiped)
    }

    /// Whether a cold start came right after `earlier`, and most members have since been in doubt.
    fn may_be_clones_of(&self, earlier: &View) -> bool {
        let was_in_doubt = |(_, it): &(_, &Member)| {
            it.wiped > earlier.version() || !it.successions_since(earlier).is_empty()
        };
        self.has_started_cold_right_after(earlier)
            && self.members().filter(was_in_doubt).count() * 2 > earlier.roster_len()
    }
}

impl Draft<'_> {
    /// Call it for a peer that this change may have admitted, with the last cold start's version.
    pub(super) fn note_succession(&mut self, peer: PeerId, cold_start: ViewVersion) {
        let (version, Ok(member)) = (self.version(), self.member(peer)) else { return };
        // No slot goes on from a blank folder, and some may be waiting for the true one.
        let is_doubtful = member.admitted == version && member.trust_level == TrustLevel::Doubted;
        let ran_until_then =
            |it: &&Member| it.admitted < cold_start && (it.is_up() || it.since >= cold_start);
        let last = self.base.member(peer).filter(ran_until_then).and_then(|it| it.incarnation);
        // No slot has gone on from the folder of a process that owed its word.
        if let Some(process) = last.filter(|_| is_doubtful && !member.owes_reach()) {
            let kept = &member.successions[member.successions.len().saturating_sub(KEPT - 1)..];
            let all = [kept, &[Succession { process, version, found: None }]].concat();
            self.change_member(peer, |member| member.successions = all);
        }
    }

    pub(super) fn list_reach(&mut self, peer: PeerId, by: Incarnation, reach: Reach) -> Applied {
        require(self.listed(peer, by)?.owes_reach(), "nothing would change")?;
        self.change_member(peer, |member| {
            member.successions.last_mut().into_iter().for_each(|it| it.found = Some((by, reach)));
        });
        Ok(())
    }
}

/// As a member keeps them, oldest first.
pub type Successions = Vec<Succession>;
