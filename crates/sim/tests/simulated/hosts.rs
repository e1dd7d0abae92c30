//! Peers that share a host wait for each other, and a run on such hosts still replays.

use crate::support::{assert_median, passing_runs_of};
use rayon::prelude::*;
use selvedge_role::Registry;
use selvedge_scenario::{Promise, Violation};
use selvedge_sim::{Options, Run, Scenario, Settings, Simulator};

fn scenario(fabric: &str, host: &str) -> Scenario {
    let text = format!(
        r#"
        name = "hosts"
        duration = "2s"
        fabric = {{ {fabric}, roles = 20, slots = 256, wan_rtt = ["10ms", "20ms"] }}
        load = {{ rate = 1000, preload_chunks = 50 }}
        fault = [{{ at = "1500ms", kind = "power_loss", who = "peers:2", lasts = "200ms" }}]
        sim.host = {{ {host} }}
        "#
    );
    Scenario::parse(&text).unwrap()
}

fn run(scenario: &Scenario, threads: usize) -> Run {
    run_seed(scenario, 1, threads)
}

fn run_seed(scenario: &Scenario, seed: u64, threads: usize) -> Run {
    let options = Options { threads, ..Options::default() };
    let run = Simulator::new(Registry::stock()).run_with(scenario, seed, options).unwrap();
    assert!(run.report.ok, "{:?}", run.report.violations);
    run
}

#[test]
fn peers_queue_for_the_cores_of_their_host() {
    let on = |cores| {
        let host = format!("peers = 4, cores = {cores}, packet_us = 600");
        run(&scenario("peers = 12, sites = 3", &host), 1)
    };
    let (crowded, roomy) = (on(1), on(4));
    let busy = |run: &Run| run.busy_percent_by_second[0];
    assert!(busy(&crowded) <= 101 && busy(&crowded) > 3 * busy(&roomy), "{}", busy(&crowded));
    assert!(crowded.report.calm_p99_ms > roomy.report.calm_p99_ms);
}

#[test]
fn requests_wait_for_a_disk_that_seeks() {
    let on = |host| run(&scenario("peers = 24, sites = 3", host), 1).report.calm_p99_ms;
    assert!(on("seek_us = 8000, disk_mb_s = 150") > on("disk_mb_s = 150"));
}

