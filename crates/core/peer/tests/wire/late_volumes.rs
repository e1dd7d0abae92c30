//! Peers that start before their volumes are mounted, and orders that name others.

use super::fabric::{CLIENT, Fabric, nodes};
use super::restores::run;
use selvedge_peer::{Condition, Input};
use selvedge_repair::health::{Cause, Trouble, Verdict};
use selvedge_role::{Appended, Call, List};
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Bytes, Hash, PeerId, SmolStr};

const LISTS: u32 = 40;

/// The index that each list gives to one more value, unless the call fails.
fn append_to_all(fabric: &mut Fabric) -> Vec<Option<u64>> {
    fabric.start(CLIENT);
    let one = || serde_json::from_str("1").unwrap();
    let call = |list| List::at(list).append(one()).into_operation().unwrap();
    let ops = Vec::from_iter((0..LISTS).map(|list| fabric.submit(call(list))));
    while ops.iter().any(|&op| fabric.outcome(op).is_none()) {
        fabric.wait(1);
    }
    let index = |op| Call::<Appended>::decode_outcome(fabric.outcome(op)?.clone()).ok();
    ops.into_iter().map(|op| index(op).map(|it| it.index)).collect()
}

#[track_caller]
fn assert_all_have(fabric: &mut Fabric, values: u64) {
    assert_eq!(append_to_all(fabric), [Some(values); LISTS as usize]);
}

/// A fabric whose lists have one value.
fn written(size: usize) -> Fabric {
    let mut fabric = Fabric::of_size(1, size, 64);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    nodes(size).for_each(|node| fabric.start(node));
    fabric.wait(10);
    assert_all_have(&mut fabric, 0);
    fabric.wait(1);
    fabric
}

fn cut_power(fabric: &mut Fabric) {
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
}

fn declare_lost(fabric: &mut Fabric, node: usize) {
    fabric.start(CLIENT);
    run(fabric, Operation::Order(Order::DeclareLost(format!("p{node}").into()))).unwrap();
    fabric.wait(20);
}

fn is_listed(fabric: &Fabric, node: usize) -> bool {
    fabric.peers[node].as_ref().unwrap().is_listed()
}

/// Starts `late` on empty folders, and then on their own. So many may be `admitted` meanwhile.
fn mount_late(
    fabric: &mut Fabric,
    size: usize,
    late: &[usize],
    empty_after: usize,
    admitted: usize,
) {
    let own = fabric.disks.clone();
    nodes(size).filter(|it| !late.contains(it)).for_each(|node| fabric.start(node));
    fabric.wait(empty_after);
    for &node in late {
        fabric.disks[node] = Disk::new(0);
        fabric.start(node);
    }
    fabric.wait(20);
    let health = fabric.peers[size - 1].as_ref().unwrap().health(fabric.now());
    let held = Vec::from_iter(late.iter().copied().filter(|&it| !is_listed(fabric, it)));
    assert!(held.len() + admitted >= late.len(), "{size}, {late:?}");
    for node in held {
        let status = fabric.peers[node].as_ref().unwrap().status(fabric.now());
        assert!(status.not_ready_because.unwrap().contains("Mount its volume"));
        let says = format!("p{node} is down: it has started on an empty folder");
        assert!(health.troubles.iter().any(|it| it.text.starts_with(&says)), "{health:?}");
    }
    for &node in late {
        fabric.disks[node] = own[node].clone();
        fabric.start(node);
        fabric.wait(20);
    }
}

#[test]
fn slots_go_on_with_no_order_once_late_volumes_are_mounted_after_a_power_cut() {
    let cases: [(_, &[_]); 6] =
        [(2, &[0]), (3, &[0]), (3, &[1]), (5, &[0]), (5, &[2]), (5, &[0, 3])];
    for ((size, late), after) in cases.into_iter().flat_map(|it| [(it, 0), (it, 20)]) {
        let mut fabric = written(size);
        cut_power(&mut fabric);
        mount_late(&mut fabric, size, late, after, 0);
        assert_all_have(&mut fabric, 1);
    }
}

#[test]
fn two_volumes_that_are_late_after_an_orderly_stop_need_no_order() {
    let all_serve = |bug| {
        let mut fabric = written(5);
        for node in 0..5 {
            fabric.give(node, Input::Stop);
        }
        fabric.wait(5);
        cut_power(&mut fabric);
        fabric.bug = bug;
        mount_late(&mut fabric, 5, &[0, 1], 0, 2);
        append_to_all(&mut fabric) == [Some(1); LISTS as usize]
    };
    assert!(all_serve(None));
    assert!(!all_serve(Some("empty-start-replaces-folder")));
}

