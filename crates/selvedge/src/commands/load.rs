//! `selvedge load`.

use super::scenario_file;
use crate::Program;
use selvedge_live::ClientCredentials;
use selvedge_local::{GatewayOptions, LoadOptions, Reach};
use selvedge_scenario::{Part, Share};
use selvedge_types::{Duration, Time};
use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

const LONGEST_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// Carry a share of a scenario's load to a running fabric, and write a record for `report`
///
/// It preloads at once, loads from --start, and then reads back what was acknowledged. It makes
/// none of the scenario's faults or delays.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    reach: ReachArgs,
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
    /// Open the trunks to every site within this time, and keep them open
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "15s")]
    keep_links: Duration,
    /// The HTTP address of a peer near this host, to send some of the requests through; give several
    #[arg(long = "gateway", value_name = "ADDRESS", value_delimiter = ',')]
    gateways: Vec<SocketAddr>,
    /// How many in 100 requests go through the gateways
    #[arg(long, value_name = "N", default_value_t = 20, requires = "gateways", value_parser = clap::value_parser!(u8).range(..=100))]
    gateway_percent: u8,
    /// The record file to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// What `load` and `read-back` share.
#[derive(clap::Args)]
pub struct ReachArgs {
    /// The scenario file, the same on every host
    scenario: PathBuf,
    /// A client's credentials; the load needs them to allow writes
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    /// The address of one of the fabric's peers; give several
    #[arg(long = "peer", value_name = "ADDRESS", required = true, value_delimiter = ',')]
    peers: Vec<SocketAddr>,
    /// How long the read-back tries each chunk and list
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "2m")]
    patience: Duration,
}

impl ReachArgs {
    pub fn read(self) -> anyhow::Result<Reach> {
        let ReachArgs { peers, patience, .. } = self;
        anyhow::ensure!(patience <= LONGEST_PATIENCE, "--patience is at most a day");
        let scenario = scenario_file::read(&self.scenario)?;
        let credentials = ClientCredentials::load(&self.credentials)?;
        Ok(Reach { scenario, credentials, peers, patience })
    }
}

fn part(text: &str) -> Result<Part, &'static str> {
    match text.split_once('/').map(|(index, count)| (index.parse(), count.parse::<u16>())) {
        Some((Ok(index), Ok(count))) if index < count => Ok(Part { index, others: count - 1 }),
        _ => Err("write I/N, where I is from 0 to N - 1"),
    }
}

pub fn run(args: Args, _: &Program) -> anyhow::Result<ExitCode> {
    let Args { reach, mut sites, part, seed, settle, keep_links, out, .. } = args;
    let reach = reach.read()?;
    if sites.is_empty() {
        sites.extend(0..reach.scenario.fabric.sites);
    }
    sites.sort_unstable();
    sites.dedup();
    let start = Time(0) + Duration::from_secs(args.start.into());
    let share = Share(u32::from(args.gateway_percent) * 10_000);
    let gateways = GatewayOptions { addresses: args.gateways, share };
    selvedge_local::load(
        reach,
        LoadOptions { gateways, seed, start, sites, part, keep_links, settle, out },
    )?;
    Ok(ExitCode::SUCCESS)
}
