//! What the tests of whole fabrics share.

use rayon::prelude::*;
use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs a scenario with seeds 1 to 3, each of which must pass every check.
pub fn passing_runs(scenario: &str) -> Vec<Run> {
    let scenario = Scenario::parse(scenario).unwrap();
    let run = |seed| {
        let run = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
        assert!(run.report.ok, "seed {seed}: {}", run.report);
        run
    };
    (1..=3).map(run).collect()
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
