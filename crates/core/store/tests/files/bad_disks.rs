//! A segment store on a disk that can't be read, loses files, rots or fills.

use crate::common;
use crate::common::{Rig, SLOTS, chunk};
use selvedge_store::{IndexTuning, Presence, SegmentNotice, Segments, Space, Tuning};
use selvedge_types::disk::DiskDone;
use selvedge_types::{Duration, Rng, SlotId};

const MINUTE: Duration = Duration::from_secs(60);

fn filled(seed: u64, tuning: Tuning) -> Rig {
    let mut rig = Rig::new(seed, tuning);
    assert!((1..40).all(|number| rig.keep(number)));
    rig
}

fn restart_unreadable(rig: &mut Rig) {
    rig.bench.disk.failing_reads = u32::MAX;
    rig.notices.clear();
    rig.store = Segments::open(&mut rig.bench.cx(), SLOTS, rig.tuning.clone());
}

#[test]
fn a_start_outlasts_any_run_of_failed_reads() {
    for seed in 0..8 {
        let mut rig = filled(seed, Tuning::draw(&mut Rng::new(seed)));
        restart_unreadable(&mut rig);
        rig.wait(5 * MINUTE);
        assert!(!rig.store.is_open() && rig.store.failure().is_some());
        rig.bench.disk.failing_reads = 0;
        rig.wait(MINUTE);
        assert!(rig.notices.contains(&SegmentNotice::Opened { damaged: false }));
        assert!((1..40).all(|number| rig.reads_back(number)));
    }
}

#[test]
fn a_segment_that_was_skipped_is_left_as_it_is() {
    let mut rig = filled(1, Tuning::default());
    restart_unreadable(&mut rig);
    rig.store.may_skip_unreadable(true);
    rig.wait(3 * MINUTE);
    assert!(rig.notices.contains(&SegmentNotice::Opened { damaged: true }));
    rig.bench.disk.failing_reads = 0;
    rig.store.accept_damage(&mut rig.bench.cx());
    rig.wait(MINUTE);
    assert!(!rig.reopen() && (1..40).all(|number| rig.reads_back(number)));
}

#[test]
fn deleted_segments_are_wanted_again_even_after_a_power_cut() {
    for (seed, is_stored) in (0..50).flat_map(|seed| [(seed, false), (seed, true)]) {
        let rng = &mut Rng::new(seed);
        let tuning = Tuning::draw(rng);
        let index = if is_stored { IndexTuning::draw(rng) } else { IndexTuning::default() };
        let mut rig = filled(seed, Tuning { index, ..tuning });
        rig.notices.clear();
        assert!(rig.put(40));
        rig.store.flush(&mut rig.bench.cx());
        // This write ends in a file that is deleted before the store hears of either.
        let late = rig.bench.step().unwrap();
        // With the runs, the names would go too. `index.rs` has that case.
        let files = rig.bench.disk.files().map(|(name, _)| name.clone());
        let gone: Vec<_> = files.filter(|name| !name.ends_with(".run")).collect();
        gone.iter().for_each(|name| rig.bench.disk.remove(name));
        for done in DiskDone::vanished(gone).take(1).chain([late]) {
            rig.store.on_disk(&mut rig.bench.cx(), done);
        }
        // The counts follow once the runs have been read, but no answer waits for that.
        assert!((1..40).all(|number| rig.store.lookup(&chunk(number).0) != Presence::Held));
        assert!(is_stored || (rig.store.stats().chunks, rig.store.stats().wanted) == (0, 39));
        rig.wait(MINUTE);
        assert_eq!((rig.store.stats().chunks, rig.store.stats().wanted), (0, 39));
        assert!(rig.notices.contains(&SegmentNotice::Stored { ticket: 40, ok: false }));
        assert!(rig.keep(1));
        rig.bench.crash();
        assert!(!rig.reopen() && rig.reads_back(1));
        assert!((2..40).all(|number| rig.lookup(number) == Presence::Wanted), "seed {seed}");
    }
}

