//! What a Selvedge peer holds: slots, role replicas, fences and chunks.
#![no_std]

extern crate alloc;

pub mod boot_record;
pub mod caller;
pub mod local_store;
pub mod replication;
mod tuning;
pub mod upcalls;

pub use tuning::DataPlaneTuning;

/// Why a peer must start again, which makes its scratch files anew.
pub const SHELVES_ARE_DAMAGED: &str = "a shelves-* file was deleted or is damaged";
