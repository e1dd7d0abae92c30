//! Flow control for bodies, from end to end.
//!
//! Whoever wants a chunk moved keeps the windows: a reader asks for parts, and a writer sends them.
//! So the queues on the way stay short, a transfer that is not needed any more costs only the parts
//! under way, and each part shows that the transfer is moving.
#![no_std]

extern crate alloc;

pub mod throttle;

mod assembly;
mod backlog;
mod baseline;
mod bottleneck;
mod cross_traffic;
mod destination;
mod laggards;
mod plateau;
mod queues;
mod recent;
mod standing_queue;
mod stragglers;
mod window;

pub use assembly::{Assembly, cut};
pub use backlog::Waiter;
pub use destination::{Destination, Place, Supplier};
pub use laggards::Laggards;
pub use queues::{Arrival, Flow, PartId, Stage};
pub use recent::Recent;
pub use window::Class;

/// The smallest part, unless a sweep draws another.
pub const UNIT_BYTES: u32 = 8 << 10;
