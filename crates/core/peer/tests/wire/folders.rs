//! Folders whose journal of views is damaged, or lags behind their boot record.

use super::fabric::{CLIENT, Fabric, PEERS, nodes};
use super::restores::{CHUNK, FOUNDERS, run, settled};
use super::strays::{assert_whole, backed_up, restore_as};
use selvedge_peer::Input;
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::{Hash, PeerId, TrustLevel};

const JOINER: usize = PEERS - 1;

/// Copies of the folder, each with one bad bit in its journal of views, and one without that journal.
fn with_damaged_views(disk: &Disk, step: usize) -> Vec<Disk> {
    let mut all = vec![disk.clone()];
    all[0].remove_all("views-");
    for (name, bytes) in disk.files().filter(|it| it.0.starts_with("views-")) {
        all.extend((45..bytes.len()).step_by(step).map(|offset| {
            let mut damaged = disk.clone();
            damaged.flip(name, offset);
            damaged
        }));
    }
    all
}

fn is_listed(fabric: &Fabric, node: usize) -> bool {
    fabric.peers[node].as_ref().is_some_and(|it| it.is_listed())
}

fn cut_power(fabric: &mut Fabric) {
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
}

/// Whether a folder that began empty, and has data of an abandoned history, joins after any damage.
fn abandoned_folder_joins(bug: Option<&'static str>) -> bool {
    let (mut fabric, backup) = backed_up();
    fabric.start(JOINER);
    fabric.wait(60);
    fabric.give(JOINER, Input::Stop);
    fabric.wait(5);
    cut_power(&mut fabric);
    restore_as(&mut fabric, &backup, Some(1), FOUNDERS);
    fabric.wait(30);
    fabric.bug = bug;
    with_damaged_views(&fabric.disks[JOINER], 400).into_iter().any(|disk| {
        fabric.disks[JOINER] = disk;
        (0..2).any(|_| {
            fabric.start(JOINER);
            for _ in 0..150 {
                fabric.step(&mut |fabric, _| {
                    if fabric.fatal.pop().is_some_and(|cause| !cause.contains("no data yet")) {
                        fabric.peers[JOINER] = None;
                    }
                });
            }
            is_listed(&fabric, JOINER)
        })
    })
}

#[test]
fn no_damage_lets_a_folder_with_data_of_an_abandoned_history_join() {
    assert!(!abandoned_folder_joins(None));
    assert!(abandoned_folder_joins(Some("folder-forgets-its-history")));
}

#[test]
fn a_folder_with_the_views_of_one_history_and_the_data_of_another_stays_out() {
    let (mut fabric, backup) = backed_up();
    cut_power(&mut fabric);
    restore_as(&mut fabric, &backup, Some(1), FOUNDERS);
    fabric.wait(30);
    cut_power(&mut fabric);
    fabric.disks[0].remove_all("views-");
    for (name, bytes) in backup[0].files().filter(|it| it.0.starts_with("views-")) {
        fabric.disks[0].insert(name, &[bytes.to_vec().into()]);
    }
    // It is started again whenever it ends.
    fabric.fuse = Some((0, 100));
    fabric.start(0);
    fabric.wait(1);
    assert!(
        fabric.fatal.len() > 1 && fabric.fatal.iter().all(|it| it.contains("mixes two folders"))
    );
}

/// Its data is in doubt like the others', also if a first start has ended before it was admitted.
#[test]
fn damaged_views_need_no_order_after_any_number_of_power_cuts() {
    let (mut fabric, _) = backed_up();
    for _ in 0..9 {
        cut_power(&mut fabric);
        FOUNDERS.for_each(|node| fabric.start(node));
        fabric.wait(10);
    }
    for turn in 0..4 {
        cut_power(&mut fabric);
        fabric.disks[0] = with_damaged_views(&fabric.disks[0], 1500).swap_remove(turn % 2);
        if turn > 1 {
            fabric.start(0);
            fabric.wait(1);
        }
        FOUNDERS.for_each(|node| fabric.start(node));
        fabric.wait(20);
        assert_whole(&mut fabric);
        let view = fabric.peers[1].as_ref().unwrap().view().unwrap();
        assert_eq!(view.member(PeerId(0)).unwrap().trust_level, TrustLevel::Doubted);
    }
}

