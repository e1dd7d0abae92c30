//! Starts under DNS names that are late, or that only their own machines lead to them.

use crate::world::World;
use selvedge_membership::Membership;
use selvedge_testkit::ms;

fn named(seed: u64, peers: usize) -> World {
    let mut world = World::running(seed, peers, 3);
    world.name_all();
    for host in &mut world.hosts {
        host.identity.foothold.name = host.identity.foothold.anchor.clone();
    }
    world
}

/// A copy of the machine, which has its original's name for itself alone.
fn image(world: &mut World, from: usize) -> usize {
    let to = world.copy_host(from);
    world.hosts[to].identity.foothold = world.hosts[from].identity.foothold.clone();
    world.hosts[to].is_self_named = true;
    to
}

/// The peers go on at new addresses, to which their names lead.
fn move_with_names(world: &mut World, hosts: &[usize]) -> Vec<usize> {
    let moved = Vec::from_iter(hosts.iter().map(|&from| image(world, from)));
    for (&from, &to) in hosts.iter().zip(&moved) {
        world.kill(from);
        (world.hosts[from].is_self_named, world.hosts[to].is_self_named) = (true, false);
    }
    moved
}

#[test]
fn images_that_resolve_their_own_names_to_themselves_have_no_vote() {
    for seed in 0..20 {
        let mut world = named(seed, 5);
        let images = [1, 2].map(|from| image(&mut world, from));
        world.net.partition(&[0, 1, 2]);
        world.run(ms(8000));
        images.iter().for_each(|&at| world.start(at));
        world.run(ms(30_000));
        for at in images {
            let cause = world.hosts[at].machine.as_ref().unwrap().wait_as_stray();
            assert!(cause.is_some_and(|it| it.contains("it leads to")), "seed {seed}");
            assert_eq!(world.hosts[at].trust_level, None);
        }
    }
}

#[test]
fn nor_has_an_image_of_a_large_host_whose_peers_share_its_resolver() {
    const EACH: usize = 9;
    let (mut world, _) = World::planned(1, 3 * EACH, 3, Default::default());
    for (at, host) in world.hosts.iter_mut().enumerate() {
        host.identity.name = format!("h{}-{}", at / EACH, at % EACH).into();
    }
    world.found_as_named();
    (0..3 * EACH).for_each(|at| world.start(at));
    world.converge(ms(10_000));
    world.name_all();
    world.run(ms(3000));
    let images = Vec::from_iter((EACH..2 * EACH).map(|from| image(&mut world, from)));
    images.iter().for_each(|&at| world.hosts[at].resolver = Some(1));
    world.net.partition(&Vec::from_iter(0..2 * EACH));
    world.run(ms(8000));
    images.iter().for_each(|&at| world.start(at));
    world.run(ms(30_000));
    assert!(images.iter().all(|&at| world.hosts[at].trust_level.is_none()));
    assert!(
        images.iter().all(|&at| world.hosts[at].machine.as_ref().unwrap().listed_at().is_some())
    );
}

#[test]
fn nor_have_the_machines_that_such_names_have_left() {
    for (seed, peers) in (0..5).flat_map(|seed| [2, 3, 5].map(|peers| (seed, peers))) {
        let (mut world, old) = (named(seed, peers), Vec::from_iter(0..peers));
        move_with_names(&mut world, &old).into_iter().for_each(|at| world.start(at));
        world.converge(ms(30_000));
        world.net.partition(&old);
        old.iter().for_each(|&at| world.start(at));
        world.run(ms(30_000));
        assert!(old.iter().all(|&at| world.hosts[at].trust_level.is_none()), "seed {seed}");
    }
}

#[test]
fn a_name_that_no_other_machine_knows_counts_at_the_listed_address() {
    let mut world = named(1, 3);
    world.hosts.iter_mut().for_each(|host| host.is_self_named = true);
    (0..3).for_each(|at| world.cut_power(at));
    (0..3).for_each(|at| world.start(at));
    world.converge(ms(2000));
}

#[test]
fn a_start_before_its_record_has_followed_keeps_its_name() {
    let mut world = named(1, 3);
    let foothold = world.hosts[1].identity.foothold.clone();
    world.kill(1);
    world.hosts[1].identity.foothold.anchor = None;
    world.start(1);
    world.converge(ms(10_000));
    world.run(ms(2000));
    world.hosts[1].identity.foothold = foothold;
    let moved = move_with_names(&mut world, &[0, 1, 2]);
    moved.into_iter().for_each(|at| world.start(at));
    world.converge(ms(20_000));
}

#[test]
fn an_old_folder_counts_its_fellows_at_their_new_addresses() {
    for seed in 0..20 {
        let mut world = named(seed, 3);
        let (old, mut hosts) = (world.hosts[0].bench.disk.clone(), vec![0, 1, 2]);
        for is_old in [false, true] {
            hosts.iter().for_each(|&at| world.with(at, Membership::stop));
            world.run(ms(6000));
            hosts = move_with_names(&mut world, &hosts);
            if is_old {
                world.hosts[hosts[0]].bench.disk = old.clone();
            }
            hosts.iter().for_each(|&at| world.start(at));
            world.converge(ms(30_000));
        }
    }
}
