//! Pauses, floods and the loss of a site, in large fabrics whose hosts or lines have little to spare.

use selvedge_role::Registry;
use selvedge_scenario::{Kind, Promise, Report, Violation};
use selvedge_sim::{Options, Scenario, Simulator};

/// Runs a scenario that may have no violations but the `known` ones.
pub fn run(text: &str, seed: u64, known: impl Fn(&Violation) -> bool) -> Report {
    let (scenario, options) =
        (Scenario::parse(text).unwrap(), Options { threads: 1, ..Options::default() });
    let report =
        Simulator::new(Registry::stock()).run_with(&scenario, seed, options).unwrap().report;
    println!("{report}");
    let mut spelled =
        report.violations.iter().filter(|it| !it.detail.ends_with("more of the same"));
    assert!(spelled.all(known), "another promise is broken");
    report
}

/// Picks the miss of the scenario's limit on this figure.
fn misses(key: &str) -> impl Fn(&Violation) -> bool {
    move |it| it.promise == Promise::Expectation && it.detail.starts_with(&format!("{key} is "))
}

#[test]
fn a_slow_host_catches_up_after_a_sites_restart() {
    let text = include_str!("../../../../scenarios/site-restart-feeds-itself.toml");
    assert_eq!(run(text, 1, |_| false).running_marked_down, 0);
}

#[test]
fn roles_have_owners_within_5_s_when_homes_lose_their_hub() {
    let text = include_str!("../../../../scenarios/homes-lose-their-hub.toml");
    assert_eq!(run(text, 1, |_| false).running_marked_down, 0);
}

#[test]
#[should_panic(expected = "reads outlast their deadline")]
fn known_issue_reads_on_full_lines_wait_far_past_their_10_s() {
    let text = include_str!("../../../../scenarios/full-lines-keep-requests-waiting.toml");
    let p99 = run(text, 1, misses("chunk_get_p99_ms")).requests[&Kind::ChunkGet].p99_ms;
    assert!(p99 <= 30_000.0, "it has got worse: {p99} ms");
    assert!(p99 <= 12_000.0, "reads outlast their deadline: {p99} ms");
}

#[test]
#[should_panic(expected = "pauses fail requests")]
fn known_issue_pauses_of_busy_peers_have_chunks_refused() {
    // About half of all seeds fail, and any change to the core shifts which.
    for seed in 5107..5117 {
        let report =
            run(include_str!("../../../../scenarios/pause-busy.toml"), seed, misses("failed"));
        let failed = report.failed();
        assert!(failed <= 4000, "over 1% failed on seed {seed}");
        assert!(report.failure_causes.keys().all(|cause| cause.contains("holders is full")));
        assert!(failed == 0, "pauses fail requests: {failed} on seed {seed}");
    }
}
