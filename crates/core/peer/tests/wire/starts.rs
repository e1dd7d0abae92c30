//! What a start makes of files that are unreadable or gone.

use super::fabric::{Fabric, PEERS, list};
use selvedge_peer::{Condition, Input, Status};
use selvedge_store::testing::Disk;
use selvedge_types::disk::Area;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash};

const CHUNK: Bytes = Bytes::from_static(b"a chunk that must not be lost");

/// A settled fabric, and the holders of the chunk's slot.
fn settled() -> (Fabric, [usize; 3]) {
    settled_with(None)
}

fn settled_with(bug: Option<&'static str>) -> (Fabric, [usize; 3]) {
    let mut fabric = Fabric::new(1);
    fabric.bug = bug;
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(10);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let holders = view.slot(Hash::of(&CHUNK).slot(view.slot_count())).holders;
    (fabric, [0, 1, 2].map(|place| holders[place].0 as usize))
}

fn put(fabric: &mut Fabric, bytes: Bytes) {
    let op = fabric.submit(Operation::Put { bytes, fence: None });
    fabric.wait(2);
    assert!(matches!(fabric.outcome(op), Some(Ok(Done::Stored(_)))));
}

fn status(fabric: &Fabric, node: usize) -> Status {
    fabric.peers[node].as_ref().unwrap().status(fabric.now())
}

fn segments(fabric: &Fabric, node: usize) -> Vec<String> {
    let names = fabric.disks[node].files().map(|(name, _)| name.to_string());
    names.filter(|name| name.starts_with("chunks-")).collect()
}

fn restart_without_segments(fabric: &mut Fabric, node: usize) {
    fabric.give(node, Input::Stop);
    fabric.wait(3);
    segments(fabric, node).iter().for_each(|name| fabric.disks[node].remove(name));
    fabric.start(node);
}

#[test]
fn a_start_goes_on_without_a_file_only_once_both_other_holders_have_all_of_it() {
    let (mut fabric, [unreadable, behind, _]) = settled();
    fabric.net.loses = Box::new(move |it| it.to == behind && it.frame.body.ends_with(&CHUNK));
    put(&mut fabric, CHUNK);
    fabric.unreadable_at = Some((unreadable, Area::Chunks));
    fabric.start(unreadable);
    fabric.wait(150);
    assert!(!status(&fabric, unreadable).admitted, "the file has one of two copies");
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(60);
    assert!(status(&fabric, unreadable).admitted);

    fabric.unreadable_at = None;
    fabric.submit(Operation::Order(Order::TakeDown(Hash::of(&CHUNK))));
    fabric.wait(30);
    let has_bytes = |file: &[u8]| file.windows(CHUNK.len()).any(|it| it == CHUNK);
    assert!(!fabric.disks[unreadable].files().any(|(_, file)| has_bytes(file)));
}

/// Whether the start of a peer that can't read these files is admitted while the fault lasts.
fn goes_on_without(fabric: &mut Fabric, node: usize, area: Area) -> bool {
    fabric.unreadable_at = Some((node, area));
    fabric.start(node);
    fabric.wait(150);
    status(fabric, node).admitted
}

#[test]
fn a_holder_that_lacks_a_chunks_body_or_its_name_too_does_not_let_a_start_go_on_without_it() {
    let goes_on = |knows_name: bool, bug| {
        let (mut fabric, [unreadable, behind, _]) = settled_with(bug);
        fabric.net.loses = Box::new(move |it| {
            let is_repair = it.frame.open().unwrap().protocol == Protocol::Repair;
            it.to == behind && (it.frame.body.ends_with(&CHUNK) || is_repair && !knows_name)
        });
        put(&mut fabric, CHUNK);
        goes_on_without(&mut fabric, unreadable, Area::Chunks)
    };
    assert!(!goes_on(true, None) && goes_on(true, Some("file-spared-without-bodies")));
    assert!(!goes_on(false, None) && goes_on(false, Some("file-spared-before-catching-up")));
}

#[test]
fn one_other_holders_word_does_not_let_a_start_go_on_without_a_file() {
    let goes_on = |bug| {
        let (mut fabric, [unreadable, dead, other]) = settled_with(bug);
        put(&mut fabric, CHUNK);
        for node in (0..PEERS - 1).filter(|it| ![unreadable, other].contains(it)) {
            fabric.peers[node] = None;
            fabric.wait(20);
            for order in [Order::DeclareLost, Order::Remove] {
                fabric.submit(Operation::Order(order(format!("p{node}").into())));
                fabric.wait(30);
            }
        }
        let view = fabric.peers[other].as_ref().unwrap().view().unwrap();
        assert_eq!(view.roster_len(), 2, "p{dead} and the spare are gone");
        goes_on_without(&mut fabric, unreadable, Area::Chunks)
    };
    assert!(!goes_on(None) && goes_on(Some("file-skipped-beside-one-copy")));
}

#[test]
fn a_holder_that_has_a_role_only_in_memory_does_not_let_a_start_go_on_without_it() {
    assert!(!goes_on_beside_a_hung_disk(None), "the file has one of two copies");
    assert!(goes_on_beside_a_hung_disk(Some("file-spared-before-sync")));
}

