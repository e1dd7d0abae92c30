//! Whom to try as the go-between.

use arrayvec::ArrayVec;
use selvedge_types::{PeerId, Rng};
use selvedge_view::View;

/// How many of its own slots a peer looks through for one that it shares with the target.
const SLOTS_SEARCHED: usize = 256;

/// Up peers other than the two ends, those first that are likeliest to have both links open.
/// `known` are peers that `me` is known to reach.
pub fn candidates(
    view: &View,
    (me, target): (PeerId, PeerId),
    known: [Option<PeerId>; 2],
    rng: &mut Rng,
) -> ArrayVec<PeerId, 5> {
    let is_fit = |peer: &PeerId| *peer != me && *peer != target && view.is_up(*peer);
    let slots = view.slots_of(me).take(SLOTS_SEARCHED).map(|slot| view.slot(slot));
    let mut shared = slots.filter(|slot| slot.holders.contains(&target));
    let fellow = shared.find_map(|slot| slot.holders.iter().copied().find(is_fit));
    let mut draw = |peers: &[PeerId]| {
        let start = rng.below(peers.len().max(1) as u64) as usize;
        peers[start..].iter().chain(&peers[..start]).copied().find(is_fit)
    };
    let nearby = view.member(target).and_then(|member| draw(view.site_members(member.site)));
    let anyone = draw(&view.succession()[..view.up_count()]);

    let mut found = ArrayVec::new();
    for peer in [fellow, known[0], known[1], nearby, anyone].into_iter().flatten().filter(is_fit) {
        found.extend((!found.contains(&peer)).then_some(peer));
    }
    found
}
