//! Peers with sizes: in ordinary seeds with room to spare, and in seeds that fill their fabric.

use super::draw::{ms, within};
use crate::Settings;
use selvedge_scenario::FaultKind::{Kill, PowerLoss};
use selvedge_scenario::{Capacity, Fabric, Fault, Load, Mix, Scenario, Size, Who};
use selvedge_types::Rng;

/// A few sizes, of 1 to 20 times `least`.
fn sizes(rng: &mut Rng, least: u64) -> Vec<Capacity> {
    (0..within(rng, 1, 5)).map(|_| Capacity(least * rng.pick(&[1, 1, 2, 3, 7, 20]))).collect()
}

/// Gives sizes to the peers of one scenario in five.
pub fn add(scenario: &mut Scenario, seed: u64) {
    let rng = &mut Rng::new(seed ^ 0x7369_7a65);
    if rng.one_in(5) {
        scenario.fabric.sizes = sizes(rng, 1 << 30);
    }
}

/// A fabric that is written to until well after it is full, while peers restart.
pub fn filling(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = within(rng, 3, 7);
    let mut sizes = sizes(rng, 3 << 20);
    sizes.iter_mut().for_each(|size| size.0 = size.0.min(9 << 20));
    let mix = Mix { chunk_get: 1.0, chunk_put: 3.0, role_read: 0.5, role_write: 0.5 };
    let chunk_sizes = [(Size(600), 1.0), (Size(20_000), 1.0), (Size(60_000), 1.0)].into();
    let mut restart = |_| {
        let (at, victim) = (ms(2000 + rng.below(20_000)), Who::Peer(within(rng, 0, peers - 1)));
        Fault {
            lasts: Some(ms(300).into()),
            ..Fault::new(at, rng.pick(&[Kill, PowerLoss]), victim)
        }
    };
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(30_000),
        faults: (0..2).map(&mut restart).collect(),
        fabric: Fabric {
            peers,
            sites: peers,
            roles: 4,
            slots: Some(64),
            sizes,
            ..Fabric::default()
        },
        load: Some(Load { rate: 50.0, preload_chunks: 8, mix, chunk_sizes, ..Load::default() }),
        ..Scenario::default()
    };
    // A large role that is rewritten competes with the chunks, and so does its compaction.
    let hoard_kb = rng.pick(&[0, 0, 300]);
    let seed = seed.cast_signed();
    Settings { seed, hoard_kb, hoard_kb_s: hoard_kb / 3, ..Settings::default() }
        .store_in(&mut scenario);
    scenario
}
