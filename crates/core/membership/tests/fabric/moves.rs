//! Folders that a move leaves behind without `vacate`, and that are started again.

use crate::world::{Host, World};
use selvedge_membership::{Identity, Membership};
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::operation::Order;
use selvedge_view::MemberRequest;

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

/// Copies the folders of these hosts to new ones, and gives those.
fn copy(world: &mut World, hosts: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let pairs = Vec::from_iter(hosts.into_iter().map(|from| (from, world.add_host())));
    for &(from, to) in &pairs {
        let seeds = (0..world.hosts.len()).map(address).collect();
        let identity = world.hosts[from].identity.clone();
        world.hosts[to].identity = Identity { address: address(to), seeds, ..identity };
        world.hosts[to].bench.disk = world.hosts[from].bench.disk.clone();
    }
    pairs.into_iter().map(|(_, to)| to).collect()
}

/// An image of a disk does not know that it is a copy. Nor does one of a vacated folder.
fn start_copies(world: &mut World, copies: &[usize], do_they_know: bool) {
    for &at in copies {
        move_away(world, at);
        if do_they_know {
            world.with(at, |machine, _| machine.start_as_copy());
        }
    }
}

fn serves(world: &World, at: usize) -> bool {
    world.hosts[at].machine.as_ref().is_some_and(|it| it.has_majority(world.net.now()))
}

/// Two of three return on old folders while the third is away. Both were copied, or one was declared lost.
fn return_without_the_third(both_moved: bool, do_copies_know: bool) {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1]);
    (0..2).for_each(|at| world.kill(at));
    let copies = copy(&mut world, 0..=usize::from(both_moved));
    start_copies(&mut world, &copies, do_copies_know);
    world.run(ms(5000));
    if !both_moved {
        world.with(2, |it, cx| _ = it.take_order(cx, Order::DeclareLost("p1".into()), cx.now));
    }
    world.run(ms(20_000));
    world.net.partition(&[0, 1]);
    go_back(&mut world);
    world.run(ms(60_000));
    world.net.heal();
    world.converge(ms(20_000));
    world.until(ms(5000), |world| (0..3).all(|at| serves(world, at)));
}

#[test]
fn an_unvacated_folder_forks_nothing_with_a_peer_that_was_declared_lost() {
    return_without_the_third(false, true);
}

