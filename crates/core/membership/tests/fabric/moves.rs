//! Folders that a move leaves behind without `vacate`, and that are started again.

use crate::world::World;
use selvedge_membership::{Identity, Membership};
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::operation::Order;

/// The folders stay on their machines, with their boot records.
fn leave_behind<const N: usize>(
    world: &mut World,
    hosts: [usize; N],
) -> impl Fn(&mut World) + use<N> {
    let left = hosts.map(|at| {
        let host = &world.hosts[at];
        (at, host.bench.disk.clone(), host.machine.as_ref().unwrap().bookmark().unwrap())
    });
    move |world| {
        for (at, disk, bookmark) in left.clone() {
            world.restart_from(at, disk);
            world.with(at, |machine, _| machine.resume(bookmark));
        }
    }
}

#[test]
fn the_folder_that_a_sole_peer_left_behind_decides_nothing_though_it_has_a_boot_record() {
    let mut world = World::running(1, 1, 3);
    let go_back = leave_behind(&mut world, [0]);
    for _ in 0..3 {
        let joiner = world.add_host();
        world.start(joiner);
        world.converge(ms(10_000));
    }
    go_back(&mut world);
    world.converge(ms(10_000));
    assert_eq!((&world.hosts[0].fatal, world.view(0).up_count()), (&None, 4));
}

/// The peer goes on from a copy of its folder on another machine, which has no boot record for it.
fn move_away(world: &mut World, at: usize) {
    world.kill(at);
    world.start(at);
}

/// The copy's vote is doubted, so the view that admits it is known to another member of any majority.
#[test]
fn one_folder_left_behind_decides_no_view_again_whoever_was_down() {
    for (seed, peers) in (0..200).flat_map(|seed| [2, 3, 4, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let mut hosts = Vec::from_iter(0..peers);
        world.rng.shuffle(&mut hosts);
        let (mover, (crashing, rest)) = (hosts[0], hosts[1..].split_at(peers / 2));
        let mut go_back = vec![leave_behind(&mut world, [mover])];
        move_away(&mut world, mover);
        for &host in crashing {
            let most = world.rng.pick(&[1, 100, 400, 3000]);
            let span = world.rng.below(most);
            world.run(ms(span));
            go_back.push(leave_behind(&mut world, [host]));
            world.kill(host);
        }
        world.run(ms(10_000));
        rest.iter().for_each(|&host| world.kill(host));
        go_back.iter().for_each(|go_back| go_back(&mut world));
        world.run(ms(10_000));
        rest.iter().for_each(|&host| world.start(host));
        world.converge(ms(20_000));
    }
}

#[test]
#[should_panic(expected = "the chain forks")]
fn outside_the_assumptions_one_machine_that_is_cloned_with_its_memory_forks_the_views() {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1]);
    // One has crashed, and the other goes on as its clone would.
    world.kill(1);
    world.run(ms(10_000));
    world.kill(2);
    go_back(&mut world);
    world.run(ms(10_000));
}

/// Has these hosts, which have just started, find that their folders were read.
fn show_copies(world: &mut World, hosts: impl IntoIterator<Item = usize>) {
    hosts.into_iter().for_each(|at| world.with(at, |machine, _| machine.suspect_copy()));
}

/// Two of three return on old folders while the third is away. Both had moved, or one was declared lost.
fn return_without_the_third(both_moved: bool, is_copy_seen: bool) {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1]);
    world.kill(1);
    move_away(&mut world, 0);
    if both_moved {
        world.start(1);
    } else {
        world.run(ms(5000));
        world.with(2, |it, cx| _ = it.take_order(cx, Order::DeclareLost("p1".into()), cx.now));
    }
    world.converge(ms(20_000));
    world.net.partition(&[2]);
    go_back(&mut world);
    show_copies(&mut world, (0..=usize::from(both_moved)).filter(|_| is_copy_seen));
    world.run(ms(60_000));
    world.net.heal();
    world.until(ms(10_000), |world| (0..2).all(|at| world.view(at).version().0 == world.newest()));
}

#[test]
fn an_unvacated_folder_decides_nothing_with_a_peer_that_was_declared_lost() {
    return_without_the_third(false, true);
}

