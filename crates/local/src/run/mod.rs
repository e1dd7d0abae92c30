//! A scenario on live peers on this machine.

mod capacity;
mod counts;
mod disks;
mod leavers;
mod stage;
mod users;
mod workers;

use crate::fabric::{Folder, Guard};
use crate::internet::{Emulator, isolate};
use crate::load::{Cue, Setup, Share};
use crate::{Interrupt, now};
use anyhow::{Context, Result, ensure};
use selvedge_client::{Client, Options};
use selvedge_scenario::{
    Action, Bodies, Director, Evidence, Excuse, Internet, Promise, Report, SETTLE, Scenario,
    Violation, Workload,
};
use selvedge_sim::Script;
use selvedge_types::net::Access;
use selvedge_types::operation::Operation;
use selvedge_types::{Duration, Hash, SmolStr, Time};
use selvedge_view::View;
use stage::Stage;
use std::{path::PathBuf, sync::Arc};
use users::Users;
use workers::Workers;

const TICK: Duration = Duration::from_millis(5);

/// A fabric that has come no closer to serving for this long never will.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(60);

/// From the end of the preload to the load, so that every worker has its cue in time.
const LEAD: Duration = Duration::from_millis(500);

/// From a signal until a peer on a busy machine has acted on it.
const SIGNAL_LAG: Duration = Duration::from_millis(250);

/// How often the runner's own client is made to talk while its view is behind.
const NUDGE: Duration = Duration::from_millis(50);

/// What to run.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// A valid scenario.
    pub scenario: Scenario,
    /// Decides the round trips, the load and the faults' draws.
    pub seed: u64,
    /// A new folder in which to leave the peers' data and logs. Without it they are removed.
    pub keep: Option<PathBuf>,
    /// The kinds of role that this program runs.
    pub kinds: Vec<SmolStr>,
}

/// Founds a fabric, puts it through the scenario and `workloads`, checks it and removes it.
///
/// A scenario with a `[network]` takes this process off the machine's network for good. Unless
/// it is root's, the process must then have one thread.
pub fn run(options: &RunOptions, workloads: Vec<Script>) -> Result<Report> {
    let (began, scenario, interrupt) = (now(), &options.scenario, Interrupt::catch()?);
    let is_live = scenario.faults.iter().all(|fault| fault.on_mark.is_none());
    ensure!(is_live, "a fault with `on_mark` works only in the `sim` command");
    let sites_per_worker = Workers::capacity(scenario)?;
    if scenario.network.is_some() {
        isolate()?;
    }
    let (path, remover) = match &options.keep {
        Some(path) => {
            std::fs::create_dir(path)
                .with_context(|| format!("can't create {}", path.display()))?;
            (path.clone(), None)
        }
        None => {
            let path = tempfile::Builder::new().prefix("selvedge-run-").tempdir()?.keep();
            (path.clone(), Some(Guard::of_folder(&path)?))
        }
    };
    capacity::check(scenario, &path)?;

    eprintln!("founding {} peers", scenario.fabric.peers);
    let folder = Folder::open(&path, &options.kinds, |_| Ok(scenario.clone()))?;
    let workload = Workload::new(scenario, options.seed, Bodies::Real, 0);
    // This comes before the runtime, whose threads must be on the runner's host.
    let internet = Internet::of(scenario, options.seed);
    let network = internet.map(|internet| Emulator::start(&workload, internet)).transpose()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _entered = runtime.enter();
    // As far as seeds go, the clients are one more peer.
    let seeds = folder.seeds(scenario.fabric.peers);
    let observer = Options::new(folder.authority.client(Access::Admin), seeds.clone());
    let stage = Stage::start(folder, network, &workload)?;
    let setup = Setup {
        scenario: scenario.to_toml(),
        seed: options.seed,
        sites: (0..scenario.fabric.sites).collect(),
        seeds,
        gateways: (0..scenario.fabric.peers).map(|it| stage.fleet.folder.ports.http(it)).collect(),
        credentials: stage.fleet.folder.file("write.toml"),
        faults: stage.switch.clone(),
    };
    let (observer, evidence) = (Client::start(observer)?, Evidence::default());
    let mut run = Run { workload, stage, observer, view: None, nudged: began, interrupt, evidence };
    let report = match run.await_founding()? {
        Ok(()) => {
            eprintln!("serving after {:.1?}; preloading", now() - began);
            let users = Users::connect(workloads, &setup, &run.stage.fleet)?;
            let workers = Workers::start(setup, sites_per_worker, &run.stage.fleet)?;
            run.perform(workers, users)?
        }
        Err(detail) => {
            run.evidence.start = now();
            let mut report = run.report();
            report.add_violation(Violation { promise: Promise::Liveness, detail });
            report
        }
    };
    drop((run, remover));
    Ok(Report { wall_s: (now() - began).as_secs_f64(), ..report })
}

