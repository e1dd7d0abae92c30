//! The first seconds of the peers of a site that comes back, in a large fabric.

use super::datagrams::question;
use super::mesh::{CLIENT, Mesh, endpoint};
use alloc::boxed::Box;
use selvedge_types::{Bytes, Incarnation};

/// Two peers of different sites.
const FROM: usize = 0;
const TO: usize = 1;

/// Every site has come back so long ago.
fn returned(millis: u64) -> Mesh {
    let mut mesh = Mesh::wide(18);
    (mesh.probe.scale.patient, mesh.probe.scale.thrifty_searches) = (0, 0);
    mesh.run(1);
    mesh.give_keys();
    mesh.run(millis);
    mesh
}

/// Says how many frames arrive as datagrams within `millis`.
fn ask(mesh: &mut Mesh, millis: u64) -> usize {
    mesh.send(FROM, endpoint(TO), question(10), Bytes::new());
    mesh.run(millis).by_datagram
}

#[test]
fn a_first_question_to_a_site_waits_for_no_echo() {
    assert_eq!(ask(&mut returned(400), 25), 1);
}

#[test]
fn a_member_that_has_shown_its_new_keys_is_answered_by_datagram_at_once() {
    let mut mesh = returned(400);
    ask(&mut mesh, 100);
    mesh.admit([FROM], Incarnation(3));
    mesh.run(1);
    assert_eq!(ask(&mut mesh, 25), 1);
    mesh.send(TO, endpoint(FROM), question(10), Bytes::new());
    assert_eq!(mesh.run(25).by_datagram, 1);
}

#[test]
fn without_udp_only_the_first_questions_are_lost() {
    let mut mesh = returned(400);
    mesh.drops = Box::new(|_, _| true);
    (0..8).for_each(|_| _ = ask(&mut mesh, 100));
    mesh.run(200);
    mesh.delivered.clear();
    (0..5).for_each(|_| _ = ask(&mut mesh, 1000));
    assert_eq!(mesh.delivered.len(), 5);
}

#[test]
fn only_peers_expect_queues_that_nothing_has_shown_and_not_for_long() {
    let delay = |millis, at| returned(millis).at(at, |paths, cx| paths.delay(cx.now)).as_millis();
    assert_eq!([delay(0, FROM), delay(0, CLIENT), delay(2500, FROM)], [400, 0, 0]);
}
