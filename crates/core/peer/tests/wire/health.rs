//! Every peer names the one that lacks a copy, and the cause, until that has been mended.

use super::fabric::{Fabric, PEERS, list};
use selvedge_chunks::RepairMessage;
use selvedge_peer::{AntiEntropyMessage, Cause, Condition, Status, Verdict};
use selvedge_store::testing::Disk;
use selvedge_testkit::Packet;
use selvedge_types::disk::Area;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Operation, Order, Topic};
use selvedge_types::{Bytes, Hash, PeerId, SlotId};
use std::{cell::RefCell, rc::Rc};

const BODY: Bytes = Bytes::from_static(&[7; 200]);

fn healthy_fabric() -> Fabric {
    let mut fabric = Fabric::new(1);
    fabric.wait(2);
    fabric.start(PEERS - 1);
    fabric.wait(20);
    assert_healthy(&fabric);
    fabric
}

pub fn verdicts(fabric: &Fabric) -> impl Iterator<Item = Verdict> {
    fabric.peers.iter().flatten().map(|peer| peer.health(fabric.now()))
}

fn status(fabric: &Fabric, node: usize) -> Status {
    fabric.peers[node].as_ref().unwrap().status(fabric.now())
}

/// A holder of the slot that does not own `list/0`.
fn replica(fabric: &Fabric, slot: impl Fn(u32) -> SlotId) -> usize {
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let owner = view.owner(&list("read", "{}").role);
    let mut holders = view.slot(slot(view.slot_count())).holders.into_iter();
    holders.find(|&peer| Some(peer) != owner).unwrap().0 as usize
}

fn is_for(packet: &Packet, node: usize, protocols: &[Protocol]) -> bool {
    packet.to == node && protocols.contains(&packet.frame.open().unwrap().protocol)
}

fn is_body(packet: &Packet, node: usize) -> bool {
    is_for(packet, node, &[Protocol::Repair])
        && matches!(packet.frame.open().unwrap().message(), Ok(RepairMessage::Body { .. }))
}

#[track_caller]
fn assert_healthy(fabric: &Fabric) {
    verdicts(fabric).for_each(|it| assert_eq!(it.condition, Condition::Healthy, "{it:?}"));
}

#[track_caller]
fn assert_names(fabric: &Fabric, node: usize, cause: Cause) {
    for verdict in verdicts(fabric) {
        let named: Vec<_> = verdict.troubles.iter().map(|it| it.peer.as_str()).collect();
        assert!(named.iter().all(|name| *name == format!("p{node}")), "{verdict:?}");
        assert!(verdict.troubles.iter().any(|it| it.cause == cause), "{verdict:?}");
        assert!(verdict.condition == Condition::Degraded && verdict.slots_short > 0);
    }
}

fn mend(fabric: &mut Fabric) {
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(40);
    assert_healthy(fabric);
}

#[test]
fn a_third_copy_that_never_came_is_reported_and_so_is_a_name_with_no_body() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.net.loses =
        Box::new(move |it| is_for(it, node, &[Protocol::Request, Protocol::AntiEntropy]));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(8);
    assert_names(&fabric, node, Cause::Undelivered);

    fabric.net.loses =
        Box::new(move |it| is_for(it, node, &[Protocol::Request]) || is_body(it, node));
    fabric.wait(30);
    assert_names(&fabric, node, Cause::MissingBodies);
    mend(&mut fabric);
}

#[test]
fn a_third_copy_that_missed_its_write_is_fetched_once_its_receipt_is_asked_for() {
    let mut fabric = healthy_fabric();
    for number in 0..4 {
        let bytes = Bytes::from(vec![number; 200]);
        let node = replica(&fabric, |slots| Hash::of(&bytes).slot(slots));
        fabric.net.loses = Box::new(move |it| is_for(it, node, &[Protocol::Request]));
        fabric.submit(Operation::Put { bytes, fence: None });
        let mut is_fetched = false;
        for _ in 0..4 * 50 {
            fabric.step(&mut |_, packet| is_fetched |= is_body(packet, node));
        }
        assert!(is_fetched, "chunk {number} has two copies after 4 s");
        fabric.wait(4);
        assert_healthy(&fabric);
    }
}

