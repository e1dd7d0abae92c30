//! Chunks of which no good copy is left.

use super::fabric::{Fabric, PEERS, list};
use selvedge_peer::{Condition, Input, Peer};
use selvedge_store::testing::Disk;
use selvedge_types::disk::{DiskDone, DiskOp};
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Failure, Operation, Order, Outcome};
use selvedge_types::{Bytes, Hash, PinId, Rng};

pub const CHUNK: Bytes = Bytes::from_static(&[7; 3000]);
const NEIGHBOUR: Bytes = Bytes::from_static(b"its neighbour");
pub const PIN: PinId = PinId(1);

pub fn run(fabric: &mut Fabric, operation: Operation) -> Outcome {
    let op = fabric.submit(operation);
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcome(op).unwrap().clone()
}

pub fn order(fabric: &mut Fabric, order: Order) {
    run(fabric, Operation::Order(order)).unwrap();
}

pub fn put(fabric: &mut Fabric, pin: PinId) {
    run(fabric, Operation::PutPinned { bytes: CHUNK, pin, fence: None }).unwrap();
    fabric.wait(5);
}

pub fn read(fabric: &mut Fabric) -> Outcome {
    run(fabric, Operation::GetHeld(Hash::of(&CHUNK)))
}

pub fn peer(fabric: &Fabric, node: usize) -> &Peer {
    fabric.peers[node].as_ref().unwrap()
}

/// A fabric whose last write was the chunk, and the chunk's holders.
pub fn stocked() -> (Fabric, [usize; 3]) {
    let (mut fabric, holders) = unstocked();
    put(&mut fabric, PIN);
    (fabric, holders)
}

/// The same just before that write.
pub fn unstocked() -> (Fabric, [usize; 3]) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.boot_records = Some(Default::default());
    (0..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(60);
    ["one", "two"]
        .into_iter()
        .for_each(|it| order(&mut fabric, Order::CreatePin { name: it.into(), fence: None }));
    run(&mut fabric, Operation::Put { bytes: NEIGHBOUR, fence: None }).unwrap();
    let view = peer(&fabric, 0).view().unwrap();
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    (fabric, [0, 1, 2].map(|place| holders[place].0 as usize))
}

pub fn find(fabric: &Fabric, node: usize) -> Option<(String, usize)> {
    fabric.disks[node].files().find_map(|(name, file)| {
        Some((name.to_string(), file.windows(64).position(|it| *it == CHUNK[..64])?))
    })
}

pub fn rot(fabric: &mut Fabric, node: usize) {
    let (file, at) = find(fabric, node).unwrap();
    fabric.disks[node].flip(&file, at + 100);
}

fn lost() -> (Fabric, [usize; 3]) {
    let (mut fabric, holders) = stocked();
    holders.into_iter().for_each(|node| rot(&mut fabric, node));
    assert_lost(&mut fabric);
    (fabric, holders)
}

pub fn restart_all(fabric: &mut Fabric) {
    fabric.boot_records = Some(Default::default());
    for node in 0..PEERS {
        fabric.disks[node].crash();
        fabric.start(node);
    }
}

#[track_caller]
pub fn assert_lost(fabric: &mut Fabric) {
    for _ in 0..20 {
        assert!(read(fabric).is_err());
        fabric.wait(1);
    }
    let read = read(fabric);
    assert!(matches!(&read, Err(Failure::Refused { cause, .. }) if cause.contains("good copy")));
    for node in 0..PEERS {
        let (health, status) =
            (peer(fabric, node).health(fabric.now()), peer(fabric, node).status(fabric.now()));
        assert_eq!((health.condition, health.lost_chunks), (Condition::Unavailable, 1));
        assert_eq!(health.slots_with_more_lost, 0);
        assert_eq!((health.slots_short, status.chunks.wanted, status.ready), (0, 0, true));
    }
}

#[track_caller]
pub fn assert_healthy(fabric: &mut Fabric) {
    fabric.wait(20);
    let health = peer(fabric, 0).health(fabric.now());
    assert_eq!(health.condition, Condition::Healthy, "{health:?}");
}

