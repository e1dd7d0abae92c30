//! Each key of `[network]` shows in what clients see, and a run with all of them still replays.

use selvedge_role::Registry;
use selvedge_scenario::{Kind, Report, Scenario};
use selvedge_sim::{Options, Simulator};

/// Each site's client stores chunks of 64 KiB, on a peer at each of three sites 40 ms apart.
fn attempt(rate: u32, network: &str, threads: usize) -> Report {
    let text = format!(
        r#"
        name = "network"
        duration = "10s"
        fabric = {{ peers = 3, sites = 3, roles = 0, slots = 8, wan_rtt = "40ms" }}
        load = {{ rate = {rate}, mix = {{ chunk_put = 1 }}, chunk_sizes = {{ 64KiB = 1 }} }}
        [network]
        {network}
        "#
    );
    let (scenario, options) =
        (Scenario::parse(&text).unwrap(), Options { threads, ..Options::default() });
    Simulator::new(Registry::stock()).run_with(&scenario, 1, options).unwrap().report
}

fn run(rate: u32, network: &str, threads: usize) -> Report {
    let report = attempt(rate, network, threads);
    assert!(report.ok, "{:?}", report.violations);
    report
}

fn median_ms(rate: u32, network: &str) -> f64 {
    run(rate, network, 1).requests[&Kind::ChunkPut].p50_ms
}

const ONLY_TCP: &str = "[[network.site]]\nsites = [0, 1, 2]\nudp = false";

#[test]
fn a_chunk_takes_as_long_as_its_slowest_line_needs() {
    // 64 KiB and their headers take 136 ms at 4 Mbit/s.
    let fast = median_ms(3, "");
    assert!(fast < 136.0, "{fast}");
    for key in ["line", "client_line"] {
        let slow = median_ms(3, &format!("{key} = '4Mbit/s'"));
        assert!(slow > 136.0 + 40.0, "{key}: {slow}");
    }
}

#[test]
fn loss_bursts_and_jitter_each_slow_tcp() {
    let p99_ms = |keys| run(30, &format!("{keys}\n{ONLY_TCP}"), 1).calm_p99_ms.unwrap();
    let clean = median_ms(30, ONLY_TCP);
    assert!(median_ms(30, &format!("loss = '2%'\n{ONLY_TCP}")) > 2.0 * clean);
    assert!(median_ms(30, &format!("jitter = '40ms'\n{ONLY_TCP}")) > clean + 20.0);
    assert!(p99_ms("burst_loss = '10%'\nburst = '100ms'") > 1.5 * p99_ms(""));
}

#[test]
fn quic_hides_random_loss_wherever_udp_passes() {
    let (clean, lossy) = (median_ms(30, ""), median_ms(30, "loss = '2%'"));
    assert!(lossy < 1.2 * clean, "{clean}, {lossy}");
    assert!(median_ms(30, &format!("loss = '2%'\n{ONLY_TCP}")) > 2.0 * lossy);
}

#[test]
fn a_download_fills_the_queue_of_its_line() {
    let line = format!("line = '50Mbit/s'\nqueue = '100ms'\n{ONLY_TCP}");
    let (alone, beside) =
        (median_ms(30, &line), median_ms(30, &format!("{line}\ndownload = true")));
    assert!(beside > alone + 100.0, "{alone}, {beside}");
}

#[test]
fn sites_that_are_all_behind_nat_never_meet() {
    let report = attempt(3, "[[network.site]]\nsites = [0, 1, 2]\nnat = true", 1);
    assert_eq!((report.ok, report.wan_bytes), (false, 0));
}

#[test]
fn threads_change_nothing() {
    let network = "loss = '1%'\nburst_loss = '1%'\njitter = '5ms'\nline = '200Mbit/s'\nqueue = '5ms'\n\
        client_line = '400Mbit/s'\n[[network.site]]\nsites = [1]\ndownload = true\nudp = false";
    let (one, three) = (run(60, network, 1), run(60, network, 3));
    assert!(one.overflowed_packets > Some(0));
    assert_eq!(one.trace_hash, three.trace_hash);
}
