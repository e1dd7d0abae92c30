//! Who gets a conviction, and how soon.

use crate::fabric::{Fabric, sites};
use selvedge_testkit::ms;
use selvedge_types::PeerId;
use selvedge_view::Cause;

fn shapes() -> Vec<Vec<usize>> {
    let small = [vec![3], vec![1, 1, 1], vec![5, 1, 1], vec![2, 2, 2], vec![12], vec![1; 40]];
    small.into_iter().chain([sites(200, 20, 15)]).collect()
}

#[test]
fn a_killed_peer_gets_a_conviction_within_a_few_round_trips() {
    for (shape, seed) in shapes().iter().flat_map(|shape| (0..8).map(move |seed| (shape, seed))) {
        let mut fabric = Fabric::new(shape, seed);
        let proposer = fabric.view.proposer().unwrap().0 as usize;
        let anyone = fabric.rng.below(fabric.nodes.len() as u64) as usize;
        let (victim, began) = (if seed == 0 { proposer } else { anyone }, fabric.net.now());
        fabric.kill(victim);
        fabric.run(ms(6000));
        let limit = if shape.len() == 1 { ms(3) } else { ms(240) };
        assert!(fabric.conviction_time(&[victim], began) <= limit, "{shape:?} {seed}");
        assert_eq!((fabric.convictions[&victim].1, fabric.lapses), (Cause::Refused, 0));
    }
}

#[test]
fn a_silent_peer_gets_a_conviction_after_the_longest_pause() {
    for (shape, seed) in shapes().iter().flat_map(|shape| (0..8).map(move |seed| (shape, seed))) {
        let mut fabric = Fabric::new(shape, seed);
        let (victim, began) =
            (fabric.rng.below(fabric.nodes.len() as u64) as usize, fabric.net.now());
        fabric.power_off(&[victim]);
        fabric.run(ms(8000));
        let time = fabric.conviction_time(&[victim], began);
        assert!(ms(4250) < time && time < ms(5350), "{shape:?} {seed} {time:?}");
        assert_eq!(fabric.lapses, 0, "{shape:?} {seed}");
    }
}

#[test]
fn a_silent_site_gets_a_conviction_in_about_half_a_second() {
    for shape in [sites(200, 20, 15), vec![10, 10, 10], vec![8, 9]] {
        for seed in 0..10 {
            let mut fabric = Fabric::new(&shape, seed);
            let (site, began) = (fabric.site(0), fabric.net.now());
            fabric.power_off(&site);
            fabric.run(ms(8000));
            let time = fabric.conviction_time(&site, began);
            assert!(time < ms(650), "{shape:?} {seed} {time:?}");
            assert_eq!(fabric.lapses, 0, "{shape:?} {seed}");
        }
    }
}

#[test]
fn a_site_that_sends_and_hears_nothing_gets_one_too() {
    for seed in 0..10 {
        let mut fabric = Fabric::new(&[10, 10, 10], seed);
        let (site, began) = (fabric.site(0), fabric.net.now());
        fabric.net.isolate(&site, false, true);
        fabric.run(ms(2000));
        assert!(fabric.conviction_time(&site, began) < ms(750), "{seed}");
    }
}

#[test]
fn a_site_is_watched_as_closely_while_its_beacon_is_paused() {
    for seed in 0..10 {
        let mut fabric = Fabric::new(&[10, 10, 10], seed);
        let site = fabric.site(0);
        fabric.net.pause(site[0], ms(4000));
        fabric.run(ms(1000));
        assert!(fabric.convictions.is_empty(), "{seed}");
        let began = fabric.net.now();
        fabric.power_off(&site);
        fabric.run(ms(2000));
        assert!(fabric.conviction_time(&site, began) < ms(650), "{seed}");
    }
}

#[test]
fn a_beacon_that_keeps_stalling_is_left_for_another() {
    let mut fabric = Fabric::new(&[16; 5], 1);
    let site = fabric.site(0);
    let mut messages = |stall| {
        fabric.nodes.iter_mut().for_each(|node| node.messages = 0);
        for _ in 0..40 {
            fabric.net.pause(site[0], ms(stall));
            fabric.run(ms(430));
        }
        site.iter().map(|&peer| fabric.nodes[peer].messages).min().unwrap()
    };
    let (calm, stalling) = (messages(0), messages(140));
    assert!(stalling < calm * 3 / 2, "{calm} became {stalling}");
}

#[test]
fn an_idle_peer_wakes_for_little_but_its_probes() {
    for (shape, most) in [(vec![10; 10], 12), (vec![67; 6], 8)] {
        let mut fabric = Fabric::new(&shape, 1);
        fabric.run(ms(10_000));
        let wakeups: u64 = fabric.nodes.iter().map(|node| node.wakeups).sum();
        assert!(wakeups <= most * 10 * fabric.nodes.len() as u64, "{shape:?}: {wakeups}");
    }
}

#[test]
fn four_thousand_peers_lose_their_largest_site() {
    let mut fabric = Fabric::new(&sites(4000, 60, 300), 1);
    let (site, began) = (fabric.site(0), fabric.net.now());
    fabric.power_off(&site);
    fabric.run(ms(6000));
    assert!(fabric.conviction_time(&site, began) < ms(650));
    assert_eq!(fabric.lapses, 0);
}

