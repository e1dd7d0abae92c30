//! A former holder has a chunk's only good copy, and is dead, or its start can't read that segment.

use super::fabric::Fabric;
use super::lost_chunks::*;
use selvedge_types::Hash;
use selvedge_types::operation::{Done, Order};

/// A holder has died and been replaced. Its next start can't read the chunk's segment.
fn replaced() -> (Fabric, usize, usize) {
    let (mut fabric, [former, other, _]) = stocked();
    fabric.peers[former] = None;
    fabric.wait(15);
    order(&mut fabric, Order::Drain(format!("p{former}").into()));
    fabric.wait(30);
    fabric.disks[former].bad_sector = find(&fabric, former).map(|it| (it.0.into(), 0));
    (fabric, former, other)
}

fn lose_the_other_copies(fabric: &mut Fabric, other: usize) {
    let view = peer(fabric, other).view().unwrap();
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    holders.iter().for_each(|it| rot(fabric, it.0 as usize));
    while peer(fabric, other).view().unwrap().lost_chunks().len() == 0 {
        assert!(read(fabric).is_err());
    }
}

fn has_skipped(fabric: &Fabric) -> bool {
    fabric.warnings.iter().any(|it| it.contains("going on without"))
}

fn orders_that_would_end_the_copy(former: usize) -> [Order; 2] {
    [Order::Remove(format!("p{former}").into()), Order::TakeDown(Hash::of(b"another"))]
}

#[test]
fn a_start_skips_no_segment_while_a_slot_that_has_moved_lists_a_loss() {
    for which in 0..2 {
        let (mut fabric, former, other) = replaced();
        lose_the_other_copies(&mut fabric, other);
        fabric.start(former);
        fabric.wait(200);
        order(&mut fabric, orders_that_would_end_the_copy(former)[which].clone());
        fabric.wait(30);
        assert!(!has_skipped(&fabric));
        fabric.disks[former].bad_sector = None;
        fabric.wait(90);
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
    }
}

#[test]
fn a_skipped_segment_and_its_peer_stay_once_a_loss_is_listed() {
    for which in 0..2 {
        let (mut fabric, former, other) = replaced();
        fabric.start(former);
        fabric.wait(200);
        assert!(has_skipped(&fabric));
        lose_the_other_copies(&mut fabric, other);
        order(&mut fabric, orders_that_would_end_the_copy(former)[which].clone());
        fabric.wait(30);
        fabric.disks[former].bad_sector = None;
        fabric.start(former);
        fabric.wait(90);
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)), "order {which}");
        let view = peer(&fabric, other).view().unwrap();
        assert_eq!(view.was_removed(&format!("p{former}")), which == 0);
    }
}

#[test]
fn a_dead_peer_is_removed_only_once_the_holders_have_read_their_copies() {
    for (have_rotted, was_back) in [(true, false), (true, true), (false, false)] {
        let (mut fabric, former, other) = replaced();
        if was_back {
            fabric.start(former);
            fabric.wait(5);
            fabric.peers[former] = None;
            fabric.wait(15);
        }
        let (name, view) = (format!("p{former}"), peer(&fabric, other).view().unwrap());
        let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
        holders.iter().filter(|_| have_rotted).for_each(|it| rot(&mut fabric, it.0 as usize));
        order(&mut fabric, Order::Remove(name.as_str().into()));
        fabric.wait(8);
        assert_eq!(peer(&fabric, other).view().unwrap().was_removed(&name), !have_rotted);
        if have_rotted {
            fabric.disks[former].bad_sector = None;
            fabric.start(former);
            fabric.wait(30);
            assert!(peer(&fabric, other).view().unwrap().was_removed(&name));
        }
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
    }
}

#[test]
fn health_names_the_order_that_a_start_waits_for_once_an_earlier_one_has_ended() {
    let (mut fabric, former, _) = replaced();
    let loss = Order::DeclareLost(format!("p{former}").into());
    order(&mut fabric, loss.clone());
    fabric.start(former);
    fabric.wait(200);
    let texts = super::health::verdicts(&fabric).flat_map(|it| it.troubles).map(|it| it.text);
    let texts = Vec::from_iter(texts);
    assert!(texts.iter().any(|it| it.contains("`declare-lost` it again")), "{texts:?}");
    assert!(!has_skipped(&fabric));
    order(&mut fabric, loss);
    fabric.wait(60);
    assert!(has_skipped(&fabric));
}

#[test]
fn a_skipped_segment_stays_beside_losses_that_nobody_can_name() {
    let (mut fabric, former, other) = replaced();
    fabric.start(former);
    fabric.wait(200);
    let view = peer(&fabric, other).view().unwrap();
    for holder in view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders {
        let node = holder.0 as usize;
        let (file, _) = find(&fabric, node).unwrap();
        fabric.disks[node].remove(&file);
        fabric.start(node);
    }
    fabric.wait(30);
    assert!(peer(&fabric, other).view().unwrap().slots_with_unnamed_losses().len() > 0);
    order(&mut fabric, Order::TakeDown(Hash::of(b"another")));
    fabric.wait(30);
    assert!(has_skipped(&fabric) && find(&fabric, former).is_some());
}
