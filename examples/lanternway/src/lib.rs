//! Lanternway: a community mesh that publishes, relays and audits public datasets.

pub mod commands;
mod folder;
pub mod roles;
pub mod workload;

use roles::{Coordinator, Indexer, Mesh, Scheduler};
use selvedge::Program;

/// Selvedge with Lanternway's roles. Its simulations have a mesh of the size `simulated`.
pub fn program(simulated: Mesh) -> Program {
    Program::new()
        .role::<Indexer>()
        .role::<Coordinator>()
        .role::<Scheduler>()
        .workload(workload::Volunteers(simulated))
}
