//! Chooses whom to borrow a proof from while the relays are late.

use crate::post::{Post, group};
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// How many hedges pass between questions to one lender, which keeps a question until it can help.
const REST: u32 = 5;
/// In a large fabric, the most turns between two strangers.
const STRANGER_EVERY: u32 = 16;

#[derive(Clone, Default)]
pub(super) struct Lenders {
    next_neighbours: Time,
    next_others: Time,
    /// How often the others were asked since this peer last had a proof.
    in_vain: u32,
}

impl Lenders {
    /// Neighbours come first: their links are open, they are mostly in other sites, and each has
    /// only a few to serve. Two members of the group follow, and in the end anyone.
    pub fn choose(
        &mut self,
        cx: &mut Cx,
        post: &Post,
        neighbours: impl Iterator<Item = PeerId>,
        (waited, patience): (Duration, Duration),
        has_proof: bool,
    ) -> Vec<PeerId> {
        let (hedge, mut chosen) = (post.hedge(), Vec::new());
        let rest = post.tuning.hedge * REST + post.allowance();
        if waited >= hedge && self.next_neighbours <= cx.now {
            self.next_neighbours = cx.now + rest;
            chosen.extend(neighbours);
        }
        if waited >= patience + hedge && self.next_others <= cx.now {
            self.next_others = cx.now + rest;
            let group = group(&post.view, post.me);
            let place = group.iter().position(|&peer| peer == post.me).unwrap_or(0);
            // They choose this peer too, so that each pair needs one link.
            let step = group.len() * 2 / 7 + 1;
            let mates = [place + step, place + group.len() * 2 - step];
            chosen.extend(mates.iter().filter_map(|at| group.get(at.checked_rem(group.len())?)));

            self.in_vain = if has_proof { 0 } else { self.in_vain.wrapping_add(1) };
            let turn = self.in_vain;
            let is_due =
                !post.is_large() || turn.is_power_of_two() || turn.is_multiple_of(STRANGER_EVERY);
            if turn > 1 && is_due {
                chosen.push(cx.rng.pick(post.view.succession()));
            }
        }
        chosen.retain(|&peer| peer != post.me);
        chosen
    }
}
