//! When a trial halts by itself.

use crate::{Change, Host, Runs, Trial, Trouble};
use alloc::{format, string::String, vec::Vec};
use selvedge_role::tally::UNKNOWN;

/// What must be true of one sort of ending before the new build is blamed.
struct Rule {
    of: fn(&Runs) -> u64,
    verb: &'static str,
    /// It has so many.
    least: u64,
    /// Its share is twice the old build's, and so much more.
    margin: f64,
    /// The old build has had so many runs.
    least_before: u64,
}

const RULES: [Rule; 2] = [
    Rule { of: |it| it.failed, verb: "failed", least: 3, margin: 0.01, least_before: 0 },
    // Callers cause these too, and one role's may all have moved to the canary.
    Rule { of: |it| it.refused, verb: "refused", least: 20, margin: 0.2, least_before: 20 },
];

/// Says why the trial must halt, if it must. Only reports about this `attempt` count.
pub(crate) fn judge(trial: &mut Trial, attempt: u64, hosts: &[Host]) -> Option<String> {
    let (serial, mut new, mut old) = (trial.release.serial(), Vec::new(), Vec::new());
    let is_switch = hosts.iter().any(|it| it.awaits_switch(attempt));
    for Host { report, before, .. } in hosts {
        before.iter().for_each(|it| it.add_to(&mut old));
        if report.attempt != attempt || report.is_catching_up {
            continue;
        }
        match (&report.trouble, &report.change) {
            (Some(Trouble::Failed(why)), _) => return Some(format!("on {}, {why}", report.name)),
            (Some(Trouble::Refuses(why)), _) if report.site == trial.canary || is_switch => {
                return Some(format!("on {}, {why}", report.name));
            }
            (_, Some(Change::Migrates(what) | Change::Drops(what) | Change::Switches(what)))
                if !trial.may_migrate && !trial.consented.contains(what) =>
            {
                trial.asks = Some(what.clone());
                return Some(format!(
                    "{what}; if that is meant, go on with `rollout resume --allow-migration`"
                ));
            }
            _ => {}
        }
        report.methods.iter().filter(|_| report.runs == serial).for_each(|it| it.add_to(&mut new));
    }
    new.iter().find_map(|runs| RULES.iter().find_map(|rule| rule.blames(runs, &new, &old)))
}

impl Rule {
    fn blames(&self, runs: &Runs, new: &[Runs], old: &[Runs]) -> Option<String> {
        let Runs { kind, method, .. } = runs;
        // All calls of an unknown method are refused, so they are a share of their kind's.
        let share = |rows: &[Runs]| {
            let kin = rows.iter().filter(|it| it.kind == *kind);
            let own = kin.clone().filter(|it| it.method == *method).map(self.of).sum::<u64>();
            (own, kin.filter(|it| it.method == *method || method == UNKNOWN).map(|it| it.all).sum())
        };
        let ((count, all), (count_before, all_before)): ((u64, u64), (u64, u64)) =
            (share(new), share(old));
        let rate = |count: u64, all: u64| count as f64 / all.max(1) as f64;
        let is_worse = count >= self.least
            && all_before >= self.least_before
            && rate(count, all) > 2.0 * rate(count_before, all_before) + self.margin;
        (is_worse || method == "on_migrate" && count > 0).then(|| {
            format!(
                "the new build {} {count} of {all} runs of the method {method} of {kind}, and the \
                 old one {count_before} of {all_before}",
                self.verb
            )
        })
    }
}
