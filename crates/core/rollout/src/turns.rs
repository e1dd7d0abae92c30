//! Whose turn it is to restart its peers.
//!
//! A turn begins only while every slot has three copies, and has no two holders of one slot. It ends
//! on its hosts' word, or once a view has their peers down. Silence ends none: a peer whose gateway is
//! closed may count as a copy for minutes.

use crate::host::FRESH_MS;
use crate::judge::judge;
use crate::{Change, Host, Phase, Plan, Report, Trial, Trouble, Turn};
use alloc::{format, string::String, vec::Vec};

/// A host that is not ready so long after its turn began halts the trial.
const LONGEST_TURN_MS: u64 = 15 * 60_000;

impl Plan {
    /// Judges the trial, and ends or begins a turn. The peers in `down` are known to have stopped.
    pub(crate) fn advance(&mut self, hosts: &[Host], down: &[String], now_ms: u64) {
        let (target, attempt) = (self.target_serial(), self.attempt);
        let present = Vec::from_iter(hosts.iter().filter(|it| !it.is_away(now_ms)));
        let canary = self.open_trial().map(|it| it.canary.clone());
        // One whose disk is full must not hold up the others. It gets a turn once it is ready for one.
        let is_out = |it: &Host| match it.report.trouble {
            _ if it.report.attempt != attempt => false,
            Some(Trouble::Fetching(_)) => canary.as_ref() != Some(&it.report.site),
            ref trouble => trouble.is_some(),
        };
        let lacks = |it: &&Host| (it.report.runs != target || it.report.is_mixed) && !is_out(it);
        let catches_up = |it: &&Host| {
            it.report.is_catching_up && it.report.attempt == attempt && it.report.trouble.is_none()
        };
        let is_to_catch_up = self.turn.as_ref().is_some_and(|it| it.is_to_catch_up);
        let is_busy = |it: &&Host| {
            let has_work = if is_to_catch_up { catches_up(it) } else { lacks(it) };
            match it.is_away(now_ms) {
                true => !it.is_down(down),
                false => has_work || !it.report.is_ready && !is_out(it),
            }
        };
        let mut in_turn = hosts.iter().filter(|it| self.is_turn_of(&it.report.name));
        let busy = in_turn.find(is_busy).map(|it| &it.report.name);
        let is_overdue = |it: &Turn| now_ms.saturating_sub(it.since_ms) > LONGEST_TURN_MS;
        let late = busy.filter(|_| self.turn.as_ref().is_some_and(is_overdue));
        self.waits_for = None;
        if let Some(trial) = self.trial.as_mut().filter(|it| it.phase == Phase::Rolling) {
            let late = late.map(|it| format!("{it} is not ready, long after its turn began"));
            if let Some(why) = judge(trial, attempt, hosts).or(late) {
                trial.phase = Phase::Halted(why);
            }
        }
        let has_stopped = self.open_trial().is_some_and(|it| it.phase != Phase::Rolling);
        let is_switch =
            self.open_trial().is_some() && present.iter().any(|it| it.awaits_switch(attempt));
        if busy.is_some() && late.is_none() && (is_to_catch_up || !has_stopped && !is_switch) {
            return;
        }
        self.turn = None;
        // An order ends a turn, but not the restart that it has begun.
        let is_restarting = |it: &&Host| {
            let is_recent = now_ms.abs_diff(it.seen_ms) < LONGEST_TURN_MS;
            it.report.is_replacing && (!it.is_away(now_ms) || is_recent && !it.is_down(down))
        };
        let restarting = Vec::from_iter(hosts.iter().filter(is_restarting));
        let stragglers = present.iter().copied().filter(catches_up);
        let stragglers = Vec::from_iter(stragglers.filter(|it| it.report.is_prepared));
        let next = if let Some(first) = stragglers.first() {
            let next = stragglers.iter().filter(|it| it.report.site == first.report.site);
            spare(next.copied().collect(), &present, &restarting, now_ms)
        } else if has_stopped {
            return;
        } else if is_switch {
            return self.waits_for = self.try_switch(&present, now_ms).err();
        } else {
            let behind = Vec::from_iter(present.iter().copied().filter(lacks));
            self.choose(&present, &behind, &restarting, now_ms)
        };
        match next {
            Ok(next) if next.is_empty() => {}
            Ok(next) => self.begin_turn(&next, hosts, now_ms),
            Err(why) => self.waits_for = Some(why),
        }
    }

