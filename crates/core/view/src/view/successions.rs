//! How far each folder went when it took the place of a process that a cold start had ended.
//!
//! That folder may be a clone, whose original wrote on and then crashed. An old copy is a part of what
//! was found, and such an original goes further. No view lies between the two, so nothing else tells.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::Member;
use alloc::vec::Vec;
use selvedge_types::{Incarnation, PeerId, TrustLevel, ViewVersion};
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
}

impl Reach {
    /// That of a damaged folder. Its slots begin blank, so none goes on from it, and it shuts no other out.
    pub const DAMAGED: Reach = Reach { roles: u64::MAX, chunks: (u32::MAX, u64::MAX) };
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

    /// Whether a folder of this peer may have data that the one which took its place never had. It has
    /// the view `own`, and `has_used` says which processes ran on it. `None` if that takes its `reach`.
    pub fn may_lack_data_of(
        &self,
        own: &View,
        has_used: impl Fn(Incarnation) -> bool,
        reach: Option<Reach>,
    ) -> Option<bool> {
        let mut later = self.successions.iter().filter(|it| own.version() < it.version);
        if self.incarnation.is_some_and(&has_used) {
            return Some(false);
        }
        let is_before_all = later.clone().count() == KEPT;
        match later.rfind(|it| has_used(it.process)).map(|it| it.found) {
            Some(Some((successor, found))) if !has_used(successor) => {
                reach.map(|it| it.roles > found.roles || it.chunks > found.chunks)
            }
            Some(_) => Some(false),
            // Its own may have been forgotten.
            None => Some(is_before_all),
        }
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
