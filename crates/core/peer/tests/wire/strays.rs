//! Folders and processes of a history that a restore has abandoned.

use super::fabric::{CLIENT, Fabric, PEERS};
use super::restores::{CHUNK, FOUNDERS, run, settled};
use selvedge_peer::{Input, Restoring, founding_files};
use selvedge_store::testing::Disk;
use selvedge_types::operation::{Done, Operation, Order, Outcome};
use selvedge_types::{Bytes, Hash, ViewVersion};
use selvedge_view::Edit;

const JOINER: usize = PEERS - 1;

/// A fabric that has the chunk, and its backup.
fn backed_up() -> (Fabric, Vec<Disk>) {
    let (mut fabric, _) = settled();
    run(&mut fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
    fabric.wait(5);
    let backup = fabric.disks.clone();
    (fabric, backup)
}

fn take_down_and_end(fabric: &mut Fabric) {
    run(fabric, Operation::Order(Order::TakeDown(Hash::of(&CHUNK)))).unwrap();
    fabric.wait(60);
    fabric.peers.fill_with(|| None);
    fabric.wait(1);
}

fn start_marked(fabric: &mut Fabric, node: usize, mark: u64) {
    fabric.start(node);
    fabric.give(node, Input::Restored { stage: Restoring::Skipping, mark });
}

fn restore(fabric: &mut Fabric, backup: &[Disk], nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        let mark = fabric.rng.u64();
        fabric.disks[node] = backup[node].clone();
        start_marked(fabric, node, mark);
    }
}

#[track_caller]
fn assert_whole(fabric: &mut Fabric) {
    fabric.start(CLIENT);
    assert_eq!(run(fabric, Operation::Get(Hash::of(&CHUNK))), Ok(Done::Chunk(CHUNK)));
    assert!(fabric.peers.iter().flatten().all(|peer| peer.status(fabric.now()).ready));
}

/// The stray is started again whenever it ends, as by a service manager.
#[track_caller]
fn assert_refused_until_wiped(fabric: &mut Fabric, stray: usize) {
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
    restore(&mut fabric, &later, [late]);
    fabric.wait(40);
    fabric
}

#[test]
fn a_late_host_from_a_later_backup_stays_out_and_says_why() {
    for (late, restarted) in [(0, &[][..]), (0, &[0]), (0, &[1, 2, 3]), (JOINER, &[0, 1, 2, 3])] {
        let mut fabric = restore_with_a_later_backup(late, restarted);
        assert!(!fabric.peers[late].as_ref().unwrap().is_listed(), "{late}, {restarted:?}");
        assert!(fabric.warnings.iter().any(|it| it.contains("a later backup")));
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
        assert!(fabric.warnings.iter().any(|it| it.contains("a later backup")));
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
        restore(&mut fabric, &backup, [late]);
        fabric.wait(40);
        assert_eq!(fabric.peers[late].as_ref().unwrap().is_listed(), !is_later, "{late}, {case}");
    }
}

#[test]
#[should_panic(expected = "the late host stays out")]
fn known_issue_marking_all_folders_again_after_the_skip_shuts_out_a_host_that_had_not_started() {
    let (mut fabric, backup) = backed_up();
    restore(&mut fabric, &backup, 1..4);
    fabric.wait(30);
    assert!(fabric.peers[1].as_ref().unwrap().history().restored_in().is_some());
    let mut folders = fabric.disks.clone();
    folders[0] = backup[0].clone();
    restore(&mut fabric, &folders, FOUNDERS);
    fabric.wait(40);
    assert!(fabric.peers[1].as_ref().unwrap().is_listed());
    assert!(fabric.peers[0].as_ref().unwrap().is_listed(), "the late host stays out");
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
        let start_all = |fabric: &mut Fabric| FOUNDERS.for_each(|it| start_marked(fabric, it, 7));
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

/// Gives these peers folders that have skipped to `version` and name no history, as earlier releases left them.
fn restore_unnamed(fabric: &mut Fabric, nodes: std::ops::Range<usize>, version: u64) {
    let mut founded = Fabric::new(1);
    let first = loop {
        let mut found = None;
        founded.step(&mut |it, _| {
            found = found.take().or(it.peers[0].as_ref().and_then(|it| it.view().cloned()));
        });
        if let Some(view) = found {
            break view;
        }
    };
    let skipped = first.prepare(vec![Edit::Skip(ViewVersion(version))]).1;
    for node in nodes {
        fabric.disks[node] = Disk::new(0);
        for (name, parts) in founding_files(&skipped, &format!("p{node}")) {
            fabric.disks[node].insert(&name, &parts);
        }
        fabric.start(node);
    }
    fabric.start(CLIENT);
    fabric.wait(30);
    run(fabric, Operation::Put { bytes: CHUNK, fence: None }).unwrap();
}

#[test]
fn a_restore_by_an_earlier_release_keeps_strays_and_marked_folders_out() {
    for is_marked in [false, true] {
        let (mut fabric, backup) = backed_up();
        take_down_and_end(&mut fabric);
        restore_unnamed(&mut fabric, 0..3, 130_000_000);
        if is_marked {
            restore(&mut fabric, &backup, [3]);
            fabric.wait(40);
            assert!(!fabric.peers[3].as_ref().unwrap().is_listed());
        } else {
            assert_refused_until_wiped(&mut fabric, 3);
        }
    }
}

#[test]
#[should_panic(expected = "the stray is admitted")]
fn known_issue_two_restores_by_earlier_releases_pass_for_one() {
    let (mut fabric, _) = settled();
    restore_unnamed(&mut fabric, FOUNDERS, 130_000_000);
    take_down_and_end(&mut fabric);
    restore_unnamed(&mut fabric, 0..3, 131_000_000);
    fabric.start(3);
    fabric.wait(30);
    assert!(!fabric.peers[3].as_ref().unwrap().is_listed(), "the stray is admitted");
}

#[test]
fn no_later_backup_is_admitted_to_an_earlier_releases_restore() {
    let (mut fabric, _) = backed_up();
    take_down_and_end(&mut fabric);
    let later = fabric.disks.clone();
    restore_unnamed(&mut fabric, 0..3, 130_000_000);
    restore(&mut fabric, &later, [3]);
    fabric.wait(40);
    assert!(!fabric.peers[3].as_ref().unwrap().is_listed(), "the later backup is admitted");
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
/// later one. Gives what a read then finds.
fn restore_two_moments(has_restarted: bool) -> (Fabric, Outcome) {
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
    restore(&mut fabric, &backup, FOUNDERS);
    fabric.wait(40);
    fabric.start(CLIENT);
    let found = run(&mut fabric, Operation::Get(Hash::of(&CHUNK)));
    if found == Ok(Done::Absent) {
        assert_eq!(run(&mut fabric, Operation::Get(Hash::of(&sequel))), Ok(Done::Chunk(sequel)));
    }
    (fabric, found)
}

#[test]
fn folders_of_two_backups_with_a_stop_between_them_deny_nothing_and_say_why() {
    let (fabric, found) = restore_two_moments(true);
    assert!(found.is_err(), "{found:?}");
    assert_eq!(fabric.warnings.iter().filter(|it| it.contains("an earlier backup")).count(), 3);
}

#[test]
#[should_panic(expected = "the folders pass for one moment's")]
fn known_issue_snapshots_of_two_moments_are_restored_as_one_if_no_peer_restarted_between_them() {
    assert_ne!(restore_two_moments(false).1, Ok(Done::Absent), "the folders pass for one moment's");
}
