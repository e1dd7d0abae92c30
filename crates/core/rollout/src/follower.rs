//! A host's decisions: what it reports, what it fetches, and which peers it restarts when.

use crate::{Description, Look, Phase, Plan, Report, Runs, Signed, Trouble};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::{Duration, Hash};
use serde::{Deserialize, Serialize};

/// How often it reports: in its turn, during a rollout, and otherwise.
const PERIODS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(5)];

/// A release that has been fetched and checked, or else the host's own program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Installed {
    /// Its release's serial.
    pub serial: u64,
    /// What was signed. The host's own program has none.
    pub release: Option<Signed>,
    /// The hash of its file, likewise.
    pub digest: Option<Hash>,
    /// What it says of itself.
    pub description: Description,
}

impl Installed {
    /// The number of its file, or `None` for the host's own program.
    pub fn file(&self) -> Option<u64> {
        self.digest.map(|_| self.serial)
    }
}

/// Which programs a host runs. It keeps this across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs {
    /// That of the last finished rollout that it has taken.
    pub base: Installed,
    /// The one that it runs in place of that.
    pub trial: Option<Installed>,
    /// It runs no release before this finished one.
    pub floor: u64,
}

impl Programs {
    /// The one that its peers are to run.
    pub fn current(&self) -> &Installed {
        self.trial.as_ref().unwrap_or(&self.base)
    }
}

/// One of the host's peers, as it is now.
#[derive(Clone, Debug, Default)]
pub struct Watched {
    /// Its name.
    pub name: String,
    /// The [file](Installed::file) that it has been told to run.
    pub file: Option<u64>,
    /// Whether a process of another has yet to end.
    pub is_replaced: bool,
    /// What its process says, unless that is silent or being replaced.
    pub look: Option<Look>,
}

impl Watched {
    fn is_ready(&self) -> bool {
        self.look.as_ref().is_some_and(|it| it.is_ready)
    }
}

/// What a host is to do.
#[derive(Clone, Debug)]
pub enum Action {
    /// Tell its operator.
    Note(String),
    /// Store [`Follower::programs`].
    Save,
    /// Fetch and check this in the background, and then call [`Follower::on_fetched`].
    Fetch(Signed),
    /// Stop these peers in order, and start them with the current program.
    Replace(Vec<String>),
    /// After so long, close all gateways, end all peers at once, and start the current program.
    /// Nothing else is to be done meanwhile.
    Switch(Duration),
    /// Resume the roles in which only these builds have had methods set aside, and then call
    /// [`Follower::on_resumed`] with this attempt.
    Resume(u64, Vec<String>),
    /// Ask another host whether it runs a later release of Selvedge, for [`Follower::on_word`].
    Enquire,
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

/// Follows the fabric's rollouts. Each round is a look at the peers, a report, and its answer.
#[derive(Default)]
pub struct Follower {
    programs: Programs,
    /// All but its counts and what the peers say is kept here between reports.
    report: Report,
    peers: Vec<Watched>,
    /// The release that it is to run next, once that is here.
    prepared: Option<Installed>,
    fetching: Option<u64>,
    /// The serial of the last target that it has heard of.
    target: u64,
    /// The serial of a switch that it will not take, as when its own program is later still.
    refused_switch: Option<u64>,
    counts: Counts,
    /// The reports of runaways that it has acted on.
    runaways: BTreeSet<u64>,
    actions: VecDeque<Action>,
}

impl Follower {
    /// For the host whose first peer is `name`.
    pub fn new(name: String, programs: Programs) -> Follower {
        let (target, report) = (programs.current().serial, Report { name, ..Report::default() });
        Follower { programs, report, target, ..Follower::default() }
    }

