//! The `lanternway` program: its own commands, and all of Selvedge's.

use lanternway::{commands::Command, roles::Mesh};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: selvedge::Allocator = selvedge::Allocator;

fn main() -> ExitCode {
    let shards = std::env::var("LANTERNWAY_SIMULATED_SHARDS").unwrap_or("4".into());
    let Ok(simulated) = shards.parse().map(Mesh) else {
        eprintln!("error: LANTERNWAY_SIMULATED_SHARDS must be a positive number");
        return ExitCode::from(2);
    };
    lanternway::program(simulated).main_with(|command: Command, _| command.run())
}
