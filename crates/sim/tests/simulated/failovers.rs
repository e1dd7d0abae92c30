//! A dead machine costs its roles about a second, and a crash puts no disk in doubt.

use crate::support::passing_runs;
use selvedge_scenario::Report;

const SITES_OF_FIVE: &str = "peers = 30, sites = 6";

fn run(fabric: &str, faults: &str) -> Vec<Report> {
    let scenario = format!(
        "name = 'failovers'
        duration = '60s'
        fabric = {{ {fabric}, roles = 100, slots = 256, wan_rtt = ['10ms', '120ms'] }}
        fault = [{faults}]
        load = {{ rate = 50, mix = {{ chunk_put = 1, role_read = 1, role_write = 1 }} }}"
    );
    passing_runs(&scenario).into_iter().map(|run| run.report).collect()
}

#[test]
fn a_dead_machine_loses_its_roles_before_a_pause_would_have_ended() {
    for fabric in [SITES_OF_FIVE, "peers = 3, sites = 3", "peers = 5, sites = 1"] {
        let fault = "{ at = '5s', kind = 'power_loss', who = 'owner:hottest', lasts = '10s', every = '25s' }";
        for report in run(fabric, fault) {
            assert!(report.generation_changes > 0, "{report}");
            assert!(report.longest_role_gap_ms < 2000.0, "{report}");
        }
    }
}

/// With a seal that is asked for, and a first record that waits for the proof, it is over 1,080 ms.
#[test]
fn the_heirs_of_a_lost_site_overlap_their_seals_proofs_and_first_records() {
    let scenario = "name = 'failovers'
        duration = '12s'
        fabric = { peers = 40, sites = 5, roles = 100, slots = 256, wan_rtt = ['120ms', '120ms'] }
        fault = [{ at = '8s', kind = 'power_loss', who = 'site:0', lasts = '3s' }]
        load = { rate = 50, mix = { role_read = 1, role_write = 1 } }";
    for report in passing_runs(scenario).into_iter().map(|run| run.report) {
        assert!(report.generation_changes > 0 && report.longest_role_gap_ms < 1040.0, "{report}");
    }
}

#[test]
fn pauses_and_lost_packets_bring_no_conviction() {
    let faults = "{ at = '1s', kind = 'lossy', who = 'peers:100%', amount = '1%', lasts = '59s' },
        { at = '5s', kind = 'pause', who = 'peers:20%', lasts = '2s', every = '5s' }";
    for report in run(SITES_OF_FIVE, faults) {
        assert_eq!((report.views, report.generation_changes), (0, 0), "{report}");
    }
}

#[test]
fn a_machine_that_keeps_dropping_out_fails_over_once() {
    let fault = "{ at = '5s', kind = 'partition', who = 'peer:7', lasts = '2s', every = '15s' }";
    for report in run(SITES_OF_FIVE, fault) {
        // It is marked down, comes up and settles.
        assert_eq!(report.views, 3, "{report}");
    }
}

#[test]
fn when_every_process_crashes_and_all_but_one_return_no_role_waits() {
    for peers in [3, 5, 9] {
        let crash = |peer| {
            let lasts = if peer == 1 { "50s" } else { "1s" };
            format!("{{ at = '5s', kind = 'kill', who = 'peer:{peer}', lasts = '{lasts}' }},")
        };
        let fabric = format!("peers = {peers}, sites = 3");
        for report in run(&fabric, &String::from_iter((0..peers).map(crash))) {
            assert!(report.longest_role_gap_ms < 10_000.0, "{report}");
        }
    }
}

#[test]
fn after_a_loss_of_power_they_wait_and_the_report_says_why() {
    let fault = |peer, lasts| {
        format!("{{ at = '5s', kind = 'power_loss', who = 'peer:{peer}', lasts = '{lasts}' }},")
    };
    let faults = [fault(0, "1s"), fault(1, "25s"), fault(2, "1s")].concat();
    for report in run("peers = 3, sites = 3", &faults) {
        assert!(report.longest_forced_wait_ms > 23_000.0, "{report}");
        assert!(report.longest_unforced_gap_ms < 10_000.0, "{report}");
    }
}

#[test]
fn a_partial_cut_convicts_nobody_although_another_peer_is_overloaded() {
    let scenario = "name = 'hot'
        duration = '16s'
        fabric = { peers = 40, sites = 4, roles = 40, wan_rtt = ['10ms', '60ms'] }
        load = { rate = 1500, role_skew = 4.0, mix = { role_write = 1 } }
        fault = [{ at = '5s', kind = 'partition', who = 'peer:5', from = 'site:2', lasts = '10s' }]
        sim = { cpu_cost_percent = 10000 }";
    for run in passing_runs(scenario) {
        assert_eq!((run.report.views, run.report.generation_changes), (0, 0), "{}", run.report);
    }
}
