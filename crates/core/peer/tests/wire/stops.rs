//! An orderly stop speaks only for what that very process had loaded and closed.

use super::fabric::{Fabric, list};
use selvedge_peer::Input;
use selvedge_store::testing::{Bench, Disk};
use selvedge_store::{Journal, JournalNotice};
use selvedge_types::disk::Area;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Bytes, Hash};

fn stop(fabric: &mut Fabric, node: usize) {
    fabric.give(node, Input::Stop);
    fabric.wait(2);
}

/// Two holders take an append. One loses it by `lose`, which gets its disk as an earlier orderly
/// stop left it. That one and the third holder must then wait for the other.
fn the_append_survives(lose: impl Fn(&mut Fabric, usize, Disk)) {
    let mut fabric = Fabric::new(1);
    fabric.wait(2);
    let (view, role) = (fabric.peers[0].as_ref().unwrap().view().unwrap(), list("", "").role);
    let owner = view.owner(&role).unwrap().0 as usize;
    let holders = view.slot(role.slot(view.slot_count())).holders;
    let others = Vec::from_iter(holders.iter().map(|it| it.0 as usize).filter(|&it| it != owner));
    let (loser, behind) = (others[0], others[1]);
    stop(&mut fabric, loser);
    let earlier = fabric.disks[loser].clone();
    fabric.start(loser);
    fabric.wait(3);

    fabric.net.loses = Box::new(move |packet| {
        packet.to == behind && packet.frame.open().unwrap().protocol == Protocol::Replication
    });
    let invocation = list("append", r#"{"value":7}"#);
    let append = fabric.submit(Operation::Call { invocation, key: None });
    fabric.wait(1);
    assert!(matches!(fabric.outcome(append), Some(Ok(Done::Reply { result: Ok(_), .. }))));

    fabric.net.loses = Box::new(move |packet| {
        packet.from == owner && packet.frame.open().unwrap().protocol == Protocol::Replication
    });
    lose(&mut fabric, loser, earlier);
    fabric.start(loser);
    fabric.wait(2);
    fabric.net.loses = Box::new(move |packet| (packet.from == owner) != (packet.to == owner));
    fabric.wait(15);
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(15);
    let read = fabric.submit(Operation::Query(list("read", r#"{"from":0}"#)));
    fabric.wait(5);
    let Some(Ok(Done::Reply { result: Ok(page), .. })) = fabric.outcome(read) else {
        panic!("the list is unreadable: {:?}", fabric.outcome(read))
    };
    let page: serde_json::Value = serde_json::from_slice(page).unwrap();
    assert_eq!(page["values"], serde_json::json!([7]));
}

#[test]
fn a_restored_backup_is_not_trusted_because_a_process_stopped_while_loading_it() {
    the_append_survives(|fabric, node, backup| {
        (fabric.disks[node], fabric.loading) = (backup, Some(node));
        fabric.start(node);
        fabric.wait(2);
        stop(fabric, node);
        fabric.loading = None;
    });
}

#[test]
fn a_role_journal_that_ends_at_an_earlier_stop_is_not_trusted() {
    the_append_survives(|fabric, node, earlier| {
        stop(fabric, node);
        let disk = &mut fabric.disks[node];
        let is_new = |name: &str| earlier.files().all(|(old, _)| old != name);
        let names = Vec::from_iter(disk.files().map(|(name, _)| name.clone()));
        let lost = names.iter().filter(|name| name.starts_with("roles-") && is_new(name));
        lost.for_each(|name| disk.remove(name));
    });
}

/// One of the two holders of a chunk is stopped, `damage` cuts its segments, given their length
/// before that chunk, and its machine reboots. It and the third holder must not deny the chunk while the other is away.
fn the_chunk_is_never_denied(is_old_release: bool, damage: impl Fn(usize) -> usize) {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..4).for_each(|node| fabric.start(node));
    fabric.wait(10);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let slot_of = |bytes: &Bytes| Hash::of(bytes).slot(view.slot_count());
    let bytes = Bytes::from(vec![0; 3000]);
    let earlier =
        (1..).map(|it| Bytes::from(vec![it; 3000])).find(|it| slot_of(it) == slot_of(&bytes));
    let holders = view.slot(slot_of(&bytes)).holders;
    let [loser, keeper, behind] = [0, 1, 2].map(|it| holders[it].0 as usize);
    fabric.submit(Operation::Put { bytes: earlier.unwrap(), fence: None });
    fabric.wait(2);
    stop(&mut fabric, behind);
    let before = fabric.disks[loser].clone();
    let put = fabric.submit(Operation::Put { bytes: bytes.clone(), fence: None });
    fabric.wait(2);
    assert!(matches!(fabric.outcome(put), Some(Ok(_))));
    stop(&mut fabric, keeper);
    fabric.peers[keeper] = None;
    stop(&mut fabric, loser);
    for (name, file) in fabric.disks[loser].clone().files().filter(|it| it.0.ends_with(".seg")) {
        let old = before.files().find(|it| it.0 == name).map_or(0, |it| it.1.len());
        let kept = Bytes::copy_from_slice(&file[..damage(old).min(file.len())]);
        fabric.disks[loser].insert(name, &[kept]);
    }
    if is_old_release {
        drop_the_ends(&mut fabric.disks[loser]);
    }
    [loser, behind].into_iter().for_each(|node| fabric.start(node));
    fabric.wait(10);
    let slots = fabric.peers[loser].as_ref().unwrap().status(fabric.now()).slots;
    assert!(!is_old_release || slots.doubted == 0, "an upgrade made it doubted");
    let get = fabric.submit(Operation::Get(Hash::of(&bytes)));
    fabric.wait(15);
    assert_ne!(fabric.outcome(get), Some(&Ok(Done::Absent)), "the chunk was denied");
    fabric.start(keeper);
    fabric.wait(30);
    for node in [loser, keeper, behind] {
        assert!(fabric.peers[node].as_ref().unwrap().holds(&Hash::of(&bytes)), "p{node} lacks it");
    }
}

#[test]
fn a_segment_that_is_shorter_than_an_orderly_stop_left_it_is_not_trusted() {
    the_chunk_is_never_denied(false, |_| 0);
    the_chunk_is_never_denied(false, |old| old);
    the_chunk_is_never_denied(false, |old| old.saturating_sub(1000));
}

/// Makes the stop's list of segments what the released builds write.
fn drop_the_ends(disk: &mut Disk) {
    let mut bench = Bench { disk: disk.clone(), ..Bench::new(1) };
    let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "roles", Default::default());
    while let Some(done) = bench.step() {
        journal.on_disk(&mut bench.cx(), done);
    }
    let mut records = Vec::new();
    while let Some(JournalNotice::Record(record)) = journal.poll() {
        records.push(record);
    }
    // The format, the kind of entry, the count, and a byte for each segment.
    let list = records.iter_mut().nth_back(1).unwrap();
    list.truncate(3 + list[2] as usize);
    let names = bench.disk.files().map(|(name, _)| name);
    names.filter(|name| name.starts_with("roles-")).for_each(|name| disk.remove(name));
    let (name, parts) = Journal::file_of("roles", &records);
    disk.insert(&name, &parts);
}

#[test]
fn an_older_releases_orderly_stop_is_trusted_beside_an_absent_holder() {
    the_chunk_is_never_denied(true, |_| usize::MAX);
}

#[test]
#[should_panic(expected = "the chunk was denied")]
fn known_issue_an_older_releases_stop_vouches_for_a_segment_that_is_cut_short() {
    the_chunk_is_never_denied(true, |old| old);
}
