//! Who holds a slot, and which of them are enough.

use crate::{PeerId, ViewVersion};
use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

/// The one to three holders of a slot.
pub type Holders = ArrayVec<PeerId, 3>;

/// How far a holder's copy of a slot can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TrustLevel {
    /// Known to be empty, damaged or old, so its answers count as silence.
    Blank,
    /// Restarted, and so perhaps rolled back.
    Doubted,
    /// Has everything that it ever acknowledged.
    Trusted,
}

/// One slot in one epoch. Every view that gives a slot the same epoch gives it the same config.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SlotConfig {
    /// The version that last changed any field here, or any member's incarnation.
    pub epoch: ViewVersion,
    /// The current holders.
    pub holders: Holders,
    /// While a move runs: the holders after it. They differ from `holders` by one added,
    /// replaced or removed peer, or in an incomplete slot perhaps by none.
    pub next: Option<Holders>,
    /// The members that are up.
    pub up: ArrayVec<PeerId, 4>,
    /// The version that gave the slot these `holders` and this `next`.
    pub placed: ViewVersion,
    /// Holders that were replaced without handing over, and may have data that no member has.
    /// While there are any, the slot is incomplete: it takes chunks, but certifies no absence.
    pub missing: ArrayVec<PeerId, 3>,
    /// Those of them whose role logs most of the holders have taken.
    pub heard: ArrayVec<PeerId, 3>,
    /// The version at which an operator last accepted the loss of whatever the members that are
    /// up don't have, or 0. Generations of earlier views are dead.
    pub floor: ViewVersion,
}

impl SlotConfig {
    /// The holders, then the incoming holder if there is one.
    pub fn members(&self) -> impl Iterator<Item = PeerId> + '_ {
        let incoming = self.next.iter().flatten().filter(|peer| !self.holders.contains(peer));
        self.holders.iter().chain(incoming).copied()
    }

    /// Whether `peer` is a holder or the incoming holder.
    pub fn has_member(&self, peer: PeerId) -> bool {
        self.members().any(|member| member == peer)
    }

    /// Whether a missing holder may have role records that the holders lack, so that no role runs.
    pub fn lacks_logs(&self) -> bool {
        self.missing.iter().any(|peer| !self.heard.contains(peer))
    }

    /// Whether the up members for which `answered` holds are a majority of the holders and,
    /// during a move, of the next holders too. All answers must be from this epoch.
    pub fn is_quorum(&self, answered: impl Fn(PeerId) -> bool) -> bool {
        self.assert_sound();
        let majority = |set: &Holders| {
            let count = set.iter().filter(|&peer| self.up.contains(peer) && answered(*peer));
            count.count() * 2 > set.len()
        };
        majority(&self.holders) && self.next.as_ref().is_none_or(majority)
    }

    /// Whether the answers of holders, `None` for silence, must between them contain every write
    /// that was ever acknowledged: the silent, with any one doubted holder, are no majority.
    pub fn is_enough(&self, answer: impl Fn(PeerId) -> Option<TrustLevel>) -> bool {
        self.assert_sound();
        let count = |trust_level| {
            let trust_levels = self.holders.iter().map(|&peer| answer(peer));
            trust_levels.filter(|answer| answer.unwrap_or(TrustLevel::Blank) == trust_level).count()
        };
        // A sole holder has nothing to be compared with, so its disk is the truth.
        let doubted = count(TrustLevel::Doubted).min(1).min(self.holders.len().saturating_sub(1));
        (count(TrustLevel::Blank) + doubted) * 2 <= self.holders.len()
    }

    /// Quorums meet only if nobody counts twice, and a move brings one holder at a time.
    fn assert_sound(&self) {
        let is_set = |set: &Holders| (1..set.len()).all(|at| !set[..at].contains(&set[at]));
        assert!(is_set(&self.holders) && self.next.iter().all(is_set), "a holder is named twice");
        assert!(self.members().count() <= self.holders.len() + 1, "a move adds one holder at most");
    }
}
