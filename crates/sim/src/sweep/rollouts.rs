//! Seeds in which a build is shipped while peers, sites and links fail for a while.

use super::draw::{ms, within};
use crate::{Settings, Shipment};
use selvedge_scenario::FaultKind::{Kill, Partition, Pause, PowerLoss, Stop};
use selvedge_scenario::{Fabric, Fault, Load, Scenario, Span, Who};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = within(rng, 3, 10);
    let (sites, count) = (within(rng, 2, peers.min(5)), rng.pick(&[0, 1, 2, 4]));
    let wan_rtt = Some(Span { low: ms(10), high: ms(rng.pick(&[20, 120])) });
    let fault = |_| {
        let (at, kind) =
            (ms(rng.below(12_000)), rng.pick(&[Kill, PowerLoss, Stop, Pause, Partition]));
        let who = match kind == Partition || rng.one_in(2) {
            true => Who::Site(within(rng, 0, sites - 1)),
            false => Who::Peer(within(rng, 0, peers - 1)),
        };
        // The longest makes a host count as away.
        Fault {
            lasts: Some(ms(rng.pick(&[100, 2000, 6000, 25_000])).into()),
            ..Fault::new(at, kind, who)
        }
    };
    let mut faults = Vec::from_iter((0..count).map(fault));
    faults.sort_by_key(|it| it.at);
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(16_000),
        fabric: Fabric { peers, sites, roles: 4, wan_rtt, slots: Some(16), ..Fabric::default() },
        load: Some(Load { rate: 20.0, preload_chunks: 8, ..Load::default() }),
        faults,
        ..Scenario::default()
    };
    let builds =
        [Shipment::Sound, Shipment::Sound, Shipment::Fails, Shipment::Dies, Shipment::Release];
    Settings { seed: seed.cast_signed(), rollout: Some(rng.pick(&builds)), ..Settings::default() }
        .store_in(&mut scenario);
    scenario
}
