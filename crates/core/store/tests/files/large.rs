//! Stores with many chunks: their memory, their starts, and the order of their upkeep.

use crate::common::{Rig, SLOTS, permanent};
use selvedge_store::{IndexBudget, IndexTuning, Presence, Segments, Space, Tuning};
use selvedge_types::disk::DiskOp;
use selvedge_types::request::Refusal;
use selvedge_types::{Bytes, Duration, Event, Hash, PinId, Pins, SlotId};
use std::collections::BTreeMap;
use std::ops::Range;

const MINUTE: Duration = Duration::from_secs(60);
const MIB: u64 = 1 << 20;
const BUDGET: IndexBudget = IndexBudget { for_new: MIB, for_known: MIB * 9 / 8, at_most: 2 * MIB };

fn tiny(number: u64) -> (Hash, Bytes) {
    let body = Bytes::from(number.to_le_bytes().repeat(8));
    (Hash::of(&body), body)
}

fn names(numbers: Range<u64>) -> Vec<Hash> {
    numbers.map(|number| tiny(number).0).collect()
}

fn put(rig: &mut Rig, number: u64) -> Result<(), Refusal> {
    let (name, body) = tiny(number);
    rig.ask(|store| store.known(&name));
    rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body, number)
}

fn holding(count: u64) -> Rig {
    let mut rig = Rig::new(1, Tuning::default());
    (0..count).for_each(|number| put(&mut rig, number).unwrap());
    rig.settle();
    rig
}

fn many_segments() -> Tuning {
    let (table_names, shard_names, replay_segments) = (2000, 4000, 8);
    let index = IndexTuning { table_names, shard_names, replay_segments, ..IndexTuning::default() };
    Tuning { index, segment_names: 200, ..Tuning::default() }
}

fn holding_with(count: u64, tuning: Tuning) -> Rig {
    let mut rig = Rig::new(1, tuning);
    for first in (0..count).step_by(200) {
        (first..first + 200).for_each(|number| put(&mut rig, number).unwrap());
        rig.wait(Duration::from_millis(50));
    }
    rig.wait(MINUTE / 60);
    rig
}

/// Starts a process, and gives how many pauses it made, or why it ended.
fn start(rig: &mut Rig, budget: IndexBudget) -> Result<usize, String> {
    rig.bench.kill();
    rig.store = Segments::open(&mut rig.bench.cx(), SLOTS, rig.tuning.clone());
    rig.store.set_index_budget(budget);
    for pauses in 0.. {
        rig.settle();
        let is_fatal = |it: &&Event| matches!(it, Event::Fatal(_));
        if let Some(event) = rig.bench.out.events.iter().find(is_fatal) {
            return Err(format!("{event:?}"));
        } else if rig.store.is_open() {
            return Ok(pauses);
        }
        rig.bench.now = rig.store.deadline();
    }
    unreachable!()
}

/// Lets time pass, and gives the offsets that were read in each file.
fn reads_during(rig: &mut Rig, span: Duration) -> BTreeMap<String, Vec<u64>> {
    let (end, mut reads) = (rig.bench.now + span, BTreeMap::<_, Vec<_>>::new());
    while rig.bench.now < end {
        rig.store.free(&mut rig.bench.cx(), |_| true);
        rig.store.flush(&mut rig.bench.cx());
        if rig.bench.out.disk.is_empty() {
            rig.bench.now = rig.store.deadline().min(end);
        }
        for request in std::mem::take(&mut rig.bench.out.disk) {
            if let DiskOp::Read { file, offset, .. } | DiskOp::ReadUncached { file, offset, .. } =
                &request.op
            {
                reads.entry(file.to_string()).or_default().push(*offset);
            }
            let done = rig.bench.disk.run(request);
            rig.store.on_disk(&mut rig.bench.cx(), done);
        }
    }
    reads
}

