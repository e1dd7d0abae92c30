//! Fabrics with many homes on thin uplinks.

use crate::support::{each_seed, passing_runs};
use selvedge_role::Registry;
use selvedge_scenario::{Rate, SiteNetwork};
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
    run(include_str!("../../../../scenarios/homes-blackout.toml"));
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

#[test]
fn a_calm_home_sends_little_however_many_homes_there_are() {
    let busiest_kbit_s = |homes: usize| {
        let run = run(&format!(
            "name = 'x'
            duration = '100s'
            fabric = {{ peers = {}, sites = {}, largest_site = 12, next_sites = [12], roles = 0, wan_rtt = '40ms' }}
            network = {{ uplink = '5Mbit/s', site = [{{ sites = [0, 1], line = '1Gbit/s' }}] }}",
            24 + 2 * homes,
            2 + homes
        ));
        run.load_wan_bytes_by_site[2..].iter().max().unwrap() * 8 / 100 / 1000
    };
    let (few, many) = (busiest_kbit_s(8), busiest_kbit_s(24));
    assert!(many < 2 * 100 && many < few * 3 / 2, "two peers sent {few}, and then {many} kbit/s");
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