#[test]
fn a_third_copy_is_made_though_old_answers_came_in_place_of_lost_questions() {
    let mut fabric = Fabric::new(1);
    let mut answers = Vec::new();
    for _ in 0..1000 {
        fabric.step(&mut |_, &Packet { from, to, ref frame }| {
            let envelope = frame.open().unwrap();
            if envelope.protocol == Protocol::AntiEntropy
                && matches!(envelope.message(), Ok(AntiEntropyMessage::Reports(..)))
            {
                answers.push(Packet { from, to, frame: frame.clone() });
            }
        });
    }
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    let askers = Rc::new(RefCell::new(Vec::new()));
    let lost = askers.clone();
    fabric.net.loses = Box::new(move |it| {
        lost.borrow_mut().extend(is_for(it, node, &[Protocol::AntiEntropy]).then_some(it.from));
        is_for(it, node, &[Protocol::Request, Protocol::AntiEntropy])
    });
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    for _ in 0..1000 {
        fabric.step(&mut |_, _| {});
        for to in askers.take() {
            for old in answers.iter().filter(|it| (it.from, it.to) == (node, to)) {
                fabric.deliver(Packet { from: node, to, frame: old.frame.clone() });
            }
        }
    }
    assert_names(&fabric, node, Cause::Undelivered);
    mend(&mut fabric);
}

#[test]
fn a_roles_copy_that_is_behind_is_reported() {
    let mut fabric = healthy_fabric();
    let invocation = list("append", r#"{"value":1}"#);
    let node = replica(&fabric, |slots| invocation.role.slot(slots));
    fabric.net.loses = Box::new(move |packet| is_for(packet, node, &[Protocol::Replication]));
    fabric.submit(Operation::Call { invocation, key: None });
    fabric.wait(8);
    assert_names(&fabric, node, Cause::RoleBehind);
    mend(&mut fabric);
}

#[test]
fn a_roles_copy_that_missed_a_write_soon_has_it() {
    let mut fabric = healthy_fabric();
    for _ in 0..4 {
        let invocation = list("append", r#"{"value":1}"#);
        let node = replica(&fabric, |slots| invocation.role.slot(slots));
        fabric.net.loses = Box::new(move |packet| is_for(packet, node, &[Protocol::Replication]));
        fabric.submit(Operation::Call { invocation, key: None });
        fabric.wait(2);
        fabric.net.loses = Box::new(|_| false);
        fabric.wait(7);
        assert_healthy(&fabric);
    }
}

#[test]
fn a_peer_is_not_ready_until_its_refill_is_on_its_disk() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(1);
    fabric.net.loses = Box::new(move |packet| is_body(packet, node));
    fabric.disks[node] = Disk::new(0);
    fabric.start(node);
    for _ in 0..500 {
        fabric.step(&mut |_, _| {});
        let is_back = status(&fabric, node).admitted;
        assert!(!status(&fabric, node).ready);
        assert!(!is_back || verdicts(&fabric).all(|it| it.condition != Condition::Healthy));
    }
    assert_eq!(status(&fabric, node).slots.blank, 0);
    assert_names(&fabric, node, Cause::Refilling);
    mend(&mut fabric);
    assert!(status(&fabric, node).ready);
}

#[test]
fn any_peer_that_is_down_is_named_even_the_one_that_gathers() {
    for node in 0..PEERS {
        let mut fabric = healthy_fabric();
        if status(&fabric, node).slots.trusted > 0 {
            fabric.peers[node] = None;
            fabric.wait(15);
            assert_names(&fabric, node, Cause::Down);
        }
    }
}

#[test]
fn silence_is_not_health() {
    let mut fabric = healthy_fabric();
    let hidden = [Protocol::Health, Protocol::Path];
    fabric.net.loses = Box::new(move |it| it.from == 3 && is_for(it, it.to, &hidden));
    fabric.wait(12);
    verdicts(&fabric).for_each(|it| assert_eq!(it.condition, Condition::Unknown, "{it:?}"));
    let named = verdicts(&fabric).next().unwrap().troubles;
    assert_eq!(named.iter().map(|it| &it.text).collect::<Vec<_>>(), [SILENT]);
    mend(&mut fabric);
}

#[test]
fn a_report_from_before_a_sleep_is_not_health() {
    let mut fabric = healthy_fabric();
    fabric.net.loses = Box::new(|it| is_for(it, it.to, &[Protocol::Health]));
    // Only the wall clocks show that the machines have slept.
    fabric.first_wall_ms += 12_000;
    fabric.wait(2);
    assert!(fabric.peers.iter().flatten().all(|peer| peer.has_majority(fabric.now().time)));
    verdicts(&fabric).for_each(|it| assert_eq!(it.condition, Condition::Unknown, "{it:?}"));
    mend(&mut fabric);
}

const SILENT: &str = "p3 has not reported on its copies";

#[test]
fn a_drain_says_where_its_slots_are_going() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(1);
    fabric.net.loses = Box::new(|packet| is_body(packet, packet.to));
    fabric.submit(Operation::Order(Order::Drain(format!("p{node}").into())));
    fabric.wait(15);
    let drains = verdicts(&fabric).next().unwrap().drains;
    assert!(drains[0].text.starts_with(&format!("p{node} is draining")), "{drains:?}");
    assert!(drains[0].text.contains("being copied to p"), "{drains:?}");
    mend(&mut fabric);
    assert_eq!(verdicts(&fabric).next().unwrap().drains, []);
}

