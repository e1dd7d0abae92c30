//! Real sockets, clocks and files for a Selvedge peer.
//!
//! One thread runs the core, its links and the gateway. Three more change files: one each for
//! chunks, journals and the site's cache, so that a slow chunk sync never holds up a role or a vote.
//! Reads that the page cache can't answer have threads of their own, and so do probes of the disk.

mod backup_record;
mod boot_record;
mod build;
mod disk;
mod durable;
mod folder;
mod host;
mod marks;
mod memory;
mod records;
mod restored;
mod vacated;
#[cfg(test)]
mod volumes;
mod watchdog;

pub use boot_record::erase_boot_record;
pub use build::build;
pub use folder::{Replaced, fabric_of_folder, found_folder};
pub use host::{Host, PeerHandle, Removed, Running, Settings, StartsOver, check_size, start};
pub use memory::{available_memory, with_huge_pages};
pub use records::{Happened, Record, read_records};
pub use restored::{mark_for_take_over, mark_restored};
pub use selvedge_links::{
    Alarm, Authority, ClientCredentials, Credentials, Cut, Enquirer, Enquiry, Faults, HostTerms,
    Knock, Limits, PeerFaults, S3Keys, Terms, TokenDigests, Traffic, delivery, is_half_full,
    listen, named, parse_secret, pose_as_next_release, random, rules, runs_at, silence,
    unanswered_for,
};
pub use selvedge_peer::Foothold;
pub use vacated::mark_vacated;
pub use watchdog::{carry_over, place_of_runaway, start_again};

/// What a launcher of many peers adds to their environment. A peer turns huge pages off by
/// itself, but by then the stock program's allocator has already taken a few.
pub const PEER_ENVIRONMENT: [(&str, &str); 1] = [("MIMALLOC_ALLOW_THP", "0")];
