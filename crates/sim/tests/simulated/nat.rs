//! Sites that can only dial out take part like any other, with no setting.

use crate::support::passing_runs;
use selvedge_role::Registry;
use selvedge_scenario::Report;
use selvedge_sim::{Filter, Options, Run, Scenario, Simulator};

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

/// The second joiner is open to dials, and its request may be lost with the only peer that it can dial.
#[test]
fn a_joiner_that_has_a_view_is_not_stranded_when_the_last_open_peer_goes() {
    for at in (1000..2600).step_by(30) {
        let text = format!(
            "name = 'nat'
            duration = '10s'
            fabric = {{ peers = 5, sites = 2, largest_site = 4, roles = 1, slots = 1, wan_rtt = '40ms' }}
            network = {{ site = [{{ sites = [0], nat = true }}] }}
            load = {{ rate = 1, preload_chunks = 0, mix = {{ role_write = 1 }} }}
            fault = [
                {{ at = '0s', kind = 'join', who = 'peers:1' }},
                {{ at = '1s', kind = 'join', who = 'peers:1' }},
                {{ at = '{at}ms', kind = 'power_loss', who = 'peer:4' }},
            ]"
        );
        let (filter, mut log) =
            (Filter { peers: vec!["peer-6".into()], ..Filter::default() }, vec![]);
        let options = Options { log: Some((filter, &mut log)), ..Options::default() };
        let scenario = Scenario::parse(&text).unwrap();
        Simulator::new(Registry::stock()).run_with(&scenario, 1, options).unwrap();
        let views = String::from_utf8(log).unwrap().matches("adopted view").count();
        assert!(views != 1, "the joiner got no further than its first view, at {at} ms");
    }
}
