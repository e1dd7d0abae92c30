//! Follows the fabric's rollouts: reports, fetches what is shipped, and takes its turn.

use super::peers::Peers;
use super::programs::{Installed, Programs};
use super::warn;
use crate::commands::issue::Bundle;
use crate::commands::peer::agent::{Look, Question, ask};
use futures_util::future::join_all;
use selvedge_rollout::{Plan, Report, Runs, Trouble};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// How often it reports: in its turn, during a rollout, and otherwise.
const PERIODS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(5)];
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

pub struct Follower<'a> {
    peers: &'a RefCell<Peers>,
    bundle: Bundle,
    programs: Programs,
    /// All but its counts and what the peers say is kept here between reports.
    report: Report,
    /// The release that it is to run next, once that is here.
    prepared: Option<Installed>,
    preparing: Option<(u64, JoinHandle<Result<Installed, Trouble>>)>,
    counts: Counts,
    /// The reports of runaways that it has acted on.
    runaways: BTreeSet<u64>,
    /// Which peer it asks to reach the fabric.
    spokesman: usize,
}

/// The runs of methods under the present program.
#[derive(Default)]
struct Counts {
    /// The last word of each process.
    processes: BTreeMap<u64, Vec<Runs>>,
    /// The total when the trial was last resumed.
    forgiven: Vec<Runs>,
}

impl Counts {
    fn total(&self) -> Vec<Runs> {
        let mut total = Vec::new();
        self.processes.values().flatten().for_each(|it| it.add_to(&mut total));
        total
    }
}

