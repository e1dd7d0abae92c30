//! Selvedge's disk formats: a [`Journal`] of records, and chunks packed into [`Segments`].
//!
//! Both only ever append, keep one synced append in flight, and never write to a file again
//! after a failure or a restart. So only a file's last block can be torn, and anything wrong
//! before it is damage.
#![no_std]

extern crate alloc;

mod bandwidth;
mod segments;
mod space;
mod tuning;

pub use bandwidth::Bandwidth;
pub use segments::{
    Extent, IndexBudget, Known, Loading, Place, Presence, SegmentNotice, Segments, Span, Stats,
    Summary, has_segment, records_in, segment_files,
};
#[cfg(feature = "testing")]
pub use selvedge_disk::testing;
pub use selvedge_journal::{Journal, JournalEnd, JournalNotice, Lsn};
pub use space::Space;
pub use tuning::{IndexTuning, Tuning};

/// The bugs that can be planted in this crate.
pub const PLANTED: &[&str] = &[
    "journal-skips-sync",
    "journal-gives-up-reading",
    "journal-ignores-full-disk",
    "segment-ignores-vanished-files",
    "segment-skipped-unasked",
    "segment-skips-sync",
    "segment-ignores-failed-sync",
    "segment-trusts-page-cache",
    "pin-not-recorded",
    "drop-frees-shared-chunks",
    "repair-pins-for-good",
    "takedown-leaves-bytes",
    "index-skips-replay",
    "index-hides-lost-names",
];
