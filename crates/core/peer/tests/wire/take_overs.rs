//! Fabrics that go on by `take-over`, with their peers at each other's addresses.

use super::fabric::{CLIENT, Fabric, PEERS, endpoint};
use super::restores::{CHUNK, run, settled};
use super::strays::{assert_whole, backed_up, restore_as, take_down_and_end};
use selvedge_peer::describe;
use selvedge_store::testing::Disk;
use selvedge_testkit::{Packet, address};
use selvedge_types::dating::Stamp;
use selvedge_types::directive::{Directive, TakeOver, TakingOver};
use selvedge_types::net::{Access, Frame, Sender};
use selvedge_types::operation::{Done, Operation, Order, Topic};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Bytes, Duration, Hash, History, OpId};

const SPARE: usize = PEERS - 1;

/// What the peer on `node` answers to `directive`.
pub fn direct<T: serde::de::DeserializeOwned>(
    fabric: &mut Fabric,
    node: usize,
    directive: Directive,
) -> T {
    let request = Request::new(OpId(1), RequestKind::Inspect(Topic::Directive(directive.into())));
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    let sent = fabric.receive(node, endpoint(CLIENT), Access::Admin, frame).sends;
    let answer = sent.iter().find(|it| it.to == endpoint(CLIENT)).expect("it answers");
    serde_json::from_slice(&answer.frame.body).unwrap()
}

/// So many seconds from now, on the clock of the peer on `node`.
pub fn in_seconds(fabric: &Fabric, node: usize, seconds: u64) -> Stamp {
    fabric.peers[node].as_ref().unwrap().stamp(fabric.now().time + Duration::from_secs(seconds))
}

fn order(fabric: &mut Fabric, node: usize, accepts_loss: bool) -> Directive {
    let (id, until) = (fabric.rng.u64(), in_seconds(fabric, node, 20));
    Directive::TakeOver(TakeOver { id, until, accepts_loss, addresses: Vec::new() })
}

fn give(fabric: &mut Fabric, node: usize, accepts_loss: bool) -> TakingOver {
    let order = order(fabric, node, accepts_loss);
    loop {
        match direct(fabric, node, order.clone()) {
            TakingOver::UnderWay => fabric.wait(1),
            ended => return ended,
        }
    }
}

#[track_caller]
fn take_over(fabric: &mut Fabric, node: usize) {
    let ended = give(fabric, node, false);
    assert!(matches!(ended, TakingOver::Begun { .. }), "{ended:?}");
    fabric.wait(40);
}

#[track_caller]
fn assert_refused(ended: TakingOver, cause: &str) {
    assert!(matches!(&ended, TakingOver::Refused(it) if it.contains(cause)), "{ended:?}");
}

/// Ends every process, and moves each peer's folder to the next machine.
fn move_all(fabric: &mut Fabric) {
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    fabric.disks.rotate_right(1);
    fabric.names.rotate_right(1);
}