#[test]
fn a_peer_whose_disk_has_stalled_is_not_ready() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| list("", "").role.slot(slots));
    fabric.stalled = Some((node, Area::Roles));
    fabric.submit(Operation::Call { invocation: list("append", r#"{"value":1}"#), key: None });
    fabric.wait(10);
    let because = status(&fabric, node).not_ready_because;
    assert_eq!(because.as_deref(), Some("the peer's disk has stalled"));
    fabric.stalled = None;
    mend(&mut fabric);
    assert!(status(&fabric, node).ready);
}

#[test]
fn a_disk_that_only_keeps_chunks_waiting_is_stalled_too() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.stalled = Some((node, Area::Chunks));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(10);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    assert!(view.member(PeerId(node as u32)).unwrap().stalled, "writers go on waiting for it");
    fabric.stalled = None;
    mend(&mut fabric);
}

#[test]
fn an_idle_peer_finds_within_five_seconds_that_its_disk_is_dead_or_hung() {
    for (has_chunk, is_hung, idle) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, 20 + it / 4)) {
        let mut fabric = healthy_fabric();
        fabric.tuning = Default::default();
        let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
        if has_chunk {
            fabric.submit(Operation::Put { bytes: BODY, fence: None });
        }
        fabric.wait(1);
        fabric.start(node);
        fabric.wait(idle);
        assert!(status(&fabric, node).ready, "it has not caught up");
        fabric.stalled = is_hung.then_some((node, Area::Roles));
        fabric.disks[node].is_dead = !is_hung;
        fabric.wait(5);
        let because = status(&fabric, node).not_ready_because.expect("it is still ready");
        assert!(because.contains(if is_hung { "stalled" } else { "failing" }), "{because}");
        fabric.wait(5);
        let health = fabric.peers[(node + 1) % 4].as_ref().unwrap().health(fabric.now());
        assert!(health.troubles.iter().any(|it| it.peer == format!("p{node}")), "{health:?}");
        (fabric.stalled, fabric.disks[node].is_dead) = (None, false);
        fabric.wait(30);
        assert!(status(&fabric, node).ready);
    }
}

#[test]
fn a_report_that_waited_in_a_link_is_not_taken_for_new() {
    let mut fabric = healthy_fabric();
    let held = Rc::new(RefCell::new(Vec::new()));
    let link = held.clone();
    fabric.net.loses = Box::new(move |it| {
        if is_for(it, 3, &[Protocol::Health]) {
            link.borrow_mut().push(Packet { from: it.from, to: 3, frame: it.frame.clone() });
        }
        is_for(it, 3, &[Protocol::Health, Protocol::Path])
    });
    fabric.wait(12);
    let first = held.borrow_mut().remove(0);
    fabric.deliver(first);
    assert_eq!(verdicts(&fabric).nth(3).unwrap().condition, Condition::Unknown);
    mend(&mut fabric);
}

