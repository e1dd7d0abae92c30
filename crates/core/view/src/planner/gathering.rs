//! The moves that make an incomplete slot whole, by bringing all its data onto two disks.

use super::room::{Room, with};
use super::steps::{has_bad_disk, is_full, staying, stays};
use crate::View;
use crate::view::Row;
use selvedge_types::{Holders, PeerId, SlotId};

/// Whether a missing holder has the disk that it had when it was replaced.
pub(crate) fn kept_data(view: &View, row: &Row, peer: PeerId) -> bool {
    row.rare().zip(view.member(peer)).is_some_and(|(rare, member)| member.wiped < rare.refilled)
}

fn can_write(view: &View, peer: PeerId) -> bool {
    view.member(peer).is_some_and(|member| member.can_write())
}

/// The missing holders that are back with their data and not among `holders`, first the unheard and
/// those with room. Handing data over takes no write, so a full disk will do, however full.
pub(super) fn returned(view: &View, row: &Row, holders: &[PeerId]) -> Holders {
    let is_back = |&peer: &PeerId| {
        !holders.contains(&peer)
            && kept_data(view, row, peer)
            && (can_write(view, peer) || is_full(view, peer))
    };
    let mut back: Holders = row.missing().iter().copied().filter(is_back).collect();
    back.sort_by_key(|&peer| (row.heard().contains(&peer), !can_write(view, peer)));
    back
}

/// Whether the move has only bodies left to bring, while roles wait for the logs of another.
pub(super) fn keeps_logs_waiting(view: &View, row: &Row) -> bool {
    let back = returned(view, row, &row.holders());
    let mut unheard = row.missing().iter().filter(|peer| !row.heard().contains(peer)).peekable();
    row.incoming().is_some_and(|peer| row.heard().contains(&peer))
        && unheard.peek().is_some()
        && unheard.all(|peer| back.contains(peer))
}

/// Whether every holder stays, or will once it has settled.
pub(super) fn are_in_place(view: &View, holders: &[PeerId]) -> bool {
    let is_returning =
        |peer| view.member(peer).is_some_and(|m| m.is_up() && !m.has_bad_disk() && !m.draining);
    holders.iter().all(|&peer| stays(view, peer) || is_returning(peer))
}

/// Whether replacing a holder that is away would make more of them missing than a slot can list.
pub(super) fn misses_too_many(view: &View, row: &Row, holders: &[PeerId]) -> bool {
    let is_away = |&peer: &PeerId| view.member(peer).is_some_and(|m| !m.is_up() && !m.lost);
    row.missing().len() == Holders::new().capacity() && holders.iter().any(is_away)
}

/// Whether fewer than two of `holders` can take what they lack.
pub(super) fn is_cramped(view: &View, holders: &[PeerId]) -> bool {
    holders.iter().filter(|&&peer| view.is_up(peer) && !has_bad_disk(view, peer)).count() < 2
}

/// Whether `peer` can get in beside two bad disks. After an order, a missing holder can't.
pub(super) fn brings_room(view: &View, row: &Row, peer: PeerId) -> bool {
    can_write(view, peer) && !(row.has_given_up() && row.missing().contains(&peer))
}

/// The holders after the next move towards a whole slot, if a missing holder is back.
pub(super) fn gather(
    view: &View,
    room: &Room,
    slot: SlotId,
    row: &Row,
    holders: &Holders,
) -> Option<Holders> {
    let has_data = |&peer: &PeerId| row.missing().contains(&peer) && kept_data(view, row, peer);
    let next = if let Some(&back) = returned(view, row, holders).first() {
        take_back(view, holders, back)
    } else if holders.iter().any(has_data) {
        holders.clone()
    } else {
        // A failing disk may never answer, so it gets its turn when nothing else is left to do.
        let is_last = are_in_place(view, holders) && row.missing().iter().all(|&it| view.is_up(it));
        let mut failing = row.missing().iter().copied().filter(has_data);
        take_back(view, holders, failing.find(|&peer| is_last && has_bad_disk(view, peer))?)
    };
    let gains_room = next.iter().any(|&it| !holders.contains(&it) && brings_room(view, row, it));
    let needs_room = is_cramped(view, &next) && !gains_room;
    let next =
        needs_room.then(|| add_room(view, room, slot, row, holders)).flatten().unwrap_or(next);
    next.iter().all(|&peer| view.is_up(peer)).then_some(next)
}

/// Those with the old data stay in front, so a stand-in makes way, unless the slot needs its room.
fn take_back(view: &View, holders: &Holders, back: PeerId) -> Holders {
    let with = |outgoing| [back].into_iter().chain(staying(holders, outgoing)).collect::<Holders>();
    let down = holders.iter().position(|&peer| !view.is_up(peer));
    if down.is_some() || !holders.is_full() {
        return with(down);
    }
    let bad = holders.iter().rposition(|&peer| has_bad_disk(view, peer));
    with(bad.filter(|_| is_cramped(view, &with(Some(2)))).or(Some(2)))
}

/// `holders` with a peer that has room, in place of one that has none.
fn add_room(
    view: &View,
    room: &Room,
    slot: SlotId,
    row: &Row,
    holders: &Holders,
) -> Option<Holders> {
    if misses_too_many(view, row, holders) {
        return None;
    }
    let down = holders.iter().position(|&peer| !view.is_up(peer));
    let bad = holders.iter().rposition(|&peer| has_bad_disk(view, peer));
    let outgoing = down.or(bad.filter(|_| holders.is_full()));
    if outgoing.is_none() && holders.is_full() {
        return None;
    }
    let spare = room.any_spare(slot, holders, true, &staying(holders, outgoing))?;
    Some(with(holders, outgoing, spare))
}
