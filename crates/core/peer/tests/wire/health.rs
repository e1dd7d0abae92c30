//! Every peer names the one that lacks a copy, and the cause, until that has been mended.

use super::fabric::{Fabric, Letter, PEERS, list};
use selvedge_chunks::MendingMessage;
use selvedge_peer::{Cause, Condition, Status, Verdict};
use selvedge_store::testing::Disk;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Operation, Order};
use selvedge_types::{Bytes, Hash, SlotId};

const BODY: Bytes = Bytes::from_static(&[7; 200]);

fn healthy_fabric() -> Fabric {
    let mut fabric = Fabric::new(1);
    fabric.wait(2);
    fabric.start(PEERS - 1);
    fabric.wait(20);
    assert_healthy(&fabric);
    fabric
}

fn verdicts(fabric: &Fabric) -> impl Iterator<Item = Verdict> {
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

fn is_for(letter: &Letter, node: usize, protocols: &[Protocol]) -> bool {
    letter.to == node && protocols.contains(&letter.frame.open().unwrap().protocol)
}

fn is_body(letter: &Letter, node: usize) -> bool {
    is_for(letter, node, &[Protocol::Mending])
        && matches!(letter.frame.open().unwrap().message(), Ok(MendingMessage::Body { .. }))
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
    fabric.loses = Box::new(|_| false);
    fabric.wait(40);
    assert_healthy(fabric);
}

#[test]
fn a_third_copy_that_never_came_is_reported_and_so_is_a_name_with_no_body() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.loses = Box::new(move |it| is_for(it, node, &[Protocol::Request, Protocol::Levelling]));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(8);
    assert_names(&fabric, node, Cause::Undelivered);

    fabric.loses = Box::new(move |it| is_for(it, node, &[Protocol::Request]) || is_body(it, node));
    fabric.wait(30);
    assert_names(&fabric, node, Cause::MissingBodies);
    mend(&mut fabric);
}

#[test]
fn a_roles_copy_that_is_behind_is_reported() {
    let mut fabric = healthy_fabric();
    let invocation = list("append", r#"{"value":1}"#);
    let node = replica(&fabric, |slots| invocation.role.slot(slots));
    fabric.loses = Box::new(move |letter| is_for(letter, node, &[Protocol::Replication]));
    fabric.submit(Operation::Call { invocation, key: None });
    fabric.wait(8);
    assert_names(&fabric, node, Cause::RoleBehind);
    mend(&mut fabric);
}

#[test]
fn a_peer_is_not_ready_until_its_refill_is_on_its_disk() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(1);
    fabric.loses = Box::new(move |letter| is_body(letter, node));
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
    fabric.loses = Box::new(move |it| it.from == 3 && is_for(it, it.to, &hidden));
    fabric.wait(12);
    verdicts(&fabric).for_each(|it| assert_eq!(it.condition, Condition::Unknown, "{it:?}"));
    let named = verdicts(&fabric).next().unwrap().troubles;
    assert_eq!(named.iter().map(|it| &it.text).collect::<Vec<_>>(), [SILENT]);
    mend(&mut fabric);
}

const SILENT: &str = "p3 has not reported on its copies";

#[test]
fn a_drain_says_where_its_slots_are_going() {
    let mut fabric = healthy_fabric();
    let node = replica(&fabric, |slots| Hash::of(&BODY).slot(slots));
    fabric.submit(Operation::Put { bytes: BODY, fence: None });
    fabric.wait(1);
    fabric.loses = Box::new(|letter| is_body(letter, letter.to));
    fabric.submit(Operation::Order(Order::Drain(format!("p{node}").into())));
    fabric.wait(15);
    let drains = verdicts(&fabric).next().unwrap().drains;
    assert!(drains[0].text.starts_with(&format!("p{node} is draining")), "{drains:?}");
    assert!(drains[0].text.contains("being copied to p"), "{drains:?}");
    mend(&mut fabric);
    assert_eq!(verdicts(&fabric).next().unwrap().drains, []);
}
