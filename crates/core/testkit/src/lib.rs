//! The model network that the tests of the core share.
//!
//! A [`Network`] has the clock, the inputs in flight, the cuts, and which nodes are paused or dead.
//! A suite implements [`Nodes`] to hand those inputs to the state machines that it tests. The
//! network draws no random numbers: the suite chooses each frame's delay.
//!
//! The model check of the slot protocol takes only the [`Queue`] and the fixtures. Time decides
//! nothing about its deliveries. Its explorer picks each one, and stalls a single link, disk or
//! feed of views for a number of script steps, where a [`Network`] delivers whatever is due next.

#![no_std]

extern crate alloc;

mod fixtures;
mod keyring;
mod network;
mod queue;

pub use fixtures::{address, admission, ms, node_at, running_view};
pub use keyring::{PlainBearer, PlainKeyring};
pub use network::{Event, Input, Network, Nodes, Packet, Pair, Power};
pub use queue::Queue;
