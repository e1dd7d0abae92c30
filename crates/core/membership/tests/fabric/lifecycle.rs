//! Founding, joining, stopping and leaving.

use crate::world::{Host, World};
use selvedge_membership::{MemberRequest, Membership};
use selvedge_testkit::ms;
use selvedge_types::{PeerId, TrustLevel};

const SHAPES: [(usize, usize); 6] = [(1, 1), (2, 1), (3, 3), (7, 1), (40, 1), (90, 6)];

#[test]
fn founders_are_admitted_in_few_views_and_then_fall_silent() {
    for (peers, sites) in SHAPES {
        let mut world = World::running(1, peers, sites);
        assert!(world.newest() <= 4, "{peers} founders took {} views", world.newest());
        assert!(world.hosts.iter().all(|host| host.trust_level == Some(TrustLevel::Trusted)));
        let frames = world.frames;
        world.run(ms(20_000));
        assert_eq!(world.frames, frames);
    }
}

#[test]
fn founders_may_start_slowly_and_in_any_order() {
    let mut world = World::founded(2, 60, 4);
    let mut order: Vec<_> = (0..60).collect();
    world.rng.shuffle(&mut order);
    order.iter().for_each(|&host| world.cut_power(host));
    for host in order {
        world.start(host);
        world.run(ms(150));
    }
    world.converge(ms(3000));
}

#[test]
fn a_sole_founder_grows_by_joins() {
    let mut world = World::running(3, 1, 3);
    for _ in 0..50 {
        let host = world.add_host();
        world.start(host);
    }
    world.converge(ms(8000));
    assert_eq!(world.view(0).roster_len(), 51);
}

#[test]
fn an_orderly_stop_spares_the_next_start_from_doubt_once() {
    let mut world = World::running(4, 5, 2);
    let proposer = world.proposer(0);
    world.with(proposer, Membership::stop);
    world.until(ms(600), |world| world.hosts[proposer].machine.is_none());
    world.converge(ms(200));
    let copy = world.hosts[proposer].bench.disk.clone();
    world.start(proposer);
    world.converge(ms(2000));
    assert_eq!(world.hosts[proposer].trust_level, Some(TrustLevel::Trusted));
    world.restart_from(proposer, copy);
    world.converge(ms(2000));
    assert_eq!(world.hosts[proposer].trust_level, Some(TrustLevel::Blank));
}

#[test]
fn all_peers_can_stop_at_once_and_start_again() {
    for (peers, sites) in SHAPES {
        let mut world = World::running(5, peers, sites);
        (0..peers).for_each(|host| world.with(host, Membership::stop));
        world.until(ms(2000), |world| world.hosts.iter().all(|host| host.machine.is_none()));
        (0..peers).for_each(|host| world.start(host));
        world.converge(ms(4000));
        assert!(
            world.hosts.iter().all(|host| host.trust_level == Some(TrustLevel::Trusted)),
            "{peers}"
        );
    }
}

#[test]
fn a_stop_without_a_quorum_ends_and_is_doubted() {
    let mut world = World::running(6, 3, 1);
    world.net.partition(&[2]);
    world.with(2, Membership::stop);
    world.until(ms(2000), |world| world.hosts[2].machine.is_none());
    world.net.heal();
    world.start(2);
    world.converge(ms(2000));
    assert_eq!(world.hosts[2].trust_level, Some(TrustLevel::Doubted));
}

#[test]
fn a_stalled_disk_is_shown_and_withdrawn_even_when_the_requests_cross() {
    let mut world = World::running(7, 5, 5);
    let is_stalled = |world: &World| world.view(0).member(PeerId(3)).unwrap().stalled;
    world.with(3, |machine, cx| machine.request_edit(cx, MemberRequest::Stalled(true)));
    world.with(3, |machine, cx| machine.request_edit(cx, MemberRequest::Stalled(false)));
    world.until(ms(1000), is_stalled);
    world.until(ms(1000), |world| !is_stalled(world));
}

