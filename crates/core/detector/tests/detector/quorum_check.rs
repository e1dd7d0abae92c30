//! Who has a proof of majority contact, and how fresh.

use crate::fabric::{Fabric, sites};
use selvedge_detector::Tuning;
use selvedge_testkit::ms;
use selvedge_types::Rng;

#[test]
fn one_peer_is_a_majority_of_one_and_not_of_two() {
    assert!(Fabric::new(&[1], 0).has_majority(0));
    let mut pair = Fabric::new(&[1, 1], 0);
    assert!(pair.has_majority(0) && pair.has_majority(1));
    pair.power_off(&[1]);
    pair.run(ms(3000));
    assert!(!pair.has_majority(0));
}

#[test]
fn a_minority_has_no_proof_three_seconds_after_the_cut() {
    let shapes = [vec![1, 1, 1], vec![4], vec![3, 3, 4], vec![1; 30], sites(200, 20, 15)];
    for seed in 0..60 {
        let shape = &shapes[seed as usize % shapes.len()];
        let tuning = if seed < 30 { Tuning::default() } else { Tuning::draw(&mut Rng::new(seed)) };
        let mut fabric = Fabric::tuned(shape, seed, tuning);
        let (side, began) = (fabric.some(50), fabric.net.now());
        fabric.net.isolate(&side, seed % 3 != 0, seed % 3 != 1);
        side.iter().for_each(|&peer| fabric.want_proof(peer, ms(0)));
        fabric.run(ms(12_000));
        for &peer in &side {
            assert!(fabric.nodes[peer].last_majority - began < ms(3000), "{seed} {peer}");
        }
        assert!(fabric.proof_times.is_empty(), "a proof called for after the cut must fail");
        fabric.net.heal();
        fabric.run(ms(2500));
        assert!((0..fabric.nodes.len()).all(|peer| fabric.has_majority(peer)), "{seed}");
    }
}

#[test]
fn the_majority_keeps_its_proof_when_a_third_is_cut_off() {
    for seed in 0..10 {
        let mut fabric = Fabric::new(&sites(200, 20, 15), seed);
        let whole_sites = (0..6).flat_map(|site| fabric.site(site)).collect();
        let side = if seed % 2 == 0 { whole_sites } else { fabric.some(33) };
        let began = fabric.net.now();
        fabric.net.isolate(&side, true, true);
        fabric.run(ms(15_000));
        for (peer, node) in fabric.nodes.iter().enumerate() {
            let is_cut_off = side.contains(&peer);
            assert_eq!(node.lapses > 0, is_cut_off, "{seed} {peer}");
            // A cut-off peer may borrow a proof and lapse again, but only inside the window.
            assert_eq!(node.last_majority - began < ms(3000), is_cut_off, "{seed} {peer}");
            assert_eq!(fabric.has_majority(peer), !is_cut_off, "{seed} {peer}");
        }
    }
}

#[test]
fn pauses_cause_no_lapse() {
    for (shape, percent) in [(vec![1, 1, 1], 34), (vec![4, 4, 4], 30), (sites(200, 20, 15), 30)] {
        let mut fabric = Fabric::new(&shape, 1);
        (0..40).for_each(|_| fabric.storm(percent));
        assert_eq!(fabric.lapses, 0, "{shape:?}");
    }
}

#[test]
fn many_fresh_proofs_take_about_one_round_trip() {
    for shape in [vec![1, 1, 1], vec![4, 4, 4], sites(200, 20, 15), sites(1000, 30, 75)] {
        let mut fabric = Fabric::new(&shape, 1);
        let askers = fabric.some(50);
        for &peer in &askers {
            let after = fabric.rng.between(ms(0), ms(60));
            fabric.want_proof(peer, after);
        }
        fabric.run(ms(1000));
        assert_eq!(fabric.proof_times.len(), askers.len());
        let longest = fabric.proof_times.iter().max().unwrap();
        assert!(*longest < ms(180), "{shape:?} {longest:?}");
    }
}

#[test]
fn an_ordinary_idle_peer_handles_about_twenty_messages_a_second() {
    let mut fabric = Fabric::new(&sites(1000, 30, 75), 1);
    fabric.run(ms(10_000));
    let mut messages: Vec<u64> = fabric.nodes.iter().map(|node| node.messages / 10).collect();
    messages.sort_unstable();
    assert!(messages[500] <= 20, "{}", messages[500]);
}

#[test]
fn a_machine_that_starves_every_peer_causes_few_new_links_and_no_conviction() {
    let mut fabric = Fabric::new(&sites(1000, 30, 75), 1);
    let before = fabric.links.len();
    fabric.starvation = ms(600);
    fabric.run(ms(30_000));
    let after = fabric.links.len();
    let messages = fabric.nodes.iter().map(|node| node.messages).sum::<u64>() / 1000 / 30;
    assert!(after < before * 2, "{before} links became {after}, with {messages} messages a second");
    assert!(messages <= 40, "the mean peer handled {messages} messages a second");
    assert_eq!(fabric.convictions, Default::default());
    fabric.starvation = ms(0);
    fabric.run(ms(5000));
    assert!((0..fabric.nodes.len()).all(|peer| fabric.has_majority(peer)));
}

#[test]
fn the_smallest_majority_soon_has_its_proofs_however_it_is_scattered() {
    for (seed, shape) in
        [vec![3; 3], vec![10; 4], vec![1; 60], sites(200, 20, 15)].iter().enumerate()
    {
        let mut fabric = Fabric::new(shape, seed as u64);
        let mut side = fabric.some(100);
        side.truncate(side.len() / 2 + 1);
        fabric.net.isolate(&side, true, true);
        fabric.run(ms(8000));
        for _ in 0..20 {
            fabric.run(ms(200));
            let is_right = |peer| fabric.has_majority(peer) == side.contains(&peer);
            assert!((0..fabric.nodes.len()).all(is_right), "{shape:?}");
        }
    }
}