#[test]
fn two_unvacated_folders_that_were_left_together_fork_nothing() {
    return_without_the_third(true, true);
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_an_image_of_a_machine_forks_the_views_if_another_peer_was_declared_lost() {
    return_without_the_third(false, false);
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_images_of_two_machines_fork_the_views_behind_a_cut() {
    return_without_the_third(true, false);
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_copies_of_all_first_folders_found_the_fabric_again() {
    let mut world = World::running(1, 3, 3);
    for (at, first) in World::founded(1, 3, 3).hosts.into_iter().enumerate() {
        world.restart_from(at, first.bench.disk);
    }
    world.run(ms(10_000));
}

#[test]
fn copies_of_a_whole_fabric_decide_nothing_and_end_no_original() {
    for (seed, peers) in (0..64).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let [has_stopped, is_cut, copies_restart] = [1, 2, 4].map(|bit| seed & bit != 0);
        let mut world = World::running(seed, peers, 3);
        (0..peers).filter(|_| has_stopped).for_each(|at| world.with(at, Membership::stop));
        world.run(ms(5000));
        let (copies, newest) = (copy(&mut world, 0..peers), world.newest());
        (0..peers).for_each(|at| world.kill(at));
        world.hosts.iter_mut().for_each(|host| host.identity.sole.may_act_alone = peers == 1);
        if is_cut {
            world.net.partition(&copies);
        }
        for _ in 0..=usize::from(copies_restart) {
            start_copies(&mut world, &copies, true);
            world.run(ms(20_000));
        }
        assert_eq!(world.newest(), newest, "seed {seed}, {peers} peers");
        (0..peers).for_each(|at| world.start(at));
        for _ in 0..2 {
            world.run(ms(15_000));
            assert!((0..peers).all(|at| serves(&world, at)), "seed {seed}, {peers} peers");
            world.net.heal();
        }
        for host in &world.hosts[peers..] {
            assert!(host.trust_level.is_none(), "seed {seed}, {peers} peers");
            assert!(host.fatal.as_ref().is_some_and(|it| it.contains("is already running")));
        }
    }
}

#[test]
fn originals_that_a_survivor_waits_for_do_not_vote_their_copies_in() {
    for (seed, peers) in (0..30).flat_map(|seed| [2, 3, 4, 5].map(|peers| (seed, peers))) {
        let (mut world, crashed) = (World::running(seed, peers, 3), peers / 2..peers);
        let copies = copy(&mut world, crashed.clone());
        crashed.clone().for_each(|at| world.kill(at));
        // A survivor may still believe in its majority.
        world.run(ms(seed % 2 * 5000));
        start_copies(&mut world, &copies, true);
        world.run(ms(20_000));
        let machine = |at: usize| world.hosts[at].machine.as_ref().unwrap();
        assert_eq!(machine(0).waiting_copies(world.net.now()).len(), copies.len());
        assert!(copies.iter().all(|&at| machine(at).wait_as_copy().is_some()));
        crashed.for_each(|at| world.start(at));
        world.run(ms(15_000));
        assert!((0..peers).all(|at| serves(&world, at)), "seed {seed}, {peers} peers");
    }
}

#[test]
fn a_fabric_moves_unvacated_if_each_time_a_majority_stays() {
    for (seed, peers) in (0..20).flat_map(|seed| [3, 4, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        for movers in Vec::from_iter(0..peers).chunks((peers - 1) / 2) {
            if seed & 1 == 0 {
                movers.iter().for_each(|&at| world.with(at, Membership::stop));
                world.run(ms(2000));
            }
            movers.iter().for_each(|&at| world.kill(at));
            let copies = copy(&mut world, movers.iter().copied());
            if seed & 2 == 0 {
                copies.iter().for_each(|&at| world.hosts[at].identity.seeds.clear());
            }
            start_copies(&mut world, &copies, true);
            world.converge(ms(5000));
            world.run(ms(3000));
        }
    }
}

fn moved_one_by_one(seed: u64, peers: usize) -> World {
    let mut world = World::running(seed, peers, 3);
    for at in 0..peers {
        world.with(at, Membership::stop);
        world.run(ms(2000));
        let copies = copy(&mut world, [at]);
        start_copies(&mut world, &copies, true);
        world.converge(ms(5000));
        world.run(ms(3000));
    }
    world
}

#[test]
fn old_folders_that_waited_behind_a_cut_replace_no_peer_that_runs() {
    for seed in 0..40 {
        let mut world = moved_one_by_one(seed, 5);
        world.net.partition(&[0, 1, 2, 3, 4]);
        (0..5).for_each(|at| world.start(at));
        world.run(ms(20_000 + 100 * seed));
        world.net.heal();
        world.run(ms(20_000));
        assert!((5..10).all(|at| serves(&world, at)), "seed {seed}");
    }
}

#[test]
fn refusals_from_behind_a_cut_replace_no_peer_that_runs() {
    for (seed, peers) in (0..80).flat_map(|seed| [3, 5].map(|peers| (seed, peers))) {
        let mut world = moved_one_by_one(seed, peers);
        // One real peer may be on the old folders' side.
        let old = seed as usize % 2..peers;
        let side = Vec::from_iter(old.clone().chain((peers..).take(old.start)));
        world.cuts_refuse = true;
        world.net.partition(&side);
        for at in old {
            world.hosts[at].identity.seeds = side.iter().copied().map(address).collect();
            world.start(at);
        }
        world.run(ms(20_000 + 50 * seed));
        world.net.heal();
        world.run(ms(20_000));
        assert!((peers..2 * peers).all(|at| serves(&world, at)), "seed {seed}, {peers} peers");
    }
}

#[test]
fn copies_vote_in_their_originals_places_or_on_an_operators_word() {
    let mut world = World::running(1, 3, 3);
    start_copies(&mut world, &[0, 1, 2], true);
    world.converge(ms(5000));
    (0..3).for_each(|at| world.kill(at));
    let copies = copy(&mut world, 0..3);
    start_copies(&mut world, &copies, true);
    world.run(ms(20_000));
    start_copies(&mut world, &copies, false);
    world.converge(ms(10_000));
}

/// Has these hosts, which have just started, find that their folders have lain unused, as live ones do.
fn show_copies(world: &mut World, hosts: impl IntoIterator<Item = usize>) {
    hosts.into_iter().for_each(|at| world.with(at, |machine, _| machine.suspect_copy()));
}

/// Every peer goes on from an image, on a new host. Gives those hosts.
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
        let fatal = &host.fatal;
        assert!(fatal.as_ref().is_some_and(|it| it.contains("has moved away")), "{fatal:?}");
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
            // The movers remember.
            new.iter().for_each(|&at| move_away(&mut world, at));
            world.converge(ms(10_000));
            (0..peers).for_each(|at| world.start(at));
            show_copies(&mut world, 0..peers);
            assert_turned_away(&mut world, peers);
        }
    }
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
fn old_folders_within_reach_decide_nothing_at_any_start_though_their_images_started_twice() {
    for (seed, peers) in (0..40).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        (0..peers).filter(|_| seed & 1 == 1).for_each(|at| world.with(at, Membership::stop));
        world.run(ms(5000));
        let images = make_images(&mut world, peers);
        for &at in images.iter().filter(|_| seed & 2 == 2) {
            move_away(&mut world, at);
            world.run(ms(500));
            world.kill(at);
        }
        start_copies(&mut world, &images, false);
        world.converge(ms(30_000));
        for _ in 0..2 {
            world.run(ms(25 * seed));
            (0..peers).for_each(|at| world.start(at));
            show_copies(&mut world, 0..peers);
            world.run(ms(10_000));
            assert!((0..peers).all(|at| world.hosts[at].fatal.is_some()), "seed {seed}");
            assert!(images.iter().all(|&at| serves(&world, at)), "seed {seed}");
        }
    }
}

