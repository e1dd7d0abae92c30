//! Seeds in which all lose power, and some start before their volumes are mounted or on damaged views.
//!
//! No disk loses data but that of one peer, which may stay away and be declared lost. So nothing may be
//! lost, and no other peer may need an order.

use super::draw::ms;
use crate::Settings;
use selvedge_scenario::FaultKind::{self, Corrupt, DeclareLost, Kill, PowerLoss, Stop, Wipe};
use selvedge_scenario::{Amount, Fabric, Fault, Load, Mix, Scenario, Who};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = rng.pick(&[3, 4, 5, 5, 7, 7]);
    let mut order = Vec::from_iter(0..peers);
    rng.shuffle(&mut order);
    let mut faults = Vec::new();
    let mut add = |kind: FaultKind, peer, at, lasts: Option<u64>| {
        let amount = (kind == Corrupt).then_some(Amount::Count(1));
        let lasts = lasts.map(|it| ms(it).into());
        faults.push(Fault { lasts, amount, ..Fault::new(ms(at), kind, Who::Peer(peer)) });
    };
    let (cut, dark) = (3000 + rng.below(2000), rng.pick(&[100, 1000]));
    let back = cut + dark + 500;
    let dead = order.pop_if(|_| peers > 4 && rng.one_in(2));
    if let Some(dead) = dead {
        add(PowerLoss, dead, cut, None);
        add(DeclareLost, dead, back + 3000 + rng.below(3000), None);
    }
    // Those that are left must be a majority.
    let harmed = 1 + rng.below((order.len() - peers / 2 - 1) as u64) as usize;
    for (place, &peer) in order.iter().enumerate() {
        // The last misses writes, which are then only on two disks.
        let lag = if place + 1 == order.len() { rng.pick(&[0, 500, 2500]) } else { 0 };
        add(PowerLoss, peer, cut - lag, Some(lag + dark + rng.below(500)));
        if place < harmed && rng.one_in(4) {
            add(Corrupt, peer, cut + 10, None);
        } else if place < harmed {
            add(Wipe, peer, cut + 10, Some(10));
            let late = rng.pick(&[300, 3000, 12_000, 12_000]);
            add(rng.pick(&[Stop, Kill, PowerLoss]), peer, back + late, Some(200));
        }
    }
    faults.sort_by_key(|fault| fault.at);
    let mix = Mix { chunk_put: 2.0, role_write: 2.0, ..Mix::default() };
    let (slots, grace) = (Some(rng.pick(&[4, 16, 32])), rng.pick(&[None, None, Some(ms(2000))]));
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(back + 13_000),
        fabric: Fabric { peers, sites: 1, roles: 8, slots, grace, ..Fabric::default() },
        load: Some(Load { rate: 20.0, preload_chunks: 8, mix, ..Load::default() }),
        faults,
        ..Scenario::default()
    };
    let (seed, tuning) = (seed.cast_signed(), rng.one_in(3).then(|| rng.u64() as u32));
    Settings { seed, tuning, operator: dead.is_some(), late_volumes: true, ..Settings::default() }
        .store_in(&mut scenario);
    scenario
}
