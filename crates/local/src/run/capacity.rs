//! Whether this machine can carry a scenario, and what its processes have used.

use crate::internet::RELAY_THREAD;
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use procfs::process::{Process, Stat};
use procfs::{Current, Meminfo};
use selvedge_scenario::{Load, Scenario};
use std::path::Path;

/// A peer's files and memory before it has stored anything.
const PEER_DISK_BYTES: f64 = 2e6;
const PEER_MEMORY_BYTES: f64 = 12e6;

/// A record of an append in a role's log, and one value in a role's state.
const APPEND_BYTES: f64 = 500.0;

/// A request's record, in the worker and then in the checkers.
const REQUEST_BYTES: f64 = 100.0;

const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Refuses a scenario that would fill the disk under `scratch`, or the memory.
pub fn check(scenario: &Scenario, scratch: &Path) -> Result<()> {
    let share = |load: &Load, weight: f64| weight / load.mix.weights().iter().sum::<f64>();
    let preload = |load: &Load| f64::from(load.preload_chunks) * load.mean_chunk_bytes();
    let chunks = scenario.total(|load| share(load, load.mix.chunk_put) * load.mean_chunk_bytes())
        + scenario.load.as_ref().map_or(0.0, preload);
    let appends = scenario.total(|load| share(load, load.mix.role_write) * APPEND_BYTES);
    let peers = scenario.most_peers() as f64;
    let copies = peers.min(3.0);
    let disk = (chunks + appends) * copies + peers * PEER_DISK_BYTES;

    let space = rustix::fs::statfs(scratch)?;
    let in_memory = if space.f_type as u64 == TMPFS_MAGIC { disk } else { 0.0 };
    let memory = peers * PEER_MEMORY_BYTES + appends * copies + scenario.total(|_| REQUEST_BYTES);
    let available = Meminfo::current()?.mem_available.unwrap_or(u64::MAX);
    let place = format!("disk in {}", scratch.display());
    for (what, need, free) in [
        (place.as_str(), disk, space.f_bavail.saturating_mul(space.f_bsize as u64)),
        ("memory", memory + in_memory, available),
    ] {
        let [need, free] = [need as u64, free].map(ByteSize);
        ensure!(
            need <= free,
            "this scenario needs about {} of {what}, and {} is free; make it smaller, \
             or use the `sim` command",
            need.display().si(),
            free.display().si()
        );
    }
    Ok(())
}

/// The CPU seconds that each part of a run has taken so far.
pub struct Cpu {
    pub peers: f64,
    pub clients: f64,
    pub network: f64,
}

impl Cpu {
    /// Every child that has been waited for counts as a peer.
    pub fn read(
        peers: impl Iterator<Item = u32>,
        clients: impl Iterator<Item = u32>,
    ) -> Result<Cpu> {
        let stat = |pid: u32| Process::new(pid as i32).ok()?.stat().ok();
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let ticks = |stat: Stat| stat.utime + stat.stime;
        let runner = Process::myself()?;
        let ended = runner.stat().map(|own| own.cutime + own.cstime)? as u64;
        let threads = runner.tasks()?.filter_map(|thread| thread.ok()?.stat().ok());
        Ok(Cpu {
            peers: seconds(ended + peers.filter_map(stat).map(ticks).sum::<u64>()),
            clients: seconds(clients.filter_map(stat).map(ticks).sum()),
            network: seconds(threads.filter(|it| it.comm == RELAY_THREAD).map(ticks).sum()),
        })
    }
}

/// The most memory that a running process has held, in MB.
pub fn peak_rss_mb(pid: u32) -> f64 {
    let kib = Process::new(pid as i32).and_then(|process| process.status());
    kib.ok().and_then(|status| status.vmhwm).unwrap_or(0) as f64 * 1024.0 / 1e6
}
