//! What a segment store acknowledged, it keeps, or says that it has lost.

use crate::common::{Rig, SLOTS, chunk, permanent};
use selvedge_store::{IndexTuning, Presence, SegmentNotice, Span, Tuning};
use selvedge_types::disk::DiskOp;
use selvedge_types::request::Refusal;
use selvedge_types::{Duration, Hash, PinId, Rng, SlotId, Time};
use std::collections::BTreeSet;

const MINUTE: Duration = Duration::from_secs(60);

/// Tickets from here on belong to wants.
const WANT: u64 = 1000;

fn drawn(seed: u64) -> Rig {
    Rig::new(seed, Tuning::draw(&mut Rng::new(seed)))
}

/// Runs random work and faults, and keeps the chunks and wants that were acknowledged.
fn churn(rig: &mut Rig, held: &mut BTreeSet<u64>, wanted: &mut BTreeSet<u64>) {
    for _ in 0..rig.bench.rng.below(300) {
        let number = rig.bench.rng.below(60);
        let name = chunk(number).0;
        match rig.bench.rng.below(64) {
            0 => rig.bench.disk.failing_syncs = 1,
            1 => rig.bench.disk.full = rig.bench.rng.one_in(3),
            2 => rig.bench.disk.failing_reads = 1 + rig.bench.rng.below(6) as u32,
            3 | 4 => {
                rig.forget_some(name.slot(SLOTS));
                let stays = |other: &u64| chunk(*other).0.slot(SLOTS) != name.slot(SLOTS);
                held.retain(stays);
                wanted.retain(stays);
            }
            5..8 => drop(rig.store.want(&mut rig.bench.cx(), permanent(&[name]), WANT + number)),
            8..10 => rig.store.ack(&mut rig.bench.cx(), name, PinId::PERMANENT, number),
            10..13 => rig.store.read(&mut rig.bench.cx(), name, number),
            13..26 => drop(rig.put(number)),
            26..32 => {
                rig.bench.now = rig.bench.now + rig.bench.rng.pick(&[rig.tuning.retry, MINUTE])
            }
            _ => drop(rig.step()),
        }
        for notice in rig.notices.drain(..) {
            match notice {
                SegmentNotice::Stored { ticket, ok: true } if ticket >= WANT => {
                    wanted.insert(ticket - WANT);
                }
                SegmentNotice::Stored { ticket, ok: true } => drop(held.insert(ticket)),
                SegmentNotice::Read { ticket, bytes: Some(bytes) } => {
                    assert_eq!(bytes, chunk(ticket).1)
                }
                _ => {}
            }
        }
    }
    // A start that fails three reads in a row is right to report damage.
    rig.bench.disk.failing_reads = rig.bench.disk.failing_reads.min(2);
}

