//! Carrying a share of a scenario's load to a live fabric.

mod clients;
mod share;
mod worker;

pub(crate) use share::Share;
pub use worker::work;
pub(crate) use worker::{Cue, Setup};

use crate::now;
use anyhow::{Context, Result, ensure};
use clients::{Clients, Target};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_scenario::{Bodies, Part, PlacementLog, Scenario, Workload};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Time, ViewVersion};
use std::path::PathBuf;

/// How often the holders of the slots are noted.
const VIEW_POLL: Duration = Duration::from_millis(100);

/// Clients open their links within this time, so that the load does not begin with a handshake
/// between every client and every peer at once.
const KEEP_LINKS: Duration = Duration::from_secs(15);

/// One host's share of a load.
#[derive(Clone)]
pub struct LoadOptions {
    /// The same on every host.
    pub scenario: Scenario,
    /// The same on every host.
    pub seed: u64,
    /// When the load begins, on the wall clock. The same on every host.
    pub start: Time,
    /// The sites whose clients run here.
    pub sites: Vec<usize>,
    /// Which part of each of those sites' load.
    pub part: Part,
    /// They must allow writes.
    pub credentials: ClientCredentials,
    /// Some of the fabric's peers.
    pub peers: Vec<SocketAddr>,
    /// From the end of the load to the read-back.
    pub settle: Duration,
    /// Where the record goes.
    pub out: PathBuf,
}

/// Raises this process's limit on open files as far as it may, and returns it.
pub(crate) fn open_files() -> u64 {
    let most = getrlimit(Resource::Nofile).maximum;
    // If this is refused, the limit stays as it was, and callers check it.
    _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Threads for the clients of this many sites.
fn runtime(sites: usize) -> Result<tokio::runtime::Runtime> {
    open_files();
    let threads = std::thread::available_parallelism()?.get().min(sites).max(1);
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

/// Preloads, loads from the start time, reads back, and writes the record for [`crate::merge`].
pub fn load(options: LoadOptions) -> Result<()> {
    let LoadOptions { scenario, seed, start, sites, part, credentials, peers, settle, out } =
        options;
    let count = scenario.fabric.sites;
    ensure!(sites.iter().all(|&site| site < count), "the scenario's sites are 0 to {}", count - 1);
    ensure!(start > now(), "the start time passed {:.1?} ago", now() - start);
    let links = (sites.len() * scenario.most_peers()) as u64;
    ensure!(
        links < open_files(),
        "{links} links are more than a process may open; take fewer sites"
    );
    std::fs::File::create_new(&out).with_context(|| format!("can't create {}", out.display()))?;

    let workload = Workload::new(&scenario, seed, Bodies::Real, start.0);
    let target = Target { workload, credentials, seeds: peers, keep_links: Some(KEEP_LINKS) };
    let share = runtime(sites.len())?.block_on(async {
        // This fails at once, with the cause, when the addresses or the credentials are wrong.
        Client::connect(Options::new(target.credentials.clone(), target.seeds.clone())).await?;
        let clients = Clients::connect(&target, &sites, None).await?;
        let mut findings = clients.preload(part).await?;
        // Other hosts read these chunks from the start time on, and expect them to be there.
        ensure!(start > now(), "the preload ended {:.1?} after the start time", now() - start);

        let (before, mut placements) = (clients.wan_bytes().await, PlacementLog::default());
        let records = tokio::select! {
            records = clients.load(part, start) => records?,
            () = follow(&clients.at[0].1, &mut placements), if part.index == 0 => unreachable!(),
        };
        let wan_bytes = clients.wan_bytes().await - before;
        tokio::time::sleep(start + scenario.duration + settle - now()).await;
        findings.extend(clients.read_back(&records).await?);
        let placements = (part.index == 0).then_some(placements);
        Ok(Share { seed, start, end: now(), records, findings, wan_bytes, placements })
    });
    share.inspect_err(|_| drop(std::fs::remove_file(&out)))?.save(&out)
}

/// Notes each view that the client gets, for ever.
async fn follow(client: &Client, placements: &mut PlacementLog) {
    let mut newest = ViewVersion(0);
    loop {
        if let Some(view) = client.view().filter(|view| view.version() > newest) {
            newest = view.version();
            placements.record(now(), &*view);
        }
        tokio::time::sleep(VIEW_POLL).await;
    }
}
