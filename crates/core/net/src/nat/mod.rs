//! Peers that can only dial out: how they find that out, and how the others learn of it.

mod dialback;
mod directory;
mod fallen;
mod newcomers;
mod relays;

pub use dialback::{DialBack, Finding, REPORT_WITHIN, dial_timeout};
pub use directory::{Directory, Listing};
pub use fallen::Fallen;
pub use newcomers::Newcomers;
pub use relays::{RelayCx, Relays};
