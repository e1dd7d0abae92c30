//! A program's own workloads, on a native client at each site.
//!
//! They run in the runner's process, since their records reach `check` in memory.

use super::Run;
use crate::fabric::Fleet;
use crate::load::{Setup, drive};
use crate::now;
use anyhow::Result;
use selvedge_client::{Client, Faults, Options};
use selvedge_scenario::{
    Director, Place, Promise, SETTLE, Source, Violation, WorkloadFigures, peer_index, site_name,
};
use selvedge_sim::{Script, Stage, Task};
use selvedge_types::net::Access;
use selvedge_types::{Duration, Rng, SlotId, Time};
use std::{path::PathBuf, sync::Arc};
use tokio::{runtime::Runtime, task::JoinHandle};

/// How long a stage may go on once it could end, as in the simulator.
const STAGE_LIMIT: Duration = Duration::from_secs(1800);

pub struct Users {
    scripts: Vec<Script>,
    /// Each has a thread of its own, which is on the site's host of an emulated network.
    sites: Vec<(Client, Runtime)>,
    faults: PathBuf,
    rng: Rng,
    origin: Time,
    running: Vec<(usize, JoinHandle<Result<Task>>)>,
    pub figures: WorkloadFigures,
    pub violations: Vec<Violation>,
}

impl Users {
    pub fn connect(scripts: Vec<Script>, setup: &Setup, fleet: &Fleet) -> Result<Users> {
        let connect = |&site: &usize| {
            let options = Options {
                site: Some(site_name(site)),
                faults: Some(Arc::new(Faults::load(&setup.faults)?)),
                ..Options::new(fleet.folder.authority.client(Access::Admin), setup.seeds.clone())
            };
            fleet.at(Place::Clients(site), || {
                let mut builder = tokio::runtime::Builder::new_multi_thread();
                let runtime = builder.worker_threads(1).enable_all().build()?;
                let _entered = runtime.enter();
                Ok((Client::start(options)?, runtime))
            })?
        };
        let sites = setup.sites.iter().filter(|_| !scripts.is_empty()).map(connect);
        Ok(Users {
            sites: sites.collect::<Result<_>>()?,
            figures: WorkloadFigures { count: scripts.len() as u64, ..Default::default() },
            scripts,
            faults: setup.faults.clone(),
            rng: Rng::new(setup.seed),
            origin: now(),
            running: Vec::new(),
            violations: Vec::new(),
        })
    }

    /// Runs a stage of every workload at `site`, from `start` on. The load is over at `end`.
    pub fn spawn(&mut self, stage: Stage, site: usize, start: Time, end: Time) {
        for script in &self.scripts {
            let mut task = script.task(stage, site, self.rng.fork(), self.origin);
            task.end_load(end);
            let (client, runtime) = &self.sites[site];
            let may_end = if stage == Stage::Run { end } else { start };
            let driven = drive(client.clone(), None, task, may_end + STAGE_LIMIT);
            let task = runtime.spawn(async move {
                tokio::time::sleep(start - now()).await;
                driven.await
            });
            self.running.push((site, task));
        }
    }

    /// Gives the clients the fault file as it now is.
    pub fn heed_faults(&self) -> Result<()> {
        for (client, runtime) in &self.sites {
            runtime.block_on(client.set_faults(Arc::new(Faults::load(&self.faults)?)));
        }
        Ok(())
    }

    /// Collects the tasks that have ended, and says whether all have.
    pub fn have_finished(&mut self) -> Result<bool> {
        for (site, task) in self.running.extract_if(.., |(_, task)| task.is_finished()) {
            let mut task = self.sites[site].1.block_on(task)??;
            self.figures.ok += task.ok;
            self.figures.failed += task.failed;
            let broken = task.take_broken().map(|detail| (Promise::Expectation, detail));
            let unfinished = (!task.is_done()).then(|| {
                (Promise::Liveness, format!("the users at site-{site} have not finished"))
            });
            let found = broken.or(unfinished);
            self.violations.extend(found.map(|(promise, detail)| Violation { promise, detail }));
        }
        Ok(self.running.is_empty())
    }
}

impl Run {
    /// Runs the workloads' checks, unless the faults have left some slot unavailable.
    pub(super) fn check_workloads(&mut self, users: &mut Users, director: &Director) -> Result<()> {
        let mut findings = self.evidence.findings.iter();
        let is_read = findings.all(|it| it.unread_chunks.is_empty() && it.unread_lists.is_empty());
        if users.scripts.is_empty() || !is_read {
            return Ok(());
        }
        let (connected, give_up) = (director.connected_peers(), now() + SETTLE);
        while !self.serves_every_slot(&connected) {
            if now() >= give_up {
                return Ok(());
            }
            self.tick(Time::NEVER)?;
        }
        let site = director.connected_sites()[0];
        self.stage.fleet.network.iter().for_each(|network| network.move_clients(site, site));
        users.spawn(Stage::Check, site, now(), now());
        while !users.have_finished()? {
            self.tick(Time::NEVER)?;
        }
        users.figures.checked = users.figures.count;
        Ok(())
    }

    fn serves_every_slot(&self, connected: &[usize]) -> bool {
        let Some(view) = &self.view else { return false };
        let runs = |peer| {
            let number = view.member(peer).and_then(|member| peer_index(&member.name));
            number.is_some_and(|number| connected.contains(&number))
        };
        (0..view.slot_count()).map(|slot| view.slot(SlotId(slot))).all(|config| {
            config.missing.is_empty() && config.is_quorum(|it| runs(it) && config.up.contains(&it))
        })
    }
}
