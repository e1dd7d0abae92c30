//! How many moves one view may begin for this peer.
//!
//! A move costs each of its members some work however small its slot is, and all of a view's come
//! at once. So a peer that serves requests tells the planner how many it can take, as a receiver's
//! window does. See journal/decisions/placement/moves-take-what-is-spare.md.

use selvedge_holder::local_store::LocalStore;
use selvedge_types::{Duration, SlotId, Time, ViewVersion};
use selvedge_view::MemberRequest;

/// Moves always go on at this pace, whatever the load.
const LEAST: u32 = 64;
/// After this long without a move, the last pace says nothing.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

/// It doubles until requests first wait. Then each wait halves it, and each calm view adds an eighth.
#[derive(Default)]
pub struct Pace {
    moves: u32,
    has_met_strain: bool,
    seen: u32,
    valid_until: Time,
}

impl Pace {
    /// Takes the slots that have entered a new epoch since the view of version `previous`.
    pub fn on_view(
        &mut self,
        now: Time,
        store: &LocalStore,
        previous: ViewVersion,
        entered: &[SlotId],
    ) -> Option<MemberRequest> {
        let configs = entered.iter().filter_map(|&it| Some((it, &store.slots.get(it)?.config)));
        let mut begun = configs.filter(|(_, it)| it.next.is_some() && it.placed > previous);
        let (slot, config) = begun.next()?;
        let strain = store.chunks.strain();
        let is_strained = strain.is_news(&mut self.seen);
        self.follow(now, 1 + begun.count() as u32, is_strained);
        let moves = if strain.is_serving(now) { self.moves } else { u32::MAX };
        Some(MemberRequest::Pace { slot, placed: config.placed, moves })
    }

    fn follow(&mut self, now: Time, begun: u32, is_strained: bool) {
        if now >= core::mem::replace(&mut self.valid_until, now + FORGOTTEN_AFTER) {
            (self.moves, self.has_met_strain) = (LEAST, false);
        } else if is_strained {
            (self.moves, self.has_met_strain) = ((self.moves.min(begun) / 2).max(LEAST), true);
        } else {
            let more = if self.has_met_strain { begun + begun / 8 } else { 2 * begun };
            self.moves = self.moves.max(more);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_finds_what_a_peer_can_take_and_never_falls_to_nothing() {
        for can_take in [0, 100, 3000] {
            let (mut pace, mut paces) = (Pace::default(), alloc::vec![16]);
            for view in 0..200 {
                let begun = paces[view];
                pace.follow(Time(view as u64 * 250_000_000), begun, begun > can_take);
                paces.push(pace.moves);
            }
            let (least, most) = (LEAST.max(can_take / 2), LEAST.max(can_take * 9 / 8));
            assert!(paces.iter().all(|&it| it <= 2 * most), "{paces:?}");
            assert!(paces[20..].iter().all(|it| (least..=most).contains(it)), "{paces:?}");
        }
    }
}
