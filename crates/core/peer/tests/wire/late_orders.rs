//! Orders that are held up past their callers' wait, or that reach a peer which is views behind.

use super::fabric::{CLIENT, Fabric, list};
use super::orders::running;
use selvedge_membership::MembershipMessage;
use selvedge_peer::Input;
use selvedge_testkit::Packet;
use selvedge_types::dating::{self, Dating};
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Order, Outcome};
use selvedge_types::{Duration, OpId, PinId};
use selvedge_view::View;
use std::cell::{Cell, RefCell};
use std::{rc::Rc, sync::Arc};

type Held = Rc<RefCell<Vec<Packet>>>;

fn newest(fabric: &Fabric) -> Arc<View> {
    let views = fabric.peers.iter().flatten().filter_map(|peer| peer.view());
    views.max_by_key(|view| view.version()).unwrap().clone()
}

fn begin(fabric: &mut Fabric, node: usize, operation: Operation) -> OpId {
    let op = OpId(1000 + fabric.rng.below(1 << 30));
    fabric.give(node, Input::Submit { op, operation });
    op
}

fn finish(fabric: &mut Fabric, op: OpId) -> Outcome {
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcome(op).unwrap().clone()
}

fn give(fabric: &mut Fabric, node: usize, order: &Order) -> Outcome {
    let op = begin(fabric, node, Operation::Order(order.clone()));
    finish(fabric, op)
}

fn hold(fabric: &mut Fabric, is_held: impl Fn(&Packet) -> bool + 'static) -> Held {
    let held = Held::default();
    let queue = held.clone();
    fabric.net.loses = Box::new(move |packet| {
        let is_held = is_held(packet);
        queue.borrow_mut().extend(is_held.then(|| packet.clone()));
        is_held
    });
    held
}

fn release(fabric: &mut Fabric, held: &Held) {
    fabric.net.loses = Box::new(|_| false);
    held.take().into_iter().for_each(|packet| fabric.deliver(packet));
    fabric.wait(15);
}

pub fn membership_message(packet: &Packet) -> Option<MembershipMessage> {
    let envelope = packet.frame.open().unwrap();
    (envelope.protocol == Protocol::Membership).then(|| envelope.message().unwrap())
}

fn create() -> Order {
    Order::CreatePin { name: "maps".into(), fence: None }
}

fn drop_of(pin: PinId) -> Order {
    Order::DropPin { pin, fence: None }
}

fn with_a_drop_to_give(bug: Option<&'static str>) -> (Fabric, Order) {
    let mut fabric = running(bug);
    let pin = give(&mut fabric, CLIENT, &create()).and_then(Done::into_pin).unwrap();
    fabric.wait(30);
    (fabric, drop_of(pin))
}

/// Holds the frames that `is_leg` picks from the `nth` on, until a drop has timed out.
fn acts_late(
    bug: Option<&'static str>,
    is_client: bool,
    nth: usize,
    is_leg: fn(&Packet) -> bool,
) -> bool {
    let ((mut fabric, order), legs) = (with_a_drop_to_give(bug), Cell::new(0));
    let caller = if is_client { CLIENT } else { newest(&fabric).succession()[3].0 as usize };
    let held =
        hold(&mut fabric, move |packet| is_leg(packet) && legs.replace(legs.get() + 1) >= nth);
    // No view can be decided meanwhile.
    let holds = std::mem::replace(&mut fabric.net.loses, Box::new(|_| false));
    fabric.net.loses = Box::new(move |packet| {
        matches!(membership_message(packet), Some(MembershipMessage::Call { .. })) || holds(packet)
    });
    assert!(give(&mut fabric, caller, &order).is_err());
    release(&mut fabric, &held);
    newest(&fabric).has_order(&order) == Ok(true)
}

#[test]
fn an_order_that_waited_in_its_callers_link_ends_with_its_caller() {
    let is_leg = |packet: &Packet| [packet.from, packet.to].contains(&CLIENT);
    for nth in 0..3 {
        assert!(!acts_late(None, true, nth, is_leg), "held from frame {nth}");
    }
    assert!(acts_late(Some("order-dated-on-arrival"), true, 0, is_leg));
}

#[test]
fn so_does_one_that_waited_on_its_way_to_the_proposer() {
    use MembershipMessage::{Submit, Taken};
    let is_leg = |it: &Packet| matches!(membership_message(it), Some(Submit { .. } | Taken { .. }));
    for nth in 0..4 {
        assert!(!acts_late(None, false, nth, is_leg), "held from frame {nth}");
    }
    assert!(acts_late(Some("order-dated-on-arrival"), false, 0, is_leg));
}