/// Has `p4` leave a fabric of five, up to the view that says that it has handed everything over.
fn about_to_be_removed() -> World {
    let mut world = World::running(8, 5, 1);
    let order = selvedge_types::operation::Order::Remove("p4".into());
    world.with(4, |machine, cx| machine.request_edit(cx, MemberRequest::Order(order)));
    for _ in 0..100 {
        // There is no data, so every move is ready at once.
        let view = world.view(0);
        for slot in view.unusual_slots() {
            let config = view.slot(slot);
            for peer in config.next.into_iter().flatten() {
                let member_request = MemberRequest::MoveReady { slot, placed: config.placed };
                world.with(peer.0 as usize, |machine, cx| machine.request_edit(cx, member_request));
            }
        }
        world.run(ms(100));
    }
    let member_request = MemberRequest::HandedOver { since: world.view(0).version() };
    world.with(4, |machine, cx| machine.request_edit(cx, member_request));
    assert!((0..10_000).any(|_| {
        world.run(ms(1) / 10);
        (0..5).all(|at| world.view(at).has_handed_over(PeerId(4)))
    }));
    world
}

/// The others' disks are slow, so the leaver is back in time to be asked for its vote.
#[test]
fn a_restarted_leaver_that_voted_for_its_removal_stays_until_another_has_that_on_disk() {
    for disk_delay in [300, 600, 1000, 2000].map(ms) {
        let mut world = about_to_be_removed();
        (0..4).for_each(|at| world.hosts[at].disk_delay = disk_delay);
        world.kill(4);
        world.start(4);
        world.until(ms(10_000), |world| world.hosts[4].machine.is_none());
        assert_eq!(world.hosts[4].trust_level, None, "it was admitted first");
        assert_eq!(world.hosts[4].fatal, None);

        // Each starts alone, so it has only what its own disk kept.
        (0..4).for_each(|at| world.cut_power(at));
        assert!((0..4).any(|at| {
            world.hosts[at].disk_delay = ms(1);
            world.start(at);
            world.run(ms(200));
            let roster = world.view(at).roster_len();
            world.kill(at);
            roster == 4
        }));
    }
}

#[test]
fn a_peer_leaves_for_good() {
    let mut world = about_to_be_removed();
    world.run(ms(2000));
    assert!(world.hosts[4].machine.is_none() && world.hosts[4].fatal.is_none());
    assert_eq!(world.view(0).roster_len(), 4);
    world.start(4);
    world.until(ms(1000), |world| world.hosts[4].fatal.is_some());
    assert!(world.hosts[4].fatal.as_ref().unwrap().contains("removed"));
}

#[test]
fn a_peer_that_can_only_be_told_of_its_removal_ends() {
    let mut world = World::running(8, 5, 1);
    world.net.partition(&[4]);
    world.with(4, |machine, cx| machine.on_removed(cx));
    world.until(ms(5000), |world| world.hosts[4].machine.is_none());
    assert_eq!(world.hosts[4].fatal, None);

    world.start(4);
    world.run(ms(1000));
    world.with(4, |machine, cx| machine.on_removed(cx));
    assert!(world.hosts[4].fatal.as_ref().unwrap().contains("removed"));
}

#[test]
fn founders_that_hear_nothing_for_a_while_do_not_all_step_in() {
    let mut world = World::founded(9, 300, 10);
    (0..300).for_each(|host| world.net.partition(&[host]));
    (0..300).for_each(|host| world.start(host));
    world.run(ms(10_000));
    let proposes =
        |host: &&Host| !host.machine.as_ref().unwrap().waiting_for(world.net.now()).is_empty();
    assert!(world.hosts.iter().filter(proposes).count() < 20);
    world.net.heal();
    world.converge(ms(10_000));
}

#[test]
fn a_large_roster_founds_itself_on_very_slow_disks() {
    let mut world = World::founded(10, 300, 10);
    for host in 0..300 {
        world.hosts[host].disk_delay = world.rng.between(ms(8000), ms(15_000));
        world.start(host);
    }
    // A start takes five file operations, and each of at most three views two more.
    world.converge(ms(15_000 * 11));
}
