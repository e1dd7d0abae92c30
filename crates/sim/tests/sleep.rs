//! Machines that sleep, and wake with proofs of majority contact that look young.

use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator};

const DENY: &str = include_str!("../../../scenarios/regressions/sleepers-deny-a-newer-chunk.toml");
const WRITE: &str = include_str!("../../../scenarios/regressions/sleepers-take-writes.toml");

fn assert_holds(text: &str) {
    let scenario = Scenario::parse(text).unwrap();
    for seed in 8..16 {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}

#[test]
fn schedule_7_holders_that_froze_past_the_grace_time_deny_no_newer_chunk() {
    assert_holds(DENY);
}

#[test]
fn a_suspended_minority_acknowledges_no_write_when_it_wakes() {
    assert_holds(WRITE);
}
