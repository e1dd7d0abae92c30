//! Callers offer more than the fabric serves.

use crate::strain;
use crate::support::{assert_median, each_seed, mean, passing_runs, passing_runs_of};
use rayon::prelude::*;
use selvedge_scenario::{Promise, Report, Scenario, Violation};
use std::ops::Range;
use std::sync::LazyLock;

#[test]
fn a_burst_of_role_requests_leaves_a_thin_line_free_when_it_ends() {
    for run in passing_runs(
        "name = 'x'
        duration = '10s'
        fabric = { peers = 24, sites = 3, roles = 100, slots = 256, wan_rtt = '60ms' }
        load = { rate = 200, preload_chunks = 0, mix = { role_read = 1, role_write = 1 } }
        phase = [{ at = '2s', rate = 6000 }, { at = '4s', rate = 200 }, { at = '7s', rate = 200 }]
        network = { line = '8Mbit/s', queue = '50ms', loss = '0.1%' }",
    ) {
        let [_, burst, _, after] = &run.report.goodput.phases[..] else { panic!() };
        assert_eq!(burst.all.served + burst.all.refused, burst.all.sent, "{burst:?}");
        assert_eq!(after.all.timely, after.all.sent, "{after:?}");
    }
}

/// These hosts serve about 3,800 requests a second.
fn slow_hosts(more: &str) -> String {
    format!(
        "name = 'x'
        duration = '16s'
        fabric = {{ peers = 20, sites = 5, roles = 100, slots = 256, wan_rtt = ['10ms', '120ms'] }}
        load = {{ rate = 700, preload_chunks = 200 }}
        sim = {{ cpu_cost_percent = 3000, host = {{ peers = 4, packet_us = 300 }} }}
        {more}"
    )
}

#[test]
fn at_four_times_capacity_every_kind_is_served_in_time_and_the_rest_is_refused_at_once() {
    let phases = "phase = [{ at = '2s', rate = 15000 }, { at = '6s', rate = 15000 }, \
        { at = '12s', rate = 700 }, { at = '13s', rate = 700 }]";
    for run in passing_runs(&slow_hosts(phases)) {
        let [_, _, during, _, after] = &run.report.goodput.phases[..] else { panic!() };
        let all = &during.all;
        println!("{all:?}");
        assert!(all.timely > 6 * 3400 && all.served_p99_ms < Some(1000.0), "{all:?}");
        assert!(all.refused > 0 && all.refused_p99_ms < Some(200.0), "{all:?}");
        for kind in during.kinds.values() {
            assert!(10 * kind.timely * all.sent > 8 * all.timely * kind.sent, "{during:?}");
        }
        assert_eq!(after.all.timely, after.all.sent, "{after:?}");
    }
}

#[test]
fn below_capacity_neither_a_pause_nor_a_sites_loss_has_the_window_refuse() {
    for (kind, who) in [("pause", "site:1"), ("pause", "peers:100%"), ("power_loss", "site:1")] {
        let fault =
            format!("fault = [{{ at = '4s', kind = '{kind}', who = '{who}', lasts = '2s' }}]");
        for run in passing_runs(&slow_hosts(&fault)) {
            assert_eq!(run.marks.get("router-window-refuses"), None, "{kind} of {who}");
        }
    }
}

#[test]
fn hosts_with_a_quarter_to_spare_refuse_nothing_through_stalls_and_a_sites_loss() {
    let stalls = "{ at = '2s', kind = 'pause', who = 'peers:30%', lasts = '400ms', every = '1s' }";
    let freeze = "{ at = '2s', kind = 'pause', who = 'peers:100%', lasts = '700ms', every = '4s' }";
    let loss = "{ at = '2s', kind = 'power_loss', who = 'site:0', lasts = '3s' }";
    for fault in [freeze.into(), format!("{stalls}, {loss}")] {
        let runs = passing_runs(&format!(
            "name = 'x'
            duration = '9s'
            fabric = {{ peers = 48, sites = 6, roles = 150, slots = 512, wan_rtt = ['10ms', '120ms'] }}
            network = {{ profile = 'ordinary', keep_links = '2s' }}
            fault = [{fault}]
            [load]
            rate = 2480
            preload_chunks = 500
            mix = {{ chunk_get = 70, chunk_put = 3, role_read = 20, role_write = 7 }}
            chunk_sizes = {{ 4KiB = 40, 16KiB = 25, 64KiB = 25, 256KiB = 10 }}
            role_skew = 0.9
            [sim]
            stand_ins = true
            cpu_cost_percent = 1500
            host = {{ peers = 4, packet_us = 275, megabyte_us = 17000, handshake_us = 4000 }}"
        ));
        let busy = mean(&runs, |run| run.busy_percent_by_second[1] as f64);
        assert!((68.0..=82.0).contains(&busy), "the load keeps these hosts {busy}% busy");
        for run in runs {
            assert!(run.report.failure_causes.is_empty(), "{fault}: {}", run.report);
        }
    }
}