#[test]
fn a_full_index_refuses_new_names_and_takes_bodies_and_takedowns() {
    let mut rig = holding(0);
    rig.store.set_index_budget(BUDGET);
    // With no room for its runs, the index stays in memory.
    rig.store.set_space(Space { is_measured: false, ..Space::AMPLE });
    // All are queued at once, so those that are on their way must count.
    let taken = (0..).take_while(|&number| put(&mut rig, number).is_ok()).count() as u64;
    assert!((MIB / 73..MIB / 71).contains(&taken), "{taken}");
    // Those make room as they are packed into runs.
    let taken = (0..10).fold(taken, |taken, _| {
        rig.settle();
        (taken..).find(|&number| put(&mut rig, number).is_err()).unwrap()
    });
    assert!((MIB / 52..MIB / 48).contains(&taken), "{taken}");
    rig.store.set_index_budget(BUDGET);
    assert!(rig.store.lacks_memory() && rig.store.room_in_index() == 0);
    assert_eq!(put(&mut rig, taken), Err(Refusal::Disk));
    assert_eq!(put(&mut rig, 0), Ok(()));

    let known = permanent(&names(100_000..101_000));
    assert_eq!(rig.store.want(&mut rig.bench.cx(), known, 0), Ok(()));
    let too_many = permanent(&names(200_000..205_000));
    assert_eq!(rig.store.want(&mut rig.bench.cx(), too_many, 0), Err(Refusal::Disk));
    rig.settle();
    rig.store.set_index_budget(IndexBudget { for_new: 0, for_known: 0, ..BUDGET });
    let ((wanted, body), forbidden) = (tiny(100_000), tiny(300_000).0);
    rig.store.fill(&mut rig.bench.cx(), wanted, body, 0).unwrap();
    rig.store.want(&mut rig.bench.cx(), vec![(forbidden, Pins::TakenDown)], 0).unwrap();
    rig.settle();
    assert_eq!(rig.store.lookup(&wanted), Presence::Held);
    assert_eq!(rig.store.lookup(&forbidden), Presence::TakenDown);
}

