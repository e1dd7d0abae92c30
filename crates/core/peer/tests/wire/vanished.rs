//! Segment files that vanish while their peers are off, and take their chunks' names with them.

use super::fabric::{Fabric, PEERS};
use super::lost_chunks::*;
use selvedge_peer::{Condition, Input, Presence};
use selvedge_store::IndexTuning;
use selvedge_testkit::Packet;
use selvedge_types::Hash;
use selvedge_types::disk::{DiskDone, DiskOp};
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Order};

fn delete(fabric: &mut Fabric, node: usize, is_doomed: impl Fn(&str) -> bool) {
    let names = fabric.disks[node].files().map(|(name, _)| name.clone());
    let doomed = Vec::from_iter(names.filter(|name| is_doomed(name)));
    assert!(!doomed.is_empty());
    doomed.iter().for_each(|name| fabric.disks[node].remove(name));
}

fn delete_segments(fabric: &mut Fabric, node: usize) {
    delete(fabric, node, |name| name.starts_with("chunks-"));
}

/// Deletes both files of the segment that has the chunk.
fn delete_its_segment(fabric: &mut Fabric, node: usize) {
    let (file, _) = find(fabric, node).unwrap();
    delete(fabric, node, |name| name.starts_with(file.trim_end_matches("seg")));
}

/// The chunk is refused and health says why, also after a power cut, until the loss is accepted.
#[track_caller]
fn assert_reported(fabric: &mut Fabric) {
    for _ in 0..2 {
        for _ in 0..40 {
            let read = read(fabric);
            assert!(read.is_err(), "{read:?}");
            fabric.wait(1);
        }
        let health = peer(fabric, 0).health(fabric.now());
        assert_eq!((health.condition, health.slots_short), (Condition::Unavailable, 0));
        assert!(peer(fabric, 0).view().unwrap().may_have_lost(&Hash::of(&CHUNK)));
        restart_all(fabric);
    }
    fabric.wait(30);
    let seen = peer(fabric, 0).view().unwrap().version();
    order(fabric, Order::AcceptLoss { chunk: None, seen });
    for _ in 0..2 {
        assert_healthy(fabric);
        assert_eq!(read(fabric), Ok(Done::Absent));
        restart_all(fabric);
    }
}

#[test]
fn a_power_cut_right_after_the_acknowledgement_hides_no_loss() {
    let (mut fabric, holders) = unstocked();
    // Each write begins a segment.
    fabric.tuning.chunks.store.segment_bytes = 16;
    restart_all(&mut fabric);
    fabric.wait(30);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    holders.into_iter().for_each(|node| delete_its_segment(&mut fabric, node));
    restart_all(&mut fabric);
    assert_reported(&mut fabric);
}

#[test]
fn no_write_is_acknowledged_before_a_start_would_miss_its_segment() {
    let (mut fabric, holders) = unstocked();
    fabric.tuning.chunks.store.segment_bytes = 16;
    restart_all(&mut fabric);
    fabric.wait(30);
    fabric.waits = |it| matches!(&it.op, DiskOp::Append { parts, .. } if parts.is_empty());
    let op = fabric.submit(Operation::Put { bytes: CHUNK, fence: None });
    fabric.wait(1);
    assert!(holders.iter().all(|&node| find(&fabric, node).is_some()));
    assert_eq!(fabric.outcome(op), None);
    // Nor is a power cut at that point taken for a loss.
    restart_all(&mut fabric);
    fabric.waits = |_| false;
    assert_healthy(&mut fabric);
}

#[test]
fn a_whole_holder_that_missed_the_write_hides_no_loss() {
    for (is_orderly, cuts_power) in [(true, false), (false, false), (false, true)] {
        let (mut fabric, [first, second, behind]) = unstocked();
        fabric.peers[behind] = None;
        put(&mut fabric, PIN);
        switch_off(&mut fabric, is_orderly);
        [first, second].into_iter().for_each(|node| delete_segments(&mut fabric, node));
        match cuts_power {
            true => restart_all(&mut fabric),
            false => (0..PEERS).for_each(|node| fabric.start(node)),
        }
        assert_reported(&mut fabric);
    }
}

/// The first has the name back, but not the body, when the second loses both.
#[test]
fn holders_that_lose_their_segments_in_turn_hide_no_loss() {
    let (mut fabric, [first, second, behind]) = unstocked();
    fabric.peers[behind] = None;
    put(&mut fabric, PIN);
    fabric.waits = |it| matches!(it.op, DiskOp::Read { len, .. } if len as usize == CHUNK.len());
    fabric.start(behind);
    for node in [first, second] {
        delete_segments(&mut fabric, node);
        fabric.start(node);
        fabric.wait(5);
    }
    fabric.waits = |_| false;
    assert_lost(&mut fabric);
}

