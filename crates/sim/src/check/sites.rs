//! Sizes and weights cost no slot its regions or sites while those have room.

use super::{Checked, Promise};
use selvedge_types::{PeerId, SlotId};
use selvedge_view::View;
use std::collections::{BTreeMap, BTreeSet};

fn sites(view: &View, peers: impl IntoIterator<Item = PeerId>) -> usize {
    BTreeSet::from_iter(peers.into_iter().filter_map(|it| Some(view.member(it)?.site))).len()
}

/// How far apart `peers` are, and more is better: their regions, whether the loss of any region with
/// under half of the roster would leave a majority of them, and their sites.
type Spread = (usize, bool, usize);

fn spread(view: &View, peers: &[PeerId]) -> Spread {
    let region = |peer: &PeerId| {
        let site = view.member(*peer).map(|it| it.site)?;
        Some(view.region_name(site).ok_or(site))
    };
    let sites = sites(view, peers.iter().copied());
    if view.region_of(PeerId(0)).is_none() {
        return (sites, true, sites);
    }
    let is_safe = |own| {
        peers.iter().filter(|it| region(it) == own).count() == 1
            || view.members().filter(|it| region(&it.0) == own).count() * 2 >= view.roster_len()
    };
    let regions = BTreeSet::from_iter(peers.iter().map(region));
    (regions.len(), regions.into_iter().all(is_safe), sites)
}

/// The spread that every slot must have in the end, if no peer is short of room.
fn spread_due(view: &View) -> Option<Spread> {
    let takers = || view.members().filter(|(_, member)| member.takes_slots());
    if takers().any(|(_, member)| member.ration.slots.is_some()) {
        return None;
    }
    // Three peers of a site, in three sites of each of three regions, have all that the rest offer.
    let mut kept = BTreeMap::<_, BTreeMap<_, Vec<PeerId>>>::new();
    for (peer, member) in takers() {
        let sites = kept.entry(view.region_name(member.site).ok_or(member.site)).or_default();
        sites.entry(member.site).or_default().push(peer);
    }
    let sites = kept.values().take(3).flat_map(|sites| sites.values().take(3));
    let some = Vec::from_iter(sites.flat_map(|peers| peers.iter().take(3).copied()));
    let places = |from| from..some.len();
    let picks = places(0)
        .flat_map(|a| places(a + 1).flat_map(move |b| places(b + 1).map(move |c| [a, b, c])));
    let best = picks.map(|picks| spread(view, &picks.map(|at| some[at]))).max();
    // Beside two takers, the third copy goes to whoever is up, in either one's region.
    let (regions, _, sites) = spread(view, &some);
    best.or(Some((regions, false, sites)))
}

/// Whether a move starts that takes a region or a site from the slot, though the holder that leaves can write,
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
        && spread(before, &next) < spread(before, &new.holders)
}

/// A ration needs a cause, and a move of a slot that lacks no copy must not cost it a region or a site.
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
        let detail = format!(
            "view {} moves slot {slot} into fewer regions or sites for no cause",
            view.version()
        );
        return Err((Promise::Durability, detail));
    }
    let is_sound = |&peer: &PeerId| before.member(peer).is_some_and(|it| it.can_write());
    let costs_a_site = |&slot: &SlotId| {
        let (old, new) = (before.slot(slot), view.slot(slot));
        let next = new.next.filter(|next| old.next.as_ref() != Some(next) && next.is_full())?;
        let kept = spread(before, &next);
        let is_whole = old.missing.is_empty() && new.holders.iter().all(is_sound);
        (is_whole && kept < spread(before, &new.holders)).then_some((slot, kept))
    };
    let Some((slot, kept)) = changed.filter_map(costs_a_site).min_by_key(|it| it.1) else {
        return Ok(());
    };
    if spread_due(before).filter(|_| spread_due(view).is_some()).is_some_and(|due| kept < due) {
        let (version, config) = (view.version(), view.slot(slot));
        let (regions, _, sites) = kept;
        let detail = format!(
            "view {version} moves slot {slot} into {sites} sites of {regions} regions: {config:?}"
        );
        return Err((Promise::Durability, detail));
    }
    Ok(())
}

/// Names a slot that belongs in fewer regions or sites than have room.
pub fn crowded(view: &View) -> Option<String> {
    let due = spread_due(view)?;
    let slot = view.target().into_iter().position(|holders| spread(view, &holders) < due)?;
    Some(format!("slot {slot} belongs in fewer regions or sites than have room: {due:?}"))
}
