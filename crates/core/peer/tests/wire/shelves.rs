//! A deleted role that has left memory is still deleted, and still runs nothing twice.

use crate::fabric::{Fabric, PEERS};
use crate::mutate::mutate;
use futures_util::FutureExt;
use selvedge_peer::SHELVES_ARE_DAMAGED;
use selvedge_role::Control;
use selvedge_role::listing::{self, Selection};
use selvedge_store::testing::Disk;
use selvedge_testkit::Packet;
use selvedge_types::disk::DiskOp;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Invocation, Operation, Outcome};
use selvedge_types::{Duration, PeerId, Rng, RoleId};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;
const ROLES: std::ops::Range<u32> = 100..220;

fn role(number: u32) -> RoleId {
    RoleId::new("list", number).unwrap()
}

fn run(fabric: &mut Fabric, operation: Operation) -> Outcome {
    let op = fabric.submit(operation);
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcome(op).unwrap().clone()
}

fn reply(fabric: &mut Fabric, operation: Operation) -> String {
    match run(fabric, operation) {
        Ok(Done::Reply { result: Ok(reply), .. }) => String::from_utf8(reply.into()).unwrap(),
        other => panic!("{other:?}"),
    }
}

fn append(fabric: &mut Fabric, number: u32, key: &str) -> String {
    let (role, args) = (role(number), r#"{"value":1}"#.into());
    let invocation = Invocation { role, method: "append".into(), args };
    reply(fabric, Operation::Call { invocation, key: Some(key.into()) })
}

fn is_empty(fabric: &mut Fabric, number: u32) -> bool {
    let invocation = Invocation { role: role(number), method: "read".into(), args: "{}".into() };
    reply(fabric, Operation::Query(invocation)).contains(r#""length":0"#)
}

fn restart(fabric: &mut Fabric) {
    FOUNDERS.for_each(|node| fabric.start(node));
    fabric.wait(15);
}

/// A fabric with no memory for deleted roles, in which each of the roles has one entry.
fn fabric(bug: Option<&'static str>) -> Fabric {
    let mut fabric = Fabric::even(3);
    (fabric.tuning, fabric.most_deliveries, fabric.bug) = (Default::default(), usize::MAX, bug);
    let tuning = &mut fabric.tuning.data_plane;
    (tuning.deleted_bytes, tuning.checkpoint_bytes) = (0, 2 << 10);
    tuning.unload_after = Duration::from_millis(200);
    restart(&mut fabric);
    ROLES.for_each(|number| drop(append(&mut fabric, number, "first")));
    fabric
}

fn delete_all(fabric: &mut Fabric) {
    ROLES.for_each(|number| drop(reply(fabric, Control::Delete.operation(role(number)))));
    assert_none_in_memory(fabric);
}

fn assert_none_in_memory(fabric: &mut Fabric) {
    fabric.wait(60);
    for peer in fabric.peers.iter().flatten() {
        assert_eq!(ROLES.filter(|&number| peer.role_digest(&role(number)).is_some()).count(), 0);
    }
}

fn assert_stay_deleted(fabric: &mut Fabric) {
    for number in ROLES {
        assert!(is_empty(fabric, number), "role {number} is back");
        append(fabric, number, "first");
        assert!(is_empty(fabric, number), "a call has run twice");
    }
}

fn copies(fabric: &Fabric) -> usize {
    fabric.peers.iter().flatten().map(|peer| peer.status(fabric.now()).role_replicas).sum()
}

fn compact_and_restart(bug: Option<&'static str>) {
    let mut fabric = fabric(bug);
    delete_all(&mut fabric);
    for round in 0..40 {
        let args = format!(r#"{{"value":"{}"}}"#, "x".repeat(30_000)).into();
        let invocation = Invocation { role: role(1000 + round), method: "append".into(), args };
        reply(&mut fabric, Operation::Call { invocation, key: None });
        reply(&mut fabric, Control::Delete.operation(role(1000 + round)));
    }
    fabric.wait(30);
    assert!(fabric.disks.iter().all(|disk| disk.bytes() < 600_000), "a journal was not compacted");
    restart(&mut fabric);
    assert_none_in_memory(&mut fabric);
    assert_stay_deleted(&mut fabric);
    assert_eq!(append(&mut fabric, ROLES.start, "second"), r#"{"index":0}"#);
    assert!(!is_empty(&mut fabric, ROLES.start));
}

#[test]
fn shelved_roles_outlast_checkpoints_and_restarts() {
    compact_and_restart(None);
}

#[test]
#[should_panic(expected = "a call has run twice")]
fn a_checkpoint_that_skips_the_shelves_is_caught() {
    compact_and_restart(Some("checkpoint-skips-shelves"));
}

#[test]
fn an_old_disk_brings_no_shelved_role_back_and_an_empty_one_gets_them_all() {
    let mut fabric = fabric(None);
    let (old, before) = (fabric.disks[0].clone(), copies(&fabric));
    delete_all(&mut fabric);
    for (node, disk) in [(0, old), (1, Disk::new(0)), (2, Disk::new(0)), (3, Disk::new(0))] {
        fabric.disks[node] = disk;
        fabric.start(node);
        assert_none_in_memory(&mut fabric);
        assert_eq!(copies(&fabric), before);
    }
    assert_stay_deleted(&mut fabric);
}

#[test]
fn shelved_roles_move_with_their_slots() {
    let mut fabric = fabric(None);
    let before = copies(&fabric);
    delete_all(&mut fabric);
    fabric.give(0, selvedge_peer::Input::Leave);
    fabric.wait(60);
    let view = fabric.peers[1].as_ref().unwrap().view().unwrap();
    assert_eq!(view.roster_len(), 3, "the peer has handed everything over");
    fabric.peers[0] = None;
    assert_eq!(copies(&fabric), before);
    assert_stay_deleted(&mut fabric);
}

#[test]
fn a_list_shows_no_role_that_a_holder_has_yet_to_hear_is_deleted() {
    let mut fabric = fabric(None);
    // The first peer's page stands for that of a holder that is behind.
    let topic = selvedge_types::operation::Topic::Replicas { kind: None, after: None };
    let question = Operation::Inspect { peer: PeerId(0), topic };
    let old_page = run(&mut fabric, question.clone());
    delete_all(&mut fabric);
    let fabric = RefCell::new(fabric);
    let execute = async |it| {
        if it == question { old_page.clone() } else { run(&mut fabric.borrow_mut(), it) }
    };
    let selection = Selection { kind: None, after: None, limit: 1000 };
    let listed = listing::list(&[0, 1, 2, 3].map(PeerId), selection, execute).now_or_never();
    let listed = Vec::from_iter(listed.unwrap().unwrap().into_iter().map(|it| it.role));
    assert_eq!(listed, [role(0), role(1)]);
}

#[test]
fn a_peer_whose_shelves_are_deleted_exits_and_loses_nothing() {
    let mut fabric = fabric(None);
    delete_all(&mut fabric);
    fabric.disks.iter_mut().for_each(|disk| disk.remove_all("shelves-"));
    fabric.submit(Control::Resume.operation(role(ROLES.start)));
    fabric.wait(2);
    assert_eq!(fabric.fatal[0], SHELVES_ARE_DAMAGED);
    restart(&mut fabric);
    assert_stay_deleted(&mut fabric);
}

#[test]
fn a_full_disk_keeps_deleted_roles_in_memory_and_still_starts() {
    for is_shelved in [false, true] {
        let mut fabric = fabric(None);
        fabric.tuning.data_plane.deleted_bytes = if is_shelved { 0 } else { 1 << 20 };
        restart(&mut fabric);
        ROLES.for_each(|number| drop(reply(&mut fabric, Control::Delete.operation(role(number)))));
        fabric.wait(60);
        fabric.disks.iter_mut().for_each(|disk| disk.size = disk.bytes() + (100 << 10));
        fabric.tuning.data_plane.deleted_bytes = 0;
        for _ in 0..3 {
            restart(&mut fabric);
        }
        assert!(ROLES.take(10).all(|number| is_empty(&mut fabric, number)));
        assert_eq!(fabric.fatal, [""; 0]);
        fabric.disks.iter_mut().for_each(|disk| disk.size = 1 << 30);
        assert_none_in_memory(&mut fabric);
        assert_stay_deleted(&mut fabric);
    }
}

#[test]
fn no_frame_makes_a_shelved_role_anew() {
    let (mut fabric, mut packets) = (fabric(None), Vec::new());
    let kinds = [Protocol::Request, Protocol::Replication, Protocol::AntiEntropy, Protocol::Health];
    ROLES.for_each(|number| _ = fabric.submit(Control::Delete.operation(role(number))));
    for step in 0..3000 {
        if step == 500 {
            fabric.disks[1] = Disk::new(0);
            fabric.start(1);
            fabric.start(PEERS - 1);
        }
        fabric.step(&mut |_, Packet { from, to, frame }| {
            let names_role = frame.head.windows(5).any(|it| it == b"list/");
            if names_role && kinds.contains(&frame.open().unwrap().protocol) {
                packets.push((*from, *to, frame.clone()));
            }
        });
    }
    // Late copies change nothing. Damaged frames may, but reach no assertion.
    for is_damaged in [false, true] {
        assert_none_in_memory(&mut fabric);
        for _ in 0..4000 {
            let ((from, to, frame), other) =
                (fabric.rng.pick(&packets), fabric.rng.pick(&packets).2);
            let frame = if is_damaged { mutate(&mut fabric.rng, &frame, &other) } else { frame };
            fabric.deliver(Packet { from, to, frame });
            fabric.step(&mut |_, _| {});
        }
        if !is_damaged {
            assert_stay_deleted(&mut fabric);
            fabric.most_deliveries = 1_000_000;
        }
    }
}

#[test]
fn a_start_replays_a_deleted_role_that_is_larger_than_their_whole_share() {
    static READS: AtomicUsize = AtomicUsize::new(0);
    let mut fabric = fabric(None);
    (0..200).for_each(|key| drop(append(&mut fabric, ROLES.start, &format!("{key:0100}k"))));
    reply(&mut fabric, Control::Delete.operation(role(ROLES.start)));
    fabric.wait(1);
    // Each repeat is a record that replay needs the role for.
    (0..20).for_each(|_| drop(append(&mut fabric, ROLES.start, "first")));
    fabric.tuning.data_plane.deleted_bytes = 4 << 10;
    fabric.waits = |request| {
        if matches!(&request.op, DiskOp::Read { file, .. } if file.starts_with("shelves-")) {
            assert!(READS.fetch_add(1, Ordering::Relaxed) < 1000, "replay reads a shelf for ever");
        }
        false
    };
    restart(&mut fabric);
    append(&mut fabric, ROLES.start, "first");
    assert!(is_empty(&mut fabric, ROLES.start));
    assert!((1..20).contains(&READS.load(Ordering::Relaxed)), "{READS:?} reads");
}

/// With room for a few shelves, several move in one step.
#[test]
fn roles_that_come_and_go_keep_their_keys_through_restarts_and_wipes() {
    for seed in 0..3 {
        let (mut fabric, mut rng) = (fabric(None), Rng::new(seed));
        fabric.tuning.data_plane.deleted_bytes = 4 << (10 + seed % 3);
        restart(&mut fabric);
        let (mut keys, mut lengths) = (BTreeSet::new(), [1; ROLES.end as usize]);
        for _ in 0..1500 {
            let spread = rng.pick(&[2, ROLES.len() as u64]);
            let number = ROLES.start + rng.below(spread) as u32;
            let length = &mut lengths[number as usize];
            match rng.below(200) {
                0 => restart(&mut fabric),
                1 => {
                    let node = rng.below(FOUNDERS.end as u64) as usize;
                    fabric.disks[node] = Disk::new(0);
                    fabric.start(node);
                    fabric.wait(20);
                }
                2 => fabric.start(rng.below(FOUNDERS.end as u64) as usize),
                3..90 => {
                    reply(&mut fabric, Control::Delete.operation(role(number)));
                    *length = 0;
                }
                _ => {
                    let key = rng.below(400 / spread);
                    let answer = append(&mut fabric, number, &format!("{key:0100}k"));
                    if keys.insert((number, key)) {
                        assert_eq!(answer, format!(r#"{{"index":{length}}}"#), "seed {seed}");
                        *length += 1;
                    }
                }
            }
            assert_eq!(is_empty(&mut fabric, number), *length == 0, "seed {seed}");
        }
    }
}