impl<'a> Follower<'a> {
    pub fn new(peers: &'a RefCell<Peers>, bundle: Bundle, programs: Programs) -> Follower<'a> {
        let name = peers.borrow().all[0].name.clone();
        let report = Report { name, ..Report::default() };
        let (prepared, preparing, counts, runaways, spokesman) = Default::default();
        let it = Follower {
            peers,
            bundle,
            programs,
            report,
            prepared,
            preparing,
            counts,
            runaways,
            spokesman,
        };
        it.switch_peers(|_| true);
        it
    }

    pub async fn run(mut self) -> Infallible {
        let mut period = PERIODS[1];
        loop {
            sleep(period).await;
            let looks = self.look().await;
            self.watch_trial(&looks);
            period = PERIODS[1];
            if let Some(plan) = self.send_report(&looks).await {
                self.follow(&plan, &looks).await;
                let is_in_turn = plan.is_turn_of(&self.report.name);
                period = PERIODS[if is_in_turn { 0 } else { 2 - usize::from(plan.is_moving()) }];
            }
        }
    }

    /// What each peer says, by its name. One that is being replaced is not asked.
    async fn look(&mut self) -> BTreeMap<String, (u32, Look)> {
        let peers = self.peers.borrow().running();
        let look = async |(name, pid)| {
            Some((name, (pid, timeout(ANSWER_WITHIN, ask(pid, &Question::Look)).await.ok()?.ok()?)))
        };
        let looks: BTreeMap<String, (u32, Look)> =
            join_all(peers.into_iter().map(look)).await.into_iter().flatten().collect();
        let program = self.programs.path(self.programs.current());
        for peer in self.peers.borrow_mut().all.iter_mut().filter(|it| it.program == program) {
            if let Some((_, look)) = looks.get(&peer.name) {
                peer.is_proven = true;
                self.counts.processes.insert(look.process, look.methods.clone());
            }
        }
        looks
    }

    /// Goes back by itself if the trial's program can't start, dies or runs away.
    fn watch_trial(&mut self, looks: &BTreeMap<String, (u32, Look)>) {
        let mut failure = self.peers.borrow_mut().failure.take();
        for (id, what) in looks.values().flat_map(|it| &it.1.runaways) {
            if self.runaways.insert(*id) {
                failure.get_or_insert_with(|| what.clone());
            }
        }
        if let Some(why) = failure.filter(|_| self.programs.trial.is_some()) {
            warn(format!("going back to the program before, since {why}"));
            self.report.trouble = Some(Trouble::Failed(why));
            self.take(None);
            self.switch_peers(|_| true);
        }
    }

    async fn send_report(&mut self, looks: &BTreeMap<String, (u32, Look)>) -> Option<Plan> {
        let (current, report) = (self.programs.current(), &mut self.report);
        let running = self.peers.borrow().running();
        let is_ready = |it: &(String, u32)| {
            looks.get(&it.0).is_some_and(|(pid, look)| *pid == it.1 && look.is_ready)
        };
        let path = self.programs.path(current);
        report.peers = self.peers.borrow().all.iter().map(|it| it.name.clone()).collect();
        report.is_mixed = self.peers.borrow().all.iter().any(|it| it.program != path);
        report.is_ready = running.iter().filter(|it| is_ready(it)).count() == report.peers.len();
        (report.runs, report.build) = (current.serial, current.description.build.clone());
        report.is_crowded = looks.values().any(|it| it.1.is_crowded);
        report.shortage = looks.values().find_map(|it| it.1.shortage.clone());
        report.methods =
            self.counts.total().iter().map(|it| it.since(&self.counts.forgiven)).collect();
        let (pid, look) = looks.values().nth(self.spokesman % looks.len().max(1))?;
        report.site.clone_from(&look.site);
        let question = Question::Report(report.clone().into());
        let plan = timeout(ANSWER_WITHIN, ask(*pid, &question)).await.ok().and_then(Result::ok);
        self.spokesman += usize::from(plan.is_none());
        plan
    }

    async fn follow(&mut self, plan: &Plan, looks: &BTreeMap<String, (u32, Look)>) {
        let report = &mut self.report;
        if std::mem::replace(&mut report.attempt, plan.attempt) != plan.attempt {
            report.trouble = None;
            if self.programs.trial.is_some() {
                self.counts.forgiven = self.counts.total();
            }
        }
        let trial = self.programs.trial.as_ref().map(|it| it.serial);
        if trial.is_some() && trial == plan.finished.as_ref().map(|it| it.serial()) {
            self.programs.finish();
            self.peers.borrow_mut().trial = None;
        }
        let target = plan.target_serial();
        self.prepare(plan, looks).await;
        let is_current = self.programs.current().serial == target;
        self.report.is_prepared = is_current || self.prepared.is_some();
        if !plan.is_turn_of(&self.report.name) || !self.report.is_prepared {
            return;
        }
        if let Some(next) = self.prepared.take() {
            warn(format!("changing to the build {}", next.description.build));
            self.take((next.serial != self.programs.base.serial).then_some(next));
        }
        if !self.report.is_crowded && !self.report.is_mixed {
            return self.switch_peers(|_| true);
        }
        // Its peers share slots, so they go one at a time, and first any that does not serve.
        let (path, peers) = (self.programs.path(self.programs.current()), self.peers.borrow());
        let is_ready = |name: &str| looks.get(name).is_some_and(|it| it.1.is_ready);
        let behind = peers.all.iter().filter(|it| it.program != path);
        let next = behind.min_by_key(|it| is_ready(&it.name)).map(|it| it.name.clone());
        let may_spare =
            self.report.shortage.is_none() && peers.all.iter().all(|it| is_ready(&it.name));
        drop(peers);
        self.switch_peers(|name| next.as_deref() == Some(name) && (may_spare || !is_ready(name)));
    }

    /// Sees to it that the plan's target is here, in the background.
    async fn prepare(&mut self, plan: &Plan, looks: &BTreeMap<String, (u32, Look)>) {
        let (target, programs) = (plan.target_serial(), &self.programs);
        self.prepared.take_if(|it| it.serial != target);
        if let Some((serial, task)) = self.preparing.take_if(|it| it.1.is_finished()) {
            match task.await.expect("fetching does not panic") {
                _ if serial != target => {}
                Ok(installed) => (self.prepared, self.report.trouble) = (Some(installed), None),
                Err(trouble) => self.report.trouble = Some(trouble),
            }
        }
        let gives_up =
            matches!(self.report.trouble, Some(Trouble::Refuses(_) | Trouble::Failed(_)));
        self.report.change = None;
        if target == programs.current().serial || gives_up {
            return self.prepared = None;
        } else if target == programs.base.serial || target == 0 && programs.trial.is_some() {
            return self.prepared = Some(programs.base.clone());
        }
        match (
            &self.prepared,
            plan.target(),
            looks.values().nth(self.spokesman % looks.len().max(1)),
        ) {
            (Some(next), ..) => match next.description.follows(&programs.current().description) {
                // An operator has consented to a finished release's changes.
                Ok(change) => self.report.change = change.filter(|_| plan.open_trial().is_some()),
                Err(why) => {
                    (self.prepared, self.report.trouble) = (None, Some(Trouble::Refuses(why)))
                }
            },
            (None, None, _) => {
                let why = "it has finished a rollout that the fabric does not know of";
                self.report.trouble = Some(Trouble::Refuses(why.into()));
            }
            (None, Some(release), Some((pid, _))) if self.preparing.is_none() => {
                let credentials = self.bundle.credentials(&self.report.peers[0]);
                let install = programs.clone().install(release.clone(), credentials, *pid);
                self.preparing = Some((target, tokio::spawn(install)));
            }
            _ => {}
        }
    }

    /// Makes `trial`, or else the base, the program that its peers are to run.
    fn take(&mut self, trial: Option<Installed>) {
        self.programs.set_trial(trial);
        (self.counts, self.prepared) = Default::default();
    }

    fn switch_peers(&self, is_chosen: impl Fn(&str) -> bool) {
        let (mut peers, path) =
            (self.peers.borrow_mut(), self.programs.path(self.programs.current()));
        peers.trial = path.clone().filter(|_| self.programs.trial.is_some());
        peers.switch(path.as_deref(), is_chosen);
    }
}