#[test]
fn acknowledged_chunks_survive_crashes_failures_drops_and_compaction() {
    for seed in 0..400 {
        let mut rig = drawn(seed);
        let (mut held, mut wanted) = Default::default();
        for _ in 0..8 {
            churn(&mut rig, &mut held, &mut wanted);
            if rig.bench.rng.one_in(2) {
                rig.bench.crash();
            }
            assert!(!rig.reopen(), "seed {seed} reported damage");
            rig.store.accept_damage(&mut rig.bench.cx());
            for &number in held.union(&wanted) {
                assert_ne!(rig.lookup(number), Presence::Absent, "seed {seed}");
            }
            // Whatever counts as held now may be acknowledged, so it must outlive a power cut.
            held.extend((0..60).filter(|&number| rig.lookup(number) == Presence::Held));
        }
        (rig.bench.disk.full, rig.bench.disk.failing_reads) = (false, 0);
        rig.wait(MINUTE);
        for &number in &held {
            assert_eq!(rig.lookup(number), Presence::Held, "seed {seed}");
            assert!(rig.reads_back(number), "seed {seed}");
        }
        (0..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
        rig.wait(MINUTE);
        let left = Vec::from_iter(rig.bench.disk.files().map(|(name, _)| name));
        let is_index = left.iter().all(|name| name.contains("index") || name.contains("stored"));
        assert!(
            left.is_empty() || is_index && rig.tuning.index != IndexTuning::default(),
            "seed {seed}: {left:?}"
        );
        assert_eq!(rig.entries(Span::ALL), Ok(vec![]), "seed {seed}");
        assert!(rig.bench.disk.bytes() < 16 << 10, "seed {seed}: {left:?}");
        assert!(rig.store.is_idle() && rig.store.deadline() == Time::NEVER);
    }
}

#[test]
fn a_body_is_given_up_only_after_three_failed_reads() {
    let mut rig = drawn(0);
    assert!(rig.keep(0));
    rig.bench.disk.failing_reads = 2;
    assert!(rig.reads_back(0));
    assert_eq!(rig.store.stats().rotten, 0);
    rig.bench.disk.failing_reads = 3;
    assert!(!rig.reads_back(0));
    assert_eq!(rig.store.stats().rotten, 1);
}

#[test]
fn rot_never_loses_a_name_silently_and_the_scrubber_finds_it() {
    let mut seen = BTreeSet::new();
    for seed in 0..600 {
        let mut rig = drawn(seed);
        assert!((0..30).all(|number| rig.keep(number)));
        for _ in 0..rig.bench.rng.pick(&[1, 3, 30]) {
            rig.bench.disk.rot("");
        }
        let damaged = rig.reopen();
        rig.ask(|store| store.pinned(Span::ALL));
        let lost = (0..30).any(|number| rig.lookup(number) == Presence::Absent);
        assert!(!lost || damaged || rig.store.was_torn(), "seed {seed}");
        rig.wait(MINUTE);
        for number in 0..30 {
            seen.insert(format!("{:?}", rig.lookup(number)));
            assert!(rig.lookup(number) != Presence::Held || rig.reads_back(number), "seed {seed}");
        }
        // Putting them again mends every kind of rot, for good.
        assert!((0..30).all(|number| rig.keep(number)));
        rig.bench.crash();
        rig.reopen();
        assert!((0..30).all(|number| rig.reads_back(number)), "seed {seed}");
    }
    assert_eq!(seen.len(), 3);
}

#[test]
fn a_bad_list_before_a_good_one_is_damage_and_costs_only_its_own_names() {
    for offset in [0, 9, 45] {
        let mut rig = Rig::new(1, Tuning { scan_bytes: 64, ..Tuning::default() });
        assert!((1..5).all(|number| rig.keep(number)));
        rig.bench.disk.flip("chunks-000000001.seg", offset);
        assert!(rig.reopen());
        assert_eq!(rig.lookup(1), Presence::Absent);
        rig.wait(MINUTE);
        assert!(rig.reopen(), "the damage has not been accepted");
        rig.store.accept_damage(&mut rig.bench.cx());
        rig.wait(MINUTE);
        assert!(!rig.reopen());
        assert!((2..5).all(|number| rig.reads_back(number)));
    }
}

/// After an orderly stop such a tail is rot, and a process may end before it has acted on that.
#[test]
fn a_bad_last_list_is_reported_by_every_start_until_it_is_accepted() {
    for kept in [0, 2] {
        let mut rig = Rig::new(1, Tuning::default());
        assert!((0..kept).all(|number| rig.keep(number)));
        let offset = rig.bench.disk.bytes();
        assert!(rig.keep(9));
        rig.bench.disk.flip("chunks-000000001.seg", offset + 45);
        for _ in 0..2 {
            assert!(!rig.reopen() && rig.store.was_torn());
            assert_eq!(rig.lookup(9), Presence::Absent);
            rig.wait(MINUTE);
        }
        rig.store.accept_damage(&mut rig.bench.cx());
        rig.wait(MINUTE);
        assert!(!rig.reopen() && !rig.store.was_torn());
    }
}

#[test]
fn a_bad_last_list_lies_within_only_the_extents_taken_after_it() {
    for (kept, byte) in [(0, 5), (0, 45), (2, 5), (2, 45)] {
        let mut rig = Rig::new(1, Tuning::default());
        assert!((0..kept).all(|number| rig.keep(number)));
        let (offset, before) = (rig.bench.disk.bytes(), rig.store.extent());
        assert!(rig.keep(9));
        let after = rig.store.extent();
        rig.bench.disk.flip("chunks-000000001.seg", offset + byte);
        rig.reopen();
        assert!(rig.store.was_torn_within(after) && !rig.store.was_torn_within(before));
    }
}

#[test]
fn either_file_of_a_finalised_segment_keeps_its_names() {
    for (lost, presence) in [("idx", Presence::Held), ("seg", Presence::Wanted)] {
        let mut rig = Rig::new(1, Tuning { segment_names: 2, ..Tuning::default() });
        assert!((1..5).all(|number| rig.keep(number)));
        rig.bench.disk.remove(&format!("chunks-000000001.{lost}"));
        assert!(!rig.reopen());
        assert_eq!([rig.lookup(1), rig.lookup(2)], [presence; 2]);
    }
}

#[test]
fn a_segment_with_too_many_dead_names_to_list_is_found_to_its_end_without_its_index() {
    let mut tuning = Tuning { segment_names: 40, ..Tuning::default() };
    tuning.index.table_names = 1;
    let mut rig = Rig::new(1, tuning);
    assert!((1..50).all(|number| rig.keep(number)));
    rig.reopen();
    for (name, _) in (1..20).map(chunk) {
        rig.ask(|store| store.size(&name));
        rig.store.forget(&mut rig.bench.cx(), &name).unwrap();
    }
    let end = rig.store.ends().next().unwrap();
    let files = rig.bench.disk.files().map(|(name, _)| name.clone());
    let indexes = Vec::from_iter(files.filter(|it| it.ends_with(".idx") || it.ends_with(".top")));
    indexes.iter().for_each(|name| rig.bench.disk.remove(name));
    rig.reopen();
    assert!(rig.store.was_found_to(end));
}

#[test]
fn a_segment_that_is_cut_short_is_not_found_to_its_end_with_or_without_an_index() {
    for (segment_names, left) in [(2, Presence::Wanted), (100, Presence::Absent)] {
        let mut rig = Rig::new(1, Tuning { segment_names, ..Tuning::default() });
        assert!(rig.keep(1));
        let (name, kept) = rig.bench.disk.files().next().unwrap();
        let (name, kept, extent) = (name.clone(), kept.to_vec(), rig.store.extent());
        assert!((2..4).all(|number| rig.keep(number)));
        let end = rig.store.ends().next().unwrap();
        rig.bench.disk.insert(&name, &[kept.into()]);
        rig.reopen();
        assert_eq!(rig.lookup(2), left);
        assert!(!rig.store.was_found_to(end) && rig.store.was_torn_within(end));
        assert_eq!(rig.store.was_found_to(extent), left == Presence::Absent);
    }
}

#[test]
fn names_of_a_last_batch_are_not_synced_until_they_are_written_again() {
    for has_body in [false, true] {
        let (mut rig, name) = (Rig::new(1, Tuning::default()), chunk(1).0);
        match has_body {
            true => assert!(rig.put(1)),
            false => rig.store.want(&mut rig.bench.cx(), permanent(&[name]), 0).unwrap(),
        }
        rig.settle();
        assert!(rig.store.has_synced_names(name.slot(SLOTS)));
        rig.bench.disk.failing_syncs = u32::MAX;
        rig.reopen();
        rig.wait(Duration::from_secs(10));
        assert_ne!(rig.lookup(1), Presence::Absent);
        assert!(!rig.store.has_synced_names(name.slot(SLOTS)));
        rig.bench.disk.failing_syncs = 0;
        rig.wait(Duration::from_secs(600));
        assert!(rig.store.has_synced_names(name.slot(SLOTS)));
    }
}

#[test]
fn a_failed_sync_is_never_retried_into_a_success() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed, Tuning::default());
        assert!(rig.keep(1));
        rig.bench.disk.failing_syncs = 1;
        rig.put(2);
        rig.store.flush(&mut rig.bench.cx());
        let done = rig.bench.step().unwrap();
        rig.store.on_disk(&mut rig.bench.cx(), done);
        assert_eq!(rig.store.poll(), Some(SegmentNotice::Stored { ticket: 2, ok: false }));
        let (name, body) = chunk(3);
        assert_eq!(
            rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body, 3),
            Err(Refusal::Disk)
        );
        // The next process finds the bytes in the page cache, where a sync would skip them.
        rig.reopen();
        assert_eq!(rig.lookup(2), Presence::Held);
        rig.bench.crash();
        rig.reopen();
        assert!(rig.reads_back(1) && rig.reads_back(2));
    }
}

