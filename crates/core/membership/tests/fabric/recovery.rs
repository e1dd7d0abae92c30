//! How many views a large fabric takes to come back from a blackout or a cut, and how soon.

use crate::world::World;
use selvedge_testkit::ms;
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
    let before = world.newest();
    for host in 0..3 {
        world.start(host);
        world.until(ms(100), |world| world.hosts[host].machine.as_ref().unwrap().view().is_some());
        world.with(host, |it, cx| it.has_data_to(cx, (None, None), false));
    }
    world.run(ms(500));
    for host in 0..3 {
        world.with(host, |it, cx| it.has_data_to(cx, (Some(1), Some((0, 0))), false));
        world.run(ms(1));
    }
    world.converge(ms(2000));
    let view = world.view(0);
    assert!(view.members().all(|(_, it)| it.successions.len() == 1 && !it.owes_reach()));
    assert!(view.members().any(|(_, it)| it.admitted.0 == before + 1));
}

#[test]
fn a_start_that_is_slow_to_read_its_folder_is_admitted_meanwhile() {
    let mut world = World::running(1, 5, 3);
    world.cut_power(4);
    world.start(4);
    world.until(ms(100), |world| world.hosts[4].machine.as_ref().unwrap().view().is_some());
    world.with(4, |it, cx| it.has_data_to(cx, (None, None), false));
    world.converge(ms(2000));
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
    for host in 0..200 {
        let is_late = host % 7 == 3 && host != first;
        world.start(host);
        while is_late && world.hosts[host].machine.as_ref().unwrap().view().is_none() {
            world.run(ms(1));
        }
        if is_late {
            world.with(host, |it, cx| it.has_data_to(cx, (None, None), false));
        }
    }
    world.until(ms(5000), |world| world.newest() > before);
    let view = world.view(first);
    assert!(view.members().any(|(_, it)| it.admitted < view.version()), "none is late");
    assert!(view.members().all(|(_, it)| it.is_up() == (it.admitted == view.version())));
    world.converge(ms(3000));
}