#[test]
fn a_loss_outlasts_restarts_and_moves_and_holds_nothing_up() {
    let (mut fabric, holders) = lost();
    restart_all(&mut fabric);
    assert_lost(&mut fabric);
    for node in holders {
        let name = || format!("p{node}").into();
        order(&mut fabric, Order::Drain(name()));
        assert_lost(&mut fabric);
        let view = peer(&fabric, 0).view().unwrap();
        assert_eq!(view.slots_needing(view.find(&name()).unwrap()).count(), 0);
        order(&mut fabric, Order::Undrain(name()));
    }
    assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&NEIGHBOUR))), Ok(Done::Chunk(NEIGHBOUR)));
    let invocation = list("append", r#"{"value":"x"}"#);
    run(&mut fabric, Operation::Call { invocation, key: None }).unwrap();
    for absent in (0..16).map(|byte| Hash::of(&[byte])) {
        assert_eq!(run(&mut fabric, Operation::Get(absent)), Ok(Done::Absent));
    }
}

#[test]
fn an_accepted_loss_stays_accepted_and_covers_only_what_was_seen() {
    let (mut fabric, _) = stocked();
    let before = peer(&fabric, 0).view().unwrap().version();
    for node in Vec::from_iter((0..PEERS).filter(|&node| find(&fabric, node).is_some())) {
        rot(&mut fabric, node);
    }
    assert_lost(&mut fabric);
    order(&mut fabric, Order::AcceptLoss { chunk: None, seen: before });
    let seen = peer(&fabric, 0).view().unwrap().version();
    order(&mut fabric, Order::AcceptLoss { chunk: Some(Hash::of(&NEIGHBOUR)), seen });
    assert_lost(&mut fabric);
    order(&mut fabric, Order::AcceptLoss { chunk: None, seen });
    for _ in 0..2 {
        assert_healthy(&mut fabric);
        assert_eq!(read(&mut fabric), Ok(Done::Absent));
        restart_all(&mut fabric);
    }
}

#[test]
fn a_bad_sector_on_every_holder_is_a_loss_that_ends_in_each_way() {
    for end in 0..4 {
        let (mut fabric, holders) = stocked();
        for node in holders {
            fabric.disks[node].bad_sector = find(&fabric, node).map(|it| (it.0.into(), it.1 + 100));
        }
        for _ in 0..30 {
            assert!(read(&mut fabric).is_err());
            fabric.wait(1);
        }
        let health = peer(&fabric, 0).health(fabric.now());
        assert_eq!((health.condition, health.lost_chunks), (Condition::Unavailable, 1));
        let seen = peer(&fabric, 0).view().unwrap().version();
        match end {
            0 => fabric.disks[holders[1]].bad_sector = None,
            1 => put(&mut fabric, PIN),
            2 => order(&mut fabric, Order::AcceptLoss { chunk: None, seen }),
            _ => order(&mut fabric, Order::DropPin { pin: PIN, fence: None }),
        }
        assert_healthy(&mut fabric);
        assert_eq!(read(&mut fabric), Ok(if end < 2 { Done::Chunk(CHUNK) } else { Done::Absent }));
        assert_healthy(&mut fabric);
    }
}

#[test]
fn a_chunk_that_is_stored_again_gets_its_pins_back() {
    let (mut fabric, _) = lost();
    put(&mut fabric, PinId(2));
    assert_healthy(&mut fabric);
    order(&mut fabric, Order::DropPin { pin: PinId(2), fence: None });
    assert_healthy(&mut fabric);
    assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
}

#[test]
fn a_chunk_that_is_stored_again_has_its_pins_when_that_is_acknowledged() {
    for accepts in [false, true] {
        let (mut fabric, _) = lost();
        let seen = peer(&fabric, 0).view().unwrap().version();
        run(&mut fabric, Operation::put(CHUNK, PinId(2))).unwrap();
        if accepts {
            order(&mut fabric, Order::AcceptLoss { chunk: None, seen });
        }
        order(&mut fabric, Order::DropPin { pin: PinId(2), fence: None });
        assert_healthy(&mut fabric);
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
    }
}

