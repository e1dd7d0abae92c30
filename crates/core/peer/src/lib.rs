//! One Selvedge peer as a pure state machine.
//!
//! An adapter calls [`Peer::handle`] for each input and [`Peer::flush`] after each batch, carries
//! out the [`Outputs`](selvedge_types::Outputs), and sends [`Input::Tick`] at the time that
//! `flush` returned. The live adapters and the simulator both do only that.
//!
//! | Module | Job |
//! |---|---|
//! | `inbox` | The order in which inputs are taken |
//! | `peer` | Handing each input to its machine, and each notice to the next |
//! | `data_plane`, `dozing` | Joining the holder, the owner, repair and serving; when they are left alone |
//! | `orders` | Operators' orders |
//! | `status` | What the peer tells about itself |
//! | `slow` | Its gateway's slowest requests |
//! | `kept_roles` | Copying the roles of a folder that an order had given up |
//! | `quota` | Keeping to the peer's size |
//! | `stall` | Noticing that the disk has stalled |
//! | `disk_report` | Telling the view that the disk is full, failing or short of space |
#![no_std]

extern crate alloc;

mod data_plane;
mod describe;
mod disk_report;
mod dozing;
mod inbox;
mod kept_roles;
mod listing;
mod lookups;
#[cfg(test)]
mod model;
mod orders;
mod parking;
mod peer;
mod quota;
mod slow;
mod stall;
mod status;
pub mod survey;
mod tuning;

use alloc::vec::Vec;
pub use describe::describe;
pub use inbox::Inbox;
pub use peer::{Config, Input, Peer};
pub use selvedge_chunks::{Presence, Span};
pub use selvedge_holder::DataPlaneTuning;
pub use selvedge_holder::SHELVES_ARE_DAMAGED;
pub use selvedge_holder::local_store::{Pos, Record};
pub use selvedge_holder::replication::{ReplicationMessage, Step};
pub use selvedge_load::admission::AdmissionTuning;
pub use selvedge_load::delay::Pressure;
pub use selvedge_membership::{
    Foothold, Identity, LOST_HISTORY, SoleRights, founding_files, paxos::Quorum,
};
pub use selvedge_repair::anti_entropy::AntiEntropyMessage;
pub use selvedge_repair::health::{Cause, Condition, Drain, Trouble, Verdict};
pub use selvedge_repair::restore::Restoring;
pub use selvedge_router::SLOW;
pub use selvedge_serve::home::{CacheCounters, CacheStatus};
pub use selvedge_store::records_in;
pub use slow::SlowRequest;
pub use status::{Counters, DiskStatus, RoleStatus, SlotCounts, Status, WaitingSlot};
pub use tuning::Tuning;

/// The names of every planted bug in the core.
pub fn planted() -> Vec<&'static str> {
    const OWN: &[&str] = &[
        "replica-ignores-seal",
        "ack-before-journal-sync",
        "commit-without-quorum",
        "activate-without-quorum",
        "longest-log-wins",
        "trust-restarted-disk",
        "record-ignores-files",
        "record-trusts-all",
        "level-from-any-one",
        "move-ready-before-copy",
        "handover-deletes-unconfirmed",
        "holder-denies-wanted",
        "holder-denies-loading",
        "holder-is-sure-before-copy",
        "any-survivor-excuses",
        "put-ignores-fence",
        "cache-ignores-takedown",
        "takedown-skips-role-logs",
        "absent-on-old-proof",
        "cache-says-absent",
        "write-without-majority",
        "witness-hides-seal",
        "replica-reads-in-doubt",
        "replica-reads-before-sync",
        "replica-reads-under-later-seal",
        "size-forgets-old-files",
        "size-full-early",
        "health-counts-names",
        "health-ignores-disk",
        "health-trusts-silence",
        "health-trusts-third-copy",
        "levelling-assumes-receipts",
        "outbox-not-resent",
        "outbox-scans-every-queue",
        "checkpoint-skips-changes",
        "checkpoint-drops-deleted",
        "idle-despite-timers",
        "copy-skips-changes",
        "copy-needs-quiet-role",
        "copy-dropped-when-late",
    ];
    [
        OWN,
        selvedge_view::PLANTED,
        selvedge_membership::PLANTED,
        selvedge_detector::PLANTED,
        selvedge_store::PLANTED,
        selvedge_chunks::PLANTED,
        selvedge_role::PLANTED,
        selvedge_router::PLANTED,
        selvedge_net::PLANTED,
    ]
    .concat()
}
