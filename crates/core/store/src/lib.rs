//! Selvedge's disk formats: a [`Journal`] of records, and chunks packed into [`Segments`].
//!
//! Both only ever append, keep one synced append in flight, and never write to a file again
//! after a failure or a restart. So only a file's last block can be torn, and anything wrong
//! before it is damage.
#![no_std]

extern crate alloc;

mod bandwidth;
mod block;
mod failures;
mod journal;
mod queue;
mod segments;
mod space;
#[cfg(feature = "testing")]
pub mod testing;
mod tuning;

pub use bandwidth::Bandwidth;
pub use journal::{Journal, JournalEnd, JournalNotice, Lsn};
#[cfg(feature = "testing")]
pub use segments::segment_files;
pub use segments::{
    Extent, IndexBudget, Known, Loading, Presence, SegmentNotice, Segments, Span, Stats, Summary,
    has_segment,
};
pub use space::Space;
pub use tuning::{IndexTuning, Tuning};

use alloc::string::{String, ToString};
use selvedge_types::Duration;
use selvedge_types::disk::{DiskError, DiskReply};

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

/// How often a read is tried at once. A start then waits and tries again, and a body is fetched.
const READ_TRIES: u8 = 3;

/// How long a start tries to read a file at least, before it may go on without it.
const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a file operation did not give what was asked for.
fn cause(result: Result<DiskReply, DiskError>) -> String {
    result.map_or_else(|error| error.to_string(), |_| "the disk gave another kind of reply".into())
}
