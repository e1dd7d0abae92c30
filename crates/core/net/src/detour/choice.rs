//! Whom to try as the forwarder.

use crate::trunks;
use alloc::collections::BTreeSet;
use arrayvec::ArrayVec;
use selvedge_types::{PeerId, Rng, SiteId};
use selvedge_view::View;

/// How many of its own slots a peer looks through for one that it shares with the target.
const SLOTS_SEARCHED: usize = 256;

/// The process that searches.
#[derive(Clone, Copy)]
pub struct Origin {
    /// Its id, if it is a member.
    pub me: Option<PeerId>,
    /// Its site, if it knows that.
    pub home: Option<SiteId>,
}

/// How far a search has come.
#[derive(Clone, Copy)]
pub struct SearchStep {
    /// From 1.
    pub step: u8,
    /// Whether more than silence speaks for a cut.
    pub is_sure: bool,
    /// Whether this peer's own machine is overloaded.
    pub is_strained: bool,
    /// Whether the roster is so large that two members picked at random seldom have a link.
    pub is_sparse: bool,
}

/// What one search keeps between its steps.
#[derive(Clone, Default)]
pub struct Choice {
    /// A peer for each step that shares a slot with both ends, once a step has needed one.
    mutual: Option<ArrayVec<PeerId, 3>>,
}

impl Choice {
    /// The peers to try in one step. `known` are peers that `me` is known to reach: a forwarder that
    /// is in use, and any other.
    ///
    /// Silence mostly means a pause or an overload, which thousands of peers then see together. In a
    /// large fabric each stranger costs two handshakes, so a first search keeps to standing links.
    /// So does any search on an overloaded machine, where those handshakes would make more peers late.
    pub fn forwarders(
        &mut self,
        view: &View,
        Origin { me, home }: Origin,
        target: PeerId,
        known: [Option<PeerId>; 2],
        SearchStep { step, is_sure, is_strained, is_sparse }: SearchStep,
        rng: &mut Rng,
    ) -> ArrayVec<PeerId, 4> {
        let is_last_resort = is_sure && step > 2;
        let is_fit = |&peer: &PeerId| {
            Some(peer) != me
                && peer != target
                && view.is_up(peer)
                && (is_last_resort || !view.is_outclassed(peer))
        };
        if is_strained || (is_sparse && !is_sure) {
            let find = || match me {
                Some(me) => mutual_fellows(view, me, target).filter(is_fit).take(3).collect(),
                None => trunk_ends(view, home, target).filter(is_fit).take(3).collect(),
            };
            let mutual = self.mutual.get_or_insert_with(find).get(usize::from(step) - 1).copied();
            let other = match step {
                1 => known[0],
                2 => None,
                _ => known[1],
            };
            return mutual.into_iter().chain(other).filter(is_fit).collect();
        }
        let candidates = candidates(view, me, target, known, is_fit, rng);
        let (skipped, count) =
            if step == 1 { (0, 2) } else { (candidates.len().saturating_sub(3), 3) };
        // A peer that is marked down may still run, and without it there may be no view to say so.
        let down = &view.succession()[view.up_count()..];
        let fallen = (is_sure && step > 1 && !down.is_empty()).then(|| rng.pick(down));
        let fallen = fallen.filter(|peer| Some(*peer) != me && *peer != target);
        candidates.into_iter().skip(skipped).take(count).chain(fallen).collect()
    }
}

/// The peers that share a slot with each of two others.
fn mutual_fellows(view: &View, one: PeerId, other: PeerId) -> impl Iterator<Item = PeerId> {
    let fellows = |peer| -> BTreeSet<_> {
        view.slots_of(peer).take(SLOTS_SEARCHED).flat_map(|slot| view.slot(slot).holders).collect()
    };
    (&fellows(one) & &fellows(other)).into_iter()
}

/// The ends of the trunk from a client's site to `target`'s, the far ones first.
fn trunk_ends(view: &View, home: Option<SiteId>, target: PeerId) -> impl Iterator<Item = PeerId> {
    let site = view.member(target).map_or(SiteId(0), |member| member.site);
    let home = home.unwrap_or(site);
    trunks::ends(view, site, home).into_iter().chain(trunks::ends(view, home, site))
}

/// Fit peers, those first that are likeliest to have both links open.
fn candidates(
    view: &View,
    me: Option<PeerId>,
    target: PeerId,
    known: [Option<PeerId>; 2],
    is_fit: impl Fn(&PeerId) -> bool + Copy,
    rng: &mut Rng,
) -> ArrayVec<PeerId, 5> {
    let slots = me.into_iter().flat_map(|me| view.slots_of(me).take(SLOTS_SEARCHED));
    let slots = slots.map(|slot| view.slot(slot));
    let mut shared = slots.filter(|slot| slot.holders.contains(&target));
    let fellow = shared.find_map(|slot| slot.holders.iter().copied().find(is_fit));
    let mut found = ArrayVec::new();
    for peer in [fellow, known[0], known[1]].into_iter().flatten().filter(is_fit) {
        found.extend((!found.contains(&peer)).then_some(peer));
    }
    let nearby = view.member(target).map_or(&[][..], |member| view.site_members(member.site));
    for peers in [nearby, &view.succession()[..view.up_count()]] {
        let (before, after) = peers.split_at(rng.below(peers.len().max(1) as u64) as usize);
        let drawn = after.iter().chain(before).find(|it| is_fit(it) && !found.contains(*it));
        found.extend(drawn.copied());
    }
    found
}
