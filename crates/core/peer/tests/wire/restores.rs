//! Folders that an operator has put back from a backup.

use super::fabric::{CLIENT, Fabric, PEERS, endpoint};
use selvedge_peer::{Input, Restoring, describe};
use selvedge_store::testing::Disk;
use selvedge_types::net::{Access, Frame, Sender};
use selvedge_types::operation::{Done, Operation, Order, Outcome};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Bytes, Hash, OpId};

pub const CHUNK: Bytes = Bytes::from_static(b"a chunk that must not be lost");
pub const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;

pub fn run(fabric: &mut Fabric, operation: Operation) -> Outcome {
    let op = fabric.submit(operation);
    while fabric.outcome(op).is_none() {
        fabric.wait(1);
    }
    fabric.outcome(op).unwrap().clone()
}

/// A settled fabric, and the holders of the chunk's slot.
pub fn settled() -> (Fabric, [usize; 3]) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    FOUNDERS.for_each(|node| fabric.start(node));
    fabric.wait(10);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    (fabric, [0, 1, 2].map(|place| holders[place].0 as usize))
}

fn start(fabric: &mut Fabric, node: usize, stage: Option<Restoring>) {
    fabric.start(node);
    stage.into_iter().for_each(|stage| {
        _ = fabric.give(node, Input::Restored { stage, mark: 1, backup: Some(1) })
    });
}

fn stage(fabric: &Fabric, node: usize) -> Option<Restoring> {
    fabric.peers[node].as_ref().unwrap().restoring()
}

fn version(fabric: &Fabric, node: usize) -> u64 {
    fabric.peers[node].as_ref().unwrap().view().unwrap().version().0
}

#[test]
fn a_lost_archive_refills_though_the_others_restart_before_its_host_has_started() {
    let (mut fabric, [lost, other, _]) = settled();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    (fabric.peers[lost], fabric.disks[lost]) = (None, Disk::new(0));
    let others = || FOUNDERS.filter(|&node| node != lost);
    others().for_each(|node| start(&mut fabric, node, Some(Restoring::Skipping)));
    fabric.wait(30);
    let skipped_to = version(&fabric, other);
    assert!(skipped_to > 1 << 20);
    for node in others() {
        let stage = stage(&fabric, node);
        start(&mut fabric, node, stage);
    }
    fabric.start(lost);
    fabric.wait(30);
    assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
    for node in FOUNDERS {
        assert!(fabric.peers[node].as_ref().unwrap().status(fabric.now()).ready, "{node}");
        assert_eq!(stage(&fabric, node), None);
    }
    assert!(version(&fabric, other) < skipped_to + 100, "the restart skipped again");
}

#[test]
fn a_restore_vouches_for_no_later_fault() {
    let (mut fabric, [behind, wiped, rolled_back]) = settled();
    FOUNDERS.for_each(|node| start(&mut fabric, node, Some(Restoring::Skipping)));
    fabric.wait(30);
    let earlier = fabric.disks[rolled_back].clone();
    fabric.net.loses = Box::new(move |packet| packet.to == behind);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    (fabric.peers[wiped], fabric.peers[rolled_back]) = (None, None);
    fabric.wait(12);
    (fabric.disks[wiped], fabric.disks[rolled_back]) = (Disk::new(0), earlier);
    fabric.net.loses = Box::new(|_| false);
    [wiped, rolled_back].into_iter().for_each(|node| fabric.start(node));
    fabric.wait(30);
    assert_ne!(run(&mut fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Absent));
}

#[test]
fn a_backup_under_older_rules_waits_for_no_absent_peer_and_gives_no_pin_before_its_skip() {
    let mut fabric = Fabric::under_rules(1, 2);
    (fabric.tuning, fabric.peers[3]) = (Default::default(), None);
    (0..3).for_each(|node| start(&mut fabric, node, Some(Restoring::Skipping)));
    let order = Order::CreatePin { name: "early".into(), fence: None };
    fabric.submit(Operation::Order(order.clone()));
    fabric.wait(30);
    run(&mut fabric, Operation::Order(order)).unwrap();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    assert!(view.pins().len() == 1 && view.pins().all(|(id, _)| id.0 > 1 << 20));
}

#[test]
fn a_peer_whose_archive_was_lost_gives_no_pin_before_the_skip() {
    for lost in FOUNDERS {
        let (mut fabric, _) = settled();
        FOUNDERS.for_each(|node| fabric.peers[node] = None);
        fabric.disks[lost] = Disk::new(0);
        for node in FOUNDERS {
            start(&mut fabric, node, (node != lost).then_some(Restoring::Skipping));
        }
        // A client's order arrives at every moment of the start.
        for number in 0..100 {
            let order = Order::CreatePin { name: format!("early-{number}").into(), fence: None };
            let request = Request::new(OpId(1000 + number), RequestKind::Order(order));
            let frame = Frame::new(Sender::default(), &request, Bytes::new());
            fabric.receive(lost, endpoint(CLIENT), Access::Write, frame);
            fabric.step(&mut |_, _| {});
        }
        fabric.wait(30);
        let order = Order::CreatePin { name: "late".into(), fence: None };
        run(&mut fabric, Operation::Order(order)).unwrap();
        let view = fabric.peers[lost].as_ref().unwrap().view().unwrap();
        let ids: Vec<_> = view.pins().map(|(id, _)| id.0).collect();
        assert!(!ids.is_empty() && ids.iter().all(|&id| id > 1 << 20), "{lost}: {ids:?}");
    }
}

#[test]
fn a_peer_that_joins_during_a_restore_gives_no_pin_before_the_skip() {
    let (joiner, mut has_joined_first) = (PEERS - 1, false);
    for lost in FOUNDERS {
        let (mut fabric, _) = settled();
        FOUNDERS.for_each(|node| fabric.peers[node] = None);
        fabric.disks[lost] = Disk::new(0);
        for node in FOUNDERS {
            start(&mut fabric, node, (node != lost).then_some(Restoring::Skipping));
        }
        fabric.start(joiner);
        // The requests for the skip are late.
        fabric.net.loses = Box::new(|packet| describe(&packet.frame).unwrap().contains("Skip("));
        for number in 0..500 {
            let order = Order::CreatePin { name: format!("early-{number}").into(), fence: None };
            let request = Request::new(OpId(1000 + number), RequestKind::Order(order));
            let frame = Frame::new(Sender::default(), &request, Bytes::new());
            fabric.receive(joiner, endpoint(CLIENT), Access::Write, frame);
            fabric.step(&mut |_, _| {});
            let view = fabric.peers[joiner].as_ref().unwrap().view();
            has_joined_first |=
                view.is_some_and(|it| it.roster_len() == PEERS && it.version().0 < 1 << 20);
        }
        fabric.net.loses = Box::new(|_| false);
        fabric.wait(30);
        let order = Order::CreatePin { name: "late".into(), fence: None };
        run(&mut fabric, Operation::Order(order)).unwrap();
        let view = fabric.peers[joiner].as_ref().unwrap().view().unwrap();
        let ids: Vec<_> = view.pins().map(|(id, _)| id.0).collect();
        assert!(!ids.is_empty() && ids.iter().all(|&id| id > 1 << 20), "{lost}: {ids:?}");
    }
    assert!(has_joined_first);
}
