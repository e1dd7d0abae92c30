//! Random faults on random fabrics. The world checks for forks throughout.

use crate::world::World;
use selvedge_membership::{MemberRequest, Membership, Tuning};
use selvedge_store::testing::Disk;
use selvedge_testkit::ms;
use selvedge_types::operation::Order;
use selvedge_types::{Rng, TrustLevel};

/// What the last host but one suffers beside the others' faults.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    None,
    Wiped,
    /// An order accepts unseen rollbacks, so the last host is wiped in such a run, and not rolled back.
    Lost,
}

fn strike(world: &mut World, old_disk: &mut Disk, fate: Fate, step: u32) {
    let peers = world.hosts.len();
    let host = world.rng.below(peers as u64) as usize;
    let other = world.rng.below(peers as u64) as usize;
    match world.rng.below(if fate == Fate::None { 14 } else { 16 }) {
        _ if world.hosts[host].machine.is_none() => world.start(host),
        0 => world.kill(host),
        1 => world.cut_power(host),
        2 => {
            let span = world.rng.between(ms(100), ms(7000));
            world.net.pause(host, span);
        }
        3 => world.net.partition(&Vec::from_iter(host.min(other)..=host.max(other))),
        4 => world.net.cuts.extend((0..other).filter(|&to| to != host).map(|to| (host, to))),
        5 | 6 => world.net.heal(),
        7 => world.with(host, Membership::stop),
        8 => world.hosts[host].disk_delay = world.rng.pick(&[ms(1), ms(300)]),
        9 => world.hosts[host].bench.disk.full ^= true,
        // Only the last host is ever rolled back, which is within the allowance at any size.
        10 => *old_disk = world.hosts[peers - 1].bench.disk.clone(),
        11 if fate == Fate::Lost => world.restart_from(peers - 1, Disk::new(0)),
        14 | 15 if fate == Fate::Wiped => world.restart_from(peers - 2, Disk::new(0)),
        // It may be running, and comes back. What only it has is not given up before the wipe.
        14 | 15 if world.hosts[peers - 1].trust_level == Some(TrustLevel::Trusted) => {
            let order = Order::DeclareLost(format!("p{}", peers - 2).into());
            world.with(host, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        }
        11 if peers > 1 => world.restart_from(peers - 1, old_disk.clone()),
        _ => {
            let order = Order::DeclareRoles { kind: format!("k{step}").into(), count: 1 };
            world.with(host, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
        }
    }
}

fn survive(seed: u64, fate: Fate) {
    let mut rng = Rng::new(seed);
    // Those who forget must be no majority.
    let peers = match fate {
        Fate::None => rng.pick(&[1, 2, 3, 3, 4, 5, 5, 7, 12, 36]),
        Fate::Wiped | Fate::Lost => rng.pick(&[4, 5, 5, 6, 7, 9]),
    };
    let mut world = World::founded(seed, peers, rng.pick(&[1, 3, 7]));
    world.tuning = Tuning::draw(&mut rng);
    let mut old_disk = world.hosts[peers - 1].bench.disk.clone();
    (0..peers).for_each(|host| world.start(host));
    for step in 0..60 {
        strike(&mut world, &mut old_disk, fate, step);
        let longest = rng.pick(&[5, 200, 2000]);
        world.run(rng.between(ms(0), ms(longest)));
    }
    world.net.heal();
    for host in &mut world.hosts {
        (host.disk_delay, host.bench.disk.full) = (ms(1), false);
    }
    // Pauses and stops run out.
    world.run(ms(10_000));
    for host in 0..peers {
        assert_eq!(world.hosts[host].fatal, None);
        if world.hosts[host].machine.is_none() {
            world.start(host);
        }
    }
    world.converge(ms(5000));
}

fn survive_all(fate: Fate) {
    let seeds = std::env::var("SEEDS").map_or(200, |count| count.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(|| survive(seed, fate)).is_err();
    let failed = (0..seeds).filter(fails);
    assert_eq!(failed.collect::<Vec<u64>>(), [0; 0]);
}

#[test]
fn one_chain_and_recovery_after_any_faults() {
    survive_all(Fate::None);
}

#[test]
fn one_chain_and_recovery_with_a_wiped_voter_beside_a_rolled_back_one() {
    survive_all(Fate::Wiped);
}

#[test]
fn one_chain_and_recovery_with_a_lost_voter_beside_a_wiped_one() {
    survive_all(Fate::Lost);
}
