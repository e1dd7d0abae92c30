//! Damage that strikes one holder after another, and what later starts make of it.

use super::fabric::{Fabric, PEERS};
use super::lost_chunks::*;
use selvedge_peer::{Condition, Input, Presence};
use selvedge_store::testing::Disk;
use selvedge_types::Hash;
use selvedge_types::disk::{DiskDone, DiskOp};
use selvedge_types::operation::{Done, Operation, Order};

fn restart_in_order(fabric: &mut Fabric) {
    switch_off(fabric, true);
    (0..PEERS).for_each(|node| fabric.start(node));
}

/// Gives the holders enough other bytes that no segment is compacted for being sparse.
fn store_more(fabric: &mut Fabric) {
    for byte in 100..200 {
        run(fabric, Operation::Put { bytes: vec![byte; 20_000].into(), fence: None }).unwrap();
    }
    fabric.wait(20);
}

fn accept_all(fabric: &mut Fabric, node: usize) {
    let seen = peer(fabric, node).view().unwrap().version();
    order(fabric, Order::AcceptLoss { chunk: None, seen });
}

/// The third holder has the chunk's name, and never gets its body.
#[test]
fn disks_that_are_replaced_in_turn_hide_no_loss() {
    for (is_emptied, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut fabric, [first, second, behind]) = unstocked();
        let earlier = fabric.disks.clone();
        println!("emptied: {is_emptied}, restarts: {restarts}");
        fabric.peers[behind] = None;
        put(&mut fabric, PIN);
        fabric.waits =
            |it| matches!(it.op, DiskOp::Read { len, .. } if len as usize == CHUNK.len());
        fabric.start(behind);
        for node in [first, second] {
            fabric.wait(5);
            fabric.disks[node] = if is_emptied { Disk::new(0) } else { earlier[node].clone() };
            for _ in 0..=u8::from(restarts) {
                fabric.start(node);
                fabric.wait(5);
            }
        }
        fabric.waits = |_| false;
        assert_lost(&mut fabric);
    }
}

/// Both holders that acknowledged the chunk reboot with disks from before that.
fn after_two_unseen_rollbacks(has_third_heard: bool, third_reboots: bool) -> Fabric {
    let (mut fabric, [first, second, behind]) = unstocked();
    fabric.peers[behind] = None;
    fabric.wait(20);
    let earlier = fabric.disks.clone();
    put(&mut fabric, PIN);
    fabric.waits = |it| matches!(it.op, DiskOp::Read { len, .. } if len as usize == CHUNK.len());
    if has_third_heard {
        fabric.start(behind);
        fabric.wait(5);
    }
    for node in [first, second] {
        fabric.disks[node] = earlier[node].clone();
        fabric.boot_records.as_mut().unwrap()[node].clear();
        fabric.start(node);
    }
    if third_reboots {
        fabric.disks[behind].crash();
        fabric.boot_records.as_mut().unwrap()[behind].clear();
    }
    if !has_third_heard || third_reboots {
        fabric.start(behind);
    }
    fabric.waits = |_| false;
    fabric.wait(20);
    fabric
}

#[test]
fn two_unseen_rollbacks_are_a_loss_if_the_third_holder_has_heard_of_the_chunk() {
    assert_lost(&mut after_two_unseen_rollbacks(true, false));
}

#[test]
fn what_the_third_holder_has_heard_outlasts_its_reboot() {
    assert_lost(&mut after_two_unseen_rollbacks(true, true));
}

/// No disk or process has anything left that the write changed.
#[test]
#[should_panic(expected = "it reads as absent")]
fn beyond_the_assumptions_two_unseen_rollbacks_hide_a_chunk_that_nobody_else_has_heard_of() {
    let read = read(&mut after_two_unseen_rollbacks(false, false));
    assert_ne!(read, Ok(Done::Absent), "it reads as absent");
}

#[test]
fn a_loss_stays_accepted_if_every_holder_stops_before_it_has_erased_it() {
    for how in ["rot", "sector", "deleted"] {
        let (mut fabric, holders) = stocked();
        if how != "deleted" {
            store_more(&mut fabric);
        }
        restart_in_order(&mut fabric);
        store_more(&mut fabric);
        for node in holders {
            let (file, at) = find(&fabric, node).unwrap();
            match how {
                "rot" => rot(&mut fabric, node),
                "sector" => fabric.disks[node].bad_sector = Some((file.into(), at + 100)),
                _ => {
                    fabric.disks[node].remove(&file);
                    let news = DiskDone::vanished(vec![file.into()]);
                    news.for_each(|it| drop(fabric.give(node, Input::Disk(it))));
                }
            }
        }
        for _ in 0..30 {
            assert!(read(&mut fabric).is_err());
            fabric.wait(1);
        }
        fabric.waits = |it| it.tag.area == selvedge_types::disk::Area::Chunks;
        accept_all(&mut fabric, 0);
        fabric.waits = |_| false;
        (0..PEERS).for_each(|node| fabric.start(node));
        for _ in 0..2 {
            fabric.wait(20);
            assert_eq!(read(&mut fabric), Ok(Done::Absent), "{how}");
            assert_healthy(&mut fabric);
            let view = peer(&fabric, 0).view().unwrap();
            assert!(view.members().all(|it| view.accepted_losses(it.0).next().is_none()), "{how}");
            restart_in_order(&mut fabric);
        }
        // The next loss is news again.
        fabric.wait(20);
        put(&mut fabric, PIN);
        holders.into_iter().for_each(|node| rot(&mut fabric, node));
        assert_lost(&mut fabric);
    }
}

