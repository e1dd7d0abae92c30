//! Faults that strike while joiners get their first slots.

use super::script::Script;
use crate::sweep::draw::{ms, within};
use selvedge_scenario::FaultKind::{DeclareLost, Join, Kill, Pause, Stop, Wipe};
use selvedge_scenario::{Mix, Phase, Scenario, Who};

/// Slots are refilled onto new peers whose disks have yet to open. Two peers die long after the last write, so every slot's survivor has everything.
pub fn stall_in_a_refill(mut script: Script) -> Scenario {
    let (peers, joiners) = (within(&mut script.rng, 5, 7), within(&mut script.rng, 2, 3));
    script.found(peers, 1, 96, 96, None);
    script.write(11_000, 100.0, 200, 40.0);
    script.change_rate(1500, 0.0);
    let mix = Some(Mix { chunk_get: 1.0, role_read: 1.0, ..Mix::default() });
    let reads = Phase { at: ms(7000), rate: Some(100.0), mix, ..Phase::default() };
    script.scenario.phases.push(reads);

    let mut founders = Vec::from_iter(0..peers);
    script.rng.shuffle(&mut founders);
    let ordered = 7000 + script.rng.pick(&[0, 100, 100, 1000]);
    script.strike(Join, Who::Peers(joiners), 7000, None);
    (peers..peers + joiners).for_each(|peer| script.stall_joiner(peer, ms(7000)));
    for &peer in &founders[..2] {
        script.strike(Kill, Who::Peer(peer), 4500, None);
        script.strike(DeclareLost, Who::Peer(peer), ordered, None);
    }
    for &peer in &founders[2..][..within(&mut script.rng, 0, 2)] {
        let at = script.between(8500, 9200);
        script.strike(Pause, Who::Peer(peer), at, Some(700));
    }
    script.finish()
}

/// A fabric of one grows under writes. A joiner stops, which cancels its moves, and the founder may
/// then lose its disk.
pub fn cancel_first_move(mut script: Script) -> Scenario {
    let slots = script.rng.pick(&[1, 2, 8]);
    script.found(1, 1, 2, slots, None);
    script.write(12_000, 200.0, 60, 1.0);
    let joiners = within(&mut script.rng, 2, 3);
    script.strike(Join, Who::Peers(joiners), 1000, None);
    let stopped = script.between(1100, 1300);
    script.change_rate(stopped, 20.0);
    let (joiner, lasts) = (within(&mut script.rng, 1, joiners), script.rng.pick(&[20, 300, 2000]));
    script.strike(Stop, Who::Peer(joiner), stopped, Some(lasts));
    if script.percent(50) {
        let wiped = stopped + lasts + script.between(500, 2000);
        script.strike(Wipe, Who::Peer(0), wiped, Some(200));
    }
    script.finish()
}
