//! How far a rollout has come, for people and for scripts.

use crate::{Host, Phase, Status, Trouble};
use alloc::collections::BTreeSet;
use alloc::{format, string::String, vec::Vec};
use selvedge_view::View;
use serde::Serialize;

/// What `rollout status`, `GET /v1/rollout` and the web page show.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// As [`Status::state`].
    pub state: &'static str,
    /// That, in a sentence.
    pub text: String,
    /// Why it has halted.
    pub cause: Option<String>,
    /// Why no host has a turn.
    pub waits_for: Option<String>,
    /// The site that takes it first.
    pub canary: Option<String>,
    /// The members' hosts that follow rollouts.
    pub hosts: Vec<Standing>,
    /// The other members.
    pub peers_not_following: Vec<String>,
}

/// One host's part.
#[derive(Clone, Debug, Serialize)]
pub struct Standing {
    /// The name of its first peer.
    pub host: String,
    /// Its site.
    pub site: String,
    /// What it runs.
    pub build: String,
    /// In one word.
    pub state: &'static str,
    /// What is wrong, or nothing.
    pub cause: String,
}

impl Status {
    /// Whether nothing more happens until an operator acts or a host returns, as far as a client of
    /// this release will hear.
    pub fn is_at_rest(&self) -> bool {
        !matches!(self.state(), "rolling" | "undoing")
    }

    /// How far it has come, in one word.
    pub fn state(&self) -> &'static str {
        let Status { plan, hosts, now_ms, .. } = self;
        let present = || hosts.iter().filter(|it| !it.is_away(*now_ms));
        let is_done = plan.turn.is_none()
            && plan.waits_for.is_none()
            && present().all(|it| matches!(self.standing(it).0, "done" | "refuses" | "stuck"));
        match plan.trial.as_ref().map(|it| &it.phase) {
            None if plan.finished.is_none() => "none",
            None if plan.switch_ms.is_some_and(|it| it > *now_ms) => "switching",
            None => "finished",
            Some(Phase::Rolling) if is_done => "shipped",
            Some(Phase::Rolling) => "rolling",
            Some(Phase::Paused) => "paused",
            Some(Phase::Halted(_)) => "halted",
            Some(Phase::Undoing) => "undoing",
            Some(Phase::Undone) => "undone",
        }
    }

    /// A word for one host, and why.
    fn standing<'a>(&self, host: &'a Host) -> (&'static str, &'a str) {
        let (plan, report) = (&self.plan, &host.report);
        match report.trouble.as_ref().filter(|_| report.attempt == plan.attempt) {
            _ if host.is_away(self.now_ms) => ("away", ""),
            Some(Trouble::Failed(why)) => ("failed", why),
            Some(Trouble::Refuses(why)) => ("refuses", why),
            Some(Trouble::Fetching(why)) => ("stuck", why),
            None if plan.is_turn_of(&report.name) => ("changing", ""),
            None if report.runs == plan.target_serial() && !report.is_mixed => ("done", ""),
            None if report.is_prepared && report.attempt == plan.attempt => ("waiting", ""),
            None => ("fetching", ""),
        }
    }

    /// What it means for the members of `view`.
    pub fn summary(&self, view: &View) -> Summary {
        let is_listed = |name: &String| view.find(name).is_some() && !view.was_removed(name);
        let is_member = |it: &&Host| it.report.peers.iter().any(is_listed);
        let members = || self.hosts.iter().filter(is_member);
        let followers =
            BTreeSet::from_iter(members().flat_map(|it| &it.report.peers).map(|it| &it[..]));
        let others = view.members().map(|it| &it.1.name[..]).filter(|it| !followers.contains(it));
        let hosts = Vec::from_iter(members().map(|host| {
            let ((state, cause), it) = (self.standing(host), &host.report);
            let (host, site, build) = (it.name.clone(), it.site.clone(), it.build.clone());
            Standing { host, site, build, state, cause: cause.into() }
        }));
        let (done, all) = (hosts.iter().filter(|it| it.state == "done").count(), hosts.len());
        let (state, trial) = (self.state(), self.plan.trial.as_ref());
        let is_untried = self.plan.open_trial().is_some_and(|it| it.is_untried);
        let doubt = if is_untried { ". The canary ran no method in its soak" } else { "" };
        Summary {
            state,
            text: match state {
                "none" => format!("no rollout has been started; {all} hosts follow"),
                "shipped" => format!("shipped to {done} of {all} hosts: finish or undo it"),
                "switching" => "all hosts are about to switch to the new release of Selvedge; \
                                from then on, use the new program for commands and native clients"
                    .into(),
                _ => format!("{state}: {done} of {all} hosts run the build that they should"),
            } + doubt,
            cause: match trial.map(|it| &it.phase) {
                Some(Phase::Halted(why)) => Some(why.clone()),
                _ => None,
            },
            waits_for: self.plan.waits_for.clone(),
            canary: trial.map(|it| it.canary.clone()),
            hosts,
            peers_not_following: others.map(Into::into).collect(),
        }
    }
}