#[test]
fn a_later_mark_does_not_vouch_for_an_old_copy_of_the_files() {
    let (mut fabric, old) = backed_up();
    fabric.start(0);
    fabric.wait(10);
    let mark = fabric.disks[0].files().find(|it| it.0.starts_with("views.")).unwrap().0.clone();
    fabric.disks[0] = old[0].clone();
    fabric.disks[0].insert(&mark, &[]);
    fabric.start(0);
    fabric.wait(10);
    let view = fabric.peers[1].as_ref().unwrap().view().unwrap();
    assert_eq!(view.member(PeerId(0)).unwrap().trust_level, TrustLevel::Blank);
}

#[test]
fn two_peers_of_three_go_on_after_a_kill_that_comes_before_their_view_is_on_disk() {
    let mut fabric = Fabric::of_size(1, 3, 4);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.tuning.membership.journal.ride_per_member = std::time::Duration::from_secs(1);
    fabric.boot_records = Some(Default::default());
    nodes(3).for_each(|node| fabric.start(node));
    fabric.wait(10);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric.peers[2] = None;
    fabric.wait(20);
    for _ in 0..3 {
        fabric.start(0);
        while !is_listed(&fabric, 0) {
            fabric.step(&mut |_, _| {});
        }
        [0, 1, CLIENT].into_iter().for_each(|node| fabric.start(node));
        fabric.wait(20);
        assert!(is_listed(&fabric, 0) && is_listed(&fabric, 1));
        assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
    }
}

/// Earlier releases named only the history, and not even that of a founding which drew no id.
#[test]
fn a_released_folder_keeps_its_history_and_joins_it_whatever_is_left_of_its_views() {
    for is_restored in [false, true] {
        let (mut fabric, backup) = backed_up();
        if is_restored {
            cut_power(&mut fabric);
            restore_as(&mut fabric, &backup, Some(1), FOUNDERS);
            fabric.wait(30);
        }
        let history = fabric.peers[0].as_ref().unwrap().history();
        let mut released = fabric.disks[0].clone();
        released.remove_all("views.");
        if is_restored {
            released.insert(&format!("HISTORY-{}", history.to_text()), &[]);
        }
        for disk in [released.clone()].into_iter().chain(with_damaged_views(&released, 1500)) {
            fabric.disks[0] = disk;
            fabric.start(0);
            fabric.wait(20);
            assert_whole(&mut fabric);
            let marks = fabric.disks[0].files().map(|it| it.0.to_lowercase());
            let marks = Vec::from_iter(marks.filter(|it| it.contains("history")));
            assert!(matches!(&marks[..], [it] if it.contains(&history.to_text())), "{marks:?}");
        }
        assert_eq!(fabric.fatal, [""; 0]);
    }
}

#[test]
#[should_panic(expected = "the old copy stays out")]
fn known_issue_an_old_copy_passes_for_a_fork_once_its_last_segment_has_been_freed() {
    let (mut fabric, _) = settled();
    let pin = Order::CreatePin { name: "old".into(), fence: None };
    run(&mut fabric, Operation::Order(pin)).unwrap();
    let pin = fabric.peers[0].as_ref().unwrap().view().unwrap().pins().next().unwrap().0;
    for fill in 0..16 {
        let bytes = vec![fill; 1 << 20].into();
        run(&mut fabric, Operation::PutPinned { bytes, pin, fence: None }).unwrap();
    }
    let copy = fabric.disks[0].clone();
    run(&mut fabric, Operation::Order(Order::DropPin { pin, fence: None })).unwrap();
    fabric.wait(90);
    cut_power(&mut fabric);
    FOUNDERS.for_each(|node| fabric.start(node));
    fabric.wait(20);
    fabric.disks[0] = copy;
    fabric.start(0);
    fabric.wait(20);
    assert!(is_listed(&fabric, 0), "the old copy stays out");
}

/// The missed host rightly stays out, but nothing lets the restored holders do without it.
#[test]
#[should_panic(expected = "slots wait for the missed host")]
fn known_issue_a_restore_waits_until_a_missed_host_starts_on_an_empty_folder() {
    let (mut fabric, backup) = backed_up();
    cut_power(&mut fabric);
    restore_as(&mut fabric, &backup, Some(1), 0..3);
    fabric.wait(60);
    let waiting = |node: usize| fabric.peers[node].as_ref().unwrap().status(fabric.now()).waiting;
    assert!((0..3).all(|node| waiting(node).is_empty()), "slots wait for the missed host");
}
