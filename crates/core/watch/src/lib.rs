//! Failure detection and proofs of majority contact.
//!
//! [`Watch`] answers two questions for one peer. *Who is gone?* Observers accuse, and judges
//! turn agreeing accusations into a [`Notice::Down`]. *Am I with the majority?* Relays count who
//! answers a challenge, and hand the proof to their group.
//!
//! Verdicts only decide when to act, so a wrong one costs time and never a right answer. Proofs
//! bound how long a minority goes on acknowledging writes, so their ages only ever err old.
//! A *confirmation* is a proof that rests on the order of messages alone, for answers that must
//! be right whatever the clocks do.
#![no_std]

extern crate alloc;

mod contact;
mod detect;
mod message;
mod post;
mod rush;
mod sleep;
mod strain;
mod tuning;
mod watch;

pub use message::{Roster, Stamp, Testimony, WatchMessage};
pub use tuning::Tuning;
pub use watch::{Notice, Watch};

/// The bugs that a build with the `planted` feature can switch on.
pub const PLANTED: &[&str] = &[
    "watch-proof-from-arrival",
    "watch-count-twice",
    "watch-no-lapse",
    "watch-misses-sleep",
    "watch-hides-vote",
    "probe-needs-no-witness",
];
