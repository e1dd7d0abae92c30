//! The grace times pass whatever restarts go on.

use crate::world::World;
use selvedge_membership::{MemberRequest, Membership};
use selvedge_testkit::ms;
use selvedge_types::{Duration, PeerId, ViewVersion};
use selvedge_view::{Condition, CopyReports, Disk, Grace, Member};

const GRACE: Duration = Duration::from_secs(120);
const REMOVAL: Duration = Duration::from_secs(600);

fn fabric(peers: usize) -> World {
    let grace = Grace { peer: GRACE, site: GRACE, removal: REMOVAL };
    let mut world = World::founded_with(1, peers, 1, grace);
    (0..peers).for_each(|host| world.start(host));
    world.converge(ms(5000));
    world.run(ms(3000));
    world
}

/// Restarts all hosts but the last, `at_once` of them every 5 s, until the last `is_done`.
fn roll(
    world: &mut World,
    at_once: usize,
    is_orderly: bool,
    is_done: fn(&Member) -> bool,
) -> Duration {
    let (began, last) = (world.net.now(), world.hosts.len() - 1);
    let mut turns = (0..last).cycle();
    while !is_done(world.view(0).member(PeerId(last as u32)).unwrap()) {
        assert!(world.net.now() - began < REMOVAL * 3, "the time never passes");
        let hosts = Vec::from_iter(turns.by_ref().take(at_once));
        for &host in &hosts {
            if is_orderly { world.with(host, Membership::stop) } else { world.cut_power(host) }
        }
        world.until(ms(5000), |world| hosts.iter().all(|&it| world.hosts[it].machine.is_none()));
        hosts.iter().for_each(|&host| world.start(host));
        for _ in 0..5 {
            world.run(ms(1000));
            // There is no data, so no holder lacks any.
            let reports = CopyReports {
                seen: ViewVersion(world.newest()),
                checked: ViewVersion(world.newest()),
                ..CopyReports::default()
            };
            for host in 0..last {
                world.with(host, |machine, cx| machine.on_copies(cx.now, || reports.clone()));
            }
        }
    }
    world.net.now() - began
}

#[test]
fn a_dead_peer_is_out_after_its_time_although_no_process_lives_that_long() {
    for (peers, at_once, is_orderly) in [(5, 1, true), (5, 1, false), (9, 1, true), (7, 6, false)] {
        let mut world = fabric(peers);
        world.kill(peers - 1);
        let took = roll(&mut world, at_once, is_orderly, |member| member.out);
        assert!(
            GRACE <= took && took < GRACE * 3 / 2,
            "{peers}, {at_once}, {is_orderly}: {took:?}"
        );
    }
}

#[test]
fn a_failing_disk_is_out_after_its_time_although_the_proposer_keeps_changing() {
    let mut world = fabric(5);
    let disk = Disk { condition: Condition::Failing, ..Disk::default() };
    world.with(4, |machine, cx| machine.request_edit(cx, MemberRequest::Disk(disk)));
    let took = roll(&mut world, 2, false, |member| member.out);
    assert!(ms(15_000) <= took && took <= ms(25_000), "{took:?}");
}

#[test]
fn a_dead_peer_is_removed_after_its_time_although_all_others_keep_rebooting() {
    let mut world = fabric(7);
    // Nothing moves slots here, so the dead peer is one that never got any.
    let joiner = world.add_host();
    world.start(joiner);
    world.converge(ms(5000));
    world.kill(joiner);
    let took = roll(&mut world, 7, false, |member| !member.is_listed());
    assert!(REMOVAL <= took && took < REMOVAL * 3 / 2, "{took:?}");
}

/// Checks that the last host, which is down, still has most of its time once the others are back.
fn assert_has_its_time(world: &mut World) {
    let last = PeerId(world.hosts.len() as u32 - 1);
    world.converge(ms(20_000));
    let took = world.until(GRACE * 2, |world| world.view(0).member(last).unwrap().out);
    assert!(GRACE * 3 / 4 < took && took < GRACE * 5 / 4, "{took:?}");
    world.run(GRACE);
    assert!(world.view(0).member(last).unwrap().is_listed());
}

#[test]
fn time_without_a_majority_puts_nobody_out() {
    for is_restarted in [true, false] {
        let mut world = fabric(7);
        let joiner = world.add_host();
        world.start(joiner);
        world.converge(ms(5000));
        world.kill(joiner);
        world.converge(ms(5000));
        let first = world.proposer(0);
        let others = Vec::from_iter((0..joiner).filter(|&host| host != first));
        others.iter().for_each(|&host| world.cut_power(host));
        if is_restarted {
            world.cut_power(first);
            world.start(first);
        }
        world.run(REMOVAL + GRACE);
        others.iter().for_each(|&host| world.start(host));
        assert_has_its_time(&mut world);
    }
}

#[test]
fn a_disk_that_fails_again_has_its_full_time_although_the_others_crash() {
    let mut world = fabric(5);
    let report = |world: &mut World, condition| {
        let disk = Disk { condition, ..Disk::default() };
        world.with(4, |machine, cx| machine.request_edit(cx, MemberRequest::Disk(disk)));
    };
    report(&mut world, Condition::Failing);
    world.run(ms(13_000));
    report(&mut world, Condition::Sound);
    world.run(ms(30_000));
    report(&mut world, Condition::Failing);
    world.run(ms(500));
    (0..4).for_each(|host| world.kill(host));
    (0..4).for_each(|host| world.start(host));
    world.run(ms(500));
    let took = world.until(GRACE, |world| world.view(0).member(PeerId(4)).unwrap().out);
    assert!(took >= ms(13_000), "{took:?}");
}

/// Restarts 96 of 140 hosts over 6 s, and says how long it then takes until `count` of the others are
/// out. Those include the proposer, and `die` for good just before.
fn restart_beside_the_dead(seed: u64, die: fn(&mut World, usize), count: usize) -> Duration {
    let mut world = World::founded_with(seed, 140, 2, Grace::of(ms(500)));
    (0..140).for_each(|host| world.start(host));
    world.converge(ms(5000));
    let (proposer, mut hosts) = (world.proposer(0), Vec::from_iter(0..140));
    world.rng.shuffle(&mut hosts);
    hosts.sort_by_key(|&host| host != proposer);
    let (dead, living) = hosts.split_at(44);
    dead.iter().for_each(|&host| die(&mut world, host));
    living.iter().for_each(|&host| world.kill(host));
    for &host in living {
        world.start(host);
        world.run(ms(62));
    }
    world.until(ms(60_000), |world| {
        let view = world.view(living[0]);
        dead.iter().filter(|&&host| view.member(PeerId(host as u32)).unwrap().out).count() >= count
    })
}

#[test]
fn dead_processes_in_the_first_ranks_are_soon_out_after_the_rest_restart() {
    let took = (1..=3).map(|seed| restart_beside_the_dead(seed, World::kill, 44));
    let mean = took.sum::<Duration>() / 3;
    assert!(mean < ms(12_000), "{mean:?}");
}

#[test]
fn dark_hosts_in_the_first_ranks_are_soon_out_after_the_rest_restart() {
    let took = (1..=3).map(|seed| restart_beside_the_dead(seed, World::cut_power, 44));
    let mean = took.sum::<Duration>() / 3;
    assert!(mean < ms(12_000), "the dead are out only after {mean:?}");
}
