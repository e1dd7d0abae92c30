//! However a role journal has grown, deleting roles frees it.

use super::{Control, Disk, FOUNDERS, Full, Operation, PinId, SIZE, chunk, list, put};
use selvedge_types::RoleId;
use selvedge_types::operation::{Invocation, Outcome};

const VALUE_BYTES: usize = 200_000;

fn role(number: u32) -> RoleId {
    RoleId::new("list", number).unwrap()
}

impl Full {
    fn add_to(&mut self, number: u32, bytes: usize) -> Outcome {
        let args = format!(r#"{{"value":"{}"}}"#, "x".repeat(bytes));
        let invocation = Invocation { role: role(number), ..list("append", &args) };
        self.run(Operation::Call { invocation, key: None })
    }

    fn grow(&mut self, numbers: impl IntoIterator<Item = u32>) {
        numbers.into_iter().for_each(|it| drop(self.add_to(it, VALUE_BYTES).unwrap()));
    }

    fn delete(&mut self, number: u32) {
        self.run(Control::Delete.operation(role(number))).unwrap();
    }

    /// The role's holders that don't own it.
    fn replicas_of(&self, number: u32) -> Vec<usize> {
        let view = self.0.peers[0].as_ref().unwrap().view().unwrap();
        let holders = view.slot(role(number).slot(view.slot_count())).holders;
        let replicas = holders.into_iter().filter(|&it| Some(it) != view.owner(&role(number)));
        replicas.map(|it| it.0 as usize).collect()
    }
}

#[test]
fn a_disk_that_is_too_small_for_its_roles_keeps_room_to_compact_them() {
    let mut full = Full::with_disks_of(16 * SIZE);
    full.grow(0..40);
    full.0.disks[1] = Disk::new(1);
    full.0.disks[1].size = SIZE;
    full.0.start(1);
    full.0.wait(10);
    let used = full.0.disks[1].bytes();
    assert!((SIZE / 4..SIZE / 2).contains(&used), "it holds {used} bytes");
}

#[test]
fn a_holder_that_a_role_outgrows_falls_behind_while_it_can_still_compact() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let small = full.replicas_of(7)[0];
    full.grow([7]);
    let fourth = FOUNDERS.min_by_key(|&it| full.0.disks[it].bytes()).unwrap();
    (full.0.disks[small].size, full.0.disks[fourth].size) = (SIZE, SIZE / 16);
    full.0.wait(5);
    for _ in 0..16 {
        full.grow([7]);
        let used = full.0.disks[small].bytes();
        assert!(used < SIZE / 2, "it holds {used} bytes");
    }
    full.0.start(small);
    full.0.wait(5);
    full.grow([7; 20]);
    full.delete(7);
    full.0.wait(20);
    assert!(full.0.disks[small].bytes() < VALUE_BYTES, "it has not heard of the deletion");
}

#[test]
fn a_holder_that_had_no_room_to_catch_up_hears_that_its_roles_are_deleted() {
    for (values, bytes) in [(11, VALUE_BYTES), (24, VALUE_BYTES), (60, VALUE_BYTES), (900, 5000)] {
        let mut full = Full::with_disks_of(16 * SIZE);
        let small = full.replicas_of(7)[0];
        full.grow([7]);
        let fourth = FOUNDERS.min_by_key(|&it| full.0.disks[it].bytes()).unwrap();
        (full.0.disks[small].size, full.0.disks[fourth].size) = (SIZE, SIZE / 16);
        full.0.wait(5);
        (0..values).for_each(|_| drop(full.add_to(7, bytes).unwrap()));
        // After a start, the others have only copies to give.
        for node in FOUNDERS.filter(|&it| it != small) {
            full.0.start(node);
            full.0.wait(5);
        }
        full.delete(7);
        full.0.wait(60);
        let used = full.0.disks[small].bytes();
        assert!(used < VALUE_BYTES, "it keeps {used} bytes of {values} values");
    }
}

#[test]
fn a_role_does_not_outgrow_a_holder_that_it_cannot_do_without() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let [small, dead] = full.replicas_of(7)[..] else { panic!("a role has two replicas") };
    full.0.disks[small].size = SIZE;
    full.0.wait(5);
    full.0.peers[dead] = None;
    full.0.wait(3);
    for _ in 0..30 {
        // It is refused until one of the two has been replaced.
        drop(full.add_to(7, VALUE_BYTES));
        assert!(full.0.disks[small].bytes() < SIZE / 2, "no checkpoint would fit");
    }
    full.delete(7);
}