    /// Which programs it runs.
    pub fn programs(&self) -> &Programs {
        &self.programs
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Takes the peers' state, and how the program on trial has failed if it has. Gives the report.
    pub fn on_looks(&mut self, peers: Vec<Watched>, mut failure: Option<String>) -> Report {
        self.peers = peers;
        let file = self.programs.current().file();
        for look in self.peers.iter().filter(|it| it.file == file).flat_map(|it| &it.look) {
            self.counts.processes.insert(look.process, look.methods.clone());
            for (_, what) in look.runaways.iter().filter(|it| self.runaways.insert(it.0)) {
                failure.get_or_insert_with(|| what.clone());
            }
        }
        if let Some(why) = failure.filter(|_| self.programs.trial.is_some()) {
            self.note(format!("going back to the program before, since {why}"));
            self.report.trouble = Some(Trouble::Failed(why));
            self.take(None);
            self.replace(|_| true);
        }
        let (current, report) = (self.programs.current(), &mut self.report);
        let looks = || self.peers.iter().flat_map(|it| &it.look);
        report.peers = self.peers.iter().map(|it| it.name.clone()).collect();
        report.is_mixed = self.peers.iter().any(|it| it.file != current.file());
        report.is_replacing = self.peers.iter().any(|it| it.is_replaced);
        report.is_ready = self.peers.iter().all(Watched::is_ready);
        (report.runs, report.build) = (current.serial, current.description.build.clone());
        report.is_crowded = looks().any(|it| it.is_crowded);
        report.shortage = looks().find_map(|it| it.shortage.clone());
        report.long_requests = looks().map(|it| it.long_requests).sum();
        report.peers_up = looks().filter(|it| it.is_up).count();
        report.fabric_up = looks().map(|it| it.fabric_up).max().unwrap_or(0);
        looks().take(1).for_each(|it| report.site.clone_from(&it.site));
        report.methods =
            self.counts.total().iter().map(|it| it.since(&self.counts.forgiven)).collect();
        report.clone()
    }

    /// Takes the answer to its report, if one has come. Says when to look again.
    pub fn on_plan(&mut self, plan: Option<&Plan>) -> Duration {
        let Some(plan) = plan else {
            self.actions.push_back(Action::Enquire);
            return PERIODS[1];
        };
        // A switch comes before any later trial, or the hosts that have heard of it would go alone.
        let switch = plan.switch_ms.and(plan.finished.as_ref()).map(Signed::serial);
        if switch == Some(self.target) && matches!(self.report.trouble, Some(Trouble::Refuses(_))) {
            self.refused_switch = switch;
        }
        if switch > Some(self.programs.base.serial) && switch != self.refused_switch {
            self.follow(&Plan { trial: None, ..plan.clone() });
        } else {
            self.follow(plan);
        }
        let is_in_turn = plan.is_turn_of(&self.report.name);
        PERIODS[if is_in_turn { 0 } else { 2 - usize::from(plan.is_moving()) }]
    }

    /// Takes another host's word that the fabric has switched to `release`.
    pub fn on_word(&mut self, release: Signed) {
        if self.target != release.serial() {
            self.note("another host says that the fabric has a later release of Selvedge".into());
        }
        let attempt = self.report.attempt;
        self.follow(&Plan { attempt, finished: Some(release), ..Plan::default() });
    }

    /// Takes the end of [`Action::Fetch`].
    pub fn on_fetched(&mut self, fetched: Result<Installed, Trouble>) {
        if self.fetching.take() == Some(self.target) {
            (self.prepared, self.report.trouble) = (fetched.clone().ok(), fetched.err());
        }
    }

    /// Takes the success of [`Action::Resume`].
    pub fn on_resumed(&mut self, attempt: u64) {
        self.report.has_resumed |= attempt == self.report.attempt;
    }

    fn follow(&mut self, plan: &Plan) {
        let (report, target) = (&mut self.report, plan.target_serial());
        if core::mem::replace(&mut self.target, target) != target {
            report.trouble = None;
        }
        if core::mem::replace(&mut report.attempt, plan.attempt) != plan.attempt {
            (report.trouble, report.has_resumed) = (None, false);
            if self.programs.trial.is_some() {
                self.counts.forgiven = self.counts.total();
            }
        }
        let finished = plan.finished.as_ref().map(Signed::serial);
        if let Some(trial) = self.programs.trial.take_if(|it| Some(it.serial) == finished) {
            self.settle_on(trial);
        }
        let undone = plan.trial.as_ref().filter(|it| it.phase == Phase::Undoing);
        if let Some(trial) = undone.filter(|it| it.resumer.as_ref() == Some(&self.report.name))
            && !self.report.has_resumed
        {
            self.actions.push_back(Action::Resume(plan.attempt, trial.builds.clone()));
        }
        self.prepare(plan);
        let current = self.programs.current();
        self.report.is_prepared = current.serial == target || self.prepared.is_some();
        let is_later = |it: &Installed| it.description.is_of_later_release(&current.description);
        if self.prepared.as_ref().is_some_and(is_later) {
            // It takes no turn, since it works with no peer of this release.
            if let Some(next) = self.prepared.take_if(|it| Some(it.serial) == finished) {
                self.note(format!("switching to the build {}", next.description.build));
                self.settle_on(next);
                (self.counts, self.report.change) = Default::default();
                self.actions.push_back(Action::Switch(plan.until_switch()));
            }
        } else if plan.is_turn_of(&self.report.name) && self.report.is_prepared {
            self.take_turn();
        }
    }

    fn take_turn(&mut self) {
        if let Some(next) = self.prepared.take() {
            self.note(format!("changing to the build {}", next.description.build));
            self.take((next.serial != self.programs.base.serial).then_some(next));
        }
        if !self.report.is_crowded && !self.report.is_mixed {
            return self.replace(|_| true);
        }
        // Its peers share slots, so they go one at a time, and first any that does not serve.
        let file = self.programs.current().file();
        let next = self.peers.iter().filter(|it| it.file != file).min_by_key(|it| it.is_ready());
        let may_spare = self.report.shortage.is_none() && self.report.is_ready;
        let next = next.filter(|it| may_spare || !it.is_ready()).map(|it| it.name.clone());
        self.replace(|name| next.as_deref() == Some(name));
    }

    /// Sees to it that the plan's target is here.
    fn prepare(&mut self, plan: &Plan) {
        let (target, programs) = (self.target, &self.programs);
        self.prepared.take_if(|it| it.serial != target);
        let gives_up =
            matches!(self.report.trouble, Some(Trouble::Refuses(_) | Trouble::Failed(_)));
        self.report.change = None;
        if target == programs.current().serial || gives_up {
            return self.prepared = None;
        } else if target == programs.base.serial || target == 0 && programs.trial.is_some() {
            return self.prepared = Some(programs.base.clone());
        }
        match (&self.prepared, plan.target()) {
            (Some(next), _) => match next.description.follows(&programs.current().description) {
                // An operator has consented to a finished release's changes.
                Ok(change) => self.report.change = change.filter(|_| plan.open_trial().is_some()),
                Err(why) => {
                    (self.prepared, self.report.trouble) = (None, Some(Trouble::Refuses(why)))
                }
            },
            (None, None) => {
                let why = "it has finished a rollout that the fabric does not know of";
                self.report.trouble = Some(Trouble::Refuses(why.into()));
            }
            (None, Some(release)) if self.fetching.is_none() => {
                self.fetching = Some(target);
                self.actions.push_back(Action::Fetch(release.clone()));
            }
            _ => {}
        }
    }

    /// Makes `trial`, or else the base, the program that its peers are to run.
    fn take(&mut self, trial: Option<Installed>) {
        self.programs.trial = trial;
        (self.counts, self.prepared) = Default::default();
        self.actions.push_back(Action::Save);
    }

    /// Makes `finished` the program to go back to.
    fn settle_on(&mut self, finished: Installed) {
        self.programs = Programs { floor: finished.serial, base: finished, trial: None };
        self.actions.push_back(Action::Save);
    }

    fn replace(&mut self, is_chosen: impl Fn(&str) -> bool) {
        let (file, mut names) = (self.programs.current().file(), Vec::new());
        for peer in self.peers.iter_mut().filter(|it| it.file != file && is_chosen(&it.name)) {
            (peer.file, peer.is_replaced, peer.look) = (file, true, None);
            names.push(peer.name.clone());
        }
        self.actions.extend((!names.is_empty()).then_some(Action::Replace(names)));
    }

    fn note(&mut self, text: String) {
        self.actions.push_back(Action::Note(text));
    }
}
