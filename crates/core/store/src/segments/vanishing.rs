//! Segments that someone deletes while the store is open.

use super::counts::Finalising;
use super::format::{File, Place};
use super::index::{Loading, STRIDE};
use super::storing::Stored;
use super::upkeep::BREATH;
use super::{SegmentNotice, Segments, Span};
use alloc::{collections::BTreeSet, format, vec::Vec};
use selvedge_types::{Cx, Hash, SlotId, SmolStr, Time};

/// Whether any of `files` is a segment.
pub fn has_segment(files: &[SmolStr]) -> bool {
    segments_among(files).next().is_some()
}

fn segments_among(files: &[SmolStr]) -> impl Iterator<Item = u32> {
    let files = files.iter().filter_map(|name| File::parse(name));
    files.filter(|(_, file)| *file == File::Data).map(|(number, _)| number)
}

impl<T> Segments<T> {
    /// Gives up the bodies in `files`, and has their names written again as wanted. A lost index
    /// file needs nothing, since its segment can be scanned.
    pub(super) fn on_vanished(&mut self, cx: &mut Cx, files: &[SmolStr]) {
        self.on_markers_vanished(files);
        let stored = || files.iter().filter_map(|file| Stored::parse(file));
        stored().for_each(|file| self.storing.on_vanished(file));
        let runs = stored().filter(|(kind, _)| *kind == Stored::Run).map(|(_, run)| run);
        self.lose_runs(cx, &runs.collect(), Span::ALL);
        let gone: BTreeSet<u32> = segments_among(files).collect();
        if gone.is_empty() || cx.bug("segment-ignores-vanished-files") {
            return;
        }
        cx.mark("segment-vanished");
        self.accidents += 1;
        if gone.contains(&self.writer.segment) {
            self.writer.abandon();
        }
        let is_gone =
            |(_, place): &(_, Place)| place.body.is_some() && gone.contains(&place.segment);
        self.holdings.salvage.retain(|it| !is_gone(it));
        for number in &gone {
            if let Some(segment) = self.holdings.counts.segments.get_mut(number) {
                segment.size = 0;
                if !matches!(segment.finalising, Finalising::Writing(_)) {
                    segment.finalising = Finalising::Done;
                }
            }
        }
        let segments = gone.iter().filter_map(|it| self.holdings.counts.segments.get(it));
        let (files, chunks) = (gone.len(), segments.map(|it| it.names).sum::<u64>());
        cx.warn(format!("{files} segment files were deleted; fetching {chunks} chunks again"));
        self.holdings.gone.extend(gone);
        self.vanishing = (cx.now, Hash::default());
        self.walk_for_gone(cx);
    }

    /// Takes a step in finding the names of the deleted segments. Those that it has yet to reach are
    /// loading, and no slot counts as filled. It waits while many have yet to be written again.
    pub(super) fn walk_for_gone(&mut self, cx: &mut Cx) {
        let (due, from) = self.vanishing;
        if cx.now < due {
            return;
        }
        let (retry_at, holdings) = (self.retry_at(cx.now), &mut self.holdings);
        let (index, gone) = (&mut holdings.index, &holdings.gone);
        if holdings.salvage.iter().filter(|it| it.1.body.is_none()).nth(STRIDE).is_some() {
            return self.vanishing.0 = cx.now + self.tuning.retry;
        }
        let (found, next) =
            match index.walk(from, STRIDE / 4, |it, at| it.place_in(at, gone).is_some()) {
                Ok(step) => step,
                Err(Loading) => return self.vanishing.0 = retry_at,
            };
        let lost = found.iter().filter_map(|it| Some((it.name, index.place_in(it, gone)?)));
        for (name, place) in Vec::from_iter(lost) {
            self.holdings.lose(name, place);
            self.holdings.salvage.insert((name, Place { body: None, ..place }));
            self.rotten += u64::from(place.body.is_some());
            self.notices.extend(place.body.map(|_| SegmentNotice::Rotten(name)));
        }
        self.vanishing = next.map_or((Time::NEVER, from), |next| (cx.now + BREATH, next));
        if next.is_none() {
            let from = |slot| self.next_unfilled(SlotId(slot));
            let slots = Vec::from_iter(core::iter::successors(from(0), |slot| from(slot.0 + 1)));
            self.holdings.counts.filled.extend(slots);
            self.holdings.gone.clear();
        }
        self.upkeep.salvage_by(cx.now);
        self.upkeep.review_by(cx.now + self.tuning.compact_after);
    }
}
