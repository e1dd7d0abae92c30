//! Seeds in which a wiped voter is all that two majorities share.

use super::draw::ms;
use crate::Settings;
use selvedge_scenario::FaultKind::{Partition, Pause, Wipe};
use selvedge_scenario::{Fabric, Fault, Load, Scenario, Who};
use selvedge_types::{Duration, Rng};
use std::iter::repeat_n;

/// Some peers are cut off and marked down. One of the bare majority that did so is then wiped, and
/// meets only those, whose view is old.
pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = rng.pick(&[3, 3, 5, 7]);
    let mut order = Vec::from_iter(0..peers);
    rng.shuffle(&mut order);
    let (began, apart, moment) = (ms(rng.below(1000)), ms(6500), ms(10));
    let (turn, away) = (began + apart, ms(8000 + rng.below(6000)));
    let fault = |(&peer, (at, kind, lasts)): (_, (_, _, Duration))| Fault {
        lasts: Some(lasts.into()),
        ..Fault::new(at, kind, Who::Peer(peer))
    };
    let fates = repeat_n((began, Partition, apart), peers / 2)
        .chain(repeat_n((turn - moment, rng.pick(&[Partition, Pause]), away), peers / 2))
        .chain([(turn - moment, Wipe, moment)]);
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: turn + ms(2000),
        fabric: Fabric { peers, sites: 1, roles: 2, slots: Some(4), ..Fabric::default() },
        load: Some(Load { rate: 10.0, preload_chunks: 8, ..Load::default() }),
        faults: order.iter().zip(fates).map(fault).collect(),
        ..Scenario::default()
    };
    let tuning = rng.one_in(2).then(|| rng.u64() as u32);
    Settings { seed: seed.cast_signed(), tuning, ..Settings::default() }.store_in(&mut scenario);
    scenario
}
