//! A new fabric on cores of its own.

use super::BenchOptions;
use crate::fabric::{Fleet, Folder, Guard, News};
use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use selvedge_scenario::{Fabric, Scenario, peer_name};
use selvedge_types::Duration;
use std::fs::{self, File};
use std::io;
use std::time::Instant;

const FOUNDING: Duration = Duration::from_secs(60);

/// The cores of the peers, and those of the load.
#[derive(Clone, Debug)]
pub struct Cores {
    server: Vec<usize>,
    load: Vec<usize>,
}

impl Cores {
    /// The first `each` of the cores that this process may use, and the next `each`. A small
    /// machine is split in half.
    pub fn split(each: usize) -> Result<Cores> {
        let allowed = sched_getaffinity(None)?;
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        let mut shares = allowed.chunks(each.min(allowed.len() / 2).max(1)).map(<[usize]>::to_vec);
        let server = shares.next().context("this process may use no core")?;
        Ok(Cores { load: shares.next().unwrap_or_else(|| server.clone()), server })
    }

    /// How many the load has. The peers have as many.
    pub fn each(&self) -> usize {
        self.load.len()
    }
}

/// Threads and processes inherit the cores of the thread that starts them.
fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).context("can't choose cores")
}

/// A fabric that serves. Dropping it ends the peers and removes their data.
pub struct Rig {
    pub fleet: Fleet,
    _remover: Guard,
}

impl Rig {
    /// Leaves the calling thread on the load's cores.
    pub fn start(options: &BenchOptions, roles: u32) -> Result<Rig> {
        let path = tempfile::Builder::new().prefix("selvedge-bench-").tempdir()?.keep();
        let remover = Guard::of_folder(&path)?;
        let peers = options.peers;
        let fabric = Fabric { peers, sites: peers, roles, ..Fabric::default() };
        let scenario = Scenario { fabric, duration: options.duration, ..Scenario::default() };
        scenario.validate()?;
        let mut folder = Folder::open(&path, &options.kinds, |_| Ok(scenario))?;
        if let Some(program) = &options.program {
            folder.program.clone_from(program);
        }
        let mut fleet = Fleet::new(folder, peers, None)?;
        pin(&options.cores.server)?;
        fleet.start_founders()?;
        pin(&options.cores.load)?;
        let began = Instant::now();
        while let Some(awaited) = fleet.awaited() {
            ensure!(began.elapsed() < FOUNDING, "after {FOUNDING:?}, {awaited}");
            std::thread::sleep(fleet.poll_interval());
            for peer in 0..peers {
                if let Some(News::Exited(_, how)) = fleet.poll(peer)?.pop() {
                    bail!("{} ended: {how}", peer_name(peer));
                }
            }
        }
        Ok(Rig { fleet, _remover: remover })
    }

    /// Reads every peer's files, since the rivals' chunks were all in the page cache.
    pub fn warm_page_cache(&self) -> Result<()> {
        for peer in self.fleet.running() {
            for entry in fs::read_dir(self.fleet.folder.data(peer))? {
                // A peer may rename or remove a file meanwhile.
                if let Ok(mut file) = File::open(entry?.path()) {
                    io::copy(&mut file, &mut io::sink())?;
                }
            }
        }
        Ok(())
    }

    /// The size of all the peers' files.
    pub fn stored_bytes(&self) -> Result<u64> {
        let mut total = 0;
        for peer in self.fleet.running() {
            let files = fs::read_dir(self.fleet.folder.data(peer))?;
            total += files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum::<u64>();
        }
        Ok(total)
    }

    /// The user and system time of all the peers, and that of this process, in seconds.
    pub fn cpu_seconds(&self) -> Result<[f64; 2]> {
        let of = |pid: u32| {
            let stat = procfs::process::Process::new(pid as i32)?.stat()?;
            anyhow::Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
        };
        let pids = self.fleet.running().filter_map(|peer| self.fleet.pid(peer));
        Ok([pids.map(of).sum::<Result<f64>>()?, of(std::process::id())?])
    }
}