fn goes_on_beside_a_hung_disk(bug: Option<&'static str>) -> bool {
    let (mut fabric, _) = settled_with(bug);
    let invocation = list("append", r#"{"value":1}"#);
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let owner = view.owner(&invocation.role).unwrap();
    let mut holders = view.slot(invocation.role.slot(view.slot_count())).holders;
    holders.retain(|peer| *peer != owner);
    let [unreadable, hung] = [0, 1].map(|place| holders[place].0 as usize);
    fabric.loading = Some(hung);
    let op = fabric.submit(Operation::Call { invocation, key: None });
    fabric.wait(2);
    assert!(matches!(fabric.outcome(op), Some(Ok(Done::Reply { .. }))));
    let goes_on = goes_on_without(&mut fabric, unreadable, Area::Roles);
    fabric.unreadable_at = None;
    fabric.wait(60);
    assert!(status(&fabric, unreadable).admitted);
    goes_on
}

#[test]
fn a_role_journal_that_a_start_went_on_without_is_removed() {
    let (mut fabric, [node, ..]) = settled();
    let is_journal = |name: &&str| name.starts_with("roles-") && name.ends_with(".log");
    let journals = |fabric: &Fabric| -> Vec<String> {
        let names = fabric.disks[node].files().map(|(name, _)| name.as_str());
        names.filter(is_journal).map(String::from).collect()
    };
    fabric.give(node, Input::Stop);
    fabric.wait(3);
    let before = journals(&fabric);
    fabric.unreadable_at = Some((node, Area::Roles));
    fabric.start(node);
    fabric.wait(150);
    assert!(!before.is_empty());
    assert!(status(&fabric, node).admitted);
    assert!(journals(&fabric).iter().all(|name| !before.contains(name)));
}

#[test]
fn a_start_waits_for_a_dead_holder_until_both_are_declared_lost() {
    let (mut fabric, [unreadable, dead, _]) = settled();
    put(&mut fabric, CHUNK);
    fabric.unreadable_at = Some((unreadable, Area::Chunks));
    fabric.start(unreadable);
    fabric.wait(2);
    fabric.peers[dead] = None;
    for named in [dead, unreadable] {
        fabric.wait(150);
        assert!(!status(&fabric, unreadable).admitted);
        fabric.submit(Operation::Order(Order::DeclareLost(format!("p{named}").into())));
    }
    fabric.wait(30);
    assert!(status(&fabric, unreadable).admitted);
}

#[test]
fn the_number_of_a_segment_that_is_gone_is_not_used_again() {
    let is_new = |bug| {
        let (mut fabric, [node, ..]) = settled_with(bug);
        put(&mut fabric, CHUNK);
        let before = segments(&fabric, node).into_iter().max().unwrap();
        // A marker would keep the number too.
        fabric.disks[node].remove_all("expect-");
        restart_without_segments(&mut fabric, node);
        fabric.wait(10);
        segments(&fabric, node).into_iter().min() > Some(before)
    };
    assert!(is_new(None) && !is_new(Some("segment-reuses-number")));
}

#[test]
fn a_disk_that_was_refilled_long_ago_is_only_doubted_when_its_records_are_void() {
    let (mut fabric, [node, ..]) = settled();
    put(&mut fabric, CHUNK);
    fabric.disks[node] = Disk::new(0);
    fabric.start(node);
    fabric.wait(15);
    assert!(status(&fabric, node).ready);
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().protocol == Protocol::AntiEntropy);
    restart_without_segments(&mut fabric, node);
    for _ in 0..2 {
        fabric.wait(5);
        let slots = status(&fabric, node).slots;
        assert!(slots.doubted > 0 && slots.blank + slots.trusted == 0, "{slots:?}");
        fabric.start(node);
    }
}

#[test]
fn a_slot_that_waits_for_an_operator_is_unavailable() {
    let (mut fabric, [wiped, rebooted, other]) = settled();
    let verdict = |fabric: &Fabric| fabric.peers[other].as_ref().unwrap().health(fabric.now());
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().protocol == Protocol::AntiEntropy);
    fabric.disks[wiped] = Disk::new(0);
    for node in [wiped, rebooted] {
        fabric.start(node);
        fabric.wait(3);
    }
    fabric.net.loses = Box::new(|_| false);
    fabric.wait(15);
    assert!(verdict(&fabric).slots_unavailable > 0);
    assert!(verdict(&fabric).troubles[0].text.contains("declare-lost"));
    fabric.submit(Operation::Order(Order::DeclareLost(format!("p{wiped}").into())));
    fabric.wait(20);
    assert_eq!(verdict(&fabric).condition, Condition::Healthy);
}

#[test]
fn a_takedown_reaches_the_torn_end_of_a_role_journal() {
    let (mut fabric, [node, ..]) = settled();
    fabric.peers[node] = None;
    fabric.disks[node].insert("roles-00000009.log", &[CHUNK]);
    fabric.start(node);
    fabric.wait(10);
    let is_left = |fabric: &Fabric| fabric.disks[node].files().any(|it| it.1.ends_with(&CHUNK));
    assert!(is_left(&fabric));
    fabric.submit(Operation::Order(Order::TakeDown(Hash::of(&CHUNK))));
    fabric.wait(10);
    assert!(!is_left(&fabric));
}
