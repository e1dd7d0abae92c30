//! Real sockets, clocks and files for a Selvedge peer.
//!
//! One thread runs the core, its links and the gateway. Two more change files: one for chunks,
//! and one for the journals, so that a slow chunk sync never holds up a role or a vote.

mod disk;
mod folder;
mod host;
mod records;

pub use folder::found_folder;
pub use host::{Host, PeerHandle, Running, Settings, start};
pub use records::{Happened, Record, read_records};
pub use selvedge_links::{
    Authority, ClientCredentials, Credentials, Cut, Faults, Limits, PeerFaults, TokenDigests,
    Traffic, listen,
};
