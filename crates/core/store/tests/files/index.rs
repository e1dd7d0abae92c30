//! The stored index is never the truth. Losing it, or finding an old or a rotten one, costs only time.

use crate::common::{Rig, SLOTS, chunk};
use rayon::prelude::*;
use selvedge_store::{IndexTuning, Loading, Presence, SegmentNotice, Space, Span, Summary, Tuning};
use selvedge_types::disk::{DiskDone, DiskError, DiskOp, DiskRequest};
use selvedge_types::{Bytes, Duration, Hash, PinId, Pins, Rng, SlotId, SmolStr};
use std::collections::BTreeSet;

const MINUTE: Duration = Duration::from_secs(60);
const CHUNKS: u64 = 90;

/// The pin in a takedown's ticket.
const TAKEDOWN: u64 = 999;

const TINY: IndexTuning = IndexTuning {
    table_names: 7,
    shard_names: 16,
    block_names: 3,
    cell_names: 5,
    tables_per_merge: 4,
    cached_names: 1,
    sorted_names: 40,
    replay_segments: 2,
    slow_seek: Duration::MAX,
};

fn holding(count: u64) -> Rig {
    let mut rig = Rig::new(1, Tuning { index: TINY, segment_names: 10, ..Tuning::default() });
    assert!((1..=count).all(|number| rig.keep(number)));
    rig.wait(MINUTE / 6);
    rig
}

fn files(rig: &Rig, part: &str) -> Vec<(SmolStr, Bytes)> {
    let files = rig.bench.disk.files().filter(|(name, _)| name.contains(part));
    files.map(|(name, bytes)| (name.clone(), bytes.to_vec().into())).collect()
}

fn delete(rig: &mut Rig, part: &str) -> Vec<SmolStr> {
    let names = Vec::from_iter(files(rig, part).into_iter().map(|(name, _)| name));
    names.iter().for_each(|name| rig.bench.disk.remove(name));
    names
}

/// What has been acknowledged, as pairs of a chunk and a pin, and an earlier copy of the index.
#[derive(Default)]
struct Model {
    kept: BTreeSet<(u64, u64)>,
    old: Vec<(SmolStr, Bytes)>,
    /// Whether there are also fills, full disks and removals that fail.
    races: bool,
}

impl Model {
    fn churn(&mut self, rig: &mut Rig) {
        for _ in 0..rig.bench.rng.below(1200) {
            let number = 1 + rig.bench.rng.below(CHUNKS);
            let ((name, body), pin) = (chunk(number), rig.bench.rng.pick(&rig.dropped.live));
            let ticket = number * 1000 + pin.0;
            match rig.bench.rng.below(400) {
                0 => rig.bench.disk.failing_syncs = 1,
                1 => rig.bench.disk.failing_reads = 1 + rig.bench.rng.below(6) as u32,
                2 => {
                    rig.dropped.last.0 += 1;
                    rig.dropped.live.push(rig.dropped.last);
                    rig.drop_pin(pin.0);
                    self.kept.retain(|&(_, other)| other != pin.0);
                }
                3..7 if number < 20 => {
                    let names = vec![(name, Pins::TakenDown)];
                    drop(rig.store.want(&mut rig.bench.cx(), names, number * 1000 + TAKEDOWN));
                }
                7..15 if rig.store.forget(&mut rig.bench.cx(), &name).is_ok() => {
                    self.kept.retain(|&(other, _)| other != number);
                }
                15..17 => drop(rig.bench.disk.rot("chunks-index")),
                17 => {
                    let gone = delete(rig, &format!("{:x}.run", number % 16));
                    rig.report_vanished(gone);
                }
                18 => self.old = files(rig, "index"),
                19 => {
                    let room = rig.bench.rng.pick(&[0, 600, u64::MAX, u64::MAX]);
                    rig.store.set_space(Space { for_bodies: room, ..Space::AMPLE });
                }
                20..30 => drop(rig.store.want(&mut rig.bench.cx(), vec![(name, pin.into())], 0)),
                30..45 => rig.store.ack(&mut rig.bench.cx(), name, pin, ticket),
                45..110 => drop(rig.store.put(&mut rig.bench.cx(), name, pin, body, ticket)),
                110..140 => self.check_one(rig, number),
                140..180 => {
                    let span = Duration::from_millis(rig.bench.rng.pick(&[1, 1, 30, 300, 5000]));
                    rig.bench.now = rig.bench.now + span;
                }
                // Requests overtake these.
                180..230 if self.races && rig.store.lookup(&name) == Presence::Wanted => {
                    drop(rig.store.fill(&mut rig.bench.cx(), name, body, 0));
                    match rig.bench.rng.below(4) {
                        0 => rig.store.ack(&mut rig.bench.cx(), name, pin, ticket),
                        1 => drop(rig.store.want(&mut rig.bench.cx(), vec![(name, pin.into())], 0)),
                        2 if number < 30 => {
                            let (names, cx) = (vec![(name, Pins::TakenDown)], &mut rig.bench.cx());
                            drop(rig.store.want(cx, names, number * 1000 + TAKEDOWN));
                        }
                        _ => {}
                    }
                }
                230 if self.races => rig.bench.disk.full = rig.bench.rng.one_in(4),
                231 if self.races => rig.bench.disk.failing_removals = 1,
                _ => drop(rig.step()),
            }
            rig.notices.extend(std::iter::from_fn(|| rig.store.poll()));
            for notice in rig.notices.drain(..) {
                if let SegmentNotice::Stored { ticket: ticket @ 1.., ok: true } = notice
                    && !rig.dropped.contains(PinId(ticket % 1000))
                {
                    self.kept.insert((ticket / 1000, ticket % 1000));
                }
            }
        }
        (rig.bench.disk.failing_reads, rig.bench.disk.full) = (0, false);
    }

