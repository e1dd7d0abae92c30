//! Sites that answer nothing, in a large fabric.

use super::datagrams::question;
use super::mesh::{CLIENT, Mesh, endpoint};
use crate::Notice;
use alloc::vec::Vec;
use selvedge_types::{Bytes, Incarnation, PeerId};
use selvedge_view::{Cause, Edit};

const SIZE: usize = 60;

/// The peers of the second site.
fn far() -> impl Iterator<Item = usize> {
    (1..SIZE).step_by(3)
}

fn cut_off_far_site(mesh: &mut Mesh) {
    for near in (0..SIZE).filter(|it| it % 3 != 1).chain([CLIENT]) {
        far().for_each(|far| mesh.net.cut(near, far));
    }
}

fn mark_far_site_down(mesh: &mut Mesh, incarnation: Incarnation) {
    for peer in far().map(|it| PeerId(it as u32)) {
        mesh.decide(Edit::Down { peer, incarnation, cause: Cause::Silent });
    }
}

/// Asks each peer of that site once in so many milliseconds. Says how many arrive as datagrams.
fn ask_all(mesh: &mut Mesh, from: usize, millis: u64) -> usize {
    let ask = |to| {
        mesh.send(from, endpoint(to), question(10), Bytes::new());
        mesh.run(millis / far().count() as u64).by_datagram
    };
    far().map(ask).sum()
}

#[test]
fn a_silent_site_gets_only_scouts_and_its_callers_hear_of_its_return() {
    for from in [0, CLIENT] {
        let mut mesh = Mesh::wide(SIZE);
        cut_off_far_site(&mut mesh);
        mark_far_site_down(&mut mesh, Incarnation(1));
        (0..14).for_each(|_| _ = ask_all(&mut mesh, from, 500));
        assert!(mesh.stalled_links(from) <= 4, "{}", mesh.stalled_links(from));
        mesh.net.heal();
        mesh.notices.clear();
        (0..3).for_each(|_| _ = ask_all(&mut mesh, from, 400));
        let is_told = |to| mesh.notices.contains(&(from, Notice::Lost(endpoint(to))));
        assert!(far().filter(|&to| is_told(to)).count() >= 15);
        mesh.delivered.clear();
        ask_all(&mut mesh, from, 1000);
        assert_eq!(mesh.delivered.len(), far().count());
    }
}

#[test]
fn frames_for_a_silent_site_are_not_even_given_to_the_trunk() {
    for from in [0, 3, CLIENT] {
        let mut mesh = Mesh::wide(SIZE);
        (0..4).for_each(|_| _ = ask_all(&mut mesh, from, 500));
        cut_off_far_site(&mut mesh);
        (0..12).for_each(|_| _ = ask_all(&mut mesh, from, 500));
        let carried = |mesh: &Mesh| mesh.peers.iter().map(|it| it.carried()).sum::<u64>();
        let before = carried(&mesh);
        (0..10).for_each(|_| _ = ask_all(&mut mesh, from, 200));
        // Only the probes of a few searches, and none of the 200 questions.
        assert!(carried(&mesh) - before < 50, "{}", carried(&mesh) - before);
        mesh.net.heal();
        (0..3).for_each(|_| _ = ask_all(&mut mesh, from, 500));
        mesh.delivered.clear();
        ask_all(&mut mesh, from, 1000);
        assert!(mesh.delivered.len() >= far().count());
    }
}

#[test]
fn a_site_that_answers_again_is_asked_by_datagrams_at_once() {
    let mut mesh = Mesh::wide(SIZE);
    mesh.give_keys();
    cut_off_far_site(&mut mesh);
    mark_far_site_down(&mut mesh, Incarnation(2));
    (0..12).for_each(|_| _ = ask_all(&mut mesh, 0, 1000));
    mesh.net.heal();
    ask_all(&mut mesh, 0, 600);
    assert!(ask_all(&mut mesh, 0, 200) >= 15);
}

#[test]
fn what_a_cut_has_swallowed_does_not_pass_for_loss() {
    let mut mesh = Mesh::wide(SIZE);
    mesh.give_keys();
    let ask_first = |mesh: &mut Mesh| {
        far().for_each(|from| mesh.send(from, endpoint(0), question(10), Bytes::new()));
        mesh.run(500)
    };
    (0..8).for_each(|_| _ = ask_first(&mut mesh));
    cut_off_far_site(&mut mesh);
    (0..8).for_each(|_| _ = ask_first(&mut mesh));
    mark_far_site_down(&mut mesh, Incarnation(2));
    mesh.net.heal();
    let arrived: usize = (0..8).map(|_| ask_first(&mut mesh).by_datagram).sum();
    assert!(arrived > far().count() && !mesh.peers[0].is_lossy());
}

#[test]
fn a_large_fabric_doubles_no_ping_or_echo_on_a_clean_way() {
    let mut mesh = Mesh::wide(SIZE);
    mesh.give_keys();
    mesh.run(15_000);
    let mut by_datagram = 0;
    // No question is answered, so each is followed by a ping.
    for _ in 0..8 {
        mesh.send(0, endpoint(1), question(10), Bytes::new());
        let traffic = mesh.run(1000);
        assert!(traffic.doubled.is_empty());
        by_datagram += traffic.by_datagram;
    }
    assert!(by_datagram >= 5);
}

#[test]
fn a_peer_that_runs_among_dead_ones_is_still_reached() {
    let mut mesh = Mesh::wide(SIZE);
    mesh.give_keys();
    cut_off_far_site(&mut mesh);
    mark_far_site_down(&mut mesh, Incarnation(2));
    mesh.heal(0, 1);
    for _ in 0..8 {
        far().skip(1).for_each(|to| mesh.send(0, endpoint(to), question(2000), Bytes::new()));
        mesh.run(250);
    }
    for _ in 0..12 {
        mesh.send(0, endpoint(1), question(2000), Bytes::new());
        mesh.run(100);
    }
    assert!(!mesh.delivered.is_empty());
}

#[test]
fn late_answers_set_off_few_searches() {
    let mut mesh = Mesh::new(101, 1);
    let mut probed = Vec::new();
    for peer in 1..101 {
        mesh.at(0, |paths, cx| paths.on_unanswered(cx, PeerId(peer)));
        probed.push(mesh.run(40).overhead);
    }
    // A probe and its echo for eight at once, and for one more in each second.
    assert!(probed.iter().sum::<usize>() <= 2 * (8 + 4), "{probed:?}");
}

#[test]
fn a_wide_cut_is_soon_bridged_all_the_same() {
    let mut mesh = Mesh::new(101, 1);
    mesh.talking = (1..41).map(|other| (0, other)).chain([(100, 0)]).collect();
    (1..41).for_each(|other| mesh.net.cut(0, other));
    mesh.run(7000);
    assert_eq!(mesh.run(100).carried.len(), 40);
}
