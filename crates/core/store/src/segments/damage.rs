//! Replacing the segments in which something has been found bad.
//!
//! To fetch the bad bodies again is not enough. A start that met the old damage would take it for a
//! loss of names, and distrust the whole disk.

use super::Segments;
use super::counts::Finalising;
use selvedge_types::{Duration, Time};

/// How often the store looks whether it may replace them.
const LOOK: Duration = Duration::from_secs(1);

impl<T> Segments<T> {
    /// Whether a damaged segment is still on the disk, other than for a lost chunk's sake.
    pub fn is_replacing_damage(&self) -> bool {
        !self.damaged.is_empty() && self.holdings.listed.is_empty()
    }

    /// Whether the start has gone on without a segment that is still there.
    pub fn has_unread_segment(&self) -> bool {
        let mut segments = self.holdings.counts.segments.values();
        segments.any(|it| matches!(it.finalising, Finalising::Unreadable))
    }

    /// A read that only failed `may_pass`, which a start can wait for unless it must scan the file.
    pub(super) fn on_damaged(&mut self, now: Time, number: u32, may_pass: bool) {
        let Some(segment) = self.holdings.counts.segments.get(&number) else { return };
        if !may_pass || matches!(segment.finalising, Finalising::Due(_)) {
            self.damaged.insert(number);
            self.upkeep.review_by(now + self.tuning.compact_after);
        }
    }

    /// Whether to rewrite them now. Bad bytes stay while they may be all that is left of a chunk,
    /// in case only the reading went wrong. An index file keeps a start away from them meanwhile.
    pub(super) fn replaces_damaged(&mut self, now: Time) -> bool {
        if !self.damaged.is_empty() {
            self.upkeep.review_by(now + LOOK);
        }
        self.is_replacing_damage() && self.wanted_count() == 0
    }
}
