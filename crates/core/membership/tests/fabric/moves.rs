//! Starts at new addresses, and the folders that they leave behind.

use crate::world::World;
use selvedge_membership::Membership;
use selvedge_store::testing::Disk;
use selvedge_testkit::{address, ms};
use selvedge_types::directive::{TakeOver, TakingOver};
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

/// Copies the folders of these hosts to new ones, and gives those.
pub fn copy(world: &mut World, hosts: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let copies = Vec::from_iter(hosts.into_iter().map(|from| world.copy_host(from)));
    let seeds = Vec::from_iter((0..world.hosts.len()).map(address));
    copies.iter().for_each(|&at| world.hosts[at].identity.seeds = seeds.clone());
    copies
}

pub fn start_copies(world: &mut World, copies: &[usize]) {
    copies.iter().for_each(|&at| move_away(world, at));
}

/// Two of three return on old folders while the third is away. Both were copied, or one was declared lost.
fn return_without_the_third(both_moved: bool) {
    let mut world = World::running(1, 3, 3);
    let go_back = leave_behind(&mut world, [0, 1]);
    (0..2).for_each(|at| world.kill(at));
    let copies = copy(&mut world, 0..=usize::from(both_moved));
    start_copies(&mut world, &copies);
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
    world.until(ms(5000), |world| (0..3).all(|at| world.serves(at)));
}

#[test]
fn an_image_forks_nothing_with_a_peer_that_was_declared_lost() {
    return_without_the_third(false);
}

