//! The order that founds a fabric, and hosts that are installed again.

use crate::world::World;
use selvedge_membership::founding_files;
use selvedge_store::{Journal, testing::Disk};
use selvedge_testkit::{address, ms};
use selvedge_types::directive::Meeting;
use selvedge_types::{History, Incarnation};
use selvedge_view::{Grace, View};

fn meet(world: &World, at: usize) -> Option<Meeting> {
    Some(world.hosts[at].machine.as_ref()?.meet_founding(world.net.now()))
}

/// The first `met` founders wait. Gives the view that names their disks.
fn waiting(seed: u64, peers: usize, met: usize) -> (World, View) {
    let (mut world, plan) = World::planned(seed, peers, 3, Grace::default());
    (0..met).for_each(|at| world.start(at));
    world.run(ms(3000));
    let view = plan.founded_on(|peer, member| match meet(&world, peer.0 as usize) {
        Some(Meeting::Waiting(own, _)) => own,
        _ => member.on_disk(Incarnation(seed)),
    });
    (world, view)
}

fn tell(world: &mut World, hosts: impl IntoIterator<Item = usize>, view: &View) {
    for at in hosts {
        world.with(at, |machine, cx| machine.found(cx, 7, view.snapshot()));
    }
}

#[test]
fn founders_wait_for_the_order_which_one_passes_on_whoever_restarts() {
    for (seed, peers) in (0..40).flat_map(|seed| [1, 2, 3, 5].map(|peers| (seed, peers))) {
        let (mut world, view) = waiting(seed, peers, peers);
        assert!(world.chain.is_empty());
        for _ in 0..3 {
            let at = world.rng.below(peers as u64) as usize;
            world.cut_power(at);
            world.start(at);
            world.run(ms(100));
            tell(&mut world, [0], &view);
            let span = world.rng.below(30);
            world.run(ms(span));
        }
        world.converge(ms(20_000));
        let is_bound =
            |it| matches!(it, Meeting::Bound { history, .. } if history == History::founded(7));
        assert!((0..peers).all(|at| meet(&world, at).is_some_and(is_bound)), "seed {seed}");
    }
}

#[test]
fn a_fabric_is_founded_only_once_every_slot_serves_which_needs_no_absent_founder() {
    for leaves_out in [false, true] {
        let (mut world, view) = waiting(1, 10, 7);
        let view = view.without(|it| leaves_out && *it.name >= *"p7").unwrap();
        tell(&mut world, 0..7, &view);
        world.converge(ms(20_000));
        world.until(ms(5000), |world| world.serves(0));
        let is_founded =
            |world: &World| matches!(meet(world, 0), Some(Meeting::Bound { serves: true, .. }));
        assert_eq!(is_founded(&world), leaves_out);
        (7..10).for_each(|at| world.start(at));
        world.converge(ms(20_000));
        assert!(world.view(0).members().all(|(_, it)| it.takes_slots()));
        world.until(ms(5000), is_founded);
    }
}

#[test]
fn a_seed_tells_the_order_of_the_founders_that_have_greeted_it() {
    let (world, view) = waiting(1, 5, 5);
    let Some(Meeting::Waiting(_, greeters)) = meet(&world, 0) else { panic!("it does not wait") };
    let disks = view.members().skip(1).map(|(_, member)| member.first_disk);
    assert!(greeters.iter().map(|it| Some(it.disk)).eq(disks));
}

#[test]
fn hosts_that_are_installed_again_take_no_repeat_of_the_order() {
    for peers in [1, 2, 3, 5] {
        let (mut world, view) = waiting(1, peers, peers);
        tell(&mut world, 0..peers, &view);
        world.converge(ms(5000));
        (0..peers).for_each(|at| world.restart_from(at, Disk::new(0)));
        for _ in 0..2 {
            world.run(ms(1000));
            tell(&mut world, 0..peers, &view);
            world.run(ms(20_000));
            assert!((0..peers).all(|at| matches!(meet(&world, at), Some(Meeting::Waiting(..)))));
            (0..peers).for_each(|at| world.kill(at));
            (0..peers).for_each(|at| world.start(at));
        }
    }
}

/// One founder was cut off with the first view, which it then gives to all the others' new disks.
#[test]
fn nor_do_they_found_it_again_with_a_first_view_from_a_fellow_however_often_they_start() {
    let (mut world, view) = waiting(1, 5, 5);
    world.net.partition(&[0]);
    tell(&mut world, 0..5, &view);
    world.until(ms(20_000), |world| (1..5).all(|at| world.serves(at)));
    let newest = world.newest();
    (1..5).for_each(|at| world.restart_from(at, Disk::new(0)));
    world.net.heal();
    for _ in 0..3 {
        world.run(ms(20_000));
        assert!((0..5).all(|at| world.view(at).version().0 == 1) && world.newest() == newest);
        (1..5).for_each(|at| world.kill(at));
        (1..5).for_each(|at| world.start(at));
    }
}

#[test]
fn a_founder_that_the_order_did_not_meet_joins_later_even_elsewhere() {
    for has_moved in [false, true] {
        let (mut world, view) = waiting(1, 5, 4);
        tell(&mut world, 0..4, &view);
        world.converge(ms(20_000));
        let late = if has_moved { world.copy_host(4) } else { 4 };
        world.hosts[late].identity.seeds = vec![address(0)];
        world.start(late);
        world.converge(ms(20_000));
    }
}

#[test]
fn an_earlier_releases_first_folder_is_refused_unchanged_at_every_start() {
    let (mut world, plan) = World::planned(1, 1, 1, Grace::default());
    let (name, _) = founding_files(&plan, History::default(), "p0").remove(0);
    let (_, parts) = Journal::file_of("views", &[plan.under_rules(5).snapshot()]);
    world.hosts[0].bench.disk.insert(&name, &parts);
    for _ in 0..2 {
        world.start(0);
        world.run(ms(1000));
        assert!(
            world.hosts[0].fatal.as_ref().is_some_and(|it| it.contains("`selvedge init` again"))
        );
        assert!(world.chain.is_empty());
    }
}
