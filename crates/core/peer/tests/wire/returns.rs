//! What a peer does with the seals and requests that come while it starts.

use super::fabric::{CLIENT, Fabric, PEERS, endpoint};
use selvedge_peer::{AntiEntropyMessage, ReplicationMessage, Step};
use selvedge_testkit::Packet;
use selvedge_types::net::{Access, Frame, Protocol, Sender};
use selvedge_types::request::{Portion, Request, RequestKind};
use selvedge_types::{Bytes, OpId, RoleId, ViewVersion};

fn settled() -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(10);
    fabric
}

fn role() -> RoleId {
    "list/0".parse().unwrap()
}

fn is_report(packet: &Packet) -> bool {
    let envelope = packet.frame.open().unwrap();
    envelope.protocol == Protocol::AntiEntropy
        && matches!(envelope.message(), Ok(AntiEntropyMessage::Reports(..)))
}

fn is_seal(packet: &Packet) -> bool {
    let envelope = packet.frame.open().unwrap();
    envelope.protocol == Protocol::Replication
        && matches!(envelope.message(), Ok(ReplicationMessage { step: Step::Seal(_), .. }))
}

fn acting(fabric: &Fabric, node: usize) -> usize {
    fabric.peers[node].as_ref().unwrap().status(fabric.now()).roles_acting
}

#[test]
fn a_seal_that_came_before_its_slot_was_trusted_need_not_be_sent_again() {
    let mut fabric = settled();
    fabric.loses = Box::new(is_report);
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(10);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let owner = view.owner(&role()).unwrap().0 as usize;
    fabric.loses = Box::new(move |it| is_report(it) && it.to != owner);
    fabric.wait(6);
    assert_eq!(acting(&fabric, owner), 0);

    fabric.loses = Box::new(is_seal);
    let acts = |_| {
        fabric.step(&mut |_, _| {});
        acting(&fabric, owner) > 0
    };
    assert!((0..500).any(acts));
}

#[test]
fn a_peer_that_awaits_its_view_holds_a_roles_request_for_a_second_before_it_refuses() {
    let mut fabric = settled();
    fabric.peers.fill_with(|| None);
    fabric.start(0);
    fabric.wait(1);
    let request = Request {
        op: OpId(1),
        epoch: ViewVersion(0),
        priority: u16::MAX,
        takedowns: 0,
        kind: RequestKind::Witness(role()),
        portion: Portion::Whole,
        behalf: None,
    };
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    fabric.receive(0, endpoint(CLIENT), Access::Admin, frame);
    let is_answered = |_| {
        let mut is_answered = false;
        fabric.step(&mut |_, it| {
            is_answered |= it.frame.open().unwrap().protocol == Protocol::Answer
        });
        is_answered
    };
    // A step is 20 ms.
    assert_eq!((0..100).position(is_answered), Some(49));
}
