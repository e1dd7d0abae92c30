//! Every decision about reaching a peer: which way a frame goes.
#![no_std]

extern crate alloc;

pub mod transport;

mod custody;
mod delays;
mod detour;
mod dials;
mod ends;
mod gates;
mod links;
mod message;
mod nat;
mod paths;
mod rtt;
mod share;
mod shortcuts;
mod slow_start;
#[cfg(test)]
mod tests;
mod trunks;
mod uplink;

pub use delays::{Delays, upkeep_spacing};
pub use gates::GateMessage;
pub use links::LINK_LIFE;
pub use message::{Cause, Forward, Leg, PathMessage};
pub use nat::Listing;
pub use nat::REPORT_WITHIN;
pub use paths::{Delivery, Notice, Paths, Reach};
pub use rtt::{BaseRtt, CommonDelay, Lateness, RttEstimator};
pub use selvedge_datagram as datagram;
pub use selvedge_line::{Allowance, congestion, fec};
pub use slow_start::SlowStart;
pub use trunks::WIDE_AREA;
pub use uplink::{Spending, Spread, UplinkMessage};

/// The bugs that can be planted in this crate.
pub const PLANTED: &[&str] =
    &["trunk-repeats-writes", "window-forgets-numbers", "ended-visit-returns"];
