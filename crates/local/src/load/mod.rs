//! Carrying a share of a scenario's load to a live fabric.

mod clients;
mod clock;
mod gateways;
mod share;
mod worker;

pub(crate) use clients::drive;
pub(crate) use clock::Reading;
pub use gateways::GatewayOptions;
pub(crate) use share::Share;
pub use worker::work;
pub(crate) use worker::{Cue, Setup};

use crate::now;
use anyhow::{Context, Result, ensure};
use clients::{Clients, Target};
use clock::read_clocks;
use gateways::Gateways;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use selvedge_client::{Client, ClientCredentials, Options};
use selvedge_scenario::{Bodies, Errands, Part, PlacementLog, Scenario, Workload};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Time, ViewVersion};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::runtime::{Builder, Runtime};

/// How often the holders of the slots are noted.
const VIEW_POLL: Duration = Duration::from_millis(100);

/// How long to wait for the fabric before saying so.
const QUIET_WAIT: Duration = Duration::from_secs(10);

/// The fabric, and the scenario that it runs.
#[derive(Clone)]
pub struct Reach {
    /// The same on every host.
    pub scenario: Scenario,
    /// They must allow writes, except for a read-back alone.
    pub credentials: ClientCredentials,
    /// Some of the fabric's peers.
    pub peers: Vec<SocketAddr>,
    /// How long the read-back tries each chunk and list.
    pub patience: Duration,
}

/// One host's share of a load.
#[derive(Clone)]
pub struct LoadOptions {
    /// The same on every host.
    pub seed: u64,
    /// When the load begins, on the wall clock. The same on every host.
    pub start: Time,
    /// The sites whose clients run here.
    pub sites: Vec<usize>,
    /// Which part of each of those sites' load.
    pub part: Part,
    /// Clients open a link to every peer within this time, and ping the quiet ones as often.
    pub keep_links: Duration,
    /// Gateways that carry some of the load, though none of the preload or the read-back.
    pub gateways: GatewayOptions,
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

/// Threads for the clients of this many sites. A lone one is the caller's, and works only in `block_on`.
fn runtime(sites: usize) -> Result<Runtime> {
    open_files();
    let threads = std::thread::available_parallelism()?.get().min(sites).max(1);
    let mut builder =
        if threads == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    Ok(builder.worker_threads(threads).enable_all().build()?)
}

/// Preloads, loads from the start time, reads back, and writes the record for [`crate::merge`].
pub fn load(reach: Reach, options: LoadOptions) -> Result<()> {
    let Reach { scenario, credentials, peers, patience } = reach;
    let LoadOptions { seed, start, sites, part, keep_links, gateways, settle, out } = options;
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
    let target = Target { workload, credentials, seeds: peers, keep_links: Some(keep_links) };
    let end = start + scenario.duration;
    runtime(sites.len())?.block_on(async {
        let reached = await_fabric(&target, end).await;
        let mut clocks = reached.inspect_err(|_| drop(std::fs::remove_file(&out)))?;
        let clients = Clients::connect(&target, &sites, None).await?;
        let (findings, late) = clients.preload_until(part, start).await?;
        let preloaded = now();
        if !late.is_empty() {
            eprintln!("warning: {} chunks were not preloaded by the start time", late.len());
        }

        let (before, mut placements) = (clients.wan_bytes().await, PlacementLog::default());
        let salt = start.0 + ((sites[0] as u64) << 16 | u64::from(part.index));
        let gateways = Arc::new(Gateways::new(gateways, &target.credentials.token, salt));
        let callers = clients.through(|_| gateways.clone());
        let records = tokio::select! {
            records = callers.load(part, start) => records?,
            () = follow(&clients.at[0].1, &mut placements), if part.index == 0 => unreachable!(),
        };
        let wan_bytes = clients.wan_bytes().await - before;
        let placements = (part.index == 0).then_some(placements);
        let mut share = Share {
            seed,
            start,
            preloaded,
            end: now(),
            records,
            findings,
            late,
            clocks: Vec::new(),
            wan_bytes,
            placements,
        };
        clocks.extend(read_clocks(&clients.at[0].1).await);
        share.clocks = clocks;
        // With everything listed as unread, another host can finish if this one can't.
        let unread = Errands::read_back(&target.workload, &share.records, 1);
        share.findings.extend(unread.into_iter().map(Errands::into_findings));
        share.save(&out)?;

        tokio::time::sleep(end + settle - now()).await;
        if let unread @ 1.. = read_unread(&clients, &mut share, patience).await? {
            eprintln!("warning: {unread} chunks and lists are unread; `read-back` tries again");
        }
        share.end = now();
        share.save(&out)
    })
}

/// Tries again to read what some records list as unread, and updates them. Returns how many chunks
/// and lists are still unread.
pub fn read_back(reach: Reach, records: &[PathBuf]) -> Result<usize> {
    let Reach { scenario, credentials, peers, patience } = reach;
    let Some(first) = records.first() else { return Ok(0) };
    let Share { seed, start, .. } = Share::load(first)?;
    let workload = Workload::new(&scenario, seed, Bodies::Real, start.0);
    let target = Target { workload, credentials, seeds: peers, keep_links: None };
    runtime(1)?.block_on(async {
        await_fabric(&target, now() + patience).await?;
        let (clients, mut unread) = (Clients::connect(&target, &[0], None).await?, 0);
        for path in records {
            let mut share = share_of_run(path, &scenario, seed, start)?;
            unread += read_unread(&clients, &mut share, patience).await?;
            share.save(path)?;
        }
        Ok(unread)
    })
}

/// Reads a record, which must be of this scenario and of the run with this seed and start.
pub(crate) fn share_of_run(
    path: &Path,
    scenario: &Scenario,
    seed: u64,
    start: Time,
) -> Result<Share> {
    let (share, name) = (Share::load(path)?, path.display());
    ensure!((share.seed, share.start) == (seed, start), "{name} has another seed or start time");
    let fits = share.records.iter().all(|record| record.site < scenario.fabric.sites);
    ensure!(fits, "{name} is of another scenario");
    Ok(share)
}

/// Waits for a peer to answer, and reads the clocks. Wrong credentials fail at once.
async fn await_fabric(target: &Target, until: Time) -> Result<Vec<Reading>> {
    let options = Options::new(target.credentials.clone(), target.seeds.clone());
    let mut connect =
        std::pin::pin!(Client::connect(Options { connect_timeout: until - now(), ..options }));
    let client = match tokio::time::timeout(QUIET_WAIT, &mut connect).await {
        Ok(client) => client?,
        Err(_) => {
            eprintln!("warning: no peer has answered yet; still trying");
            connect.await?
        }
    };
    Ok(read_clocks(&client).await)
}

async fn read_unread(clients: &Clients, share: &mut Share, patience: Duration) -> Result<usize> {
    let unread = share.take_unread();
    let found = clients.read_again(&share.records, &unread, patience).await?;
    let left = found.iter().map(|it| it.unread_chunks.len() + it.unread_lists.len()).sum();
    let read = found.iter().map(|it| it.chunks_read as usize + it.lists.len()).sum::<usize>();
    // A scenario with other chunks or roles would leave some items out, and they would pass as read.
    let wanted = unread.unread_chunks.len() + unread.unread_lists.len();
    ensure!(read + left == wanted, "the record is of another scenario");
    share.findings.extend(found);
    Ok(left)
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