#[test]
fn a_drop_or_a_takedown_ends_the_loss() {
    for deletion in [Order::DropPin { pin: PIN, fence: None }, Order::TakeDown(Hash::of(&CHUNK))] {
        let (mut fabric, _) = lost();
        order(&mut fabric, deletion);
        assert_healthy(&mut fabric);
        assert!(matches!(read(&mut fabric), Ok(Done::Absent) | Err(Failure::Gone(_))));
    }
}

/// A start checks the last batch, where a crash leaves bad bytes too.
#[test]
fn rot_while_the_holders_are_off_is_not_taken_for_a_torn_write() {
    for is_orderly in [true, false] {
        let (mut fabric, holders) = stocked();
        if is_orderly {
            (0..PEERS).for_each(|node| drop(fabric.give(node, Input::Stop)));
            fabric.wait(20);
            fabric.boot_records = None;
        }
        holders.into_iter().for_each(|node| rot(&mut fabric, node));
        (0..PEERS).for_each(|node| fabric.start(node));
        assert_lost(&mut fabric);
    }
}

#[test]
fn rot_in_a_last_write_that_is_seconds_old_is_a_loss_even_after_a_power_cut() {
    let (mut fabric, holders) = stocked();
    fabric.wait(7);
    holders.into_iter().for_each(|node| rot(&mut fabric, node));
    restart_all(&mut fabric);
    assert_lost(&mut fabric);
}

/// Ends every process, in order or by a kill.
pub fn switch_off(fabric: &mut Fabric, is_orderly: bool) {
    if is_orderly {
        (0..PEERS).for_each(|node| drop(fabric.give(node, Input::Stop)));
        fabric.wait(20);
        fabric.boot_records = Some(Default::default());
    }
    (0..PEERS).for_each(|node| fabric.peers[node] = None);
}

fn delete_segment(fabric: &mut Fabric, node: usize) {
    let (file, _) = find(fabric, node).unwrap();
    fabric.disks[node].remove(&file);
}

#[test]
fn segments_that_are_deleted_while_every_holder_is_off_are_a_loss() {
    for (is_orderly, is_staggered) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut fabric, holders) = stocked();
        switch_off(&mut fabric, is_orderly);
        holders.into_iter().for_each(|node| delete_segment(&mut fabric, node));
        if is_staggered {
            // Only a first start misses the files.
            for _ in 0..2 {
                (0..PEERS).filter(|&node| node != holders[0]).for_each(|node| fabric.start(node));
                fabric.wait(5);
            }
        }
        (0..PEERS).for_each(|node| fabric.start(node));
        for _ in 0..2 {
            for _ in 0..30 {
                assert!(read(&mut fabric).is_err(), "the chunk is called absent");
                fabric.wait(1);
            }
            let health = peer(&fabric, 0).health(fabric.now());
            assert_eq!(health.condition, Condition::Unavailable);
            assert!(health.slots_with_more_lost > 0 && health.slots_short == 0, "{health:?}");
            restart_all(&mut fabric);
        }
        fabric.wait(30);
        let seen = peer(&fabric, 0).view().unwrap().version();
        order(&mut fabric, Order::AcceptLoss { chunk: None, seen });
        for _ in 0..2 {
            assert_healthy(&mut fabric);
            assert_eq!(read(&mut fabric), Ok(Done::Absent));
            restart_all(&mut fabric);
        }
    }
}

#[test]
fn deleted_segments_are_a_loss_though_the_first_start_after_that_is_cut_short() {
    let mut denied = Vec::new();
    for (is_orderly, loses_power) in [(false, false), (true, false), (false, true), (true, true)] {
        // A peer that starts alone is not admitted.
        for (is_alone, steps) in [(true, 50), (false, 1), (false, 3), (false, 10)] {
            let (mut fabric, holders) = stocked();
            switch_off(&mut fabric, is_orderly);
            holders.into_iter().for_each(|node| delete_segment(&mut fabric, node));
            let first = (0..PEERS).filter(|&node| !is_alone || node == holders[0]);
            first.for_each(|node| fabric.start(node));
            (0..steps).for_each(|_| fabric.step(&mut |_, _| {}));
            match loses_power {
                true => restart_all(&mut fabric),
                false => (0..PEERS).for_each(|node| fabric.start(node)),
            }
            fabric.wait(30);
            denied.extend(read(&mut fabric).is_ok().then_some((is_orderly, loses_power, steps)));
        }
    }
    assert_eq!(denied, [], "the chunk is called absent");
}

