//! How soon peers that come back have caught up.

use crate::support::{assert_median, passing_runs};

/// The run ends a fixed time after the last peer has. While lateness set the pace of comparisons,
/// that was after 29 s or more.
#[test]
fn after_a_blackout_all_peers_of_a_large_fabric_catch_up_within_seconds() {
    let scenario = "
        name = 'blackout'
        duration = '5s'
        fabric = { peers = 80, sites = 10, roles = 240, slots = 4096, wan_rtt = ['10ms', '120ms'] }
        load = { rate = 300, preload_chunks = 200 }
        fault = [{ at = '1s', kind = 'power_loss', who = 'peers:100%', lasts = ['2s', '4s'] }]
        sim = { scale = 14, stand_ins = true, cpu_cost_percent = 300, host = { peers = 4, \
            packet_us = 150, handshake_us = 800, view_us = 1000 } }
    ";
    let runs = passing_runs(scenario);
    assert_median(&runs, "end", 22.0, |it| it.report.simulated_s.unwrap());
}

/// By trunks, each body waited for a link's turn, and 65 fetches or more timed out.
#[test]
fn a_site_that_returns_to_a_large_fabric_fetches_its_few_missed_chunks_without_links() {
    let scenario = "
        name = 'missed-chunks'
        duration = '5s'
        fabric = { peers = 120, sites = 12, largest_site = 24, roles = 24, slots = 4096, \
            wan_rtt = ['20ms', '120ms'] }
        load = { rate = 300, preload_chunks = 8, mix = { chunk_put = 1 }, chunk_sizes = { '4KiB' = 1 } }
        fault = [{ at = '1s', kind = 'power_loss', who = 'site:0', lasts = '4s' }]
        sim = { scale = 10, host = { peers = 4, packet_us = 150, handshake_us = 800 } }
    ";
    assert_median(&passing_runs(scenario), "count of timeouts", 15.0, |it| {
        it.marks.get("mending-fetch-timed-out").map_or(0.0, |&count| count as f64)
    });
}
