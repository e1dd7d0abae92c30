//! Folders and processes of a history that a restore has abandoned.

use super::fabric::{CLIENT, Fabric, PEERS};
use super::restores::{CHUNK, FOUNDERS, run, settled};
use selvedge_peer::{Input, Restoring};
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Operation, Order, Outcome};
use selvedge_types::{Bytes, Hash};

const JOINER: usize = PEERS - 1;
const OTHER_BACKUP: &str = "Restore all hosts from one backup";

/// A fabric that has the chunk, and its backup.
pub fn backed_up() -> (Fabric, Vec<Disk>) {
    let (mut fabric, _) = settled();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric.wait(5);
    let backup = fabric.disks.clone();
    (fabric, backup)
}

pub fn take_down_and_end(fabric: &mut Fabric) {
    run(fabric, Operation::Order(Order::TakeDown(Hash::of(&CHUNK)))).unwrap();
    fabric.wait(60);
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
}

fn start_marked(fabric: &mut Fabric, node: usize, mark: u64, backup: Option<u64>) {
    fabric.start(node);
    fabric.give(node, Input::Restored { stage: Restoring::Skipping, mark, backup });
}

fn restore(fabric: &mut Fabric, backup: &[Disk], nodes: impl IntoIterator<Item = usize>) {
    restore_as(fabric, backup, Some(1), nodes)
}

/// The same for folders that name the backup `id`, or none.
pub fn restore_as(
    fabric: &mut Fabric,
    backup: &[Disk],
    id: Option<u64>,
    nodes: impl IntoIterator<Item = usize>,
) {
    for node in nodes {
        let mark = fabric.rng.u64();
        fabric.disks[node] = backup[node].clone();
        start_marked(fabric, node, mark, id);
    }
}