#[test]
fn a_last_segment_that_is_cut_short_everywhere_is_a_loss_even_after_a_power_cut() {
    let (mut fabric, holders) = stocked();
    fabric.wait(7);
    for node in holders {
        let (file, at) = find(&fabric, node).unwrap();
        let (_, bytes) = fabric.disks[node].files().find(|it| *it.0 == file).unwrap();
        let rest = Bytes::copy_from_slice(&bytes[..at / 2]);
        fabric.disks[node].insert(&file, &[rest]);
    }
    restart_all(&mut fabric);
    fabric.wait(30);
    assert!(read(&mut fabric).is_err(), "the chunk is called absent");
    assert!(peer(&fabric, 0).health(fabric.now()).slots_with_more_lost > 0);
}

/// Two holders lose their segments, and have caught up before the last one does. Nobody can know
/// that the two had acknowledged nothing more, so that is reported.
#[test]
fn deleted_segments_are_fetched_again_while_one_holder_has_all_of_its_own() {
    for is_orderly in [false, true] {
        let (mut fabric, holders) = stocked();
        for losers in [&holders[..2], &holders[2..]] {
            switch_off(&mut fabric, is_orderly);
            losers.iter().for_each(|&node| delete_segment(&mut fabric, node));
            (0..PEERS).for_each(|node| fabric.start(node));
            fabric.wait(30);
            assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
            assert!(holders.iter().all(|&node| peer(&fabric, node).holds(&Hash::of(&CHUNK))));
            let view = peer(&fabric, 0).view().unwrap();
            assert_eq!(view.may_have_lost(&Hash::of(&CHUNK)), losers.len() == 2);
            if losers.len() == 2 {
                let seen = view.version();
                order(&mut fabric, Order::AcceptLoss { chunk: None, seen });
            }
            for _ in 0..2 {
                fabric.wait(30);
                assert_healthy(&mut fabric);
                assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
                restart_all(&mut fabric);
            }
            fabric.wait(30);
        }
    }
}

#[test]
fn a_holder_that_forgets_a_loss_is_caught() {
    let (mut fabric, holders) = stocked();
    fabric.bug = Some("mending-forgets-loss");
    write_more(&mut fabric, 0);
    holders.into_iter().for_each(|node| rot(&mut fabric, node));
    restart_all(&mut fabric);
    assert!((0..30).any(|_| {
        fabric.wait(1);
        read(&mut fabric) == Ok(Done::Absent)
    }));
}

#[test]
fn segments_that_are_deleted_on_every_holder_are_a_loss() {
    let (mut fabric, holders) = stocked();
    order(&mut fabric, Order::TakeDown(Hash::of(&NEIGHBOUR)));
    fabric.wait(10);
    for node in holders {
        let (file, _) = find(&fabric, node).unwrap();
        fabric.disks[node].remove(&file);
        DiskDone::vanished(vec![file.into()])
            .for_each(|it| drop(fabric.give(node, Input::Disk(it))));
    }
    assert_lost(&mut fabric);
}

/// By the time that the third holder answers, no disk has the bad bytes.
#[test]
fn holders_remember_a_bad_body_through_compaction_and_a_restart() {
    let (mut fabric, [first, second, away]) = stocked();
    fabric.peers[away] = None;
    [first, second].into_iter().for_each(|node| rot(&mut fabric, node));
    assert!(read(&mut fabric).is_err());
    // A takedown has its segment written again.
    let slot = |bytes: &[u8]| Hash::of(bytes).slot(4);
    let filler = (0..=255).map(|byte| vec![byte; 9]).find(|it| slot(it) == slot(&CHUNK)).unwrap();
    run(&mut fabric, Operation::Put { bytes: filler.clone().into(), fence: None }).unwrap();
    order(&mut fabric, Order::TakeDown(Hash::of(&filler)));
    fabric.wait(10);
    assert_eq!([first, second].map(|node| find(&fabric, node)), [None, None]);
    for node in [first, second] {
        fabric.start(node);
        fabric.wait(5);
    }
    fabric.disks[away] = selvedge_store::testing::Disk::new(1);
    fabric.start(away);
    fabric.wait(30);
    assert_lost(&mut fabric);
}

