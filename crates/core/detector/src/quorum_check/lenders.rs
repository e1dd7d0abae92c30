//! Chooses whom to borrow a proof from while the delegates are late.

use super::PROOF_LIFE;
use crate::context::{DetectorCx, delegates, group};
use alloc::vec::Vec;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// How many hedges pass between questions to one lender, which keeps a question until it can help.
const REST: u32 = 5;
/// In a large fabric, the most turns between two strangers.
const STRANGER_EVERY: u32 = 16;

#[derive(Clone, Default)]
pub(super) struct Lenders {
    /// Who gave the newest proof, unless a delegate did.
    pub helper: Option<PeerId>,
    next_neighbours: Time,
    next_others: Time,
    next_last_call: Time,
    /// How often the others were asked since this peer last had a proof.
    in_vain: u32,
}

impl Lenders {
    /// Neighbours come first: their links are open, they are mostly in other sites, and each has
    /// only a few to serve. Members of the group follow, and in the end anyone.
    pub fn choose(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        neighbours: impl Iterator<Item = PeerId>,
        waited: Duration,
        timeout: Duration,
        has_proof: bool,
    ) -> Vec<PeerId> {
        let (hedge, mut chosen) = (dcx.hedge(), Vec::new());
        let rest = dcx.tuning.hedge * REST + dcx.timeout_slack();
        if waited >= hedge && self.next_neighbours <= cx.now {
            self.next_neighbours = cx.now + rest;
            chosen.extend(neighbours.chain(self.helper));
        }
        if waited >= timeout + hedge && self.next_others <= cx.now {
            self.next_others = cx.now + rest;
            chosen.extend(mates(dcx, 2));
            self.in_vain = if has_proof { 0 } else { self.in_vain.wrapping_add(1) };
            let turn = self.in_vain;
            let is_due =
                !dcx.is_large() || turn.is_power_of_two() || turn.is_multiple_of(STRANGER_EVERY);
            if turn > 1 && is_due {
                chosen.push(cx.rng.pick(dcx.view.succession()));
            }
        }
        if has_proof && waited >= timeout + hedge * 2 && self.next_last_call <= cx.now {
            // The proof is about to lapse. The poller is busy, but its link is open.
            self.next_last_call = cx.now + PROOF_LIFE;
            chosen.extend(
                delegates(&dcx.view, group(&dcx.view, dcx.me)).take(1).chain(mates(dcx, 3)),
            );
            chosen.push(cx.rng.pick(dcx.view.succession()));
        }
        chosen.sort_unstable();
        chosen.dedup();
        chosen.retain(|&peer| peer != dcx.me);
        chosen
    }
}

/// The members some `sevenths` of the way round the group, in both directions. They choose this
/// peer too, so that each pair needs one link.
fn mates(dcx: &DetectorCx, sevenths: usize) -> impl Iterator<Item = PeerId> {
    let group = group(&dcx.view, dcx.me);
    let place = group.iter().position(|&peer| peer == dcx.me).unwrap_or(0);
    let step = group.len() * sevenths / 7 + 1;
    let places = [place + step, place + group.len().saturating_sub(step)];
    places.into_iter().filter_map(|at| group.get(at.checked_rem(group.len())?).copied())
}
