//! How much of the slots fits on the peers that get more than their share, to keep copies apart.
//!
//! A ration is cut when the peer's slots no longer fit, to what does. It is raised only once that
//! would add an eighth and leave an eighth free, and has for a while. So data that hovers moves no slot.

use super::{Roster, Round, apart};
use crate::shares::Shares;
use crate::{Condition, Edit, Member, Ration, View};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::cell::LazyCell;
use selvedge_types::{Backoff, Cx, Duration, Holders, PeerId, Time};

/// A rise leaves one part in this many free, as does the cut of a full disk, and adds as much at least.
const MARGIN: u64 = 8;

/// Any other cut leaves one part in this many free, so that peers can still exchange slots.
const SLACK: u64 = 128;
/// That is at least so many slots, within the margin.
const LEAST_SLACK: u64 = 5;

/// A ration that is in place stays until it is too large by one part in this many. Each cut brings
/// copies together, and a disk at 94% refuses no write.
const OVERHANG: u64 = 24;
/// A smaller disk than this fills too unevenly for that.
const LEAST_FOR_OVERHANG: u64 = 2 << 30;

/// The longest wait for a rise is this many doublings of the probation.
const MAX_RELAPSES: u8 = 8;

/// A disk that fills after a rise counts as this many relapses.
const RELAPSES_PER_FILL: u8 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Rations {
    /// The peers whose rations should change: whether to rise, and since when.
    wishes: BTreeMap<PeerId, (bool, Time)>,
    /// The peers whose disks have been full since their last cut.
    still_full: BTreeSet<PeerId>,
}

impl Rations {
    /// Returns the peers that got their first ration, so that `target` is more than they can hold.
    pub fn plan(
        &mut self,
        cx: &mut Cx,
        round: &mut Round,
        roster: &Roster,
        target: Option<&[Holders]>,
    ) -> Vec<PeerId> {
        let (view, wishes) = (round.view, core::mem::take(&mut self.wishes));
        if view.members().all(|(_, it)| it.disk.space.is_none() && it.ration.slots.is_none()) {
            return Vec::new();
        }
        let (slot_bytes, all) = (view.told_slot_bytes(), u64::from(view.slot_count()));
        let loads = target.map(|target| loads(view, target));
        let dues = LazyCell::new(|| {
            let all = view.candidates(view.takers());
            Shares::among(&all).dues(&all, view.slot_count())
        });
        let needed = LazyCell::new(|| needed(view, &dues, slot_bytes));
        for (peer, member) in view.members().filter(|(_, it)| is_too_small(view, it)) {
            if let Some(&slots) = needed.get(&peer).filter(|&&slots| slots > 0) {
                let (slots, has_risen) = (Some(slots as u32), false);
                let ration = Ration { slots, is_firm: true, has_risen, ..member.ration };
                round.edits.push(Edit::Ration { peer, ration });
            }
        }
        // A weight says nothing of a disk, so beside such a peer a share may be more than a size holds.
        let room_beyond_shares = LazyCell::new({
            let wait = round.tuning.disk_grace;
            let without_size = view.takers().filter(|(_, it)| it.disk.size.is_none());
            move || {
                without_size
                    .map(|(peer, _)| roster.roomy_for(peer, wait))
                    .min()
                    .unwrap_or(Time::NEVER)
            }
        });
        let is_fabric_full = LazyCell::new(|| view.is_full());
        let mut firsts = Vec::new();
        for (index, (peer, member)) in view.takers().enumerate() {
            let held = view.slots_of(peer).len() as u64;
            let past = member.ration;
            let ration = past.slots.map_or(all, u64::from);
            let given = loads.as_ref().map_or(held, |loads| loads[peer.0 as usize]);
            let load = given.min(ration);
            let is_full = member.disk.condition == Condition::Full;
            if !is_full {
                self.still_full.remove(&peer);
            }
            let has_filled = is_full && !self.still_full.contains(&peer);
            let most = if has_filled { load.min(held) * 9 / 10 } else { u64::MAX };
            let fit = slots_that_fit(member, held, slot_bytes).min(most);
            let next = with_margin(view, fit);
            let turns_firm = !past.is_firm && fit < given && needed.contains_key(&peer);
            let is_rise = !is_full
                && !turns_firm
                && (next > ration + ration / MARGIN || next == all && ration < all);
            let is_large = member.disk.space.is_some_and(|it| it.capacity >= LEAST_FOR_OVERHANG);
            let overhang =
                if is_large && past.slots.is_some() && held >= load { fit / OVERHANG } else { 0 };
            let is_over = fit < load.saturating_sub(overhang);
            let is_cut = turns_firm || is_over && (past.is_firm || load > dues[index]);
            // If sizes set all shares, a peer whose share does not fit has yet to free what the others have.
            let may_lag = turns_firm && !round.reached(*room_beyond_shares);
            // Any other disk may be full for a moment only. If that lasts, the peer goes out.
            let has_outgrown = member.is_limited_by_size() && !may_lag;
            // But none goes out of a full fabric, which refuses writes until this cut.
            let is_stuck = !has_outgrown && member.has_reached_size() && *is_fabric_full;
            if !is_rise && !is_cut || is_full && !has_outgrown && !is_stuck {
                continue;
            }
            let next = if is_rise || is_full {
                next
            } else {
                fit - (fit / SLACK).max(LEAST_SLACK).min(fit / MARGIN)
            };
            let since = wishes.get(&peer).filter(|it| it.0 == is_rise).map_or(round.now, |it| it.1);
            let wait = if is_rise {
                Backoff::new(round.tuning.probation, MAX_RELAPSES.into()).wait(past.relapses)
            } else if !member.is_limited_by_size() || is_stuck {
                round.tuning.disk_grace
            } else if may_lag {
                round.tuning.apart_grace
            } else if has_filled || past.slots.is_none() {
                Duration::ZERO
            } else {
                // A peer's figure is too high for a moment after it has shed slots.
                round.tuning.quiet
            };
            if !round.reached(since + wait) {
                self.wishes.insert(peer, (is_rise, since));
                continue;
            }
            cx.mark(if is_rise { "planner-raises-ration" } else { "planner-cuts-ration" });
            let relapses = match (past.has_risen, is_rise) {
                (true, _) if has_filled => past.relapses.saturating_add(RELAPSES_PER_FILL),
                (true, false) => past.relapses.saturating_add(1),
                (true, true) => past.relapses.saturating_sub(1),
                (false, _) => past.relapses,
            };
            self.still_full.extend(is_full.then_some(peer));
            firsts.extend(past.slots.is_none().then_some(peer));
            let slots = (next < all).then_some(next as u32);
            let is_firm = slots.is_some() && (past.is_firm || turns_firm);
            let relapses = relapses.min(MAX_RELAPSES);
            let ration = Ration { slots, is_firm, has_risen: is_rise, relapses };
            round.edits.push(Edit::Ration { peer, ration });
        }
        firsts
    }
}

