//! Sizes and weights cost no slot its sites while those have room.

use super::{Checked, Promise};
use selvedge_types::{PeerId, SlotId};
use selvedge_view::View;
use std::collections::BTreeSet;

fn sites(view: &View, peers: impl IntoIterator<Item = PeerId>) -> usize {
    BTreeSet::from_iter(peers.into_iter().filter_map(|it| Some(view.member(it)?.site))).len()
}

/// The sites that every slot must have in the end, if no peer is short of room.
fn sites_due(view: &View) -> Option<usize> {
    let takers = || view.members().filter(|(_, member)| member.takes_slots());
    let have_room = takers().all(|(_, member)| member.ration.slots.is_none());
    have_room.then(|| sites(view, takers().map(|(peer, _)| peer)).min(3))
}

/// Whether a move starts that takes a site from the slot, though the holder that leaves can write,
/// and is neither drained nor short of room or memory.
fn is_needless(before: &View, view: &View, slot: SlotId) -> bool {
    let (old, new) = (before.slot(slot), view.slot(slot));
    let Some(next) = new.next.filter(|it| old.next.as_ref() != Some(it) && it.is_full()) else {
        return false;
    };
    let could_stay = |&peer: &PeerId| {
        before.member(peer).is_some_and(|it| {
            it.can_write()
                && !(it.draining || it.lost || it.lacks_memory())
                && it.ration.slots.is_none()
        })
    };
    old.missing.is_empty()
        && new.holders.iter().any(|peer| !next.contains(peer) && could_stay(peer))
        && sites(before, next) < sites(before, new.holders)
}

/// A ration needs a cause, and a move of a slot that lacks no copy must not cost it a site.
pub fn on_view(before: &View, view: &View) -> Checked {
    let is_cramped = || before.members().any(|(_, member)| member.disk.space.is_some());
    for &peer in view.changed_members().unwrap_or_default() {
        let ration = |view: &View| view.member(peer).and_then(|member| member.ration.slots);
        if ration(before).is_none() && ration(view).is_some() && !is_cramped() {
            let detail =
                format!("view {} rations peer {peer}, though all have room", view.version());
            return Err((Promise::Durability, detail));
        }
    }
    let changed = view.changed_slots().unwrap_or_default().iter();
    if let Some(slot) = changed.clone().find(|&&slot| is_needless(before, view, slot)) {
        let detail =
            format!("view {} moves slot {slot} into fewer sites for no cause", view.version());
        return Err((Promise::Durability, detail));
    }
    let is_sound = |&peer: &PeerId| before.member(peer).is_some_and(|it| it.can_write());
    let costs_a_site = |&slot: &SlotId| {
        let (old, new) = (before.slot(slot), view.slot(slot));
        let next = new.next.filter(|next| old.next.as_ref() != Some(next) && next.is_full())?;
        let kept = sites(view, next);
        let is_whole = old.missing.is_empty() && new.holders.iter().all(is_sound);
        (is_whole && kept < sites(view, new.holders)).then_some((slot, kept))
    };
    let Some((slot, kept)) = changed.filter_map(costs_a_site).min_by_key(|it| it.1) else {
        return Ok(());
    };
    if sites_due(before).filter(|_| sites_due(view).is_some()).is_some_and(|due| kept < due) {
        let (version, config) = (view.version(), view.slot(slot));
        let detail = format!("view {version} moves slot {slot} into {kept} sites: {config:?}");
        return Err((Promise::Durability, detail));
    }
    Ok(())
}

/// Names a slot that belongs in fewer sites than have room.
pub fn crowded(view: &View) -> Option<String> {
    let due = sites_due(view)?;
    let slot = view.target().into_iter().position(|holders| sites(view, holders) < due)?;
    Some(format!("slot {slot} belongs in fewer than {due} sites, though they have room"))
}