#[test]
fn the_scrubber_finds_rot_under_the_page_cache() {
    let mut rig = filled(1, Tuning::default());
    rig.bench.disk.rot_under_cache("chunks-000000001.seg");
    assert!(rig.reads_back(1));
    rig.wait(2 * MINUTE);
    assert!(rig.notices.contains(&SegmentNotice::Rotten(chunk(1).0)));
}

#[test]
fn a_short_disk_compacts_only_what_fits_and_gets_its_space_back() {
    let mut rig = Rig::new(1, Tuning::default());
    let space =
        Space { segment_bytes: 20_000, for_copies: 26_000, for_deletion: 26_000, ..Space::AMPLE };
    rig.store.set_space(space);
    assert!((1..400).all(|number| rig.keep(number)));
    rig.wait(MINUTE);
    rig.store.set_space(Space { for_bodies: 0, is_short: true, ..space });
    assert!(!rig.put(400) && rig.keep(1));
    let before = rig.bench.disk.bytes();
    rig.bench.disk.size = before + 30_000;
    (0..2).for_each(|slot| rig.drop_slot(SlotId(slot)));
    rig.wait(MINUTE);
    assert!(rig.bench.disk.bytes() < before * 5 / 6);
    assert!(rig.bench.out.events.is_empty(), "{:?}", rig.bench.out.events);
}