#[test]
fn a_replaced_disk_refills_unattended_once_the_others_have_caught_up_since_their_reboots() {
    let mut fabric = written(3);
    for node in [0, 1] {
        fabric.start(node);
        fabric.wait(20);
    }
    fabric.disks[2] = Disk::new(0);
    fabric.start(2);
    fabric.wait(2);
    assert!(is_listed(&fabric, 2));
    fabric.wait(30);
    let health = fabric.peers[0].as_ref().unwrap().health(fabric.now());
    assert_eq!(health.condition, Condition::Healthy);
}

#[test]
fn a_peer_that_is_held_back_says_that_slots_cannot_serve() {
    for size in [3, 5] {
        let mut fabric = written(size);
        cut_power(&mut fabric);
        fabric.disks[0] = Disk::new(0);
        nodes(size).for_each(|node| fabric.start(node));
        fabric.wait(20);
        let [own, other] = [0, 1].map(|it| fabric.peers[it].as_ref().unwrap().health(fabric.now()));
        assert_eq!([own.condition, other.condition], [Condition::Unavailable; 2]);
        assert!(own.slots_unavailable >= other.slots_unavailable, "{own:?}");
    }
}

#[test]
fn the_order_that_names_an_empty_start_admits_it() {
    for size in [2, 3, 5] {
        let mut fabric = written(size);
        cut_power(&mut fabric);
        fabric.disks[0] = Disk::new(0);
        nodes(size).for_each(|node| fabric.start(node));
        fabric.wait(20);
        declare_lost(&mut fabric, 0);
        assert!(is_listed(&fabric, 0));
        assert_all_have(&mut fabric, 1);
    }
}

/// `p0` misses a value, and `p3` dies with all the others. `p1` and `p2` start on empty folders or on old
/// copies, and `p3` is declared lost. Gives how many values each list has once they are on their own.
fn after_an_order_for_another(is_copy: bool, bug: Option<&'static str>) -> Vec<Option<u64>> {
    let mut fabric = written(7);
    let old = fabric.disks.clone();
    for node in [1, 2] {
        fabric.start(node);
        fabric.wait(20);
    }
    fabric.peers[0] = None;
    fabric.wait(10);
    assert_all_have(&mut fabric, 1);
    cut_power(&mut fabric);
    let own = fabric.disks.clone();
    for node in [1, 2] {
        fabric.disks[node] = if is_copy { old[node].clone() } else { Disk::new(0) };
    }
    fabric.bug = bug;
    nodes(7).filter(|&it| it != 3).for_each(|node| fabric.start(node));
    fabric.wait(10);
    declare_lost(&mut fabric, 3);
    // Callers go on, and would run the lists on without that value.
    fabric.start(CLIENT);
    for list in 0..LISTS {
        fabric.submit(Operation::Query(selvedge_types::operation::Invocation {
            role: format!("list/{list}").parse().unwrap(),
            ..super::fabric::list("read", "{}")
        }));
    }
    fabric.wait(15);
    let view = fabric.peers[4].as_ref().unwrap().view().unwrap();
    assert!(view.is_given_up(PeerId(3)));
    for node in [1, 2] {
        fabric.disks[node] = own[node].clone();
        fabric.start(node);
    }
    fabric.wait(20);
    let orders: &[_] = if is_copy || bug.is_some() { &[1, 2, 3] } else { &[3] };
    orders.iter().for_each(|&node| declare_lost(&mut fabric, node));
    append_to_all(&mut fabric)
}

#[test]
fn an_order_gives_up_no_call_that_another_peers_late_volume_has() {
    let whole = [Some(2); LISTS as usize];
    assert_eq!(after_an_order_for_another(false, None), whole);
    assert_eq!(after_an_order_for_another(false, Some("empty-start-replaces-folder")), whole);
    assert_eq!(after_an_order_for_another(true, None), whole);
    assert!(
        after_an_order_for_another(true, Some("order-covers-unnamed-folder")).contains(&Some(1))
    );
}

/// It may have been given an old disk since, and then only the named peer has what the two had.
#[test]
#[should_panic(expected = "the order must be given again")]
fn known_issue_an_order_does_not_cover_the_reboot_of_a_holder_that_was_down_at_it() {
    let mut fabric = written(5);
    fabric.peers[..2].fill_with(|| None);
    fabric.wait(10);
    declare_lost(&mut fabric, 0);
    fabric.start(1);
    fabric.wait(20);
    assert!(!append_to_all(&mut fabric).contains(&None), "the order must be given again");
}

