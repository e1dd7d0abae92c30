//! The processes of a fabric's peers, and what their records say.

use super::{Folder, Guard};
use crate::internet::Emulator;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use selvedge_live::{Happened, Record, read_records};
use selvedge_scenario::{Place, peer_name, role_index};
use selvedge_types::{Duration, Generation, ViewVersion};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

/// Something that a peer did.
pub enum News {
    Record(Record),
    /// Its process ended. This says how, with the last line of its log.
    Exited(ExitStatus, String),
}

/// One start of one peer.
struct Process {
    child: Child,
    /// Signals that wait until the process can take them, or `None` once it can.
    held: Option<Vec<Signal>>,
    is_ready: bool,
    view: ViewVersion,
}

#[derive(Default)]
struct Peer {
    process: Option<Process>,
    /// How much of its record file has been read.
    offset: u64,
}

/// Starts, signals and watches peers. They are killed when it is dropped.
pub struct Fleet {
    pub folder: Folder,
    /// The emulated network on which the peers run, if they are not on loopback.
    pub network: Option<Emulator>,
    fault_switch: Option<PathBuf>,
    peers: Vec<Peer>,
    /// For each declared role, its newest generation and whether that still acts.
    roles: Vec<(Generation, bool)>,
    guard: Guard,
}

impl Fleet {
    /// Makes room for `peers` peers, and starts none.
    pub fn new(folder: Folder, peers: usize, fault_switch: Option<PathBuf>) -> Result<Fleet> {
        Ok(Fleet {
            roles: vec![(Generation(0), false); folder.fabric.roles as usize],
            peers: (0..peers).map(|_| Peer::default()).collect(),
            guard: Guard::of_group()?,
            network: None,
            fault_switch,
            folder,
        })
    }

    /// Starts a process that ends with the fleet, on the host of `place` if there are hosts.
    pub fn spawn(&self, command: &mut Command, place: Place) -> Result<Child> {
        command.process_group(self.guard.group());
        Ok(self.at(place, || command.spawn())??)
    }

    /// The sockets, threads and processes that `act` makes are on the host of `place`.
    pub fn at<T>(&self, place: Place, act: impl FnOnce() -> T) -> Result<T> {
        match &self.network {
            Some(network) => network.namespace(place).within(act),
            None => Ok(act()),
        }
    }

    /// Starts every founder. Each is held until all exist, since peers that seek a majority in
    /// vain would take the CPU from starting the rest of it.
    pub fn start_founders(&mut self) -> Result<()> {
        let founders = 0..self.folder.fabric.peers;
        for peer in founders.clone() {
            self.start(peer)?;
            self.signal(peer, Signal::STOP);
        }
        founders.for_each(|peer| self.signal(peer, Signal::CONT));
        Ok(())
    }

    pub fn start(&mut self, peer: usize) -> Result<()> {
        let (words, records) = (self.folder.command(peer), self.folder.of_peer(peer, "events"));
        if self.peers[peer].offset == 0 {
            File::create(&records)?;
        }
        let log = File::options().create(true).append(true).open(self.log(peer))?;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("--record").arg(records);
        if let Some(path) = &self.fault_switch {
            command.arg("--fault-switch").arg(path);
        }
        command.envs(selvedge_live::PEER_ENVIRONMENT);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = self.spawn(&mut command, Place::Peer(peer));
        let child = child.with_context(|| format!("can't start {}", peer_name(peer)))?;
        let process =
            Process { child, held: Some(Vec::new()), is_ready: false, view: ViewVersion(0) };
        self.peers[peer].process = Some(process);
        Ok(())
    }

    /// Kills a peer's process, and starts another.
    pub fn restart(&mut self, peer: usize) -> Result<()> {
        self.signal(peer, Signal::KILL);
        self.peers[peer].process.take().map(|mut it| it.child.wait()).transpose()?;
        self.start(peer)
    }

