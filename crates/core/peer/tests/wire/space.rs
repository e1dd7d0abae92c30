//! A full fabric reads, runs roles and deletes, also after a restart.

mod journals;
mod newcomers;

use super::fabric::{Fabric, PEERS, list};
use selvedge_peer::Input;
use selvedge_role::Control;
use selvedge_store::testing::Disk;
use selvedge_types::disk::DiskState;
use selvedge_types::operation::{Done, Failure, Operation, Order, Outcome};
use selvedge_types::{Bytes, Fence, Generation, Hash, OpId, PinId};

const FOUNDERS: std::ops::Range<usize> = 0..PEERS - 1;
const SIZE: usize = 4 << 20;

struct Full(Fabric);

impl Full {
    fn with_disks_of(size: usize) -> Full {
        Full::of(Fabric::even(1), size)
    }

    fn of(mut fabric: Fabric, size: usize) -> Full {
        (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
        FOUNDERS.for_each(|node| fabric.disks[node].size = size);
        let mut full = Full(fabric);
        full.restart();
        full.append("precious").unwrap();
        full
    }

    fn restart(&mut self) {
        let running = Vec::from_iter(FOUNDERS.filter(|&node| self.0.peers[node].is_some()));
        running.into_iter().for_each(|node| self.0.start(node));
        self.0.wait(10);
    }

    fn run_all(&mut self, operations: impl Iterator<Item = Operation>) -> Vec<Outcome> {
        self.0.outcomes.clear();
        let ops: Vec<_> = operations.map(|operation| self.0.submit(operation)).collect();
        while self.0.outcomes.len() < ops.len() {
            self.0.step(&mut |_, _| {});
        }
        ops.iter().map(|&op| self.0.outcome(op).unwrap().clone()).collect()
    }

    fn run(&mut self, operation: Operation) -> Outcome {
        self.run_all([operation].into_iter()).remove(0)
    }

    fn append(&mut self, value: &str) -> Outcome {
        let invocation = list("append", &format!(r#"{{"value":"{value}"}}"#));
        self.run(Operation::Call { invocation, key: None })
    }

    fn pin(&mut self, name: &str) -> PinId {
        match self.run(Operation::Order(Order::CreatePin { name: name.into(), fence: None })) {
            Ok(Done::Pinned(pin)) => pin,
            outcome => panic!("{outcome:?}"),
        }
    }

    fn drop_pin(&mut self, pin: PinId) {
        self.run(Operation::Order(Order::DropPin { pin, fence: None })).unwrap();
    }

    /// Writes chunks of `size` bytes, `at_once` at a time, until a whole round of them fails.
    fn fill(&mut self, size: usize, at_once: u64, pin: impl Fn(u64) -> PinId) {
        for round in 0.. {
            let numbers = round * at_once..(round + 1) * at_once;
            let outcomes = self.run_all(numbers.map(|it| put(chunk(it, size), pin(it))));
            if outcomes.iter().all(Result::is_err) {
                return;
            }
        }
    }

    fn assert_reads(&mut self, bytes: Bytes) {
        assert!(self.run(Operation::Get(Hash::of(&bytes))) == Ok(Done::Chunk(bytes)));
    }

    fn assert_sound(&mut self) {
        self.0.wait(30);
        for peer in self.0.peers.iter().flatten() {
            assert_eq!(peer.disk_health().unwrap().state, DiskState::Sound);
        }
        self.run(put(chunk(u64::MAX, 20_000), PinId::PERMANENT)).unwrap();
    }

    fn least_free(&self) -> usize {
        FOUNDERS.map(|node| self.0.disks[node].size - self.0.disks[node].bytes()).min().unwrap()
    }
}

fn chunk(number: u64, size: usize) -> Bytes {
    Hash::of(&number.to_le_bytes()).0.repeat(size / 32).into()
}

fn put(bytes: Bytes, pin: PinId) -> Operation {
    Operation::PutPinned { bytes, pin, fence: None }
}

#[test]
fn peers_whose_index_fills_their_memory_are_full_until_a_pin_is_dropped() {
    let mut full = Full::with_disks_of(1 << 30);
    full.0.tuning.data_plane.total_memory_bytes = 512 << 10;
    full.0.tuning.data_plane.memory_bytes = 200 << 10;
    // With these, a name takes over ten bytes.
    let index = &mut full.0.tuning.chunks.store.index;
    (index.table_names, index.shard_names, index.block_names) = (256, 200, 1);
    full.restart();
    let pin = full.pin("many");
    let mut rounds = 0..600;
    // A restart packs the index, which makes some room.
    for _ in 0..2 {
        assert!(rounds.any(|round| {
            let numbers = round * 64..(round + 1) * 64;
            full.run_all(numbers.map(|it| put(chunk(it, 32), pin))).iter().all(Result::is_err)
        }));
        let peers = Vec::from_iter(full.0.peers.iter().flatten());
        let is_full =
            |peer: &&&selvedge_peer::Peer| peer.disk_health().unwrap().state == DiskState::Full;
        assert!(peers.iter().filter(is_full).count() >= 2);
        for status in peers.iter().map(|peer| peer.status(full.0.now())) {
            assert!(status.index_memory_bytes + status.role_memory_bytes < 256 << 10);
        }
        full.assert_reads(chunk(0, 32));
        full.append("more").unwrap();
        let sizes = |full: &Full| {
            let peers = full.0.peers.iter().flatten();
            Vec::from_iter(peers.map(|peer| peer.status(full.0.now()).index_memory_bytes))
        };
        let before = sizes(&full);
        full.restart();
        full.assert_reads(chunk(0, 32));
        // That room is no more than a table takes, and a start takes none.
        for (before, after) in before.into_iter().zip(sizes(&full)) {
            assert!((before - 256 * 72..before + 4096).contains(&after), "{before}, {after}");
        }
    }
    full.drop_pin(pin);
    full.assert_sound();
}

#[test]
fn further_pins_leave_the_reserve_alone() {
    let mut full = Full::with_disks_of(SIZE / 2);
    let first = full.pin("first");
    full.fill(512, 64, |_| first);
    let mut pins = vec![first];
    for name in 0..12 {
        let pin = full.pin(&format!("release-{name}"));
        full.fill(512, 64, |_| pin);
        pins.push(pin);
    }
    assert!(full.least_free() > 900 << 10, "{}", full.least_free());
    full.restart();
    full.assert_reads(chunk(0, 512));
    full.append("more").unwrap();
    pins.into_iter().for_each(|pin| full.drop_pin(pin));
    full.assert_sound();
}

#[test]
fn roles_and_bursts_of_chunks_leave_room_to_compact() {
    for at_once in [4, 64] {
        let mut full = Full::with_disks_of(SIZE);
        let (old, new) = (full.pin("old"), full.pin("new"));
        full.fill(20_000, at_once, |number| if number % 2 == 0 { old } else { new });
        while full.append(&"x".repeat(2000)).is_ok() {}
        full.restart();
        let secret = chunk(1, 20_000);
        full.run(Operation::Order(Order::TakeDown(Hash::of(&secret)))).unwrap();
        full.0.wait(30);
        for (name, file) in full.0.disks.iter().flat_map(|disk| disk.files()) {
            assert!(!file.windows(64).any(|it| it == &secret[..64]), "{name} has the bytes");
        }
        full.drop_pin(old);
        full.assert_sound();
        full.assert_reads(chunk(3, 20_000));
    }
}

#[test]
fn a_replaced_disk_in_a_full_fabric_gets_back_all_that_it_held() {
    [2000, 20_000].into_iter().for_each(|size| replace_a_disk_full_of_chunks_of(size, SIZE));
}

#[test]
fn a_replaced_disk_gets_back_all_of_a_full_fabrics_tiny_chunks() {
    replace_a_disk_full_of_chunks_of(128, 4 * SIZE);
}

/// The roles are copied first, into room that the last chunks had.
#[test]
#[should_panic(expected = "chunks of 2000 bytes")]
fn known_issue_a_replaced_disk_gets_back_all_chunks_after_roles_have_grown() {
    replace_a_full_disk(2000, 4 * SIZE, 20);
}

fn replace_a_disk_full_of_chunks_of(size: usize, disk: usize) {
    replace_a_full_disk(size, disk, 0);
}

fn replace_a_full_disk(size: usize, disk: usize, later_appends: usize) {
    let mut full = Full::with_disks_of(disk);
    // Clients' writes go on until the reserve, which is a little over 1 MiB.
    for number in 0.. {
        let is_stored = full.run(put(chunk(number, size), PinId::PERMANENT)).is_ok();
        if !is_stored || full.least_free() < (1 << 20) + 30_000 {
            break;
        }
    }
    (0..later_appends).for_each(|_| drop(full.append(&"x".repeat(10_000))));
    full.0.wait(30);
    let stats =
        |full: &Full, node: usize| full.0.peers[node].as_ref().unwrap().status(full.0.now()).chunks;
    let node = FOUNDERS.max_by_key(|&node| stats(&full, node).chunks).unwrap();
    let before = stats(&full, node);
    full.0.disks[node] = Disk::new(0);
    full.0.disks[node].size = disk;
    full.0.start(node);
    full.0.wait(60);
    let after = stats(&full, node);
    assert_eq!((after.chunks, after.wanted), (before.chunks, 0), "chunks of {size} bytes");
}

#[test]
fn a_disk_that_was_full_is_sound_again_at_any_level_at_which_it_was_sound_before() {
    const STEP: usize = 64 << 10;
    let mut full = Full::with_disks_of(4 * SIZE);
    (0..40).for_each(|it| drop(full.run(put(chunk(it, 100_000), PinId::PERMANENT)).unwrap()));
    let state =
        |full: &Full| full.0.peers[0].as_ref().unwrap().disk_health().unwrap().state.clone();
    full.0.disks[0].size = full.0.disks[0].bytes() + (2 << 20);
    while state(&full) == DiskState::Sound {
        full.0.disks[0].size -= STEP;
        full.0.wait(5);
    }
    full.0.disks[0].size += 2 * STEP;
    full.0.wait(7);
    assert_eq!(state(&full), DiskState::Sound);
}

#[test]
fn peers_that_start_with_no_room_at_all_serve_every_chunk() {
    let (mut full, last) = (Full::with_disks_of(16 * SIZE), chunk(0, 200_000));
    full.run(put(last.clone(), PinId::PERMANENT)).unwrap();
    FOUNDERS.for_each(|node| full.0.disks[node].size = full.0.disks[node].bytes());
    full.restart();
    full.assert_reads(last);
    FOUNDERS.for_each(|node| full.0.disks[node].size = 16 * SIZE);
    full.assert_sound();
}

#[test]
fn peers_that_start_with_less_room_than_their_last_writes_run_roles_and_delete() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let pin = full.pin("all");
    (0..8).for_each(|number| drop(full.run(put(chunk(number, 1 << 20), pin)).unwrap()));
    full.append(&"x".repeat(900_000)).unwrap();
    FOUNDERS.for_each(|node| full.0.disks[node].size = full.0.disks[node].bytes() + (512 << 10));
    full.restart();
    full.assert_reads(chunk(7, 1 << 20));
    full.run(Operation::Query(list("read", r#"{"from":2}"#))).unwrap();
    let free = full.least_free();
    full.drop_pin(pin);
    full.0.wait(30);
    assert!(full.least_free() > free + (1 << 20));
}

#[test]
fn a_role_stops_growing_when_its_replicas_are_full_though_its_owner_is_not() {
    stops_growing_beside_full_replicas(&mut Full::with_disks_of(SIZE));
}

fn stops_growing_beside_full_replicas(full: &mut Full) {
    let view = full.0.peers.iter().flatten().next().unwrap().view().unwrap();
    let owner = view.owner(&list("read", "{}").role).unwrap();
    full.0.disks[owner.0 as usize].size *= 16;
    full.0.wait(5);
    let refusal = loop {
        if let Err(failure) = full.append(&"x".repeat(20_000)) {
            break failure;
        }
    };
    assert!(matches!(refusal, Failure::Refused { .. }), "{refusal:?}");
    let cause = format!("{refusal:?}");
    assert!(
        cause.contains("has a full disk") && !cause.contains(&format!("p{}", owner.0)),
        "{cause}"
    );
    assert!(full.least_free() > SIZE / 3, "no checkpoint would fit");
    full.restart();
    full.run(Operation::Query(list("read", r#"{"from":1000}"#))).unwrap();
}

#[test]
fn a_role_grows_at_the_first_call_after_its_replicas_have_room_again() {
    let mut full = Full::with_disks_of(SIZE);
    let view = full.0.peers[0].as_ref().unwrap().view().unwrap();
    let owner = view.owner(&list("read", "{}").role).unwrap();
    full.0.disks[owner.0 as usize].size *= 16;
    full.0.wait(5);
    while full.append(&"x".repeat(20_000)).is_ok() {}
    FOUNDERS.for_each(|node| full.0.disks[node].size = 16 * SIZE);
    full.0.wait(8);
    full.append("more").unwrap();
}

#[test]
fn a_full_fabric_whose_views_list_many_takedowns_goes_on_deciding() {
    let mut full = Full::with_disks_of(3 * SIZE);
    let pin = full.pin("all");
    for round in 0..750_u64 {
        let hashes = (0..60).map(|number| Hash::of(&(round * 60 + number).to_le_bytes()));
        full.run_all(hashes.map(|hash| Operation::Order(Order::TakeDown(hash))));
    }
    full.fill(50_000, 1, |_| pin);
    // The journal of views grows until it has to be written again.
    for round in 0..500 {
        let create =
            |number| Order::CreatePin { name: format!("p{number:063}").into(), fence: None };
        let made = full.run_all((0..60).map(create).map(Operation::Order));
        let drops = made.into_iter().map(|outcome| match outcome {
            Ok(Done::Pinned(pin)) => Operation::Order(Order::DropPin { pin, fence: None }),
            outcome => panic!("in round {round}: {outcome:?}"),
        });
        assert!(full.run_all(drops).iter().all(Result::is_ok), "in round {round}");
    }
    full.drop_pin(pin);
}

#[test]
fn starts_with_no_room_are_marked_until_the_journal_has_them() {
    let mut full = Full::with_disks_of(16 * SIZE);
    let marks = |full: &Full| full.0.disks[0].files().filter(|it| it.0.contains("-start-")).count();
    for (is_full, expected) in [(true, 1), (true, 2), (false, 0), (true, 1)] {
        full.0.disks[0].full = is_full;
        full.0.start(0);
        full.0.wait(10);
        assert_eq!(marks(&full), expected);
        assert!(full.0.peers[0].as_ref().unwrap().status(full.0.now()).admitted);
        let view = full.0.peers[1].as_ref().unwrap().view().unwrap();
        assert_eq!(view.members().next().unwrap().1.wiped.0, 0, "it counts as a lost disk");
    }
    full.0.disks[0].full = false;
    full.assert_sound();
    assert_eq!(marks(&full), 0);
}

#[test]
fn the_mark_of_a_start_tells_its_folder_from_an_earlier_copy() {
    let counts_as_lost = |is_copy: bool, bug| {
        let Full(mut fabric) = Full::with_disks_of(16 * SIZE);
        let copy = fabric.disks[0].clone();
        (fabric.disks[0].full, fabric.bug) = (true, bug);
        fabric.start(0);
        fabric.wait(10);
        fabric.disks[0].full = false;
        if is_copy {
            fabric.disks[0] = copy;
        }
        fabric.start(0);
        fabric.wait(10);
        fabric.peers[1].as_ref().unwrap().view().unwrap().members().next().unwrap().1.wiped.0 > 0
    };
    assert!(counts_as_lost(true, None) && !counts_as_lost(false, None));
    assert!(counts_as_lost(false, Some("member-starts-unmarked")));
}

#[test]
fn the_fences_of_dropped_chunks_fill_no_disk() {
    let mut full = Full::with_disks_of(SIZE / 2);
    let pin = full.pin("all");
    for number in 0..6000 {
        let role = format!("list/{number:0200}").parse().unwrap();
        let fence = Some(Fence { role, generation: Generation(1) });
        let operation = Operation::PutPinned { bytes: chunk(number % 16, 32), pin, fence };
        full.0.give(0, Input::Submit { op: OpId(1 << 40 | number), operation });
        full.0.step(&mut |_, _| {});
    }
    full.drop_pin(pin);
    full.0.wait(60);
    let mut states = full.0.peers.iter().flatten().map(|peer| &peer.disk_health().unwrap().state);
    assert!(states.all(|state| *state == DiskState::Sound), "the disks stay full");
}

#[test]
fn a_few_spare_files_last_through_any_number_of_starts_and_calls() {
    let mut full = Full::with_disks_of(64 * SIZE);
    let (old, new) = (full.pin("old"), full.pin("new"));
    let puts = (0..100).map(|it| put(chunk(it, 200_000), if it % 4 == 0 { new } else { old }));
    puts.for_each(|it| drop(full.run(it).unwrap()));
    full.0.disks.iter_mut().for_each(|it| it.most_files = Some(it.files().count() + 24));
    for start in 0..40 {
        full.restart();
        let secret = Hash::of(&chunk(1000 + start, 32));
        full.run(Operation::Order(Order::TakeDown(secret))).unwrap();
        let calls = if start == 0 { 40 } else { 1 };
        (0..calls).for_each(|_| drop(full.append(&"x".repeat(20_000)).unwrap()));
    }
    let free = full.least_free();
    full.drop_pin(old);
    full.0.wait(60);
    assert!(full.least_free() > free + 40 * 200_000);
    full.assert_reads(chunk(0, 200_000));
}

#[test]
fn chunks_that_just_fit_a_lowered_size_are_freed_by_a_drop() {
    for free in [200_000, 10_000] {
        let mut full = Full::with_disks_of(4 * SIZE);
        let (old, new) = (full.pin("old"), full.pin("new"));
        full.fill(20_000, 4, |number| if number % 3 == 0 { old } else { new });
        full.restart();
        let used = |disk: &Disk| disk.files().map(|it| it.1.len().next_multiple_of(4096)).sum();
        let before: usize = used(&full.0.disks[1]);
        // A sixty-fourth of so small a size is not for files.
        full.0.tuning.data_plane.size = Some((before + free) as u64 * 64 / 63);
        full.0.start(1);
        full.0.wait(10);
        full.drop_pin(old);
        full.0.wait(120);
        assert!(used(&full.0.disks[1]) < before * 4 / 5, "with {free} bytes free");
    }
}
