//! The life of a detour, apart from the protocols that use it.

use super::mesh::{CLIENT, Mesh, endpoint};
use crate::detour::MOST_SEARCHES;
use crate::{Forward, Leg, PathMessage};
use alloc::{collections::BTreeSet, vec, vec::Vec};
use selvedge_types::net::{Frame, Lane, LinkEvent, Sender};
use selvedge_types::{Bytes, Rng, Time};

/// Peers 0 and 1 talk to each other, and have found a way round their cut link.
fn with_a_detour(size: usize) -> Mesh {
    let mut mesh = Mesh::new(size, 1);
    mesh.talking = vec![(0, 1), (1, 0)];
    mesh.net.cut(0, 1);
    mesh.run(5000);
    assert_eq!(mesh.run(100).carried.len(), 2);
    mesh
}

/// Whether every talker's frames take its own link, with no probe and no timer.
fn is_calm(mesh: &mut Mesh) -> bool {
    let traffic = mesh.run(20_000);
    traffic.direct == BTreeSet::from_iter(mesh.talking.clone())
        && traffic.overhead == 0
        && mesh.peers.iter().all(|peer| peer.deadline() == Time::NEVER)
        && (0..mesh.peers.len()).all(|peer| mesh.reported(peer) == 0)
}

#[test]
fn both_ends_return_to_a_healed_link_and_stay_on_it() {
    // The two ends check at their own moments, and either may be first.
    for delay in (0..2200).step_by(100) {
        let mut mesh = with_a_detour(3);
        mesh.run(delay);
        mesh.heal(0, 1);
        mesh.run(2300);
        assert!(is_calm(&mut mesh), "healed after {delay} ms");
    }
}

#[test]
fn a_detour_that_nothing_uses_is_not_reported_and_ends_at_its_next_use() {
    let mut mesh = with_a_detour(3);
    assert_eq!([0, 1, 2].map(|peer| mesh.reported(peer)), [1, 1, 0]);
    let talking = core::mem::take(&mut mesh.talking);
    mesh.run(1000);
    mesh.heal(0, 1);
    mesh.run(1000);
    assert!(is_calm(&mut mesh));
    mesh.talking = talking;
    mesh.run(200);
    assert!(is_calm(&mut mesh));
}

#[test]
fn a_forwarder_that_loses_either_leg_is_replaced() {
    for end in [0, 1] {
        let mut mesh = with_a_detour(5);
        let via = mesh.via((0, 1)).unwrap();
        mesh.net.cut(via, end);
        mesh.run(3200);
        assert_eq!(mesh.run(100).carried.len(), 2);
        assert!(mesh.via((0, 1)) != Some(via) && mesh.via((1, 0)) != Some(via));
    }
}

#[test]
fn a_forwarder_that_is_marked_down_is_dropped_at_once() {
    let mut mesh = with_a_detour(5);
    let via = mesh.via((0, 1)).unwrap();
    (0..5).for_each(|other| mesh.net.cut(via, other));
    mesh.mark_down(via);
    assert_eq!(mesh.via((0, 1)), None);
    mesh.run(1000);
    assert_eq!(mesh.run(100).carried.len(), 2);
}

#[test]
fn a_peer_that_is_marked_down_carries_frames_if_no_other_can() {
    let mut mesh = Mesh::new(5, 1);
    mesh.talking = vec![(0, 1), (1, 0)];
    [(0, 1), (0, 2), (1, 3)].into_iter().for_each(|(one, other)| mesh.net.cut(one, other));
    mesh.mark_down(4);
    mesh.run(10_000);
    assert_eq!(mesh.run(100).carried.len(), 2);
    mesh.mark_down(3);
    assert_eq!(mesh.via((0, 1)), Some(4));
}

#[test]
fn a_detour_adopted_during_a_long_rest_is_checked_like_any_other() {
    for delay in (0..18_000).step_by(1000) {
        let mut mesh = Mesh::new(3, 1);
        mesh.talking = vec![(0, 1)];
        mesh.net.cut(0, 1);
        mesh.net.cut(2, 1);
        mesh.run(60_000 + delay);
        // Peer 1 has not been searching, so it finds the way that opens, and peer 0 adopts it.
        mesh.heal(2, 1);
        mesh.talking.push((1, 0));
        mesh.run(5000);
        assert_eq!(mesh.run(100).carried.len(), 2);
        mesh.heal(0, 1);
        mesh.run(4600);
        assert!(is_calm(&mut mesh), "healed after {delay} ms");
    }
}

