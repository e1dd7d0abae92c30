//! Whose turn it is to restart its peers.
//!
//! A turn begins only while every slot has three copies, and has no two holders of one slot. So
//! nothing rests on a host's silence: one that is still restarting leaves slots short.

use crate::judge::judge;
use crate::{Change, Host, Phase, Plan, Report, Trouble, Turn};
use alloc::{format, string::String, vec::Vec};

/// A host that is not ready so long after its turn began halts the trial.
const LONGEST_TURN_MS: u64 = 15 * 60_000;

impl Plan {
    /// Judges the trial, and ends or begins a turn.
    pub(crate) fn advance(&mut self, hosts: &[Host], now_ms: u64) {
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
        let is_busy = |it: &&&Host| {
            self.is_turn_of(&it.report.name) && (lacks(it) || !it.report.is_ready && !is_out(it))
        };
        let busy = present.iter().find(is_busy).map(|it| &it.report.name);
        let is_overdue = |it: &Turn| now_ms.saturating_sub(it.since_ms) > LONGEST_TURN_MS;
        let late = busy.filter(|_| self.turn.as_ref().is_some_and(is_overdue));
        self.waits_for = None;
        if let Some(trial) = self.trial.as_mut().filter(|it| it.phase == Phase::Rolling) {
            let late = late.map(|it| format!("{it} is not ready, long after its turn began"));
            if let Some(why) = judge(trial, attempt, hosts).or(late) {
                trial.phase = Phase::Halted(why);
            }
        }
        if self.open_trial().is_some_and(|it| it.phase != Phase::Rolling) {
            return self.turn = None;
        } else if self.open_trial().is_some() && present.iter().any(|it| it.awaits_switch(attempt))
        {
            self.turn = None;
            return self.waits_for = self.try_switch(&present, now_ms).err();
        } else if busy.is_some() && late.is_none() {
            return;
        }
        self.turn = None;
        let behind = Vec::from_iter(present.iter().copied().filter(lacks));
        match self.choose(&present, &behind, now_ms) {
            Ok(next) if next.is_empty() => {}
            Ok(next) => self.begin_turn(&next, now_ms),
            Err(why) => self.waits_for = Some(why),
        }
    }

    /// The hosts whose turn it is, if any is `behind`.
    fn choose<'h>(
        &mut self,
        present: &[&Host],
        behind: &[&'h Host],
        now_ms: u64,
    ) -> Result<Vec<&'h Host>, String> {
        let (target, attempt) = (self.target_serial(), self.attempt);
        let mut site = behind.first().map(|it| it.report.site.clone());
        match self.trial.as_mut() {
            Some(trial) if trial.phase == Phase::Rolling => {
                let is_canary = |it: &&&Host| it.report.site == trial.canary;
                let serves = |it: &&Host| it.report.runs == target && it.report.is_ready;
                let has_soaked = |since: u64| now_ms.abs_diff(since) >= trial.soak_ms;
                if behind.iter().any(|it| is_canary(&it)) {
                    (site, trial.soaks_since_ms) = (Some(trial.canary.clone()), None);
                } else if !trial.soaks_since_ms.is_some_and(has_soaked) {
                    // Time counts only while it serves.
                    let is_up = present.iter().filter(is_canary).any(serves);
                    trial.soaks_since_ms = is_up.then(|| trial.soaks_since_ms.unwrap_or(now_ms));
                    let what = if is_up { "to run it for a while" } else { "to come back" };
                    return Err(format!("the canary {} {what}", trial.canary));
                }
            }
            Some(trial) if trial.phase == Phase::Undoing => {
                // A host that has yet to hear of the order may be about to take the trial, and a process
                // that is stopping can still run away.
                let is_back = |it: &Report| {
                    it.runs <= target && !it.is_mixed && !it.is_replacing && it.attempt == attempt
                };
                trial.resumer = None;
                if present.iter().all(|it| is_back(&it.report)) {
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
        let is_prepared = |it: &Host| it.report.attempt == attempt && it.report.is_prepared;
        // Peers of a bad build may be why slots are short, so they go back without that wait.
        let undone = self.trial.as_ref().filter(|_| self.open_trial().is_none());
        let is_broken = |it: &&&Host| {
            undone
                .is_some_and(|trial| it.report.runs == trial.release.serial() || it.report.is_mixed)
                && is_prepared(it)
                && !it.report.is_ready
        };
        let broken = behind.iter().find(is_broken);
        let Some(site) = broken.map(|it| it.report.site.clone()).or(site) else {
            return Ok(Vec::new());
        };
        let mut next = Vec::from_iter(behind.iter().copied().filter(|it| it.report.site == site));
        if let Some(slow) = next.iter().find(|it| !is_prepared(it)) {
            return Err(format!("{} to fetch the program", slow.report.name));
        }
        if broken.is_none() {
            word_of_three_copies(present, now_ms)?;
        }
        if next.iter().any(|it| it.report.is_crowded) {
            next = Vec::from([*broken.unwrap_or(&next[0])]);
        }
        Ok(next)
    }

    fn begin_turn(&mut self, next: &[&Host], since_ms: u64) {
        if let Some(trial) = self.trial.as_mut().filter(|it| it.phase == Phase::Rolling) {
            let mut shared =
                next.iter().filter(|it| it.report.site != trial.canary || it.report.is_crowded);
            let migrates = shared.find_map(|it| match &it.report.change {
                Some(Change::Migrates(what)) => Some(what.clone()),
                _ => None,
            });
            trial.has_migrated = trial.has_migrated.take().or(migrates);
        }
        let hosts = next.iter().map(|it| it.report.name.clone()).collect();
        self.turn = Some(Turn { hosts, since_ms, ..Turn::default() });
    }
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
