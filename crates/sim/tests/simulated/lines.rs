//! Thin lines that are offered more than they carry.

use crate::support::each_seed;
use rayon::prelude::*;
use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};
use std::ops::RangeInclusive;

fn run(text: &str) -> Run {
    run_seed(text, 1)
}

fn run_seed(text: &str, seed: u64) -> Run {
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(text).unwrap(), seed).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run
}

#[test]
fn many_writers_share_one_thin_line() {
    assert_eq!(run(include_str!("../../../../scenarios/thin-writers.toml")).report.views, 0);
}

#[test]
fn a_write_outlasts_a_full_trunk_that_drops_its_parts() {
    let text = include_str!("../../../../scenarios/thin-writers.toml");
    assert_eq!(run_seed(text, 12).report.views, 0);
}

#[test]
fn a_line_that_is_offered_twice_its_speed_stays_useful_and_refuses_the_rest_early() {
    let report = run(include_str!("../../../../scenarios/overload-line.toml")).report;
    // Three lines carry 114 chunks a second, and 25 requests a second are for roles.
    let chunks = report.strain.served_by_second[10..35].iter().sum::<u64>() / 25 - 25;
    assert!(chunks > 114 * 85 / 100 && report.views == 0, "{chunks}: {report}");
    assert!(report.strain.refused_p50_ms < Some(10.0), "{:?}", report.strain);
    assert!(report.strain.served_p99_ms < Some(6000.0), "{:?}", report.strain);
}

/// The share of its line that a wiped site's repair takes, on each of many seeds.
/// It varies twofold between them.
fn shares_of_repair(network: &str) -> Vec<f64> {
    shares_of_repair_by(3, network, 1..=32)
}

/// The same with so many `peers` in the three sites, on these `seeds`.
fn shares_of_repair_by(peers: u32, network: &str, seeds: RangeInclusive<u64>) -> Vec<f64> {
    let text = format!(
        "name = 'x'
        duration = '2s'
        fabric = {{ peers = {peers}, sites = 3, roles = 0, slots = 256, wan_rtt = '40ms' }}
        fault = [{{ at = '1s', kind = 'wipe', who = 'site:0', lasts = '100ms' }}]
        network = {{ line = '20Mbit/s', {network} }}
        sim = {{ stand_ins = true }}
        [load]
        rate = 1
        preload_chunks = 80
        mix = {{ chunk_get = 1 }}
        chunk_sizes = {{ 1MiB = 1 }}"
    );
    let share = |seed| {
        let Run { report, load_began_s, .. } = run_seed(&text, seed);
        f64::from(80 << 23) / 20e6 / (report.simulated_s.unwrap() - load_began_s)
    };
    seeds.into_par_iter().map(share).collect()
}

/// The run's own reading back shares the line, and takes about a quarter of that time.
#[test]
fn repair_yields_to_a_download_that_came_first_and_not_to_jitter() {
    let beside = shares_of_repair("site = [{ sites = [0], download = true }]");
    let jittery = shares_of_repair("jitter = '30ms'");
    let mean = |shares: &[f64]| shares.iter().sum::<f64>() / shares.len() as f64;
    assert!(mean(&beside) < 0.25 && mean(&jittery) > 0.35, "{beside:?} and {jittery:?}");
    // No single run crowds the download out, or crawls.
    assert!(beside.iter().all(|share| (0.05..0.25).contains(share)), "{beside:?}");
    assert!(jittery.iter().all(|&share| share > 0.2), "{jittery:?}");
}

/// With a least rate each, they would take a third of this line.
#[test]
fn eight_peers_behind_one_line_yield_to_a_download() {
    let shares = shares_of_repair_by(24, "site = [{ sites = [0], download = true }]", 1..=3);
    assert!(shares.iter().sum::<f64>() / 3.0 < 0.25, "repair crowded the download: {shares:?}");
}

#[test]
#[should_panic(expected = "one run crowded the download")]
fn known_issue_eight_peers_behind_one_line_take_over_a_quarter_of_it_on_some_seeds() {
    each_seed(1..=400, |seed| {
        let share =
            shares_of_repair_by(24, "site = [{ sites = [0], download = true }]", seed..=seed)[0];
        assert!(share < 0.25, "one run crowded the download: {share} on seed {seed}");
    });
}

/// The steady path is as long as the other is at its worst.
#[test]
fn writes_keep_their_speed_when_delay_wanders_by_several_round_trips() {
    let mean_seconds = |round_trip: &str, jitter: &str| {
        let text = format!(
            "name = 'x'
            duration = '1s'
            fabric = {{ peers = 3, sites = 3, roles = 0, slots = 256, wan_rtt = '{round_trip}' }}
            network = {{ line = '20Mbit/s', jitter = '{jitter}' }}
            sim = {{ stand_ins = true }}
            load = {{ rate = 1, preload_chunks = 30, mix = {{ chunk_get = 1 }}, chunk_sizes = {{ 1MiB = 1 }} }}"
        );
        let scenario = Scenario::parse(&text).unwrap();
        let run = |seed| Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
        // The preload may give up, which must not decide the test.
        let runs = (1..=8).map(run).filter(|run| run.report.ok);
        let times = Vec::from_iter(runs.map(|run| run.load_began_s));
        times.iter().sum::<f64>() / times.len() as f64
    };
    let (steady, jittery) = (mean_seconds("200ms", "0ms"), mean_seconds("40ms", "80ms"));
    assert!(jittery < 2.0 * steady, "jitter throttled the writes: {jittery} s, not {steady}");
}