#[test]
fn a_missed_write_is_reported_whichever_holder_knew_of_it_and_went_down() {
    for nth in 0..2 {
        let mut fabric = healthy_fabric();
        let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
        let view = fabric.peers[node].as_ref().unwrap().view().unwrap().clone();
        let holders = view.slot(Hash::of(&BODY).slot(view.slot_count())).holders;
        let fellow = holders.iter().map(|it| it.0 as usize).filter(|&it| it != node).nth(nth);
        let lost = [Protocol::Request, Protocol::AntiEntropy];
        fabric.net.loses = Box::new(move |it| is_for(it, node, &lost));
        fabric.submit(Operation::Put { bytes: BODY, fence: None });
        fabric.wait(8);
        fabric.peers[fellow.unwrap()] = None;
        for _ in 0..500 {
            fabric.step(&mut |_, _| {});
            for verdict in verdicts(&fabric).filter(|it| it.age_ms.is_some()) {
                let name = format!("p{node}");
                assert!(verdict.troubles.iter().any(|it| it.peer == name), "{verdict:?}");
            }
        }
    }
}

#[test]
fn a_peer_that_has_not_heard_of_a_loss_does_not_go_by_reports_that_leave_the_lost_peer_out() {
    let mut fabric = healthy_fabric();
    let views = [Protocol::Membership, Protocol::Follow, Protocol::Path];
    fabric.net.loses = Box::new(move |it| is_for(it, 3, &views));
    fabric.peers[1] = None;
    fabric.wait(12);
    let verdicts: Vec<_> = verdicts(&fabric).collect();
    assert!(verdicts[2].view < verdicts[0].view && status(&fabric, 3).majority);
    assert_eq!((verdicts[2].condition, verdicts[2].age_ms), (Condition::Unknown, None));
}

#[test]
fn a_holder_that_was_down_at_a_chunks_first_write_owes_a_receipt_for_the_second() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    let misses = move |it: &Packet| is_for(it, node, &[Protocol::Request, Protocol::AntiEntropy]);
    fabric.peers[node] = None;
    fabric.wait(10);
    // The other two still wait for each other's receipts when the second write comes.
    fabric.net.loses = Box::new(move |it| misses(it) || is_for(it, it.to, &[Protocol::Health]));
    for is_first in [true, false] {
        fabric.submit(Operation::Put { bytes: BODY, fence: None });
        fabric.wait(3);
        if is_first {
            fabric.start(node);
            fabric.wait(3);
        }
    }
    fabric.net.loses = Box::new(misses);
    fabric.wait(10);
    for Verdict { troubles, .. } in verdicts(&fabric) {
        let mut named = troubles.iter().filter(|it| it.peer == format!("p{node}"));
        assert!(named.any(|it| it.cause == Cause::Undelivered), "{troubles:?}");
    }
    mend(&mut fabric);
}

#[test]
fn a_peer_at_an_absent_members_address_does_not_report_for_it() {
    let mut fabric = healthy_fabric();
    fabric.replace(3);
    let asked = [Topic::Status, Topic::Chunk(Hash::of(&BODY))]
        .map(|topic| fabric.submit(Operation::Inspect { peer: PeerId(3), topic }));
    fabric.wait(20);
    assert!(asked.iter().all(|&op| fabric.outcome(op).unwrap().is_err()));
}

/// In a large roster, a new peer's first comparisons begin one by one.
#[test]
fn a_late_founder_is_not_healthy_before_its_first_comparisons_have_begun() {
    let mut fabric = Fabric::new(1);
    fabric.scale.sparse_links = 0;
    fabric.peers[2] = None;
    fabric.wait(20);
    fabric.submit(Operation::Call { invocation: list("append", r#"{"value":1}"#), key: None });
    fabric.wait(5);
    let copies = [Protocol::AntiEntropy, Protocol::Replication];
    fabric.net.loses = Box::new(move |it| is_for(it, 2, &copies));
    fabric.start(2);
    let mut is_named = false;
    for _ in 0..250 {
        fabric.step(&mut |_, _| {});
        let mut troubles = verdicts(&fabric).flat_map(|it| it.troubles);
        is_named |= troubles.any(|it| it.peer == "p2" && it.cause == Cause::Uncompared);
        assert!(verdicts(&fabric).all(|it| it.condition != Condition::Healthy));
    }
    assert!(is_named);
}
