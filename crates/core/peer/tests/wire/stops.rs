//! An orderly stop speaks only for what that very process had loaded and closed.

use super::fabric::{Fabric, list};
use selvedge_peer::Input;
use selvedge_store::testing::{Bench, Disk};
use selvedge_store::{Journal, JournalNotice};
use selvedge_types::disk::Area;
use selvedge_types::net::Protocol;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash, OpId, PeerId};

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

fn settled() -> Fabric {
    settled_with(None)
}

fn settled_with(bug: Option<&'static str>) -> Fabric {
    let mut fabric = Fabric::new(1);
    fabric.bug = bug;
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..4).for_each(|node| fabric.start(node));
    fabric.wait(10);
    fabric
}

fn run(fabric: &mut Fabric, operation: Operation, seconds: usize) -> Option<Done> {
    let op = fabric.submit(operation);
    fabric.wait(seconds);
    fabric.outcome(op).cloned()?.ok()
}

/// One of the two holders of a chunk is stopped, `damage` cuts its segments, given their length
/// before that chunk, and its machine reboots. It and the third holder start, and the other stays away.
fn after_a_cut(
    is_old_release: bool,
    damage: impl Fn(usize) -> usize,
) -> (Fabric, Hash, [usize; 3]) {
    cut(settled(), is_old_release, damage)
}

fn cut(
    mut fabric: Fabric,
    is_old_release: bool,
    damage: impl Fn(usize) -> usize,
) -> (Fabric, Hash, [usize; 3]) {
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
    (fabric, Hash::of(&bytes), [loser, keeper, behind])
}

fn assert_not_denied(fabric: &mut Fabric, hash: Hash) {
    assert_ne!(run(fabric, Operation::Get(hash), 15), Some(Done::Absent), "the chunk was denied");
}

fn the_chunk_is_never_denied(is_old_release: bool, damage: impl Fn(usize) -> usize) {
    let (mut fabric, hash, [loser, keeper, behind]) = after_a_cut(is_old_release, damage);
    assert_not_denied(&mut fabric, hash);
    fabric.start(keeper);
    fabric.wait(30);
    for node in [loser, keeper, behind] {
        assert!(fabric.peers[node].as_ref().unwrap().holds(&hash), "p{node} lacks it");
    }
}

#[test]
fn a_segment_that_is_shorter_than_an_orderly_stop_left_it_is_not_trusted() {
    the_chunk_is_never_denied(false, |_| 0);
    the_chunk_is_never_denied(false, |old| old);
    the_chunk_is_never_denied(false, |old| old.saturating_sub(1000));
}

#[test]
fn a_stop_that_vouches_for_too_much_has_the_chunk_denied() {
    let bugs = [
        ("stop-ignores-files", false),
        ("stop-ignores-lengths", false),
        ("old-stop-vouches-for-chunks", true),
    ];
    for (bug, is_old_release) in bugs {
        let (mut fabric, hash, _) = cut(settled_with(Some(bug)), is_old_release, |old| old);
        assert_eq!(run(&mut fabric, Operation::Get(hash), 15), Some(Done::Absent), "{bug}");
    }
}