#[test]
fn the_copy_of_a_large_role_takes_the_place_of_the_older_one() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let node = full.replicas_of(7)[0];
    full.grow([7; 20]);
    full.0.peers[node] = None;
    full.delete(7);
    full.grow([7; 21]);
    full.0.disks[node].size = 55 * VALUE_BYTES;
    full.0.start(node);
    full.0.wait(5);
    assert_eq!(full.0.disks[node].bytes() / VALUE_BYTES, 21);
}

/// A fabric with a peer that is down and behind, and a size that would leave that what names do: the
/// room for a checkpoint or for a compaction, but not for both.
fn behind_with_a_large_role() -> (Full, usize, usize) {
    let mut full = Full::with_disks_of(4 * SIZE);
    let node = full.replicas_of(7)[0];
    (0..100).for_each(|it| drop(full.run(put(chunk(it, 20_000), PinId::PERMANENT)).unwrap()));
    full.grow([7; 20]);
    // A start writes the last of each again, which must not be worth compacting.
    (100..120).for_each(|it| drop(full.run(put(chunk(it, 32), PinId::PERMANENT)).unwrap()));
    full.add_to(7, 10).unwrap();
    full.restart();
    full.0.peers[node] = None;
    full.delete(7);
    full.grow([7; 19]);
    let size = full.0.disks[node].bytes() + 22 * VALUE_BYTES + 50_000;
    (full, node, size)
}

fn journal_bytes(disk: &Disk) -> usize {
    disk.files().filter(|it| it.0.starts_with("roles-")).map(|it| it.1.len()).sum()
}

#[test]
fn a_full_peer_copies_a_large_role_in_the_room_for_a_checkpoint() {
    let (mut full, node, size) = behind_with_a_large_role();
    full.0.tuning.data_plane.size = Some(size as u64);
    full.0.start(node);
    full.0.wait(2);
    assert_eq!(journal_bytes(&full.0.disks[node]) / VALUE_BYTES, 19);
}

#[test]
fn so_does_one_with_no_size_that_is_killed_while_it_writes_the_copy() {
    for mut written in [0, 10 * VALUE_BYTES, usize::MAX] {
        let (mut full, node, size) = behind_with_a_large_role();
        full.0.disks[node].size = size - size / 64;
        full.0.tuning.journal.batch_bytes = VALUE_BYTES;
        let mut left = full.0.disks[node].clone();
        full.0.waits = |it| {
            it.op.changed_file().is_some_and(|it| it.starts_with("roles-") && it.contains("after"))
        };
        full.0.start(node);
        full.0.wait(2);
        let disk = &full.0.disks[node];
        assert!(journal_bytes(disk) > journal_bytes(&left) + 19 * VALUE_BYTES, "the copy waits");
        for (name, mut bytes) in disk.files() {
            if name.starts_with("roles-") && left.files().all(|it| it.0 != name) {
                bytes = &bytes[..bytes.len().min(written)];
                written -= bytes.len();
            }
            left.insert(name, &[bytes.to_vec().into()]);
        }
        full.0.disks[node] = left;
        full.0.waits = |_| false;
        full.0.start(node);
        full.0.wait(2);
        assert_eq!(journal_bytes(&full.0.disks[node]) / VALUE_BYTES, 19);
    }
}

/// An older build could let the role journal fill its disk.
#[test]
fn a_role_journal_that_has_filled_its_disk_is_freed_by_a_deletion() {
    for (count, free, is_missed) in [(1, 64, false), (300, 48, false), (300, 48, true)] {
        let mut full = Full::with_disks_of(16 * SIZE);
        let node = full.replicas_of(7)[0];
        (0..count).for_each(|_| drop(full.add_to(7, 900_000 / count).unwrap()));
        FOUNDERS.for_each(|it| full.0.disks[it].size = full.0.disks[it].bytes() + (free << 10));
        full.restart();
        full.0.peers[node].take_if(|_| is_missed);
        full.delete(7);
        full.0.wait(5);
        if is_missed {
            full.0.start(node);
        }
        full.0.wait(10);
        assert!(full.0.disks.iter().all(|disk| disk.bytes() < VALUE_BYTES), "{count}, {is_missed}");
    }
}

