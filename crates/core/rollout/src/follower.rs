//! A host's decisions: what it reports, what it fetches, and which peers it restarts when.

use crate::{Installed, Look, Phase, Plan, Programs, Report, Runs, Signed, Trouble};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::Duration;

/// How often it reports: in its turn, during a rollout, and otherwise.
const PERIODS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(5)];
/// A trial that has not reached the fabric in this time would never hear an `undo`.
const REACH_WITHIN: Duration = Duration::from_secs(120);
/// After so long, it tries again a finished release that it could not run.
const REST: Duration = Duration::from_secs(600);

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
    /// Store [`Follower::programs`], or else call [`Follower::on_unsaved`].
    Save,
    /// Delete all programs' files but these.
    Keep(Vec<u64>),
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
///
/// It comes to the finished release first, and only then to a trial.
#[derive(Default)]
pub struct Follower {
    programs: Programs,
    /// All but its counts and what the peers say is kept here between reports.
    report: Report,
    peers: Vec<Watched>,
    /// The release that it is to run next, once that is here.
    prepared: Option<Installed>,
    fetching: Option<u64>,
    /// The serial of the release that it is to come to next.
    target: u64,
    /// A finished release that it could not run, and when. That keeps it from no trial.
    refused: Option<(u64, Duration)>,
    /// The time of its last look.
    now: Duration,
    /// Since when it has lacked a sign that its trial can reach the fabric.
    doubts_since: Option<Duration>,
    /// What it ran before a change of this round, which counts only once it is stored.
    before: Option<Programs>,
    /// The files that it has last asked to keep.
    kept: Vec<u64>,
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

    /// Takes a steady clock, the peers' state, and how the program on trial has failed if it has.
    /// Gives the report.
    pub fn on_looks(
        &mut self,
        now: Duration,
        peers: Vec<Watched>,
        mut failure: Option<String>,
    ) -> Report {
        (self.now, self.peers, self.before) = (now, peers, None);
        let file = self.programs.current().file();
        for look in self.peers.iter().filter(|it| it.file == file).flat_map(|it| &it.look) {
            self.counts.processes.insert(look.process, look.methods.clone());
            for (_, what) in look.runaways.iter().filter(|it| self.runaways.insert(it.0)) {
                failure.get_or_insert_with(|| what.clone());
            }
        }
        self.judge_trial(failure);
        let (current, report) = (self.programs.current(), &mut self.report);
        let looks = || self.peers.iter().flat_map(|it| &it.look);
        let is_idle = |it: &Watched| self.programs.idle.contains(&it.name);
        report.peers = self.peers.iter().map(|it| it.name.clone()).collect();
        report.is_mixed = self.peers.iter().any(|it| it.file != current.file());
        report.is_replacing = self.peers.iter().any(|it| it.is_replaced);
        report.is_ready = self.peers.iter().all(|it| it.is_ready() || is_idle(it));
        (report.base, report.is_own) = (self.programs.base.serial, current.file().is_none());
        (report.runs, report.build) = (current.serial, current.description.build.clone());
        report.shortage = Some(format!("the peers of {} are restarting", report.name));
        if let Some(first) = looks().next() {
            report.site.clone_from(&first.site);
            report.is_crowded = looks().any(|it| it.is_crowded);
            report.shortage = looks().find_map(|it| it.shortage.clone());
        }
        report.long_requests = looks().map(|it| it.long_requests).sum();
        report.peers_up = looks().filter(|it| it.is_up).count();
        report.fabric_up = looks().map(|it| it.fabric_up).max().unwrap_or(0);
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
        let file = self.programs.current().file();
        let is_in = |it: &Watched| it.look.as_ref().is_some_and(|it| it.is_in || it.is_ready);
        let is_proven = self.peers.iter().any(|it| it.file == file && is_in(it));
        let is_unproven = self.programs.is_unproven && !is_proven;
        if (is_unproven, &plan.idle) != (self.programs.is_unproven, &self.programs.idle) {
            (self.programs.is_unproven, self.programs.idle) = (is_unproven, plan.idle.clone());
            self.actions.extend(self.programs.trial.is_some().then_some(Action::Save));
        }
        self.follow(plan);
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
        self.kept.clear();
        if self.fetching.take() == Some(self.target) {
            (self.prepared, self.report.trouble) = (fetched.clone().ok(), fetched.err());
        }
    }

    /// Takes the success of [`Action::Resume`].
    pub fn on_resumed(&mut self, attempt: u64) {
        self.report.has_resumed |= attempt == self.report.attempt;
    }

    /// Takes the failure of [`Action::Save`]. A restart would run the program before on what the
    /// next has written, so it does not change to that.
    pub fn on_unsaved(&mut self, why: String) {
        if let Some(before) = self.before.take() {
            (self.programs, self.report.trouble) = (before, Some(Trouble::Fetching(why)));
            self.report.is_prepared = false;
            self.actions.clear();
        }
    }

