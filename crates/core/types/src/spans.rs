//! The lengths of time by which paths, windows and callers all judge lateness.
//! `journal/decisions/network/rules-that-earned-nothing.md` has the arguments.

use crate::Duration;

/// An exchange may queue for so long and still be timely.
pub const QUEUE: Duration = Duration::from_millis(100);
/// What an answer may take beyond its round trip before anything is done about it.
pub const PATIENCE: Duration = Duration::from_millis(250);
/// What is this late has met a pause, a loss or a swamped host, and no ordinary queue.
pub const STALLED: Duration = Duration::from_millis(500);
/// For how long one sample speaks for the present.
pub const RECENT: Duration = Duration::from_secs(1);
/// For how long a finding about a host or a path is believed, unless it is renewed.
pub const MEMORY: Duration = Duration::from_secs(10);
/// The same for what seldom changes, such as whether a path loses packets.
pub const LONG_MEMORY: Duration = Duration::from_secs(60);