#[test]
fn so_does_the_deletion_of_a_role() {
    let survives = |bug, nth| {
        let (mut fabric, legs) = (running(bug), Cell::new(0));
        let call = |fabric: &mut Fabric, node, method, args| {
            let invocation = Invocation { role: "list/x".parse().unwrap(), ..list(method, args) };
            let op = begin(fabric, node, Operation::Call { invocation, key: None });
            finish(fabric, op).and_then(Done::into_reply).map(|reply| reply.1.unwrap())
        };
        fabric.wait(30);
        let held = hold(&mut fabric, move |packet| {
            [packet.from, packet.to].contains(&CLIENT) && legs.replace(legs.get() + 1) >= nth
        });
        assert!(call(&mut fabric, CLIENT, "$delete", "").is_err());
        let first = call(&mut fabric, 0, "append", r#"{"value":1}"#).unwrap();
        release(&mut fabric, &held);
        call(&mut fabric, 0, "append", r#"{"value":1}"#).unwrap() != first
    };
    assert!((0..3).all(|nth| survives(None, nth)));
    assert!(!survives(Some("order-dated-on-arrival"), 0));
}

#[test]
fn a_deletion_that_has_waited_has_only_the_rest_of_its_time() {
    let mut fabric = running(None);
    fabric.wait(30);
    let of = |method, args| Invocation { role: "list/x".parse().unwrap(), ..list(method, args) };
    let append = |fabric: &mut Fabric| {
        let invocation = of("append", r#"{"value":1}"#);
        let op = begin(fabric, 0, Operation::Call { invocation, key: None });
        finish(fabric, op).and_then(Done::into_reply).unwrap().1.unwrap()
    };
    let first = append(&mut fabric);
    let held = hold(&mut fabric, |packet| packet.from == CLIENT);
    let waited = Duration::from_secs(9);
    let op =
        fabric.submit(Operation::LateCall { invocation: of("$delete", ""), key: None, waited });
    fabric.wait(2);
    release(&mut fabric, &held);
    assert!(finish(&mut fabric, op).is_err());
    assert_ne!(append(&mut fabric), first);
}

fn read_list(fabric: &mut Fabric, node: usize, method: &str, args: &str) -> OpId {
    begin(fabric, node, Operation::Query(list(method, args)))
}

fn length(fabric: &mut Fabric, node: usize) -> u64 {
    let op = read_list(fabric, node, "read", r#"{"from":0}"#);
    let page = finish(fabric, op).and_then(Done::into_reply).unwrap().1.unwrap();
    serde_json::from_slice::<selvedge_role::Page>(&page).unwrap().length
}

fn dated_append(waited: Duration) -> Operation {
    Operation::LateCall { invocation: list("append", r#"{"value":1}"#), key: None, waited }
}

#[test]
fn any_dated_call_has_only_the_rest_of_its_time() {
    let mut fabric = running(None);
    fabric.wait(30);
    let op = fabric.submit(dated_append(Duration::from_secs(5)));
    finish(&mut fabric, op).unwrap();
    let before = length(&mut fabric, 0);
    let held = hold(&mut fabric, |packet| packet.from == CLIENT);
    let op = fabric.submit(dated_append(Duration::from_secs(9)));
    fabric.wait(2);
    release(&mut fabric, &held);
    assert!(finish(&mut fabric, op).is_err());
    assert_eq!(length(&mut fabric, 0), before);
}

#[test]
fn an_operators_read_waits_for_a_turn_that_only_the_owner_has() {
    let mut fabric = running(None);
    fabric.wait(30);
    let op = fabric.submit(dated_append(Duration::ZERO));
    finish(&mut fabric, op).unwrap();
    let owner = newest(&fabric).owner(&list("read", "").role).unwrap().0 as usize;
    let (reader, before) = (usize::from(owner == 0), length(&mut fabric, 0));
    let held = hold(&mut fabric, move |packet| {
        packet.from == owner && packet.frame.open().unwrap().protocol == Protocol::Replication
    });
    begin(&mut fabric, owner, dated_append(Duration::from_secs(9)));
    fabric.wait(1);
    let settling = read_list(&mut fabric, reader, "$show", r#"{"limit":0}"#);
    fabric.wait(1);
    assert_eq!((length(&mut fabric, reader), fabric.outcome(settling)), (before, None));
    release(&mut fabric, &held);
    finish(&mut fabric, settling).unwrap();
    assert_eq!(length(&mut fabric, reader), before + 1);
}

#[test]
fn an_operators_call_gets_no_new_time_while_its_role_is_activated() {
    let mut fabric = running(None);
    fabric.wait(30);
    let of = |method, args| Invocation { role: "list/x".parse().unwrap(), ..list(method, args) };
    let held = hold(&mut fabric, |packet| ![packet.from, packet.to].contains(&CLIENT));
    let (invocation, waited) = (of("$suspend", ""), Duration::from_millis(9700));
    let op = fabric.submit(Operation::LateCall { invocation, key: None, waited });
    assert!(finish(&mut fabric, op).is_err());
    release(&mut fabric, &held);
    let op =
        fabric.submit(Operation::Call { invocation: of("append", r#"{"value":1}"#), key: None });
    finish(&mut fabric, op).unwrap();
}

/// Cuts the proposer off once it has sent `nth` frames for a drop, and keeps the others from deciding
/// a view. Says whether they confirmed a view without the drop after its timeout, and whether it acted.
fn cut_the_proposer_off(bug: Option<&'static str>, nth: usize) -> (bool, bool) {
    let ((mut fabric, order), calls) = (with_a_drop_to_give(bug), Cell::new(0));
    let [proposer, reader] = [0, 3].map(|rank| newest(&fabric).succession()[rank].0 as usize);
    let held = hold(&mut fabric, move |packet| {
        let message = membership_message(packet).filter(|_| packet.from != packet.to);
        let is_call = matches!(message, Some(MembershipMessage::Call { .. }));
        calls.set(calls.get() + usize::from(is_call));
        let is_cut = (packet.from == proposer) != (packet.to == proposer);
        calls.get() > nth && (message.is_some() || is_cut)
    });
    if give(&mut fabric, proposer, &order).is_ok() {
        return (false, true);
    }
    let read = begin(&mut fabric, reader, Operation::ConfirmView);
    let is_confirmed = finish(&mut fabric, read).is_ok();
    assert_eq!(newest(&fabric).has_order(&order), Ok(false));
    // The proposer can't withdraw its vote once it has restarted, and the next quorum needs it.
    fabric.start(proposer);
    fabric.start(reader);
    release(&mut fabric, &held);
    (is_confirmed, newest(&fabric).has_order(&order) == Ok(true))
}

#[test]
fn a_vote_for_an_order_never_counts_once_a_majority_has_answered_without_it() {
    let outcomes = Vec::from_iter((0..8).map(|nth| cut_the_proposer_off(None, nth)));
    assert!(!outcomes.contains(&(true, true)), "{outcomes:?}");
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
    assert_eq!(cut_the_proposer_off(Some("order-skips-promises"), 0), (true, true));
}

#[test]
fn an_order_whose_time_was_up_before_it_was_submitted_is_refused() {
    let (mut fabric, order) = with_a_drop_to_give(None);
    for (seconds, is_done) in [(10, false), (5, true)] {
        let waited = Duration::from_secs(seconds);
        let op = fabric.submit(Operation::LateOrder { order: order.clone(), waited });
        assert_eq!(matches!(finish(&mut fabric, op), Err(Failure::Refused { .. })), !is_done);
        assert_eq!(newest(&fabric).has_order(&order), Ok(is_done));
    }
}

#[test]
fn an_order_is_not_met_by_a_view_that_was_past_when_it_came() {
    let is_carried_out = |bug, rank_behind| {
        let mut fabric = running(bug);
        fabric.wait(30);
        let [proposer, behind] =
            [0, rank_behind].map(|rank| newest(&fabric).succession()[rank].0 as usize);
        let (drain, undrain) = (Order::Drain("p3".into()), Order::Undrain("p3".into()));
        fabric.net.partition(&[behind, CLIENT]);
        for order in [&drain, &undrain] {
            give(&mut fabric, proposer, order).unwrap();
        }
        let op = fabric.submit(Operation::Order(drain.clone()));
        fabric.wait(2);
        fabric.net.heal();
        assert_eq!(finish(&mut fabric, op), Ok(Done::Ordered));
        newest(&fabric).has_order(&drain) == Ok(true)
    };
    assert!((1..4).all(|rank| is_carried_out(None, rank)));
    assert!(!(1..4).all(|rank| is_carried_out(Some("order-meets-past-view"), rank)));
}

/// Freezes the peers of `ranks` once `frames` have arrived since `caller` began `operation`, for longer
/// than anybody waits, and then does what `meanwhile` does.
fn freeze_midway<T>(
    fabric: &mut Fabric,
    (caller, ranks): (Option<usize>, &[usize]),
    frames: usize,
    operation: Operation,
    meanwhile: impl FnOnce(&mut Fabric) -> T,
) -> T {
    let view = newest(fabric);
    let node = |rank: usize| view.succession()[rank].0 as usize;
    let (frozen, sent) = (Vec::from_iter(ranks.iter().copied().map(node)), Cell::new(0));
    let nodes = frozen.clone();
    let held = hold(fabric, move |packet| {
        let is_theirs = nodes.contains(&packet.from) || nodes.contains(&packet.to);
        is_theirs && sent.replace(sent.get() + 1) >= frames
    });
    begin(fabric, caller.map_or(CLIENT, node), operation);
    while held.borrow().is_empty() {
        fabric.step(&mut |_, _| {});
    }
    let mut found = None;
    fabric.freeze_while(&frozen, |fabric| {
        fabric.wait(30);
        found = Some(meanwhile(fabric));
    });
    release(fabric, &held);
    found.unwrap()
}

/// The rank of the caller, unless it is a client, and those of the frozen.
const FREEZES: [(Option<usize>, &[usize]); 8] = [
    (Some(3), &[3]),
    (Some(2), &[2]),
    (Some(1), &[1]),
    (Some(0), &[0]),
    (None, &[0]),
    (None, &[1]),
    (None, &[2]),
    (None, &[3]),
];

#[test]
fn an_order_ends_with_its_caller_though_a_peer_that_holds_it_is_frozen_with_its_clocks() {
    for (freeze, frames) in FREEZES.into_iter().flat_map(|it| (0..24).map(move |n| (it, n))) {
        let (mut fabric, order) = with_a_drop_to_give(None);
        let has_acted = |fabric: &mut Fabric| newest(fabric).has_order(&order) == Ok(true);
        let operation = Operation::Order(order.clone());
        let had_acted = freeze_midway(&mut fabric, freeze, frames, operation, has_acted);
        assert_eq!(has_acted(&mut fabric), had_acted, "{freeze:?} after {frames} frames");
    }
}

#[test]
fn so_does_the_deletion_of_a_role_at_a_frozen_peer() {
    let call = |method, args| {
        let invocation = Invocation { role: "list/x".parse().unwrap(), ..list(method, args) };
        Operation::Call { invocation, key: None }
    };
    let append = |fabric: &mut Fabric| {
        let op = begin(fabric, CLIENT, call("append", r#"{"value":1}"#));
        finish(fabric, op).and_then(Done::into_reply).unwrap().1.unwrap()
    };
    for (freeze, frames) in FREEZES.into_iter().flat_map(|it| (0..4).map(move |n| (it, n))) {
        let mut fabric = running(None);
        fabric.wait(30);
        let first = freeze_midway(&mut fabric, freeze, frames, call("$delete", ""), append);
        assert_ne!(append(&mut fabric), first, "{freeze:?} after {frames} frames");
    }
}

/// Freezes every peer as a client sends a drop, with or without its date. Says whether that acted later.
fn acts_after_all_were_frozen(is_confirmed: bool) -> bool {
    let ((mut fabric, order), is_sent) = (with_a_drop_to_give(None), Cell::new(false));
    let held = hold(&mut fabric, move |packet| {
        let dating = dating::decode::<Dating>(&packet.frame.body).filter(|_| packet.from == CLIENT);
        is_sent.set(is_sent.get() || dating.is_some_and(|it| it.date.is_some() == is_confirmed));
        is_sent.get()
    });
    let op = begin(&mut fabric, CLIENT, Operation::Order(order.clone()));
    while held.borrow().is_empty() {
        fabric.step(&mut |_, _| {});
    }
    fabric.freeze_while(&[0, 1, 2, 3], |fabric| assert!(finish(fabric, op).is_err()));
    assert_eq!(newest(&fabric).has_order(&order), Ok(false));
    release(&mut fabric, &held);
    newest(&fabric).has_order(&order) == Ok(true)
}

#[test]
fn a_frozen_fabric_carries_out_no_order_that_its_sender_has_not_confirmed() {
    assert!(!acts_after_all_were_frozen(false));
}

#[test]
#[should_panic(expected = "the frozen majority's order has acted")]
fn outside_the_assumptions_a_majority_that_was_frozen_with_its_clocks_carries_an_old_order_out() {
    assert!(!acts_after_all_were_frozen(true), "the frozen majority's order has acted");
}

#[test]
fn a_stamp_from_before_a_freeze_dates_nothing_after_it() {
    let mut fabric = running(None);
    let clock = |fabric: &Fabric| fabric.peers[3].as_ref().unwrap().stamp(fabric.now().time).clock;
    let before = clock(&fabric);
    fabric.freeze(&[3], 30);
    fabric.wait(5);
    assert_ne!(clock(&fabric), before);
}

#[test]
fn a_sleep_adds_to_the_age_of_an_order_and_does_not_end_it() {
    let orders = [Order::DeclareLost("p3".into()), Order::Drain("p3".into())];
    for (order, seconds) in orders.iter().flat_map(|it| [(it, 1), (it, 100)]) {
        let mut fabric = running(None);
        let held = hold(&mut fabric, |packet| membership_message(packet).is_some());
        let op = fabric.submit(Operation::Order(order.clone()));
        fabric.wait(1);
        fabric.first_wall_ms += seconds * 1000;
        release(&mut fabric, &held);
        assert_eq!(finish(&mut fabric, op).is_ok(), seconds == 1, "{order:?}");
        assert_eq!(newest(&fabric).has_order(order), Ok(seconds == 1), "{order:?}");
    }
}
