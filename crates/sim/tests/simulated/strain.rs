//! Pauses, floods and the loss of a site, in large fabrics whose hosts or lines have little to spare.

use crate::support::each_seed;
use selvedge_role::Registry;
use selvedge_scenario::Report;
use selvedge_sim::{Options, Scenario, Simulator};

/// Runs a scenario that must keep every promise, and its own limits.
pub fn run(text: &str, seed: u64) -> Report {
    let report = report(text, seed);
    assert!(report.ok, "{report}");
    report
}

pub fn report(text: &str, seed: u64) -> Report {
    let (scenario, options) =
        (Scenario::parse(text).unwrap(), Options { threads: 1, ..Options::default() });
    Simulator::new(Registry::stock()).run_with(&scenario, seed, options).unwrap().report
}

#[test]
fn a_slow_host_catches_up_after_a_sites_restart() {
    let text = include_str!("../../../../scenarios/site-restart-feeds-itself.toml");
    assert_eq!(run(text, 1).running_marked_down, 0);
}

#[test]
fn roles_have_owners_within_5_s_when_homes_lose_their_hub() {
    let text = include_str!("../../../../scenarios/homes-lose-their-hub.toml");
    assert_eq!(run(text, 1).running_marked_down, 0);
}

#[test]
fn reads_on_full_lines_end_within_their_time() {
    run(include_str!("../../../../scenarios/full-lines-keep-requests-waiting.toml"), 1);
}

#[test]
fn pauses_of_busy_peers_fail_no_request() {
    let text = include_str!("../../../../scenarios/pause-busy.toml");
    each_seed(5107..5117, |seed| drop(run(text, seed)));
}

#[test]
fn hosts_that_stand_still_for_most_of_each_second_refuse_nothing() {
    run(include_str!("../../../../scenarios/standstills.toml"), 1);
}

#[test]
fn pauses_on_one_core_hosts_fail_no_request_and_mark_nobody_down() {
    run(include_str!("../../../../scenarios/one-core-pauses.toml"), 1);
}

#[test]
fn on_one_core_hosts_nothing_fails_that_is_asked_after_a_cut_has_healed() {
    let report = run(include_str!("../../../../scenarios/one-core-cut.toml"), 1);
    let after = &report.goodput.phases[1].all;
    assert_eq!(after.served, after.sent, "{report}");
}
