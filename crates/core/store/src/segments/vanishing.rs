//! Segments that someone deletes while the store is open.

use super::format::{File, Place};
use super::holdings::Finalising;
use super::{SegmentNotice, Segments};
use alloc::{collections::BTreeSet, format, vec::Vec};
use selvedge_types::{Cx, SmolStr};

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
    /// needs nothing, since the next start scans its segment.
    pub(super) fn on_vanished(&mut self, cx: &mut Cx, files: &[SmolStr]) {
        self.on_markers_vanished(files);
        let gone: BTreeSet<u32> = segments_among(files).collect();
        if gone.is_empty() || cx.bug("segment-ignores-vanished-files") {
            return;
        }
        cx.mark("segment-vanished");
        if gone.contains(&self.writer.segment) {
            self.writer.abandon();
        }
        let index = self.holdings.index();
        let entries =
            index.after(None).filter_map(|it| Some((it.name, index.place_in(it, &gone)?)));
        let lost: Vec<_> = entries.collect();
        let is_gone =
            |(_, place): &(_, Place)| place.body.is_some() && gone.contains(&place.segment);
        self.holdings.salvage.retain(|it| !is_gone(it));
        for &(name, place) in &lost {
            self.holdings.lose(name, place);
            self.holdings.salvage.insert((name, Place { body: None, ..place }));
            self.rotten += u64::from(place.body.is_some());
            self.notices.extend(place.body.map(|_| SegmentNotice::Rotten(name)));
        }
        for number in &gone {
            if let Some(segment) = self.holdings.counts.segments.get_mut(number) {
                segment.size = 0;
                if !matches!(segment.finalising, Finalising::Writing(_)) {
                    segment.finalising = Finalising::Done;
                }
            }
        }
        let (files, chunks) = (gone.len(), lost.len());
        cx.warn(format!("{files} segment files were deleted; fetching {chunks} chunks again"));
        self.upkeep.salvage_by(cx.now);
        self.upkeep.review_by(cx.now + self.tuning.compact_after);
    }
}