#[test]
fn a_peer_that_holds_more_than_its_size_reports_nothing_free() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let node = full.replicas_of(7)[0];
    full.grow([7; 30]);
    full.0.tuning.data_plane.size = Some(SIZE as u64);
    full.restart();
    let free =
        |full: &Full| full.0.peers[node].as_ref().unwrap().status(full.0.now()).disk.free_bytes;
    assert_eq!(free(&full), 0);
    full.delete(7);
    full.0.wait(10);
    assert!(free(&full) > SIZE as u64 / 2);
}

#[test]
fn a_peer_that_its_roles_reserve_has_filled_reports_no_room() {
    let mut full = Full::with_disks_of(4 * SIZE);
    let node = full.replicas_of(7)[0];
    let disk = |full: &Full| full.0.peers[node].as_ref().unwrap().status(full.0.now()).disk;
    assert!(disk(&full).room_bytes > disk(&full).total_bytes / 10);
    full.grow([7; 15]);
    full.fill(20_000, 4, |_| PinId::PERMANENT);
    let disk = disk(&full);
    assert!(disk.full && disk.free_bytes > disk.total_bytes / 10, "{disk:?}");
    assert!(disk.room_bytes < disk.total_bytes / 10, "{disk:?}");
}

#[test]
fn roles_that_just_fit_a_lowered_size_are_compacted_once_most_are_deleted() {
    let mut full = Full::with_disks_of(16 * SIZE);
    full.grow(2..62);
    let most = |full: &Full| full.0.disks.iter().map(Disk::bytes).max().unwrap();
    let size = most(&full) + 4 * VALUE_BYTES;
    full.0.tuning.data_plane.size = Some(size as u64);
    full.restart();
    assert!(most(&full) < size);
    (2..42).for_each(|number| full.delete(number));
    full.0.wait(10);
    assert!(most(&full) < size / 2, "{} bytes of {size} are left", most(&full));
}

#[test]
#[should_panic(expected = "the deleted roles keep their room")]
fn known_issue_a_disk_with_no_room_for_a_checkpoint_frees_no_deleted_role() {
    let mut full = Full::with_disks_of(16 * SIZE);
    full.grow(2..42);
    FOUNDERS.for_each(|it| full.0.disks[it].size = full.0.disks[it].bytes() + VALUE_BYTES);
    full.restart();
    (2..32).for_each(|number| full.delete(number));
    full.0.wait(10);
    assert!(full.least_free() > VALUE_BYTES, "the deleted roles keep their room");
}

fn grow_others_once_one_is_refused(bytes: usize) {
    let mut full = Full::with_disks_of(SIZE);
    full.fill(20_000, 4, |_| PinId::PERMANENT);
    while full.add_to(7, bytes).is_ok() {}
    (8..28).for_each(|number| drop(full.add_to(number, 10).unwrap()));
}

#[test]
fn a_role_that_grows_in_a_full_fabric_leaves_room_for_the_others() {
    [1000, 10_000].into_iter().for_each(grow_others_once_one_is_refused);
}

#[test]
#[should_panic(expected = "has a full disk")]
fn known_issue_one_large_call_can_take_the_room_that_all_roles_have_on_small_full_peers() {
    grow_others_once_one_is_refused(VALUE_BYTES);
}

#[test]
#[should_panic(expected = "deleted roles stay on the disk")]
fn known_issue_a_deleted_role_stays_on_disk() {
    let mut full = Full::with_disks_of(SIZE);
    let node = full.replicas_of(123_456)[0];
    full.grow([123_456; 7]);
    full.delete(123_456);
    full.0.first_wall_ms += 365 * 24 * 3_600_000;
    full.restart();
    let disk = &full.0.disks[node];
    assert!(journal_bytes(disk) < VALUE_BYTES, "there was no checkpoint");
    let has_name = disk.files().any(|it| it.1.windows(11).any(|it| it == b"list/123456"));
    assert!(!has_name, "deleted roles stay on the disk");
}
