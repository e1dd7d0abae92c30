//! Seeds in which the only two replicas that a reader can ask both lack a role's last writes.

use super::draw::ms;
use crate::Settings;
use selvedge_scenario::FaultKind::{Kill, OldDisk, Pause};
use selvedge_scenario::{Fabric, Fault, Load, Mix, Phase, Scenario, Who};
use selvedge_types::Rng;

/// One holder is down during the writes. As it returns, another is rolled back, and the third pauses.
pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let mut order = Vec::from_iter(0..5);
    rng.shuffle(&mut order);
    let fates = [(500, Kill, 3520), (4000, Pause, 4000), (4000, OldDisk, 20)];
    let fault = |(&peer, (at, kind, lasts))| Fault {
        lasts: Some(ms(lasts).into()),
        ..Fault::new(ms(at), kind, Who::Peer(peer))
    };
    let mix = |role_write| Mix { chunk_get: 0.0, chunk_put: 0.0, role_read: 1.0, role_write };
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(9000),
        fabric: Fabric { peers: 5, sites: 1, roles: 40, slots: Some(32), ..Fabric::default() },
        load: Some(Load { rate: 200.0, mix: mix(1.0), ..Load::default() }),
        phases: vec![Phase { at: ms(3900), mix: Some(mix(0.0)), ..Phase::default() }],
        faults: order.iter().zip(fates).map(fault).collect(),
        ..Scenario::default()
    };
    Settings { seed: seed.cast_signed(), ..Settings::default() }.store_in(&mut scenario);
    scenario
}