#[test]
fn two_unvacated_folders_that_were_left_together_decide_nothing() {
    return_without_the_third(true, true);
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_a_folder_that_was_copied_unseen_forks_the_views_with_a_peer_that_was_declared_lost()
{
    return_without_the_third(false, false);
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_two_folders_that_were_copied_unseen_fork_the_views_behind_a_cut() {
    return_without_the_third(true, false);
}

/// Every peer goes on from a copy, on a new host. Gives those hosts.
fn move_all(world: &mut World) -> Vec<usize> {
    let old = Vec::from_iter(world.hosts.iter().map(|it| it.identity.clone()));
    (0..old.len()).for_each(|at| world.kill(at));
    let new = Vec::from_iter(old.iter().map(|_| world.add_host()));
    for ((from, identity), &to) in old.into_iter().enumerate().zip(&new) {
        let seeds = new.iter().map(|&at| address(at)).collect();
        world.hosts[to].identity = Identity { address: address(to), seeds, ..identity.clone() };
        world.hosts[to].bench.disk = world.hosts[from].bench.disk.clone();
        world.hosts[from].identity = Identity { seeds: vec![], ..identity };
        world.start(to);
    }
    world.converge(ms(30_000));
    world.run(ms(3000));
    new
}

#[track_caller]
fn assert_turned_away(world: &mut World, peers: usize) {
    world.run(ms(10_000));
    for host in &world.hosts[..peers] {
        assert!(host.fatal.as_ref().is_some_and(|it| it.contains("has moved away")));
    }
    assert!(world.hosts[peers..].iter().all(|host| host.fatal.is_none()));
}

#[test]
fn a_fabric_that_has_moved_turns_its_old_and_first_folders_away_before_they_vote() {
    for (seed, peers) in (0..10).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let new = move_all(&mut world);
        for is_first in [false, true] {
            for (at, first) in World::founded(seed, peers, 3).hosts.into_iter().enumerate() {
                let old = world.hosts[at].bench.disk.clone();
                world.restart_from(at, if is_first { first.bench.disk } else { old });
            }
            show_copies(&mut world, 0..peers);
            assert_turned_away(&mut world, peers);
            // Both sides remember. Only the first start can see that a folder was read.
            new.iter().for_each(|&at| move_away(&mut world, at));
            world.converge(ms(10_000));
            (0..peers).for_each(|at| world.start(at));
            assert_turned_away(&mut world, peers);
        }
    }
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_the_old_folders_of_a_whole_fabric_fork_the_views_behind_a_cut() {
    let mut world = World::running(1, 3, 3);
    let new = move_all(&mut world);
    world.net.partition(&new);
    (0..3).for_each(|at| world.start(at));
    show_copies(&mut world, 0..3);
    world.run(ms(10_000));
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_copies_of_all_first_folders_found_the_fabric_again() {
    let mut world = World::running(1, 3, 3);
    for (at, first) in World::founded(1, 3, 3).hosts.into_iter().enumerate() {
        world.restart_from(at, first.bench.disk);
    }
    show_copies(&mut world, 0..3);
    world.run(ms(10_000));
}

#[test]
fn old_folders_that_have_run_behind_a_cut_exit_once_it_heals_and_the_fabric_stays() {
    let mut world = World::running(1, 3, 3);
    let new = move_all(&mut world);
    let before = world.view(new[0]).digest();
    world.net.partition(&new);
    world.may_fork = true;
    (0..3).for_each(|at| world.start(at));
    show_copies(&mut world, 0..3);
    world.run(ms(5000));
    // They get ahead of the fabric.
    for _ in 0..10 {
        (0..3).for_each(|at| move_away(&mut world, at));
        world.run(ms(3000));
    }
    assert!(world.view(0).version() > world.view(new[0]).version());
    world.net.heal();
    assert_turned_away(&mut world, 3);
    assert_eq!(world.view(new[0]).digest(), before);
}

fn copy_behind_a_cut(world: &mut World) -> [usize; 3] {
    let copies = [0, 1, 2].map(|at| {
        let copy = world.add_host();
        world.hosts[copy].identity.name = world.hosts[at].identity.name.clone();
        world.hosts[copy].identity.seeds = (3..6).map(address).collect();
        world.hosts[copy].bench.disk = world.hosts[at].bench.disk.clone();
        copy
    });
    world.net.partition(&copies);
    world.may_fork = true;
    copies
}

fn restart_beside_stray_copies(is_copy_seen: bool, restarts_first: bool) {
    let mut world = World::running(1, 3, 3);
    (0..3).for_each(|at| world.with(at, Membership::stop));
    world.run(ms(5000));
    let copies = copy_behind_a_cut(&mut world);
    for side in [[0, 1, 2], copies] {
        side.into_iter().for_each(|at| world.start(at));
        show_copies(&mut world, side.into_iter().filter(|_| is_copy_seen));
        world.run(ms(20_000));
    }
    assert!(world.hosts.iter().all(|host| host.trust_level.is_some()));
    if restarts_first {
        (0..3).for_each(|at| move_away(&mut world, at));
    }
    world.net.heal();
    for at in [0, 1, 2, 0] {
        world.run(ms(20_000));
        assert!(world.hosts[..3].iter().all(|it| it.fatal.is_none() && it.trust_level.is_some()));
        move_away(&mut world, at);
    }
}

#[test]
fn copies_that_were_started_behind_a_cut_end_no_fabric_that_went_on_first_though_it_restarts() {
    for case in 0..4 {
        restart_beside_stray_copies(case & 1 == 1, case & 2 == 2);
    }
}

/// Running peers are copied, and the copies start behind a cut. The originals crash, start again and
/// meet them. Gives how many originals exit. Each side's data was last written at the given time.
fn crash_beside_copies(original_ms: u64, copy_ms: u64, is_read: bool) -> usize {
    let mut world = World::running(1, 3, 3);
    let copies = copy_behind_a_cut(&mut world);
    for (side, written_ms) in [(copies, copy_ms), ([0, 1, 2], original_ms)] {
        for at in side {
            move_away(&mut world, at);
            world.with(at, |machine, _| machine.data_written_at(written_ms));
        }
        show_copies(&mut world, side.into_iter().filter(|_| is_read));
        world.run(ms(20_000));
    }
    assert!(world.hosts.iter().all(|host| host.trust_level.is_some()));
    world.net.heal();
    world.run(ms(20_000));
    world.hosts[..3].iter().filter(|it| it.fatal.is_some()).count()
}

#[test]
fn copies_end_crashed_peers_only_if_those_have_written_nothing_since() {
    for is_read in [false, true] {
        // The last copy has not kept its files' times, so nothing is known.
        for (copy_ms, exits) in [(5200, 3), (5000, 3), (5100, 0), (4000, 0), (9100, 0)] {
            assert_eq!(crash_beside_copies(5200, copy_ms, is_read), exits, "{copy_ms} {is_read}");
        }
    }
}

#[test]
#[should_panic(expected = "both sides run on")]
fn known_issue_crashed_folders_that_were_copied_without_their_times_are_not_turned_away() {
    assert_eq!(crash_beside_copies(5200, 9100, true), 3, "both sides run on");
}

#[test]
fn a_mover_that_was_replaced_at_its_old_address_does_not_end_its_successor() {
    let mut world = World::running(1, 3, 3);
    let new = move_all(&mut world);
    world.net.partition(&new[..1]);
    world.hosts[0].identity.seeds = vec![address(new[1])];
    world.restart_from(0, Disk::new(0));
    world.until(ms(20_000), |world| world.hosts[0].trust_level.is_some());
    world.net.heal();
    new[1..].iter().for_each(|&other| world.net.cut(new[0], other));
    world.run(ms(20_000));
    assert_eq!(world.hosts[0].fatal, None);
}

#[test]
fn folders_that_were_only_backed_up_go_on() {
    let mut world = World::running(1, 3, 3);
    leave_behind(&mut world, [0, 1, 2])(&mut world);
    show_copies(&mut world, 0..3);
    world.converge(ms(5000));
    world.run(ms(3000));
    // One alone waits for nothing, and a start that has been admitted clears the doubt.
    leave_behind(&mut world, [0])(&mut world);
    show_copies(&mut world, [0]);
    world.converge(ms(1000));
    world.run(ms(3000));
    world.kill(2);
    leave_behind(&mut world, [0, 1])(&mut world);
    world.converge(ms(2500));
}

#[test]
fn old_folders_that_were_copied_unseen_exit_at_every_start_within_reach() {
    let mut world = World::running(1, 3, 3);
    let new = move_all(&mut world);
    world.may_fork = true;
    for _ in 0..2 {
        world.net.partition(&new);
        (0..3).for_each(|at| world.start(at));
        world.run(ms(3000));
        world.net.heal();
        assert_turned_away(&mut world, 3);
    }
}

#[test]
#[should_panic(expected = "the idle originals exit")]
fn known_issue_stray_copies_end_peers_that_wrote_nothing_between_the_copy_and_a_crash() {
    assert_eq!(crash_beside_copies(5200, 5200, false), 0, "the idle originals exit");
}
