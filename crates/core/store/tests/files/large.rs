//! Stores with many chunks: their memory, their starts, and the order of their upkeep.

use crate::common::{Rig, SLOTS, permanent};
use selvedge_store::{IndexBudget, Presence, Segments, Tuning};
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
    rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body, number)
}

fn holding(count: u64) -> Rig {
    let mut rig = Rig::new(1, Tuning::default());
    (0..count).for_each(|number| put(&mut rig, number).unwrap());
    rig.settle();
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
    // All are queued at once, so those that are on their way must count.
    let taken = (0..).take_while(|&number| put(&mut rig, number).is_ok()).count() as u64;
    assert!((MIB / 52..MIB / 48).contains(&taken), "{taken}");
    rig.settle();
    let taken = (taken..).find(|&number| put(&mut rig, number).is_err()).unwrap();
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
fn forgotten_names_take_memory_until_a_start_would_not_find_them() {
    let mut rig = holding(20_000);
    let full = rig.store.index_memory();
    (0..4).for_each(|slot| rig.store.drop_slot(&mut rig.bench.cx(), SlotId(slot)));
    assert!(rig.store.index_memory() >= full);
    // Too few of their bytes are dead to be worth a compaction, until memory is short.
    rig.wait(MINUTE);
    assert!(rig.store.index_memory() >= full);
    rig.store.set_index_budget(IndexBudget { for_new: full, ..BUDGET });
    rig.wait(MINUTE);
    assert!(rig.store.index_memory() < full / 2);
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
    let refusal = start(&mut rig, IndexBudget { at_most: MIB / 2, ..BUDGET }).unwrap_err();
    assert!(refusal.contains("--memory-mib"), "{refusal}");
}

#[test]
fn a_large_start_goes_in_steps() {
    let mut rig = holding(300_000);
    let stats = rig.store.stats();
    assert!(start(&mut rig, IndexBudget::AMPLE).unwrap() >= 10);
    assert_eq!((rig.store.stats().chunks, rig.store.stats().bytes), (stats.chunks, stats.bytes));
    assert!(names(0..300_000).iter().all(|name| rig.store.lookup(name) == Presence::Held));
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
    (0..5).for_each(|slot| rig.store.drop_slot(&mut rig.bench.cx(), SlotId(slot)));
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
    (0..5).for_each(|slot| rig.store.drop_slot(&mut rig.bench.cx(), SlotId(slot)));
    let kept = rig.store.stats().chunks;
    rig.wait(MINUTE);
    assert!(rig.store.stats().disk_bytes < before / 3 && rig.store.stats().chunks == kept);
}