    fn check_one(&self, rig: &Rig, number: u64) {
        let name = chunk(number).0;
        for &(_, pin) in self.kept.range((number, 0)..(number + 1, 0)) {
            let pins = if pin == TAKEDOWN { Pins::TakenDown } else { PinId(pin).into() };
            assert_ne!(rig.store.covers(&name, &pins), Ok(false), "{number} lacks pin {pin}");
        }
    }

    /// Every acknowledged chunk reads back, and each count is what the names add up to.
    fn check_all(&self, rig: &mut Rig) {
        rig.store.set_space(Space::AMPLE);
        rig.wait(MINUTE);
        rig.ask(|store| store.pinned(Span::ALL));
        for number in 1..=CHUNKS {
            rig.ask(|store| store.known(&chunk(number).0));
            self.check_one(rig, number);
        }
        // It can't vouch for a torn segment whose index file it has failed to read.
        rig.store.accept_damage(&mut rig.bench.cx());
        rig.wait(MINUTE);
        for &(number, _) in &self.kept {
            let (name, body) = chunk(number);
            let has_bytes = |file: &[u8]| file.windows(body.len()).any(|bytes| body == bytes);
            match rig.store.is_taken_down(&name) {
                true => {
                    assert!(!rig.bench.disk.files().any(|it| has_bytes(it.1)), "{number} stays")
                }
                false => assert!(rig.reads_back(number), "{number} does not read back"),
            }
        }
        let (pinned, mut all) = (rig.ask(|store| store.pinned(Span::ALL)), Summary::default());
        for (name, _) in &pinned {
            all += rig.ask(|store| store.summary(Span::at(name)));
        }
        assert_eq!(rig.store.summary(Span::ALL), Ok(all));
        assert_eq!(rig.store.count(Span::ALL), pinned.len() as u64);
    }
}

fn churn_and_check(seed: u64, races: bool, bug: Option<&'static str>) -> Rig {
    let mut rng = Rng::new(seed);
    let tuning = Tuning { index: IndexTuning::draw(&mut rng), ..Tuning::draw(&mut rng) };
    let (mut rig, mut model) = (Rig::new(seed, tuning), Model { races, ..Model::default() });
    rig.bench.probe.bug = bug;
    (rig.dropped.last, rig.dropped.live) = (PinId(3), [1, 2, 3].map(PinId).into());
    for _ in 0..6 {
        model.churn(&mut rig);
        if rng.one_in(3) {
            model.check_all(&mut rig);
        }
        if rng.one_in(2) {
            rig.bench.crash()
        } else {
            rig.bench.kill()
        }
        match rng.below(8) {
            0 => drop(delete(&mut rig, "index")),
            1 => drop(delete(&mut rig, ".run")),
            2 => {
                delete(&mut rig, "index");
                model.old.iter().for_each(|it| rig.bench.disk.insert(&it.0, &[it.1.slice(..)]));
            }
            _ => {}
        }
        assert!(!rig.reopen(), "it reported damage");
        rig.store.accept_damage(&mut rig.bench.cx());
    }
    model.check_all(&mut rig);
    rig
}

