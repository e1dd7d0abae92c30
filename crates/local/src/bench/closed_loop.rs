//! Keeps a number of requests in flight, from one thread for each of the load's cores.

use super::BenchOptions;
use super::case::{Kind, Via};
use super::frontend::{self, Frontend};
use super::rig::Rig;
use super::workload::Workload;
use crate::fabric::Folder;
use anyhow::{Result, ensure};
use selvedge_types::{Duration, Rng};
use serde::Serialize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const WARM_UP: Duration = Duration::from_millis(700);

/// A run of chunk writes ends early once it has written this much, to bound the disk it needs.
const WRITE_CAP_BYTES: usize = 2560 << 20;

/// What one run of a steady load gave.
#[derive(Clone, Debug, Serialize)]
pub struct Rate {
    /// Requests a second.
    pub rps: f64,
    /// The median latency.
    pub p50_ms: f64,
    /// The latency that 99% kept within.
    pub p99_ms: f64,
    /// Requests for each second of user and system time of all the peers.
    pub per_core_s: f64,
    /// How many cores the peers kept busy.
    pub server_cores: f64,
    /// How many cores the load kept busy.
    pub load_cores: f64,
    /// How long was measured.
    pub seconds: f64,
    /// How many requests were kept in flight.
    pub in_flight: usize,
    /// How many chunks or lists were read back afterwards.
    pub verified: usize,
    /// For chunk writes, the bytes that reached the disks for each one acknowledged. Under 3, some
    /// third copies were left to repair, and their cost is missing from the figures.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copies: Option<f64>,
}

#[derive(Default)]
struct Progress {
    connected: AtomicUsize,
    chunks_written: AtomicUsize,
    is_measuring: AtomicBool,
    is_over: AtomicBool,
}

/// The latencies of the requests that ended in the window, and how many chunks were read back.
type Tally = (Vec<Duration>, usize);

pub fn runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

pub fn measure(rig: &Rig, kind: Kind, via: Via, options: &BenchOptions) -> Result<Rate> {
    let (folder, main) = (&rig.fleet.folder, runtime()?);
    let fill = async { Workload::fill(kind, &frontend::client(folder).await?).await };
    let (workload, progress) = (main.block_on(fill)?, Arc::new(Progress::default()));
    rig.warm_page_cache()?;
    let stored_before = rig.stored_bytes()?;
    let in_flight = options.in_flight.unwrap_or(kind.in_flight());
    let threads = options.cores.each().min(in_flight);
    let most_chunks = match kind {
        Kind::ChunkWrite { bytes } => WRITE_CAP_BYTES / bytes,
        _ => usize::MAX,
    };
    let wait = |limit: Duration, chunks: usize| {
        let began = Instant::now();
        while began.elapsed() < limit
            && progress.chunks_written.load(Relaxed) < chunks
            && !progress.is_over.load(Relaxed)
        {
            std::thread::sleep(Duration::from_millis(2));
        }
        anyhow::Ok((Instant::now(), rig.cpu_seconds()?))
    };
    let (first, last, tallies) = std::thread::scope(|scope| {
        let spawn = |thread| {
            let (workload, progress) = (&workload, &progress);
            scope.spawn(move || {
                let numbers = (thread..in_flight).step_by(threads);
                let callers = callers(folder, via, workload, progress, numbers);
                let tallies = runtime().and_then(|runtime| runtime.block_on(callers));
                progress.is_over.store(true, Relaxed);
                tallies
            })
        };
        let threads: Vec<_> = (0..threads).map(spawn).collect();
        while progress.connected.load(Relaxed) < in_flight && !progress.is_over.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(2));
        }
        let first = wait(WARM_UP, most_chunks / 8);
        progress.is_measuring.store(true, Relaxed);
        let last = wait(options.duration, most_chunks);
        progress.is_over.store(true, Relaxed);
        let joined = threads.into_iter().map(|thread| thread.join().expect("callers don't panic"));
        (first, last, joined.collect::<Result<Vec<_>>>())
    });
    let (latencies, read_back): (Vec<_>, Vec<_>) = tallies?.into_iter().flatten().unzip();
    let lists =
        main.block_on(async { workload.check_lists(&frontend::client(folder).await?).await })?;

    let stored = rig.stored_bytes()?.saturating_sub(stored_before) as f64;
    let copies = match kind {
        Kind::ChunkWrite { bytes } => {
            Some(stored / (bytes * progress.chunks_written.load(Relaxed)) as f64)
        }
        _ => None,
    };

    let ((began, before), (ended, after)) = (first?, last?);
    let (mut latencies, seconds) = (latencies.concat(), (ended - began).as_secs_f64());
    let (count, [server, load]) = (latencies.len(), [0, 1].map(|who| after[who] - before[who]));
    ensure!(count > 0 && server > 0.0, "too little was done in {seconds:.2} s to measure");
    let [p50_ms, p99_ms] = [50, 99].map(|percent| {
        latencies.select_nth_unstable((count * percent).div_ceil(100) - 1).1.as_secs_f64() * 1e3
    });
    Ok(Rate {
        rps: count as f64 / seconds,
        p50_ms,
        p99_ms,
        per_core_s: count as f64 / server,
        server_cores: server / seconds,
        load_cores: load / seconds,
        seconds,
        in_flight,
        copies,
        verified: lists + read_back.iter().sum::<usize>(),
    })
}

/// One thread's callers. They share a native client, as those of one program would.
async fn callers(
    folder: &Folder,
    via: Via,
    workload: &Arc<Workload>,
    progress: &Arc<Progress>,
    numbers: impl Iterator<Item = usize>,
) -> Result<Vec<Tally>> {
    let (client, mut tasks) = (frontend::client(folder).await?, JoinSet::new());
    for number in numbers {
        let frontend = Frontend::open(via, &client, folder, number).await?;
        let (checker, rng) = (Frontend::Native(client.clone()), Rng::new(number as u64));
        let (workload, progress) = (workload.clone(), progress.clone());
        tasks.spawn(async move {
            let tally = call([frontend, checker], rng, &workload, &progress).await;
            progress.is_over.store(true, Relaxed);
            tally
        });
    }
    tasks.join_all().await.into_iter().collect()
}

async fn call(
    [mut frontend, mut checker]: [Frontend; 2],
    mut rng: Rng,
    workload: &Workload,
    progress: &Progress,
) -> Result<Tally> {
    let (mut latencies, mut written) = (Vec::new(), Vec::new());
    progress.connected.fetch_add(1, Relaxed);
    while !progress.is_over.load(Relaxed) {
        let (request, began) = (workload.prepare(&mut rng), Instant::now());
        if let Some(chunk) = workload.send(&mut frontend, request).await? {
            written.push(chunk);
            progress.chunks_written.fetch_add(1, Relaxed);
        }
        if progress.is_measuring.load(Relaxed) && !progress.is_over.load(Relaxed) {
            latencies.push(began.elapsed());
        }
    }
    Ok((latencies, workload.check_chunks(&mut checker, &written).await?))
}
