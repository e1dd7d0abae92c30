//! The history that a take-over has replaced, and the fabric of which one was only a rehearsal.

use crate::moves::{copy, give_take_over, make_images, start_copies, take_over};
use crate::world::World;
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};

#[test]
fn forgotten_machines_that_reboot_stop_even_if_they_have_had_a_majority() {
    for (seed, peers) in (0..16).flat_map(|seed| [1, 2, 3, 5, 9].map(|peers| (seed, peers))) {
        let [is_cut, has_restarted] = [1, 2].map(|bit| seed & bit != 0);
        let mut world = World::running(seed, peers, 3);
        let new = make_images(&mut world, peers);
        start_copies(&mut world, &new);
        world.run(ms(5000));
        take_over(&mut world, new[0]);
        world.run(ms(3000));
        if has_restarted {
            start_copies(&mut world, &new);
            world.converge(ms(10_000));
        }
        if is_cut {
            world.net.partition(&new);
        }
        (0..peers).for_each(|at| world.start(at));
        if is_cut {
            world.run(ms(60_000));
            assert!((0..peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
            world.net.heal();
        }
        world.until(ms(2000), |world| (0..peers).all(|at| !world.serves(at)));
        world.run(ms(15_000));
        for host in &world.hosts[..peers] {
            assert!(host.fatal.as_ref().is_some_and(|it| it.contains("which has replaced that")));
        }
        assert!(new.iter().all(|&at| world.serves(at)), "seed {seed}, {peers} peers");
    }
}

#[test]
fn so_do_those_whose_names_have_followed_them_to_other_addresses() {
    for seed in 0..8 {
        let mut world = World::running(seed, 3, 3);
        world.name_all();
        let new = make_images(&mut world, 3);
        start_copies(&mut world, &new);
        world.run(ms(5000));
        take_over(&mut world, new[0]);
        let old = copy(&mut world, 0..3);
        for (from, &to) in old.iter().enumerate() {
            world.hosts[to].identity.foothold.anchor =
                world.hosts[from].identity.foothold.anchor.take();
            world.hosts[to].identity.seeds = old.iter().copied().map(address).collect();
        }
        old.iter().for_each(|&at| world.start(at));
        world.run(ms(5000));
        assert!(old.iter().all(|&at| !world.serves(at)), "seed {seed}");
        assert!(new.iter().all(|&at| world.serves(at)), "seed {seed}");
    }
}

#[test]
fn a_take_over_is_remembered_once_each_of_its_folders_is_replaced() {
    let mut world = World::running(1, 3, 3);
    let new = make_images(&mut world, 3);
    start_copies(&mut world, &new);
    world.run(ms(5000));
    take_over(&mut world, new[0]);
    for &at in &new {
        world.kill(at);
        world.hosts[at].bench.disk = Disk::new(0);
        world.start(at);
        world.converge(ms(30_000));
        world.run(ms(3000));
    }
    (0..3).for_each(|at| world.start(at));
    world.run(ms(30_000));
    assert!((0..3).all(|at| !world.serves(at)), "the old machines serve");
}

#[test]
#[should_panic(expected = "an old machine has served")]
fn known_issue_old_machines_within_reach_serve_until_the_next_greeting() {
    for seed in 0..8 {
        let mut world = World::running(seed, 3, 3);
        let new = make_images(&mut world, 3);
        start_copies(&mut world, &new);
        world.run(ms(5000));
        take_over(&mut world, new[0]);
        world.run(ms(3000 + seed * 125));
        (0..3).for_each(|at| world.start(at));
        for _ in 0..200 {
            world.run(ms(10));
            assert!(!world.serves(0), "an old machine has served");
        }
    }
}

#[test]
fn a_rehearsal_does_not_stop_a_fabric_of_two_of_which_one_has_rebooted_before_they_meet() {
    for (seed, reboot_after) in (1..9).flat_map(|seed| [(seed, ms(0)), (seed, ms(10_000))]) {
        let mut world = World::running(seed, 2, 3);
        let copies = copy(&mut world, 0..2);
        world.net.partition(&copies);
        start_copies(&mut world, &copies);
        world.run(ms(5000));
        give_take_over(&mut world, copies[0]);
        world.run(reboot_after);
        world.cut_power(1);
        world.run(ms(6000));
        world.start(1);
        world.run(ms(5000));
        assert!(world.serves(0) && world.serves(1));
        world.net.heal();
        world.run(ms(25_000));
        assert!(world.serves(0) && world.serves(1), "it has stopped: {seed}, {reboot_after:?}");
    }
}

#[test]
fn a_rehearsal_stops_nobody_for_a_wrong_clock_of_a_peer_that_took_no_part() {
    for seed in 0..8 {
        let mut world = World::running(seed, 3, 3);
        let copies = copy(&mut world, 0..3);
        world.net.partition(&copies);
        (0..3).for_each(|at| world.cut_power(at));
        (0..3).for_each(|at| world.start(at));
        start_copies(&mut world, &copies);
        world.run(ms(10_000));
        give_take_over(&mut world, copies[0]);
        world.run(ms(10_000));
        let late = copies[2];
        world.kill(late);
        world.hosts[late].bench.disk = Disk::new(0);
        world.hosts[late].clock_error_ms = 2 * 3_600_000;
        world.start(late);
        world.run(ms(30_000));
        world.net.heal();
        (0..3).for_each(|at| copies[..2].iter().for_each(|&copy| world.net.cut(at, copy)));
        world.run(ms(25_000));
        assert!((0..6).all(|at| world.serves(at)), "a real peer has stopped: seed {seed}");
        let strangers = world.hosts[late].machine.as_ref().unwrap().strangers(world.net.now());
        assert!(!strangers.is_empty(), "it has greeted nobody: seed {seed}");
    }
}

/// It ran throughout, but had no majority from before the take-over until the others rebooted.
#[test]
fn an_old_peer_that_was_never_stopped_does_not_keep_the_forgotten_ones_going() {
    for seed in 0..8 {
        let mut world = World::running(seed, 3, 3);
        let copies = copy(&mut world, 0..3);
        world.net.partition(&copies);
        (1..3).for_each(|at| world.cut_power(at));
        start_copies(&mut world, &copies);
        world.run(ms(5000));
        give_take_over(&mut world, copies[0]);
        world.run(ms(10_000));
        (1..3).for_each(|at| world.start(at));
        world.run(ms(5000));
        assert!((0..3).all(|at| world.serves(at)), "seed {seed}");
        world.net.heal();
        world.until(ms(2000), |world| (1..3).all(|at| !world.serves(at)));
        world.run(ms(20_000));
        assert!(world.hosts[..3].iter().all(|it| it.fatal.is_some()), "seed {seed}");
        assert!(copies.iter().all(|&at| world.serves(at)), "seed {seed}");
    }
}

#[test]
fn a_rehearsal_on_copies_never_halts_the_running_fabric() {
    for (seed, peers) in (0..16).flat_map(|seed| [1, 3, 5, 9].map(|peers| (seed, peers))) {
        let [has_stopped, has_rolled] = [1, 2].map(|bit| seed & bit != 0);
        let (mut world, real) = (World::running(seed, peers, 3), Vec::from_iter(0..peers));
        let copies = copy(&mut world, 0..peers);
        world.hosts.iter_mut().for_each(|host| host.identity.sole.may_act_alone = peers == 1);
        for &at in &copies {
            world.hosts[at].identity.seeds = copies.iter().copied().map(address).collect();
        }
        if has_stopped {
            start_copies(&mut world, &real);
        }
        world.net.partition(&copies);
        start_copies(&mut world, &copies);
        world.run(ms(5000));
        give_take_over(&mut world, copies[0]);
        world.run(ms(10_000));
        for &at in real.iter().filter(|_| has_rolled && peers > 1) {
            start_copies(&mut world, &[at]);
            world.run(ms(5000));
        }
        world.net.heal();
        // The second time, both sides have lost power since they met.
        for _ in 0..2 {
            world.run(ms(25_000));
            for (at, host) in world.hosts.iter().enumerate() {
                assert!(world.serves(at), "seed {seed}, {peers} peers: {:?}", host.fatal);
                let strangers = host.machine.as_ref().unwrap().strangers(world.net.now());
                assert!(!strangers.is_empty(), "seed {seed}, {peers} peers: {at} names nobody");
            }
            (0..2 * peers).for_each(|at| world.cut_power(at));
            start_copies(&mut world, &copies);
            world.run(ms(5000));
            start_copies(&mut world, &real);
        }
    }
}
