//! Fabrics with many homes on thin uplinks.

use crate::support::{assert_median, each_seed, mean, passing_runs, passing_runs_of};
use selvedge_role::Registry;
use selvedge_scenario::{Kind, Rate, SiteNetwork};
use selvedge_sim::{Run, Scenario, Simulator};

fn run(text: &str) -> Run {
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(text).unwrap(), 1).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run
}

#[test]
fn a_crowd_fills_no_homes_line() {
    let run = run(include_str!("../../../../scenarios/homes-crowd.toml"));
    assert!(run.report.views < 10, "measurements kept changing: {}", run.report);
}

#[test]
fn homes_outlast_the_loss_of_their_campus() {
    let text = include_str!("../../../../scenarios/homes-blackout.toml");
    let runs = passing_runs_of(&Scenario::parse(text).unwrap(), 1..=5);
    assert_median(&runs, "gap", 1800.0, |it| it.report.longest_role_gap_ms);
    for (kind, limit) in [
        (Kind::RoleRead, 500.0),
        (Kind::RoleWrite, 900.0),
        (Kind::ChunkGet, 500.0),
        (Kind::ChunkPut, 3000.0),
    ] {
        let name = format!("p99 of {kind:?}");
        assert_median(&runs, &name, limit, |it| it.report.requests[&kind].p99_ms);
    }
}

/// Its three holders would need 5 s to send it to the others.
#[test]
fn a_hot_chunk_spreads_through_the_caches_of_thirty_homes() {
    for run in passing_runs(
        "name = 'x'
        duration = '6s'
        fabric = { peers = 30, sites = 30, roles = 0, slots = 64, wan_rtt = '20ms' }
        network = { line = '50Mbit/s', uplink = '4Mbit/s', queue = '200ms' }
        load = { rate = 0, preload_chunks = 1, mix = { chunk_get = 1 }, chunk_sizes = { 256KiB = 1 } }
        phase = [{ at = '4s', rate = 300 }]
        expect = { failed = 0, chunk_get_p99_ms = 4000 }",
    ) {
        assert!(run.marks["router-follows-referral"] > 10, "{:?}", run.marks);
    }
}

fn calm_homes(homes: usize) -> String {
    format!(
        "name = 'x'
        duration = '100s'
        fabric = {{ peers = {}, sites = {}, largest_site = 12, next_sites = [12], roles = 0, wan_rtt = '40ms' }}
        network = {{ uplink = '5Mbit/s', site = [{{ sites = [0, 1], line = '1Gbit/s' }}] }}",
        24 + 2 * homes,
        2 + homes
    )
}

/// What each calm home's two peers send, in kbit/s.
fn sent(run: &Run) -> impl Iterator<Item = f64> {
    run.load_wan_bytes_by_site[2..].iter().map(|&bytes| bytes as f64 * 8.0 / 100.0 / 1000.0)
}

fn busiest(run: &Run) -> f64 {
    sent(run).fold(0.0, f64::max)
}

#[test]
fn a_calm_home_sends_little_however_many_homes_there_are() {
    let runs = [8, 24].map(|it| passing_runs_of(&Scenario::parse(&calm_homes(it)).unwrap(), 1..=8));
    let usual = |run: &Run| sent(run).sum::<f64>() / sent(run).count() as f64;
    let [few, many] = runs.each_ref().map(|runs| mean(runs, usual));
    assert!(many < 95.0 && many < 1.25 * few, "a home sent {few}, and then {many} kbit/s");
    let [few, many] = runs.each_ref().map(|runs| mean(runs, busiest));
    assert!(few < 180.0 && many < 290.0, "the busiest sent {few}, and then {many} kbit/s");
}

#[test]
#[should_panic(expected = "the busiest calm home sent")]
fn known_issue_the_busiest_of_many_calm_homes_can_send_over_200_kbit_s() {
    let scenario = Scenario::parse(&calm_homes(24)).unwrap();
    each_seed(1..=40, |seed| {
        let most = busiest(&passing_runs_of(&scenario, seed..=seed)[0]);
        assert!(most < 200.0, "the busiest calm home sent {most} kbit/s");
    });
}

#[test]
fn an_ample_line_is_not_taken_for_thin_beside_thin_downlinks_or_on_slow_hosts() {
    for more in ["", "sim = { cpu_cost_percent = 1000, host = { peers = 2, packet_us = 400 } }"] {
        for run in passing_runs(&format!(
            "name = 'x'
            duration = '20s'
            fabric = {{ peers = 8, sites = 4, roles = 4, slots = 64, wan_rtt = '40ms' }}
            network = {{ line = '4Mbit/s', uplink = '1Gbit/s', loss = '1%', jitter = '20ms' }}
            {more}"
        )) {
            assert_eq!((run.marks.get("line-is-thin"), run.report.views), (None, 0));
            assert!(run.marks["line-is-ample"] >= 4);
        }
    }
}

/// Sweeps draw no line that is thin enough to be listed.
#[test]
fn drawn_faults_break_no_promise_while_duties_follow_thin_lines() {
    each_seed(900_000..900_030, |seed| {
        let mut scenario = selvedge_sim::draw(seed);
        let sites = scenario.fabric.sites;
        if sites < 3 || scenario.fabric.peers > 20 {
            return;
        }
        let thin = [(0, 4), (1, 20)].map(|(first, mbit)| SiteNetwork {
            sites: (first..sites).step_by(3).collect(),
            uplink: Some(Rate::mbit(mbit)),
            ..SiteNetwork::default()
        });
        scenario.network.get_or_insert_default().sites.extend(thin);
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "{report}");
    });
}