/// Ends the first `peers`, and gives images of them. Each side knows only its own addresses.
fn make_images(world: &mut World, peers: usize) -> Vec<usize> {
    let images = copy(world, 0..peers);
    for (at, &image) in images.iter().enumerate() {
        world.hosts[image].identity.seeds = images.iter().copied().map(address).collect();
        world.hosts[at].identity.seeds.clear();
        world.kill(at);
    }
    world.hosts.iter_mut().for_each(|host| host.identity.sole.may_act_alone = peers == 1);
    images
}

#[test]
fn images_decide_nothing_within_reach_of_originals_that_start_about_as_soon() {
    for (seed, peers) in (0..60).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let images = make_images(&mut world, peers);
        let mut sides = [Vec::from_iter(0..peers), images];
        sides.rotate_left(seed as usize % 2);
        for side in &sides {
            start_copies(&mut world, side, false);
            show_copies(&mut world, side.iter().copied());
            world.run(ms(50 * seed));
        }
        world.run(ms(20_000));
        let serving = sides.map(|side| side.iter().filter(|&&at| serves(&world, at)).count());
        assert_eq!(serving.iter().sum::<usize>(), peers, "seed {seed}, {peers} peers");
    }
}

#[test]
fn images_end_no_original_that_restarts_beside_running_peers() {
    let mut world = World::running(1, 3, 3);
    let copies = copy_behind_a_cut(&mut world);
    start_copies(&mut world, &copies, false);
    world.run(ms(20_000));
    for at in 0..3 {
        move_away(&mut world, at);
        world.run(ms(3000));
    }
    world.net.heal();
    world.run(ms(20_000));
    assert!((0..3).all(|at| serves(&world, at)));
}

/// To the originals, that is a move without `vacate`.
#[test]
#[should_panic(expected = "the originals exit")]
fn known_issue_stray_images_end_originals_that_have_all_crashed_with_no_view_since() {
    let mut world = World::running(1, 3, 3);
    let copies = copy_behind_a_cut(&mut world);
    start_copies(&mut world, &copies, false);
    world.run(ms(20_000));
    (0..3).for_each(|at| move_away(&mut world, at));
    world.net.heal();
    world.run(ms(20_000));
    assert!(world.hosts[..3].iter().all(|it| it.fatal.is_none()), "the originals exit");
}

#[test]
#[should_panic(expected = "both sides serve")]
fn known_issue_old_images_go_on_beside_originals_that_were_down_when_they_started() {
    let mut world = World::running(1, 3, 3);
    let images = make_images(&mut world, 3);
    world.may_fork = true;
    for side in [&[0, 1, 2], &images[..], &[0, 1, 2]] {
        (0..3).for_each(|at| world.kill(at));
        start_copies(&mut world, side, false);
        show_copies(&mut world, side.iter().copied());
        world.run(ms(20_000));
    }
    assert!(!(0..6).all(|at| serves(&world, at)), "both sides serve");
}

