//! Carries out the takedowns that views list, and lets the store free what has no pin.

use crate::home::Home;
use crate::shelf::Shelf;
use selvedge_types::{Cx, SlotId};
use selvedge_view::View;

/// How many takedowns each part of the disk has been told of.
pub struct Deletion {
    cache: u64,
    store: u64,
    /// Those in the view that the start found, which earlier processes have seen.
    inherited: u64,
}

impl Deletion {
    pub fn new(view: &View) -> Deletion {
        Deletion { cache: 0, store: 0, inherited: view.takedowns() }
    }

    /// A cache can't ask anyone about takedowns that are no longer listed, so it starts again.
    pub fn on_view(&mut self, cx: &mut Cx, view: &View, home: &mut Home) {
        let known = core::mem::replace(&mut self.cache, view.takedowns());
        if cx.bug("cache-ignores-takedown") || known == self.cache {
            return;
        } else if known < view.forgotten_takedowns() {
            cx.mark("cache-missed-takedowns");
            home.clear(cx);
        }
        view.takedowns_after(known).for_each(|hash| home.erase(cx, &hash));
    }

    pub fn flush(&mut self, cx: &mut Cx, shelf: &mut Shelf) {
        let Shelf { view, chunks, slots, me, .. } = shelf;
        if me.is_some() && self.store < view.takedowns() {
            let known = core::mem::replace(&mut self.store, view.takedowns());
            // Levelling tells it of the others in its own slots.
            if known.max(self.inherited) < view.forgotten_takedowns() {
                chunks.store_mut().erase_all_dead(cx);
            }
            view.takedowns_after(known).for_each(|hash| chunks.erase(cx, hash));
        }
        // Safety does not rest on this wait. It spares a holder that has missed a chunk's new pin
        // from freeing the body and fetching it again.
        let may_free = |slot: SlotId| {
            let is_whole = slots.get(slot).is_some_and(|held| held.config.missing.is_empty());
            me.is_some() && is_whole && !slots.must_level(slot)
        };
        chunks.store_mut().free(cx, may_free);
    }
}