fn chunks() -> impl Iterator<Item = Bytes> {
    (0..20).map(|it| format!("chunk {it}").into())
}

/// `p4` misses a value and some chunks, and all stop. `p1` and `p2` start on empty folders and are declared
/// lost, and the lists go on. Gives the true folders.
fn after_orders_for_late_volumes(is_orderly: bool) -> (Fabric, Vec<Disk>) {
    let mut fabric = written(5);
    fabric.peers[4] = None;
    fabric.wait(10);
    assert_all_have(&mut fabric, 1);
    for bytes in chunks() {
        run(&mut fabric, Operation::Put { bytes, fence: None }).unwrap();
    }
    for node in [1, 2].into_iter().filter(|_| is_orderly) {
        fabric.give(node, Input::Stop);
        fabric.wait(5);
    }
    cut_power(&mut fabric);
    let own = fabric.disks.clone();
    fabric.disks[1..3].fill_with(|| Disk::new(0));
    nodes(5).for_each(|node| fabric.start(node));
    fabric.wait(20);
    [1, 2].into_iter().for_each(|node| declare_lost(&mut fabric, node));
    assert!(append_to_all(&mut fabric).contains(&Some(1)), "only those two had some values");
    (fabric, own)
}

fn mount(fabric: &mut Fabric, own: &[Disk]) {
    for node in [1, 2] {
        fabric.disks[node] = own[node].clone();
        fabric.start(node);
        fabric.wait(30);
    }
}

/// Whether `disk` has a copy of each file of the roles of `old`.
pub fn keeps_roles_of(disk: &Disk, old: &Disk) -> bool {
    let mut roles =
        old.files().filter(|it| it.0.starts_with("roles-") && !it.1.is_empty()).peekable();
    let is_kept = |(name, bytes): (&SmolStr, &[u8])| {
        disk.files().any(|it| it.0.starts_with("kept-") && it.0.ends_with(&**name) && it.1 == bytes)
    };
    roles.peek().is_some() && roles.all(is_kept)
}

#[test]
fn late_volumes_that_orders_gave_up_bring_their_chunks_back_and_keep_their_calls_in_sight() {
    for is_orderly in [false, true] {
        let (mut fabric, own) = after_orders_for_late_volumes(is_orderly);
        mount(&mut fabric, &own);
        for bytes in chunks() {
            assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&bytes))), Ok(Done::Chunk(bytes)));
        }
        let health = |fabric: &Fabric| fabric.peers[0].as_ref().unwrap().health(fabric.now());
        for node in [1, 2] {
            fabric.start(node);
            fabric.wait(30);
            assert!(is_listed(&fabric, node) && keeps_roles_of(&fabric.disks[node], &own[node]));
            let Verdict { condition, troubles, .. } = health(&fabric);
            let names_it =
                |it: &Trouble| it.cause == Cause::KeptRoles && it.peer == format!("p{node}");
            assert!(
                condition == Condition::Degraded && troubles.iter().any(names_it),
                "{troubles:?}"
            );
            fabric.disks[node].remove_all("kept-");
        }
        fabric.wait(15);
        assert_eq!(health(&fabric).condition, Condition::Healthy);
    }
}

#[test]
fn such_a_volume_joins_only_with_its_roles_kept_whenever_its_start_is_cut_short() {
    let (mut fabric, own) = after_orders_for_late_volumes(false);
    fabric.disks[1] = own[1].clone();
    fabric.waits = |it| it.op.changed_file().is_some_and(|name| name.starts_with("kept-"));
    fabric.start(1);
    fabric.wait(20);
    assert!(!is_listed(&fabric, 1));
    fabric.waits = |_| false;
    for moments in (0..400).step_by(3) {
        fabric.fuse = Some((1, moments));
        fabric.start(1);
        fabric.wait(1);
        fabric.peers[1] = None;
        fabric.disks[1].crash();
    }
    fabric.fuse = None;
    fabric.start(1);
    fabric.wait(30);
    assert!(is_listed(&fabric, 1) && keeps_roles_of(&fabric.disks[1], &own[1]));
}

