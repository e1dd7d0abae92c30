//! When views wait for votes, when they don't, and what ends the wait.

use crate::world::World;
use selvedge_membership::MemberRequest;
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::operation::Order;
use selvedge_types::{PeerId, Rng};

fn declare_lost(world: &mut World, host: usize, peer: usize) {
    let order = Order::DeclareLost(format!("p{peer}").into());
    world.with(host, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
}

fn reboot(world: &mut World, host: usize) {
    world.cut_power(host);
    world.start(host);
}

/// Checks that no view is decided for a while, and that some peer says whom it waits for.
#[track_caller]
fn assert_waits_for(world: &mut World, peers: &[u32]) {
    let newest = world.newest();
    world.run(ms(20_000));
    assert_eq!(world.newest(), newest);
    let machines = world.hosts.iter().filter_map(|host| host.machine.as_ref());
    let told = Vec::from_iter(machines.map(|machine| machine.waiting_for(world.net.now())));
    assert!(told.contains(&peers.iter().copied().map(PeerId).collect()), "{told:?}");
}

/// A fabric whose last `dead` peers are down.
fn with_dead(peers: usize, dead: usize) -> World {
    let mut world = World::running(1, peers, 1);
    (peers - dead..peers).for_each(|host| world.cut_power(host));
    world.converge(ms(20_000));
    world.run(ms(2000));
    world
}

#[test]
fn reboots_beside_dead_peers_stop_views_only_in_a_bare_majority_of_an_odd_roster() {
    for (peers, dead, waits) in
        [(3, 1, true), (4, 1, false), (5, 1, false), (5, 2, true), (6, 2, false)]
    {
        for rebooted in 1..=peers - dead {
            let mut world = with_dead(peers, dead);
            (0..rebooted).for_each(|host| reboot(&mut world, host));
            if waits {
                assert_waits_for(&mut world, &Vec::from_iter((peers - dead) as u32..peers as u32));
                declare_lost(&mut world, 0, peers - 1);
            }
            world.converge(ms(10_000));
        }
    }
}

#[test]
fn a_lost_member_is_waited_for_again_beside_a_rebooted_or_blank_one() {
    let mut world = with_dead(3, 1);
    declare_lost(&mut world, 0, 2);
    world.run(ms(2000));
    reboot(&mut world, 1);
    assert_waits_for(&mut world, &[2]);
    declare_lost(&mut world, 0, 2);
    world.converge(ms(10_000));
    world.restart_from(1, Disk::new(0));
    assert_waits_for(&mut world, &[2]);
    declare_lost(&mut world, 0, 1);
    assert_waits_for(&mut world, &[2]);
    declare_lost(&mut world, 0, 2);
    world.converge(ms(10_000));
}

#[test]
fn a_majority_of_empty_folders_waits_for_the_real_ones_or_for_an_order() {
    for is_a_slip in [true, false] {
        let mut world = World::running(1, 3, 1);
        world.cut_power(2);
        world.converge(ms(20_000));
        world.run(ms(2000));
        let real = [0, 1].map(|host| world.hosts[host].bench.disk.clone());
        let before = world.chain.clone();
        if !is_a_slip {
            // The views that only the two had are given up with them.
            world.chain.pop_last();
        }
        (0..2).for_each(|host| world.kill(host));
        (0..2).for_each(|host| world.restart_from(host, Disk::new(0)));
        world.start(2);
        assert_waits_for(&mut world, &[0, 1]);
        if is_a_slip {
            assert_eq!(world.chain, before);
            (0..).zip(real).for_each(|(host, disk)| world.restart_from(host, disk));
        } else {
            declare_lost(&mut world, 2, 0);
        }
        world.converge(ms(10_000));
    }
}

/// Restarts `hosts` with disks whose reads fail, and says which of them have given up 3 minutes later.
fn forgetters(world: &mut World, hosts: &[usize]) -> Vec<usize> {
    for &host in hosts {
        world.hosts[host].bench.disk.failing_reads = u32::MAX;
        reboot(world, host);
    }
    world.run(ms(180_000));
    let has_view = |&host: &usize| world.hosts[host].machine.as_ref().unwrap().view().is_some();
    hosts.iter().copied().filter(has_view).collect()
}

#[test]
fn a_start_gives_up_on_unreadable_votes_only_if_views_can_do_without_them() {
    for peers in [2, 3, 5] {
        assert_eq!(forgetters(&mut World::running(1, peers, 1), &[0]), [0]);
    }
    let mut world = World::running(1, 3, 1);
    (1..3).for_each(|host| reboot(&mut world, host));
    assert_eq!(forgetters(&mut world, &[0]), [0; 0], "one of the others may have an old disk");
    declare_lost(&mut world, 1, 0);
    world.run(ms(60_000));
    assert!(world.hosts[0].machine.as_ref().unwrap().view().is_some());

    let mut world = World::running(1, 3, 1);
    assert_eq!(forgetters(&mut world, &[0, 1]), [0; 0]);
    (0..2).for_each(|host| world.hosts[host].bench.disk.failing_reads = 0);
    world.converge(ms(60_000));
}

/// To the two that run at the end, this looks just like a reboot beside a lost peer.
#[test]
fn two_lost_peers_that_return_in_turn_do_not_fork_the_chain_beside_an_old_disk() {
    let mut world = with_dead(3, 1);
    declare_lost(&mut world, 0, 2);
    world.run(ms(2000));
    world.cut_power(1);
    let old = world.hosts[0].bench.disk.clone();
    world.start(2);
    assert_waits_for(&mut world, &[1]);
    declare_lost(&mut world, 0, 1);
    world.converge(ms(10_000));
    world.cut_power(2);
    world.restart_from(0, old);
    world.start(1);
    assert_waits_for(&mut world, &[2]);
    world.start(2);
    world.converge(ms(20_000));
}

#[test]
fn naming_those_that_views_wait_for_frees_any_majority() {
    for seed in 0..400 {
        let peers = 3 + seed as usize % 5;
        let lost = seed as usize / 5 % peers.div_ceil(2);
        let mut world = with_dead(peers, lost);
        (peers - lost..peers).for_each(|peer| declare_lost(&mut world, 0, peer));
        world.run(ms(2000));
        let (mut rng, mut running) = (Rng::new(seed), Vec::from_iter(0..peers));
        rng.shuffle(&mut running);
        for host in running.split_off(peers - rng.below(peers.div_ceil(2) as u64) as usize) {
            world.cut_power(host);
        }
        // One folder is left, and the seeds lead to it.
        let keeper = running[0];
        for &host in &running {
            world.hosts[host].identity.seeds = vec![address(keeper)];
            match rng.below(3) {
                0 if host != keeper => world.restart_from(host, Disk::new(0)),
                1 if world.hosts[host].machine.is_some() => {}
                _ => reboot(&mut world, host),
            }
        }
        if !world.is_converged() {
            // What only the others had may be given up.
            world.chain.clear();
        }
        for turn in 0..peers {
            world.run(ms(12_000));
            let machines = world.hosts.iter().filter_map(|host| host.machine.as_ref());
            let mut told = machines.map(|machine| machine.waiting_for(world.net.now()));
            let Some(awaited) = told.find(|peers| !peers.is_empty()) else { break };
            let order = Order::DeclareLost(format!("p{}", awaited[turn % awaited.len()].0).into());
            world.with(rng.pick(&running), |machine, cx| _ = machine.take_order(cx, order, cx.now));
        }
        world.converge(ms(12_000));
    }
}

/// Proposers with quick disks must not outbid each other before the slow ones have voted.
#[test]
fn views_go_on_if_a_quorum_needs_disks_much_slower_than_the_proposers() {
    for seed in 0..8 {
        let mut world = World::running(seed, 20, 3);
        (0..20).for_each(|host| world.cut_power(host));
        let before = world.newest();
        for host in 0..12 {
            world.start(host);
            world.hosts[host].disk_delay = ms(if host % 2 == 1 { 2500 } else { 1 });
        }
        world.until(ms(60_000), |world| world.newest() > before);
    }
}
