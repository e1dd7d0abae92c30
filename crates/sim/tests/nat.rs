//! Sites that can only dial out take part like any other, with no setting.

mod support;

use selvedge_scenario::Report;
use selvedge_sim::Run;
use support::passing_runs;

/// The longest round trip is 60 ms. No request may fail.
fn run(fabric: &str, hidden: &str, rest: &str, rate: u32) -> Vec<Report> {
    let scenario = format!(
        "name = 'nat'
        fabric = {{ {fabric}, roles = 100, slots = 1024, wan_rtt = ['10ms', '60ms'] }}
        network = {{ nat_timeout = '15s', site = [{{ sites = {hidden}, nat = true }}] }}
        {rest}
        [load]
        rate = {rate}
        preload_chunks = 50
        mix = {{ chunk_get = 1, chunk_put = 1, role_read = 1, role_write = 1 }}
        chunk_sizes = {{ 4KiB = 1 }}"
    );
    let check = |Run { report, .. }| {
        let kinds = || report.requests.values();
        let (sent, failed) = kinds().fold((0, 0), |sum, it| (sum.0 + it.sent, sum.1 + it.failed));
        assert!(sent > 200 && failed == 0, "{report}");
        report
    };
    passing_runs(&scenario).into_iter().map(check).collect()
}

/// No request waits for a dial that can't succeed, which takes seconds.
fn is_unnoticed(reports: Vec<Report>) {
    for report in reports {
        assert_eq!((report.views, report.generation_changes), (0, 0), "{report}");
        assert!(report.calm_p99_ms.unwrap() < 600.0, "{report}");
    }
}

#[test]
fn most_sites_are_behind_nat() {
    is_unnoticed(run("peers = 40, sites = 5", "[0, 2, 3]", "duration = '15s'", 200));
}

#[test]
fn two_homes_reach_each_other_through_the_one_peer_that_can_be_dialled() {
    is_unnoticed(run("peers = 3, sites = 3", "[0, 1]", "duration = '15s'", 50));
}

#[test]
fn links_that_are_seldom_used_cost_no_wait() {
    let hidden = "[0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22]";
    is_unnoticed(run("peers = 28, sites = 28", hidden, "duration = '120s'", 3));
}

#[test]
fn relays_that_pause_are_passed_over_and_nobody_is_marked_down() {
    let pauses = "duration = '25s'
        fault = [{ at = '5s', kind = 'pause', who = 'peers:20%', lasts = '2s', every = '5s', until = '20s' }]";
    for report in run("peers = 50, sites = 5", "[0, 2]", pauses, 200) {
        assert_eq!((report.views, report.generation_changes), (0, 0), "{report}");
    }
}

#[test]
fn a_peer_behind_nat_restarts_and_a_site_of_relays_is_lost() {
    let faults = "duration = '40s'
        fault = [
            { at = '3s', kind = 'kill', who = 'site:0', lasts = '3s' },
            { at = '20s', kind = 'power_loss', who = 'site:1', lasts = '10s' },
        ]";
    for report in run("peers = 50, sites = 5", "[0, 2]", faults, 200) {
        assert!(report.longest_role_gap_ms < 3000.0, "{report}");
    }
}