#[test]
#[should_panic(expected = "calls are only in the kept files")]
fn known_issue_calls_that_an_order_gave_up_do_not_return_to_their_roles() {
    let (mut fabric, own) = after_orders_for_late_volumes(false);
    mount(&mut fabric, &own);
    assert!(!append_to_all(&mut fabric).contains(&Some(2)), "calls are only in the kept files");
}

#[test]
#[should_panic(expected = "calls have vanished under healthy")]
fn known_issue_peers_that_were_only_off_at_their_orders_keep_no_copy_of_their_roles() {
    let mut fabric = written(5);
    fabric.peers[4] = None;
    fabric.wait(10);
    assert_all_have(&mut fabric, 1);
    cut_power(&mut fabric);
    [0, 3, 4].into_iter().for_each(|node| fabric.start(node));
    fabric.wait(20);
    [1, 2].into_iter().for_each(|node| declare_lost(&mut fabric, node));
    assert!(append_to_all(&mut fabric).contains(&Some(1)), "only those two had some values");
    let own = fabric.disks.clone();
    mount(&mut fabric, &own);
    let health = fabric.peers[0].as_ref().unwrap().health(fabric.now());
    assert_ne!(health.condition, Condition::Healthy, "calls have vanished under healthy");
}

#[test]
fn one_late_volume_needs_no_order_though_another_holder_is_still_off() {
    for size in [5, 7] {
        let mut fabric = written(size);
        [1, 3].into_iter().for_each(|node| fabric.peers[node] = None);
        fabric.wait(20);
        assert_eq!(fabric.peers[0].as_ref().unwrap().view().unwrap().up_count(), size - 2);
        let own = std::mem::replace(&mut fabric.disks[3], Disk::new(0));
        fabric.start(3);
        fabric.wait(10);
        fabric.disks[3] = own;
        [1, 3].into_iter().for_each(|node| fabric.start(node));
        fabric.wait(20);
        assert_all_have(&mut fabric, 1);
    }
}

#[test]
fn a_replaced_disk_refills_unattended_though_another_holder_stays_off() {
    let mut fabric = written(5);
    [1, 3].into_iter().for_each(|node| fabric.peers[node] = None);
    fabric.wait(10);
    fabric.disks[3] = Disk::new(0);
    fabric.start(3);
    fabric.wait(70);
    assert!(is_listed(&fabric, 3));
}

#[test]
#[should_panic(expected = "three of five run, and nothing serves")]
fn known_issue_a_replaced_disk_that_waits_for_a_fellow_is_missed_by_the_majority() {
    let mut fabric = written(5);
    [1, 3].into_iter().for_each(|node| fabric.peers[node] = None);
    fabric.wait(10);
    fabric.disks[3] = Disk::new(0);
    fabric.start(3);
    fabric.wait(30);
    fabric.peers[4] = None;
    fabric.wait(70);
    let serves = append_to_all(&mut fabric).iter().any(Option::is_some);
    assert!(serves, "three of five run, and nothing serves");
}

/// The empty start of `p1` is admitted. Says whether all lists serve if it is down for so long to be mounted.
fn serve_once_mounted_in_turn(seconds: usize, is_orderly: bool) -> bool {
    let mut fabric = written(5);
    fabric.give(4, Input::Stop);
    fabric.wait(10);
    assert_all_have(&mut fabric, 1);
    for node in 0..4 {
        fabric.give(node, Input::Stop);
    }
    fabric.wait(5);
    cut_power(&mut fabric);
    let own = fabric.disks.clone();
    fabric.disks[1..3].fill_with(|| Disk::new(0));
    nodes(5).for_each(|node| fabric.start(node));
    fabric.wait(20);
    for node in [1, 2] {
        if is_orderly {
            fabric.give(node, Input::Stop);
            fabric.wait(2);
        }
        fabric.peers[node] = None;
        fabric.wait(seconds);
        fabric.disks[node] = own[node].clone();
        fabric.start(node);
        fabric.wait(20);
    }
    !append_to_all(&mut fabric).contains(&None)
}

#[test]
fn two_late_volumes_that_are_soon_mounted_in_turn_need_no_order() {
    assert!(serve_once_mounted_in_turn(10, false));
    assert!(serve_once_mounted_in_turn(10, true));
}

/// The empty start of `p2` stops waiting for `p1`, and is admitted too.
#[test]
#[should_panic(expected = "slots wait for folders that are back")]
fn known_issue_two_late_volumes_that_are_mounted_in_turn_need_orders() {
    assert!(serve_once_mounted_in_turn(70, false), "slots wait for folders that are back");
}
