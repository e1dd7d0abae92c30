//! What a live peer and a native client share: credentials, links, clocks and the event loop.
//!
//! [`Links`] implements the core's network port over TCP and TLS 1.3, and over QUIC
//! between distant peers. It belongs to one task, which [`drive`] wakes once for each batch of inputs: the task reads everything that is ready,
//! hands it to the core, and then writes once to each link.

mod alarm;
mod clock;
mod drive;
mod enquiry;
mod faults;
mod listener;
mod mailbox;
mod pool;
mod probes;
mod quic;
mod socket;
mod stream;
mod trust;
mod wake;
mod wire;

pub use alarm::Alarm;
pub use clock::{Clock, random};
pub use drive::{Next, drive};
pub use enquiry::{Enquirer, Enquiry, Knock};
pub use faults::{Cut, Faults, PeerFaults};
pub use listener::runs_at;
pub use mailbox::{Command, Handle, Mailbox};
pub use pool::{Arrival, Limits, Links, Traffic, listen};
pub use probes::ProbeLinks;
pub use socket::{delivery, is_half_full, silence, unanswered_for};
pub use trust::{
    Authority, ClientCredentials, ClientKeyring, Credentials, HostTerms, ProcessKeyring, S3Keys,
    Terms, TokenDigests, named, parse_secret,
};
pub use wire::{KNOWN_RULES, pose_as_next_release, rules};
