//! Two holders of a slot stand still with all their clocks, and wake behind a cut.

use super::fabric::{CLIENT, Fabric, PEERS, list};
use super::restores::run;
use selvedge_peer::Input;
use selvedge_types::operation::{Done, Invocation, Operation, Order};
use selvedge_types::{Bytes, Hash, OpId, PeerId, RoleId};

const CHUNK: Bytes = Bytes::from_static(b"written long after the cut");

/// The fabric as the two wake, and one of them.
fn woken() -> (Fabric, usize) {
    woken_after(|fabric, _| fabric.wait(30))
}

fn woken_after(meanwhile: impl FnOnce(&mut Fabric, [usize; 2])) -> (Fabric, usize) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(60);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    assert_eq!(view.roster_len(), PEERS);
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    let side = [0, 1].map(|place| holders[place].0 as usize);
    fabric.net.partition(&side);
    fabric.freeze_while(&side, |fabric| meanwhile(fabric, side));
    (fabric, side[0])
}

fn is_write_acknowledged(fabric: &mut Fabric, node: usize) -> bool {
    let operation = Operation::Put { bytes: CHUNK, fence: None };
    fabric.give(node, Input::Submit { op: OpId(1000), operation });
    fabric.wait(12);
    fabric.outcome(OpId(1000)).expect("a request ends within its time").is_ok()
}

#[test]
#[should_panic(expected = "a minority has acknowledged a write")]
fn outside_the_assumptions_a_frozen_minority_acknowledges_writes_as_it_wakes() {
    let (mut fabric, node) = woken();
    assert!(!is_write_acknowledged(&mut fabric, node), "a minority has acknowledged a write");
}

#[test]
#[should_panic(expected = "an acknowledged chunk is denied")]
fn known_issue_frozen_peers_that_were_declared_lost_acknowledge_a_chunk_that_the_fabric_denies() {
    let (mut fabric, node) = woken_after(|fabric, side| {
        fabric.wait(30);
        for node in side {
            fabric.start(CLIENT);
            run(fabric, Operation::Order(Order::DeclareLost(format!("p{node}").into()))).unwrap();
            fabric.wait(20);
        }
    });
    let is_acknowledged = is_write_acknowledged(&mut fabric, node);
    let found = run(&mut fabric, Operation::Get(Hash::of(&CHUNK)));
    assert!(!is_acknowledged || found != Ok(Done::Absent), "an acknowledged chunk is denied");
}

#[test]
fn a_frozen_minority_refuses_writes_three_seconds_after_it_wakes() {
    let (mut fabric, node) = woken();
    fabric.wait(3);
    assert!(!is_write_acknowledged(&mut fabric, node));
}

#[test]
fn what_a_frozen_minority_acknowledges_is_never_denied_or_lost() {
    let (mut fabric, node) = woken();
    assert!(is_write_acknowledged(&mut fabric, node));
    let get = |fabric: &mut Fabric| {
        let op = fabric.submit(Operation::Get(Hash::of(&CHUNK)));
        fabric.wait(12);
        fabric.outcome(op).unwrap().clone()
    };
    assert_ne!(get(&mut fabric), Ok(Done::Absent));
    fabric.net.heal();
    fabric.wait(30);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

/// Its first records reach a quorum, since they do not wait for the proof of contact.
#[test]
fn a_frozen_minority_activates_no_role_as_it_wakes() {
    let (mut fabric, node) = woken();
    let view = fabric.peers[node].as_ref().unwrap().view().unwrap().clone();
    let slot = Hash::of(&CHUNK).slot(view.slot_count());
    let is_here = |role: &RoleId| {
        role.slot(view.slot_count()) == slot && view.owner(role) == Some(PeerId(node as u32))
    };
    let role = (1000..).map(|number| RoleId::new("list", number).unwrap()).find(is_here).unwrap();
    let invocation = Invocation { role, ..list("append", r#"{"value": 1}"#) };
    let operation = Operation::Call { invocation, key: None };
    fabric.give(node, Input::Submit { op: OpId(1), operation });
    fabric.wait(12);
    assert!(matches!(fabric.outcome(OpId(1)), Some(Err(_))), "{:?}", fabric.outcome(OpId(1)));
}
