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
