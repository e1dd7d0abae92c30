//! Carries out a scenario's actions on real processes, and gathers what the peers record.

use super::capacity::peak_rss_mb;
use super::disks::{self, OldDisk};
use crate::fabric::{Fleet, Folder, News};
use crate::internet::Emulator;
use crate::merge::{Chronicle, time_of};
use crate::now;
use anyhow::Result;
use rustix::process::Signal;
use selvedge_live::{Cut, Faults, Happened, PeerFaults};
use selvedge_scenario::{Action, Disk, Place, Seen, Sighting, Workload, site_name};
use selvedge_types::{Duration, Rng, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, path::PathBuf, process::ExitStatus};

/// How long a peer gets to drop its unsynced bytes, before it is killed with them.
const POWERING_OFF: Duration = Duration::from_secs(5);

/// Reading more peers' news in one tick would make the faults late, and so the pauses longer.
const HEARD_AT_ONCE: usize = 64;

/// The exit code of a peer that the fabric has removed, which may happen while it stops.
const REMOVED: i32 = 3;

#[derive(Default)]
struct Machine {
    /// Its process has been told to end.
    is_ending: bool,
    /// It was killed or has said why it gives up, so its exit status adds nothing.
    is_doomed: bool,
    /// Its power was cut, and it has until this time to say that it is off.
    off_by: Option<Time>,
    /// When it said that it had stopped, which counts only once its process has ended.
    stopped_at: Option<Time>,
    paused_at: Time,
    old_disk: Option<OldDisk>,
    /// The disk of a restart that was overtaken by another fault.
    owed_disk: Disk,
}

impl Machine {
    fn expects(&self, status: ExitStatus) -> bool {
        self.is_doomed || self.is_ending && matches!(status.code(), Some(0 | REMOVED))
    }
}

pub struct Stage {
    pub fleet: Fleet,
    pub chronicle: Chronicle,
    pub peak_rss_mb: f64,
    /// On a busy machine the runner itself can be late, and so make a pause longer than it should be.
    pub longest_pause: Duration,
    pub switch: PathBuf,
    machines: Vec<Machine>,
    /// Peers to start once their last process has ended.
    restarts: BTreeMap<usize, Disk>,
    faults: Faults,
    cuts: BTreeMap<u32, Cut>,
    /// The peers that must read the faults again, and whether the clients must.
    stale: (BTreeSet<usize>, bool),
    next_poll: Time,
    /// The peers that the present poll has yet to reach.
    unheard: Range<usize>,
    rng: Rng,
}

impl Stage {
    /// Starts the founders. Delay, cuts and loss are the `network`'s to make, or else the peers' own.
    pub fn start(folder: Folder, network: Option<Emulator>, workload: &Workload) -> Result<Stage> {
        let (topology, peers) = (workload.topology(), workload.scenario().most_peers());
        let sites = 0..if network.is_some() { 0 } else { topology.sites() };
        let switch = folder.file("faults");
        let row = |a| sites.clone().map(|b| topology.round_trip(a, b).as_micros() as u32).collect();
        let faults = Faults {
            sites: sites.clone().map(site_name).collect(),
            round_trip_us: sites.clone().map(row).collect(),
            ..Faults::default()
        };
        faults.save(&switch)?;
        let mut fleet = Fleet::new(folder, peers, Some(switch.clone()))?;
        fleet.network = network;
        fleet.start_founders()?;
        Ok(Stage {
            fleet,
            chronicle: Chronicle::default(),
            peak_rss_mb: 0.0,
            longest_pause: Duration::ZERO,
            switch,
            machines: (0..peers).map(|_| Machine::default()).collect(),
            restarts: BTreeMap::new(),
            faults,
            cuts: BTreeMap::new(),
            stale: Default::default(),
            next_poll: Time(0),
            unheard: 0..0,
            rng: Rng::new(workload.seed()),
        })
    }

