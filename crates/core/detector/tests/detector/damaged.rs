//! Peers that can reach a majority keep their proofs, and the trouble brings no storm.

use crate::damage::{Damage, Damage::*};
use crate::fabric::{Fabric, sites};
use selvedge_testkit::ms;

/// Checks fabrics of few and of many groups. The messages may rise to `times` those of a calm one.
#[track_caller]
fn keeps_proofs(damages: &[Damage], times: u64) {
    for (seed, shape) in [(1, vec![50; 8]), (2, sites(600, 20, 60))] {
        let calm = Fabric::new(&shape, seed).suffer(&[], 3).messages.0;
        let outcome = Fabric::new(&shape, seed).suffer(damages, 15);
        assert_eq!(outcome.lapses, (0, 0), "{seed}: {outcome:?}");
        assert!(outcome.messages.0 <= calm * times, "{seed}: {outcome:?}, calm {calm}");
    }
}

#[test]
fn holes_between_machines_cause_no_lapse() {
    keeps_proofs(&[Holes(1), SlowFirstContact], 3);
    keeps_proofs(&[Holes(20), SlowFirstContact], 6);
}

#[test]
fn half_connected_delegates_cause_no_lapse() {
    keeps_proofs(&[HalfConnected(50), SlowFirstContact], 4);
    keeps_proofs(&[HalfConnected(100)], 6);
}

#[test]
fn jammed_delegates_cause_no_lapse_on_other_machines() {
    keeps_proofs(&[Jammed(25), SlowFirstContact], 4);
}

#[test]
fn starved_delegates_cause_no_lapse() {
    keeps_proofs(&[Starved(100)], 4);
}

#[test]
fn pauses_cause_no_lapse_when_new_links_are_slow() {
    keeps_proofs(&[Pauses(20), SlowFirstContact], 3);
}

#[test]
fn frequent_views_cause_no_lapse() {
    keeps_proofs(&[SitesMarkedDown], 5);
    keeps_proofs(&[Joins], 4);
}

#[test]
fn a_slow_network_causes_no_lapse_and_no_storm() {
    keeps_proofs(&[Slow(300)], 3);
}

#[test]
fn demand_for_fresh_proofs_does_not_swamp_narrow_machines() {
    keeps_proofs(&[Demand(20), Narrow(700)], 4);
}

#[test]
fn a_network_too_slow_for_any_proof_gets_no_storm_and_recovers() {
    let mut fabric = Fabric::new(&sites(600, 20, 60), 1);
    let calm = fabric.suffer(&[], 3).messages.0;
    let outcome = fabric.suffer(&[Slow(2000), Demand(20)], 15);
    assert!(outcome.unproven > 50.0 && outcome.messages.0 <= calm * 6, "{outcome:?}, calm {calm}");
    fabric.machines.slow.clear();
    fabric.run(ms(3000));
    assert!((0..600).all(|peer| fabric.has_majority(peer)));
}

#[test]
fn a_peer_keeps_its_proof_whichever_majority_it_reaches() {
    let shapes = [vec![3], vec![2, 2, 3], vec![4, 4, 4], vec![1; 30], vec![20; 3], vec![25; 8]];
    for seed in 0..60 {
        let mut fabric = Fabric::new(&shapes[seed as usize % shapes.len()], seed);
        let mut lost = fabric.some(48);
        let peer = lost.remove(0);
        let parted = move |a, b| a == peer && lost.contains(&b);
        fabric.net.cut_rule = Box::new(move |a, b| parted(a, b) || parted(b, a));
        fabric.run(ms(8000));
        fabric.want_proof(peer, ms(0));
        fabric.run(ms(3000));
        assert_eq!((fabric.lapses, fabric.proof_times.len()), (0, 1), "{seed}");
    }
}

#[test]
fn a_peer_cut_off_from_its_whole_site_keeps_its_proof() {
    let mut fabric = Fabric::new(&sites(600, 20, 60), 1);
    fabric.machines.first_contact = ms(3000);
    let site = fabric.site(3);
    let parted = move |a, b| a == site[7] && site.contains(&b);
    fabric.net.cut_rule = Box::new(move |a, b| parted(a, b) || parted(b, a));
    fabric.run(ms(15_000));
    assert_eq!(fabric.lapses, 0);
}
