//! A peer-to-peer runtime for fenced, replicated roles and content-addressed chunks.
//!
//! Write a service as a [`role`], give it to a [`Program`], and the resulting binary runs peers,
//! simulates whole fabrics and talks to them.
//!
//! ```no_run
//! use selvedge::{Program, role, stored};
//!
//! #[stored]
//! #[derive(Default)]
//! struct Counter {
//!     total: u64,
//! }
//!
//! #[role(kind = "counter")]
//! impl Counter {
//!     pub fn add(&mut self, amount: u64) -> u64 {
//!         self.total += amount;
//!         self.total
//!     }
//! }
//!
//! #[global_allocator]
//! static ALLOCATOR: selvedge::Allocator = selvedge::Allocator;
//!
//! fn main() -> std::process::ExitCode {
//!     Program::new().role::<Counter>().main()
//! }
//! ```

pub mod cli;
mod commands;
mod program;

pub use program::Program;
pub use selvedge_allocator::Allocator;
pub use selvedge_client as client;
pub use selvedge_dataset as dataset;
#[doc(hidden)]
pub use selvedge_role::__private;
pub use selvedge_role::{
    Admission, Appended, Call, CallError, Caller, Closed, Context, Entries, Error, FenceRecord,
    Flow, Foreign, Json, Kept, Key, List, ListRef, Map, Page, Pending, Registry, Resource, Rest,
    Result, Role, Stored, Value, ensure, limits, reject, role, stored,
};
pub use selvedge_sim as sim;
pub use selvedge_types::operation::{Done, Failure, Operation, Order, Outcome, OutsideEffect};
pub use selvedge_types::{Bytes, Duration, Fence, Generation, Hash, PinId, Rng, RoleId, file};

#[cfg(doctest)]
#[doc = include_str!("../../../README.md")]
struct Readme;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/roles.md")]
struct RolesManual;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/simulator.md")]
struct SimulatorManual;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/upgrades.md")]
struct UpgradesManual;
