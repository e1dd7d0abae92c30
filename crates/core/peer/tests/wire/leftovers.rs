//! Two holders stand still and are declared lost. They wake behind a cut, and acknowledge a chunk.

use super::fabric::{Fabric, PEERS};
use super::health::verdicts;
use selvedge_peer::{Cause, Input, Verdict};
use selvedge_store::testing::Disk;
use selvedge_types::disk::Area;
use selvedge_types::operation::{Done, Operation, Order, Outcome};
use selvedge_types::{Bytes, Hash, OpId, PeerId, SmolStr};

const CHUNK: Bytes = Bytes::from_static(b"written long after the cut");

fn order(fabric: &mut Fabric, order: fn(SmolStr) -> Order, node: usize) {
    fabric.submit(Operation::Order(order(format!("p{node}").into())));
}

/// The fabric once the two have acknowledged it, and those two.
fn written(orders: &[fn(SmolStr) -> Order]) -> (Fabric, [usize; 2]) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(60);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    let side = [0, 1].map(|place| holders[place].0 as usize);
    fabric.net.partition(&side);
    fabric.freeze_while(&side, |fabric| {
        for &it in orders {
            fabric.wait(15);
            side.iter().for_each(|&node| order(fabric, it, node));
        }
        fabric.wait(120);
    });
    let (op, operation) = (OpId(1 << 40), Operation::Put { bytes: CHUNK, fence: None });
    fabric.give(side[0], Input::Submit { op, operation });
    fabric.wait(12);
    assert!(fabric.outcome(op).unwrap().is_ok());
    (fabric, side)
}

fn get(fabric: &mut Fabric) -> Outcome {
    let op = fabric.submit(Operation::Get(Hash::of(&CHUNK)));
    fabric.wait(12);
    fabric.outcome(op).unwrap().clone()
}

fn is_removed(fabric: &Fabric, side: [usize; 2], node: usize) -> bool {
    let other = (0..PEERS).find(|it| !side.contains(it)).unwrap();
    fabric.peers[other].as_ref().unwrap().view().unwrap().was_removed(&format!("p{node}"))
}

#[test]
fn they_hand_it_over_when_they_return() {
    let (mut fabric, _) = written(&[Order::DeclareLost]);
    // The others can't know of it, which is why the guarantees assume that the two stay off.
    assert_eq!(get(&mut fabric), Ok(Done::Absent));
    fabric.net.heal();
    fabric.wait(5);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
    fabric.wait(100);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
    assert!(verdicts(&fabric).all(|it| it.troubles.is_empty()));
}

#[test]
fn a_full_holder_does_not_hold_them_up() {
    let (mut fabric, side) = written(&[Order::DeclareLost]);
    let full = (0..PEERS).find(|it| !side.contains(it)).unwrap();
    fabric.disks[full].full = true;
    fabric.net.heal();
    fabric.wait(10);
    let holds = |node: usize| fabric.peers[node].as_ref().unwrap().holds(&Hash::of(&CHUNK));
    assert!((0..PEERS).all(|node| holds(node) == (node != full && !side.contains(&node))));
}

#[test]
fn a_disk_that_takes_no_writes_still_hands_it_over() {
    let (mut fabric, side) = written(&[Order::DeclareLost]);
    fabric.peers[side[1]] = None;
    fabric.disks[side[0]].failing_syncs = u32::MAX;
    fabric.unreadable_at = Some((side[0], Area::Chunks));
    fabric.net.heal();
    fabric.wait(20);
    let view = fabric.peers[side[0]].as_ref().unwrap().view().unwrap();
    let giver = view.member(PeerId(side[0] as u32)).unwrap();
    assert!(giver.is_up() && giver.is_out_of_reach());
    fabric.unreadable_at = None;
    fabric.wait(30);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
    assert!(!fabric.peers[side[0]].as_ref().unwrap().holds(&Hash::of(&CHUNK)));
}

