//! Schedules that a sweep has drawn, and in which the fabric has cost more time than it may.

use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator};

fn assert_ok(text: &str, seed: u64) {
    let scenario = Scenario::parse(text).unwrap();
    let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
    assert!(report.ok, "{report}");
}

#[test]
fn a_peer_behind_a_partial_cut_is_not_taken_for_dead_as_others_join() {
    assert_ok(include_str!("drawn/taken-for-dead.toml"), 6503273);
}

#[test]
fn reads_are_served_beside_four_dead_peers_of_nine_under_a_drawn_tuning() {
    assert_ok(include_str!("drawn/bare-majority.toml"), 6602110);
}

#[test]
#[should_panic(expected = "the caller has too many unfinished requests")]
fn known_issue_repair_and_reads_crawl_over_lossy_tcp_under_a_drawn_tuning() {
    // Nineteen seeds in twenty show it.
    (6608849..6608854).for_each(|seed| assert_ok(include_str!("drawn/lossy-tcp.toml"), seed));
}

#[test]
fn a_saturated_machine_marks_its_dead_down_within_a_minute() {
    let text = include_str!("../../../../scenarios/regressions/upkeep-feeds-an-overload.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.faults.retain(|fault| fault.kind != selvedge_scenario::FaultKind::Remove);
    crate::support::each_seed(1..100, |seed| {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "{report}");
    });
}

#[test]
fn a_saturated_machine_recovers_while_its_operator_repeats_removals() {
    let text = include_str!("../../../../scenarios/regressions/upkeep-feeds-an-overload.toml");
    let text = format!("{text}repeats_removals = true");
    crate::support::each_seed(1..9, |seed| assert_ok(&text, seed));
}

/// Such a folder stays out, until the operator does what its `status` says.
#[test]
fn a_fabric_recovers_from_a_folder_that_has_lost_its_views_and_its_mark() {
    let text = include_str!("drawn/views-and-mark-are-lost.toml");
    crate::support::each_seed(1..25, |seed| assert_ok(text, seed));
}
