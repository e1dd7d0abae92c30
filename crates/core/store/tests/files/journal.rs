//! A journal gives back what was durable, once and in order, whatever the disk does.

use selvedge_store::testing::Bench;
use selvedge_store::{Journal, JournalNotice, Lsn, Tuning};
use selvedge_types::disk::{Area, DiskDone};
use selvedge_types::{Bytes, Event, Time};

#[derive(Debug, Default, PartialEq)]
struct Found {
    records: Vec<Bytes>,
    empty: bool,
    damaged: bool,
}

fn settle(bench: &mut Bench, journal: &mut Journal) {
    for _ in 0..100_000 {
        journal.flush(&mut bench.cx());
        match bench.step() {
            Some(done) => journal.on_disk(&mut bench.cx(), done),
            None if journal.deadline() == Time::NEVER => return,
            None => bench.now = journal.deadline(),
        }
    }
    panic!("the journal never came to rest");
}

fn open(bench: &mut Bench, tuning: &Tuning) -> (Journal, Found) {
    let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", tuning.clone());
    settle(bench, &mut journal);
    let mut records = Vec::new();
    loop {
        match journal.poll().expect("the journal opens") {
            JournalNotice::Record(record) => records.push(record),
            JournalNotice::Opened { empty, damaged } => {
                return (journal, Found { records, empty, damaged });
            }
            JournalNotice::Durable => panic!("nothing was appended"),
        }
    }
}

fn record(number: u64) -> Bytes {
    number.to_le_bytes().repeat(if number.is_multiple_of(7) { 400 } else { 2 }).into()
}

fn write(bench: &mut Bench, journal: &mut Journal, numbers: std::ops::Range<u64>) {
    for number in numbers {
        journal.append(record(number));
        settle(bench, journal);
    }
}

#[test]
fn records_that_can_wait_share_a_commit_and_keep_their_order() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    journal.append_later(&mut bench.cx(), record(1), 4000);
    journal.flush(&mut bench.cx());
    assert!(bench.step().is_none() && journal.durable() == journal.last());

    let lsn = journal.append(record(2));
    journal.flush(&mut bench.cx());
    let done = bench.step().expect("a commit begins");
    journal.on_disk(&mut bench.cx(), done);
    assert_eq!((journal.durable(), journal.deadline()), (lsn, Time::NEVER));

    journal.append_later(&mut bench.cx(), record(3), 4000);
    settle(&mut bench, &mut journal);
    bench.kill();
    assert_eq!(open(&mut bench, &tuning).1.records, [1, 2, 3].map(record));
}

#[test]
fn durable_records_survive_crashes_failures_and_checkpoints() {
    for seed in 0..1500 {
        let mut bench = Bench::new(seed);
        let tuning = Tuning::draw(&mut bench.rng);
        // Everything appended, how much of it is certain, and where checkpoints began.
        let (mut history, mut certain, mut starts) = (Vec::<Bytes>::new(), 0, vec![0]);
        let mut next = 0;
        for _ in 0..8 {
            let (mut journal, found) = open(&mut bench, &tuning);
            assert!(!found.damaged, "seed {seed}");
            let start = starts.iter().copied().find(|&start| {
                history[start..].starts_with(&found.records)
                    && start + found.records.len() >= certain
            });
            let start = start.unwrap_or_else(|| panic!("seed {seed} lost or invented a record"));
            certain = start + found.records.len();
            history.truncate(certain);
            starts.retain(|&other| (start..=certain).contains(&other));
            let (base, mut begun) = (certain, None);
            for _ in 0..bench.rng.below(80) {
                match bench.rng.below(24) {
                    0 => bench.disk.failing_syncs = 1,
                    1 => bench.disk.full ^= true,
                    2 => {
                        journal.begin_checkpoint();
                        begun = Some(history.len());
                    }
                    3 => {
                        journal.end_checkpoint();
                        starts.extend(begun.take());
                    }
                    4..10 => {
                        next += 1;
                        history.push(record(next));
                        journal.append(record(next));
                    }
                    10..16 => {
                        bench.now = bench.now + tuning.retry;
                        journal.flush(&mut bench.cx());
                    }
                    _ => {
                        if let Some(done) = bench.step() {
                            journal.on_disk(&mut bench.cx(), done);
                        }
                    }
                }
                certain = base + journal.durable().0 as usize;
            }
            if bench.rng.one_in(2) {
                bench.kill()
            } else {
                bench.crash()
            }
            bench.disk.full = false;
        }
    }
}