#[test]
fn old_folders_are_turned_away_though_all_movers_have_new_disks() {
    for (seed, peers) in (0..10).flat_map(|seed| [3, 4, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let go_back = leave_behind(&mut world, [0, 1, 2]);
        let movers = move_all(&mut world);
        for &at in &movers {
            world.restart_from(at, Disk::new(0));
            world.converge(ms(20_000));
        }
        if seed % 2 == 1 {
            movers.iter().for_each(|&at| move_away(&mut world, at));
            world.converge(ms(20_000));
        }
        go_back(&mut world);
        (3..peers).for_each(|at| world.start(at));
        show_copies(&mut world, 0..peers);
        assert_turned_away(&mut world, peers);
    }
}

#[test]
fn old_folders_are_turned_away_though_all_movers_were_replaced_by_new_names() {
    for seed in 0..10 {
        let mut world = World::running(seed, 3, 3);
        let go_back = leave_behind(&mut world, [0, 1, 2]);
        let movers = move_all(&mut world);
        for _ in 0..3 {
            let joiner = world.add_host();
            world.hosts[joiner].identity.seeds = movers.iter().copied().map(address).collect();
            world.start(joiner);
            world.converge(ms(20_000));
        }
        for &at in &movers {
            let order = Order::Remove(world.hosts[at].identity.name.clone());
            world.with(at, |it, cx| _ = it.take_order(cx, order, cx.now));
        }
        for _ in 0..300 {
            let view = world.view(8);
            for at in (3..9).filter(|&at| world.hosts[at].machine.is_some()).collect::<Vec<_>>() {
                let ready = view.unusual_slots().map(|slot| (slot, view.slot(slot).placed));
                let ready = ready.map(|(slot, placed)| MemberRequest::MoveReady { slot, placed });
                let all = ready.chain([MemberRequest::HandedOver { since: view.version() }]);
                world.with(at, |it, cx| all.for_each(|request| it.request_edit(cx, request)));
            }
            world.run(ms(100));
        }
        assert_eq!(world.view(8).roster_len(), 3);
        go_back(&mut world);
        show_copies(&mut world, 0..3);
        assert_turned_away(&mut world, 3);
    }
}

#[test]
fn a_mover_with_a_new_disk_may_return_to_its_old_address() {
    for seed in 0..10 {
        let mut world = World::running(seed, 3, 3);
        let movers = move_all(&mut world);
        for (old, &at) in movers.iter().enumerate() {
            world.kill(at);
            world.run(ms(500 * seed));
            world.hosts[old].identity.seeds = (0..6).map(address).collect();
            world.restart_from(old, Disk::new(0));
            world.converge(ms(20_000));
        }
        (0..3).for_each(|at| move_away(&mut world, at));
        show_copies(&mut world, 0..3);
        world.run(ms(10_000));
        assert!((0..3).all(|at| serves(&world, at)), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_old_folders_fork_the_views_within_reach_30_days_after_the_move() {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1, 2]);
    move_all(&mut world);
    world.wall_lead_ms = 30 * 24 * 3_600_000;
    world.run(ms(3000));
    go_back(&mut world);
    show_copies(&mut world, 0..3);
    world.run(ms(10_000));
}

/// Nobody knocks for a mover that is down, nor for one that came with an empty folder.
#[test]
#[should_panic(expected = "the chain forks")]
fn known_issue_old_folders_fork_the_views_within_reach_beside_a_dead_mover_and_an_empty_one() {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1, 2]);
    let images = make_images(&mut world, 3);
    world.hosts[images[2]].bench.disk = Disk::new(0);
    start_copies(&mut world, &images, false);
    world.converge(ms(30_000));
    world.run(ms(3000));
    world.kill(images[0]);
    world.run(ms(5000));
    assert!(images[1..].iter().all(|&at| serves(&world, at)));
    go_back(&mut world);
    show_copies(&mut world, 0..3);
    world.run(ms(10_000));
}

#[test]
#[should_panic(expected = "the movers wait")]
fn known_issue_empty_folders_at_the_old_addresses_keep_a_moved_fabric_from_starting() {
    let mut world = World::running(0, 3, 3);
    let (images, newest) = (make_images(&mut world, 3), world.newest());
    for at in 0..3 {
        world.hosts[at].identity.seeds = (0..3).map(address).collect();
        world.restart_from(at, Disk::new(0));
    }
    start_copies(&mut world, &images, false);
    world.run(ms(60_000));
    let has_waited = world.newest() == newest;
    (0..3).for_each(|at| world.kill(at));
    start_copies(&mut world, &images, false);
    world.converge(ms(30_000));
    assert!(!has_waited, "the movers wait");
}

