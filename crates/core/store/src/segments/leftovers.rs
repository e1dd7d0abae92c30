//! What the store says and does when a peer hands a slot's chunks over to their holders.

use super::{Presence, Segments};
use selvedge_types::{Cx, Hash, Pins, SlotId};

impl<T> Segments<T> {
    /// The names in `slot` that come after `name`, in order.
    pub fn names_after(&self, slot: SlotId, name: Option<Hash>) -> impl Iterator<Item = Hash> {
        let (index, span) = (self.holdings.index(), self.span(slot));
        let first = self.names(span).next().filter(|_| name.is_none());
        let rest = name.or(first).into_iter().flat_map(move |name| index.after(Some(name)));
        let rest = rest.map(|entry| entry.name).take_while(move |name| span.contains(name));
        first.into_iter().chain(rest)
    }

    /// What forgetting `name` would lose: the live pins of a body that is here or may be, or a
    /// takedown.
    pub fn owed(&self, name: &Hash) -> Option<Pins> {
        let pins = self.holdings.dropped.strip(self.holdings.pins(name)?.clone());
        let has_body = self.holdings.readable(name).is_some() || self.is_writing(name);
        (pins == Pins::TakenDown || has_body && !pins.is_none()).then_some(pins)
    }

    /// Whether the body of `name` is durable here with those of `pins` that are live, or needs to
    /// be nowhere, since none is live or the chunk is taken down.
    pub fn has_synced(&self, name: &Hash, pins: &Pins) -> bool {
        let is_settled = matches!(self.lookup(name), Presence::Held | Presence::TakenDown);
        is_settled && self.holdings.has_recorded(name, pins)
            || self.holdings.dropped.strip(pins.clone()).is_none()
    }

    /// Forgets one name. A put in flight still lands, and a restart may bring the name back.
    pub fn forget(&mut self, cx: &mut Cx, name: &Hash) {
        if self.lookup(name) != Presence::Absent {
            self.holdings.remove(name);
            self.upkeep.review_by(cx.now + self.tuning.compact_after);
        }
    }
}