#[test]
fn a_full_disk_holds_its_bodies_again_once_it_can_read_them() {
    let mut rig = filled(1, Tuning::default());
    let full = Space { for_bodies: 0, for_copies: 0, is_short: true, ..Space::AMPLE };
    rig.store.set_space(full);
    rig.bench.disk.failing_reads = u32::MAX;
    assert!((1..40).all(|number| !rig.reads_back(number)));
    let before = rig.bench.disk.bytes();
    rig.bench.disk.failing_reads = 0;
    rig.wait(MINUTE);
    assert_eq!((rig.store.stats().chunks, rig.store.stats().wanted), (39, 0));
    assert!(rig.bench.disk.bytes() < before + 4000, "nothing is copied");
    (0..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
    rig.wait(MINUTE);
    assert_eq!(rig.bench.disk.bytes(), 0);
}

#[test]
fn a_full_disk_gets_back_the_room_of_copies_that_a_kill_cut_short() {
    let full = Space { for_bodies: 0, for_copies: 0, is_short: true, ..Space::AMPLE };
    let kept: Vec<_> = (1..200).filter(|it| chunk(*it).0.slot(SLOTS) == SlotId(0)).collect();
    for steps in 0..30 {
        let mut rig = Rig::new(1, Tuning::default());
        assert!((1..200).all(|number| rig.keep(number)));
        (1..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
        for _ in 0..steps {
            if !rig.step() {
                rig.bench.now = rig.store.deadline().min(rig.bench.now + MINUTE);
            }
        }
        rig.bench.kill();
        rig.store = selvedge_store::Segments::open(&mut rig.bench.cx(), SLOTS, Tuning::default());
        rig.store.set_space(full);
        rig.wait(MINUTE);
        (1..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
        rig.wait(10 * MINUTE);
        let live: usize = kept.iter().map(|it| chunk(*it).1.len() + 100).sum();
        assert!(rig.bench.disk.bytes() < live * 3 / 2, "killed after {steps} steps");
        rig.bench.crash();
        assert!(!rig.reopen() && kept.iter().all(|it| rig.reads_back(*it)));
    }
}

#[test]
fn a_full_disk_does_not_hold_a_body_again_that_only_the_page_cache_has() {
    for for_copies in [0, u64::MAX / 4] {
        let mut rig = filled(1, Tuning::default());
        rig.store.set_space(Space { for_bodies: 0, for_copies, is_short: true, ..Space::AMPLE });
        rig.bench.disk.failing_reads = u32::MAX;
        assert!((1..40).all(|number| !rig.reads_back(number)));
        let files: Vec<_> = rig.bench.disk.files().map(|(name, _)| name.clone()).collect();
        files.iter().for_each(|name| rig.bench.disk.rot_under_cache(name));
        // What is copied must go to another file.
        rig.bench.disk.failing_syncs = 1;
        rig.bench.disk.failing_reads = 0;
        rig.wait(60 * MINUTE);
        assert_eq!(rig.store.stats().wanted, if for_copies == 0 { 39 } else { 0 });
        assert!((1..40).all(|number| rig.reads_back(number)), "a good body was given up");
    }
}

#[test]
fn a_failure_ends_without_another_put() {
    let mut rig = filled(1, Tuning::default());
    rig.bench.disk.failing_syncs = u32::MAX;
    assert!(!rig.keep(40));
    rig.store.try_again(&mut rig.bench.cx());
    assert!(rig.store.is_idle(), "a trial follows a failure only after a rest");
    rig.wait(MINUTE);
    for is_failing in [true, false] {
        rig.store.try_again(&mut rig.bench.cx());
        rig.wait(MINUTE);
        assert_eq!(rig.store.failure().is_some(), is_failing);
        rig.bench.disk.failing_syncs = 0;
    }
    assert_eq!(rig.bench.disk.files().count(), 3, "a segment, its index and its marker");
}

#[test]
fn a_disk_that_writes_but_does_not_read_is_failing_until_it_does() {
    let mut rig = filled(1, Tuning::default());
    rig.bench.disk.failing_reads = u32::MAX;
    assert!(!rig.reads_back(1) && rig.store.failure().is_none());
    rig.wait(MINUTE);
    assert!((1..40).all(|number| rig.keep(number)) && rig.store.failure().is_some());
    rig.bench.disk.failing_reads = 0;
    rig.store.try_again(&mut rig.bench.cx());
    rig.settle();
    assert_eq!(rig.store.failure(), None);
}

#[test]
fn a_wanted_body_that_does_not_fit_makes_a_little_garbage_worth_compacting() {
    let mut rig = Rig::new(1, Tuning::default());
    assert!((1..2000).all(|number| rig.keep(number)));
    let names = Vec::from_iter((2000..5000).map(|number| chunk(number).0));
    rig.store.want(&mut rig.bench.cx(), common::permanent(&names), 0).unwrap();
    rig.settle();
    names[1..].iter().for_each(|name| rig.store.give_up(&mut rig.bench.cx(), name));
    let (name, body) = chunk(2000);
    let for_repair = body.len() as u64;
    rig.store.set_space(Space { for_bodies: 0, for_repair, is_short: true, ..Space::AMPLE });
    rig.wait(MINUTE);
    let before = rig.store.stats().disk_bytes;
    assert!(rig.store.fill(&mut rig.bench.cx(), name, body, 0).is_err() && rig.store.is_short());
    rig.wait(MINUTE);
    assert!(rig.store.stats().disk_bytes < before * 98 / 100);
    assert!(rig.wait(MINUTE) < 10, "it compacts once");
}

#[test]
fn a_body_is_scrubbed_though_both_lists_that_have_it_are_bad() {
    let mut rig =
        Rig::new(1, Tuning { segment_names: 5, scrub_period: MINUTE, ..Tuning::default() });
    assert!((1..=5).all(|number| rig.keep(number)));
    rig.wait(MINUTE / 60);
    let file = "chunks-000000001.seg";
    let size = rig.bench.disk.files().find(|it| it.0 == file).unwrap().1.len();
    // A bad last list looks like a torn write.
    rig.bench.disk.flip(file, size - chunk(5).1.len() - 5);
    rig.bench.disk.flip(file, size - 1);
    rig.bench.disk.flip("chunks-000000001.idx", 50);
    rig.wait(3 * MINUTE);
    assert_eq!((rig.lookup(4), rig.lookup(5)), (Presence::Held, Presence::Wanted));
}
