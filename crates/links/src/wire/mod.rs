//! The bytes inside a TLS stream.
//!
//! The stream is a run of pieces, so that a large frame can be interrupted by a more urgent one.
//! A piece starts with four bytes, little-endian: the lane in the top 8 bits, and the length of
//! what follows in the low 24. The pieces of one lane, joined, are that lane's frames: the head's
//! and the body's lengths in four bytes each, then the head, then the body. Lane 0 carries the
//! link's own [`Signal`]s, and lanes 1 to 3 the core's control, data and bulk frames.
//! A QUIC connection has a stream for each lane, which holds its frames with no pieces.

mod inbox;
mod outbox;
mod signal;

pub use inbox::{Inbox, Partial, Received};
pub use outbox::{Outbox, lengths};
pub use signal::{Hello, KNOWN_RULES, Signal, Ticket, Who, pose_as_next_release, rules};

const LANES: usize = 4;
const SIGNAL_LANE: usize = 0;
const MAX_SIGNAL_BYTES: usize = 1024;
const LENGTHS_BYTES: usize = 8;

/// Why a stream can't be read any further.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    #[error("a piece is for lane {0}, which does not exist")]
    NoSuchLane(usize),
    #[error("a frame of {size} bytes is over the limit of {limit}")]
    TooLarge { size: u64, limit: usize },
    #[error("a frame came before the hello")]
    NoHello,
    #[error("the other end has link version {0}, and this build speaks {v}", v = signal::VERSION)]
    Version(u8),
    #[error("a signal is malformed: {0}")]
    Malformed(postcard::Error),
}

#[cfg(test)]
mod tests;