/// A fabric with the chunk, whose peers all wait on the machines from 1 on.
fn moved() -> Fabric {
    let (mut fabric, _) = backed_up();
    move_all(&mut fabric);
    (1..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(10);
    fabric
}

fn histories(fabric: &Fabric) -> Vec<History> {
    fabric.peers.iter().flatten().map(|peer| peer.history()).collect()
}

#[track_caller]
fn assert_one_new_history(fabric: &mut Fabric) {
    let all = histories(fabric);
    assert!(all.iter().all(|it| *it == all[0] && it.restored_in().is_some()), "{all:?}");
    assert_whole(fabric);
    assert_eq!(fabric.fatal, [""; 0]);
}

#[test]
fn peers_that_have_all_moved_wait_and_name_the_order_and_then_have_everything() {
    let mut fabric = moved();
    fabric.wait(60);
    for peer in fabric.peers.iter().flatten() {
        let status = peer.status(fabric.now());
        assert!(!status.admitted && status.not_ready_because.unwrap().contains("take-over"));
    }
    assert_eq!(give(&mut fabric, 2, false), TakingOver::Begun { absent: Vec::new() });
    fabric.wait(15);
    assert_one_new_history(&mut fabric);
    for peer in fabric.peers.iter().flatten() {
        assert_eq!(peer.status(fabric.now()).other_histories, [""; 0], "all took part");
    }
}

#[test]
fn a_take_over_ends_though_most_of_its_party_are_on_empty_folders() {
    let mut fabric = Fabric::of_size(1, 3, 4);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    (0..3).for_each(|node| fabric.start(node));
    fabric.wait(10);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric.wait(5);
    for (from, to) in [(0, 3), (1, 4)] {
        (fabric.peers[from], fabric.names[to]) = (None, from);
        fabric.start(to);
    }
    fabric.wait(15);
    assert_refused(give(&mut fabric, 2, false), "--accept-data-loss");
    assert_eq!(give(&mut fabric, 2, true), TakingOver::Begun { absent: Vec::new() });
    fabric.wait(15);
    fabric.start(CLIENT);
    for name in ["p0", "p1"] {
        run(&mut fabric, Operation::Order(Order::DeclareLost(name.into()))).unwrap();
    }
    fabric.wait(30);
    assert_one_new_history(&mut fabric);
}

#[test]
fn an_old_folder_with_a_majority_and_its_successor_name_each_other_if_a_seed_joins_them() {
    let mut fabric = Fabric::alone(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.wait(5);
    let old = fabric.disks[0].clone();
    move_all(&mut fabric);
    fabric.start(1);
    fabric.wait(10);
    take_over(&mut fabric, 1);
    // It is heard only once it serves.
    fabric.net.loses = Box::new(|it| it.frame.open().unwrap().sender.peer.is_none() && it.to != 0);
    (fabric.disks[0], fabric.names[0]) = (old, 0);
    fabric.start(0);
    for _ in 0..3 {
        fabric.wait(40);
        for peer in fabric.peers.iter().flatten() {
            let status = peer.status(fabric.now());
            assert!(status.majority && status.other_histories.len() == 1, "{status:?}");
        }
    }
}

#[test]
fn a_fabric_of_one_moves() {
    let mut fabric = Fabric::alone(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.wait(5);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    move_all(&mut fabric);
    fabric.start(1);
    fabric.wait(10);
    take_over(&mut fabric, 1);
    assert_one_new_history(&mut fabric);
}

#[test]
fn peers_that_run_on_take_a_moved_one_in_beside_a_dead_one() {
    for (dead, leader) in [(0, 2), (2, SPARE), (3, 0)] {
        let (mut fabric, _) = backed_up();
        (fabric.peers[dead], fabric.peers[1]) = (None, None);
        (fabric.disks[SPARE], fabric.names[SPARE]) = (fabric.disks[1].clone(), 1);
        fabric.start(SPARE);
        fabric.wait(30);
        let absent = vec![format!("p{dead}").into()];
        // The mover has crashed, so its folder could be an old one.
        assert_refused(give(&mut fabric, leader, false), "not stopped in order");
        assert_eq!(give(&mut fabric, leader, true), TakingOver::Begun { absent });
        fabric.wait(20);
        run(&mut fabric, Operation::Order(Order::CreatePin { name: "a".into(), fence: None }))
            .unwrap();

        // The folder that it has left out is of the old history.
        fabric.start(dead);
        let mut causes = Vec::new();
        for _ in 0..1000 {
            fabric.step(&mut |fabric, _| {
                if let Some(cause) = fabric.fatal.pop() {
                    fabric.peers[dead] = None;
                    causes.push(cause);
                }
            });
        }
        assert!(causes.len() == 1 && causes[0].contains("was taken over"), "{causes:?}");
        fabric.start(CLIENT);
        run(&mut fabric, Operation::Order(Order::DeclareLost(format!("p{dead}").into()))).unwrap();
        fabric.wait(20);
        assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
    }
}

#[test]
fn a_fabric_with_its_majority_refuses_it_from_a_member_and_from_a_copy_and_so_the_second_time() {
    let (mut fabric, _) = backed_up();
    (fabric.disks[SPARE], fabric.names[SPARE]) = (fabric.disks[1].clone(), 1);
    assert_refused(give(&mut fabric, 0, true), "has a majority");
    fabric.net.loses = Box::new(|it| describe(&it.frame).unwrap().contains("HasMajority"));
    fabric.start(SPARE);
    fabric.wait(5);
    assert_refused(give(&mut fabric, SPARE, true), "has a majority");
    assert!(histories(&fabric).iter().all(|it| it.restored_in().is_none() && !it.is_pending()));

    let mut fabric = moved();
    take_over(&mut fabric, 1);
    let before = histories(&fabric);
    assert_refused(give(&mut fabric, 3, true), "has a majority");
    assert_eq!(histories(&fabric), before);
}

#[test]
fn it_needs_a_majority_and_enough_holders_of_every_slot_and_changes_nothing_without_them() {
    let mut fabric = moved();
    let before = histories(&fabric)[0];
    (fabric.peers[3], fabric.peers[4]) = (None, None);
    assert_refused(give(&mut fabric, 1, true), "only 2 of 4");
    fabric.disks[3] = Disk::new(0);
    fabric.start(3);
    fabric.wait(5);
    assert_refused(give(&mut fabric, 1, false), "--accept-data-loss");
    assert!(histories(&fabric).iter().all(|it| *it == before));
    fabric.start(4);
    assert_eq!(give(&mut fabric, 1, true), TakingOver::Begun { absent: Vec::new() });
    fabric.wait(40);
    assert!(fabric.peers.iter().flatten().all(|peer| peer.has_majority(fabric.now().time)));
}

#[test]
fn two_processes_of_one_peer_are_refused() {
    let mut fabric = moved();
    (fabric.disks[0], fabric.names[0]) = (fabric.disks[2].clone(), fabric.names[2]);
    fabric.start(0);
    fabric.wait(5);
    assert_refused(give(&mut fabric, 1, true), "p1 runs both");
}

#[test]
fn an_order_or_a_step_of_it_that_comes_late_changes_nothing() {
    let mut fabric = moved();
    let (before, late) = (histories(&fabric), order(&mut fabric, 1, false));
    fabric.wait(21);
    assert_refused(direct(&mut fabric, 1, late), "too late");

    let held = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let holder = held.clone();
    fabric.net.loses = Box::new(move |packet: &Packet| {
        let is_held = describe(&packet.frame).unwrap().contains("Enlist");
        holder.borrow_mut().extend(is_held.then(|| packet.clone()));
        is_held
    });
    assert_refused(give(&mut fabric, 1, false), "in time");
    assert!(!held.borrow().is_empty());
    held.take().into_iter().for_each(|packet| fabric.deliver(packet));
    fabric.wait(10);
    assert_eq!(histories(&fabric)[1..], before[1..]);
}

#[test]
fn two_orders_at_once_make_one_history() {
    for lag in [0, 1, 13, 14, 27, 40] {
        let mut fabric = moved();
        for node in [1, 3] {
            let order = order(&mut fabric, node, false);
            direct::<TakingOver>(&mut fabric, node, order);
            (0..lag).for_each(|_| fabric.step(&mut |_, _| {}));
        }
        fabric.wait(40);
        assert_one_new_history(&mut fabric);
    }
}

#[test]
fn an_order_that_a_crash_cuts_off_at_any_frame_is_finished_by_the_next() {
    for (case, crash_at) in (1..330).step_by(11).enumerate() {
        let mut fabric = moved();
        let order = order(&mut fabric, 1, false);
        direct::<TakingOver>(&mut fabric, 1, order);
        let (crashed, mut frames) = ([1..2, 3..4, 1..PEERS][case % 3].clone(), 0);
        while frames < crash_at {
            fabric.step(&mut |fabric, _| {
                frames += 1;
                if frames == crash_at {
                    for node in crashed.clone() {
                        fabric.disks[node].crash();
                        fabric.start(node);
                    }
                }
            });
        }
        fabric.wait(25);
        if !fabric.peers.iter().flatten().any(|peer| peer.has_majority(fabric.now().time)) {
            take_over(&mut fabric, 2);
        }
        fabric.wait(15);
        assert_one_new_history(&mut fabric);
    }
}

#[test]
fn a_view_that_only_the_votes_hold_is_kept() {
    let (mut fabric, _) = settled();
    fabric.net.loses = Box::new(|it| {
        let text = describe(&it.frame).unwrap();
        text.contains("Tally") && text.contains("Accept")
    });
    fabric.submit(Operation::Order(Order::DeclareRoles { kind: "list".into(), count: 7 }));
    fabric.wait(2);
    let declared =
        |fabric: &Fabric| fabric.peers[1].as_ref().unwrap().view().unwrap().declared()[0].1;
    assert_eq!(declared(&fabric), 2);
    move_all(&mut fabric);
    fabric.net.loses = Box::new(|_| false);
    (1..PEERS).for_each(|node| fabric.start(node));
    fabric.wait(5);
    take_over(&mut fabric, 4);
    assert_eq!(declared(&fabric), 7);
}

#[test]
fn an_archive_that_names_no_backup_waits_even_at_its_own_addresses_and_takes_no_other_folder() {
    let (mut fabric, archive) = backed_up();
    take_down_and_end(&mut fabric);
    restore_as(&mut fabric, &archive, None, 1..4);
    fabric.start(0);
    fabric.wait(40);
    assert!(fabric.peers.iter().flatten().all(|peer| !peer.is_listed()));
    let status = fabric.peers[1].as_ref().unwrap().status(fabric.now());
    assert!(status.not_ready_because.unwrap().contains("take-over"));
    assert_eq!(give(&mut fabric, 1, false), TakingOver::Begun { absent: vec!["p0".into()] });
    fabric.wait(20);
    assert!(fabric.fatal.drain(..).any(|it| it.contains("was taken over")));
    fabric.disks[0] = Disk::new(0);
    fabric.start(0);
    fabric.wait(60);
    assert_one_new_history(&mut fabric);
}

#[test]
fn only_an_admin_may_give_it() {
    let mut fabric = moved();
    let (before, order) = (histories(&fabric), order(&mut fabric, 1, true));
    let request = Request::new(OpId(1), RequestKind::Inspect(Topic::Directive(order.into())));
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    let sent = fabric.receive(1, endpoint(CLIENT), Access::Write, frame).sends;
    assert!(sent.iter().any(|it| describe(&it.frame).unwrap().contains("Forbidden")));
    fabric.wait(10);
    assert_eq!(histories(&fabric), before);
    let asked = Operation::InspectAt { address: address(1), topic: Topic::Status };
    assert!(matches!(run(&mut fabric, asked), Ok(Done::Report(_))));
}

/// The first holder has the only copy of the chunk. The second has a new disk, and the third was down.
pub fn with_one_copy() -> (Fabric, [usize; 3]) {
    let (mut fabric, [only, wiped, behind]) = settled();
    fabric.peers[behind] = None;
    fabric.wait(10);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric.net.loses = Box::new(|it| it.frame.body.windows(CHUNK.len()).any(|it| it == CHUNK));
    fabric.disks[wiped] = Disk::new(0);
    [wiped, behind].into_iter().for_each(|node| fabric.start(node));
    fabric.wait(15);
    assert!([wiped, behind].iter().all(|&it| fabric.peers[it].as_ref().unwrap().is_listed()));
    (fabric, [only, wiped, behind])
}

#[test]
fn holders_that_are_still_refilling_dont_stand_in_for_an_absent_one() {
    let (mut fabric, [only, wiped, _]) = with_one_copy();
    move_all(&mut fabric);
    fabric.net.loses = Box::new(|_| false);
    (1..PEERS).filter(|&node| node != only + 1).for_each(|node| fabric.start(node));
    fabric.wait(5);
    assert_refused(give(&mut fabric, wiped + 1, false), "--accept-data-loss");
    fabric.start(only + 1);
    take_over(&mut fabric, wiped + 1);
    // As after any loss of power during a refill, the slot waits for the disk that is gone.
    fabric.start(CLIENT);
    run(&mut fabric, Operation::Order(Order::DeclareLost(format!("p{wiped}").into()))).unwrap();
    fabric.wait(20);
    assert_one_new_history(&mut fabric);
}

#[test]
fn a_peer_that_only_a_losing_order_has_enlisted_gives_way() {
    let mut fabric = moved();
    let first = order(&mut fabric, 4, true);
    let is_others = |it: &Packet| it.to != 4 && describe(&it.frame).unwrap().contains("Enlist");
    fabric.net.loses = Box::new(is_others);
    direct::<TakingOver>(&mut fabric, 4, first);
    fabric.wait(25);
    assert!(fabric.peers[4].as_ref().unwrap().history().is_pending());
    fabric.net.loses = Box::new(|it| (it.to == 4) != (it.from == 4));
    assert_eq!(give(&mut fabric, 1, true), TakingOver::Begun { absent: vec!["p3".into()] });
    fabric.wait(20);
    fabric.net.loses = Box::new(|_| false);
    for _ in 0..1000 {
        fabric.step(&mut |fabric, _| _ = fabric.peers[4].take_if(|_| !fabric.fatal.is_empty()));
    }
    assert!(fabric.fatal.len() == 1 && fabric.fatal[0].contains("an empty folder"));
}