#[test]
fn a_budget_holds_a_name_for_every_few_bytes() {
    let mut rig = holding(0);
    rig.store.set_index_budget(BUDGET);
    for number in 0..MIB / 8 {
        put(&mut rig, number).unwrap();
        if number % 1000 == 0 {
            rig.wait(MINUTE / 60);
        }
    }
    rig.wait(MINUTE);
    let full = rig.store.index_memory();
    (0..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
    rig.wait(MINUTE);
    assert!(rig.store.index_memory() < full / 2);
}

#[test]
fn a_start_reads_only_the_last_segments_and_a_chunk_takes_two_reads() {
    let mut rig = holding_with(40_000, many_segments());
    rig.bench.crash();
    rig.restart();
    let reads = reads_during(&mut rig, MINUTE / 60);
    assert!(rig.store.is_open() && rig.store.stats().chunks == 40_000);
    assert!(reads.keys().filter(|file| !file.contains("index")).count() < 20, "{reads:?}");
    for name in names(0..1000) {
        rig.store.read(&mut rig.bench.cx(), name, 0);
    }
    for name in names(50_000..51_000) {
        rig.store.read(&mut rig.bench.cx(), name, 0);
    }
    let count = reads_during(&mut rig, MINUTE / 60).values().map(Vec::len).sum::<usize>();
    assert!((2000..2030).contains(&count), "{count}");
}

#[test]
fn a_start_looks_up_no_name_that_its_manifest_has_already() {
    let mut rig = holding_with(10_000, Tuning { segment_names: 16_384, ..many_segments() });
    rig.restart();
    let count = reads_during(&mut rig, MINUTE / 60).values().map(Vec::len).sum::<usize>();
    assert!(rig.store.stats().chunks == 10_000 && count < 300, "{count}");
}

#[test]
fn losing_all_segments_or_all_their_index_files_keeps_to_the_budget() {
    for (lost, restarts) in [(".seg", false), (".seg", true), (".idx", true), (".idx .top", true)] {
        let mut rig = holding_with(100_000, many_segments());
        let files = rig.bench.disk.files().map(|(name, _)| name.clone());
        let gone =
            Vec::from_iter(files.filter(|name| lost.split(' ').any(|it| name.ends_with(it))));
        gone.iter().for_each(|name| rig.bench.disk.remove(name));
        if restarts {
            rig.restart()
        } else {
            rig.report_vanished(gone)
        }
        let (end, written) = (rig.bench.now + MINUTE / 6, rig.store.traffic().0);
        while rig.bench.now < end {
            assert!(rig.store.index_memory() < 7 * MIB, "{lost}: {}", rig.store.index_memory());
            if !rig.step() {
                rig.bench.now = rig.store.deadline().max(rig.bench.now);
            }
        }
        let stats = rig.store.stats();
        assert_eq!(if lost == ".seg" { stats.wanted } else { stats.chunks }, 100_000, "{lost}");
        assert!(
            lost == ".seg" || rig.store.traffic().0 - written < 7 * MIB,
            "it has copied the bodies"
        );
    }
}

#[test]
fn a_write_never_waits_behind_many_removals_or_index_files() {
    let mut rig = Rig::new(1, Tuning { segment_names: 1, ..Tuning::default() });
    rig.store.keep_segments(rig.bench.now, true);
    assert!((1..500).all(|number| rig.keep(number)));
    rig.tuning = Tuning::default();
    rig.reopen();
    while rig.store.stats().segments > 20 || rig.store.is_removing() {
        assert!(rig.bench.out.disk.iter().filter_map(|it| it.op.changed_file()).count() <= 10);
        if !rig.step() {
            rig.bench.now = rig.store.deadline().max(rig.bench.now);
        }
    }
}

#[test]
fn a_start_keeps_to_the_budget_when_each_name_has_many_records() {
    let mut rig = Rig::new(1, Tuning::default());
    let all = names(0..20_000);
    rig.store.keep_segments(rig.bench.now, true);
    (0..20_000).for_each(|number| put(&mut rig, number).unwrap());
    for _ in 0..4 {
        rig.store.want(&mut rig.bench.cx(), permanent(&all), 0).unwrap();
        rig.settle();
    }
    put(&mut rig, 20_000).unwrap();
    rig.settle();
    let (stats, summary) = (rig.store.stats(), rig.store.summary(selvedge_store::Span::ALL));
    // The records would take 4.6 MB.
    start(&mut rig, BUDGET).unwrap();
    assert_eq!(rig.store.summary(selvedge_store::Span::ALL), summary);
    assert_eq!((rig.store.stats().chunks, rig.store.stats().bytes), (stats.chunks, stats.bytes));
    // Only on a full disk does the index have to fit in memory.
    let mut rig = holding(100_000);
    (rig.tuning.index.shard_names, rig.bench.disk.full) = (4000, true);
    let refusal = start(&mut rig, IndexBudget { at_most: MIB / 2, ..BUDGET }).unwrap_err();
    assert!(refusal.contains("--memory-mib"), "{refusal}");
}

#[test]
fn a_large_start_goes_in_steps() {
    let mut rig = holding(300_000);
    let stats = rig.store.stats();
    let files = Vec::from_iter(rig.bench.disk.files().map(|(name, _)| name.clone()));
    files.iter().filter(|name| name.contains("index")).for_each(|name| rig.bench.disk.remove(name));
    assert!(start(&mut rig, IndexBudget::AMPLE).unwrap() >= 10);
    assert_eq!((rig.store.stats().chunks, rig.store.stats().bytes), (stats.chunks, stats.bytes));
    let held = rig
        .entries(selvedge_store::Span::ALL)
        .unwrap()
        .into_iter()
        .filter(|it| it.1 == Presence::Held);
    assert!(held.map(|it| it.0).eq(std::collections::BTreeSet::from_iter(names(0..300_000))));
}

#[test]
fn scrubbing_and_compaction_read_long_runs_in_the_order_of_the_disk() {
    let tuning = Tuning { scrub_period: MINUTE, ..Tuning::default() };
    let mut rig = Rig { tuning, ..holding(40_000) };
    start(&mut rig, IndexBudget::AMPLE).unwrap();
    let check = |reads: BTreeMap<String, Vec<u64>>, least| {
        let count = reads.values().map(Vec::len).sum::<usize>();
        assert!((least..60).contains(&count), "{count} reads");
        assert!(reads.values().all(|offsets| offsets.is_sorted()), "{reads:?}");
    };
    check(reads_during(&mut rig, MINUTE + Duration::from_secs(1)), 35);
    let before = rig.store.stats().disk_bytes;
    (0..5).for_each(|slot| rig.drop_slot(SlotId(slot)));
    check(reads_during(&mut rig, Duration::from_secs(15)), 10);
    assert!(rig.store.stats().disk_bytes < before / 3);
}

#[test]
fn segments_whose_index_files_go_bad_are_still_scrubbed_and_compacted() {
    let tuning = Tuning { scrub_period: MINUTE, ..Tuning::default() };
    let mut rig = Rig { tuning, ..holding(40_000) };
    start(&mut rig, IndexBudget::AMPLE).unwrap();
    rig.bench.disk.remove("chunks-000000001.idx");
    rig.bench.disk.flip("chunks-000000002.idx", 100);
    for file in ["chunks-000000001.seg", "chunks-000000002.seg"] {
        let size = rig.bench.disk.files().find(|it| it.0 == file).unwrap().1.len();
        rig.bench.disk.flip(file, size - 1);
    }
    rig.wait(MINUTE * 3);
    assert_eq!(rig.store.stats().rotten, 2);
    let before = rig.store.stats().disk_bytes;
    (0..5).for_each(|slot| rig.drop_slot(SlotId(slot)));
    let kept = rig.store.stats().chunks;
    rig.wait(MINUTE);
    assert!(rig.store.stats().disk_bytes < before / 3 && rig.store.stats().chunks == kept);
}

#[test]
fn a_lost_index_is_made_with_one_read_of_each_list_unless_its_scratch_file_fails() {
    let mut first = holding_with(20_000, many_segments());
    first.tuning.index.sorted_names = 2000;
    let summary = first.store.summary(selvedge_store::Span::ALL);
    for (restarts, fault) in [true, false].into_iter().flat_map(|it| (0..4).map(move |n| (it, n))) {
        let mut rig = Rig::new(1, first.tuning.clone());
        rig.bench.disk = first.bench.disk.clone();
        rig.reopen();
        rig.wait(MINUTE / 6);
        let files = |rig: &Rig| {
            let files = rig.bench.disk.files().filter(|it| it.0.contains("index"));
            Vec::from_iter(files.map(|it| it.0.clone()))
        };
        let gone = files(&rig);
        gone.iter().for_each(|name| rig.bench.disk.remove(name));
        if restarts {
            rig.restart()
        } else {
            rig.report_vanished(gone)
        }
        match fault {
            1 => rig.store.set_space(Space { for_bodies: 100_000, ..Space::AMPLE }),
            2 => rig.bench.disk.failing_syncs = 1,
            _ => {}
        }
        let (mut count, mut rots) = (0, fault == 3);
        for step in 0..1000 {
            let span = Duration::from_micros(if step < 100 { 1 } else { 10_000 });
            count += reads_during(&mut rig, span).get("chunks-000000009.idx").map_or(0, Vec::len);
            let scratch = rig.bench.disk.files().find(|it| it.1.len() > 800_000);
            if let Some((file, len)) = scratch.map(|it| (it.0.clone(), it.1.len())).filter(|_| rots)
            {
                rig.bench.disk.insert(&file, &[vec![0; len].into()]);
                rots = false;
            }
        }
        assert!(!rots && (count == 1) == (fault == 0), "{count} reads with fault {fault}");
        assert_eq!(rig.store.summary(selvedge_store::Span::ALL), summary);
        assert_eq!(rig.store.stats().chunks, 20_000);
        assert!(rig.bench.disk.files().all(|it| it.1.len() < 500_000), "the scratch file stays");
    }
}

#[test]
fn many_small_ranges_in_order_take_few_reads() {
    let mut rig = holding_with(10_000, many_segments());
    let mut reads = 0;
    for span in selvedge_store::Span::ALL.split(1024) {
        if rig.store.pinned(span).is_err() {
            reads += reads_during(&mut rig, Duration::from_millis(1)).len();
        }
        assert!(rig.store.pinned(span).is_ok());
    }
    assert!((1..50).contains(&reads), "{reads}");
}