    /// Changes to the fault switch take effect at [`Stage::publish`].
    pub fn act(&mut self, action: Action) -> Result<()> {
        let is_relayed =
            self.fleet.network.as_ref().inspect(|network| network.act(&action)).is_some();
        match action {
            Action::Cut(_) if is_relayed => {}
            Action::Kill(peer) => self.end(peer, Signal::KILL),
            Action::Stop(peer) => self.end(peer, Signal::TERM),
            Action::Leave(peer) => self.end(peer, Signal::USR2),
            Action::PowerLoss(peer) => {
                self.faults_of(peer).powered_off = true;
                self.machines[peer].off_by = Some(now() + POWERING_OFF);
                // A paused process must run to drop its unsynced bytes.
                self.end(peer, Signal::CONT);
            }
            Action::Pause(peer) => {
                self.machines[peer].paused_at = now();
                self.fleet.signal(peer, Signal::STOP);
            }
            Action::Resume(peer) => {
                self.fleet.signal(peer, Signal::CONT);
                self.longest_pause = self.longest_pause.max(now() - self.machines[peer].paused_at);
            }
            Action::Start { peer, disk } => {
                let wanted = self.restarts.entry(peer).or_default();
                *wanted = disk.max(*wanted);
            }
            Action::Join { peer, .. } => {
                self.fleet.folder.let_grow()?;
                self.fleet.start(peer)?;
            }
            // A live peer's clock counts a suspend, which is therefore the pause that came before.
            Action::Repaired(_) | Action::Cramped(_) | Action::Sleep { is_frozen: false, .. } => {}
            Action::Sleep { .. } => {
                anyhow::bail!("only `sim` can stop a peer's clocks for a freeze")
            }
            Action::Readdress(_) => anyhow::bail!("only `sim` can give a peer a new address"),
            Action::CopyDisks => {
                let folder = &self.fleet.folder;
                for (peer, machine) in self.machines.iter_mut().enumerate() {
                    let copy = OldDisk::take(&folder.data(peer), folder.of_peer(peer, "old"))?;
                    machine.old_disk = Some(copy);
                }
            }
            Action::Cut(cut) => {
                let mut made = Cut { one_way: cut.one_way, ..self.group(&cut.group) };
                made.from = cut.from.map(|from| Box::new(self.group(&from)));
                self.cuts.insert(cut.id, made);
                self.stale.1 = true;
            }
            Action::Heal(id) => self.stale.1 |= self.cuts.remove(&id).is_some(),
            Action::LoseFiles { .. } => anyhow::bail!("lose_files runs only in the simulator"),
            Action::Impair { peer, impairment } => {
                let is_live = impairment.disk_bytes.is_none()
                    && !impairment.disk_dead
                    && impairment.failing_read_ppm == 0;
                anyhow::ensure!(
                    is_live,
                    "small_disk, dead_disk and failing_reads run only in the simulator"
                );
                let faults = self.faults_of(peer);
                let loss_ppm = if is_relayed { 0 } else { impairment.loss_ppm };
                let is_seen_by_all = faults.loss_ppm != loss_ppm;
                faults.loss_ppm = loss_ppm;
                faults.disk_delay = impairment.disk_delay;
                faults.disk_full = impairment.disk_full;
                faults.failing_sync_ppm = impairment.failing_sync_ppm;
                faults.clock_offset_ms = impairment.clock_offset_ms;
                self.stale.1 |= is_seen_by_all;
            }
            Action::Corrupt { peer, amount } => {
                disks::corrupt(&self.fleet.folder.data(peer), amount, &mut self.rng)?;
            }
            Action::DeclareLost(_)
            | Action::NameRegions(_)
            | Action::Drain(_)
            | Action::Undrain(_)
            | Action::Remove(_)
            | Action::Revoke(_) => {
                unreachable!("orders go through a client")
            }
        }
        Ok(())
    }

    /// Tells the peers concerned of the changed faults. Returns whether clients must be told too.
    pub fn publish(&mut self) -> Result<bool> {
        let (mut peers, everyone) = std::mem::take(&mut self.stale);
        if everyone {
            peers = self.fleet.running().collect();
        }
        if everyone || !peers.is_empty() {
            self.faults.cuts = self.cuts.values().cloned().collect();
            self.faults.save(&self.switch)?;
        }
        peers.into_iter().for_each(|peer| self.fleet.signal(peer, Signal::USR1));
        Ok(everyone)
    }

    /// Restarts the peers that can be, and now and then reads every peer's news.
    pub fn tick(&mut self) -> Result<()> {
        let mut ended = Vec::new();
        for (peer, disk) in self.restarts.clone() {
            self.hear(peer)?;
            if self.fleet.pid(peer).is_none() {
                ended.push((peer, disk));
            } else if self.machines[peer].off_by.is_some_and(|by| by <= now()) {
                self.fleet.signal(peer, Signal::KILL);
            }
        }
        self.restore_power(ended.iter().map(|&(peer, _)| peer))?;
        ended.into_iter().try_for_each(|(peer, disk)| self.restart(peer, disk))?;
        if now() >= self.next_poll && self.unheard.is_empty() {
            self.next_poll = now() + self.fleet.poll_interval();
            self.unheard = 0..self.machines.len();
        }
        let turn = self.unheard.start..self.unheard.end.min(self.unheard.start + HEARD_AT_ONCE);
        self.unheard.start = turn.end;
        turn.into_iter().try_for_each(|peer| self.hear(peer))
    }

