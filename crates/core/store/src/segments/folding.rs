//! Takes back the space that the records of added pins use.
//!
//! Such a record stays until its body is copied, since a copy lists all of the name's pins. So a
//! role can move any number of chunks to a new pin in little room, at the price of copying them.

use super::Segments;
use super::index::{Entry, Index};
use alloc::vec::Vec;
use selvedge_types::Cx;
use selvedge_types::request::Refusal;

/// How many such names a choice rests on.
const SAMPLE: usize = 1024;

impl<T> Segments<T> {
    /// Refuses records of added pins that don't fit. Folding holds those up, and gains more the longer
    /// it waits. So it begins once they have no room, or have stopped coming.
    pub(super) fn admit_pins(&mut self, cx: &mut Cx, bytes: u64) -> Result<(), Refusal> {
        let fits = self.check_fit(cx, bytes, self.space.for_pins);
        self.upkeep.folds_at =
            if fits.is_ok() { cx.now + self.tuning.compact_after } else { cx.now };
        self.upkeep.refuses_pins = fits.is_err();
        self.plan_folding(cx);
        fits
    }

    /// Has the segments reviewed once the names that are on their way may have made it worthwhile.
    pub(super) fn plan_folding(&mut self, cx: &Cx) {
        if self.space.is_cramped || self.is_short() {
            self.upkeep.review_by(self.upkeep.folds_at.max(cx.now) + self.tuning.retry * 8);
        }
    }

    /// If roles or wanted bodies have no room, a segment with many bodies whose pins are recorded elsewhere.
    pub(super) fn segment_to_fold(&mut self, cx: &mut Cx) -> Option<u32> {
        let is_needed = self.space.is_cramped || self.is_short() && self.wanted_count() > 0;
        let (index, tally) = (&mut self.holdings.index, &self.holdings.counts.tally);
        if !is_needed
            || !tally.uses().any(|(id, it)| it.chunks > 0 && index.labels.get(id).segment.is_some())
        {
            return None;
        }
        self.upkeep.review_by(self.upkeep.folds_at.max(cx.now + self.tuning.retry * 8));
        if cx.now < self.upkeep.folds_at {
            return None;
        }
        let is_apart =
            |index: &Index, it: &Entry| it.size().is_some() && index.label_of(it).segment.is_some();
        let (found, next) = index.walk(self.upkeep.folds_from, SAMPLE, is_apart).ok()?;
        self.upkeep.folds_from = next.unwrap_or_default();
        let mut segments = Vec::from_iter(found.iter().map(|it| it.place().segment));
        segments.sort_unstable();
        segments.chunk_by(|a, b| a == b).max_by_key(|it| it.len()).map(|it| it[0])
    }
}
