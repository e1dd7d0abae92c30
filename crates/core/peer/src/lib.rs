//! One Selvedge peer as a pure state machine.
//!
//! An adapter calls [`Peer::handle`] for each input and [`Peer::flush`] after each batch, carries
//! out the [`Outputs`](selvedge_types::Outputs), and sends [`Input::Tick`] at the time that
//! `flush` returned. The live adapters and the simulator both do only that.
//!
//! | Module | Job |
//! |---|---|
//! | `local_store` | What the peer holds: slots, role replicas, fences and chunks |
//! | `boot_record` | Telling a crash from a rollback |
//! | `anti_entropy` | Catching up with the other holders of a slot |
//! | `replication` | A replica's side of seals and role logs |
//! | `owner` | Activating roles, running their turns and gating their outputs |
//! | `admission` | How much of the offered load the peer takes |
//! | `health` | Whether everything has three durable copies |
//! | `stall` | Noticing that the disk has stalled |
//! | `disk_report` | Telling the view that the disk is full, failing or short of space |
//! | `serving` | A holder's side of chunk requests |
//! | `home` | Serving the site's cache, and fetching for it |
//! | `heat` | Which chunks need more peers to serve them |
#![no_std]

extern crate alloc;

mod admission;
mod anti_entropy;
mod boot_record;
mod caller;
mod data_plane;
mod delay_probe;
mod deletion;
mod describe;
mod disk_report;
mod health;
mod heat;
mod home;
mod ingress_pacer;
mod listing;
mod local_store;
#[cfg(test)]
mod model;
mod orders;
mod owner;
mod parking;
mod parts;
mod peer;
mod quota;
mod replication;
mod restore;
mod serving;
mod stall;
mod status;
pub mod survey;
mod tuning;
mod upcalls;

pub use admission::{AdmissionTuning, Pressure};
use alloc::vec::Vec;
pub use anti_entropy::AntiEntropyMessage;
pub use describe::describe;
pub use health::{Cause, Condition, Drain, Trouble, Verdict};
pub use home::{CacheCounters, CacheStatus};
pub use local_store::{Pos, Record};
pub use peer::{Config, Input, Peer};
pub use replication::{ReplicationMessage, Step};
pub use restore::Restoring;
pub use selvedge_membership::{Identity, founding_files};
pub use status::{Counters, DiskStatus, RoleStatus, SlotCounts, Status, WaitingSlot};
pub use tuning::{DataPlaneTuning, Tuning};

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
        "holder-denies-wanted",
        "holder-is-sure-before-copy",
        "any-survivor-excuses",
        "put-ignores-fence",
        "cache-ignores-takedown",
        "holder-serves-missed-takedowns",
        "holder-forgets-missed-takedowns",
        "takedown-skips-role-logs",
        "old-view-serves-takedowns",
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