/// Gives each holder a later batch than the chunk's, so that no start takes its rot for a torn write.
pub fn write_more(fabric: &mut Fabric, nth: usize) {
    let slot = |bytes: &[u8]| Hash::of(bytes).slot(4);
    let mut fillers = (0..=255).map(|byte| vec![byte; 9]).filter(|it| slot(it) == slot(&CHUNK));
    run(fabric, Operation::Put { bytes: fillers.nth(nth).unwrap().into(), fence: None }).unwrap();
    fabric.wait(5);
}

/// After a restart a bad body seems to be held, until it has been read.
#[test]
fn a_departed_peer_keeps_the_last_good_copy_while_the_holders_only_seem_to_have_it() {
    let (mut fabric, [departed, ..]) = stocked();
    write_more(&mut fabric, 0);
    fabric.peers[departed] = None;
    order(&mut fabric, Order::Drain(format!("p{departed}").into()));
    fabric.wait(60);
    write_more(&mut fabric, 1);
    let others = Vec::from_iter((0..PEERS).filter(|&node| node != departed));
    let holders = Vec::from_iter(others.iter().copied().filter(|&it| find(&fabric, it).is_some()));
    holders.iter().for_each(|&node| rot(&mut fabric, node));
    while peer(&fabric, others[0]).view().unwrap().lost_chunks().len() == 0 {
        assert!(read(&mut fabric).is_err());
    }
    fabric.wait(1);
    fabric.waits = |it| {
        matches!(it.op, DiskOp::Read { len, .. } | DiskOp::ReadUncached { len, .. }
            if len as usize == CHUNK.len())
    };
    holders.iter().for_each(|&node| fabric.start(node));
    fabric.wait(10);
    assert!(holders.iter().all(|&node| peer(&fabric, node).holds(&Hash::of(&CHUNK))));
    fabric.start(departed);
    fabric.wait(5);
    fabric.waits = |_| false;
    fabric.wait(60);
    assert!(read(&mut fabric) == Ok(Done::Chunk(CHUNK)));
    assert!(!peer(&fabric, departed).holds(&Hash::of(&CHUNK)));
}

/// The rot is found at any point among restarts, power cuts, moves, cuts and one emptied disk.
fn storm(seed: u64) {
    let (mut fabric, holders) = stocked();
    write_more(&mut fabric, 0);
    holders.into_iter().for_each(|node| rot(&mut fabric, node));
    let (mut rng, mut wiped) = (Rng::new(seed), None);
    for _ in 0..12 {
        let node = rng.below(PEERS as u64) as usize;
        let name = format!("p{node}").into();
        match rng.below(10) {
            0 => fabric.start(node),
            1 => restart_all(&mut fabric),
            2 => _ = fabric.submit(Operation::Order(Order::Drain(name))),
            3 => _ = fabric.submit(Operation::Order(Order::Undrain(name))),
            4 => fabric.net.partition(&[node]),
            5 => fabric.net.heal(),
            6 => fabric.peers[node] = None,
            7 if wiped.is_none() => {
                wiped = Some(name);
                fabric.disks[node] = selvedge_store::testing::Disk::new(seed);
                fabric.start(node);
            }
            8 => fabric.disks[node].full ^= true,
            _ => _ = fabric.submit(Operation::GetHeld(Hash::of(&CHUNK))),
        }
        let steps = rng.pick(&[1, 5, 50, 400]);
        (0..rng.below(steps)).for_each(|_| fabric.step(&mut |_, _| {}));
    }
    fabric.net.heal();
    for node in 0..PEERS {
        fabric.disks[node].full = false;
        if fabric.peers[node].is_none() {
            fabric.start(node);
        }
    }
    fabric.wait(30);
    // Beside rebooted holders, an emptied one waits for this. It is running, so nothing is given up.
    wiped.into_iter().for_each(|name| order(&mut fabric, Order::DeclareLost(name)));
    fabric.wait(60);
    assert_lost(&mut fabric);
    assert!(fabric.outcomes.iter().all(|(_, it)| *it != Ok(Done::Absent)));
}