#[test]
fn index_files_that_vanish_everywhere_are_no_loss() {
    for is_orderly in [false, true] {
        let (mut fabric, holders) = stocked();
        fabric.tuning.chunks.store.segment_bytes = 16;
        // One start writes the index, and the next reads it.
        for _ in 0..2 {
            restart_all(&mut fabric);
            fabric.wait(30);
        }
        switch_off(&mut fabric, is_orderly);
        holders.into_iter().for_each(|node| delete(&mut fabric, node, |it| it.ends_with(".idx")));
        (0..PEERS).for_each(|node| fabric.start(node));
        fabric.wait(30);
        assert_healthy(&mut fabric);
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
    }
}

/// An earlier release made no markers, and someone may delete them for being empty.
#[test]
fn segments_without_markers_get_them() {
    for is_running in [false, true] {
        let (mut fabric, holders) = stocked();
        write_more(&mut fabric, 0);
        for node in holders {
            let names = fabric.disks[node].files().map(|(name, _)| name.clone());
            let markers = Vec::from_iter(names.filter(|name| name.starts_with("expect-")));
            delete(&mut fabric, node, |name| name.starts_with("expect-"));
            match is_running {
                true => DiskDone::vanished(markers)
                    .for_each(|it| drop(fabric.give(node, Input::Disk(it)))),
                false => fabric.start(node),
            }
        }
        fabric.wait(5);
        holders.into_iter().for_each(|node| delete_its_segment(&mut fabric, node));
        restart_all(&mut fabric);
        assert_reported(&mut fabric);
    }
}

/// A fabric in which a name is soon only in its segment and in a run of the index.
fn with_stored_index() -> (Fabric, [usize; 3]) {
    let (mut fabric, holders) = unstocked();
    fabric.tuning.chunks.store.index =
        IndexTuning { table_names: 1, cached_names: 0, replay_segments: 1, ..Default::default() };
    restart_all(&mut fabric);
    fabric.wait(60);
    (fabric, holders)
}

fn delete_while_running(fabric: &mut Fabric, node: usize) {
    let names = fabric.disks[node].files().map(|(name, _)| name.clone());
    let files = Vec::from_iter(names.filter(|name| name.starts_with("chunks-")));
    delete_segments(fabric, node);
    DiskDone::vanished(files).for_each(|it| drop(fabric.give(node, Input::Disk(it))));
}

/// The first to find out asks the others while they still believe that they are whole.
#[test]
fn running_holders_that_lose_segments_with_their_index_hide_no_loss() {
    for delays in [[0, 0, 0], [0, 0, 6], [0, 6, 6], [0, 4, 7]] {
        let (mut fabric, holders) = with_stored_index();
        put(&mut fabric, PIN);
        for _ in 0..2 {
            restart_all(&mut fabric);
            fabric.wait(60);
        }
        for (node, delay) in holders.into_iter().zip(delays) {
            // No mending ends before it has removed a file.
            fabric.disks[node].failing_removals = delay;
            delete_while_running(&mut fabric, node);
        }
        assert_reported(&mut fabric);
    }
}

