//! The history that a take-over has replaced, and the fabric of which one was only a rehearsal.

use crate::moves::{copy, give_take_over, make_images, start_copies, take_over};
use crate::world::World;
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
