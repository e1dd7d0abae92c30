//! Orders that meet a peer whose view is older than the caller's last order.

use super::fabric::{CLIENT, Fabric, PEERS, endpoint};
use super::late_orders::membership_message;
use selvedge_membership::MembershipMessage;
use selvedge_peer::Input;

use selvedge_store::testing::Disk;
use selvedge_testkit::Packet;
use selvedge_types::dating::{self, Dating};
use selvedge_types::net::{Access, Frame, Protocol};
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Bytes, Duration, OpId, PeerId, PinId};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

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
    // It goes deaf once it has dated its order for the proposer. All that it asks of that gets through.
    let is_deaf = Cell::new(false);
    fabric.net.loses = Box::new(move |packet| {
        let is_request = packet.frame.open().unwrap().protocol == Protocol::Request;
        let is_dated =
            matches!(membership_message(packet), Some(MembershipMessage::Submit { id: 0, .. }));
        is_deaf.set(is_deaf.get() || packet.from == deaf && is_dated);
        packet.from != packet.to
            && (packet.to == deaf && is_deaf.get() || packet.from == deaf && is_request)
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

/// Runs `steps`. The first one's first dated attempt reaches its peer only after the last is answered.
fn hold_an_attempt_through(fabric: &mut Fabric, steps: &[Order]) -> Vec<bool> {
    let held = Rc::<RefCell<Option<Packet>>>::default();
    let slot = held.clone();
    fabric.net.loses = Box::new(move |packet| {
        let envelope = packet.frame.open().unwrap();
        let is_order = envelope.protocol == Protocol::Request
            && matches!(envelope.message(), Ok(Request { kind: RequestKind::Order(_), .. }));
        let is_dated =
            dating::decode(&packet.frame.body).is_some_and(|it: Dating| it.date.is_some());
        let is_first = is_order && is_dated && slot.borrow().is_none();
        is_first && slot.replace(Some(packet.clone())).is_none()
    });
    let mut outcomes = Vec::new();
    for order in steps {
        let op = fabric.submit(Operation::Order(order.clone()));
        while fabric.outcome(op).is_none() {
            fabric.wait(1);
        }
        outcomes.push(fabric.outcome(op).unwrap().is_ok());
    }
    fabric.net.loses = Box::new(|_| false);
    fabric.deliver(held.take().unwrap());
    fabric.wait(5);
    outcomes
}

#[test]
fn an_attempt_that_arrives_after_its_order_was_answered_and_undone_does_nothing() {
    let [drain, undrain] =
        [Order::Drain, Order::Undrain].map(|it| move |name: &str| it(name.into()));
    let declare = |count| Order::DeclareRoles { kind: "list".into(), count };
    for bug in [None, Some("order-outlives-its-answer")] {
        for steps in
            [[declare(5), declare(3)], [drain("p3"), undrain("p3")], [undrain("p3"), drain("p3")]]
        {
            let mut fabric = running(bug);
            assert_eq!(hold_an_attempt_through(&mut fabric, &steps), [true; 2], "{steps:?}");
            let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
            assert_eq!(view.has_order(&steps[1]) == Ok(true), bug.is_none(), "{steps:?}");
        }
    }
}

#[test]
fn nor_does_one_whose_order_was_refused() {
    for bug in [None, Some("order-outlives-its-answer")] {
        let mut fabric = running(bug);
        fabric.submit(Operation::Order(Order::Drain("p2".into())));
        fabric.wait(2);
        let steps = [Order::Drain("p3".into()), Order::Undrain("p2".into())];
        assert_eq!(hold_an_attempt_through(&mut fabric, &steps), [false, true]);
        let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
        assert_eq!(view.member(PeerId(3)).unwrap().draining, bug.is_some());
    }
}

#[test]
fn nor_does_a_refused_drop_strike_the_pin_that_gets_its_id() {
    let create = |name: &str| Order::CreatePin { name: name.into(), fence: None };
    for bug in [None, Some("order-outlives-its-answer")] {
        let mut fabric = running(bug);
        let view = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
        fabric.submit(Operation::Order(create("a")));
        fabric.wait(2);
        let pin = PinId(view(&fabric).find_pin(None, "a").unwrap().0 + 1);
        let steps = [Order::DropPin { pin, fence: None }, create("b")];
        assert_eq!(hold_an_attempt_through(&mut fabric, &steps), [false, true]);
        assert_eq!(view(&fabric).find_pin(None, "b"), bug.is_none().then_some(pin));
    }
}

#[test]
fn nor_does_an_older_clients_bring_back_a_dropped_pin() {
    for bug in [None, Some("order-outlives-its-answer")] {
        let mut fabric = running(bug);
        let view = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().view().unwrap().clone();
        let create = Order::CreatePin { name: "a".into(), fence: None };
        let request = Request::new(OpId(1), RequestKind::Order(create));
        let request = Request { epoch: view(&fabric).version(), ..request };
        let [first, frame] = [1, 2].map(|node| {
            let stamp = fabric.peers[node].as_ref().unwrap().stamp(fabric.now().time);
            let deadline = stamp.at + Duration::from_secs(10);
            let dating = Dating { ids: Vec::new(), date: Some(stamp), deadline };
            Frame::new(Default::default(), &request, dating::encode(&[], &dating))
        });
        fabric.receive(1, endpoint(CLIENT), Access::Admin, first);
        fabric.wait(2);
        let pin = view(&fabric).find_pin(None, "a").unwrap();
        fabric.submit(Operation::Order(Order::DropPin { pin, fence: None }));
        fabric.wait(2);
        fabric.receive(2, endpoint(CLIENT), Access::Admin, frame);
        fabric.wait(2);
        assert_eq!(view(&fabric).find_pin(None, "a").is_some(), bug.is_some());
    }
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
fn a_loss_is_not_dated_from_the_end_of_a_stall_on_its_way() {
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

/// Gives an order whose link stalls, both ways, from its `nth` frame until `meanwhile` is over.
/// Says whether p3 is then lost, and whether the caller was told so.
fn stall(fabric: &mut Fabric, nth: usize, meanwhile: impl FnOnce(&mut Fabric)) -> (bool, bool) {
    let (held, legs) = (Rc::<RefCell<Vec<Packet>>>::default(), Cell::new(0));
    let queue = held.clone();
    fabric.net.loses = Box::new(move |packet| {
        let protocol = packet.frame.open().unwrap().protocol;
        let is_leg = [packet.from, packet.to].contains(&CLIENT)
            && matches!(protocol, Protocol::Request | Protocol::Answer);
        legs.set(legs.get() + usize::from(is_leg));
        let is_held = is_leg && legs.get() > nth;
        queue.borrow_mut().extend(is_held.then(|| packet.clone()));
        is_held
    });
    let op = fabric.submit(declare_p3_lost());
    fabric.wait(1);
    meanwhile(fabric);
    fabric.net.loses = Box::new(|_| false);
    held.take().into_iter().for_each(|packet| fabric.deliver(packet));
    fabric.wait(12);
    (is_p3_lost(fabric), fabric.outcome(op).unwrap().is_ok())
}

fn is_p3_lost(fabric: &Fabric) -> bool {
    fabric.peers[0].as_ref().unwrap().view().unwrap().member(PeerId(3)).unwrap().lost
}

pub fn running(bug: Option<&'static str>) -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.bug, fabric.most_deliveries) = (bug, usize::MAX);
    (0..4).for_each(|node| fabric.start(node));
    fabric.wait(10);
    // The client learns the view, which has p3 up.
    fabric.submit(Operation::ConfirmView);
    fabric.wait(1);
    fabric
}

#[test]
fn a_loss_keeps_its_date_through_a_stall_at_any_step_of_its_callers_link() {
    let run = |nth, restarts, bug| {
        let mut fabric = running(bug);
        fabric.peers[3] = None;
        fabric.wait(10);
        fabric.submit(Operation::ConfirmView);
        fabric.wait(3);
        stall(&mut fabric, nth, |fabric| {
            if restarts {
                fabric.start(2);
            }
            fabric.wait(3);
        })
    };
    for nth in 0..3 {
        assert_eq!(run(nth, true, None), (false, false), "stalled after {nth} frames");
        assert_eq!(run(nth, false, None), (true, true), "stalled after {nth} frames");
    }
    assert_eq!(run(0, true, Some("order-dated-on-arrival")), (true, true));
}

#[test]
fn a_stalled_loss_of_a_running_peer_does_not_strike_the_absence_that_follows() {
    for nth in 0..3 {
        let mut fabric = running(None);
        let outcome = stall(&mut fabric, nth, |fabric| {
            fabric.peers[3] = None;
            fabric.wait(7);
            assert!(!fabric.peers[0].as_ref().unwrap().view().unwrap().is_up(PeerId(3)));
        });
        assert_eq!(outcome, (false, false), "stalled after {nth} frames");
    }
}

#[test]
fn a_loss_is_dated_from_before_its_caller_connected() {
    for (seconds, is_taken) in [(4, false), (1, true)] {
        let mut fabric = running(None);
        fabric.peers[3] = None;
        fabric.wait(10);
        fabric.start(2);
        fabric.wait(3);
        let (order, waited) = (Order::DeclareLost("p3".into()), Duration::from_secs(seconds));
        let op = fabric.submit(Operation::LateOrder { order, waited });
        fabric.wait(11);
        assert_eq!(
            (is_p3_lost(&fabric), fabric.outcome(op).unwrap().is_ok()),
            (is_taken, is_taken)
        );
    }
}

#[test]
fn an_order_without_an_id_or_a_date_is_not_carried_out() {
    let mut fabric = running(None);
    let request = Request::new(OpId(1), RequestKind::Order(Order::DeclareLost("p3".into())));
    let frame = Frame::new(Default::default(), &request, Bytes::new());
    fabric.receive(1, endpoint(CLIENT), Access::Admin, frame);
    fabric.wait(1);
    assert!(!is_p3_lost(&fabric));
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
                let envelope = packet.frame.open().unwrap();
                let is_answer = packet.to == CLIENT && envelope.protocol == Protocol::Answer;
                // Without a peer's stamp, which is a body, the order would not even begin.
                is_answer && packet.frame.body.is_empty()
            });
            let op = fabric.submit(declare_p3_lost());
            fabric.wait(5);
            fabric.net.loses = Box::new(|_| false);
            fabric.wait(5);
            assert_eq!(fabric.outcome(op), Some(&Ok(Done::Ordered)));
            // One view has the order, and the next has the named peer's word that it runs.
            assert_eq!(version(&fabric) == before + 2, bug.is_none());
        }
    }
}

