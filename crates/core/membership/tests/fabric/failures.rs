//! Peers and proposers that die, pause or are cut off.

use crate::world::World;
use selvedge_detector::DetectorMessage;
use selvedge_membership::{ChangeRequest, DatedRequest, MemberRequest, MembershipMessage};
use selvedge_testkit::{Packet, address, ms};
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Sender};
use selvedge_types::operation::Order;
use selvedge_types::{Bytes, PeerId};
use selvedge_view::Cause;

#[test]
fn a_killed_peer_is_down_everywhere_at_once_even_if_it_proposed() {
    for (peers, sites, limit) in [(3, 1, 200), (50, 1, 200), (5, 5, 1000), (120, 10, 1000)] {
        for offset in [0, 1] {
            let mut world = World::running(1, peers, sites);
            let victim = (world.proposer(0) + offset) % peers;
            world.kill(victim);
            // A real port gives this link event without waiting for a beat.
            let gone = Endpoint::Peer(address(victim));
            for host in (0..peers).filter(|&host| host != victim) {
                world.with(host, |machine, cx| machine.on_link(cx, gone, LinkEvent::Broken));
            }
            let took = world.converge(ms(limit));
            println!("{peers} peers, {sites} sites, proposer + {offset}: {took:?}");
        }
    }
}

#[test]
fn a_site_with_the_proposer_goes_and_returns_in_a_handful_of_views() {
    let mut world = World::running(2, 200, 10);
    let site: Vec<_> = (world.proposer(0) % 10..200).step_by(10).collect();
    let before = world.newest();
    site.iter().for_each(|&host| world.cut_power(host));
    world.converge(ms(2500));
    assert!(world.newest() - before <= 2);
    for &host in &site {
        world.start(host);
        world.run(ms(20));
    }
    world.converge(ms(2000));
    assert!(world.newest() - before <= 10, "{} views", world.newest() - before);
}

#[test]
fn views_go_on_while_the_proposer_and_a_fifth_of_the_peers_pause() {
    for seed in 0..5 {
        let mut world = World::running(seed, 100, 10);
        let mut hosts: Vec<_> = (0..100).filter(|&host| host != world.proposer(0)).collect();
        world.rng.shuffle(&mut hosts);
        world.net.pause(world.proposer(0), ms(4000));
        hosts[1..20].iter().for_each(|&host| world.net.pause(host, ms(4000)));
        world.kill(hosts[0]);
        world.until(ms(3500), |world| world.is_known_down(hosts[0]));
        world.run(ms(4000));
        world.converge(ms(1));
    }
}

#[test]
fn a_peer_that_was_wrongly_marked_down_comes_back_up() {
    let mut world = World::running(3, 9, 3);
    world.net.pause(4, ms(9000));
    world.until(ms(7000), |world| world.is_known_down(4));
    world.converge(ms(8000));
    assert!(world.hosts[4].fatal.is_none());
}

#[test]
fn a_conviction_that_waited_in_a_paused_peer_takes_nobody_down() {
    for cause in [None, Some(Cause::Unacknowledged)] {
        for rank in [0, 1] {
            let mut world = World::running(3, 5, 5);
            let view = world.view(0);
            let (paused, sound) = (view.succession()[rank].0 as usize, view.succession()[3]);
            let member = view.member(sound).unwrap();
            let from = view.succession()[4];
            let sender = Sender { peer: Some(from), view: view.version(), ..Sender::default() };
            let frame = match cause {
                Some(cause) => {
                    let incarnation = member.incarnation.unwrap();
                    let request = ChangeRequest::Down { peer: sound, incarnation, cause };
                    let requests = vec![DatedRequest { view: view.version(), request }];
                    let submit = MembershipMessage::Submit { id: 1, help: false, requests };
                    Frame::new(sender, &submit, Bytes::new())
                }
                None => {
                    let case = DetectorMessage::SuspectMachine { peer: sound, since: member.since };
                    Frame::new(sender, &case, Bytes::new())
                }
            };
            world.net.pause(paused, ms(20_000));
            world.net.send(Packet { from: from.0 as usize, to: paused, frame }, ms(1));
            world.run(ms(25_000));
            world.converge(ms(8000));
            let since = world.view(0).member(sound).unwrap().since;
            assert_eq!(since, member.since, "{cause:?} at rank {rank}");
        }
    }
}

#[test]
fn a_cut_off_proposer_takes_nobody_down_when_the_cut_heals() {
    for cut in [1500, 3000, 4000, 12_000] {
        let mut world = World::running(4, 60, 5);
        let proposer = world.proposer(0);
        let site: Vec<_> = (proposer % 5..60).step_by(5).collect();
        world.net.partition(&site);
        world.run(ms(cut));
        world.net.heal();
        world.run(ms(1000));
        world.converge(ms(4000));
        let view = world.view(0);
        let mut others = view.members().filter(|(peer, _)| !site.contains(&(peer.0 as usize)));
        assert!(others.all(|(_, member)| member.since == member.admitted), "after {cut} ms");
    }
}