/// Two of three restart `lag_ms` apart beside a dead one, and the later still waits for a knock.
fn waiting_for_a_knock(seed: u64, lag_ms: u64) -> World {
    let mut world = World::running(seed, 3, 3);
    world.kill(2);
    world.run(ms(5000));
    let (first, second) = (leave_behind(&mut world, [0]), leave_behind(&mut world, [1]));
    first(&mut world);
    show_copies(&mut world, [0]);
    if lag_ms > 0 {
        world.kill(1);
        world.run(ms(lag_ms));
    }
    second(&mut world);
    show_copies(&mut world, [1]);
    world.run(ms(100 + 80 * seed));
    world
}

#[test]
fn a_stop_during_the_wait_for_a_knock_leaves_a_boot_record() {
    for (seed, lag_ms) in (0..10).flat_map(|seed| [0, 1200, 4000].map(|lag| (seed, lag))) {
        let mut world = waiting_for_a_knock(seed, lag_ms);
        (0..2).for_each(|at| world.with(at, Membership::stop));
        world.run(ms(5000));
        assert!(world.hosts.iter().all(|host| host.machine.is_none()));
        let is_admitted = |host: &Host| host.trust_level.is_some();
        assert!(world.hosts[..2].iter().all(is_admitted), "seed {seed}, {lag_ms} ms");
    }
}

#[test]
fn crashes_during_the_wait_for_a_knock_leave_a_boot_record() {
    for (seed, lag_ms) in (0..10).flat_map(|seed| [0, 1200, 4000].map(|lag| (seed, lag))) {
        let mut world = waiting_for_a_knock(seed, lag_ms);
        for _ in 0..3 {
            leave_behind(&mut world, [0, 1])(&mut world);
            show_copies(&mut world, 0..2);
            world.run(ms(500));
        }
        world.converge(ms(5000));
    }
}

#[test]
#[should_panic(expected = "views wait for the dead peer")]
fn known_issue_a_lone_start_loses_the_vote_of_a_process_that_never_heard_of_its_admission() {
    let mut world = World::running(1, 3, 3);
    let other = world.proposer(0);
    let [heir, dead] = [1, 2].map(|step| (other + step) % 3);
    let before = world.newest();
    leave_behind(&mut world, [heir])(&mut world);
    world.until(ms(5000), |world| world.newest() > before);
    world.net.partition(&[heir]);
    let resume_heir = leave_behind(&mut world, [heir]);
    assert_eq!(world.hosts[heir].trust_level, None);
    world.kill(heir);
    world.run(ms(100));
    let resume_other = leave_behind(&mut world, [other]);
    [other, dead].into_iter().for_each(|at| world.kill(at));
    world.net.heal();
    resume_heir(&mut world);
    world.run(ms(3000));
    leave_behind(&mut world, [heir])(&mut world);
    resume_other(&mut world);
    world.run(ms(20_000));
    assert!(serves(&world, heir), "views wait for the dead peer");
}

#[test]
fn an_old_folder_that_has_met_a_knock_leaves_no_boot_record() {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1, 2]);
    move_all(&mut world);
    go_back(&mut world);
    show_copies(&mut world, 0..3);
    let mut last = [None; 3];
    for _ in 0..3000 {
        world.run(ms(1));
        for (host, last) in world.hosts.iter().zip(&mut last) {
            host.machine.iter().for_each(|it| *last = it.bookmark());
        }
    }
    assert_turned_away(&mut world, 3);
    assert_eq!(last, [None; 3]);
}

#[test]
fn only_a_start_that_meets_no_running_member_waits_for_a_knock() {
    for (seed, first) in (0..10).flat_map(|seed| [0, 1, 2].map(|first| (seed, first))) {
        let mut world = World::running(seed, 3, 3);
        leave_behind(&mut world, [0, 1, 2])(&mut world);
        show_copies(&mut world, 0..3);
        world.converge(ms(2000));
        world.kill((first + 1) % 3);
        world.run(ms(5000));
        leave_behind(&mut world, [first])(&mut world);
        show_copies(&mut world, [first]);
        world.converge(ms(900));
    }
}