#[test]
fn a_store_opens_and_serves_on_a_full_disk() {
    let mut rig = Rig::new(1, Tuning::default());
    assert!(rig.keep(1) && rig.keep(2));
    rig.bench.disk.full = true;
    assert!(!rig.reopen());
    rig.store.give_up(&mut rig.bench.cx(), &chunk(2).0);
    rig.wait(MINUTE);
    assert_eq!([rig.lookup(1), rig.lookup(2)], [Presence::Held, Presence::Wanted]);
    assert!(rig.reads_back(1) && rig.reads_back(2) && rig.keep(1) && !rig.keep(3));
    rig.bench.disk.full = false;
    rig.wait(MINUTE);
    assert_eq!(rig.lookup(2), Presence::Held);
}

/// Queue a deletion, put the same name again, then let the deletion run.
#[test]
fn trap_18_a_chunk_put_again_after_a_drop_outlives_the_queued_deletion() {
    for seed in 0..50 {
        let mut rig = Rig::new(seed, Tuning::default());
        assert!(rig.keep(1));
        rig.drop_slot(chunk(1).0.slot(SLOTS));
        rig.bench.now = rig.bench.now + MINUTE;
        rig.store.flush(&mut rig.bench.cx());
        let deletions = std::mem::take(&mut rig.bench.out.disk);
        assert!(deletions.iter().any(|request| matches!(request.op, DiskOp::Remove { .. })));
        assert!(rig.keep(1));
        rig.bench.out.disk = deletions;
        rig.wait(MINUTE);
        rig.bench.crash();
        rig.reopen();
        assert!(rig.reads_back(1));
    }
}