    pub fn hear_all(&mut self) -> Result<()> {
        (0..self.machines.len()).try_for_each(|peer| self.hear(peer))
    }

    /// Whether a peer that was told to leave, stop or start has yet to.
    pub fn is_changing(&self) -> bool {
        let lingers = |machine: &Machine| machine.is_ending && machine.off_by.is_none();
        !self.restarts.is_empty() || self.fleet.running().any(|peer| lingers(&self.machines[peer]))
    }

    pub fn note_memory(&mut self, peer: usize) {
        self.peak_rss_mb = self.fleet.pid(peer).map_or(0.0, peak_rss_mb).max(self.peak_rss_mb);
    }

    fn hear(&mut self, peer: usize) -> Result<()> {
        for news in self.fleet.poll(peer)? {
            let machine = &mut self.machines[peer];
            match news {
                News::Record(record) if record.what == Happened::Stopped => {
                    machine.stopped_at = Some(time_of(&record));
                }
                News::Record(record) => {
                    self.chronicle.add(peer, &record);
                    match record.what {
                        Happened::PoweredOff => machine.off_by = Some(Time(0)),
                        Happened::Fatal(_) => (machine.is_ending, machine.is_doomed) = (true, true),
                        _ => {}
                    }
                }
                News::Exited(status, how) => {
                    let at = machine.stopped_at.take().unwrap_or_else(now);
                    self.chronicle.sightings.push(Sighting { at, peer, seen: Seen::Stopped });
                    if !machine.expects(status) {
                        let sighting = Sighting { at: now(), peer, seen: Seen::Fatal(how) };
                        self.chronicle.sightings.push(sighting);
                    }
                }
            }
        }
        Ok(())
    }

    fn end(&mut self, peer: usize, signal: Signal) {
        self.note_memory(peer);
        self.machines[peer].is_ending = true;
        self.machines[peer].is_doomed |= ![Signal::TERM, Signal::USR2].contains(&signal);
        self.fleet.signal(peer, signal);
        // A restart that still waited is overtaken, and the next one takes over its disk.
        if let Some(disk) = self.restarts.remove(&peer) {
            self.machines[peer].owed_disk = disk;
        }
    }

    fn restart(&mut self, peer: usize, disk: Disk) -> Result<()> {
        self.restarts.remove(&peer);
        let (machine, data) = (&mut self.machines[peer], self.fleet.folder.data(peer));
        match (disk.max(std::mem::take(&mut machine.owed_disk)), &machine.old_disk) {
            (Disk::Kept, _) => {}
            (Disk::Old, Some(old)) => old.restore(&data)?,
            _ => disks::wipe(&data)?,
        }
        (machine.is_ending, machine.is_doomed) = (false, false);
        self.fleet.start(peer)
    }

    /// Saves the faults once for all of `peers`, since each save waits for the disk.
    fn restore_power(&mut self, peers: impl Iterator<Item = usize>) -> Result<()> {
        let mut is_changed = false;
        for peer in peers.filter(|&peer| self.machines[peer].off_by.take().is_some()) {
            selvedge_live::erase_boot_record(&self.fleet.folder.data(peer));
            let address = self.fleet.folder.ports.links(peer);
            self.faults.peers.entry(address).or_default().powered_off = false;
            self.fleet.network.iter().for_each(|network| network.restore_power(peer));
            is_changed = true;
        }
        if is_changed { self.faults.save(&self.switch) } else { Ok(()) }
    }

    fn faults_of(&mut self, peer: usize) -> &mut PeerFaults {
        self.stale.0.insert(peer);
        self.faults.peers.entry(self.fleet.folder.ports.links(peer)).or_default()
    }

    fn group(&self, places: &BTreeSet<Place>) -> Cut {
        let mut cut = Cut::default();
        for place in places {
            match *place {
                Place::Peer(peer) => cut.peers.insert(self.fleet.folder.ports.links(peer)),
                Place::Clients(site) => cut.client_sites.insert(site_name(site)),
            };
        }
        cut
    }
}