#[test]
fn rot_after_a_clean_end_is_never_silent() {
    for seed in 0..500 {
        let mut bench = Bench::new(seed);
        let tuning = Tuning::draw(&mut bench.rng);
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..20);
        journal.close();
        settle(&mut bench, &mut journal);
        assert_eq!(journal.durable(), Lsn(21));
        bench.disk.rot("");
        let (mut journal, found) = open(&mut bench, &tuning);
        let all: Vec<_> = (0..20).map(record).collect();
        assert!(all.starts_with(&found.records), "seed {seed}");
        assert_eq!(found.damaged, found.records.len() < 20, "seed {seed}");

        // Later records follow the survivors, and the damage shows until a checkpoint.
        write(&mut bench, &mut journal, 30..31);
        let (mut journal, again) = open(&mut bench, &tuning);
        assert_eq!(again.records, [found.records, vec![record(30)]].concat());
        assert_eq!(again.damaged, found.damaged);
        journal.begin_checkpoint();
        write(&mut bench, &mut journal, 40..41);
        journal.end_checkpoint();
        settle(&mut bench, &mut journal);
        assert!(bench.disk.bytes() < 200 && journal.bytes() < 2000);
        let records = vec![record(40)];
        assert_eq!(open(&mut bench, &tuning).1, Found { records, ..Found::default() });
    }
}

#[test]
fn a_missing_file_is_damage() {
    for lost in ["test-00000001.log", "test-00000002.log"] {
        let mut bench = Bench::new(1);
        let tuning = Tuning { journal_file_bytes: 1, ..Tuning::default() };
        let (mut journal, found) = open(&mut bench, &tuning);
        assert!(found.empty);
        write(&mut bench, &mut journal, 0..3);
        bench.disk.remove(lost);
        assert!(open(&mut bench, &tuning).1.damaged);
    }
}

#[test]
fn a_closed_journal_opens_on_a_full_disk() {
    let mut bench = Bench::new(1);
    let records = vec![record(7), Bytes::new(), record(1)];
    let (name, parts) = Journal::file_of("test", &records);
    assert!(parts.iter().any(|part| part.as_ptr() == records[0].as_ptr()));
    bench.disk.insert(&name, &parts);
    bench.disk.full = true;
    assert_eq!(open(&mut bench, &Tuning::default()).1, Found { records, ..Found::default() });
}

#[test]
fn a_full_disk_stalls_and_leaves_no_litter() {
    let mut bench = Bench::new(1);
    let (mut journal, _) = open(&mut bench, &Tuning::default());
    bench.disk.full = true;
    let lsn = journal.append(record(1));
    for _ in 0..50 {
        journal.flush(&mut bench.cx());
        while let Some(done) = bench.step() {
            journal.on_disk(&mut bench.cx(), done);
        }
        bench.now = journal.deadline();
    }
    assert!(journal.is_failing() && journal.durable() < lsn);
    assert_eq!((journal.stalled_since(), bench.disk.files().count()), (Some(Time(0)), 0));
    bench.disk.full = false;
    settle(&mut bench, &mut journal);
    assert_eq!((journal.durable(), journal.is_failing(), journal.pending_bytes()), (lsn, false, 0));
}

#[test]
fn a_later_format_stops_the_peer_and_is_left_alone() {
    let mut bench = Bench::new(1);
    let (name, parts) = Journal::file_of("test", &[record(1)]);
    let mut bytes = parts.concat();
    bytes[3] = 2;
    let check = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[..32], 1 << 32);
    bytes[32..40].copy_from_slice(&check.to_le_bytes());
    bench.disk.insert(&name, &[bytes.into()]);
    let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", Tuning::default());
    journal.append(record(2));
    settle(&mut bench, &mut journal);
    assert!(matches!(&bench.out.events[..], [Event::Fatal(why)] if why.contains("format 2")));
    assert_eq!((journal.poll(), bench.disk.files().count()), (None, 1));
}

#[test]
fn one_failed_read_is_not_damage() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    write(&mut bench, &mut journal, 0..3);
    bench.disk.failing_reads = 1;
    let records = (0..3).map(record).collect();
    assert_eq!(open(&mut bench, &tuning).1, Found { records, ..Found::default() });
}

/// Opens a journal whose files can't be read, and lets it go on without them.
fn open_without_reading(bench: &mut Bench) -> Journal {
    bench.disk.failing_reads = u32::MAX;
    let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", Tuning::default());
    journal.may_skip_unreadable(true);
    settle(bench, &mut journal);
    assert_eq!(journal.poll(), Some(JournalNotice::Opened { empty: true, damaged: true }));
    bench.disk.failing_reads = 0;
    journal
}

#[test]
fn a_file_that_can_be_read_again_never_hides_what_was_written_without_it() {
    for later in 11..20 {
        let (mut bench, tuning) = (Bench::new(1), Tuning::default());
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..3);
        let mut journal = open_without_reading(&mut bench);
        write(&mut bench, &mut journal, 10..later);
        let (_, found) = open(&mut bench, &tuning);
        assert!(found.damaged, "{} records were lost unnoticed", later - 10);
        assert_eq!(found.records, [0, 1, 2].map(record));
    }
}

