//! What the tests of whole fabrics share.
//!
//! Promises hold on every seed. A measure that varies with the seed is judged by its median or mean
//! over several, and a breach on some of them is a known issue.

use rayon::prelude::*;
use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs a scenario with seeds 1 to 3, each of which must pass every check.
pub fn passing_runs(scenario: &str) -> Vec<Run> {
    passing_runs_of(&Scenario::parse(scenario).unwrap(), 1..=3)
}

/// The same with any seeds, on all cores.
pub fn passing_runs_of(scenario: &Scenario, seeds: RangeInclusive<u64>) -> Vec<Run> {
    let run = |seed| Simulator::new(Registry::stock()).run(scenario, seed).unwrap();
    let runs: Vec<_> = seeds.into_par_iter().map(run).collect();
    for Run { report, .. } in &runs {
        assert!(report.ok, "seed {}: {report}", report.seed);
    }
    runs
}

/// Fails unless a measure is at most `limit` in over half of the runs.
pub fn assert_median(runs: &[Run], name: &str, limit: f64, measure: impl Fn(&Run) -> f64) {
    let figures = Vec::from_iter(runs.iter().map(measure));
    let within = figures.iter().filter(|&&it| it <= limit).count();
    assert!(2 * within > runs.len(), "the median {name} is over {limit}: {figures:?}");
}

/// A measure's mean over the runs.
pub fn mean(runs: &[Run], measure: impl Fn(&Run) -> f64) -> f64 {
    runs.iter().map(measure).sum::<f64>() / runs.len() as f64
}

/// Checks the seeds on all cores, and fails as a loop over them would: at the first that fails.
pub fn each_seed(seeds: impl Iterator<Item = u64>, check: impl Fn(u64) + Sync) {
    let fails = |&seed: &u64| catch_unwind(AssertUnwindSafe(|| check(seed))).is_err();
    let seeds = Vec::from_iter(seeds).into_par_iter().by_exponential_blocks();
    if let Some(seed) = seeds.find_first(fails) {
        // Again on the test's thread, whose message is the one that is shown and matched.
        check(seed);
        panic!("seed {seed} failed, and then passed");
    }
}