#[test]
fn images_of_two_machines_fork_nothing_behind_a_cut() {
    return_without_the_third(true);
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
            start_copies(&mut world, &copies);
            world.run(ms(20_000));
        }
        assert_eq!(world.newest(), newest, "seed {seed}, {peers} peers");
        (0..peers).for_each(|at| world.start(at));
        for _ in 0..2 {
            world.run(ms(15_000));
            assert!((0..peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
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
        start_copies(&mut world, &copies);
        world.run(ms(20_000));
        let machine = |at: usize| world.hosts[at].machine.as_ref().unwrap();
        assert_eq!(machine(0).waiting_strays(world.net.now()).len(), copies.len());
        assert!(copies.iter().all(|&at| machine(at).wait_as_stray().is_some()));
        crashed.for_each(|at| world.start(at));
        world.run(ms(15_000));
        assert!((0..peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
    }
}

#[test]
fn a_fabric_moves_if_each_time_a_majority_stays() {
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
            start_copies(&mut world, &copies);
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
        start_copies(&mut world, &copies);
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
        assert!((5..10).all(|at| world.serves(at)), "seed {seed}");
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
        assert!((peers..2 * peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
    }
}

/// Ends the first `peers`, and gives images of them. Each side knows only its own addresses.
pub fn make_images(world: &mut World, peers: usize) -> Vec<usize> {
    let images = copy(world, 0..peers);
    for (at, &image) in images.iter().enumerate() {
        world.hosts[image].identity.seeds = images.iter().copied().map(address).collect();
        world.hosts[at].identity.seeds.clear();
        world.kill(at);
    }
    world.hosts.iter_mut().for_each(|host| host.identity.sole.may_act_alone = peers == 1);
    images
}

/// Runs for a while, in which no view is decided, and each of `strays` names the order that goes on.
#[track_caller]
fn assert_waiting(world: &mut World, strays: &[usize]) {
    let newest = world.newest();
    world.run(ms(30_000));
    assert_eq!(world.newest(), newest);
    for machine in strays.iter().map(|&at| world.hosts[at].machine.as_ref().unwrap()) {
        assert!(machine.wait_as_stray().is_some_and(|it| it.contains("selvedge take-over")));
    }
}

/// Gives the order at `at`, and waits until all that run are up.
#[track_caller]
pub fn take_over(world: &mut World, at: usize) {
    give_take_over(world, at);
    world.converge(ms(30_000));
}

#[track_caller]
pub fn give_take_over(world: &mut World, at: usize) {
    let until = world.hosts[at].machine.as_ref().unwrap().stamp(world.net.now() + ms(20_000));
    let addresses = (0..world.hosts.len()).map(address).collect();
    let (order, mut progress) = (TakeOver { id: 1, until, accepts_loss: false, addresses }, None);
    while progress.as_ref().is_none_or(|it| *it == TakingOver::UnderWay) {
        world.with(at, |machine, cx| progress = Some(machine.take_over(cx, order.clone())));
        world.run(ms(100));
    }
    assert!(matches!(progress, Some(TakingOver::Begun { .. })), "{progress:?}");
}

#[test]
fn a_whole_fabric_waits_at_new_addresses_until_it_is_taken_over_and_then_restarts_there() {
    for (seed, peers) in (0..10).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let images = make_images(&mut world, peers);
        start_copies(&mut world, &images);
        assert_waiting(&mut world, &images);
        take_over(&mut world, images[seed as usize % peers]);
        world.run(ms(3000));
        start_copies(&mut world, &images);
        world.converge(ms(10_000));
    }
}

#[test]
fn images_wait_though_their_originals_are_down_and_those_go_on_when_they_return() {
    for (seed, peers) in (0..10).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let images = make_images(&mut world, peers);
        start_copies(&mut world, &images);
        assert_waiting(&mut world, &images);
        for _ in 0..2 {
            (0..peers).for_each(|at| move_away(&mut world, at));
            world.run(ms(20_000));
            assert!((0..peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
            assert!(images.iter().all(|&at| world.hosts[at].trust_level.is_none()));
            (0..peers).for_each(|at| world.kill(at));
            start_copies(&mut world, &images);
        }
    }
}

#[test]
fn images_wait_beside_empty_folders_at_the_listed_addresses() {
    let mut world = World::running(0, 3, 3);
    let images = make_images(&mut world, 3);
    for at in 0..3 {
        world.hosts[at].identity.seeds = (0..6).map(address).collect();
        world.restart_from(at, Disk::new(0));
    }
    start_copies(&mut world, &images);
    assert_waiting(&mut world, &images);
    (0..3).for_each(|at| world.kill(at));
    take_over(&mut world, images[0]);
}

#[test]
fn one_move_waits_beside_a_dead_peer_of_three_even_on_an_empty_folder() {
    for (is_empty, third_returns) in [(false, false), (false, true), (true, true)] {
        let mut world = World::running(1, 3, 3);
        let resume_third = leave_behind(&mut world, [2]);
        (1..3).for_each(|at| world.kill(at));
        let moved = copy(&mut world, [1]);
        if is_empty {
            world.hosts[moved[0]].bench.disk = Disk::new(0);
        }
        start_copies(&mut world, &moved);
        world.run(ms(5000));
        world.with(0, |it, cx| _ = it.take_order(cx, Order::DeclareLost("p2".into()), cx.now));
        assert_waiting(&mut world, &moved);
        if third_returns {
            resume_third(&mut world)
        } else {
            take_over(&mut world, 0)
        }
        world.converge(ms(20_000));
    }
}

#[test]
fn the_folders_that_a_fabric_has_left_one_by_one_decide_nothing_at_any_time() {
    for (seed, peers) in (0..10).flat_map(|seed| [3, 4, 5].map(|peers| (seed, peers))) {
        let mut world = moved_one_by_one(seed, peers);
        (peers..2 * peers).for_each(|at| world.kill(at));
        (0..peers).for_each(|at| world.start(at));
        world.run(ms(30_000));
        assert!((0..peers).all(|at| world.hosts[at].trust_level.is_none()), "seed {seed}");
    }
}

/// Against the order's condition, the folders at the old addresses run again, with the new for seeds.
fn taken_over_beside_old_folders(seed: u64, peers: usize) -> World {
    let mut world = World::running(seed, peers, 3);
    let new = make_images(&mut world, peers);
    start_copies(&mut world, &new);
    world.run(ms(5000));
    take_over(&mut world, new[0]);
    world.run(ms(3000));
    let before = world.view(new[0]).digest();
    for (at, &seed) in new.iter().enumerate() {
        world.hosts[at].identity.seeds = vec![address(seed)];
        world.start(at);
    }
    world.run(ms(30_000));
    assert_eq!(world.view(new[0]).digest(), before, "seed {seed}, {peers} peers");
    world
}

#[test]
fn an_old_folder_changes_nothing_in_a_fabric_that_was_taken_over_and_exits_without_its_fellows() {
    for (seed, peers) in (0..10).flat_map(|seed| [2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = taken_over_beside_old_folders(seed, peers);
        let before = world.view(peers).digest();
        (1..peers).for_each(|at| world.kill(at));
        world.until(ms(60_000), |world| world.hosts[0].fatal.is_some());
        assert!(world.hosts[0].fatal.as_ref().unwrap().contains("was taken over"));
        assert!((peers..2 * peers).all(|at| world.serves(at)), "seed {seed}, {peers} peers");
        assert_eq!(world.view(peers).digest(), before, "seed {seed}, {peers} peers");
    }
}

#[test]
fn old_folders_decide_nothing_though_all_movers_have_new_disks() {
    for (seed, peers) in (0..10).flat_map(|seed| [3, 4, 5].map(|peers| (seed, peers))) {
        let mut world = moved_one_by_one(seed, peers);
        let movers = Vec::from_iter(peers..2 * peers);
        for &at in &movers {
            world.restart_from(at, Disk::new(0));
            world.converge(ms(20_000));
        }
        if seed % 2 == 1 {
            start_copies(&mut world, &movers);
            world.converge(ms(20_000));
        }
        world.run(ms(3000));
        (0..peers).for_each(|at| world.start(at));
        assert_waiting(&mut world, &[]);
        assert!((0..peers).all(|at| world.hosts[at].trust_level.is_none()), "seed {seed}");
        assert!(movers.iter().all(|&at| world.serves(at)), "seed {seed}");
    }
}

#[test]
fn a_mover_with_a_new_disk_may_return_to_its_old_address() {
    for seed in 0..10 {
        let mut world = moved_one_by_one(seed, 3);
        for old in 0..3 {
            world.kill(old + 3);
            world.run(ms(500 * seed));
            world.hosts[old].identity.seeds = (0..6).map(address).collect();
            world.restart_from(old, Disk::new(0));
            world.converge(ms(20_000));
        }
        start_copies(&mut world, &[0, 1, 2]);
        world.run(ms(10_000));
        assert!((0..3).all(|at| world.serves(at)), "seed {seed}");
    }
}

#[test]
fn a_mover_that_was_replaced_at_its_old_address_does_not_end_its_successor() {
    let mut world = moved_one_by_one(1, 3);
    world.net.partition(&[3]);
    world.hosts[0].identity.seeds = vec![address(4)];
    world.restart_from(0, Disk::new(0));
    world.until(ms(20_000), |world| world.hosts[0].trust_level.is_some());
    world.net.heal();
    (4..6).for_each(|other| world.net.cut(3, other));
    world.run(ms(20_000));
    assert!(world.hosts[0].fatal.is_none() && world.serves(0));
}

/// Every peer goes on from a copy on a new machine, to which its name leads from now on.
fn move_all_with_their_names(world: &mut World, peers: usize) -> Vec<usize> {
    let moved = make_images(world, peers);
    for (from, &to) in moved.iter().enumerate() {
        world.hosts[to].identity.foothold.anchor =
            world.hosts[from].identity.foothold.anchor.take();
    }
    moved
}

#[test]
fn a_whole_fabric_moves_with_its_names_and_the_folders_at_its_old_addresses_have_no_vote() {
    for (seed, peers) in (0..10).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        world.name_all();
        let moved = move_all_with_their_names(&mut world, peers);
        start_copies(&mut world, &moved);
        world.converge(ms(30_000));
        world.run(ms(3000));
        let old = Vec::from_iter(0..peers);
        start_copies(&mut world, &old);
        assert_waiting(&mut world, &[]);
        assert!(old.iter().all(|&at| world.hosts[at].trust_level.is_none()), "seed {seed}");
        assert!(moved.iter().all(|&at| world.serves(at)), "seed {seed}");
    }
}

#[test]
fn a_start_votes_only_once_the_listed_name_leads_to_it() {
    let mut world = World::running(1, 3, 3);
    world.name_all();
    let moved = move_all_with_their_names(&mut world, 3);
    let rename =
        |&at: &usize| world.hosts[at].identity.foothold.anchor.replace(format!("n{at}:1").into());
    let listed = Vec::from_iter(moved.iter().map(rename));
    start_copies(&mut world, &moved);
    assert_waiting(&mut world, &moved);
    moved.iter().zip(listed).for_each(|(&at, name)| world.set_anchor(at, name));
    world.converge(ms(30_000));
}

#[test]
fn running_peers_keep_their_votes_at_new_addresses_and_restart_there() {
    for (seed, peers) in (0..10).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let mut world = World::running(seed, peers, 3);
        let moved = Vec::from_iter((0..peers).map(|at| world.readdress(at)));
        for &at in &moved {
            world.with(at, |machine, cx| machine.set_seeds(cx, vec![address(moved[0])]));
        }
        world.run(ms(20_000));
        assert!(moved.iter().all(|&at| world.serves(at)), "seed {seed}, {peers} peers");
        world.hosts.iter_mut().for_each(|host| host.identity.sole.may_act_alone = peers == 1);
        start_copies(&mut world, &moved);
        world.converge(ms(10_000));
    }
}

#[test]
fn crashes_before_an_admission_leave_a_boot_record() {
    for seed in 0..30 {
        let mut world = World::running(seed, 3, 3);
        world.kill(2);
        world.run(ms(5000));
        world.net.partition(&[0]);
        for _ in 0..3 {
            leave_behind(&mut world, [0, 1])(&mut world);
            world.run(ms(100 + 80 * seed));
        }
        world.net.heal();
        world.converge(ms(5000));
    }
}

#[test]
fn a_stop_just_after_a_start_beside_a_dead_peer_leaves_a_boot_record() {
    for (seed, lag_ms) in (0..10).flat_map(|seed| [0, 1200, 4000].map(|lag| (seed, lag))) {
        let mut world = World::running(seed, 3, 3);
        world.kill(2);
        world.run(ms(5000));
        let (first, second) = (leave_behind(&mut world, [0]), leave_behind(&mut world, [1]));
        first(&mut world);
        if lag_ms > 0 {
            world.kill(1);
            world.run(ms(lag_ms));
        }
        second(&mut world);
        world.run(ms(100 + 80 * seed));
        (0..2).for_each(|at| world.with(at, Membership::stop));
        let mut records = [None; 2];
        for _ in 0..5000 {
            for (host, record) in world.hosts.iter().zip(&mut records) {
                let machine = host.machine.iter().filter(|it| it.has_read_folder());
                machine.for_each(|it| *record = it.bookmark());
            }
            world.run(ms(1));
        }
        assert!(world.hosts.iter().all(|host| host.machine.is_none()));
        for (at, record) in records.into_iter().enumerate() {
            world.start(at);
            world.with(at, |machine, _| machine.resume(record.expect("the stop has spent it")));
        }
        world.converge(ms(5000));
    }
}

#[test]
fn a_lone_start_keeps_the_vote_of_a_process_that_never_heard_of_its_admission() {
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
    assert!(world.serves(heir), "views wait for the dead peer");
}

#[test]
fn kills_at_any_moments_of_a_peers_starts_cost_it_no_vote_beside_a_dead_one() {
    for seed in 0..200 {
        let mut world = World::running(seed, 3, 3);
        world.kill(2);
        world.run(ms(5000));
        let mut record = world.hosts[0].machine.as_ref().unwrap().bookmark();
        for _ in 0..6 {
            world.kill(0);
            world.start(0);
            world.with(0, |machine, _| machine.resume(record.expect("a start has spent it")));
            let most = world.rng.pick(&[10, 30, 500]);
            let span = world.rng.below(most);
            world.run(ms(span));
            let machine = world.hosts[0].machine.as_ref().unwrap();
            record = if machine.has_read_folder() { machine.bookmark() } else { record };
        }
        world.converge(ms(10_000));
    }
}

#[test]
fn a_whole_fabrics_start_waits_for_nothing_and_nor_does_one_beside_a_dead_peer() {
    for (seed, first) in (0..10).flat_map(|seed| [0, 1, 2].map(|first| (seed, first))) {
        let mut world = World::running(seed, 3, 3);
        leave_behind(&mut world, [0, 1, 2])(&mut world);
        world.converge(ms(900));
        world.kill((first + 1) % 3);
        world.run(ms(5000));
        leave_behind(&mut world, [first])(&mut world);
        world.converge(ms(900));
    }
}
