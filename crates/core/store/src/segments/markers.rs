//! Which segments the store should have. Each has an empty file, its marker, that says so.
//!
//! A marker is made once the segment's first batch is durable, and before that is acknowledged. It
//! is removed before the segment. So no crash leaves a marker alone, and a start that finds one
//! alone has lost names. Being empty, markers can be made and removed on a disk with no room.

use super::format::LIMIT;
use super::{Job, Segments};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::disk::DiskOp;
use selvedge_types::{Cx, SmolStr, Time};
use smol_str::format_smolstr;

/// Their names are unlike the segments', so that no pattern for those takes them too.
pub(super) const PREFIX: &str = "expect-";

pub(super) fn name(segment: u32) -> SmolStr {
    format_smolstr!("{PREFIX}{segment}")
}

/// The segment whose marker `file` is.
pub(super) fn parse(file: &str) -> Option<u32> {
    let segment = file.strip_prefix(PREFIX)?.parse().ok()?;
    (segment < LIMIT && name(segment) == file).then_some(segment)
}

pub(super) fn make(segment: u32) -> DiskOp {
    DiskOp::Append { file: name(segment), parts: Vec::new(), sync: true }
}

pub(super) fn remove(segment: u32) -> DiskOp {
    DiskOp::Remove { file: name(segment) }
}

/// The durable segments that have no marker, since an earlier release wrote them or it was deleted.
#[derive(Clone, Debug, Default)]
pub(super) struct Unmarked {
    pub segments: BTreeSet<u32>,
    /// When the next may be made. They go one at a time, so that writes don't wait behind many.
    next_at: Time,
}

impl<T> Segments<T> {
    /// Whether the start found a marker, and no list of its segment's names.
    pub fn missed_segments(&self) -> bool {
        self.missed_segments
    }

    pub(super) fn on_markers_vanished(&mut self, files: &[SmolStr]) {
        self.unmarked.segments.extend(files.iter().filter_map(|file| parse(file)));
    }

    pub(super) fn mark_next(&mut self, cx: &mut Cx) {
        while cx.now >= self.unmarked.next_at
            && let Some(segment) = self.unmarked.segments.pop_last()
        {
            let segments = &self.holdings.counts.segments;
            if segments.contains_key(&segment) || segment == self.writer.segment {
                self.unmarked.next_at = Time::NEVER;
                self.jobs.start(cx, Job::Mark(segment), make(segment));
            }
        }
    }

    pub(super) fn on_marked(&mut self, now: Time, segment: u32, ok: bool) {
        self.unmarked.segments.extend((!ok).then_some(segment));
        self.unmarked.next_at = if ok { now } else { now + self.tuning.retry * 32 };
    }
}
