//! Builds that are shipped to a simulated fabric's hosts.

use selvedge_role::Registry;
use selvedge_sim::{Scenario, Settings, Simulator, draw};

fn assert_passes(scenario: &Scenario, seed: u64) {
    let report = Simulator::new(Registry::stock()).run(scenario, seed).unwrap().report;
    assert!(report.ok, "seed {seed}: {:?}", report.violations);
}

#[test]
fn no_request_fails_while_a_build_is_shipped_or_undone() {
    for build in ["sound", "fails", "dies", "release"] {
        let scenario = format!(
            "name = 'rollout'
            duration = '30s'
            fabric = {{ peers = 8, sites = 4, roles = 8, slots = 16, wan_rtt = ['10ms', '120ms'] }}
            load = {{ rate = 40, preload_chunks = 8 }}
            sim = {{ rollout = '{build}' }}
            expect = {{ failed = 0 }}"
        );
        assert_passes(&Scenario::parse(&scenario).unwrap(), 1);
    }
}

#[test]
fn sweeps_draw_rollouts_and_those_end_rightly() {
    let drawn = (0..500).map(|seed| (draw(seed), seed));
    let drawn = Vec::from_iter(drawn.filter(|it| Settings::of(&it.0).unwrap().rollout.is_some()));
    assert!(drawn.len() >= 3);
    drawn.iter().for_each(|(scenario, seed)| assert_passes(scenario, *seed));
}
