//! The role that keeps the plan.

use crate::{Host, Phase, Plan, Report, Signed, Trial, Trouble};
use alloc::{string::String, vec::Vec};
use selvedge_role::{Caller, Context, Map, Result, ensure, reject, role, stored};

const HOSTS: Map<String, Host> = Map::new("hosts");

/// All hosts are looked at no more often than this, however many report.
const LOOK_EVERY_MS: u64 = 250;
/// A host that has been silent for so long is listed no more.
const FORGOTTEN_MS: u64 = 30 * 24 * 3_600_000;

/// The fabric's rollouts. Only an admin or a peer may change them.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Rollout {
    plan: Plan,
    looked_ms: u64,
}

/// The reply to `status`.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The plan.
    pub plan: Plan,
    /// The hosts that follow it, without their counts.
    pub hosts: Vec<Host>,
    /// The owner's wall clock.
    pub now_ms: u64,
}

impl Rollout {
    /// The one that hosts follow.
    pub fn of_fabric() -> RolloutRef {
        Rollout::at("fabric")
    }

    /// Begins an operator's order.
    fn order(&mut self, cx: &Context) -> Result<Vec<Host>> {
        check_caller(cx)?;
        self.plan.attempt += 1;
        hosts(cx)
    }

    fn open_trial(&mut self) -> Result<&mut Trial> {
        let is_open = self.plan.open_trial().is_some();
        self.plan
            .trial
            .as_mut()
            .filter(|_| is_open)
            .ok_or_else(|| reject("no rollout is under way"))
    }
}

fn check_caller(cx: &Context) -> Result {
    ensure!(cx.caller() == Caller::Admin, "this needs the admin token");
    Ok(())
}

fn hosts(cx: &Context) -> Result<Vec<Host>> {
    HOSTS.iter(cx).map(|it| Ok(it?.1)).collect()
}

#[role(kind = "program-rollout", crate = selvedge_role)]
impl Rollout {
    /// Takes a host's state, and gives it the plan.
    pub fn report(&mut self, cx: &mut Context, mut report: Report) -> Result<Plan> {
        check_caller(cx)?;
        let (now_ms, name) = (cx.now_ms(), report.name.clone());
        let mut host = HOSTS.get(cx, &name)?.unwrap_or_default();
        match self.plan.trial.as_mut().filter(|it| it.release.serial() == report.runs) {
            Some(trial) if report.build.is_empty() || trial.builds.contains(&report.build) => {}
            Some(trial) => trial.builds.push(report.build.clone()),
            None => host.before.clone_from(&report.methods),
        }
        // A host that was away may have blocked more roles since they were resumed.
        let has_failed = matches!(report.trouble, Some(Trouble::Failed(_)))
            && report.attempt != self.plan.attempt;
        if let Some(trial) = self.plan.trial.as_mut().filter(|it| it.phase == Phase::Undone)
            && (has_failed || report.runs == trial.release.serial())
        {
            (trial.phase, self.plan.attempt) = (Phase::Undoing, self.plan.attempt + 1);
        }
        let finished = self.plan.finished_serial();
        if let Some(trial) = self.plan.trial.as_mut().filter(|_| report.runs > finished)
            && !matches!(trial.phase, Phase::Undoing | Phase::Undone)
        {
            // Repair may have given its site a second holder since its turn.
            trial.note_holders(&report);
        }
        // A host that has lost its notes, or is new, can't tell an upgrade by hand from its first build.
        let own = report.is_own.then(|| (finished, report.build.clone()));
        let stands_in = own.is_some()
            && report.runs < finished
            && hosts(cx)?.iter().any(|it| it.stand_in == own);
        if report.runs == finished {
            host.stand_in = own;
        }
        let (down, idle) = (core::mem::take(&mut report.down), report.idle.clone());
        (host.report, host.seen_ms) = (report, now_ms);
        HOSTS.insert(cx, &name, &host);
        if now_ms.abs_diff(self.looked_ms) >= LOOK_EVERY_MS && self.is_worth_a_look(&host) {
            self.looked_ms = now_ms;
            self.plan.advance(&hosts(cx)?, &down, now_ms);
        }
        if self.plan.is_turn_of(&name) {
            // An order may end the turn before it says what it has done with it.
            host.report.is_replacing = true;
            HOSTS.insert(cx, &name, &host);
        }
        Ok(Plan { now_ms, idle, stands_in, ..self.plan.clone() })
    }

    /// The plan, and each host's last report.
    pub fn status(&self, cx: &Context) -> Result<Status> {
        let mut hosts = hosts(cx)?;
        for host in &mut hosts {
            (host.before, host.report.methods) = Default::default();
        }
        Ok(Status { plan: self.plan.clone(), hosts, now_ms: cx.now_ms(), ..Status::default() })
    }

    /// Why the trial has halted, if it has.
    pub fn halted_by(&self) -> Option<String> {
        match &self.plan.trial.as_ref()?.phase {
            Phase::Halted(why) => Some(why.clone()),
            _ => None,
        }
    }