    /// The hosts whose turn it is, if any is `behind`.
    fn choose<'h>(
        &mut self,
        present: &[&Host],
        behind: &[&'h Host],
        restarting: &[&Host],
        now_ms: u64,
    ) -> Result<Vec<&'h Host>, String> {
        let (target, attempt) = (self.target_serial(), self.attempt);
        let mut site = behind.first().map(|it| it.report.site.clone());
        match self.trial.as_mut() {
            Some(trial) if trial.phase == Phase::Rolling => {
                if behind.iter().any(|it| it.report.site == trial.canary) {
                    site = Some(trial.canary.clone());
                    (trial.soaks_since_ms, trial.soaked_ms) = (None, None);
                } else {
                    trial.soak(present, now_ms)?;
                }
            }
            Some(trial) if trial.phase == Phase::Undoing => {
                trial.resumer = None;
                if present.iter().all(|it| it.report.is_back(target, attempt)) {
                    if present.iter().any(|it| it.report.has_resumed) {
                        trial.phase = Phase::Undone;
                    } else if let Some(first) = present.first().map(|it| &it.report.name) {
                        trial.resumer = Some(first.clone());
                        return Err(format!(
                            "{first} to resume the roles that the build has blocked"
                        ));
                    }
                }
            }
            _ => {}
        }
        let is_prepared = |it: &Host| {
            it.report.attempt == attempt && it.report.is_prepared && !it.report.is_catching_up
        };
        // Peers of a bad build may be why slots are short, so they go back without that wait.
        let is_undone = self.trial.is_some() && self.open_trial().is_none();
        let is_broken = |it: &&&Host| {
            is_undone
                && (it.report.runs > target || it.report.is_mixed)
                && is_prepared(it)
                && !it.report.is_ready
        };
        let broken = behind.iter().find(is_broken);
        let Some(site) = broken.map(|it| it.report.site.clone()).or(site) else {
            return Ok(Vec::new());
        };
        let next = Vec::from_iter(behind.iter().copied().filter(|it| it.report.site == site));
        if let Some(slow) = next.iter().find(|it| !is_prepared(it)) {
            return Err(format!("{} to fetch the program", slow.report.name));
        }
        match broken {
            Some(broken) if next.iter().any(|it| it.report.is_crowded) => Ok(Vec::from([*broken])),
            Some(_) => Ok(next),
            None => spare(next, present, restarting, now_ms),
        }
    }

    fn begin_turn(&mut self, next: &[&Host], hosts: &[Host], since_ms: u64) {
        let (finished, attempt) = (self.finished_serial(), self.attempt);
        if let Some(trial) = self.trial.as_mut().filter(|it| it.phase == Phase::Rolling) {
            let may_run_it =
                |it: &Host| it.is_away(since_ms) || !it.report.is_back(finished, attempt);
            let at =
                |site: &String| hosts.iter().any(|it| it.report.site == *site && may_run_it(it));
            trial.raised_at.retain(at);
            for Host { report, .. } in next {
                if let Some(Change::Migrates(what)) = &report.change {
                    trial.raises = Some(what.clone());
                    trial.raised_at.retain(|it| *it != report.site);
                    trial.raised_at.push(report.site.clone());
                    trial.note_holders(report);
                }
            }
        }
        let hosts = next.iter().map(|it| it.report.name.clone()).collect();
        let is_to_catch_up = self.open_trial().is_some() && next[0].report.is_catching_up;
        self.turn = Some(Turn { hosts, since_ms, is_to_catch_up, ..Turn::default() });
    }
}

impl Trial {
    /// Counts the time in which the canary has its roles. Until that is enough, says what to wait for.
    fn soak(&mut self, present: &[&Host], now_ms: u64) -> Result<(), String> {
        let passed = self.soaks_since_ms.map(|it| now_ms.saturating_sub(it));
        // An earlier release kept only its beginning.
        let (soaked, passed) = self.soaked_ms.map_or((passed, Some(0)), |it| (Some(it), passed));
        if soaked >= Some(self.soak_ms) {
            self.soaked_ms = soaked;
            return Ok(());
        }
        let reports = present.iter().map(|it| &it.report);
        let runs_it = |it: &&Report| it.site == self.canary && it.runs == self.release.serial();
        let canary = Vec::from_iter(reports.filter(runs_it));
        let is_up = canary.iter().any(|it| it.is_ready);
        // A peer that is back takes its roles again only after a probation.
        let has_roles = canary.iter().any(|it| it.is_ready && !it.is_settling);
        let counts = if self.soak_ms == 0 { is_up } else { has_roles };
        // Another owner has another clock, so no step counts for more than a report lasts.
        let soaked = soaked.unwrap_or(0).saturating_add(passed.unwrap_or(0).min(FRESH_MS));
        (self.soaks_since_ms, self.soaked_ms) = counts.then_some((now_ms, soaked)).unzip();
        let mut runs = canary.iter().flat_map(|it| &it.methods);
        self.is_untried = self.soaked_ms >= Some(self.soak_ms)
            && !runs.any(|it| it.all > 0 && it.kind != "program-rollout");
        let what = match (is_up, counts) {
            (false, _) => "to come back",
            (_, false) => "to take its roles back",
            _ => "to run it for a while",
        };
        Err(format!("the canary {} {what}", self.canary))
    }

    /// Notes that roles may migrate, once two holders of one may have the higher version.
    pub(crate) fn note_holders(&mut self, report: &Report) {
        let shares = report.is_crowded && self.raised_at.contains(&report.site);
        if self.has_migrated.is_none() && (shares || self.raised_at.len() > 1) {
            self.has_migrated.clone_from(&self.raises);
        }
    }
}

/// Those of one site's hosts that the fabric can do without now, or else what to wait for.
fn spare<'h>(
    mut next: Vec<&'h Host>,
    present: &[&Host],
    restarting: &[&Host],
    now_ms: u64,
) -> Result<Vec<&'h Host>, String> {
    let is_crowded = next.iter().any(|it| it.report.is_crowded);
    next.truncate(if is_crowded { 1 } else { usize::MAX });
    let is_other = |it: &&&Host| next.iter().all(|next| next.report.name != it.report.name);
    if let Some(other) = restarting.iter().find(is_other) {
        return Err(format!("{} to restart its peers", other.report.name));
    }
    word_of_three_copies(present, now_ms).map(|_| next)
}

/// The latest report, if that is fresh and says that no slot is short. Otherwise, what to wait for.
pub(crate) fn word_of_three_copies<'h>(
    present: &[&'h Host],
    now_ms: u64,
) -> Result<&'h Report, String> {
    let latest = present.iter().max_by_key(|it| it.seen_ms).filter(|it| it.is_fresh(now_ms));
    let report = &latest.ok_or("word of the fabric's health")?.report;
    match &report.shortage {
        Some(why) => Err(format!("every slot to have three copies: {why}")),
        None => Ok(report),
    }
}