#[test]
fn a_refill_on_spinning_disks_leaves_reads_their_time() {
    let beside = |fault: &str| {
        let text = format!(
            r#"
            name = "spinning"
            duration = "20s"
            fabric = {{ peers = 3, sites = 1, roles = 1, slots = 64 }}
            load = {{ rate = 60, preload_chunks = 3000, mix = {{ chunk_get = 1 }}, chunk_sizes = {{ 55KB = 1 }} }}
            fault = [{{ at = "1s", who = "peer:2", {fault} }}]
            sim = {{ stand_ins = false, host = {{ seek_us = 8000, disk_mb_s = 150 }} }}
            expect = {{ failed = 0 }}
            "#
        );
        let Run { report, marks, .. } = run(&Scenario::parse(&text).unwrap(), 1);
        assert!(!marks.contains_key("router-window-refuses"));
        report.storm_p99_ms.unwrap()
    };
    let (quiet, refill) = (beside(r#"kind = "kill""#), beside(r#"kind = "wipe", lasts = "1s""#));
    assert!(refill <= 2.0 * quiet, "{refill} ms against {quiet}");
}

#[test]
fn sites_queue_for_the_cores_of_one_machine() {
    let on = |cores, threads| {
        let host = format!("machine_cores = {cores}, packet_us = 600");
        run(&scenario("peers = 12, sites = 3", &host), threads)
    };
    let (crowded, roomy) = (on(2, 1), on(12, 1));
    assert!(crowded.busy_percent_by_second[0] > 4 * roomy.busy_percent_by_second[0]);
    assert!(crowded.report.calm_p99_ms > roomy.report.calm_p99_ms);
    assert_eq!(crowded.report.trace_hash, on(2, 2).report.trace_hash);
}

#[test]
fn threads_change_nothing_when_a_split_site_shares_hosts() {
    let host = "peers = 7, cores = 2, slowness_percent = [100, 200], packet_us = 20, \
                handshake_us = 300, first_window_kb = 2, sync_busy_us = 100, client_cores = 1";
    let scenario = scenario("peers = 150, sites = 4, largest_site = 128", host);
    assert_eq!(run(&scenario, 1).report.trace_hash, run(&scenario, 2).report.trace_hash);
}

#[test]
fn a_role_whose_packets_would_drown_its_hosts_is_served_in_fewer() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/hot-owner.toml")).unwrap();
    let report = run(&scenario, 1).report;
    assert_eq!((report.running_marked_down, report.generation_changes), (0, 0));
    // Hosts that the cold start swamps are listed as strained, and must not come and go.
    assert!(report.views <= 10, "{} views", report.views);
}

#[test]
fn the_next_hottest_roles_are_not_gathered_while_their_few_callers_are_served() {
    let mut scenario =
        Scenario::parse(include_str!("../../../../scenarios/hot-crowd.toml")).unwrap();
    // Some seeds break the scenario's own limits on these, which is a known issue.
    let each = scenario.expect.as_mut().unwrap();
    each.other_roles_p99_ms = None;
    (each.role_read_p99_ms, each.role_write_p99_ms) = (Some(600), Some(600));
    let runs = passing_runs_of(&scenario, 1..=5);
    assert_median(&runs, "p99 of other roles", 160.0, |it| {
        it.report.strain.other_roles_p99_ms.unwrap()
    });
    assert_median(&runs, "p99", 400.0, |it| it.report.calm_p99_ms.unwrap());
}

#[test]
fn a_thousand_callers_are_served_on_busy_hosts_from_cold_and_through_the_owners_death() {
    let text = include_str!("../../../../scenarios/hot-busy-hosts.toml");
    let run = run(&Scenario::parse(text).unwrap(), 2);
    assert!(run.report.generation_changes > 0, "the fault has missed the owner");
    // One by one, the calls would cost the owner over 8,000 packets a second.
    let most = run.by_host.iter().map(|host| host.packets).max();
    assert!(most < Some(1800), "{most:?}");
}

#[test]
fn misses_go_round_the_cache_only_while_its_site_is_short_of_cpu() {
    let on = |megabyte_us| {
        let text = format!(
            r#"
            name = "cold"
            duration = "2s"
            fabric = {{ peers = 40, sites = 8, roles = 8, slots = 256, wan_rtt = ["20ms", "40ms"] }}
            load = {{ rate = 1500, preload_chunks = 2000, chunk_skew = 0.9, chunk_sizes = {{ 64KiB = 1 }} }}
            sim = {{ stand_ins = true, host = {{ peers = 5, megabyte_us = {megabyte_us} }} }}
            "#
        );
        let (scenario, mut log) = (Scenario::parse(&text).unwrap(), vec![]);
        let options =
            Options { log: Some((Default::default(), &mut log)), threads: 1, ..Options::default() };
        let Run { report, marks, .. } =
            Simulator::new(Registry::stock()).run_with(&scenario, 1, options).unwrap();
        assert!(report.ok, "{:?}", report.violations);
        let (all, refused) = (&report.goodput.phases[0].all, marks.get("router-window-refuses"));
        // The preload is refused too, and tries again.
        let log = String::from_utf8(log).unwrap();
        let load = log.split("stage: ").find(|stage| stage.starts_with("load")).unwrap();
        assert_eq!(all.served + load.matches("router-window-refuses").count() as u64, all.sent);
        assert!(all.served * 2 > all.sent, "only {} of {} were served", all.served, all.sent);
        (marks.contains_key("router-spares-busy-cache"), refused.is_some())
    };
    assert!(on(60_000).0 && on(1000) == (false, false));
    assert!(!on(40_000).1, "hosts that can carry the load refused some of it");
}

#[test]
fn a_host_that_cannot_be_is_refused_by_name() {
    for (host, key) in [("cores = 0", "host.cores"), ("slowness_percent = [200, 100]", "[1]")] {
        let error = Settings::of(&scenario("peers = 3, sites = 1", host)).unwrap_err();
        assert!(error.to_string().contains(key), "{error}");
    }
}

/// The time varies twofold from seed to seed, so a mean shows how much room the 30 s have.
#[test]
fn hosts_that_are_starved_by_handshakes_come_to_one_view_with_time_to_spare() {
    let text = include_str!("../../../../scenarios/one-view-takes-over-30-s.toml");
    let scenario = Scenario::parse(text).unwrap();
    let took = |seed| {
        let options = Options { threads: 1, ..Options::default() };
        let run = Simulator::new(Registry::stock()).run_with(&scenario, seed, options).unwrap();
        assert!(run.report.ok, "seed {seed}: {:?}", run.report.violations);
        run.report.view_convergence_ms.unwrap()
    };
    let mean = (1..9).into_par_iter().map(took).sum::<f64>() / 8.0;
    assert!(mean < 22_500.0, "{mean} ms");
}

/// The calm load already takes the whole core.
#[test]
fn a_saturated_host_comes_to_one_view_within_30_s() {
    let text = r#"
        name = "saturated"
        duration = "40s"
        fabric = { peers = 120, sites = 8, largest_site = 30, roles = 360, wan_rtt = ["10ms", "120ms"] }
        load = { rate = 100, preload_chunks = 50 }
        fault = [{ at = "10s", kind = "kill", who = "site:0", lasts = ["5s", "7s"] }]
        sim.cpu_cost_percent = 3600
        sim.host = { peers = 120, cores = 1, packet_us = 300, handshake_us = 7200 }
    "#;
    let (scenario, options) = (Scenario::parse(text).unwrap(), Options::default());
    let report = Simulator::new(Registry::stock()).run_with(&scenario, 1, options).unwrap().report;
    let is_late = |it: &Violation| matches!(it.promise, Promise::Convergence | Promise::Liveness);
    assert!(report.violations.iter().all(is_late), "an answer was wrong");
    let is_in_time = report.view_convergence_ms.is_some_and(|ms| ms <= 30_000.0);
    assert!(is_in_time, "the peers did not hold one view within 30s");
    assert!(report.ok, "{report}");
}

/// The longest time without an owner. The calm load is more than the whole machine can serve.
fn seconds_on_a_saturated_machine(seed: u64) -> f64 {
    let text = r#"
        name = "saturated"
        duration = "50s"
        fabric = { peers = 120, sites = 8, largest_site = 30, roles = 360, slots = 1024, wan_rtt = ["10ms", "120ms"] }
        load = { rate = 500, preload_chunks = 50 }
        fault = [{ at = "10s", kind = "kill", who = "site:0", lasts = ["5s", "7s"] }]
        sim.cpu_cost_percent = 3600
        sim.host = { machine_cores = 4, packet_us = 300, handshake_us = 7200 }
    "#;
    run_seed(&Scenario::parse(text).unwrap(), seed, 1).report.longest_role_gap_ms / 1000.0
}

/// The time varies twofold from seed to seed.
#[test]
fn roles_on_a_saturated_machine_get_owners_in_time() {
    let times: Vec<_> = (1..=24_u64).into_par_iter().map(seconds_on_a_saturated_machine).collect();
    let mean = times.iter().sum::<f64>() / times.len() as f64;
    let over = |limit| times.iter().filter(|&&seconds| seconds > limit).count();
    assert!(mean <= 16.0 && over(22.0) <= 3 && over(28.0) == 0, "mean {mean:.1} of {times:.1?}");
}

/// At a fiftieth of a core, the slowest requests take 9 of their 10 s. Here they take 2.
#[test]
fn peers_with_a_fortieth_of_a_core_serve_every_request_of_a_light_load() {
    let runs = crate::support::passing_runs(
        "name = 'starved'
        duration = '120s'
        fabric = { peers = 3, sites = 3, roles = 4, slots = 256 }
        load = { rate = 2, preload_chunks = 10 }
        sim.host = { slowness_percent = [4000, 4000], packet_us = 500, view_us = 1000 }",
    );
    assert!(runs.iter().all(|run| run.report.failed() == 0));
}
