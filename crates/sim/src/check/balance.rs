//! How evenly slots ended up, and at what cost in moves.

use super::{Chain, Checked, Promise};
use crate::Settings;
use selvedge_types::{PeerId, SlotId};
use selvedge_view::{Condition, Disk, Member, Space, View};

/// Placement at the end of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Balance {
    /// The fullest peer's slots, as a share of its due.
    pub fullest_percent: u64,
    /// Copies of slots that went to a new holder.
    pub copies_moved: u64,
    /// The fewest that could have given each peer as many slots as it ended with.
    pub fewest_copies_moved: u64,
}

impl Balance {
    pub(crate) fn of(chain: &Chain) -> Balance {
        let views: Vec<&View> = chain.views.values().map(|view| &**view).collect();
        let (first, last) = (views[0], views[views.len() - 1]);
        let held = |view: &View, peer: PeerId| view.slots_of(peer).len() as u64;
        let takers = || last.members().filter(|(_, member)| member.takes_slots());
        let copies: u64 = takers().map(|(peer, _)| held(last, peer)).sum();
        // A peer can't hold part of a slot, so its due is rounded up.
        let due = copies.div_ceil(takers().count().max(1) as u64).max(1);
        let arrivals = |pair: &[&View]| {
            let adjacent = pair[1].version().0 == pair[0].version().0 + 1;
            let all = || (0..last.slot_count()).map(SlotId).collect();
            let slots =
                pair[1].changed_slots().filter(|_| adjacent).map_or_else(all, <[_]>::to_vec);
            let new_holders = |slot: SlotId| {
                let before = pair[0].slot(slot).holders;
                pair[1].slot(slot).holders.iter().filter(|peer| !before.contains(peer)).count()
            };
            slots.into_iter().map(new_holders).sum::<usize>() as u64
        };
        let gain = |(peer, _)| held(last, peer).saturating_sub(held(first, peer));
        Balance {
            fullest_percent: takers()
                .map(|(peer, _)| held(last, peer) * 100 / due)
                .max()
                .unwrap_or(0),
            copies_moved: views.windows(2).map(arrivals).sum(),
            fewest_copies_moved: last.members().map(gain).sum(),
        }
    }

    pub(crate) fn check(&self, settings: &Settings) -> Checked {
        let Balance { fullest_percent, copies_moved, fewest_copies_moved } = *self;
        let over = |limit: Option<u32>, value, base| {
            limit.is_some_and(|limit| value * 100 > u64::from(limit) * base)
        };
        let detail = if over(settings.fullest_percent, fullest_percent, 100) {
            format!("the fullest peer holds {fullest_percent}% of its share")
        } else if over(settings.moved_percent, copies_moved, fewest_copies_moved) {
            format!("{copies_moved} copies of slots moved, where {fewest_copies_moved} had to")
        } else {
            return Ok(());
        };
        Err((Promise::Expectation, detail))
    }
}

/// Names a move or a refill that the view still calls for, unless it would bring copies together
/// and the holders that should leave are on probation.
pub fn unplaced(
    view: &View,
    must_work: impl Fn(SlotId) -> bool,
    is_on_probation: impl Fn(&Member) -> bool,
) -> Option<String> {
    if let Some(slot) =
        view.unusual_slots().find(|&slot| view.slot(slot).next.is_some() && must_work(slot))
    {
        return Some(format!("slot {slot} is still moving: {:?}", view.slot(slot)));
    }
    let mut slots = (0..).map(SlotId).zip(view.target());
    slots.find_map(|(slot, target)| {
        let holders = view.slot(slot).holders;
        // With too few peers for three copies, a holder that is out stays on, unless it can drain.
        let can_drain = |peer| view.member(peer).is_some_and(|it| it.is_up() && it.draining);
        let placed = target.iter().all(|peer| holders.contains(peer))
            && holders.iter().all(|&peer| target.contains(&peer) || !can_drain(peer));
        let takes = |peer| {
            let fits =
                |it: &Member| it.can_write() && it.disk.fits(view.slots_of(peer).len() as u64 + 1);
            let has_room = || view.member(peer).is_some_and(fits) && !is_held_to_share(view, peer);
            view.is_up(peer) && (holders.contains(&peer) || has_room())
        };
        let can_move = must_work(slot) && target.iter().all(|&peer| takes(peer));
        (!placed && can_move && !keeps_copies_apart(view, &holders, &target, &is_on_probation))
            .then(|| format!("slot {slot} is on {holders:?}, and belongs on {target:?}"))
    })
}

/// Whether each holder that should leave is on probation, as a full one is for a while if its
/// slot takes writes, and no peer of the target could take its place without bringing copies together.
fn keeps_copies_apart(
    view: &View,
    holders: &[PeerId],
    target: &[PeerId],
    is_on_probation: impl Fn(&Member) -> bool,
) -> bool {
    holders.len() >= target.len()
        && holders.iter().filter(|peer| !target.contains(peer)).all(|&leaver| {
            let waits = |it: &Member| {
                let writes =
                    |&it: &PeerId| it == leaver || view.member(it).is_some_and(Member::can_write);
                let is_full = it.disk.condition == Condition::Full && holders.iter().all(writes);
                (is_full || it.is_returning() && view.may_settle(it)) && is_on_probation(it)
            };
            let crowds = |&incoming: &PeerId| {
                let next = holders.iter().map(|&it| if it == leaver { incoming } else { it });
                view.crowding(&Vec::from_iter(next)) > view.crowding(holders)
            };
            view.member(leaver).is_some_and(|it| it.out && !it.draining && waits(it))
                && target.iter().filter(|peer| !holders.contains(peer)).all(crowds)
        })
}

/// Whether `peer` has 102% of its share, and one slot more would not fit by the word of those that
/// hold most copies. Its own word may lag, so no move to it may start then.
fn is_held_to_share(view: &View, peer: PeerId) -> bool {
    let Some(own) = view.member(peer) else { return false };
    let (Some(size), Some(Space { capacity, .. })) = (own.disk.size, own.disk.space) else {
        return false;
    };
    let held = |peer| view.slots_of(peer).len() as u64;
    let takers = view.members().filter(|(_, it)| it.takes_slots());
    let total: u128 = takers.filter_map(|(_, it)| it.disk.size).map(u128::from).sum();
    let share = 3 * u128::from(view.slot_count()) * u128::from(size);
    let (mut copies, mut against) = (0, 0);
    for (other, member) in view.members().filter(|(_, it)| it.is_up() && !it.out) {
        let word = member.disk.space.filter(|_| !member.lacks_memory());
        let by_word = Disk { space: word.map(|it| Space { capacity, ..it }), ..own.disk };
        copies += held(other);
        against += if by_word.fits(held(peer) + 1) { 0 } else { held(other) };
    }
    u128::from(held(peer)) * total * 100 >= share * 102 && against * 2 > copies
}
