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

/// The run ends a fixed time after the site has caught up. At the pace that suits a whole fabric's
/// restart, that was after 24 s or more.
#[test]
fn a_site_that_has_stopped_in_order_catches_up_soon_in_a_large_fabric() {
    let scenario = "
        name = 'one-turn'
        duration = '4s'
        fabric = { peers = 120, sites = 12, roles = 120, slots = 4096, wan_rtt = ['10ms', '120ms'] }
        load = { rate = 20, preload_chunks = 8 }
        fault = [{ at = '1s', kind = 'stop', who = 'site:3', lasts = '1s' }]
        sim = { scale = 34 }
        expect = { failed = 0 }
    ";
    for run in crate::support::passing_runs(scenario) {
        assert!(run.report.simulated_s.is_some_and(|it| it < 21.0), "{}", run.report);
    }
}
