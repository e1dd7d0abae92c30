//! How many views a large fabric takes to come back from a blackout or a cut, and how soon.

use crate::world::World;
use selvedge_membership::MembershipMessage;
use selvedge_testkit::ms;
use selvedge_types::net::Protocol;
use selvedge_types::{Duration, PeerId};

/// Cuts all power, and starts the peers in a drawn order over 6 s. Until then their machines refuse
/// dials, or are dark. Gives the longest that any took to be usable once it and a quorum ran.
fn blackout(world: &mut World, is_dark: bool) -> Duration {
    let peers = world.hosts.len();
    for host in 0..peers {
        world.kill(host);
        match is_dark {
            true => world.cut_power(host),
            false => world.hosts[host].bench.disk.crash(),
        }
    }
    let mut order = Vec::from_iter(0..peers);
    world.rng.shuffle(&mut order);
    let (began, step) = (world.net.now(), ms(6000) / peers as u32);
    let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
    for turn in 0.. {
        if let Some(&host) = order.get(turn) {
            world.start(host);
            world.with(host, |it, cx| it.has_data_to(cx, (Some(1), Some((0, 0))), false));
            waiting.push((host, began + step * turn.max(peers * 3 / 5 + 1) as u32));
        } else if waiting.is_empty() {
            break;
        }
        world.run(step);
        let now = world.net.now();
        waiting.retain(|&(host, since)| {
            longest = longest.max(now - since);
            !world.serves(host) || world.hosts[host].machine.as_ref().unwrap().owes_reach()
        });
        assert!(longest < ms(60_000), "{waiting:?} never served");
    }
    longest
}

#[test]
fn after_a_blackout_each_peer_serves_soon_after_it_and_a_quorum_run() {
    for (seed, is_dark) in [(1, false), (2, true)] {
        let mut world = World::running(seed, 400, 20);
        let before = world.newest();
        let took = blackout(&mut world, is_dark);
        assert!(took < ms(2000), "{took:?}");
        world.converge(ms(2000));
        let view = world.view(0);
        assert_eq!(view.last_cold_start().map(|it| it.0), Some(before + 1), "one cold start");
        assert!(view.members().all(|(_, it)| it.successions.len() == 1 && it.flaps == 0));
    }
}

#[test]
fn one_view_lists_a_restart_and_where_its_folder_ends() {
    let mut world = World::running(1, 3, 3);
    (0..3).for_each(|host| world.cut_power(host));
    for host in 0..3 {
        world.start(host);
        world.with(host, |it, cx| it.has_data_to(cx, (Some(1), Some((0, 0))), false));
    }
    let before = world.newest();
    let first = world.until(ms(5000), |world| world.newest() > before);
    let views = world.hosts.iter().filter_map(|host| host.machine.as_ref()?.view());
    let view = views.max_by_key(|it| it.version()).unwrap();
    assert!(view.members().any(|(_, it)| it.successions.len() == 1), "none after {first:?}");
    assert!(view.members().all(|(_, it)| !it.owes_reach()));
}

#[test]
fn a_blackout_marks_no_site_down_that_has_kept_its_power() {
    for seed in 0..3 {
        let mut world = World::running(seed, 200, 10);
        let since = |world: &World, peer| world.view(7).member(PeerId(peer)).unwrap().since;
        let before = since(&world, 7);
        let others = Vec::from_iter((0..200).filter(|host| host % 10 != 7));
        others.iter().for_each(|&host| world.cut_power(host));
        others.iter().for_each(|&host| world.start(host));
        world.converge(ms(10_000));
        assert!((7..200).step_by(10).all(|peer| since(&world, peer) == before));
    }
}

#[test]
fn voters_whose_requests_are_late_do_not_take_the_first_ranks_after_a_blackout() {
    let mut world = World::running(1, 200, 10);
    let (before, first) = (world.newest(), world.proposer(0));
    (0..200).for_each(|host| world.cut_power(host));
    world.net.loses = Box::new(move |packet| {
        let envelope = packet.frame.open().unwrap();
        let is_late = packet.from % 7 == 3 && packet.from != first;
        is_late
            && envelope.protocol == Protocol::Membership
            && matches!(envelope.message(), Ok(MembershipMessage::Submit { .. }))
    });
    (0..200).for_each(|host| world.start(host));
    world.until(ms(5000), |world| world.newest() > before);
    let view = world.view(first);
    assert!(view.members().any(|(_, it)| it.admitted < view.version()), "none is late");
    assert!(view.members().all(|(_, it)| it.is_up() == (it.admitted == view.version())));
    world.net.loses = Box::new(|_| false);
    world.converge(ms(10_000));
}