fn with_margin(view: &View, fit: u64) -> u64 {
    (fit - fit / MARGIN).min(view.slot_count().into())
}

/// Whether the peer stays out only because its share would not fit.
fn is_too_small(view: &View, member: &Member) -> bool {
    let is_willing = member.is_returning() && !member.draining && !member.lacks_memory();
    is_willing && member.out && !view.may_settle(member)
}

/// The peers that are too small for their shares, but that copies need to be apart, each with its
/// ration. A weight says nothing of a disk, so small sites with no sizes would all fill and go out.
///
/// There are none if the fabric could not hold what they give up.
fn needed(view: &View, dues: &[u64], slot_bytes: Option<u64>) -> BTreeMap<PeerId, u64> {
    let all = u64::from(view.slot_count());
    let (mut small, mut total) = (BTreeMap::new(), 0);
    // What the other peers have room for, in each site, on each host and in each region.
    let mut room = [BTreeMap::<u32, u64>::new(), BTreeMap::new(), BTreeMap::new()];
    let domains = |peer| apart::domains(view, peer);
    for ((peer, member), &due) in view.takers().zip(dues) {
        let fit = slots_that_fit(member, view.slots_of(peer).len() as u64, slot_bytes);
        let slots = with_margin(view, fit);
        total += slots;
        if fit < due.min(all) {
            small.insert(peer, slots);
        } else {
            for (room, domain) in room.iter_mut().zip(domains(peer)) {
                *room.entry(domain).or_default() += slots;
            }
        }
    }
    for (peer, member) in view.members().filter(|(_, it)| is_too_small(view, it)) {
        // Slots may have grown or shrunk since it went out.
        let by_others = slot_bytes.and_then(|bytes| member.disk.slots_of_size(bytes));
        let fit = by_others.unwrap_or_else(|| slots_that_fit(member, 0, slot_bytes));
        small.insert(peer, with_margin(view, fit));
        total += with_margin(view, fit);
    }
    let are_short =
        room.each_ref().map(|it| it.values().map(|&n| n.min(all)).sum::<u64>() < 3 * all);
    small.retain(|&peer, _| {
        let has_gap =
            |level: usize| room[level].get(&domains(peer)[level]).is_none_or(|&it| it < all);
        total >= 3 * all && (0..3).any(|level| are_short[level] && has_gap(level))
    });
    small
}

/// By the peer's own word, or else by its size and the others' word on what a slot takes.
fn slots_that_fit(member: &Member, held: u64, slot_bytes: Option<u64>) -> u64 {
    member.disk.slots_by_own_word().unwrap_or_else(|| {
        let by_size = slot_bytes.and_then(|bytes| member.disk.slots_of_size(bytes));
        // One that says nothing is under half full.
        by_size.unwrap_or(u64::MAX).max(held * 9 / 5)
    })
}

/// How many slots `target` gives each id.
fn loads(view: &View, target: &[Holders]) -> Vec<u64> {
    let mut loads = vec![0; view.id_limit()];
    target.iter().flatten().for_each(|peer| loads[peer.0 as usize] += 1);
    loads
}
