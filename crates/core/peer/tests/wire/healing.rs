//! The moment after a long cut, when holders reach a majority again but lack its views.

use super::STRANGER;
use super::fabric::{Fabric, PEERS};
use selvedge_peer::Input;
use selvedge_types::net::{Access, Frame, Protocol, Sender};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::request::{Answer, Request, RequestKind, Response};
use selvedge_types::{Bytes, Hash, OpId, PeerId};

#[test]
fn replaced_holders_that_have_yet_to_hear_of_it_deny_no_chunk() {
    let (mut fabric, bytes) = (Fabric::new(1), Bytes::from_static(b"stored during the cut"));
    let hash = Hash::of(&bytes);
    fabric.wait(2);
    fabric.start(PEERS - 1);
    fabric.wait(20);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    let holders = view.slot(hash.slot(view.slot_count())).holders;
    let [survivor, away @ ..] = [0, 1, 2].map(|place| holders[place].0 as usize);

    // The orders stand in for the grace time, after which the slot is refilled just the same.
    fabric.net.loses =
        Box::new(move |packet| away.contains(&packet.from) != away.contains(&packet.to));
    fabric.wait(12);
    for node in away {
        fabric.submit(Operation::Order(Order::DeclareLost(format!("p{node}").into())));
    }
    fabric.wait(10);
    let put = fabric.submit(Operation::Put { bytes: bytes.clone(), fence: None });
    fabric.wait(2);
    assert_eq!(fabric.outcome(put), Some(&Ok(Done::Stored(hash))));

    fabric.net.loses = Box::new(move |packet| {
        let protocol = packet.frame.open().unwrap().protocol;
        let is_late =
            matches!(protocol, Protocol::Follow | Protocol::Membership) || packet.from == survivor;
        away.contains(&packet.to) && is_late
    });
    fabric.wait(3);
    let get = OpId(1000);
    fabric.give(away[0], Input::Submit { op: get, operation: Operation::Get(hash) });
    fabric.wait(1);
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(9);
    assert_eq!(fabric.outcome(get), Some(&Ok(Done::Chunk(bytes))));
}

#[test]
fn peers_that_are_all_down_come_up_although_none_reaches_enough_voters_directly() {
    for seed in 0..4 {
        let mut fabric = Fabric::new(seed);
        fabric.most_deliveries = usize::MAX;
        fabric.wait(2);
        fabric.start(PEERS - 1);
        fabric.wait(5);
        (0..PEERS).for_each(|node| _ = fabric.give(node, Input::Stop));
        fabric.wait(3);
        let up = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().up_count();
        assert!(up(&fabric) <= 1, "seed {seed}: {} are still up", up(&fabric));

        // Each reaches its two neighbours in a ring, and after a reboot it takes four votes.
        fabric.net.loses = Box::new(|packet| [2, 3].contains(&packet.from.abs_diff(packet.to)));
        (0..PEERS).for_each(|node| fabric.start(node));
        fabric.wait(30);
        assert_eq!(up(&fabric), PEERS, "seed {seed}");
    }
}

/// A reader's 10 s run from the movement that its home reports, however late it reached that home.
#[test]
fn a_home_does_not_report_the_start_of_its_fetch_as_movement() {
    let mut fabric = Fabric::new(1);
    fabric.tuning.data_plane.cache_bytes = 1 << 20;
    fabric.start(0);
    fabric.wait(5);
    fabric.net.loses = Box::new(|_| true);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let is_elsewhere = |it: &Hash| !view.slot(it.slot(view.slot_count())).has_member(PeerId(0));
    let hash = (0..=u8::MAX).map(|byte| Hash::of(&[byte])).find(is_elsewhere).unwrap();
    let read = RequestKind::GetCached { hash, homes: 1, may_fetch: true };
    for kind in [read, RequestKind::AwaitCached(hash)] {
        let frame = Frame::new(Sender::default(), &Request::new(OpId(1), kind), Bytes::new());
        let sends = fabric.receive(0, STRANGER, Access::Read, frame).sends;
        let sent = sends.iter().find(|it| it.to == STRANGER).unwrap();
        let response = sent.frame.open().unwrap().message::<Answer>().unwrap().response;
        assert!(matches!(response, Response::Coming { idle_ms: 10_000.. }), "{response:?}");
        fabric.wait(1);
    }
}
