//! Datagrams on paths that carry some of them, and not others.

use super::mesh::{Mesh, endpoint};
use alloc::{boxed::Box, vec};
use selvedge_types::net::Lane;
use selvedge_types::operation::Invocation;
use selvedge_types::request::{Answer, RequestKind, Response};
use selvedge_types::{Bytes, Incarnation, OpId, PeerId, Rng, ViewVersion};
use selvedge_view::{Cause, Edit};

/// Two peers of different sites.
const FROM: usize = 0;
const TO: usize = 1;

pub fn question(bytes: usize) -> RequestKind {
    let (role, args) = ("list/0".parse().unwrap(), vec![0; bytes].into());
    let invocation = Invocation { role, method: "read".into(), args };
    RequestKind::QueryReplica { invocation, ahead: None }
}

/// Sends so many questions of `bytes`, `gap_ms` apart, and says how many arrived by any way.
fn ask(mesh: &mut Mesh, count: usize, bytes: usize, gap_ms: u64) -> usize {
    mesh.delivered.clear();
    for _ in 0..count {
        mesh.send(FROM, endpoint(TO), question(bytes), Bytes::new());
        mesh.run(gap_ms);
    }
    mesh.run(200);
    mesh.delivered.len()
}

/// A fabric in which those two use datagrams.
fn open() -> Mesh {
    let mut mesh = Mesh::wide(18);
    mesh.give_keys();
    assert_eq!(ask(&mut mesh, 10, 10, 500), 10);
    mesh.send(FROM, endpoint(TO), question(900), Bytes::new());
    assert_eq!(mesh.run(1000).by_datagram, 1);
    mesh
}

#[test]
fn a_peer_that_is_marked_down_is_answered_without_a_handshake() {
    let mut mesh = Mesh::wide(36);
    mesh.give_keys();
    mesh.run(1000);
    let (peer, incarnation) = (PeerId(TO as u32), Incarnation(2));
    mesh.decide(Edit::Down { peer, incarnation, cause: Cause::Silent });
    let answer = Answer { op: OpId(1), epoch: ViewVersion(1), response: Response::Absent };
    let by_datagram = [(); 2].map(|()| {
        mesh.at(FROM, |_, cx| cx.send(endpoint(TO), Lane::Data, &answer));
        mesh.run(200).by_datagram
    });
    assert_eq!(by_datagram, [1, 1]);
}

#[test]
fn questions_find_a_link_when_udp_stops() {
    let mut mesh = open();
    mesh.drops = Box::new(|_, _| true);
    ask(&mut mesh, 2, 10, 500);
    assert_eq!(ask(&mut mesh, 20, 10, 1000), 20);
}

#[test]
fn questions_find_a_link_when_large_datagrams_vanish() {
    let mut mesh = open();
    mesh.drops = Box::new(|_, datagram| datagram.stride > 548);
    ask(&mut mesh, 6, 900, 1000);
    assert_eq!(ask(&mut mesh, 20, 900, 1000), 20);
}

/// The echoes of the small ones must not vouch for the large.
#[test]
fn large_questions_find_a_link_though_small_ones_pass() {
    let mut mesh = open();
    mesh.drops = Box::new(|_, datagram| datagram.stride > 548);
    let mut round = || ask(&mut mesh, 1, 900, 1) + ask(&mut mesh, 4, 10, 50);
    (0..15).for_each(|_| _ = round());
    assert_eq!((0..20).map(|_| round()).sum::<usize>(), 100);
}

#[test]
fn questions_find_a_link_when_udp_is_throttled() {
    let (mut mesh, mut rng) = (open(), Rng::new(1));
    mesh.drops = Box::new(move |_, _| rng.below(100) < 40);
    ask(&mut mesh, 500, 10, 20);
    let arrived = ask(&mut mesh, 1000, 10, 20);
    assert!(arrived >= 950, "{arrived} of 1000");
}

/// Has the two ask each other every 10 ms. Says how many of 100 frames came in datagrams.
fn converse(mesh: &mut Mesh, rounds: usize) -> usize {
    let round = |_| {
        mesh.send(FROM, endpoint(TO), question(10), Bytes::new());
        mesh.send(TO, endpoint(FROM), question(10), Bytes::new());
        mesh.run(10).by_datagram
    };
    (0..rounds).map(round).sum::<usize>() * 50 / rounds
}

#[test]
fn a_small_share_of_losses_closes_nothing() {
    let (mut mesh, mut rng) = (open(), Rng::new(1));
    mesh.drops = Box::new(move |_, _| rng.one_in(200));
    let direct = converse(&mut mesh, 3000);
    assert!(direct >= 95, "{direct}%");
}

#[test]
fn what_a_busy_peer_drops_closes_nothing() {
    let (mut mesh, mut rng) = (open(), Rng::new(1));
    converse(&mut mesh, 100);
    // In a large fabric, a busy peer opens no links of its own.
    mesh.probe.scale.sparse_links = 0;
    mesh.overloaded.insert(TO);
    mesh.drops = Box::new(move |(_, to), _| to == TO && rng.one_in(4));
    let direct = converse(&mut mesh, 1000);
    assert!(direct >= 85, "{direct}%");
}

#[test]
fn one_silent_peer_does_not_close_its_site() {
    let mut mesh = open();
    mesh.drops = Box::new(|(_, to), _| to == TO);
    ask(&mut mesh, 1, 10, 500);
    mesh.send(FROM, endpoint(TO + 3), question(10), Bytes::new());
    assert_eq!(mesh.run(100).by_datagram, 1);
}

#[test]
fn second_copies_go_only_the_way_that_loses_packets() {
    let mut mesh = open();
    mesh.drops_copies = Some((FROM, TO));
    converse(&mut mesh, 1500);
    mesh.send(FROM, endpoint(TO), question(10), Bytes::new());
    mesh.send(TO, endpoint(FROM), question(10), Bytes::new());
    assert_eq!(mesh.run(10).doubled, [(FROM, TO)].into());
}

#[test]
fn a_process_that_has_been_losing_datagrams_reports_the_next_loss_sooner() {
    let mut mesh = open();
    let mut is_reported_soon = || {
        mesh.drops = Box::new(|_, datagram| !datagram.frames.is_empty());
        mesh.notices.clear();
        assert_eq!(ask(&mut mesh, 1, 10, 0), 0);
        let is_reported = !mesh.notices.is_empty();
        mesh.drops = Box::new(|_, _| false);
        ask(&mut mesh, 3, 10, 500);
        is_reported
    };
    assert_eq!([(); 3].map(|()| is_reported_soon()), [false, false, true]);
}