#[test]
fn running_holders_that_lose_them_in_turn_lose_nothing() {
    let (mut fabric, holders) = with_stored_index();
    put(&mut fabric, PIN);
    for node in holders {
        for _ in 0..2 {
            fabric.start(node);
            fabric.wait(30);
        }
        delete_while_running(&mut fabric, node);
        fabric.wait(30);
        assert!(find(&fabric, node).is_some());
    }
    restart_all(&mut fabric);
    fabric.wait(30);
    assert_healthy(&mut fabric);
    assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

fn is_repair(packet: &Packet) -> bool {
    let protocol = packet.frame.open().unwrap().protocol;
    matches!(protocol, Protocol::AntiEntropy | Protocol::Repair | Protocol::Health)
}

fn missed_by_the_last() -> (Fabric, [usize; 3]) {
    let (mut fabric, holders @ [.., behind]) = with_stored_index();
    fabric.net.loses = Box::new(move |it| {
        it.to == behind && (is_repair(it) || it.frame.body.len() >= CHUNK.len())
    });
    put(&mut fabric, PIN);
    fabric.wait(300);
    assert!(find(&fabric, behind).is_none());
    (fabric, holders)
}

/// The second says that it is whole, and has lost its names by the time that they are compared.
#[test]
fn a_holders_word_is_void_once_it_has_lost_names() {
    let (mut fabric, [first, second, _]) = missed_by_the_last();
    fabric.disks[second].failing_removals = 4;
    [first, second].into_iter().for_each(|node| delete_while_running(&mut fabric, node));
    fabric.net.loses = Box::new(|_| false);
    assert_reported(&mut fabric);
}

/// One holder missed the write, and one loses it while the third is silent or down.
#[test]
fn a_running_holder_that_has_lost_names_stands_in_for_no_other() {
    for dies in [false, true] {
        let (mut fabric, [bereft, whole, behind]) = missed_by_the_last();
        let is_wholes = move |it: &Packet| {
            it.from == whole && (is_repair(it) || it.frame.body.len() >= CHUNK.len())
        };
        // A name that is in memory outlives its files, so others must take its place there.
        let is_only_stored = |number: u8| {
            fabric.submit(Operation::Put { bytes: vec![number].into(), fence: None });
            fabric.wait(5);
            peer(&fabric, bereft).lookup(&Hash::of(&CHUNK)) == Presence::Loading
        };
        assert!((0..30).any(is_only_stored));
        // Until the index has dropped the name, a comparison would pass it on.
        fabric.net.loses = Box::new(move |it| is_wholes(it) || it.to == behind && is_repair(it));
        fabric.peers[whole].take_if(|_| dies);
        delete_while_running(&mut fabric, bereft);
        fabric.wait(1);
        fabric.net.loses = Box::new(is_wholes);
        fabric.wait(14);
        assert_eq!(peer(&fabric, bereft).lookup(&Hash::of(&CHUNK)), Presence::Absent);
        for _ in 0..10 {
            assert_ne!(read(&mut fabric), Ok(Done::Absent), "dies: {dies}");
            fabric.wait(1);
        }
        fabric.net.loses = Box::new(|_| false);
        fabric.start(whole);
        fabric.wait(60);
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
        assert_healthy(&mut fabric);
    }
}

/// Both holders of the chunk are missing. The first returns and is drained before the second does.
#[test]
fn a_holder_that_returned_without_segments_counts_though_it_has_left_again() {
    for both_lose in [true, false] {
        let (mut fabric, [first, second, behind]) = unstocked();
        let config = |fabric: &Fabric| {
            let view = peer(fabric, behind).view().unwrap();
            view.slot(Hash::of(&CHUNK).slot(view.slot_count()))
        };
        fabric.peers[behind] = None;
        put(&mut fabric, PIN);
        fabric.net.loses = Box::new(is_repair);
        fabric.start(behind);
        // Only one of five can go out at a time.
        for node in [first, second] {
            fabric.wait(10);
            fabric.peers[node] = None;
            fabric.wait(15);
            order(&mut fabric, Order::Drain(format!("p{node}").into()));
            fabric.wait(620);
            fabric.start(node);
        }
        [first, second].into_iter().for_each(|node| fabric.peers[node] = None);
        fabric.net.loses = Box::new(|_| false);
        fabric.wait(60);
        assert_eq!(config(&fabric).missing.len(), 2);
        delete_segments(&mut fabric, first);
        fabric.start(first);
        fabric.wait(120);
        let now = config(&fabric);
        assert!(
            now.missing.len() == 1 && now.members().all(|it| it.0 as usize != first),
            "{now:?}"
        );
        for node in now.members() {
            fabric.start(node.0 as usize);
            fabric.wait(15);
        }
        if both_lose {
            delete_segments(&mut fabric, second);
        }
        fabric.start(second);
        fabric.wait(120);
        assert!(config(&fabric).missing.is_empty());
        assert_eq!(read(&mut fabric).ok(), (!both_lose).then_some(Done::Chunk(CHUNK)));
        let view = peer(&fabric, behind).view().unwrap();
        assert_eq!(view.may_have_lost(&Hash::of(&CHUNK)), both_lose);
    }
}

#[test]
fn an_order_ends_the_wait_for_names_that_a_dead_disk_cannot_list() {
    let (mut fabric, [dead, doubted, _]) = unstocked();
    let store = &mut fabric.tuning.chunks.store;
    store.segment_names = 3;
    store.index = IndexTuning { table_names: 2, cached_names: 1, ..IndexTuning::default() };
    restart_all(&mut fabric);
    fabric.wait(30);
    let slots = peer(&fabric, 0).view().unwrap().slot_count();
    let is_beside = |it: &Vec<u8>| Hash::of(it).slot(slots) == Hash::of(&CHUNK).slot(slots);
    let bodies =
        Vec::from_iter((0_u64..).map(|it| it.to_le_bytes().into()).filter(is_beside).take(20));
    for (number, body) in bodies.iter().enumerate() {
        if number == 19 {
            fabric.wait(30);
            fabric.stalled = Some((dead, selvedge_types::disk::Area::Chunks));
        }
        run(&mut fabric, Operation::Put { bytes: body.clone().into(), fence: None }).unwrap();
    }
    (fabric.disks[dead].is_dead, fabric.disks[dead].failing_syncs) = (true, u32::MAX);
    fabric.stalled = None;
    fabric.boot_records.as_mut().unwrap()[doubted].clear();
    fabric.disks[doubted].crash();
    fabric.start(doubted);
    let is_needed = |fabric: &Fabric| {
        let view = peer(fabric, doubted).view().unwrap();
        view.slots_needing(view.find(&format!("p{dead}")).unwrap()).count() > 0
    };
    fabric.wait(40);
    assert!(is_needed(&fabric), "it may have the only name of something");
    order(&mut fabric, Order::DeclareLost(format!("p{dead}").into()));
    fabric.wait(30);
    assert!(!is_needed(&fabric));
    for body in bodies {
        assert_eq!(
            run(&mut fabric, Operation::GetHeld(Hash::of(&body))),
            Ok(Done::Chunk(body.into()))
        );
    }
}