#[test]
fn what_is_durable_after_a_file_was_given_up_survives_its_return() {
    for (ends_checkpoint, bug) in
        [(false, None), (true, None), (false, Some("journal-acks-after-a-skip"))]
    {
        let (mut bench, tuning) = (Bench::new(1), Tuning::default());
        bench.probe.bug = bug;
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..3);
        bench.disk.failing_reads = u32::MAX;
        let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", tuning.clone());
        journal.discard_unread();
        journal.may_skip_unreadable(true);
        settle(&mut bench, &mut journal);
        bench.disk.failing_reads = 0;
        journal.begin_checkpoint();
        let lsn = journal.append(record(10));
        if ends_checkpoint {
            journal.end_checkpoint();
        }
        settle(&mut bench, &mut journal);
        let is_found = open(&mut bench, &tuning).1.records.contains(&record(10));
        let is_durable = ends_checkpoint || bug.is_some();
        assert_eq!((journal.durable() >= lsn, is_found), (is_durable, ends_checkpoint));
    }
}

#[test]
fn a_start_outlasts_any_run_of_failed_reads() {
    for failures in [3, 4, 50, 5000] {
        let (mut bench, tuning) = (Bench::new(1), Tuning::default());
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..3);
        bench.disk.failing_reads = failures;
        let records = (0..3).map(record).collect();
        assert_eq!(open(&mut bench, &tuning).1, Found { records, ..Found::default() });
    }
}

#[test]
fn a_file_that_could_not_be_read_outlives_every_checkpoint() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    write(&mut bench, &mut journal, 0..3);
    let first = |bench: &Bench| bench.disk.files().next().map(|(_, bytes)| bytes.to_vec());
    let before = first(&bench);
    let mut journal = open_without_reading(&mut bench);
    for number in 10..13 {
        journal.begin_checkpoint();
        journal.append(record(number));
        journal.end_checkpoint();
        settle(&mut bench, &mut journal);
        let found;
        (journal, found) = open(&mut bench, &tuning);
        assert_eq!(found, Found { records: vec![record(number)], ..Found::default() });
        assert_eq!(first(&bench), before);
    }
}

#[test]
fn nothing_is_durable_after_a_deletion_until_a_start_would_find_it() {
    for seed in 0..500 {
        let mut bench = Bench::new(seed);
        let tuning = Tuning::draw(&mut bench.rng);
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..9);
        // The user's whole state is its last record.
        let rewrite = |journal: &mut Journal, number| {
            journal.begin_checkpoint();
            let lsn = journal.append(record(number));
            journal.end_checkpoint();
            lsn
        };
        let (mut number, mut lsn, mut deletions) = (9, rewrite(&mut journal, 9), 0);
        while deletions == 0 || journal.durable() < lsn {
            bench.now = bench.now + tuning.retry;
            journal.flush(&mut bench.cx());
            match bench.rng.below(12) {
                0 if deletions < 2 => {
                    let logs = bench.disk.files().map(|(name, _)| name.clone());
                    let gone: Vec<_> = logs.filter(|name| name.ends_with(".log")).collect();
                    gone.iter().for_each(|name| bench.disk.remove(name));
                    DiskDone::vanished(gone)
                        .for_each(|done| journal.on_disk(&mut bench.cx(), done));
                    (number, deletions) = (number + 1, deletions + 1);
                    lsn = journal.append(record(number));
                }
                1 => bench.disk.failing_syncs = 1,
                2 if journal.needs_checkpoint() => drop(rewrite(&mut journal, number)),
                _ => bench.step().into_iter().for_each(|it| journal.on_disk(&mut bench.cx(), it)),
            }
        }
        bench.crash();
        let found = open(&mut bench, &tuning).1;
        assert_eq!((found.damaged, found.records.last()), (false, Some(&record(number))), "{seed}");
    }
}

#[test]
fn a_start_on_a_full_disk_opens_only_if_the_disk_itself_has_the_last_batch() {
    for failing_syncs in [0, 1] {
        let (mut bench, tuning) = (Bench::new(1), Tuning::default());
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 1..2);
        journal.append(record(2));
        journal.flush(&mut bench.cx());
        bench.disk.failing_syncs = failing_syncs;
        bench.step().expect("a commit begins");
        bench.disk.full = true;
        let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", tuning.clone());
        for _ in 0..50 {
            journal.flush(&mut bench.cx());
            match bench.step() {
                Some(done) => journal.on_disk(&mut bench.cx(), done),
                None => bench.now = bench.now + tuning.retry,
            }
        }
        let is_open = |it| matches!(it, JournalNotice::Opened { .. });
        assert_eq!(std::iter::from_fn(|| journal.poll()).any(is_open), failing_syncs == 0);
        bench.disk.full = false;
        settle(&mut bench, &mut journal);
        bench.crash();
        assert_eq!(open(&mut bench, &tuning).1.records, [1, 2].map(record));
    }
}

