//! Takedowns in whole fabrics.

use crate::support::each_seed;
use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator};

/// A call reads the chunk and sleeps for 300 ms, by a wall clock that is then set back by an hour.
#[test]
fn a_sleeping_call_gives_up_taken_down_bytes_although_its_clock_was_ahead() {
    let text = "name = 'clock-ahead'
        duration = '4s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 1 }
        load = { rate = 1, preload_chunks = 0, mix = { role_read = 1 } }
        fault = [
            { at = '0s', kind = 'clock_jump', who = 'peers:100%', amount = '1h', lasts = '2s' },
            { at = '0s', kind = 'slow_disk', who = 'peers:100%', amount = '1ms', lasts = '1s' },
        ]
        sim = { publishers = true }";
    let scenario = Scenario::parse(text).unwrap();
    each_seed(1..=200, |seed| {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "seed {seed}: {report}");
    });
}