    /// Does nothing to a peer that is not running.
    pub fn signal(&mut self, peer: usize, signal: Signal) {
        let Some(process) = &mut self.peers[peer].process else { return };
        match &mut process.held {
            Some(held) if ![Signal::KILL, Signal::STOP, Signal::CONT].contains(&signal) => {
                held.push(signal);
            }
            // The pid is still ours, since the child has not been waited for.
            _ => _ = kill_process(Pid::from_child(&process.child), signal),
        }
    }

    /// What `peer` has done since the last call.
    pub fn poll(&mut self, peer: usize) -> Result<Vec<News>> {
        let Peer { process: Some(process), offset } = &mut self.peers[peer] else {
            return Ok(Vec::new());
        };
        let status = process.child.try_wait()?;
        let records = read_records(self.folder.of_peer(peer, "events"), offset)?;
        let mut held = Vec::new();
        for record in &records {
            match &record.what {
                Happened::Started => held = process.held.take().unwrap_or_default(),
                Happened::Ready => process.is_ready = true,
                Happened::ViewAdopted { version, .. } => process.view = *version,
                what @ (Happened::Activated { role, generation }
                | Happened::Deactivated { role, generation }) => {
                    let newest =
                        role_index(role).and_then(|role| self.roles.get_mut(role as usize));
                    if let Some(newest) = newest.filter(|newest| newest.0 <= *generation) {
                        *newest = (*generation, matches!(what, Happened::Activated { .. }));
                    }
                }
                _ => {}
            }
        }
        let mut news: Vec<_> = records.into_iter().map(News::Record).collect();
        if let Some(status) = status {
            self.peers[peer].process = None;
            let log = fs::read(self.log(peer)).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            let mut lines = log.lines().rev().filter(|line| !line.starts_with("note: "));
            news.push(News::Exited(
                status,
                format!("{status}; {}", lines.next().unwrap_or("no log")),
            ));
        }
        held.into_iter().for_each(|signal| self.signal(peer, signal));
        Ok(news)
    }

    /// How often to poll every peer, so that doing so takes a small part of one core.
    pub fn poll_interval(&self) -> Duration {
        Duration::from_millis(25) + Duration::from_micros(100) * self.peers.len() as u32
    }

    pub fn log(&self, peer: usize) -> PathBuf {
        self.folder.of_peer(peer, "log")
    }

    pub fn pid(&self, peer: usize) -> Option<u32> {
        Some(self.peers[peer].process.as_ref()?.child.id())
    }

    /// The view that a peer holds, once it serves.
    pub fn view(&self, peer: usize) -> Option<ViewVersion> {
        let process = self.peers[peer].process.as_ref()?;
        process.is_ready.then_some(process.view)
    }

    pub fn running(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.peers.len()).filter(|&peer| self.peers[peer].process.is_some())
    }

    /// How many peers serve.
    pub fn ready(&self) -> usize {
        self.running().filter_map(|peer| self.view(peer)).count()
    }

    /// What a starting fabric still waits for, if anything.
    pub fn awaited(&self) -> Option<String> {
        let (ready, running) = (self.ready(), self.running().count());
        let (owned, roles) = (self.roles.iter().filter(|role| role.1).count(), self.roles.len());
        let newest = self.running().filter_map(|peer| self.view(peer)).max();
        let current = self.running().filter(|&peer| newest.is_some() && self.view(peer) == newest);
        let current = current.count();
        (current < running || owned < roles).then(|| {
            format!(
                "{ready} of {running} peers serve, {current} hold the newest view, \
                 and {owned} of {roles} roles have an owner"
            )
        })
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        (0..self.peers.len()).for_each(|peer| self.signal(peer, Signal::KILL));
        for process in self.peers.iter_mut().filter_map(|peer| peer.process.as_mut()) {
            drop(process.child.wait());
        }
        for peer in 0..self.peers.len() {
            selvedge_live::erase_boot_record(&self.folder.data(peer));
        }
    }
}
