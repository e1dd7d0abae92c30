//! Orders that meet a peer whose view is older than the caller's last order.

use super::fabric::{CLIENT, Fabric, PEERS};
use selvedge_peer::Input;
use selvedge_types::OpId;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Order};

#[test]
fn a_peer_that_missed_an_order_does_not_call_its_reversal_done() {
    for (seed, client_gets_views) in (0..32).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut fabric, behind) = (Fabric::new(seed), 3);
        fabric.wait(5);
        fabric.net.loses = Box::new(move |packet| {
            let is_view = packet.frame.open().unwrap().protocol == Protocol::Follow;
            (packet.to == behind && packet.from < PEERS)
                || (packet.to == CLIENT && is_view && !client_gets_views)
        });
        // The count goes back to what the peer knows, once for each peer that may be asked first.
        for count in [3, 2, 4, 2, 5, 5, 2, 6, 2] {
            let op =
                fabric.submit(Operation::Order(Order::DeclareRoles { kind: "list".into(), count }));
            while fabric.outcome(op).is_none() {
                fabric.wait(1);
            }
            assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)), "seed {seed}");
            let views = fabric.peers.iter().flatten().filter_map(|peer| peer.view());
            let newest = views.max_by_key(|view| view.version()).unwrap();
            assert_eq!(newest.declared()[0].1, count, "seed {seed}");
        }
    }
}

#[test]
fn a_peer_that_was_just_cut_off_does_not_answer_an_order_from_its_own_view() {
    let (mut fabric, behind) = (Fabric::new(1), 3);
    let declare = |count| Operation::Order(Order::DeclareRoles { kind: "list".into(), count });
    fabric.wait(5);
    fabric.net.loses = Box::new(move |packet| (packet.to == behind) != (packet.from == behind));
    let op = fabric.submit(declare(3));
    while fabric.outcome(op).is_none() {
        fabric.wait(1);
    }
    assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)));

    // Another operator asks for the count that the peer still knows.
    let op = OpId(1000);
    fabric.give(behind, Input::Submit { op, operation: declare(2) });
    fabric.wait(11);
    assert!(matches!(fabric.outcome(op), Some(Err(_))), "{:?}", fabric.outcome(op));
}

#[test]
fn a_peer_that_hears_nothing_does_not_have_its_order_applied_again_after_a_reversal() {
    let (mut fabric, deaf) = (Fabric::new(1), 3);
    let declare = |count| Operation::Order(Order::DeclareRoles { kind: "list".into(), count });
    let declared =
        |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().declared()[0].1;
    fabric.wait(5);
    // Its caller's request gets through, and so does all that it asks of the proposer.
    fabric.net.loses = Box::new(move |packet| {
        let is_request = packet.frame.open().unwrap().protocol == Protocol::Request;
        packet.from != packet.to && (packet.to == deaf || packet.from == deaf && is_request)
    });
    fabric.give(deaf, Input::Submit { op: OpId(1000), operation: declare(3) });
    fabric.wait(12);
    assert!(fabric.outcome(OpId(1000)).is_some());
    assert_eq!(declared(&fabric), 3);

    let op = fabric.submit(declare(2));
    for _ in 0..30 {
        fabric.wait(1);
        assert!(fabric.outcome(op).is_none() || declared(&fabric) == 2);
    }
    assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)));
}