#[test]
fn their_removal_waits_until_the_holders_have_it_and_health_names_them() {
    let (mut fabric, side) = written(&[Order::DeclareLost, Order::Drain]);
    fabric.peers[side[1]] = None;
    fabric.unreadable_at = Some((side[0], Area::Chunks));
    fabric.net.heal();
    fabric.wait(5);
    order(&mut fabric, Order::Remove, side[0]);
    fabric.wait(30);
    assert!(!is_removed(&fabric, side, side[0]));
    let name = format!("p{}", side[0]);
    for Verdict { troubles, drains, .. } in verdicts(&fabric) {
        assert!(troubles.iter().any(|it| it.peer == name && it.cause == Cause::Leftovers));
        assert!(drains.iter().any(|it| it.peer == name && it.text.contains("can't be removed")));
    }
    // Its restart does not let the removal through either.
    fabric.freeze(&side[..1], 30);
    assert!(!is_removed(&fabric, side, side[0]));
    fabric.unreadable_at = None;
    fabric.start(side[0]);
    fabric.wait(20);
    assert!(is_removed(&fabric, side, side[0]));
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

/// A removed peer is shut out, so nothing can fetch the chunk from it.
#[test]
fn if_they_were_removed_first_their_folders_keep_it_for_a_new_peer_to_hand_over() {
    let (mut fabric, side) = written(&[Order::DeclareLost, Order::Remove]);
    assert!(side.iter().all(|&node| is_removed(&fabric, side, node)));
    fabric.net.heal();
    fabric.wait(60);
    fabric.rejoin(side[0]);
    fabric.wait(20);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

/// The fabric once one of the two has come back, and has died before it could hand the chunk over.
fn back_and_gone_again() -> (Fabric, [usize; 2]) {
    let (mut fabric, side) = written(&[Order::DeclareLost, Order::Drain]);
    fabric.peers[side[1]] = None;
    fabric.unreadable_at = Some((side[0], Area::Chunks));
    fabric.net.heal();
    fabric.wait(5);
    (fabric.peers[side[0]], fabric.unreadable_at) = (None, None);
    fabric.wait(15);
    (fabric, side)
}

#[test]
fn one_that_came_back_and_died_is_removed_only_once_it_has_handed_over_or_is_lost_again() {
    for returns in [true, false] {
        let (mut fabric, side) = back_and_gone_again();
        order(&mut fabric, Order::Remove, side[0]);
        fabric.wait(30);
        assert!(!is_removed(&fabric, side, side[0]));
        for Verdict { drains, .. } in verdicts(&fabric) {
            assert!(drains.iter().any(|it| it.text.contains("bring it back")), "{drains:?}");
        }
        match returns {
            true => fabric.start(side[0]),
            false => order(&mut fabric, Order::DeclareLost, side[0]),
        }
        fabric.wait(20);
        assert!(is_removed(&fabric, side, side[0]));
        assert_eq!(get(&mut fabric), Ok(if returns { Done::Chunk(CHUNK) } else { Done::Absent }));
    }
}

#[test]
fn one_that_came_back_and_died_after_handing_over_is_removed_at_once() {
    let (mut fabric, side) = written(&[Order::DeclareLost, Order::Drain]);
    fabric.net.heal();
    fabric.wait(10);
    fabric.peers[side[0]] = None;
    fabric.wait(15);
    order(&mut fabric, Order::Remove, side[0]);
    fabric.wait(3);
    assert!(is_removed(&fabric, side, side[0]));
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

#[test]
fn a_folder_that_an_empty_one_has_replaced_can_still_hand_over() {
    let (mut fabric, side) = back_and_gone_again();
    let folder = std::mem::replace(&mut fabric.disks[side[0]], Disk::new(0));
    fabric.start(side[0]);
    fabric.wait(30);
    fabric.disks[side[0]] = folder;
    fabric.start(side[0]);
    fabric.wait(30);
    assert_eq!(get(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

#[test]
fn a_peer_that_returns_after_the_grace_time_keeps_what_it_is_given_back() {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(60);
    fabric.submit(Operation::Put { bytes: CHUNK, fence: None });
    fabric.wait(5);
    let holders = |fabric: &Fabric| {
        let view = fabric.peers.iter().flatten().next().unwrap().view().unwrap();
        view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders
    };
    let holds = |fabric: &Fabric, node: usize| {
        fabric.peers[node].as_ref().unwrap().holds(&Hash::of(&CHUNK))
    };
    let (before, away) = (holders(&fabric), holders(&fabric)[0]);
    fabric.peers[away.0 as usize] = None;
    fabric.wait(4000);
    assert!(!holders(&fabric).contains(&away));
    fabric.start(away.0 as usize);
    for second in 0..200 {
        fabric.wait(1);
        assert!(holds(&fabric, away.0 as usize), "it has deleted the chunk after {second} s");
        assert!(
            verdicts(&fabric).all(|it| it.troubles.iter().all(|it| it.cause != Cause::Leftovers))
        );
    }
    // The one that stood in for it has no reason to keep anything.
    assert!((0..PEERS).all(|node| holds(&fabric, node) == before.contains(&PeerId(node as u32))));
}