#[test]
fn compaction_reclaims_dropped_slots_and_restarts_leave_few_files() {
    let mut rig = Rig::new(1, Tuning { segment_bytes: 1 << 20, ..Tuning::default() });
    assert!((0..2000).all(|number| rig.keep(number)));
    (1..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
    rig.wait(MINUTE);
    let stats = rig.store.stats();
    assert!(rig.bench.disk.bytes() < stats.bytes as usize * 3 / 2, "{stats:?}");
    for number in 2000..2100 {
        assert!(rig.keep(number) && !rig.reopen());
        rig.wait(MINUTE);
    }
    let markers = rig.bench.disk.files().filter(|it| it.0.starts_with("expect-")).count();
    assert_eq!(markers as u64, rig.store.stats().segments);
    assert!(rig.bench.disk.files().count() - markers < 40);
    let kept = |number: &u64| *number >= 2000 || chunk(*number).0.slot(SLOTS) == SlotId(0);
    assert!((0..2100).filter(kept).all(|number| rig.reads_back(number)));
}

#[test]
fn the_same_chunk_is_stored_once_and_passed_by_reference() {
    let mut rig = Rig::new(1, Tuning::default());
    let (name, body) = chunk(1);
    for ticket in 0..3 {
        rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body.clone(), ticket).unwrap();
        rig.store.flush(&mut rig.bench.cx());
    }
    let [request] = &rig.bench.out.disk[..] else { panic!("there is one group commit") };
    let DiskOp::Append { parts, sync: true, .. } = &request.op else { panic!("it is synced") };
    assert_eq!(parts.iter().filter(|part| part.as_ptr() == body.as_ptr()).count(), 1);
    rig.settle();
    assert!((0..3).all(|ticket| rig.notices.contains(&SegmentNotice::Stored { ticket, ok: true })));
    let size = rig.bench.disk.bytes();
    assert!(rig.keep(1) && rig.bench.disk.bytes() == size);
}

