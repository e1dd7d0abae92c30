//! The processes that carry a live run's load.

use crate::fabric::Fleet;
use crate::load::{Cue, Setup, open_files};
use anyhow::{Context, Result, bail, ensure};
use selvedge_scenario::{Place, Scenario};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;

/// Open files that a worker needs for other things than links.
const SPARE_FILES: u64 = 128;

/// Every site's client has a link to every peer, which can be more than one process may open.
pub struct Workers {
    children: Vec<Child>,
    /// How many sites each has.
    pub sites_each: usize,
    /// `true` for each stage that a worker finished, and `false` when one ended.
    lines: mpsc::Receiver<bool>,
    finished: usize,
}

impl Workers {
    /// How many sites one worker can take. On an emulated network, each site's has its own host.
    pub fn capacity(scenario: &Scenario) -> Result<usize> {
        let (peers, limit) = (scenario.most_peers(), open_files());
        let sites = limit.saturating_sub(SPARE_FILES) / (peers as u64 + 1);
        ensure!(
            sites > 0,
            "a client of {peers} peers needs more than the {limit} open files allowed"
        );
        Ok(if scenario.network.is_some() { 1 } else { sites as usize })
    }

    /// Starts workers that end with `fleet`, and has them preload.
    pub fn start(setup: Setup, capacity: usize, fleet: &Fleet) -> Result<Workers> {
        let count = setup.sites.len().div_ceil(capacity);
        let (sender, lines) = mpsc::channel();
        let sites_each = setup.sites.len().div_ceil(count);
        let mut workers = Workers { children: Vec::new(), sites_each, lines, finished: 0 };
        for worker in 0..count {
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("load-worker").stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = fleet
                .spawn(&mut command, Place::Clients(worker))
                .context("can't start a worker")?;
            let (output, sender) = (child.stdout.take().context("no pipe")?, sender.clone());
            std::thread::spawn(move || {
                let stages = BufReader::new(output).lines().map_while(Result::ok).take(3);
                if stages.inspect(|_| _ = sender.send(true)).count() < 3 {
                    _ = sender.send(false);
                }
            });
            workers.children.push(child);
            let sites = setup.sites.iter().copied().skip(worker).step_by(count).collect();
            workers.cue(worker, &Cue::Preload(Box::new(Setup { sites, ..setup.clone() })))?;
        }
        Ok(workers)
    }

    pub fn count(&self) -> usize {
        self.children.len()
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().map(Child::id)
    }

    pub fn cue(&mut self, worker: usize, cue: &Cue) -> Result<()> {
        let input = self.children[worker].stdin.as_mut().context("no pipe")?;
        let line = serde_json::to_string(cue)? + "\n";
        input.write_all(line.as_bytes()).context("a load worker has ended")
    }

    pub fn cue_all(&mut self, cue: &Cue) -> Result<()> {
        (0..self.count()).try_for_each(|worker| self.cue(worker, cue))
    }

    /// Whether all have finished this many stages: the preload, the load and the read-back.
    pub fn have_finished(&mut self, stages: usize) -> Result<bool> {
        for finished in self.lines.try_iter() {
            if !finished {
                bail!("a load worker has ended");
            }
            self.finished += 1;
        }
        Ok(self.finished >= stages * self.count())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for child in &mut self.children {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}
