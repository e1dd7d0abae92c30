//! `selvedge load`.

use super::scenario_file;
use crate::Program;
use selvedge_live::ClientCredentials;
use selvedge_local::LoadOptions;
use selvedge_scenario::Part;
use selvedge_types::{Duration, Time};
use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

/// Carry a share of a scenario's load to a running fabric, and write a record for `report`
///
/// It preloads at once, loads from --start, and then reads back what was acknowledged. It makes
/// none of the scenario's faults or delays.
#[derive(clap::Args)]
pub struct Args {
    /// The scenario file, the same on every host
    scenario: PathBuf,
    /// A client's credentials that allow writes
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    /// The address of one of the fabric's peers; repeat it for more
    #[arg(long = "peer", value_name = "ADDRESS", required = true)]
    peers: Vec<SocketAddr>,
    /// When the load begins, in seconds since 1970, the same on every host
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// The numbers of the sites whose clients run here [default: all]
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    sites: Vec<usize>,
    /// Take part I, from 0, of the N equal parts of those sites' load
    #[arg(long, value_name = "I/N", value_parser = part, default_value = "0/1")]
    part: Part,
    /// Decides the load, the same on every host
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// From the end of the load to the read-back; let it outlast the faults and the retries
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "15s")]
    settle: Duration,
    /// The record file to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

fn part(text: &str) -> Result<Part, &'static str> {
    match text.split_once('/').map(|(index, count)| (index.parse(), count.parse::<u16>())) {
        Some((Ok(index), Ok(count))) if index < count => Ok(Part { index, others: count - 1 }),
        _ => Err("write I/N, where I is from 0 to N - 1"),
    }
}

pub fn run(args: Args, _: &Program) -> anyhow::Result<ExitCode> {
    let Args { peers, mut sites, part, seed, settle, out, .. } = args;
    let scenario = scenario_file::read(&args.scenario)?;
    let credentials = ClientCredentials::load(&args.credentials)?;
    if sites.is_empty() {
        sites.extend(0..scenario.fabric.sites);
    }
    sites.sort_unstable();
    sites.dedup();
    let start = Time(0) + Duration::from_secs(args.start.into());
    selvedge_local::load(LoadOptions {
        scenario,
        seed,
        start,
        sites,
        part,
        credentials,
        peers,
        settle,
        out,
    })?;
    Ok(ExitCode::SUCCESS)
}
