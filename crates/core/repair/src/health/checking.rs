//! Before a dead member is removed, its slots' holders read their copies. It may have the last good
//! one of something, and only a read finds rot.

use alloc::collections::BTreeSet;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::{PeerId, Time, ViewVersion};
use selvedge_view::Member;

#[derive(Default)]
pub struct Checking {
    /// The views for whose removals the reading has begun, and is done.
    begun: ViewVersion,
    done: ViewVersion,
    was_reading: bool,
}

impl Checking {
    /// Returns the view whose removals need not wait for this peer.
    pub fn look(&mut self, now: Time, store: &mut LocalStore, me: PeerId) -> ViewVersion {
        let view = store.view.clone();
        // Its word counts for no slot, and its reads may never end.
        if view.member(me).is_none_or(Member::is_out_of_reach) {
            return view.version();
        } else if !store.is_open() {
            return self.done;
        }
        if view.slots_to_check(me, self.begun).next().is_some() {
            let slots = BTreeSet::from_iter(view.slots_to_check(me, self.done));
            store.chunks.store_mut().check_slots(now, slots);
        }
        self.begun = view.version();
        let is_reading = store.chunks.store().is_checking_slots();
        // A body that has just turned out bad is reported only by the next look.
        let is_untold = self.was_reading && store.chunks.unfilled().next().is_some();
        if !is_reading && !is_untold {
            self.done = self.begun;
        }
        self.was_reading = is_reading;
        self.done
    }
}
