//! Two members that claim one address.

use crate::world::World;
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::PeerId;

/// Host 1 restarts with the address of host 2, which pauses at once.
fn restart_at_a_paused_peers_address(seed: u64, peers: usize, pause: u64) -> World {
    let mut world = World::running(seed, peers, 1);
    world.kill(1);
    world.converge(ms(10_000));
    world.hosts[1].identity.address = address(2);
    world.start(1);
    world.net.pause(2, ms(pause));
    world.run(ms(40_000));
    world
}

#[test]
fn a_peer_with_a_paused_peers_address_exits_and_leaves_that_one_up() {
    for (seed, pause) in (0..5).flat_map(|seed| [3000, 7000, 15_000].map(|it| (seed, it))) {
        let world = restart_at_a_paused_peers_address(seed, 5, pause);
        let cause = world.hosts[1].fatal.as_deref().unwrap_or_default();
        assert!(cause.contains("p2 answers at"), "seed {seed}, {pause} ms: {cause:?}");
        assert!(world.is_converged() && world.view(0).is_up(PeerId(2)));
    }
}

/// All lose power, and `p5` and `p6` come back with their names at the addresses of two that stay away.
#[test]
fn peers_that_restart_at_absent_peers_addresses_are_admitted() {
    for seed in 0..20 {
        let mut world = World::founded(seed, 7, 1);
        (0..7).for_each(|host| world.start(host));
        world.converge(ms(5000));
        world.name_all();
        (0..7).for_each(|host| world.cut_power(host));
        (0..3).for_each(|host| world.start(host));
        world.run(ms(1000));
        for (from, to) in [(5, 3), (6, 4)] {
            let disk = std::mem::replace(&mut world.hosts[from].bench.disk, Disk::new(0));
            world.house(from, to);
            world.restart_from(to, disk);
        }
        world.converge(ms(30_000));
    }
}
