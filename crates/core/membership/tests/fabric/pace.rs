//! Which asks a large roster spends a view on, and when.

use crate::world::{World, ms};
use selvedge_membership::Wish;
use selvedge_types::PeerId;
use selvedge_types::operation::Order;
use std::ops::Range;

/// 200 peers that pace their views as 4,000 do, of which the last 20 are marked down.
fn with_a_tenth_down() -> World {
    let mut world = World::founded(9, 200, 10);
    world.tuning.spacing_per_member = ms(4);
    (0..200).for_each(|host| world.start(host));
    world.converge(ms(10_000));
    world.run(ms(3000));
    (180..200).for_each(|host| world.kill(host));
    world.converge(ms(10_000));
    world.run(ms(3000));
    world
}

fn report(world: &mut World, hosts: Range<usize>, stalled: bool) {
    for host in hosts {
        world.with(host, |machine, cx| machine.wish(cx, Wish::Stalled(stalled)));
    }
}

fn stalled(world: &World) -> usize {
    world.view(0).members().filter(|(_, member)| member.stalled).count()
}

#[test]
fn peers_that_come_back_over_seconds_share_one_view_even_if_some_never_do() {
    for last in [200, 198] {
        let mut world = with_a_tenth_down();
        let before = world.newest();
        for host in 180..last {
            world.start(host);
            world.run(ms(150));
        }
        world.converge(ms(2500));
        assert_eq!(world.newest(), before + 1);
    }
}

#[test]
fn peers_that_never_stop_coming_back_do_not_hold_up_the_first_for_long() {
    let mut world = with_a_tenth_down();
    for host in 180..200 {
        world.start(host);
        world.run(ms(300));
    }
    assert!(world.view(0).is_up(PeerId(180)));
}

#[test]
fn an_order_waits_neither_for_returning_peers_nor_for_their_unhurried_vote() {
    for (returning, head_start) in [(180..190, ms(300)), (180..200, ms(500))] {
        let mut world = with_a_tenth_down();
        let (before, proposer) = (world.newest(), world.proposer(0));
        returning.for_each(|host| world.start(host));
        world.run(head_start);
        assert_eq!(world.newest(), before);
        let order = Order::DeclareRoles { kind: "k".into(), count: 1 };
        world.with(proposer, |machine, cx| machine.wish(cx, Wish::Order(order)));
        world.until(ms(400), |world| !world.view(proposer).declared().is_empty());
    }
}

#[test]
fn a_stall_that_ends_before_it_is_repeated_changes_no_view_and_one_that_lasts_does() {
    let mut world = World::running(9, 200, 10);
    let before = world.newest();
    report(&mut world, 100..101, true);
    world.run(ms(500));
    report(&mut world, 100..101, false);
    world.run(ms(5000));
    assert_eq!(world.newest(), before);
    report(&mut world, 100..101, true);
    world.until(ms(2000), |world| stalled(world) == 1);
}

#[test]
fn stalls_in_a_few_sites_at_once_must_last_for_seconds() {
    let mut world = World::running(9, 200, 10);
    let before = world.newest();
    report(&mut world, 100..104, true);
    world.run(ms(4000));
    report(&mut world, 100..104, false);
    world.run(ms(5000));
    assert_eq!(world.newest(), before);
    report(&mut world, 100..104, true);
    world.until(ms(7000), |world| stalled(world) == 4);
}

#[test]
fn a_stall_of_most_disks_at_once_changes_no_view_and_one_that_outlasts_it_does() {
    let mut world = World::running(9, 200, 10);
    let before = world.newest();
    report(&mut world, 20..200, true);
    world.run(ms(5000));
    assert_eq!(world.newest(), before);
    report(&mut world, 21..200, false);
    world.until(ms(20_000), |world| world.view(0).member(PeerId(20)).unwrap().stalled);
    assert_eq!(stalled(&world), 1);
}

#[test]
fn stalls_that_begin_together_in_many_sites_change_no_view() {
    let mut world = World::running(9, 200, 20);
    let before = world.newest();
    report(&mut world, 100..120, true);
    world.run(ms(10_000));
    assert_eq!(world.newest(), before);
}