    /// Begins to ship `release`. It may take the place of one that is paused, halted or being undone.
    pub fn start(
        &mut self,
        cx: &mut Context,
        release: Signed,
        canary: Option<String>,
        soak_ms: u64,
        may_migrate: bool,
    ) -> Result {
        let (hosts, now_ms) = (self.order(cx)?, cx.now_ms());
        let last = self.plan.trial.take();
        ensure!(
            last.as_ref().is_none_or(|it| it.phase != Phase::Rolling),
            "a rollout is under way: finish, pause or undo it first"
        );
        let earlier = last.iter().map(|it| &it.release).chain(&self.plan.finished);
        ensure!(
            release.serial() > earlier.map(Signed::serial).max().unwrap_or(0),
            "the program was signed before that of the last rollout, so start it again"
        );
        for gone in hosts.iter().filter(|it| now_ms.saturating_sub(it.seen_ms) > FORGOTTEN_MS) {
            HOSTS.remove(cx, &gone.report.name);
        }
        let present = || hosts.iter().filter(|it| !it.is_away(now_ms)).map(|it| &it.report);
        ensure!(
            present().filter_map(|it| it.members).max().is_none_or(|it| it >= 3),
            "a rollout needs three copies of every slot, and this fabric has fewer peers: replace \
             each host's program by hand, and restart it"
        );
        let size = |site: &&String| {
            present().filter(|it| it.site == **site).map(|it| it.peers.len()).sum::<usize>()
        };
        let sites = present().map(|it| &it.site);
        let found =
            sites.filter(|it| canary.as_ref().is_none_or(|named| named == *it)).min_by_key(size);
        let canary = found.cloned().ok_or_else(|| match &canary {
            Some(site) => reject(format_args!("no host at {site} is up and follows rollouts")),
            None => reject("no host follows rollouts; start them with `host --follow-rollouts`"),
        })?;
        let mut trial = Trial { release, canary, soak_ms, may_migrate, ..Trial::default() };
        if let Some(last) = last {
            // Consent to a migration that is under way covers a mended build with just that one.
            let goes_on = !matches!(last.phase, Phase::Undoing | Phase::Undone);
            trial.consented.extend(last.raises.clone().filter(|_| goes_on));
            trial.raises = last.raises.filter(|_| goes_on);
            (trial.has_migrated, trial.raised_at) = (last.has_migrated, last.raised_at);
            trial.builds.extend(last.builds.into_iter().filter(|_| last.phase != Phase::Undone));
        }
        (self.plan.trial, self.plan.turn) = (Some(trial), None);
        Ok(())
    }

    /// Gives no more hosts their turn.
    pub fn pause(&mut self, cx: &mut Context) -> Result {
        check_caller(cx)?;
        let trial = self.open_trial()?;
        if trial.phase == Phase::Rolling {
            trial.phase = Phase::Paused;
        }
        (self.plan.turn, self.plan.waits_for) = (None, None);
        Ok(())
    }

    /// Goes on after a pause or a halt, and forgives what caused that. With no trial, it has the hosts
    /// try again that could not run the finished release.
    pub fn resume(&mut self, cx: &mut Context, may_migrate: bool) -> Result {
        let hosts = self.order(cx)?;
        if self.plan.open_trial().is_none() && hosts.iter().any(|it| it.report.trouble.is_some()) {
            return Ok(());
        }
        let trial = self.open_trial()?;
        (trial.phase, trial.lingers_since_ms) = (Phase::Rolling, None);
        match trial.asks.take() {
            Some(change) => trial.consented.extend(may_migrate.then_some(change)),
            None => trial.may_migrate |= may_migrate,
        }
        Ok(())
    }

    /// Has the hosts go back to the release before. A repeat does nothing.
    pub fn undo(&mut self, cx: &mut Context) -> Result {
        check_caller(cx)?;
        if self.plan.trial.is_some() && self.plan.open_trial().is_none() {
            return Ok(());
        }
        self.order(cx)?;
        let trial = self.open_trial()?;
        if let Some(what) = &trial.has_migrated {
            return Err(reject(format_args!(
                "{what}, so the old one can't run those roles: pause it, and start a mended build"
            )));
        }
        (trial.phase, self.plan.turn) = (Phase::Undoing, None);
        Ok(())
    }

    /// Makes the trial's release the one to go back to. Hosts that are away take it when they return.
    /// A switch has finished itself.
    pub fn finish(&mut self, cx: &mut Context) -> Result {
        check_caller(cx)?;
        let hosts = hosts(cx)?;
        self.plan.advance(&hosts, &[], cx.now_ms());
        if self.plan.trial.is_none() && self.plan.switch_ms.is_some() {
            return Ok(());
        }
        let is_done = self.plan.turn.is_none() && self.plan.waits_for.is_none();
        let trial = self.open_trial()?;
        ensure!(trial.phase == Phase::Rolling, "the rollout has stopped: resume or undo it");
        ensure!(is_done, "some hosts have yet to take the program");
        self.plan.finished = self.plan.trial.take().map(|it| it.release);
        (self.plan.switch_ms, self.plan.attempt) = (None, self.plan.attempt + 1);
        Ok(())
    }

    /// Takes another signature for the finished release or the trial's, as a rotation needs.
    pub fn sign_again(&mut self, cx: &mut Context, release: Signed) -> Result {
        self.order(cx)?;
        let trial = self.plan.trial.iter_mut().map(|it| &mut it.release);
        let all = trial.chain(&mut self.plan.finished);
        all.filter(|it| it.statement == release.statement).for_each(|it| *it = release.clone());
        Ok(())
    }
}

impl Rollout {
    /// A fabric at rest looks only when a host is behind.
    fn is_worth_a_look(&self, host: &Host) -> bool {
        self.plan.is_moving() || host.report.runs != self.plan.target_serial()
    }
}
