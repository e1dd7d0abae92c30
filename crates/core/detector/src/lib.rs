//! Failure detection and proofs of majority contact.
//!
//! [`Detector`] answers two questions for one peer. *Who is gone?* Observers suspect, and
//! aggregators turn agreeing suspicions into a [`Notice::Down`]. *Am I with the majority?*
//! Delegates count who answers a challenge, and hand the proof to their group.
//!
//! Convictions only decide when to act, so a wrong one costs time and never a right answer. Proofs
//! bound how long a minority goes on acknowledging writes, so their ages only ever err old. A
//! *confirmation* is a proof that rests on the order of messages alone, for answers that must be
//! right whatever the clocks do.
#![no_std]

extern crate alloc;

mod context;
mod detector;
mod local_health;
mod message;
mod quorum_check;
mod rhythm;
mod sleep;
mod startup_grace;
mod suspicion;
mod tuning;

pub use detector::{Detector, Notice};
pub use message::{DetectorMessage, ProbeResult, RosterId, Stamp, Unreachable};
pub use tuning::Tuning;

/// The bugs that a build with the `planted` feature can switch on.
pub const PLANTED: &[&str] = &[
    "watch-proof-from-arrival",
    "watch-count-twice",
    "watch-no-lapse",
    "watch-misses-sleep",
    "watch-hides-vote",
    "probe-needs-no-witness",
];
