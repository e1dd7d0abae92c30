//! Forgetting the pins that have been dropped, and the chunks that have no other.

use super::counts::fingerprint;
use super::holdings::Holdings;
use super::index::{Entry, Index, LabelId, first_name};
use super::upkeep::BREATH;
use super::{Presence, Segments, Span};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::pin::{Dropped, PinUse};
use selvedge_types::{Cx, Hash, PinId, Pins, SlotId, Time};

/// How many names one step changes at most.
const CHANGES: usize = 2048;

/// A walk over all names.
#[derive(Clone, Debug)]
pub(super) struct Freeing {
    pub due: Time,
    cursor: Option<Hash>,
}

impl Freeing {
    pub const IDLE: Freeing = Freeing { due: Time::NEVER, cursor: None };
}

impl<T> Segments<T> {
    /// Says which pins have been dropped. [`free`](Segments::free) acts on it.
    pub fn set_dropped(&mut self, now: Time, dropped: Dropped) {
        self.holdings.dropped = dropped;
        if self.has_dropped_pins() {
            self.freeing.due = now;
        }
    }

    /// Says which chunks are listed as lost, and with which pins. One that has come back here keeps
    /// them when it leaves the list.
    pub fn set_listed(&mut self, listed: impl IntoIterator<Item = (Hash, Pins)>) {
        let mut all = core::mem::take(&mut self.holdings.listed);
        all.retain(|name, pins| {
            (self.lookup(name) != Presence::Absent || self.is_writing(name))
                && self.covers(name, pins) != Ok(true)
        });
        all.extend(listed);
        self.holdings.listed = all;
    }

    /// Says whether more are lost, which nobody can name.
    pub fn set_unnamed_losses(&mut self, has_any: bool) {
        self.holdings.has_unnamed_losses = has_any;
    }

    /// The listed chunks, and the former ones whose pins may have no record here yet.
    pub fn listed(&self) -> &BTreeMap<Hash, Pins> {
        &self.holdings.listed
    }

    /// How many pins it knows to be dropped.
    pub fn dropped_count(&self) -> u64 {
        self.holdings.dropped.count()
    }

    pub(super) fn has_dropped_pins(&self) -> bool {
        let (labels, dropped) = (&self.holdings.index.labels, &self.holdings.dropped);
        self.holdings.counts.tally.uses().any(|(id, _)| dropped.touches(&labels.get(id).pins))
    }

    /// Takes a step if one is due. A body with no pin left is forgotten only if `may_free` its
    /// slot, and is looked at again a little later. Call this with each flush.
    pub fn free(&mut self, cx: &mut Cx, may_free: impl Fn(SlotId) -> bool) {
        let has_unpinned = self.holdings.counts.tally.has(LabelId::UNPINNED);
        if self.freeing.due == Time::NEVER && has_unpinned {
            self.freeing.due = cx.now + self.tuning.retry * 64;
        }
        if cx.now < self.freeing.due || self.recovery.is_some() {
            return;
        } else if self.is_index_behind() {
            return self.freeing.due = cx.now + self.tuning.retry;
        }
        let (has_dropped, retry_at, slots) =
            (self.has_dropped_pins(), self.retry_at(cx.now), self.slots);
        let Holdings { index, counts, dropped, .. } = &mut self.holdings;
        let from = self.freeing.cursor.unwrap_or_default();
        let mut cells = counts.tally.cells.of(Span { last: u64::MAX, ..Span::at(&from) });
        let next = cells.find_map(|(span, cell)| {
            let first = first_name(span.first);
            (has_dropped || cell.unpinned > 0 && may_free(first.slot(slots))).then_some(first)
        });
        let needs_work = |index: &Index, entry: &Entry| match entry.label() {
            LabelId::UNPINNED => may_free(entry.name.slot(slots)),
            _ => dropped.touches(&index.label_of(entry).pins),
        };
        let step = next.map(|next| index.walk(next.max(from), CHANGES, needs_work)).transpose();
        let Ok((found, cursor)) = step.map(Option::unwrap_or_default) else {
            return self.freeing.due = retry_at;
        };
        drop(cells);
        let found = Vec::from_iter(
            found.iter().map(|it| (it.name, it.place(), index.label_of(it).clone())),
        );
        for (name, place, label) in found {
            let pins = self.holdings.with_listed(&name, label.pins.clone());
            let is_unpinned =
                self.holdings.dropped.strip(pins).is_none() || cx.bug("drop-frees-shared-chunks");
            if is_unpinned && may_free(name.slot(slots)) {
                cx.mark("segment-frees-chunk");
                self.holdings.remove(&name);
                self.upkeep.review_by(cx.now + self.tuning.retry * 8);
            } else {
                cx.mark("segment-forgets-pin");
                self.holdings.set(name, place, label);
            }
        }
        self.freeing = Freeing { due: cx.now + BREATH, cursor };
        if cursor.is_none() && !self.has_dropped_pins() {
            self.freeing = Freeing::IDLE;
            self.free(cx, may_free);
        }
    }

    /// Rewrites the segments that may have dead bytes of a chunk that has been taken down.
    pub fn erase(&mut self, name: &Hash) {
        self.holdings.erasing.insert(fingerprint(name));
    }

    /// Stops trying to read a body that could not be.
    pub fn abandon(&mut self, name: Hash) {
        self.holdings.stop_salvaging(name, |place| place.body.is_some());
    }

    /// Rewrites every segment that has dead bytes, when it is not known what has been taken down.
    pub fn erase_all_dead(&mut self, cx: &mut Cx) {
        for segment in self.holdings.counts.segments.values_mut() {
            segment.is_condemned |= segment.has_unlisted_bytes || !segment.dead.is_empty();
        }
        self.upkeep.review_by(cx.now);
    }

    /// Whether some file may still have bytes that [`erase`](Segments::erase) was called for.
    pub fn is_erasing(&self) -> bool {
        !self.holdings.erasing.is_empty()
            || self.holdings.counts.segments.values().any(|segment| segment.is_condemned)
            || self.is_removing()
    }

    /// Whether some segment no longer counts in the store's figures, but still takes space.
    pub fn is_removing(&self) -> bool {
        self.upkeep.is_removing()
    }

    /// Marks the segments that the takedowns since the last call concern.
    pub(super) fn condemn(&mut self, cx: &mut Cx) {
        let erasing = core::mem::take(&mut self.holdings.erasing);
        if erasing.is_empty() || cx.bug("takedown-leaves-bytes") {
            return;
        }
        for segment in self.holdings.counts.segments.values_mut() {
            if segment.has_unlisted_bytes || segment.dead.iter().any(|name| erasing.contains(name))
            {
                cx.mark("segment-condemned");
                segment.is_condemned = true;
                self.upkeep.review_by(cx.now + self.tuning.retry * 8);
            }
        }
    }

    /// What each pin keeps here. A permanent chunk counts for no other pin.
    pub fn use_by_pin(&self) -> BTreeMap<PinId, PinUse> {
        let mut uses = BTreeMap::<PinId, PinUse>::new();
        for (id, it) in self.holdings.counts.tally.uses() {
            let live = self.holdings.dropped.strip(self.holdings.index.labels.get(id).pins.clone());
            let pins = if live == Pins::Permanent { &[PinId::PERMANENT] } else { live.listed() };
            for &pin in pins {
                let unshared_bytes = if pins.len() == 1 { it.bytes } else { 0 };
                *uses.entry(pin).or_default() +=
                    PinUse { chunks: it.chunks, bytes: it.bytes, unshared_bytes };
            }
        }
        uses
    }
}
