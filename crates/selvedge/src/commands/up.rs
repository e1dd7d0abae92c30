//! `selvedge up`.

use crate::Program;
use selvedge_local::{DEFAULT_DIR, UpOptions};
use selvedge_scenario::Capacity;
use std::{path::PathBuf, process::ExitCode};

/// Start a fabric on this machine, one process per peer, and stay in the foreground
///
/// Once the fabric serves, DIR/fabric.json lists its peers and its token. Run again on the same
/// folder, it brings back the same fabric. A peer that dies is not restarted.
#[derive(clap::Args)]
pub struct Args {
    /// How many peers a new fabric has [default: 5]
    #[arg(long, value_name = "N")]
    peers: Option<usize>,
    /// How many sites they are spread over [default: 3, or one for each peer if that is fewer]
    #[arg(long, value_name = "S")]
    sites: Option<usize>,
    /// Declare the roles list/0 up to list/R-1 [default: 16]
    #[arg(long, value_name = "R")]
    roles: Option<u32>,
    /// The units of placement, which can't be changed later [default: 65536]
    #[arg(long, value_name = "N")]
    slots: Option<u32>,
    /// The peers take these sizes in turn, such as 1GB,5GB [default: no limit]
    #[arg(long, value_name = "SIZE", value_delimiter = ',')]
    sizes: Vec<Capacity>,
    /// Lets mirrors read origins at private addresses, such as this machine's
    // As for `peer`.
    #[arg(long)]
    private_origins: bool,
    /// The fabric's folder
    #[arg(long, env = "SELVEDGE_DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

pub fn run(args: Args, program: &Program) -> anyhow::Result<ExitCode> {
    let Args { peers, sites, roles, slots, sizes, private_origins, dir } = args;
    selvedge_local::up(&UpOptions {
        dir,
        peers,
        sites,
        roles,
        slots,
        sizes,
        private_origins,
        kinds: program.registry().kinds(),
    })?;
    Ok(ExitCode::SUCCESS)
}
