//! Machines that sleep, and wake with proofs of majority contact that look young.

use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator};

const DENY: &str =
    include_str!("../../../../scenarios/regressions/sleepers-deny-a-newer-chunk.toml");
const WRITE: &str = include_str!("../../../../scenarios/regressions/sleepers-take-writes.toml");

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

/// No view brings the frozen watcher back, since none can be decided while it stands still.
#[test]
fn health_names_a_missing_third_copy_just_after_half_of_the_peers_were_frozen() {
    let scenario = r#"
        name = "frozen-half"
        duration = "3s"
        fabric = { peers = 4, sites = 2, roles = 1, slots = 16 }
        load.rate = 1
        load.mix = { chunk_get = 0, chunk_put = 1, role_read = 0, role_write = 0 }
        load.chunk_sizes = { "32B" = 1 }
        fault = [
            { at = "1029ms", kind = "partition", who = "site:1", lasts = "8s" },
            { at = "2755ms", kind = "freeze", who = "holders:2", lasts = "40924ms" },
        ]
        sim.operator = true
    "#;
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(scenario).unwrap(), 31003187);
    let report = run.unwrap().report;
    assert!(report.ok, "{report}");
}
