//! Replacing the segments in which something has been found bad.
//!
//! To fetch the bad bodies again is not enough. A start that met the old damage would take it for a
//! loss of names, and distrust the whole disk.

use super::Segments;
use super::counts::Finalising;
use selvedge_types::{Duration, Time};

/// How often the store looks whether it may replace them.
const LOOK: Duration = Duration::from_secs(1);

/// What has been found in a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Damage {
    /// A read has failed. That may pass, and only a start that must scan the file would meet it.
    Unreadable,
    /// Wrong bytes, from which an index file keeps a start away.
    Rot,
    /// What no index file hides: the file is short, or its lists are bad in both places.
    Exposed,
}

impl<T> Segments<T> {
    /// Whether a damaged segment is still on the disk, other than behind an index file for a lost
    /// chunk's sake.
    pub fn is_replacing_damage(&self) -> bool {
        let is_kept = |number| {
            let segment = self.holdings.counts.segments.get(number);
            segment.is_some_and(|it| matches!(it.finalising, Finalising::Done) && !it.is_condemned)
                && !self.holdings.listed.is_empty()
        };
        !self.damaged.iter().all(is_kept)
    }

    /// Whether the start has gone on without a segment that is still there.
    pub fn has_unread_segment(&self) -> bool {
        let mut segments = self.holdings.counts.segments.values();
        segments.any(|it| matches!(it.finalising, Finalising::Unreadable))
    }

    pub(super) fn on_damaged(&mut self, now: Time, number: u32, damage: Damage) {
        self.accidents += 1;
        let Some(segment) = self.holdings.counts.segments.get_mut(&number) else { return };
        segment.is_condemned |= damage == Damage::Exposed;
        if damage != Damage::Unreadable || matches!(segment.finalising, Finalising::Due(_)) {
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
        self.holdings.listed.is_empty() && self.wanted_count() == 0
    }
}