#[test]
fn chunks_wait_under_3_s_when_the_sites_lines_are_offered_twice_what_they_carry() {
    let scenario = Scenario::parse(
        "name = 'x'
        duration = '24s'
        fabric = { peers = 10, sites = 5, roles = 10, slots = 256, wan_rtt = ['20ms', '100ms'] }
        network = { profile = 'thin', line = '20Mbit/s' }
        phase = [{ at = '3s', rate = 1200 }, { at = '13s', rate = 1200 }, \
            { at = '19s', rate = 200 }, { at = '21s', rate = 200 }]
        sim = { cache_kib = 512 }
        [load]
        rate = 200
        preload_chunks = 300
        mix = { chunk_get = 9, role_write = 1 }
        chunk_sizes = { 64KiB = 1 }",
    );
    let runs = passing_runs_of(&scenario.unwrap(), 1..=9);
    for run in &runs {
        let [_, _, during, _, after] = &run.report.goodput.phases[..] else { panic!() };
        assert!(during.all.refused > 0, "{during:?}");
        assert_eq!(run.marks.get("router-window-refuses"), None, "calls go before chunks");
        assert_eq!(after.all.served, after.all.sent, "the lines' queues stand");
    }
    assert_median(&runs, "p99", 2400.0, |it| {
        it.report.goodput.phases[2].all.served_p99_ms.unwrap()
    });
}

#[test]
fn very_thin_lines_are_free_again_after_a_flood_of_small_chunks() {
    let text = "name = 'x'
        duration = '14s'
        fabric = { peers = 30, sites = 6, roles = 24, slots = 256, wan_rtt = ['20ms', '100ms'] }
        network = { profile = 'thin', line = '8Mbit/s' }
        phase = [{ at = '4s', rate = 4000 }, { at = '9s', rate = 100 }, { at = '12s', rate = 100 }]
        sim = { cache_kib = 64 }
        [load]
        rate = 100
        preload_chunks = 1000
        mix = { chunk_get = 90, role_read = 7, role_write = 3 }
        chunk_sizes = { 8KiB = 1 }";
    each_seed([1, 13, 14].into_iter(), |seed| {
        let after = &strain::run(text, seed).goodput.phases[3].all;
        assert!(after.timely == after.sent, "the lines stayed full: {after:?}");
    });
}

const THOUSAND: &str = "name = 'thousand'
        duration = '40s'
        fabric = { peers = 1000, sites = 30, largest_site = 200, roles = 3000, slots = 8192, wan_rtt = ['10ms', '120ms'] }
        load = { rate = 1500, preload_chunks = 1000, role_skew = 0.5, chunk_skew = 0.5, \
            mix = { chunk_get = 70, chunk_put = 3, role_read = 20, role_write = 7 }, chunk_sizes = { 1KiB = 1, 4KiB = 1 } }
        phase = [{ at = '2s', rate = 12000 }, { at = '6s', rate = 12000 }, { at = '8s', rate = 12000 }, \
            { at = '25s', rate = 1500 }, { at = '28s', rate = 1500 }]
        fault = [{ at = '8s', kind = 'power_loss', who = 'site:0', lasts = '10s' }]
        sim = { stand_ins = true, cpu_cost_percent = 300, host = { peers = 16, slowness_percent = [700, 1000], \
            packet_us = 55, megabyte_us = 3400, handshake_us = 800, view_us = 1000 } }";

/// Each takes minutes, and may only be late.
fn thousands(seeds: Range<u64>) -> Vec<Report> {
    let reports: Vec<_> = seeds.into_par_iter().map(|it| strain::report(THOUSAND, it)).collect();
    let is_late = |it: &Violation| matches!(it.promise, Promise::Liveness | Promise::Convergence);
    for report in &reports {
        assert!(report.violations.iter().all(is_late), "{report}");
    }
    reports
}

static THOUSANDS: LazyLock<Vec<Report>> = LazyLock::new(|| thousands(21..32));

#[test]
fn a_thousand_overloaded_peers_get_over_the_loss_and_return_of_a_fifth() {
    let figures = THOUSANDS.iter().map(|it| (it.violations.len(), it.running_marked_down));
    let flawless = figures.clone().filter(|&it| it == (0, 0)).count();
    let is_mostly_up = 2 * figures.clone().filter(|it| it.1 == 0).count() > THOUSANDS.len();
    assert!(flawless >= 3 && is_mostly_up, "late, and marked down: {:?}", Vec::from_iter(figures));
}

/// A third to two thirds of all seeds are late in some way.
#[test]
#[should_panic(expected = "a returned peer stays behind")]
fn known_issue_one_of_a_thousand_overloaded_peers_can_stay_behind_after_its_sites_return() {
    let check = |report: &Report| {
        let is_behind =
            report.violations.iter().any(|it| it.detail.contains("the faults have ended"));
        assert!(!is_behind, "a returned peer stays behind: {report}");
    };
    THOUSANDS.iter().for_each(check);
    thousands(11..21).iter().for_each(check);
}

#[test]
#[should_panic(expected = "roles waited for an owner")]
fn known_issue_roles_wait_over_5_s_when_a_site_is_lost_at_capacity() {
    let fault = "fault = [{ at = '4s', kind = 'power_loss', who = 'site:1', lasts = '12s' }]";
    let text = slow_hosts(fault).replace("rate = 700", "rate = 3800");
    let gaps = [1, 2, 3].map(|seed| strain::run(&text, seed).longest_role_gap_ms);
    assert!(gaps.iter().all(|&gap| gap < 5000.0), "roles waited for an owner: {gaps:?}");
}
