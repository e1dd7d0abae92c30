//! Disks that can't be read, lose their files, or fill.

use super::fabric::{Fabric, PEERS, list};
use selvedge_peer::Input;
use selvedge_types::disk::{Area, DiskDone, DiskState};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::{Bytes, Hash};

const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;
const CHUNK: Bytes = Bytes::from_static(b"a chunk that must not be lost");

fn run(fabric: &mut Fabric, operation: Operation) -> Outcome {
    let op = fabric.submit(operation);
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    fabric.outcome(op).unwrap().clone()
}

fn append(fabric: &mut Fabric, value: &str) -> Outcome {
    let invocation = list("append", &format!(r#"{{"value":"{value}"}}"#));
    run(fabric, Operation::Call { invocation, key: None })
}

fn stocked(size: Option<usize>) -> Fabric {
    let mut fabric = Fabric::new(1);
    fabric.tuning = Default::default();
    for node in FOUNDERS {
        fabric.disks[node].size = size.unwrap_or(fabric.disks[node].size);
        fabric.start(node);
    }
    fabric.wait(10);
    append(&mut fabric, "precious").unwrap();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric
}

fn assert_stocked(fabric: &mut Fabric) {
    let read = run(fabric, Operation::Query(list("read", r#"{"from":0}"#)));
    assert!(format!("{read:?}").contains("precious"), "{read:?}");
    assert_eq!(run(fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
}

fn copies(fabric: &Fabric, bytes: &[u8]) -> usize {
    let has = |node: &usize| {
        fabric.disks[*node].files().any(|(_, file)| file.windows(bytes.len()).any(|it| it == bytes))
    };
    FOUNDERS.filter(has).count()
}

fn delete_files(fabric: &mut Fabric, node: usize) {
    let gone: Vec<_> = fabric.disks[node].files().map(|(name, _)| name.clone()).collect();
    gone.iter().for_each(|name| fabric.disks[node].remove(name));
    DiskDone::vanished(gone).for_each(|done| drop(fabric.give(node, Input::Disk(done))));
}

fn state(fabric: &Fabric, node: usize) -> DiskState {
    fabric.peers[node].as_ref().unwrap().disk_health().unwrap().state.clone()
}

#[test]
fn failed_reads_at_every_holders_start_lose_nothing() {
    for area in [Area::Views, Area::Roles, Area::Chunks] {
        let mut fabric = stocked(None);
        fabric.unreadable = Some(area);
        FOUNDERS.for_each(|node| fabric.start(node));
        fabric.wait(150);
        fabric.unreadable = None;
        fabric.wait(15);
        assert_stocked(&mut fabric);
    }
}

#[test]
fn peers_whose_files_are_deleted_write_them_again_with_no_restart() {
    let mut fabric = stocked(None);
    for node in FOUNDERS {
        delete_files(&mut fabric, node);
        fabric.wait(5);
        assert_eq!([&CHUNK[..], b"precious"].map(|it| copies(&fabric, it)), [3, 3]);
    }
    for node in FOUNDERS {
        fabric.disks[node].crash();
        fabric.start(node);
    }
    fabric.wait(10);
    assert_stocked(&mut fabric);
}

#[test]
fn segments_deleted_after_an_orderly_stop_never_make_a_chunk_absent() {
    let mut fabric = stocked(None);
    let hash = Hash::of(&CHUNK);
    let holds = |node: &usize| fabric.peers[*node].as_ref().unwrap().holds(&hash);
    let node = FOUNDERS.into_iter().find(holds).unwrap();
    fabric.give(node, Input::Stop);
    fabric.wait(3);
    let names = fabric.disks[node].files().map(|(name, _)| name.clone());
    for name in names.filter(|name| name.starts_with("chunks-")).collect::<Vec<_>>() {
        fabric.disks[node].remove(&name);
    }
    // With no word from the other holders, only its own disk can make it trusted.
    fabric.net.loses = Box::new(|packet| {
        packet.frame.open().unwrap().protocol == selvedge_types::net::Protocol::AntiEntropy
    });
    fabric.start(node);
    fabric.wait(3);
    assert!(!fabric.peers[node].as_ref().unwrap().status(fabric.now()).ready);
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(10);
    assert_eq!(copies(&fabric, &CHUNK), 3);
}

#[test]
fn a_fabric_that_is_full_of_chunks_still_runs_roles_and_admits_peers() {
    let mut fabric = stocked(Some(4 << 20));
    for size in [200_000, 5000] {
        let mut refused = 0;
        while refused < 2 {
            let mut bytes = vec![0; size];
            fabric.rng.fill(&mut bytes);
            let put = Operation::Put { bytes: bytes.into(), fence: None };
            refused += u32::from(run(&mut fabric, put).is_err());
        }
    }
    assert!(FOUNDERS.filter(|&node| state(&fabric, node) == DiskState::Full).count() >= 2);
    assert!(FOUNDERS.into_iter().all(|node| fabric.disks[node].bytes() < 7 << 19));
    append(&mut fabric, "more").unwrap();
    fabric.start(PEERS - 1);
    fabric.wait(5);
    assert!(fabric.peers[0].as_ref().unwrap().view().unwrap().find("p4").is_some());
    assert_stocked(&mut fabric);
}

#[test]
fn a_role_grows_only_while_it_can_still_be_compacted() {
    let (size, value) = (4 << 20, "x".repeat(900));
    let mut fabric = stocked(Some(size));
    let appended = (0..).take_while(|_| append(&mut fabric, &value).is_ok()).count();
    assert!((size / 3..size / 2).contains(&(appended * 1000)), "{appended}");
    FOUNDERS.for_each(|node| fabric.start(node));
    fabric.wait(10);
    assert_stocked(&mut fabric);
}

#[test]
fn the_lost_only_copy_of_an_unfinished_write_is_not_wanted_for_ever() {
    let (mut fabric, bytes) = (stocked(None), Bytes::from_static(b"only one holder gets this"));
    let (hash, view) = (Hash::of(&bytes), fabric.peers[0].as_ref().unwrap().view().unwrap());
    let node = view.slot(hash.slot(view.slot_count())).holders[0].0 as usize;
    fabric.net.loses = Box::new(move |packet| {
        packet.to != node && packet.frame.body.ends_with(b"only one holder gets this")
    });
    assert!(run(&mut fabric, Operation::Put { bytes: bytes.clone(), fence: None }).is_err());
    assert_eq!(copies(&fabric, &bytes), 1);
    delete_files(&mut fabric, node);
    fabric.wait(40);
    let status = fabric.peers[node].as_ref().unwrap().status(fabric.now());
    assert_eq!((status.chunks.wanted, status.ready), (0, true));
    assert_stocked(&mut fabric);
}