    /// Takes the news that `file` is missing or altered. The peers that can't start from it run what
    /// is left, until it has been fetched again and the host has had a turn.
    pub fn on_lost(&mut self, file: u64, own: Installed) {
        let is_lost = |it: &Installed| it.file() == Some(file);
        let base = &self.programs.base;
        if is_lost(base) && base.description.is_of_later_release(&own.description) {
            return;
        }
        self.programs.forget(is_lost, own);
        self.prepared.take_if(|it| is_lost(it));
        self.actions.push_back(Action::Save);
        self.replace(|it| it.file == Some(file) && it.look.is_none());
    }

    /// Goes back from a trial that has failed, as far as roles' versions allow.
    fn judge_trial(&mut self, failure: Option<String>) {
        let Some(trial) = &self.programs.trial else { return self.doubts_since = None };
        let is_in_doubt = self.peers.iter().any(|it| it.file == trial.file() && !it.is_replaced)
            && (self.programs.is_unproven || self.peers.iter().all(|it| it.look.is_none()));
        self.doubts_since = is_in_doubt.then(|| self.doubts_since.unwrap_or(self.now));
        let is_deaf = self.doubts_since.is_some_and(|it| self.now > it + REACH_WITHIN);
        let deafness = || format!("the build has not reached the fabric in {REACH_WITHIN:?}");
        let Some(why) = failure.or_else(|| is_deaf.then(deafness)) else { return };
        // Peers that can't start serve no role, and bring no mended build.
        self.programs.least.take_if(|it| it.serial == trial.serial && is_deaf);
        let least = self.programs.least.clone();
        if least.as_ref().is_some_and(|it| it.serial == trial.serial) {
            self.note(format!("keeping the build, to which roles may have migrated, though {why}"));
        } else {
            self.note(format!("going back to the program before, since {why}"));
            self.take(least, false);
            self.replace(|_| true);
        }
        self.report.trouble = Some(Trouble::Failed(why));
    }

    fn follow(&mut self, plan: &Plan) {
        if core::mem::replace(&mut self.report.attempt, plan.attempt) != plan.attempt {
            (self.report.trouble, self.report.has_resumed, self.refused) = (None, false, None);
            if self.programs.trial.is_some() {
                self.counts.forgiven = self.counts.total();
            }
        }
        if plan.trial.as_ref().is_some_and(|it| it.has_migrated.is_some()) && self.programs.bind() {
            self.actions.push_back(Action::Save);
        }
        plan.finished.iter().for_each(|it| self.note_finished(it, plan));
        let undone = plan.trial.as_ref().filter(|it| it.phase == Phase::Undoing);
        if let Some(trial) = undone.filter(|it| it.resumer.as_ref() == Some(&self.report.name))
            && !self.report.has_resumed
        {
            self.actions.push_back(Action::Resume(plan.attempt, trial.builds.clone()));
        }
        self.aim(plan);
        self.prepare(plan);
        let current = self.programs.current();
        self.report.is_prepared = current.serial == self.target || self.prepared.is_some();
        let is_later = |it: &Installed| it.description.is_of_later_release(&current.description);
        let is_for_it = |it: &crate::Turn| it.is_to_catch_up == self.report.is_catching_up;
        if self.prepared.as_ref().is_some_and(is_later) {
            // It takes no turn, since it works with no peer of this release.
            if let Some(next) = self.prepared.take_if(|it| it.serial == plan.finished_serial()) {
                self.note(format!("switching to the build {}", next.description.build));
                self.before = Some(self.programs.clone());
                self.settle_on(next);
                (self.counts, self.report.change) = Default::default();
                self.actions.push_back(Action::Switch(plan.until_switch()));
            }
        } else if plan.is_turn_of(&self.report.name)
            && plan.turn.as_ref().is_some_and(is_for_it)
            && self.report.is_prepared
        {
            self.take_turn();
        }
        self.keep_files();
    }

    /// Makes `finished` the program to go back to, where that takes no restart.
    fn note_finished(&mut self, finished: &Signed, plan: &Plan) {
        let (serial, programs) = (finished.serial(), &mut self.programs);
        let is_whole = !programs.is_unproven && !self.report.is_mixed;
        let fetched = self.prepared.as_ref().filter(|it| it.serial == serial);
        let base = &programs.base.description;
        let is_behind_own = fetched.is_some_and(|it| it.description.follows(base).is_err());
        if programs.base.serial >= serial {
            // After a rotation, hosts that have missed a switch need the new signature.
            let own =
                programs.base.release.as_mut().filter(|it| it.statement == finished.statement);
            if let Some(own) = own.filter(|it| it.signature != finished.signature) {
                *own = finished.clone();
                self.actions.push_back(Action::Save);
            }
        } else if let Some(trial) = programs.trial.take_if(|it| it.serial == serial && is_whole) {
            self.settle_on(trial);
        } else if programs.current().file().is_none() && (plan.stands_in || is_behind_own) {
            let own = Installed { serial, ..programs.base.clone() };
            self.note("keeping this host's own program, which came after the last rollout".into());
            self.settle_on(own);
        } else if programs.current().serial > serial
            && let Some(fetched) = self.prepared.take_if(|it| it.serial == serial)
        {
            (programs.base, programs.floor) = (fetched, serial);
            self.actions.push_back(Action::Save);
        }
    }