#[test]
fn pauses_bring_no_conviction_even_on_busy_machines() {
    for (shape, jitter) in shapes().iter().flat_map(|shape| [(shape, 0), (shape, 100)]) {
        let mut fabric = Fabric::new(shape, jitter);
        fabric.jitter = ms(jitter);
        (0..20).for_each(|_| fabric.storm(if shape == &[3] { 34 } else { 20 }));
        assert!(fabric.convictions.is_empty(), "{shape:?} {:?}", fabric.convictions);
    }
}

#[test]
fn lost_beats_do_not_add_to_the_pause_that_follows() {
    for step in 1..40 {
        let mut fabric = Fabric::new(&[10; 4], 1);
        fabric.lossy = Some(5);
        fabric.run(ms(step * 70));
        fabric.net.pause(5, ms(4000));
        fabric.run(ms(6000));
        assert!(fabric.convictions.is_empty(), "{step}");
    }
}

#[test]
fn short_stalls_everywhere_bring_no_conviction() {
    let mut fabric = Fabric::new(&sites(200, 20, 15), 1);
    (0..300).for_each(|_| fabric.stutter(70));
    assert_eq!((fabric.convictions.len(), fabric.lapses), (0, 0));
}

#[test]
fn a_stall_of_the_whole_machine_brings_no_conviction() {
    for stall in [100, 400, 1000, 4000, 20_000] {
        let mut fabric = Fabric::new(&sites(200, 20, 15), stall);
        for peer in 0..200 {
            let span = fabric.rng.between(ms(stall), ms(stall + 100));
            fabric.net.pause(peer, span);
        }
        fabric.run(ms(stall + 7000));
        assert!(fabric.convictions.is_empty(), "{stall} {:?}", fabric.convictions);
    }
}

#[test]
fn a_conviction_arises_when_the_first_aggregators_are_among_the_dead() {
    let mut fabric = Fabric::new(&sites(200, 20, 15), 1);
    let dead: Vec<usize> = fabric.view.succession()[..40].iter().map(|p| p.0 as usize).collect();
    fabric.power_off(&dead);
    let began = fabric.net.now();
    fabric.run(ms(25_000));
    fabric.conviction_time(&dead, began);
}

#[test]
fn only_the_minority_gets_convictions_whichever_way_it_is_cut() {
    for (mute, deaf) in [(true, true), (true, false), (false, true)] {
        for seed in 0..6 {
            let mut fabric = Fabric::new(&sites(200, 20, 15), seed);
            let side = match seed % 3 {
                0 => vec![fabric.view.proposer().unwrap().0 as usize],
                1 => (0..7).flat_map(|site| fabric.site(site)).collect(),
                _ => fabric.some(30),
            };
            let began = fabric.net.now();
            fabric.net.isolate(&side, mute, deaf);
            fabric.run(ms(20_000));
            fabric.conviction_time(&side, began);
            let settled = fabric.view.version();
            fabric.run(ms(15_000));
            assert_eq!(fabric.view.version(), settled, "the verdict must be stable");

            fabric.net.heal();
            fabric.run(ms(4000));
            assert_eq!(fabric.view.up_count(), 200, "{mute} {deaf} {seed}");
            fabric.run(ms(7000));
            fabric.conviction_time(&side, began);
        }
    }
}

#[test]
fn a_cut_that_heals_never_brings_a_conviction_against_the_majority() {
    for seed in 0..30 {
        let mut fabric = Fabric::new(&sites(200, 20, 15), seed);
        let side: Vec<usize> = (5..12).flat_map(|site| fabric.site(site)).collect();
        fabric.net.isolate(&side, true, true);
        fabric.run(ms(100 + seed * seed * 7));
        fabric.net.heal();
        fabric.run(ms(8000));
        assert!(fabric.convictions.keys().all(|peer| side.contains(peer)), "{seed}");
        assert_eq!(fabric.view.up_count(), 200);
    }
}

#[test]
fn a_partial_cut_ends_in_a_stable_view() {
    for seed in 0..10 {
        let mut fabric = Fabric::new(&sites(200, 20, 15), seed);
        let side = if seed % 2 == 0 { fabric.site(3) } else { fabric.some(3) };
        let lost = fabric.some(40);
        let parts = move |a, b| side.contains(&a) && !side.contains(&b) && lost.contains(&b);
        fabric.net.cut_rule = Box::new(move |a, b| parts(a, b) || parts(b, a));
        fabric.run(ms(40_000));
        let settled = fabric.view.version();
        fabric.run(ms(30_000));
        assert_eq!(fabric.view.version(), settled, "{seed}");
        assert!(fabric.view.up_count() >= 180);
    }
}

#[test]
fn the_last_up_peer_gives_convictions_alone() {
    let mut fabric = Fabric::new(&[1; 5], 1);
    fabric.net.isolate(&[3, 4], true, true);
    fabric.run(ms(7000));
    fabric.power_off(&[0, 1]);
    fabric.run(ms(3000));
    fabric.net.heal();
    fabric.run(ms(20_000));
    let up: Vec<u32> = (0..5).filter(|&peer| fabric.view.is_up(PeerId(peer))).collect();
    assert_eq!(up, [2, 3, 4]);
}

#[test]
fn monitors_whose_every_turn_is_late_still_convict_a_silent_site() {
    for seed in 0..4 {
        let mut fabric = Fabric::new(&[10, 10, 10], seed);
        fabric.starvation = ms(300);
        fabric.run(ms(5000));
        let (site, began) = (fabric.site(0), fabric.net.now());
        fabric.power_off(&site);
        fabric.run(ms(30_000));
        let time = fabric.conviction_time(&site, began);
        assert!(time < ms(6000), "{seed} {time:?}");
    }
}