#[test]
fn a_rotten_chunk_is_not_acknowledged() {
    let mut rig = Rig::new(1, Tuning::default());
    assert!(rig.keep(1) && rig.keep(2));
    rig.rot(1);
    rig.rot(2);
    assert!(rig.keep(1) && rig.reads_back(1));
    rig.store.ack(&mut rig.bench.cx(), chunk(2).0, PinId::PERMANENT, 2);
    rig.settle();
    assert!(rig.notices.contains(&SegmentNotice::Stored { ticket: 2, ok: false }));
    assert_eq!(rig.lookup(2), Presence::Wanted);
}

#[test]
fn a_slow_disk_refuses_early_and_an_idle_store_sleeps() {
    let mut rig = Rig::new(1, Tuning { unsynced_bytes: 50_000, ..Tuning::default() });
    assert!(rig.wait(60 * MINUTE) <= 1);
    assert!((1..1000).filter(|&number| rig.put(number)).count() < 100);
    rig.store.flush(&mut rig.bench.cx());
    assert_eq!(rig.store.stalled_since(), Some(rig.bench.now));
    assert!(rig.wait(60 * MINUTE) <= 61);
}

#[test]
fn the_index_agrees_with_a_plain_set_in_under_8_bytes_a_name() {
    let index = IndexTuning {
        table_names: 2000,
        shard_names: 8192,
        cell_names: 2000,
        ..IndexTuning::default()
    };
    let mut rig = Rig::new(1, Tuning { index, ..Tuning::default() });
    let mut names: BTreeSet<_> = (0..60_000_u32).map(|n| Hash::of(&n.to_le_bytes())).collect();
    names.extend([Hash([0; 32]), Hash([255; 32])]);
    let mut shuffled: Vec<_> = names.iter().copied().collect();
    rig.bench.rng.shuffle(&mut shuffled);
    for some in shuffled.chunks(1000) {
        rig.store.want(&mut rig.bench.cx(), permanent(some), 0).unwrap();
        rig.settle();
    }
    let rng = &mut rig.bench.rng;
    let spans = (0..50).map(|_| (rng.u64(), rng.u64() >> rng.below(20)));
    let spans = spans.map(|(first, width)| Span { first, last: first.saturating_add(width) });
    let spans = Vec::from_iter(spans.chain(Span::ALL.split(16)));
    let check = |rig: &mut Rig| {
        rig.wait(MINUTE);
        assert!(rig.store.index_memory() < 8 * names.len() as u64);
        Vec::from_iter(spans.iter().map(|&span| {
            let inside: Vec<_> = names.iter().copied().filter(|name| span.contains(name)).collect();
            assert_eq!(rig.ask(|store| store.pinned(span)), permanent(&inside));
            let summary = rig.ask(|store| store.summary(span));
            assert_eq!(summary.count, inside.len() as u64);
            summary
        }))
    };
    let grown = check(&mut rig);
    rig.reopen();
    assert_eq!(check(&mut rig), grown);
    let manifest = rig.bench.disk.files().find(|it| it.0.ends_with(".top")).unwrap().0.clone();
    rig.bench.disk.remove(&manifest);
    rig.reopen();
    assert_eq!(check(&mut rig), grown);
    rig.drop_slot(SlotId(3));
    assert!(rig.store.occupied().map(|slot| slot.0).eq([0, 1, 2, 4, 5, 6]));
    names.retain(|name| name.slot(SLOTS) != SlotId(3));
    assert!(rig.entries(Span::ALL).unwrap().iter().map(|it| &it.0).eq(&names));
}