#[track_caller]
pub fn assert_whole(fabric: &mut Fabric) {
    fabric.start(CLIENT);
    assert_eq!(run(fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
    for status in fabric.peers.iter().flatten().map(|peer| peer.status(fabric.now())) {
        assert!(status.ready, "{}: {:?}, {:?}", status.id, status.not_ready_because, status.slots);
    }
}

/// The stray is started again whenever it ends, as by a service manager.
#[track_caller]
pub fn assert_refused_until_wiped(fabric: &mut Fabric, stray: usize) {
    let mut causes = Vec::new();
    for step in 0..1500 {
        if step % 250 == 0 && fabric.peers[stray].is_none() {
            fabric.start(stray);
        }
        fabric.step(&mut |fabric, _| {
            if let Some(cause) = fabric.fatal.pop() {
                fabric.peers[stray] = None;
                causes.push(cause);
            }
        });
    }
    fabric.fatal.clear();
    fabric.disks[stray] = Disk::new(0);
    fabric.start(stray);
    fabric.wait(40);
    assert_whole(fabric);
    assert!(!causes.is_empty() && causes.iter().all(|it| it.contains("an empty folder")));
    assert_eq!(fabric.fatal, [""; 0]);
}

#[test]
fn a_host_that_joined_after_the_backup_undoes_no_restore() {
    let (mut fabric, backup) = backed_up();
    fabric.start(JOINER);
    fabric.wait(60);
    take_down_and_end(&mut fabric);
    restore(&mut fabric, &backup, FOUNDERS);
    fabric.wait(30);
    assert_refused_until_wiped(&mut fabric, JOINER);
}

#[test]
fn a_host_that_a_restore_has_missed_gives_it_no_view_whichever_history_it_is_of() {
    let cases = [(false, false), (true, false), (false, true), (true, true)];
    for (stray, (restored_before, restored_since)) in FOUNDERS.zip(cases) {
        let (mut fabric, mut backup) = backed_up();
        if restored_before {
            restore(&mut fabric, &backup, FOUNDERS);
            fabric.wait(60);
            backup = fabric.disks.clone();
        }
        if restored_since {
            fabric.peers.fill_with(|| None);
            fabric.wait(1);
            restore(&mut fabric, &backup, FOUNDERS);
            fabric.wait(30);
        }
        take_down_and_end(&mut fabric);
        fabric.start(stray);
        restore(&mut fabric, &backup, FOUNDERS.filter(|&node| node != stray));
        assert_refused_until_wiped(&mut fabric, stray);
    }
}

/// Restores three hosts from one backup, and then `late` from the next, which has a takedown.
/// If it is among those `restarted` in between, it has an empty folder then.
fn restore_with_a_later_backup(late: usize, restarted: &[usize]) -> Fabric {
    let (mut fabric, backup) = backed_up();
    FOUNDERS.chain([late]).for_each(|node| fabric.start(node));
    fabric.wait(60);
    take_down_and_end(&mut fabric);
    let later = fabric.disks.clone();
    restore(&mut fabric, &backup, FOUNDERS.filter(|&node| node != late));
    fabric.wait(30);
    fabric.disks[late] = Disk::new(0);
    for &node in restarted {
        fabric.start(node);
        fabric.wait(30);
    }
    restore_as(&mut fabric, &later, Some(2), [late]);
    fabric.wait(40);
    fabric
}

#[test]
fn a_late_host_from_a_later_backup_stays_out_and_says_why() {
    for (late, restarted) in [(0, &[][..]), (0, &[0]), (0, &[1, 2, 3]), (JOINER, &[0, 1, 2, 3])] {
        let mut fabric = restore_with_a_later_backup(late, restarted);
        assert!(!fabric.peers[late].as_ref().unwrap().is_listed(), "{late}, {restarted:?}");
        assert!(fabric.warnings.iter().any(|it| it.contains(OTHER_BACKUP)));
        // Holders that have rebooted without the third would need an order to do without its disk.
        if restarted != [1, 2, 3] {
            fabric.disks[late] = Disk::new(0);
            fabric.start(late);
            fabric.wait(40);
            assert_whole(&mut fabric);
        }
    }
}

#[test]
fn a_later_backup_stays_out_though_every_peer_has_started_again_since_the_restore() {
    for (late, restarted) in [(0, &[0, 1, 2, 3][..]), (JOINER, &[JOINER, 0, 1, 2, 3])] {
        let fabric = restore_with_a_later_backup(late, restarted);
        assert!(!fabric.peers[late].as_ref().unwrap().is_listed(), "the later backup is admitted");
        assert!(fabric.warnings.iter().any(|it| it.contains(OTHER_BACKUP)));
    }
}

/// Each snapshot is of the same processes, and a takedown is the only view between them.
#[test]
fn a_late_snapshot_joins_peers_that_have_restarted_since_the_restore_only_if_it_is_no_later() {
    for (late, case) in FOUNDERS.flat_map(|late| (0..4).map(move |case| (late, case))) {
        let [is_later, was_restored_before] = [1, 2].map(|bit| case & bit != 0);
        let (mut fabric, mut backup) = backed_up();
        if was_restored_before {
            restore(&mut fabric, &backup, FOUNDERS);
            fabric.wait(60);
            FOUNDERS.for_each(|node| fabric.start(node));
            fabric.wait(60);
            backup = fabric.disks.clone();
        }
        take_down_and_end(&mut fabric);
        if is_later {
            backup[late] = fabric.disks[late].clone();
        }
        let others = || FOUNDERS.filter(|&node| node != late);
        restore(&mut fabric, &backup, others());
        for node in others() {
            fabric.wait(30);
            fabric.start(node);
        }
        fabric.wait(30);
        restore_as(&mut fabric, &backup, Some(1 + u64::from(is_later)), [late]);
        fabric.wait(40);
        assert_eq!(fabric.peers[late].as_ref().unwrap().is_listed(), !is_later, "{late}, {case}");
    }
}

#[test]
fn a_restored_host_may_start_late() {
    let (mut fabric, backup) = backed_up();
    take_down_and_end(&mut fabric);
    restore(&mut fabric, &backup, 1..4);
    fabric.wait(30);
    restore(&mut fabric, &backup, [0]);
    fabric.wait(40);
    assert_whole(&mut fabric);
    assert_eq!(fabric.fatal, [""; 0]);
}

#[test]
fn a_restore_stays_one_history_though_all_crash_at_any_frame_and_keep_their_marks() {
    for crash_at in (1..400).step_by(13) {
        let (mut fabric, _) = backed_up();
        let start_all =
            |fabric: &mut Fabric| FOUNDERS.for_each(|it| start_marked(fabric, it, 7, Some(1)));
        start_all(&mut fabric);
        let mut frames = 0;
        while frames < crash_at {
            fabric.step(&mut |fabric, _| {
                frames += 1;
                if frames == crash_at {
                    start_all(fabric);
                }
            });
        }
        fabric.wait(40);
        assert_whole(&mut fabric);
        assert_eq!(fabric.fatal, [""; 0], "{crash_at}");
    }
}

#[test]
fn a_folder_that_is_marked_by_mistake_ends_no_peer_that_serves_or_restarts() {
    let (mut fabric, backup) = backed_up();
    restore(&mut fabric, &backup, [0]);
    fabric.wait(30);
    fabric.start(1);
    fabric.wait(30);
    assert!(fabric.warnings.iter().any(|it| it.contains("each ignores the other")));
    fabric.disks[0] = Disk::new(0);
    fabric.start(0);
    fabric.wait(40);
    assert_whole(&mut fabric);
    assert_eq!(fabric.fatal, [""; 0]);
}

#[test]
fn a_folder_that_is_marked_by_mistake_ends_no_peer_that_lacks_a_majority() {
    let (mut fabric, backup) = backed_up();
    restore(&mut fabric, &backup, [0]);
    fabric.peers[1] = None;
    fabric.wait(40);
    assert_eq!(fabric.fatal, [""; 0]);
}

#[test]
fn an_archive_may_turn_up_after_its_host_has_started_without_it() {
    let (mut fabric, backup) = backed_up();
    take_down_and_end(&mut fabric);
    restore(&mut fabric, &backup, 1..4);
    fabric.disks[0] = Disk::new(0);
    fabric.start(0);
    fabric.wait(30);
    restore(&mut fabric, &backup, [0]);
    fabric.wait(40);
    assert_whole(&mut fabric);
}

#[test]
fn a_stray_of_an_earlier_restore_captures_no_host_that_was_away_then() {
    for has_restarted in [true, false] {
        let (mut fabric, backup) = backed_up();
        take_down_and_end(&mut fabric);
        restore(&mut fabric, &backup, 1..4);
        fabric.wait(30);
        fabric.peers[..3].fill_with(|| None);
        if has_restarted {
            fabric.start(3);
        }
        fabric.wait(10);
        restore(&mut fabric, &backup, [0]);
        fabric.wait(20);
        assert!(fabric.peers[0].as_ref().unwrap().history().is_pending());
        restore(&mut fabric, &backup, 1..3);
        assert_refused_until_wiped(&mut fabric, 3);
    }
}

#[test]
fn a_stray_whose_skip_went_further_ends_no_peer_of_a_later_restore() {
    let (mut fabric, first) = backed_up();
    restore(&mut fabric, &first, FOUNDERS);
    fabric.wait(40);
    let second = fabric.disks.clone();
    restore(&mut fabric, &second, FOUNDERS);
    fabric.wait(40);
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    restore(&mut fabric, &first, 0..3);
    fabric.wait(40);
    for node in [3, 0, 1, 2] {
        fabric.start(node);
        fabric.wait(15);
    }
    let [sound, stray] = [0, 3].map(|node| fabric.peers[node].as_ref().unwrap().history());
    assert!(stray.is_later_than(sound));
    assert_eq!(fabric.fatal, [""; 0]);
}

/// Waits for a minute, in which processes end only to start over.
fn let_start_over(fabric: &mut Fabric) {
    fabric.wait(60);
    assert!(fabric.fatal.iter().all(|cause| cause.contains("no data yet")), "{:?}", fabric.fatal);
}

#[test]
fn a_host_without_an_archive_joins_the_restore_though_it_has_first_met_a_stray() {
    for has_restarted in [false, true] {
        let (mut fabric, backup) = backed_up();
        take_down_and_end(&mut fabric);
        fabric.disks[0] = Disk::new(0);
        [0, 3].into_iter().for_each(|node| fabric.start(node));
        fabric.wait(10);
        if has_restarted {
            fabric.start(0);
        }
        restore(&mut fabric, &backup, 1..3);
        let_start_over(&mut fabric);
        restore(&mut fabric, &backup, [3]);
        let_start_over(&mut fabric);
        assert_whole(&mut fabric);
    }
}

#[test]
fn a_new_disk_joins_its_fabric_though_it_has_first_met_a_folder_that_was_marked_by_mistake() {
    let (mut fabric, backup) = backed_up();
    fabric.start(JOINER);
    fabric.wait(60);
    fabric.net.partition(&[0, 1]);
    restore(&mut fabric, &backup, [0]);
    fabric.disks[1] = Disk::new(0);
    fabric.start(1);
    fabric.wait(10);
    assert!(fabric.peers[1].as_ref().unwrap().history().is_pending());
    fabric.net.heal();
    let_start_over(&mut fabric);
    assert!(!fabric.peers[1].as_ref().unwrap().history().is_pending());
    assert_eq!(fabric.peers[JOINER].as_ref().unwrap().view().unwrap().up_count(), PEERS - 1);
}

/// Restores the holders of the chunk from before its write, and the fourth host from after a
/// later one. Gives what reads of both then find.
fn restore_two_moments(has_restarted: bool) -> (Fabric, Outcome, Outcome) {
    let (mut fabric, holders) = settled();
    let mut backup = fabric.disks.clone();
    FOUNDERS.filter(|_| has_restarted).for_each(|node| fabric.start(node));
    fabric.wait(10);
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    let later = FOUNDERS.into_iter().find(|node| !holders.contains(node)).unwrap();
    let view = fabric.peers[later].as_ref().unwrap().view().unwrap().clone();
    let is_held = |bytes: &Bytes| {
        let holders = view.slot(Hash::of(bytes).slot(view.slot_count())).holders;
        holders.iter().any(|it| it.0 as usize == later)
    };
    let sequel = (0..=255).map(|byte| Bytes::from(vec![byte])).find(is_held).unwrap();
    run(&mut fabric, Operation::Put { bytes: sequel.clone(), fence: None }).unwrap();
    fabric.wait(5);
    backup[later] = fabric.disks[later].clone();
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
    restore(&mut fabric, &backup, holders);
    restore_as(&mut fabric, &backup, Some(2), [later]);
    fabric.wait(40);
    fabric.start(CLIENT);
    let found = run(&mut fabric, Operation::Get(Hash::of(&CHUNK)));
    let found_sequel = run(&mut fabric, Operation::Get(Hash::of(&sequel)));
    assert!(!fabric.peers[later].as_ref().unwrap().is_listed());
    (fabric, found, found_sequel)
}

#[test]
fn folders_of_two_backups_never_join_and_say_why_whether_or_not_a_peer_restarted_between_them() {
    for has_restarted in [true, false] {
        let (fabric, found, sequel) = restore_two_moments(has_restarted);
        assert_eq!(found, Ok(Done::Absent), "it is the first backup");
        assert!(!matches!(sequel, Ok(Done::Chunk(_))), "it has a later write");
        assert!(fabric.warnings.iter().any(|it| it.contains(OTHER_BACKUP)));
        for peer in fabric.peers.iter().flatten() {
            let met = peer.status(fabric.now()).other_histories;
            assert!(met.iter().any(|it| it.contains("backup 0000000000000002")), "{met:?}");
        }
    }
}
