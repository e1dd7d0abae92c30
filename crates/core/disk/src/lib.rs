//! What journals and segments share: the [`block`] that their files are made of, the waits after
//! [`failures`], and a disk's [`queue`].
#![no_std]

extern crate alloc;

pub mod block;
pub mod failures;
pub mod queue;
#[cfg(feature = "testing")]
pub mod testing;

use alloc::string::{String, ToString};
use selvedge_types::Duration;
use selvedge_types::disk::{DiskError, DiskReply};

/// How often a read is tried at once. A start then waits and tries again, and a body is fetched.
pub const READ_TRIES: u8 = 3;

/// How long a start tries to read a file at least, before it may go on without it.
pub const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a file operation did not give what was asked for.
pub fn cause(result: Result<DiskReply, DiskError>) -> String {
    result.map_or_else(|error| error.to_string(), |_| "the disk gave another kind of reply".into())
}