#[test]
fn a_proposer_that_reaches_only_a_minority_gets_help() {
    let mut world = World::running(5, 9, 3);
    let ranks: Vec<_> = world.view(0).succession().iter().map(|peer| peer.0 as usize).collect();
    world.net.cuts.extend(ranks[4..].iter().map(|&far| (ranks[0], far)));
    let order = Order::DeclareRoles { kind: "k".into(), count: 1 };
    world.with(ranks[1], |machine, cx| {
        machine.request_edit(cx, MemberRequest::Order(order.clone()))
    });
    world.until(ms(10_000), |world| world.view(ranks[1]).has_order(&order) == Ok(true));
}

#[test]
fn a_proposer_does_not_wait_for_a_rival_that_has_given_up() {
    let mut world = World::running(5, 5, 1);
    let ranks: Vec<_> = world.view(0).succession().iter().map(|peer| peer.0 as usize).collect();
    let declare = |n: usize| Order::DeclareRoles { kind: format!("k{n}").into(), count: 1 };
    let order = |world: &mut World, n: usize, rank: usize| {
        world.with(ranks[rank], |machine, cx| {
            machine.request_edit(cx, MemberRequest::Order(declare(n)))
        });
    };
    let has = |world: &World, n: usize| world.view(ranks[4]).has_order(&declare(n)) == Ok(true);
    // After a write this slow, the first rank gives any rival over 12 s.
    world.hosts[ranks[0]].disk_delay = ms(3000);
    order(&mut world, 0, 0);
    world.run(ms(20_000));
    ranks[1..].iter().for_each(|&host| world.hosts[host].disk_delay = ms(1000));

    // Nobody hears it until the second rank has outbid it. That one then hands its order over.
    world.net.cuts.extend(ranks[1..].iter().map(|&other| (ranks[0], other)));
    order(&mut world, 1, 0);
    order(&mut world, 2, 1);
    world.run(ms(600));
    world.net.heal();
    world.until(ms(8000), |world| has(world, 1) && has(world, 2));
}

#[test]
fn a_second_copy_does_not_displace_a_running_peer() {
    let mut world = World::running(6, 5, 2);
    let copy = world.add_host();
    for original in [world.proposer(0), 3] {
        world.hosts[copy].identity.name = world.hosts[original].identity.name.clone();
        world.restart_from(copy, world.hosts[original].bench.disk.clone());
        world.until(ms(2000), |world| world.hosts[copy].fatal.is_some());
        assert!(world.hosts[copy].fatal.as_ref().unwrap().contains("already running"));
        assert!(world.is_converged() && world.hosts[original].fatal.is_none());
    }
}

#[test]
fn only_an_operator_unsticks_a_view_that_waits_on_doubted_votes() {
    for direct_roster in [0, 32] {
        wait_for_operator(direct_roster);
    }
}

fn wait_for_operator(direct_roster: usize) {
    let mut world = World::running(7, 3, 1);
    world.tuning.direct_roster = direct_roster;
    (0..3).for_each(|host| world.cut_power(host));
    let before = world.newest();
    (1..3).for_each(|host| world.start(host));
    world.run(ms(10_000));
    assert_eq!(world.newest(), before);
    let waits =
        |host: usize| world.hosts[host].machine.as_ref().unwrap().waiting_for(world.net.now());
    assert_eq!([waits(1), waits(2)], [[PeerId(0)]; 2]);
    world.with(2, |machine, cx| {
        machine.request_edit(cx, MemberRequest::Order(Order::DeclareLost("p0".into())))
    });
    world.converge(ms(4000));

    // The two that are left need no second order after a crash that leaves a boot record.
    let bookmark = world.hosts[1].machine.as_ref().unwrap().bookmark().unwrap();
    world.kill(1);
    world.start(1);
    world.with(1, |machine, _| machine.resume(bookmark));
    world.converge(ms(2000));

    // Without one, the disk may be from before a vote that it cast beside the lost peer.
    let before = world.newest();
    world.kill(1);
    world.start(1);
    world.run(ms(10_000));
    assert_eq!(world.newest(), before);
    assert_eq!(world.hosts[2].machine.as_ref().unwrap().waiting_for(world.net.now()), [PeerId(0)]);
    world.with(2, |machine, cx| {
        machine.request_edit(cx, MemberRequest::Order(Order::DeclareLost("p0".into())))
    });
    world.converge(ms(2000));
}

#[test]
fn a_view_that_waits_keeps_naming_the_dead_voter_while_proposers_outbid_each_other() {
    for seed in 0..8 {
        let mut world = World::running(seed, 5, 1);
        world.tuning = selvedge_membership::Tuning::draw(&mut world.rng);
        world.hosts.iter_mut().for_each(|host| host.disk_delay = ms(30));
        (0..5).for_each(|host| world.cut_power(host));
        (2..5).for_each(|host| world.start(host));
        world.run(ms(8000));
        for _ in 0..300 {
            world.run(ms(100));
            for host in &world.hosts[2..] {
                let waits_for = host.machine.as_ref().unwrap().waiting_for(world.net.now());
                assert_eq!(
                    waits_for,
                    [PeerId(0), PeerId(1)],
                    "seed {seed}, at {:?}",
                    world.net.now()
                );
            }
        }
    }
}
