//! Every decision about reaching a peer: which way a frame goes.
#![no_std]

extern crate alloc;

pub mod transport;

mod custody;
mod detour;
mod ends;
mod gates;
mod links;
mod message;
mod nat;
mod paths;
mod remote;
mod rtt;
mod shortcuts;
#[cfg(test)]
mod tests;
mod trunks;
mod uplink;

pub use gates::GateMessage;
pub use links::LINK_LIFE;
pub use message::{Cause, Forward, Leg, PathMessage};
pub use nat::Listing;
pub use nat::REPORT_WITHIN;
pub use paths::{Delivery, Notice, Paths, Reach};
pub use remote::{BUSY, Remotes, SlowStart, Verdict, rest, upkeep_spacing};
pub use rtt::{BaseRtt, Lateness, RttEstimator};
pub use selvedge_datagram as datagram;
pub use selvedge_line::{Allowance, congestion, fec};
pub use trunks::WIDE_AREA;
pub use uplink::{Spending, Spread, UplinkMessage};

/// The bugs that can be planted in this crate.
pub const PLANTED: &[&str] =
    &["trunk-repeats-writes", "window-forgets-numbers", "ended-visit-returns"];