#[test]
fn no_fault_of_the_index_loses_a_chunk_a_pin_or_a_takedown() {
    let seeds = std::env::var("SELVEDGE_SEEDS").map_or(200_u64, |it| it.parse().unwrap());
    let failed = (0..seeds).into_par_iter().filter(|&it| {
        std::panic::catch_unwind(|| [false, true].map(|races| churn_and_check(it, races, None)))
            .is_err()
    });
    assert_eq!(failed.collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn those_faults_show_the_planted_bugs() {
    for bug in ["index-skips-checksum", "index-skips-replay"] {
        let fails =
            |seed| std::panic::catch_unwind(|| churn_and_check(seed, false, Some(bug))).is_err();
        assert!((0..100).any(fails), "{bug}");
    }
}

#[test]
fn a_bad_block_makes_only_its_own_shard_wait() {
    let mut rig = holding(200);
    rig.reopen();
    rig.wait(MINUTE / 6);
    let (run, _) = files(&rig, ".run").into_iter().max_by_key(|it| it.1.len()).unwrap();
    rig.bench.disk.flip(&run, 3);
    // Time stands still, so no mending ends.
    let unread = Vec::from_iter((1..=200).filter(|&number| !rig.reads_at_once(number)));
    assert!((1..40).contains(&unread.len()), "{unread:?}");
    assert!(unread.iter().all(|&it| rig.store.lookup(&chunk(it).0) == Presence::Loading));
    assert!((201..=300).filter(|&number| rig.put(number)).count() > 95);
    rig.wait(MINUTE / 6);
    assert!(
        rig.notices
            .contains(&SegmentNotice::Mended { has_lost_names: false, has_lost_bodies: false })
    );
    assert!((1..=200).all(|number| rig.reads_at_once(number)));
}

#[test]
fn a_store_that_loses_segments_with_their_index_says_so() {
    for (lost, has_lost_names) in [(&["index"][..], false), (&["index", "000000003."], true)] {
        let mut rig = holding(100);
        let gone = lost.iter().flat_map(|part| delete(&mut rig, part)).collect();
        rig.report_vanished(gone);
        rig.wait(MINUTE);
        assert!(
            rig.notices.contains(&SegmentNotice::Mended {
                has_lost_names,
                has_lost_bodies: has_lost_names
            })
        );
        assert_eq!((1..=100).any(|it| rig.lookup(it) == Presence::Absent), has_lost_names);
    }
}

#[test]
fn the_names_of_deleted_segments_are_never_held_and_their_slots_never_filled() {
    for restarts in [false, true] {
        let mut rig = holding(100);
        let gone = delete(&mut rig, "000000003.");
        if restarts {
            _ = rig.reopen()
        } else {
            rig.report_vanished(gone)
        }
        for _ in 0..500 {
            for name in (21..=30).map(|number| chunk(number).0) {
                assert!(matches!(rig.store.lookup(&name), Presence::Wanted | Presence::Loading));
                assert_eq!(rig.store.next_unfilled(name.slot(SLOTS)), Some(name.slot(SLOTS)));
            }
            rig.step();
            rig.bench.now = rig.bench.now + Duration::from_millis(1);
        }
        assert_eq!((rig.store.stats().chunks, rig.store.stats().wanted), (90, 10));
    }
}

#[test]
fn the_index_of_another_folder_or_of_longer_segments_is_not_believed() {
    let own = |first: u64| {
        let mut rig = holding(0);
        for body in (first..first + 100).map(|it| Bytes::from(it.to_le_bytes().repeat(9))) {
            let name = selvedge_types::Hash::of(&body);
            rig.ask(|store| store.known(&name));
            rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body, 0).unwrap();
            rig.settle();
        }
        rig.wait(MINUTE / 6);
        rig
    };
    // Each of their segments has the same size.
    let (mut rig, other) = (own(0), own(1000));
    let summary = rig.store.summary(Span::ALL);
    for part in ["index", "stored"] {
        delete(&mut rig, part);
        files(&other, part).into_iter().for_each(|it| rig.bench.disk.insert(&it.0, &[it.1]));
    }
    assert!(!rig.reopen() && rig.store.summary(Span::ALL) == summary);

    for bug in [None, Some("index-trusts-stale-manifest")] {
        let mut rig = holding(100);
        let (file, bytes) = files(&rig, "000000003.seg").remove(0);
        rig.bench.disk.insert(&file, &[bytes.slice(..bytes.len() - 1)]);
        rig.bench.probe.bug = bug;
        rig.reopen();
        assert_eq!(rig.lookup(30) == Presence::Wanted, bug.is_none());
    }
}

#[test]
fn a_migration_survives_a_loss_of_power_at_each_step_and_needs_no_room() {
    let mut rig = Rig::new(1, Tuning { segment_names: 10, ..Tuning::default() });
    assert!((1..=80).all(|number| rig.keep(number)) && files(&rig, "index").is_empty());
    let (disk, summary) = (rig.bench.disk.clone(), rig.store.summary(Span::ALL));
    rig.tuning.index = IndexTuning { sorted_names: 25, ..TINY };
    for steps in 0.. {
        rig.restart();
        rig.bench.disk = disk.clone();
        for _ in 0..steps {
            rig.step();
            rig.bench.now = rig.bench.now + Duration::from_millis(1);
        }
        let is_over = rig.bench.out.disk.is_empty() && !files(&rig, ".top").is_empty();
        rig.bench.crash();
        assert!(!rig.reopen() && rig.store.summary(Span::ALL) == summary);
        assert!((1..=80).all(|number| rig.reads_back(number)), "after {steps} steps");
        if is_over {
            assert!(steps > 30);
            break;
        }
    }
    rig.restart();
    rig.bench.disk = disk.clone();
    rig.store.set_space(Space { for_bodies: 0, for_copies: 0, ..Space::AMPLE });
    rig.wait(MINUTE);
    assert!(rig.bench.disk.bytes() == disk.bytes() && (1..=80).all(|it| rig.reads_back(it)));
    rig.store.set_space(Space::AMPLE);
    rig.wait(MINUTE);
    assert_eq!(files(&rig, ".top").len(), 1);
}

#[test]
fn a_disk_with_no_room_for_a_manifest_still_frees_its_segments() {
    let mut rig = holding(100);
    rig.store.set_space(Space { for_bodies: 0, for_copies: 0, ..Space::AMPLE });
    (0..SLOTS).for_each(|slot| rig.drop_slot(SlotId(slot)));
    rig.wait(MINUTE);
    assert_eq!(rig.bench.disk.bytes(), 0);
}

#[test]
fn a_name_that_is_loading_is_neither_stored_nor_forgotten() {
    let mut rig = holding(100);
    rig.reopen();
    let number = (1..=100).find(|&it| !rig.store.is_loaded(&chunk(it).0)).unwrap();
    assert!(!rig.put(number));
    assert_eq!(rig.store.forget(&mut rig.bench.cx(), &chunk(number).0), Err(Loading));
    rig.settle();
    assert_eq!(rig.store.lookup(&chunk(number).0), Presence::Held);
}

#[test]
fn no_manifest_is_used_once_a_name_that_it_had_forgotten_has_come_back() {
    for (lost, bug) in [("index", None), (".run", None), (".run", Some("index-ignores-lineage"))] {
        let mut rig = holding(100);
        rig.bench.probe.bug = bug;
        rig.ask(|store| store.known(&chunk(1).0));
        rig.store.forget(&mut rig.bench.cx(), &chunk(1).0).unwrap();
        assert!((101..130).all(|number| rig.keep(number)));
        rig.wait(MINUTE / 60);
        let old = files(&rig, "index");
        delete(&mut rig, lost);
        assert!(!rig.reopen() && rig.reads_back(1) && rig.keep(1));
        rig.bench.crash();
        delete(&mut rig, "index");
        old.into_iter().for_each(|it| rig.bench.disk.insert(&it.0, &[it.1]));
        assert_eq!(!rig.reopen() && rig.reads_back(1), bug.is_none());
    }
}

#[test]
fn what_a_manifest_has_of_a_last_batch_is_listed_in_its_index_file_too() {
    for lost in ["nothing", ".run"] {
        let mut rig = holding(25);
        let names = (200..204).map(|number| (chunk(number).0, Pins::Permanent));
        rig.store.want(&mut rig.bench.cx(), names.collect(), 0).unwrap();
        rig.wait(MINUTE / 60);
        for lost in [lost, "index"] {
            delete(&mut rig, lost);
            rig.reopen();
            rig.wait(MINUTE);
            assert!((200..204).all(|number| rig.lookup(number) == Presence::Wanted));
        }
    }
}

#[test]
fn no_manifest_hides_lost_names_from_the_next_start() {
    for is_running in [true, false] {
        let mut rig = holding(105);
        rig.bench.disk.flip("chunks-000000003.seg", 45);
        let gone = [delete(&mut rig, "000000003.idx"), delete(&mut rig, ".run")].concat();
        if is_running {
            rig.report_vanished(gone)
        } else {
            rig.restart()
        }
        rig.wait(MINUTE);
        assert!(
            rig.notices
                .contains(&SegmentNotice::Mended { has_lost_names: true, has_lost_bodies: true })
        );
        assert_eq!(rig.lookup(21), Presence::Absent);
        assert!(rig.reopen(), "nobody has accepted the damage");
    }
}

#[test]
fn a_manifest_that_one_start_passed_over_is_never_used() {
    let mut rig = holding(100);
    let old = files(&rig, "index");
    rig.ask(|store| store.known(&chunk(1).0));
    rig.store.forget(&mut rig.bench.cx(), &chunk(1).0).unwrap();
    assert!((101..130).all(|number| rig.keep(number)));
    rig.wait(MINUTE / 60);
    let (new, newest) = (files(&rig, "index"), files(&rig, ".top").remove(0).0);
    // The older one has yet to be removed, and the newer can be neither read nor removed for now.
    old.into_iter().for_each(|it| rig.bench.disk.insert(&it.0, &[it.1]));
    rig.bench.disk.flip(&newest, 50);
    rig.bench.disk.failing_removals = 1;
    rig.restart();
    rig.store.set_space(Space { for_bodies: 0, for_copies: 0, ..Space::AMPLE });
    rig.wait(MINUTE / 600);
    assert!(rig.reads_back(1) && rig.keep(1));
    rig.bench.crash();
    if !files(&rig, &newest).is_empty() {
        new.into_iter().for_each(|it| rig.bench.disk.insert(&it.0, &[it.1]));
    }
    assert!(!rig.reopen() && rig.reads_back(1));
}

/// Fails them until a shard is given up. All other work stays where it is meanwhile.
fn fail_reads_of_runs(rig: &mut Rig, names: &[Hash]) {
    let end = rig.bench.now + MINUTE;
    while rig.entries(Span::ALL).is_ok() {
        for _ in 0..2 {
            rig.bench.now = rig.bench.now + MINUTE / 60;
            rig.store.flush(&mut rig.bench.cx());
        }
        assert!(rig.bench.now < end, "no shard was given up");
        rig.store.load(&mut rig.bench.cx(), &names[80..100], 0);
        let is_of_run = |it: &mut DiskRequest| matches!(&it.op, DiskOp::Read { file, .. } if file.ends_with(".run"));
        while let Some(read) = { rig.bench.out.disk.extract_if(.., is_of_run).next() } {
            let result = Err(DiskError::Failed("a bad sector".into()));
            rig.store.on_disk(&mut rig.bench.cx(), DiskDone { tag: read.tag, result });
        }
    }
}

/// The store asserts that a name stays known while it is in use.
#[test]
fn runs_that_go_bad_at_any_step_of_any_work_leave_its_names_known() {
    let mut first = holding(60);
    let wanted = Vec::from_iter((70..75).map(|number| (chunk(number).0, Pins::Permanent)));
    first.store.want(&mut first.bench.cx(), wanted, 0).unwrap();
    assert!((80..100).all(|number| first.keep(number)));
    first.rot(22);
    let cases = Vec::from_iter((0..3).flat_map(|fault| (0..120).map(move |step| (fault, step))));
    cases.into_par_iter().for_each(|(fault, at)| {
        let mut rig =
            Rig::new(at, Tuning { compact_after: Duration::ZERO, ..first.tuning.clone() });
        rig.bench.disk = first.bench.disk.clone();
        rig.reopen();
        let names = Vec::from_iter((0..102).map(|number| chunk(number).0));
        // Known by a span, they are not in the cache of single names, which outlasts the runs anyway.
        rig.ask(|store| store.pinned(Span::ALL));
        let (store, cx) = (&mut rig.store, &mut rig.bench.cx());
        (1..8).for_each(|number| store.forget(cx, &names[number]).unwrap());
        for number in [21, 22, 101] {
            store.put(cx, chunk(number).0, PinId::PERMANENT, chunk(number).1, number).unwrap();
        }
        store.ack(cx, names[23], PinId::PERMANENT, 23);
        store.want(cx, vec![(names[35], Pins::TakenDown)], 35).unwrap();
        (70..75).for_each(|it| store.fill(cx, chunk(it).0, chunk(it).1, it).unwrap());
        store.read_for_repair(cx, names[45], None, 45);
        for step in 0..400 {
            let runs = if step == at { files(&rig, ".run") } else { Vec::new() };
            for (run, bytes) in runs {
                match fault {
                    0 => rig.bench.disk.insert(&run, &[vec![0; bytes.len()].into()]),
                    1 => fail_reads_of_runs(&mut rig, &names),
                    _ => {
                        rig.bench.disk.remove(&run);
                        rig.report_vanished(vec![run]);
                    }
                }
            }
            rig.step();
            // This meets the fault, since it is too seldom to keep the span in memory.
            let _loading = (step % 8 == 0).then(|| rig.store.pinned(Span::ALL));
            rig.bench.now = rig.bench.now + Duration::from_millis(100);
        }
        rig.wait(MINUTE);
        let is_mended = rig.notices.iter().any(|it| matches!(it, SegmentNotice::Mended { .. }));
        assert!(is_mended, "{fault}, {at}");
        for ticket in [21, 22, 35, 101].into_iter().chain(70..75) {
            assert!(rig.notices.contains(&SegmentNotice::Stored { ticket, ok: true }), "{ticket}");
        }
        assert!((8..=60).chain(70..75).all(|it| rig.reads_back(it) == (it != 35)), "{fault}, {at}");
    });
}

/// Asks for every name for up to `span`, while so many of ten reads fail. Gives the number of reads.
fn list_on_a_flaky_disk(rig: &mut Rig, failing: u64, span: Duration) -> usize {
    let (end, mut rng, mut reads) = (rig.bench.now + span, Rng::new(1), 0);
    while rig.bench.now < end && rig.store.pinned(Span::ALL).is_err() {
        rig.store.flush(&mut rig.bench.cx());
        for request in std::mem::take(&mut rig.bench.out.disk) {
            rig.bench.disk.failing_reads = (rng.below(10) < failing).into();
            let done = rig.bench.disk.run(request);
            rig.store.on_disk(&mut rig.bench.cx(), done);
            reads += 1;
        }
        rig.bench.now = rig.bench.now + Duration::from_millis(1);
    }
    reads
}

#[test]
fn a_shard_of_many_pieces_is_read_from_a_flaky_disk_and_seldom_from_a_dead_one() {
    let index = IndexTuning { table_names: 2, shard_names: 1000, tables_per_merge: 40, ..TINY };
    let mut rig = Rig::new(1, Tuning { index, ..Tuning::default() });
    assert!((1..2000).any(|it| rig.keep(it) && it > 300 && files(&rig, ".run").len() >= 30));
    rig.wait(MINUTE / 6);
    let reads = list_on_a_flaky_disk(&mut rig, 10, MINUTE / 12);
    assert!((90..1500).contains(&reads), "{reads} reads of a dead disk");
    let reads = list_on_a_flaky_disk(&mut rig, 0, MINUTE);
    assert!(reads >= 20, "it has only {reads} pieces");
    (0..3).for_each(|_| _ = rig.wait(MINUTE / 60));
    let reads = list_on_a_flaky_disk(&mut rig, 7, MINUTE / 12);
    assert!(rig.store.pinned(Span::ALL).is_ok() && (20..1000).contains(&reads), "{reads} reads");
}