#[test]
fn an_order_outlasts_the_finding_that_its_peer_is_down_unless_that_has_run_since() {
    for has_run in [false, true] {
        let mut fabric = running(None);
        fabric.peers[3].take_if(|_| !has_run);
        let op = fabric.submit(declare_p3_lost());
        while fabric.outcome(op).is_none() {
            fabric.step(&mut |_, _| {});
        }
        let is_up = |it: &Fabric| it.peers[0].as_ref().unwrap().view().unwrap().up_count() == 4;
        assert_eq!((fabric.outcome(op), is_up(&fabric)), (Some(&Ok(Done::Ordered)), true));
        fabric.wait(1);
        fabric.peers[3] = None;
        fabric.wait(20);
        assert_eq!((is_up(&fabric), is_p3_lost(&fabric)), (false, !has_run));
    }
}

/// No floor shows whether a view has carried such an order out.
#[test]
fn not_just_any_view_passes_for_a_repeated_loss_of_a_peer_without_slots() {
    repeat_a_loss_behind(Operation::Order(Order::DeclareRoles { kind: "list".into(), count: 3 }));
}

#[test]
fn nor_does_the_view_of_an_earlier_order_for_that_peer() {
    repeat_a_loss_behind(declare_p3_lost());
}

/// Gives an order, while views wait, to a peer that has yet to get the view of the `other` one.
fn repeat_a_loss_behind(other: Operation) {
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
    for _ in 0..15 {
        fabric.wait(1);
        let is_done = fabric.outcome(OpId(1000)).is_some_and(Result::is_ok);
        let has_moved = newest(&fabric).version() > stuck_at;
        assert!(has_moved || !is_done, "the order is called done, and views still wait");
    }
    assert!(fabric.outcome(OpId(1000)).is_some());
}