#[test]
fn an_accepted_loss_does_not_cover_a_chunk_that_was_stored_again() {
    for (is_stored_first, restarts) in [(false, false), (false, true), (true, false), (true, true)]
    {
        println!("stored first: {is_stored_first}, restarts: {restarts}");
        let (mut fabric, holders) = stocked();
        holders.into_iter().for_each(|node| rot(&mut fabric, node));
        assert_lost(&mut fabric);
        let seen = peer(&fabric, 0).view().unwrap().version();
        let accept = Operation::Order(Order::AcceptLoss { chunk: None, seen });
        let mut operations = [accept, Operation::put(CHUNK, PIN)];
        operations.rotate_left(is_stored_first.into());
        for operation in operations {
            run(&mut fabric, operation).unwrap();
        }
        for node in holders {
            let disk = &mut fabric.disks[node];
            let copies = disk.files().filter_map(|(name, file)| {
                Some((name.clone(), file.windows(CHUNK.len()).position(|it| *it == CHUNK)?))
            });
            Vec::from_iter(copies).into_iter().for_each(|(file, at)| disk.flip(&file, at + 100));
        }
        if restarts {
            (0..PEERS).for_each(|node| fabric.start(node));
        }
        assert_lost(&mut fabric);
    }
}

/// Spoils the list that comes before the chunk's body, and perhaps the body, or else cuts the file.
fn damage(fabric: &mut Fabric, node: usize, how: &str) {
    let (file, at) = find(fabric, node).unwrap();
    let disk = &mut fabric.disks[node];
    let mut bytes = disk.files().find(|it| *it.0 == file).unwrap().1.to_vec();
    match how {
        "list" => bytes[at - 20..at].fill(0),
        "sector" => bytes[at - 20..at + 100].fill(0),
        "unreadable" => return disk.bad_sector = Some((file.into(), at - 20)),
        _ => bytes.truncate(bytes.len() - 50_000),
    }
    disk.insert(&file, &[bytes.into()]);
}

fn assert_counts_at_no_later_start(how: &str) {
    let (mut fabric, holders) = stocked();
    store_more(&mut fabric);
    if how == "cut" {
        restart_in_order(&mut fabric);
        assert_healthy(&mut fabric);
    }
    for node in holders {
        damage(&mut fabric, node, how);
        fabric.wait(200);
        assert_healthy(&mut fabric);
    }
    restart_in_order(&mut fabric);
    assert_healthy(&mut fabric);
    assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

#[test]
fn a_mended_sector_counts_at_no_later_start() {
    assert_counts_at_no_later_start("sector");
}

#[test]
fn a_bad_list_beside_good_bodies_counts_at_no_later_start() {
    assert_counts_at_no_later_start("list");
}

#[test]
fn an_unreadable_list_counts_at_no_later_start() {
    assert_counts_at_no_later_start("unreadable");
}

#[test]
fn a_segment_that_was_cut_short_counts_at_no_later_start() {
    assert_counts_at_no_later_start("cut");
}

#[test]
fn a_listed_loss_keeps_no_segment_that_was_cut_short() {
    let (mut fabric, holders) = stocked();
    store_more(&mut fabric);
    restart_in_order(&mut fabric);
    assert_healthy(&mut fabric);
    holders.into_iter().for_each(|node| rot(&mut fabric, node));
    assert_lost(&mut fabric);
    for node in holders {
        damage(&mut fabric, node, "cut");
        fabric.wait(200);
    }
    restart_in_order(&mut fabric);
    assert_lost(&mut fabric);
}

#[test]
fn a_peer_is_not_healthy_until_its_damaged_segment_is_gone() {
    let (mut fabric, [node, ..]) = stocked();
    store_more(&mut fabric);
    fabric.waits = |it| matches!(&it.op, DiskOp::Remove { file } if file.ends_with(".seg"));
    damage(&mut fabric, node, "sector");
    while peer(&fabric, node).status(fabric.now()).chunks.rotten == 0 {
        fabric.wait(1);
    }
    fabric.wait(10);
    assert_eq!(peer(&fabric, node).lookup(&Hash::of(&CHUNK)), Presence::Held);
    assert_ne!(peer(&fabric, node).health(fabric.now()).condition, Condition::Healthy);
    fabric.waits = |_| false;
    assert_healthy(&mut fabric);
}

/// The records that say that the body went bad lie in a segment that is otherwise alive.
#[test]
fn the_accepted_loss_of_a_deleted_segment_stays_accepted() {
    for misses_the_order in [false, true] {
        let (mut fabric, holders) = stocked();
        restart_in_order(&mut fabric);
        assert_healthy(&mut fabric);
        store_more(&mut fabric);
        for node in holders {
            let (file, _) = find(&fabric, node).unwrap();
            fabric.disks[node].remove(&file);
            let news = DiskDone::vanished(vec![file.into()]);
            news.for_each(|it| drop(fabric.give(node, Input::Disk(it))));
        }
        fabric.wait(20);
        store_more(&mut fabric);
        assert_lost(&mut fabric);
        if misses_the_order {
            drop(fabric.give(holders[0], Input::Stop));
            fabric.wait(10);
        }
        accept_all(&mut fabric, holders[1]);
        if misses_the_order {
            fabric.start(holders[0]);
        }
        for _ in 0..2 {
            assert_healthy(&mut fabric);
            assert_eq!(read(&mut fabric), Ok(Done::Absent));
            restart_in_order(&mut fabric);
        }
    }
}