#[test]
fn a_move_that_takes_ten_minutes_at_the_speed_of_its_line_has_not_stalled() {
    let Run { report, load_began_s, .. } = run("name = 'x'
        duration = '2s'
        fabric = { peers = 4, sites = 4, roles = 1, slots = 1, wan_rtt = '40ms' }
        load = { rate = 1, preload_chunks = 2000, mix = { chunk_get = 1 }, chunk_sizes = { 64KiB = 1 } }
        fault = [{ at = '1s', kind = 'leave', who = 'holders:1' }]
        network = { line = '1Gbit/s', site = [{ sites = [3], line = '2Mbit/s', client_line = '1Gbit/s' }] }
        sim = { stand_ins = true }");
    assert!(report.slots_moved == 1 && report.simulated_s.unwrap() > load_began_s + 500.0);
}

/// The holder that is to spread them says all the while that they are moving.
#[test]
fn no_sites_writes_wait_for_a_holder_on_a_thin_line() {
    let text = "name = 'x'
        duration = '1s'
        fabric = { peers = 4, sites = 4, roles = 1, slots = 1, wan_rtt = '40ms' }
        load = { rate = 1, preload_chunks = 2000, mix = { chunk_get = 1 }, chunk_sizes = { 64KiB = 1 } }
        network = { line = '1Gbit/s', site = [{ sites = [2], line = '2Mbit/s', client_line = '1Gbit/s' }] }
        sim = { stand_ins = true }";
    each_seed(1..=12, |seed| drop(run_seed(text, seed)));
}

/// A paused source answers late. One that was cut off may never get what it was asked.
#[test]
fn repair_returns_to_a_source_that_was_briefly_silent() {
    let mean_seconds = |pause: &str| {
        let text = format!(
            "name = 'x'
            duration = '8s'
            fabric = {{ peers = 3, sites = 3, roles = 0, slots = 256, wan_rtt = '40ms' }}
            fault = [{{ at = '1s', kind = 'wipe', who = 'site:0', lasts = '100ms' }}, {pause}]
            network = {{ line = '5Mbit/s', site = [{{ sites = [0], line = '1Gbit/s' }}] }}
            sim = {{ stand_ins = true }}
            load = {{ rate = 1, preload_chunks = 60, mix = {{ chunk_get = 1 }}, chunk_sizes = {{ 1MiB = 1 }} }}"
        );
        let runs = (1..=6).map(|seed| run_seed(&text, seed));
        runs.map(|run| run.report.simulated_s.unwrap() - run.load_began_s).sum::<f64>() / 6.0
    };
    let calm = mean_seconds("");
    let paused = mean_seconds("{ at = '2s', kind = 'pause', who = 'site:1', lasts = '4s' }");
    assert!(paused < calm + 25.0, "one source was left idle: {paused} s, not {calm}");
    let cut = "{ at = '2s', kind = 'partition', who = 'site:1', from = 'site:0', lasts = '14s' }";
    let cut = mean_seconds(cut);
    assert!(cut < calm + 35.0, "one source was left idle after a cut: {cut} s, not {calm}");
}

/// Three new clients each store their share of so many small chunks, 48 at a time. Gives how many
/// writes ran out of time, counting third copies, which no caller waits for. None may fail.
fn writes_given_up_on_1_mbit_s(chunks: u32, seed: u64) -> u64 {
    let text = format!(
        "name = 'x'
        duration = '1s'
        fabric = {{ peers = 3, sites = 3, roles = 1, slots = 4, wan_rtt = '40ms' }}
        network = {{ profile = 'thin', line = '1Mbit/s' }}
        load = {{ rate = 10, preload_chunks = {chunks}, mix = {{ role_read = 1 }}, chunk_sizes = {{ 8000B = 1 }} }}"
    );
    let simulator = selvedge_sim::Simulator::new(selvedge_role::Registry::stock());
    let run = simulator.run(&selvedge_sim::Scenario::parse(&text).unwrap(), seed).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run.marks.get("router-gave-up").copied().unwrap_or_default()
}

#[test]
fn a_new_clients_burst_of_small_writes_does_not_clog_its_line() {
    assert_eq!([1, 2, 3].map(|seed| writes_given_up_on_1_mbit_s(150, seed)), [0; 3]);
}

#[test]
fn no_small_write_fails_on_lines_of_1_mbit_s_that_stay_full() {
    for seed in 1..=16 {
        let given_up = writes_given_up_on_1_mbit_s(400, seed);
        assert!(given_up < 5, "{given_up} third copies were left to repair on seed {seed}");
    }
}
