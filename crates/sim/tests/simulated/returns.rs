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
