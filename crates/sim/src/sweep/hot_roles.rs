//! Seeds in which a crowd makes roles hot on busy hosts, so that gatherers meet the usual faults.

use super::draw::{ms, within};
use super::fault_generator;
use crate::{HostSettings, Settings};
use selvedge_scenario::{Fabric, Load, Mix, Scenario, Span};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let (peers, sites) = (within(rng, 8, 18), within(rng, 1, 5));
    let wan_rtt = Some(Span { low: ms(10), high: ms(rng.pick(&[20, 120])) });
    let mix = Mix { chunk_get: 0.0, chunk_put: 0.0, role_read: 3.0, role_write: 1.0 };
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(8000),
        fabric: Fabric { peers, sites, roles: 3, wan_rtt, slots: Some(8), ..Fabric::default() },
        load: Some(Load {
            rate: rng.pick(&[400.0, 600.0]),
            preload_chunks: 0,
            mix,
            role_skew: 3.0,
            ..Load::default()
        }),
        ..Scenario::default()
    };
    let host = HostSettings {
        peers: rng.pick(&[1, 2]),
        clients: true,
        slowness_percent: [300, 300],
        packet_us: 150,
        ..HostSettings::default()
    };
    let mut settings = Settings {
        seed: seed.cast_signed(),
        // A fabric of this size is a crowd only as a larger one's stand-in.
        scale: 32,
        sync_us: rng.pick(&[1000, 8000]),
        host,
        ..Settings::default()
    };
    fault_generator::add(rng, &mut scenario, &mut settings);
    settings.store_in(&mut scenario);
    scenario
}
