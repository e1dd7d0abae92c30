//! What the tests of whole fabrics share.

use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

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
