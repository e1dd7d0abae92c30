//! The network of a seed.

use super::draw::{ms, within};
use selvedge_scenario::{Network, Rate, Scenario, Share, SiteNetwork};
use selvedge_types::Rng;

/// In Mbit/s.
const LINES: [u64; 4] = [100, 100, 300, 1000];

/// Gives a quarter of the fabrics with several sites a network.
pub fn add(scenario: &mut Scenario, seed: u64) {
    // A stream of its own leaves the seed's other choices as they are.
    let rng = &mut Rng::new(seed.rotate_left(16) ^ 0x6c69_6e65);
    let sites = scenario.fabric.sites;
    if sites == 1 || !rng.one_in(4) {
        return;
    }
    let has_bursts = rng.one_in(3);
    let odd_site = |rng: &mut Rng| SiteNetwork {
        sites: vec![within(rng, 0, sites - 1)],
        client_line: rng.one_in(3).then(|| Rate::mbit(rng.pick(&LINES))),
        udp: rng.one_in(2).then_some(false),
        download: rng.one_in(3).then_some(true),
        ..SiteNetwork::default()
    };
    scenario.network = Some(Network {
        loss: Some(Share(rng.pick(&[0, 1000, 5000, 5000, 20_000]))),
        burst_loss: has_bursts.then(|| Share(rng.pick(&[2000, 10_000]))),
        burst: has_bursts.then(|| ms(rng.pick(&[5, 20, 100]))),
        jitter: Some(ms(rng.pick(&[0, 0, 2, 20]))),
        line: Some(Rate::mbit(rng.pick(&LINES))),
        queue: Some(ms(rng.pick(&[5, 50, 50, 200]))),
        sites: (0..rng.below(3)).map(|_| odd_site(rng)).collect(),
        ..Network::default()
    });
    if let Some(network) = scenario.network.as_mut().filter(|_| sites >= 3 && rng.one_in(2)) {
        let sites = vec![within(rng, 0, sites - 1)];
        network.sites.push(SiteNetwork { sites, nat: Some(true), ..SiteNetwork::default() });
    }
}