#[test]
fn a_peer_that_is_cut_off_from_all_searches_little_and_forgets_those_that_go_down() {
    let mut mesh = Mesh::new(41, 1);
    mesh.talking = (1..41).map(|other| (0, other)).collect();
    (1..41).for_each(|other| mesh.net.cut(0, other));
    for _ in 0..600 {
        mesh.run(100);
        assert!(mesh.peers[0].detours.searches() <= MOST_SEARCHES);
    }
    // A scout a second, and nothing else.
    assert!((40..=48).contains(&mesh.run(48_000).overhead));
    (1..41).for_each(|other| mesh.mark_down(other));
    assert!(mesh.peers[0].detours.is_empty() && mesh.peers[0].detours.searches() == 0);
}

#[test]
fn a_process_that_is_cut_off_dials_few_and_is_calm_soon_after_the_heal() {
    for process in [0, CLIENT] {
        let mut mesh = Mesh::new(101, 1);
        mesh.talking = (1..101).map(|other| (process, other)).collect();
        (0..101).for_each(|other| mesh.net.cut(process, other));
        mesh.run(16_000);
        assert!(mesh.stalled_links(process) <= 4, "{}", mesh.stalled_links(process));
        mesh.net.heal();
        assert!(mesh.run(3000).carried.len() <= 2);
        assert!(is_calm(&mut mesh));
    }
}

#[test]
fn nothing_is_carried_to_a_stranger_or_from_one_or_over_a_second_forwarder() {
    let mut mesh = Mesh::new(3, 1);
    let head_of = |message| Frame::new(Sender::default(), &message, Bytes::new()).head;
    let on_leg = |leg, from, to, head| {
        let forward = Forward::new(endpoint(from), endpoint(to), Lane::Data, head);
        PathMessage::Forward(Forward { leg, ..forward })
    };
    let pass = |to, head| on_leg(Leg::ToDetour, 1, to, head);
    let passed = |from, head| on_leg(Leg::FromDetour, from, 0, head);
    let probe = || head_of(PathMessage::Probe);
    let nested = [pass(2, probe()), passed(2, probe())].map(|inner| passed(2, head_of(inner)));
    for message in [pass(9, probe()), passed(9, probe())].into_iter().chain(nested) {
        let frame = Frame::new(Sender::default(), &message, Bytes::new());
        assert!(mesh.receive((1, 0), frame).is_none());
    }
    assert!(is_calm(&mut mesh));
}

#[test]
fn any_run_of_cuts_is_bridged_while_it_can_be_and_forgotten_once_it_heals() {
    for seed in 0..100 {
        let (mut mesh, mut rng) = (Mesh::new(5, seed), Rng::new(seed));
        let pairs = (0..5).flat_map(|one| (0..5).map(move |other| (one, other)));
        let pairs: Vec<_> = pairs.filter(|(one, other)| one != other).collect();
        for _ in 0..30 {
            mesh.talking = pairs.iter().copied().filter(|_| rng.one_in(3)).collect();
            let (one, other) = rng.pick(&pairs);
            if rng.one_in(3) {
                mesh.heal(one, other)
            } else {
                mesh.net.cut(one, other)
            }
            mesh.run(rng.below(6000));
        }
        (0..4).for_each(|other| mesh.heal(4, other));
        mesh.run(60_000);
        let traffic = mesh.run(100);
        let arrived = &traffic.direct | &traffic.carried;
        assert_eq!(arrived, BTreeSet::from_iter(mesh.talking.clone()), "seed {seed}");
        mesh.net.heal();
        mesh.run(5000);
        assert!(is_calm(&mut mesh), "seed {seed}");
    }
}

#[test]
fn a_refusal_passes_for_a_crash_only_until_a_firewall_is_known() {
    let mut mesh = Mesh::new(9, 1);
    for (other, is_prompt) in [(1, false), (2, true)] {
        mesh.talking.push((0, other));
        mesh.net.cut(0, other);
        mesh.at(0, |paths, cx| paths.on_link(cx, endpoint(other), LinkEvent::Refused));
        mesh.run(900);
        assert_eq!(mesh.via((0, other)).is_some(), is_prompt);
        mesh.run(1000);
    }
}