struct Run {
    workload: Arc<Workload>,
    stage: Stage,
    /// A client at no site, from which the runner learns views and gives orders.
    observer: Client,
    view: Option<Arc<View>>,
    nudged: Time,
    interrupt: Interrupt,
    evidence: Evidence,
}

impl Run {
    /// The inner error says how far a fabric that never served had come.
    fn await_founding(&mut self) -> Result<Result<(), String>> {
        let mut progress = (None, now());
        loop {
            self.tick(Time::NEVER)?;
            let (fleet, founders) = (&self.stage.fleet, self.workload.topology().founders());
            let awaited = fleet.awaited();
            let (has_lost_one, is_stuck) =
                (fleet.running().count() < founders, now() - progress.1 > FOUNDING_TIMEOUT);
            if has_lost_one || is_stuck {
                let awaited = awaited.unwrap_or("no client got a view".into());
                return Ok(Err(format!("the fabric never served: {awaited}")));
            } else if awaited.is_none() && self.view.is_some() {
                return Ok(Ok(()));
            } else if awaited != progress.0 {
                progress = (awaited, now());
            }
        }
    }

    fn perform(&mut self, mut workers: Workers, mut users: Users) -> Result<Report> {
        users.spawn(selvedge_sim::Stage::Prepare, 0, now(), Time::NEVER);
        while !workers.have_finished(1)? || !users.have_finished()? {
            self.tick(Time::NEVER)?;
        }
        let (start, duration) = (now() + LEAD, self.workload.scenario().duration);
        eprintln!("loading for {duration:?}");
        self.evidence.start = start;
        workers.cue_all(&Cue::Load { start })?;
        for site in 0..self.workload.topology().sites() {
            users.spawn(selvedge_sim::Stage::Run, site, start, start + duration);
        }
        let mut director = Director::new(&self.workload, start);
        // The CPU time and the relay's counts, at the start of the load and at its end.
        let (mut cpu, mut relayed, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        while !workers.have_finished(2)?
            || !users.have_finished()?
            || cpu.len() < 2
            || director.deadline() != Time::NEVER
        {
            let sample_at = [start, start + duration, Time::NEVER][cpu.len()];
            self.tick(director.deadline().min(sample_at))?;
            if now() >= sample_at {
                let fleet = &self.stage.fleet;
                relayed.extend(fleet.network.as_ref().map(Emulator::counts));
                let pids = || fleet.running().filter_map(|peer| fleet.pid(peer));
                cpu.push(capacity::Cpu::read(pids(), workers.pids())?);
                counts.push(counts::Counts::read(pids())?);
            }
            self.direct(&mut director, &mut workers, &users)?;
        }

        if !self.stage.longest_pause.is_zero() {
            eprintln!("the longest pause lasted {:.2?}", self.stage.longest_pause);
        }

        let connected = director.connected_peers();
        let give_up = now() + SETTLE + self.evidence.fault_lag;
        while now() < give_up && !self.is_settled(&connected) {
            self.tick(Time::NEVER)?;
        }
        eprintln!("reading back");
        let sites = director.connected_sites();
        let path = |run: &Run, worker| run.stage.fleet.folder.file(&format!("load-{worker}"));
        for worker in 0..workers.count() {
            let own = sites.iter().cycle().skip(worker * workers.sites_each);
            let sites: Vec<_> = own.take(workers.sites_each).copied().collect();
            if let (Some(network), Some(&site)) = (&self.stage.fleet.network, sites.first()) {
                network.move_clients(worker, site);
            }
            workers.cue(worker, &Cue::ReadBack { sites, share: path(self, worker) })?;
        }
        while !workers.have_finished(3)? {
            self.tick(Time::NEVER)?;
        }
        let lingering = self.await_leavers(&director)?;

        let mut wan_bytes = self.stage.chronicle.wan_bytes(start, duration);
        for worker in 0..workers.count() {
            let share = Share::load(&path(self, worker))?;
            wan_bytes += share.wan_bytes;
            share.add_to(&mut self.evidence);
        }
        self.check_workloads(&mut users, &director)?;
        self.stage.hear_all()?;
        self.evidence.idle_faults = director.idle_faults();
        self.evidence.timeline = director.into_timeline();
        self.stage.chronicle.note_repairs(&mut self.evidence.timeline);
        self.evidence.end = now();
        let mut report = Report {
            wan_bytes,
            peer_cpu_s: Some(cpu[1].peers - cpu[0].peers),
            client_cpu_s: Some(cpu[1].clients - cpu[0].clients),
            ..self.report()
        };
        let frames = self.stage.chronicle.frames(start, duration);
        report.set_cost(counts[1].since(&counts[0], frames, !relayed.is_empty()));
        if let Some(detail) = lingering {
            report.add_violation(Violation { promise: Promise::Liveness, detail });
        }
        users.violations.into_iter().for_each(|violation| report.add_violation(violation));
        if let skipped @ 1.. = users.figures.count - users.figures.checked {
            report.excused.insert(Excuse::WorkloadChecks, skipped);
        }
        report.workloads = (users.figures.count > 0).then_some(users.figures);
        if let [before, after] = relayed[..] {
            report.wan_bytes = after.bytes - before.bytes;
            report.network_cpu_s = Some(cpu[1].network - cpu[0].network);
            report.overflowed_packets = Some(after.overflows - before.overflows);
        }
        Ok(report)
    }

    /// Carries out the actions that are due.
    fn direct(
        &mut self,
        director: &mut Director,
        workers: &mut Workers,
        users: &Users,
    ) -> Result<()> {
        let (at, view) = (now(), self.view.clone().context("the runner has no view")?);
        let mut has_cut = false;
        while let Some(action) = director.poll(at, &*view) {
            has_cut |= matches!(action, Action::Cut(_));
            match action.order() {
                Some(order) => self.observer.submit_with(Operation::Order(order), drop),
                None => self.stage.act(action)?,
            }
        }
        let is_published = self.stage.publish()?;
        if is_published {
            workers.cue_all(&Cue::Faults)?;
            users.heed_faults()?;
        }
        if is_published || has_cut {
            self.evidence.fault_lag = self.evidence.fault_lag.max(now() - at + SIGNAL_LAG);
        }
        Ok(())
    }

    /// Whether the connected peers all serve in one view, and every stop and restart is over.
    fn is_settled(&self, connected: &[usize]) -> bool {
        let view = |peer: &usize| self.stage.fleet.view(*peer);
        let newest = connected.iter().filter_map(view).max();
        let is_current = |peer| newest.is_some() && view(peer) == newest;
        connected.iter().all(is_current) && !self.stage.is_changing()
    }

    /// Sleeps for a moment, but not past `deadline`, and catches up with the peers.
    fn tick(&mut self, deadline: Time) -> Result<()> {
        ensure!(!self.interrupt.take(), "interrupted");
        self.stage.tick()?;
        let known = self.view.as_ref().map(|view| view.version());
        if let Some(view) = self.observer.view().filter(|view| Some(view.version()) > known) {
            self.evidence.placements.record(now(), &*view);
            self.view = Some(view);
        } else if now() - self.nudged > NUDGE {
            self.nudged = now();
            let fleet = &self.stage.fleet;
            if fleet.running().any(|peer| fleet.view(peer) > known) {
                // Any answer carries its sender's view version, which makes the client catch up.
                let nowhere = Hash::of(&self.nudged.0.to_le_bytes());
                self.observer.submit_with(Operation::GetHeld(nowhere), drop);
            }
        }
        std::thread::sleep((deadline - now()).min(TICK));
        Ok(())
    }

    fn report(&mut self) -> Report {
        (0..self.workload.scenario().most_peers()).for_each(|peer| self.stage.note_memory(peer));
        self.evidence.sightings = std::mem::take(&mut self.stage.chronicle.sightings);
        Report {
            peak_rss_mb: self.stage.peak_rss_mb,
            ..Report::new(&self.workload, &self.evidence)
        }
    }
}
