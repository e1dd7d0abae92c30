//! How a Selvedge caller routes, hedges and retries requests.
//!
//! A [`Router`] turns operations into requests to holders and owners, by a view that its parent
//! supplies. A [`Client`] is a router that follows views by itself.
#![no_std]

extern crate alloc;

mod client;
mod enquiries;
mod flows;
mod gathering;
mod health;
mod homes;
mod kept;
mod op;
mod router;
mod stamps;
mod tuning;

pub use client::{Client, ClientConfig, ClientInput};
pub use gathering::Consignment;
pub use op::SLOW;
pub use router::{Counters, Router};
pub use selvedge_load::delay::Pressure;
pub use tuning::Tuning;

/// The bugs that can be planted in this crate.
pub const PLANTED: &[&str] = &[
    "router-quorum-of-one",
    "router-trusts-spread",
    "router-absent-from-one",
    "router-trusts-cache",
    "router-checks-the-cache",
    "router-mixes-epochs",
    "router-skips-witnesses",
    "router-new-id-on-retry",
    "gatherer-joins-running-read",
    "poll-ignores-move",
    "poll-ignores-later-record",
    "poll-takes-lone-record",
];