    /// Chooses the release to come to next.
    fn aim(&mut self, plan: &Plan) {
        let (finished, trial) = (plan.finished_serial(), plan.open_trial());
        if self.target == finished && self.gives_up() {
            self.refused.take_if(|it| it.0 != finished);
            self.refused.get_or_insert((finished, self.now));
        }
        if self.refused.take_if(|it| trial.is_none() && self.now > it.1 + REST).is_some() {
            self.report.trouble = None;
        }
        let lacks_finished =
            self.programs.base.serial < finished && self.refused.is_none_or(|it| it.0 != finished);
        let target = match trial {
            _ if lacks_finished => finished,
            Some(trial) => trial.release.serial(),
            None if self.programs.trial.is_some() => self.programs.base.serial,
            None => finished,
        };
        self.report.is_catching_up = lacks_finished && trial.is_some();
        if core::mem::replace(&mut self.target, target) != target {
            self.report.trouble = None;
        }
    }

    fn gives_up(&self) -> bool {
        matches!(self.report.trouble, Some(Trouble::Refuses(_) | Trouble::Failed(_)))
    }

    fn take_turn(&mut self) {
        if let Some(next) = self.prepared.take() {
            self.note(format!("changing to the build {}", next.description.build));
            let trial = (next.serial != self.programs.base.serial).then_some(next);
            self.before = trial.as_ref().map(|_| self.programs.clone());
            self.take(trial, true);
        }
        if !self.report.is_crowded && !self.report.is_mixed {
            return self.replace(|_| true);
        }
        // Its peers share slots, so they go one at a time, and first any that does not serve.
        let file = self.programs.current().file();
        let next = self.peers.iter().filter(|it| it.file != file).min_by_key(|it| it.is_ready());
        let may_spare = self.report.shortage.is_none() && self.report.is_ready;
        let next = next.filter(|it| may_spare || !it.is_ready()).map(|it| it.name.clone());
        self.replace(|it| next.as_ref() == Some(&it.name));
    }

    /// Sees to it that its target is here.
    fn prepare(&mut self, plan: &Plan) {
        let (target, programs) = (self.target, &self.programs);
        self.prepared.take_if(|it| it.serial != target);
        self.report.change = None;
        if target == programs.current().serial || self.gives_up() {
            return self.prepared = None;
        } else if target == programs.base.serial {
            return self.prepared = Some(programs.base.clone());
        }
        let is_finished = target == plan.finished_serial();
        match (&self.prepared, if is_finished { plan.finished.as_ref() } else { plan.target() }) {
            (Some(next), _) => match programs.judge(&next.description) {
                // An operator has consented to a finished release's changes.
                Ok(change) => self.report.change = change.filter(|_| !is_finished),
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

    /// Has the files deleted that no peer runs, may go back to, or is to come to.
    fn keep_files(&mut self) {
        let Programs { base, trial, least, .. } = &self.programs;
        let stored = [base].into_iter().chain(trial).chain(least).map(Installed::file);
        let files = stored.chain(self.peers.iter().map(|it| it.file)).flatten();
        let kept = Vec::from_iter(BTreeSet::from_iter(files.chain([self.target])));
        if kept != self.kept {
            self.kept.clone_from(&kept);
            self.actions.push_back(Action::Keep(kept));
        }
    }

    /// Makes `trial`, or else the base, the program that its peers are to run.
    fn take(&mut self, trial: Option<Installed>, is_new: bool) {
        self.programs.least.take_if(|_| trial.is_none());
        (self.programs.is_unproven, self.programs.trial) = (is_new && trial.is_some(), trial);
        (self.counts, self.prepared, self.doubts_since) = Default::default();
        self.actions.push_back(Action::Save);
    }

    /// Makes `finished` the program to go back to.
    fn settle_on(&mut self, finished: Installed) {
        let idle = core::mem::take(&mut self.programs.idle);
        self.programs =
            Programs { floor: finished.serial, base: finished, idle, ..Programs::default() };
        self.actions.push_back(Action::Save);
    }

    fn replace(&mut self, is_chosen: impl Fn(&Watched) -> bool) {
        let (file, mut names) = (self.programs.current().file(), Vec::new());
        for peer in self.peers.iter_mut().filter(|it| it.file != file && is_chosen(it)) {
            (peer.file, peer.is_replaced, peer.look) = (file, true, None);
            names.push(peer.name.clone());
        }
        self.actions.extend((!names.is_empty()).then_some(Action::Replace(names)));
    }

    fn note(&mut self, text: String) {
        self.actions.push_back(Action::Note(text));
    }
}
