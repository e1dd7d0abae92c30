//! Orders that meet a peer whose view is older than the caller's last order.

use super::fabric::{CLIENT, Fabric, PEERS, endpoint};
use selvedge_membership::MembershipMessage;
use selvedge_peer::Input;

use selvedge_store::testing::Disk;
use selvedge_types::net::{Access, Protocol};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{OpId, PeerId};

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

fn declare_p3_lost() -> Operation {
    Operation::Order(Order::DeclareLost("p3".into()))
}

#[test]
fn a_repeated_loss_is_not_called_done_by_a_view_that_lacks_it() {
    let (mut fabric, taker) = (Fabric::new(1), 2);
    let newest = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
    fabric.wait(5);
    fabric.submit(declare_p3_lost());
    fabric.wait(2);
    let first = newest(&fabric);
    // The taker hears of views, but gets no word to a proposer.
    fabric.net.loses = Box::new(move |packet| {
        let protocol = packet.frame.open().unwrap().protocol;
        packet.from != packet.to
            && packet.from == taker
            && matches!(protocol, Protocol::Membership | Protocol::Request)
    });
    fabric.give(taker, Input::Submit { op: OpId(1000), operation: declare_p3_lost() });
    fabric.step(&mut |_, _| {});
    let other = Operation::Order(Order::DeclareRoles { kind: "list".into(), count: 3 });
    fabric.give(0, Input::Submit { op: OpId(1001), operation: other });
    fabric.wait(12);
    let slot = first.slots_of(PeerId(3)).next().unwrap();
    let is_carried_out = newest(&fabric).slot(slot).floor > first.version();
    assert!(newest(&fabric).version() > first.version());
    assert_eq!(fabric.outcome(OpId(1000)).unwrap().is_ok(), is_carried_out);
}

#[test]
fn a_loss_that_a_restart_has_ended_says_so() {
    let mut fabric = Fabric::new(1);
    fabric.wait(5);
    (fabric.peers[2], fabric.peers[3]) = (None, None);
    fabric.wait(5);
    let op = fabric.submit(declare_p3_lost());
    fabric.wait(2);
    fabric.start(2);
    fabric.wait(10);
    let outcome = format!("{:?}", fabric.outcome(op));
    assert!(outcome.contains("Err") && outcome.contains("restarted"), "{outcome}");
    let op = fabric.submit(declare_p3_lost());
    fabric.wait(3);
    assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)));
}

#[test]
#[should_panic(expected = "the order covers the wipe")]
fn known_issue_a_loss_is_dated_from_the_end_of_a_stall_on_its_way() {
    let mut fabric = Fabric::new(1);
    fabric.wait(5);
    fabric.peers[3] = None;
    fabric.wait(5);
    fabric.net.loses = Box::new(|packet| packet.from == CLIENT);
    let held = fabric.give(CLIENT, Input::Submit { op: OpId(1000), operation: declare_p3_lost() });
    fabric.wait(1);
    fabric.disks[2] = Disk::new(0);
    fabric.start(2);
    fabric.wait(3);
    for send in held.sends {
        fabric.receive(0, endpoint(CLIENT), Access::Admin, send.frame);
    }
    fabric.wait(5);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    assert!(!view.member(PeerId(3)).unwrap().lost, "the order covers the wipe");
}

#[test]
fn a_loss_whose_answer_is_lost_is_carried_out_once() {
    let version = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().version().0;
    for bug in [None, Some("order-lands-twice")] {
        let mut fabric = Fabric::new(1);
        fabric.bug = bug;
        (0..4).for_each(|node| fabric.start(node));
        fabric.wait(30);
        // The second order is a new one, and must not be taken for the first.
        for _ in 0..2 {
            let before = version(&fabric);
            fabric.net.loses = Box::new(|packet| {
                packet.to == CLIENT && packet.frame.open().unwrap().protocol == Protocol::Answer
            });
            let op = fabric.submit(declare_p3_lost());
            fabric.wait(5);
            fabric.net.loses = Box::new(|_| false);
            fabric.wait(5);
            assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)));
            assert_eq!(version(&fabric) == before + 1, bug.is_none());
        }
    }
}

/// No floor shows whether a view has carried such an order out.
#[test]
#[should_panic(expected = "the order is called done, and views still wait")]
fn known_issue_any_view_passes_for_a_repeated_loss_of_a_peer_without_slots() {
    let mut fabric = Fabric::new(1);
    let newest = |fabric: &Fabric| {
        let views = fabric.peers.iter().flatten().filter_map(|peer| peer.view());
        views.max_by_key(|view| view.version()).unwrap().clone()
    };
    fabric.most_deliveries = usize::MAX;
    fabric.wait(5);
    fabric.peers[3] = None;
    fabric.wait(10);
    fabric.submit(declare_p3_lost());
    fabric.wait(60);
    assert_eq!(newest(&fabric).slots_of(PeerId(3)).len(), 0);
    let [first, wiped, behind] =
        [0, 1, 2].map(|rank| newest(&fabric).succession()[rank].0 as usize);
    fabric.net.loses = Box::new(move |packet| {
        let envelope = packet.frame.open().unwrap();
        let is_call = envelope.protocol == Protocol::Membership
            && matches!(envelope.message(), Ok(MembershipMessage::Call { .. }));
        packet.to == behind
            && packet.from != behind
            && !is_call
            && envelope.protocol != Protocol::Detector
    });
    let other = Operation::Order(Order::DeclareRoles { kind: "list".into(), count: 3 });
    fabric.give(first, Input::Submit { op: OpId(1001), operation: other });
    fabric.wait(1);
    fabric.disks[wiped] = Disk::new(0);
    fabric.start(wiped);
    fabric.wait(1);
    let stuck_at = newest(&fabric).version();
    assert!(fabric.peers[behind].as_ref().unwrap().view().unwrap().version() < stuck_at);
    fabric.give(behind, Input::Submit { op: OpId(1000), operation: declare_p3_lost() });
    fabric.step(&mut |_, _| {});
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(15);
    let is_done = fabric.outcome(OpId(1000)).unwrap().is_ok();
    let has_moved = newest(&fabric).version() > stuck_at;
    assert!(has_moved || !is_done, "the order is called done, and views still wait");
}
