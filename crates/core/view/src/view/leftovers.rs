//! Whether the fabric can do without the disk of a member that no slot names.
//!
//! Removal shuts a disk out for good. A member in reach says itself that it has handed everything
//! over. For any other, the view and the holders must show what a handover would have asked for.

use super::View;
use super::draft::{Applied, Draft, require};
use alloc::collections::BTreeSet;
use selvedge_types::{PeerId, SlotId, ViewVersion};

/// What the peers that are up have lately said of their own copies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyReports {
    /// The oldest view that any of them spoke in. It is 0 if nothing is known.
    pub seen: ViewVersion,
    /// Those that may lack something of a slot that they hold, or have not spoken.
    pub lacking: BTreeSet<PeerId>,
    /// They have all read the [bodies](View::slots_to_check) that this view's removals wait for.
    pub checked: ViewVersion,
}

/// Why a member that is out of reach may have the only copy of something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It [owes](crate::Member::owes) a handover.
    Owed,
    /// This slot has lost chunks.
    LostChunks(SlotId),
    /// No two holders of this slot are known to have all of it.
    FewCopies(SlotId),
    /// The holders have yet to read their copies of its slots, which may have rotted unseen.
    Unchecked,
}

impl View {
    /// Tells for any member why it can't be removed without its own word. The slots are looked at
    /// once, and only if that is needed.
    pub fn needs<'a>(&'a self, reports: &'a CopyReports) -> impl Fn(PeerId) -> Option<Need> + 'a {
        let of_slots = core::cell::LazyCell::new(|| self.need_of_slots(reports, &[]));
        move |peer| {
            let member = self.member(peer).filter(|it| it.incarnation.is_some())?;
            if !member.is_out_of_reach() || self.is_given_up(peer) {
                return None;
            }
            let unchecked = || self.awaits_check(peer, reports.checked).then_some(Need::Unchecked);
            member.owes.map(|_| Need::Owed).or_else(|| *of_slots).or_else(unchecked)
        }
    }

    /// No view says who once held a slot, so any member may have a leftover of any that has moved.
    /// The members that are `going` take their own slots' copies along too.
    pub fn need_of_slots(
        &self,
        CopyReports { seen, lacking, .. }: &CopyReports,
        going: &[PeerId],
    ) -> Option<Need> {
        let is_at_stake = |slot| {
            self.row(slot).is_some_and(|row| {
                row.placed() > ViewVersion(1) || row.members().any(|it| going.contains(&it))
            })
        };
        let named = self.lost_chunks().map(|(name, _)| name.slot(self.slot_count()));
        let lost = named.chain(self.slots_with_unnamed_losses()).find(|&slot| is_at_stake(slot));
        let vouches = |peer: &&PeerId| {
            self.member(**peer).is_some_and(|it| !it.is_out_of_reach() && it.since <= *seen)
                && !lacking.contains(peer)
                && !going.contains(peer)
        };
        let mut short = self.rows().filter(|&(slot, row)| {
            // A move fills its new holder first, but a refill does not.
            let is_outdated = row.rare().is_some_and(|rare| rare.refilled > *seen);
            let is_short = row.holders().iter().filter(vouches).count() < 2;
            is_at_stake(slot) && (is_outdated || is_short || !row.missing().is_empty())
        });
        lost.map(Need::LostChunks).or_else(|| short.next().map(|(slot, _)| Need::FewCopies(slot)))
    }
}

impl Draft<'_> {
    pub fn repay(&mut self, peer: PeerId, since: ViewVersion) -> Applied {
        require(self.member(peer)?.owes == Some(since), "the peer owes no such handover")?;
        self.change_member(peer, |member| member.owes = None);
        self.on_no_leftovers(peer, since);
        Ok(())
    }
}
