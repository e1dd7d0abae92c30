//! Which stalled disks are worth moving roles for.
//!
//! A peer does not withdraw the request when its write ends, so in a large roster only a repeat
//! shows that a stall lasts. Stalls in several sites probably have one cause, such as a shared
//! disk, and must last longer. Among hundreds, no role has a better home.

use crate::Tuning;
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::{PeerId, Scale, Time};
use selvedge_view::View;

/// Stalls that begin together in more sites than this have one cause, which is no disk of theirs.
const SCATTERED_SITES: usize = 16;

/// A peer's word that its disk has stalled, with when it first and last came.
pub(super) struct Stall {
    pub peer: PeerId,
    pub since: Time,
    pub heard: Time,
}

/// When stalls were last open in more than one site, and when so many that they had one cause.
#[derive(Default)]
pub(super) struct Stalls {
    several_at: Time,
    shared_at: Time,
}

impl Stalls {
    pub fn heeded(
        &mut self,
        now: Time,
        view: &View,
        tuning: &Tuning,
        scale: Scale,
        stalls: Vec<Stall>,
    ) -> BTreeSet<PeerId> {
        let sites = stalls.iter().filter_map(|stall| Some(view.member(stall.peer)?.site));
        let sites = sites.collect::<BTreeSet<_>>().len();
        if sites > 1 {
            self.several_at = now;
        }
        if sites > SCATTERED_SITES || stalls.len() > scale.patient.max(view.roster_len() / 10) {
            self.shared_at = now;
        }
        let lasts = |&Stall { since, heard, .. }: &Stall| {
            let is_alone = since > self.several_at.max(self.shared_at);
            let proof = if is_alone { tuning.repeat * 3 / 4 } else { tuning.repeat * 5 };
            view.roster_len() <= scale.patient || heard >= since.max(self.shared_at) + proof
        };
        stalls.into_iter().filter(lasts).map(|stall| stall.peer).collect()
    }
}
