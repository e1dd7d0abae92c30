//! Peers that start before their volumes are mounted, and orders that name others.

use super::fabric::{CLIENT, Fabric, nodes};
use super::restores::run;
use selvedge_peer::{Condition, Input};
use selvedge_role::{Appended, Call, List};
use selvedge_store::testing::Disk;
use selvedge_types::PeerId;
use selvedge_types::operation::{Operation, Order};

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

#[test]
#[should_panic(expected = "the true folder stays out")]
fn known_issue_a_late_volume_stays_out_once_an_order_has_named_its_peer() {
    let mut fabric = written(5);
    cut_power(&mut fabric);
    let own = std::mem::replace(&mut fabric.disks[0], Disk::new(0));
    nodes(5).for_each(|node| fabric.start(node));
    fabric.wait(20);
    declare_lost(&mut fabric, 0);
    fabric.disks[0] = own;
    fabric.start(0);
    fabric.wait(20);
    assert!(is_listed(&fabric, 0), "the true folder stays out");
}

/// While `p1` is down to be mounted, no vote is to spare, so the empty start of `p2` is admitted too.
#[test]
#[should_panic(expected = "slots wait for folders that are back")]
fn known_issue_two_late_volumes_that_are_mounted_in_turn_need_orders() {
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
        fabric.peers[node] = None;
        fabric.wait(10);
        fabric.disks[node] = own[node].clone();
        fabric.start(node);
        fabric.wait(20);
    }
    assert!(!append_to_all(&mut fabric).contains(&None), "slots wait for folders that are back");
}
