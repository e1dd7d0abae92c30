//! Bodies go direct while the lines have room, and keep to the trunks when they have none.

use selvedge_role::Registry;
use selvedge_scenario::Kind;
use selvedge_sim::{Run, Scenario, Simulator};

const READS: &str = "chunk_get = 9";
const WRITES: &str = "chunk_put = 9";
const THIN: &str = "loss = '0.5%'\nline = '50Mbit/s'";

fn run(mix: &str, rate: u32, network: &str) -> Run {
    run_on(100, "256KiB = 9, 1MiB = 1", mix, rate, network)
}

fn run_on(cpu_percent: u32, large: &str, mix: &str, rate: u32, network: &str) -> Run {
    let text = format!(
        "name = 'gates'
        duration = '24s'
        fabric = {{ peers = 30, sites = 6, roles = 30, slots = 256, wan_rtt = '40ms' }}
        [sim]
        stand_ins = true
        cache_kib = 0
        cpu_cost_percent = {cpu_percent}
        [load]
        rate = {rate}
        preload_chunks = 300
        chunk_skew = 0.0
        mix = {{ {mix}, role_read = 1 }}
        chunk_sizes = {{ 4KiB = 40, 16KiB = 25, 64KiB = 25, {large} }}
        [network]
        keep_links = '4s'
        {network}"
    );
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(&text).unwrap(), 1).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run
}

fn count(run: &Run, mark: &str) -> u64 {
    run.marks.get(mark).copied().unwrap_or(0)
}

fn direct_percent(run: &Run) -> u64 {
    let direct = count(run, "body-goes-direct");
    100 * direct / (direct + count(run, "body-takes-trunk"))
}

fn assert_served_within(run: &Run, p99_ms: f64) {
    let mut kinds = run.report.requests.values();
    assert!(kinds.all(|it| it.failed == 0 && it.p99_ms < p99_ms), "{}", run.report);
}

#[test]
fn nearly_all_bodies_go_direct_through_random_and_bursty_loss() {
    for (loss, p99_ms) in [("", 110.0), ("burst_loss = '0.5%'", 160.0)] {
        for (mix, rate) in [(READS, 1500), (WRITES, 300)] {
            let run = run(mix, rate, &format!("profile = 'ordinary'\n{loss}"));
            assert_served_within(&run, p99_ms);
            assert!(direct_percent(&run) >= 75, "{mix} {loss}: {}%", direct_percent(&run));
        }
    }
}

/// Checks that overloaded lines are well used, with few drops and a short queue for calls.
fn assert_controlled(run: &Run) {
    let (report, capacity) = (&run.report, 6 * 24 * 50_000_000 / 8);
    assert!(report.load_wan_bytes > Some(capacity * 6 / 10), "{report}");
    assert!(report.overflowed_packets < Some(report.wan_bytes / 1500 / 25), "{report}");
    assert!(report.requests[&Kind::RoleRead].p50_ms < 120.0, "{report}");
    assert!(direct_percent(run) < 15, "{}%", direct_percent(run));
}

#[test]
fn lines_that_are_offered_several_times_their_speed_stay_under_the_trunks_control() {
    for (mix, rate) in [(READS, 3000), (WRITES, 600)] {
        assert_controlled(&run(mix, rate, THIN));
    }
}

/// Each site's first peer is an end of its trunk to the first site, or else its keeper.
#[test]
fn a_paused_keeper_or_end_opens_no_gate_and_fails_no_request() {
    let pause =
        |peer| format!("[[fault]]\nat = '2s'\nkind = 'pause'\nwho = 'peer:{peer}'\nlasts = '6s'\n");
    let faults = pause(0) + &pause(5);
    assert_controlled(&run(READS, 6000, &format!("{THIN}\n{faults}")));
    let calm = run(READS, 1500, &format!("profile = 'ordinary'\n{faults}"));
    assert_served_within(&calm, 400.0);
    assert!(direct_percent(&calm) >= 60);
}

#[test]
fn one_thin_or_busy_line_shuts_only_its_own_gates() {
    for site in [
        "uplink = '10Mbit/s'",
        "line = '50Mbit/s'\nuplink = '1Gbit/s'",
        "line = '100Mbit/s'\ndownload = true",
    ] {
        let run = run(
            READS,
            1000,
            &format!("profile = 'ordinary'\n[[network.site]]\nsites = [1]\n{site}"),
        );
        assert!((50..90).contains(&direct_percent(&run)), "{site}: {}%", direct_percent(&run));
    }
}

/// A simulated clock stands still within a round, so the chunks are too small to make one very long.
#[test]
fn busy_processors_shut_no_gate() {
    let run = run_on(30000, "128KiB = 10", READS, 1500, "profile = 'ordinary'");
    assert!(run.report.requests[&Kind::ChunkGet].p99_ms > 100.0, "{}", run.report);
    assert!(count(&run, "body-goes-direct") > 1000);
}