#[test]
fn no_storm_makes_a_lost_chunk_absent() {
    (0..16).for_each(storm);
}

/// A holder dies and is replaced. Then every later copy rots, or all the later holders are wiped.
#[test]
fn a_dead_peer_with_the_only_surviving_copy_is_not_removed() {
    for rots in [true, false] {
        let (mut fabric, [dead, other, _]) = stocked();
        let name = format!("p{dead}");
        fabric.peers[dead] = None;
        fabric.wait(15);
        order(&mut fabric, Order::Drain(name.as_str().into()));
        fabric.wait(30);
        let view = peer(&fabric, other).view().unwrap();
        let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
        if !rots {
            // Views go on, and no holder is refilled before the next is wiped.
            fabric.net.loses =
                Box::new(|it| it.frame.open().unwrap().protocol == Protocol::AntiEntropy);
        }
        for node in holders.iter().map(|it| it.0 as usize) {
            if rots {
                rot(&mut fabric, node);
            } else {
                fabric.disks[node] = Disk::new(0);
                fabric.start(node);
                fabric.wait(5);
            }
        }
        fabric.net.loses = Box::new(|_| false);
        for _ in 0..30 {
            assert!(read(&mut fabric).is_err());
            fabric.wait(1);
        }
        order(&mut fabric, Order::Remove(name.as_str().into()));
        fabric.wait(30);
        let is_removed = |fabric: &Fabric| peer(fabric, other).view().unwrap().was_removed(&name);
        assert!(!is_removed(&fabric), "rots: {rots}");
        let text = &peer(&fabric, other).health(fabric.now()).drains[0].text;
        assert!(text.contains("declare it lost") && text.contains("accept") == rots, "{text}");
        fabric.start(dead);
        fabric.wait(60);
        assert!(is_removed(&fabric), "rots: {rots}");
        assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
    }
}

/// The joiner has the second copy of a sole holder's chunk, and the refill has passed it over.
#[test]
fn a_down_joiner_that_a_refill_from_one_holder_awaits_is_not_removed() {
    let mut fabric = Fabric::alone(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().protocol == Protocol::AntiEntropy);
    for node in 0..PEERS {
        fabric.start(node);
        fabric.wait(90);
    }
    let config = |fabric: &Fabric| {
        let view = fabric.peers.iter().flatten().next().unwrap().view().unwrap();
        view.slot(Hash::of(&CHUNK).slot(view.slot_count()))
    };
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    assert_eq!(config(&fabric).holders.len(), 1);
    let joiner = (1..PEERS).find(|&node| find(&fabric, node).is_some()).unwrap();
    let name = format!("p{joiner}");
    fabric.peers[0] = None;
    fabric.wait(15);
    order(&mut fabric, Order::Drain(name.as_str().into()));
    fabric.wait(5);
    order(&mut fabric, Order::DeclareLost("p0".into()));
    fabric.wait(30);
    let refilled = config(&fabric);
    assert!(refilled.members().all(|it| ![0, joiner].contains(&(it.0 as usize))));
    assert!(refilled.missing.is_empty());
    fabric.peers[joiner] = None;
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(30);
    order(&mut fabric, Order::Remove(name.as_str().into()));
    fabric.wait(1200);
    assert!(fabric.peers.iter().flatten().all(|it| !it.view().unwrap().was_removed(&name)));
    assert!(read(&mut fabric).is_err());
    fabric.start(joiner);
    fabric.wait(60);
    assert_eq!(read(&mut fabric), Ok(Done::Chunk(CHUNK)));
}