#[test]
fn holders_that_end_while_they_load_their_disks_need_no_order_beside_a_dead_one() {
    for is_orderly in [false, true] {
        let mut fabric = settled();
        fabric.boot_records = Some(Default::default());
        let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
        let holders = view.slot(list("", "").role.slot(view.slot_count())).holders;
        let [one, other, dead] = [0, 1, 2].map(|it| holders[it].0 as usize);
        let append = || Operation::Call { invocation: list("append", r#"{"value":7}"#), key: None };
        fabric.peers[dead] = None;
        fabric.wait(15);
        run(&mut fabric, append(), 5).unwrap();
        for node in [one, other] {
            fabric.loading = Some(node);
            fabric.start(node);
            fabric.wait(2);
            if is_orderly {
                stop(&mut fabric, node);
            }
        }
        fabric.loading = None;
        [one, other].into_iter().for_each(|node| fabric.start(node));
        fabric.wait(10);
        assert!(run(&mut fabric, append(), 5).is_some(), "{:?}", fabric.warnings);
        assert!(!fabric.warnings.iter().any(|it| it.contains("not as the last process left it")));
    }
}

/// Ends every process. These then start, and hear nothing of each other for a while.
fn start_apart(fabric: &mut Fabric, nodes: &[usize]) {
    fabric.peers.fill_with(|| None);
    nodes.iter().for_each(|&node| fabric.start(node));
    fabric.net.loses = Box::new(|_| true);
    (0..25).for_each(|_| fabric.step(&mut |_, _| {}));
    fabric.net.loses = Box::new(|_| false);
    assert!(fabric.peers.iter().flatten().all(|peer| !peer.is_listed()));
}

/// A fabric with boot records whose list has a value, and the holders of that.
fn with_a_value() -> (Fabric, [usize; 3]) {
    let mut fabric = settled();
    fabric.boot_records = Some(Default::default());
    (0..4).for_each(|node| fabric.start(node));
    fabric.wait(30);
    let invocation = list("append", r#"{"value":7}"#);
    run(&mut fabric, Operation::Call { invocation, key: None }, 5).unwrap();
    let view = fabric.peers[0].as_ref().unwrap().view().unwrap();
    let holders = view.slot(list("", "").role.slot(view.slot_count())).holders;
    (fabric, [0, 1, 2].map(|it| holders[it].0 as usize))
}

fn read_list(fabric: &mut Fabric) -> Option<Bytes> {
    match run(fabric, Operation::Query(list("read", r#"{"from":0}"#)), 15)? {
        Done::Reply { result, .. } => result.ok(),
        done => panic!("{done:?}"),
    }
}

#[test]
fn holders_that_are_killed_before_their_admission_need_no_order_beside_a_dead_one() {
    let (mut fabric, [.., dead]) = with_a_value();
    let before = read_list(&mut fabric);
    let others = Vec::from_iter((0..4).filter(|&node| node != dead));
    for _ in 0..3 {
        // These end before they have read anything.
        others.iter().for_each(|&node| fabric.start(node));
        start_apart(&mut fabric, &others);
    }
    fabric.wait(15);
    assert!(before.is_some() && read_list(&mut fabric) == before, "{:?}", fabric.warnings);
    assert!(!fabric.warnings.iter().any(|it| it.contains("not as the last process left it")));
}

#[test]
fn kills_at_any_moment_of_a_start_cost_no_vote_and_no_slot_beside_a_dead_peer() {
    for (is_orderly, loads_slowly) in [(false, false), (true, false), (false, true)] {
        let (mut fabric, [victim, _, dead]) = with_a_value();
        let before = read_list(&mut fabric);
        fabric.peers[dead] = None;
        fabric.wait(15);
        for moments in 0..90 {
            if is_orderly {
                stop(&mut fabric, victim);
            }
            // It is admitted before it has read its slots.
            fabric.loading = loads_slowly.then_some(victim);
            for _ in 0..3 {
                fabric.fuse = Some((victim, moments));
                fabric.start(victim);
                (0..20).for_each(|_| fabric.step(&mut |_, _| {}));
            }
            (fabric.fuse, fabric.loading) = (None, None);
            fabric.start(victim);
            fabric.wait(2);
            let status = fabric.peers[victim].as_ref().unwrap().status(fabric.now());
            let doubts = status.slots.doubted + status.slots.blank;
            assert!(status.admitted && doubts == 0, "{moments}, {is_orderly}: {:?}", status.slots);
        }
        assert!(before.is_some() && read_list(&mut fabric) == before, "{:?}", fabric.warnings);
        assert!(!fabric.warnings.iter().any(|it| it.contains("not as the last process left it")));
    }
}

/// A gateway finishes its requests before its peer stops.
#[test]
#[should_panic(expected = "the call still waits")]
fn known_issue_a_call_waits_out_its_time_if_the_other_peers_stop_before_they_are_admitted() {
    let (mut fabric, [first, others @ ..]) = with_a_value();
    start_apart(&mut fabric, &[0, 1, 2, 3]);
    let (op, invocation) = (OpId(1 << 40), list("append", r#"{"value":8}"#));
    fabric.give(first, Input::Submit { op, operation: Operation::Call { invocation, key: None } });
    others.into_iter().for_each(|node| _ = fabric.give(node, Input::Stop));
    fabric.wait(8);
    let has_waited = fabric.outcome(op).is_none();
    fabric.wait(4);
    assert!(fabric.outcome(op).is_some());
    assert!(!has_waited, "the call still waits");
}

#[test]
fn a_record_that_was_passed_on_still_shows_a_rollback() {
    for is_passed_on_first in [false, true] {
        let (mut fabric, [loser, behind, dead]) = with_a_value();
        let earlier = fabric.disks[loser].clone();
        fabric.net.loses = Box::new(move |packet| {
            packet.to == behind && packet.frame.open().unwrap().protocol == Protocol::Replication
        });
        let invocation = list("append", r#"{"value":8}"#);
        run(&mut fabric, Operation::Call { invocation, key: None }, 1).unwrap();
        let others = Vec::from_iter((0..4).filter(|&node| node != dead));
        if is_passed_on_first {
            start_apart(&mut fabric, &others);
        }
        fabric.disks[loser].remove_all("roles-");
        for (name, bytes) in earlier.files().filter(|(name, _)| name.starts_with("roles-")) {
            fabric.disks[loser].insert(name, &[Bytes::copy_from_slice(bytes)]);
        }
        fabric.net.loses = Box::new(|_| false);
        (0..2).for_each(|_| start_apart(&mut fabric, &others));
        fabric.wait(15);
        assert_eq!(read_list(&mut fabric), None);
        assert!(fabric.warnings.iter().any(|it| it.contains("not as the last process left it")));
    }
}

/// Makes the stop's list of segments what the released builds write. They make no markers either.
fn drop_the_ends(disk: &mut Disk) {
    disk.remove_all("expect-");
    let mut bench = Bench { disk: disk.clone(), ..Bench::new(1) };
    let mut journal =
        Journal::open(&mut bench.cx(), Area::Roles, "roles", selvedge_store::Tuning::default());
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
fn an_older_releases_stop_does_not_vouch_for_a_segment_that_is_cut_short() {
    the_chunk_is_never_denied(true, |_| 0);
    the_chunk_is_never_denied(true, |old| old);
}

#[test]
fn the_doubt_about_an_older_releases_segments_outlasts_a_stop_and_the_grace_time() {
    let (mut fabric, hash, [loser, keeper, _]) = after_a_cut(true, |old| old);
    stop(&mut fabric, loser);
    fabric.start(loser);
    fabric.wait(10);
    assert_not_denied(&mut fabric, hash);
    let is_out = |fabric: &Fabric| {
        let view = fabric.peers[loser].as_ref().unwrap().view().unwrap();
        view.member(PeerId(keeper as _)).unwrap().out
    };
    while !is_out(&fabric) {
        fabric.wait(10);
    }
    fabric.wait(60);
    fabric.start(keeper);
    fabric.wait(30);
    assert!(matches!(run(&mut fabric, Operation::Get(hash), 5), Some(Done::Chunk(_))));
}

#[test]
fn a_crash_in_that_doubt_keeps_the_doubt_and_the_roles() {
    let (mut fabric, hash, [loser, ..]) = after_a_cut(true, |old| old);
    fabric.boot_records = Some(Default::default());
    stop(&mut fabric, loser);
    for _ in 0..3 {
        fabric.start(loser);
        fabric.wait(10);
        assert_not_denied(&mut fabric, hash);
        let slots = fabric.peers[loser].as_ref().unwrap().status(fabric.now()).slots;
        assert_eq!((slots.doubted, slots.blank), (0, 0));
    }
}

#[test]
fn a_move_that_waits_for_that_doubt_makes_no_peer_unready() {
    let (mut fabric, ..) = after_a_cut(true, |old| old);
    let statuses = |fabric: &Fabric| {
        Vec::from_iter(fabric.peers.iter().flatten().map(|peer| peer.status(fabric.now())))
    };
    while statuses(&fabric).iter().all(|it| it.slots.moving == 0) {
        fabric.wait(10);
    }
    fabric.wait(60);
    assert!(statuses(&fabric).iter().any(|it| it.slots.blank > 0), "no move waits");
    statuses(&fabric).iter().for_each(|it| assert_eq!(it.not_ready_because, None));
}

#[test]
fn roles_and_writes_go_on_during_that_doubt_and_an_order_ends_it() {
    let (mut fabric, hash, [loser, keeper, _]) = after_a_cut(true, |old| old);
    for number in 0..16 {
        let mut invocation = list("append", r#"{"value":7}"#);
        invocation.role = format!("list/{number}").parse().unwrap();
        let put = Operation::Put { bytes: Bytes::from(vec![number; 10]), fence: None };
        for operation in [Operation::Call { invocation, key: None }, put] {
            assert!(run(&mut fabric, operation, 1).is_some());
        }
    }
    let status = fabric.peers[loser].as_ref().unwrap().status(fabric.now());
    let name = format!("p{keeper}");
    assert!(status.ready && status.waiting.iter().any(|it| it.waits_for == [name.as_str()]));
    run(&mut fabric, Operation::Order(Order::DeclareLost(name.into())), 10).unwrap();
    assert_eq!(run(&mut fabric, Operation::Get(hash), 5), Some(Done::Absent));
}

#[test]
fn peers_that_all_upgrade_at_once_need_no_order_beside_one_that_was_wiped_or_long_gone() {
    let wipe: fn(&mut Fabric) = |fabric| fabric.disks[3] = Disk::new(0);
    for (is_gone, damage) in [(false, None), (false, Some(wipe)), (true, None)] {
        let (mut fabric, nodes) = (settled(), if is_gone { 0..3 } else { 0..4 });
        fabric.peers[3].take_if(|_| is_gone);
        fabric.wait(20);
        nodes.clone().for_each(|node| _ = fabric.give(node, Input::Stop));
        fabric.wait(10);
        nodes.clone().for_each(|node| drop_the_ends(&mut fabric.disks[node]));
        damage.into_iter().for_each(|damage| damage(&mut fabric));
        nodes.clone().for_each(|node| fabric.start(node));
        fabric.wait(20);
        for node in nodes {
            let status = fabric.peers[node].as_ref().unwrap().status(fabric.now());
            assert!(status.ready && status.waiting.is_empty(), "p{node}: {status:?}");
        }
        assert_eq!(run(&mut fabric, Operation::Get(Hash::of(b"no")), 1), Some(Done::Absent));
    }
}