#[test]
fn a_batch_that_was_written_again_after_a_failed_sync_is_proven_where_it_lies_now() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    bench.disk.failing_syncs = 1;
    journal.append(record(1));
    journal.flush(&mut bench.cx());
    bench.step().expect("a commit begins");
    open(&mut bench, &tuning);
    let before = bench.disk.bytes();
    let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "test", tuning.clone());
    journal.set_spare(0);
    settle(&mut bench, &mut journal);
    assert_eq!(bench.disk.bytes(), before);
    bench.crash();
    assert_eq!(open(&mut bench, &tuning).1.records, [record(1)]);
}

#[test]
fn a_checkpoint_can_be_resumed_in_a_file_that_was_never_synced() {
    for seed in 0..100 {
        let (mut bench, tuning) = (Bench::new(seed), Tuning::default());
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 0..3);
        journal.begin_checkpoint();
        journal.append(record(3));
        journal.flush(&mut bench.cx());
        bench.kill();
        let (mut journal, _) = open(&mut bench, &tuning);
        let Some((file, _)) = journal.resumable().last().filter(|it| it.0 > 1) else { continue };
        journal.resume_checkpoint(file);
        write(&mut bench, &mut journal, 4..5);
        journal.end_checkpoint();
        settle(&mut bench, &mut journal);
        bench.crash();
        let found = Found { records: [3, 4].map(record).into(), ..Found::default() };
        assert_eq!(open(&mut bench, &tuning).1, found, "seed {seed}");
    }
}

#[test]
fn the_files_that_a_checkpoint_replaces_go_though_removals_fail_for_a_while() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    write(&mut bench, &mut journal, 7..8);
    bench.disk.failing_removals = 5;
    journal.begin_checkpoint();
    write(&mut bench, &mut journal, 40..41);
    journal.end_checkpoint();
    settle(&mut bench, &mut journal);
    assert!(bench.disk.bytes() < 200, "{} bytes are left", bench.disk.bytes());
}

#[test]
fn those_files_go_from_an_idle_journal_after_a_failed_sync_or_a_restart() {
    for restarts in [false, true] {
        let (mut bench, tuning) = (Bench::new(1), Tuning::default());
        let (mut journal, _) = open(&mut bench, &tuning);
        write(&mut bench, &mut journal, 7..8);
        journal.begin_checkpoint();
        journal.append(record(40));
        journal.end_checkpoint();
        if restarts {
            journal.close();
            bench.disk.failing_removals = u32::MAX;
        }
        while journal.durable() < journal.last() {
            journal.flush(&mut bench.cx());
            let done = bench.step().unwrap();
            journal.on_disk(&mut bench.cx(), done);
        }
        if restarts {
            while bench.step().is_some() {}
            bench.disk.failing_removals = 0;
            open(&mut bench, &tuning);
        } else {
            bench.disk.failing_syncs = 1;
            settle(&mut bench, &mut journal);
        }
        assert!(bench.disk.bytes() < 200, "{restarts}: {} bytes are left", bench.disk.bytes());
    }
}

#[test]
fn a_start_says_whether_it_passed_over_any_bytes() {
    let (mut bench, tuning) = (Bench::new(1), Tuning::default());
    let (mut journal, _) = open(&mut bench, &tuning);
    write(&mut bench, &mut journal, 7..8);
    let (name, size) = bench.disk.files().map(|it| (it.0.clone(), it.1.len())).next().unwrap();
    assert!(!open(&mut bench, &tuning).0.was_torn());
    bench.disk.flip(&name, size - 1);
    assert!(open(&mut bench, &tuning).0.was_torn());
}

#[test]
fn a_backlog_on_a_full_disk_counts_the_blocks_that_its_files_will_waste() {
    let (mut bench, tuning) =
        (Bench::new(1), Tuning { batch_bytes: 16 << 10, ..Tuning::default() });
    let (mut journal, _) = open(&mut bench, &tuning);
    journal.set_spare(0);
    (0..1000).for_each(|_| _ = journal.append(vec![1; 1100].into()));
    let counted = journal.pending_disk_bytes() as usize;
    settle(&mut bench, &mut journal);
    let taken: usize = bench.disk.files().map(|it| it.1.len().next_multiple_of(4096)).sum();
    assert!(taken > 1_300_000 && taken <= counted, "{taken} bytes were counted as {counted}");
}
