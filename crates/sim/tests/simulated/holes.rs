//! Peers that can't reach each other, but share a neighbour, carry on as if they could.

use crate::support::passing_runs;
use selvedge_scenario::Report;
use selvedge_sim::Run;

/// Cuts links for 20 s, which is four times as long as a verdict takes. No request may fail.
fn run(fabric: &str, cut: &str, refuses: bool) -> Vec<Report> {
    let scenario = format!(
        "name = 'holes'
        duration = '25s'
        fabric = {{ {fabric}, roles = 100, slots = 1024, wan_rtt = ['10ms', '120ms'] }}
        fault = [{{ at = '2s', kind = 'partition', lasts = '20s', {cut} }}]
        sim = {{ cuts_refuse = {refuses} }}
        [load]
        rate = 200
        preload_chunks = 50
        mix = {{ chunk_get = 1, chunk_put = 1, role_read = 1, role_write = 1 }}
        chunk_sizes = {{ 4KiB = 1 }}"
    );
    let check = |Run { report, .. }| {
        let kinds = || report.requests.values().chain(report.stranded.values());
        let (sent, failed) = kinds().fold((0, 0), |sum, it| (sum.0 + it.sent, sum.1 + it.failed));
        assert!(sent > 4000 && failed == 0, "{report}");
        report
    };
    passing_runs(&scenario).into_iter().map(check).collect()
}

fn is_unnoticed(fabric: &str, cut: &str) {
    for report in run(fabric, cut, false) {
        assert_eq!((report.views, report.generation_changes), (0, 0), "{report}");
    }
    // A firewall that refuses looks like a crash, so its first moments may bring verdicts. Each
    // role then fails over and is handed back at most twice.
    for report in run(fabric, cut, true) {
        assert!(report.most_generation_changes <= 4, "{report}");
        assert!(report.longest_role_gap_ms < 3000.0, "{report}");
    }
}

#[test]
fn two_of_three_peers_share_only_the_third() {
    is_unnoticed("peers = 3, sites = 3", "who = 'peer:0', from = 'peer:1'");
}

#[test]
fn an_owner_is_cut_from_its_fellow_holders() {
    is_unnoticed("peers = 24, sites = 4", "who = 'owner:hottest', from = 'holders:3'");
}

#[test]
fn two_sites_are_cut_from_each_other() {
    is_unnoticed("peers = 60, sites = 6", "who = 'site:0', from = 'site:1'");
}

#[test]
fn a_fifth_of_all_links_are_cut() {
    is_unnoticed("peers = 60, sites = 6", "who = 'peers:30%', from = 'peers:45%'");
}

#[test]
fn links_are_cut_one_way() {
    is_unnoticed("peers = 60, sites = 6", "who = 'peers:25%', from = 'peers:30%', one_way = true");
}
