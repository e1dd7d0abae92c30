//! A pin is as durable as its body, and only a drop or a takedown frees a chunk.

use crate::common::{Rig, SLOTS, chunk};
use selvedge_store::{IndexTuning, Presence, SegmentNotice, Space, Span, Tuning};
use selvedge_types::disk::{DiskDone, DiskError, DiskOp};
use selvedge_types::pin::PinUse;
use selvedge_types::request::Refusal;
use selvedge_types::{Duration, Hash, PinId, Pins, Rng};
use std::collections::{BTreeMap, BTreeSet};

const MINUTE: Duration = Duration::from_secs(60);
const CHUNKS: u64 = 24;

/// The pin in a takedown's ticket.
const TAKEDOWN: u64 = 999;

fn pins_of(rig: &Rig, number: u64) -> Option<Pins> {
    rig.store
        .pinned(Span::ALL)
        .unwrap()
        .into_iter()
        .find(|(name, _)| *name == chunk(number).0)
        .map(|(_, pins)| pins)
}

fn is_on_disk(rig: &Rig, number: u64) -> bool {
    let body = chunk(number).1;
    rig.bench.disk.files().any(|(_, bytes)| bytes.windows(body.len()).any(|bytes| body == bytes))
}

fn manifests(rig: &Rig) -> BTreeSet<String> {
    rig.bench.disk.files().map(|it| it.0.to_string()).filter(|it| it.ends_with(".top")).collect()
}

fn store(rig: &mut Rig, number: u64, pin: u64) {
    let (name, body) = chunk(number);
    rig.store.put(&mut rig.bench.cx(), name, PinId(pin), body, number).unwrap();
    rig.settle();
}

/// What has been acknowledged, as pairs of a chunk and a pin.
#[derive(Default)]
struct Model {
    kept: BTreeSet<(u64, u64)>,
    tried: BTreeSet<(u64, u64)>,
}

impl Model {
    fn churn(&mut self, rig: &mut Rig) {
        for _ in 0..rig.bench.rng.below(300) {
            let number = 1 + rig.bench.rng.below(CHUNKS);
            let (name, body) = chunk(number);
            let pin = rig.bench.rng.pick(&rig.dropped.live);
            let ticket = number * 1000 + pin.0;
            match rig.bench.rng.below(100) {
                0 => rig.bench.disk.failing_syncs = 1,
                1 => rig.bench.disk.failing_reads = 1 + rig.bench.rng.below(6) as u32,
                2 | 3 => {
                    rig.dropped.last.0 += 1;
                    rig.dropped.live.push(rig.dropped.last);
                    rig.drop_pin(pin.0);
                    self.kept.retain(|&(_, other)| other != pin.0);
                }
                4 if number < 4 => {
                    let names = vec![(name, Pins::TakenDown)];
                    self.tried.insert((number, TAKEDOWN));
                    drop(rig.store.want(&mut rig.bench.cx(), names, number * 1000 + TAKEDOWN));
                }
                5 => {
                    rig.forget_some(name.slot(SLOTS));
                    self.kept.retain(|(other, _)| chunk(*other).0.slot(SLOTS) != name.slot(SLOTS));
                }
                6..10 => drop(rig.store.want(&mut rig.bench.cx(), vec![(name, pin.into())], 0)),
                10..14 => rig.store.ack(&mut rig.bench.cx(), name, pin, ticket),
                14..34 => drop(rig.store.put(&mut rig.bench.cx(), name, pin, body, ticket)),
                34..36 => drop(rig.store.fill(&mut rig.bench.cx(), name, body, 0)),
                36..38 => rig.store.set_quiet(rig.bench.rng.one_in(2)),
                38..48 => {
                    rig.bench.now = rig.bench.now + rig.bench.rng.pick(&[rig.tuning.retry, MINUTE]);
                }
                _ => drop(rig.step()),
            }
            self.take_notices(rig);
        }
        rig.bench.disk.failing_reads = rig.bench.disk.failing_reads.min(2);
    }

    fn take_notices(&mut self, rig: &mut Rig) {
        rig.notices.extend(std::iter::from_fn(|| rig.store.poll()));
        for notice in rig.notices.drain(..) {
            if let SegmentNotice::Stored { ticket: ticket @ 1.., ok: true } = notice {
                let pin = ticket % 1000;
                self.kept
                    .extend((!rig.dropped.contains(PinId(pin))).then_some((ticket / 1000, pin)));
            }
        }
    }
}

#[test]
fn no_crash_failure_or_compaction_loses_a_live_pin_or_undoes_a_drop_or_a_takedown() {
    for seed in (0..1000).chain([8118]) {
        let mut rig = Rig::new(seed, Tuning::draw(&mut Rng::new(seed)));
        (rig.dropped.last, rig.dropped.live) = (PinId(3), [1, 2, 3].map(PinId).into());
        let mut model = Model::default();
        // For each dropped pin, the manifests that there were when a start first found it gone.
        let mut stale = BTreeMap::new();
        for _ in 0..8 {
            model.churn(&mut rig);
            if rig.bench.rng.one_in(2) {
                rig.bench.crash();
            }
            // A manifest may be older than a drop, which is then carried out as in a running store.
            let before = manifests(&rig);
            assert!(!rig.reopen(), "seed {seed} reported damage");
            rig.store.accept_damage(&mut rig.bench.cx());
            for &(number, pin) in &model.kept {
                let pins = if pin == TAKEDOWN { Pins::TakenDown } else { PinId(pin).into() };
                let entries = rig.entries(Span::at(&chunk(number).0)).unwrap();
                assert!(entries[0].2.covers(&pins), "seed {seed}: {number}, {pin}");
            }
            let (entries, manifests) =
                (rig.entries(Span::ALL).unwrap(), &before | &manifests(&rig));
            assert!(entries.iter().all(|it| it.2 != Pins::Permanent), "seed {seed}");
            for pin in (1..=rig.dropped.last.0).map(PinId).filter(|&it| rig.dropped.contains(it)) {
                if entries.iter().any(|it| rig.dropped.touches(&it.2) && it.2.covers(&pin.into())) {
                    let stale = stale.get(&pin).unwrap_or(&manifests);
                    assert!(!manifests.is_disjoint(stale), "seed {seed}: pin {pin} is back");
                } else {
                    stale.entry(pin).or_insert_with(|| manifests.clone());
                }
            }
        }
        rig.bench.disk.failing_reads = 0;
        rig.wait(MINUTE);
        for &(number, pin) in &model.kept {
            let is_safe = !model.tried.contains(&(number, TAKEDOWN));
            assert!(!is_safe || rig.reads_back(number), "seed {seed}: {number}");
            assert!(pin != TAKEDOWN || !rig.reads_back(number), "seed {seed}: {number}");
        }
        rig.dropped.live.clone().into_iter().for_each(|pin| rig.drop_pin(pin.0));
        rig.wait(MINUTE);
        assert_eq!((rig.store.stats().chunks, rig.store.stats().wanted), (0, 0), "seed {seed}");
    }
}

/// If a crash could part a body from its pin, the body would read as permanent.
#[test]
fn a_write_that_is_cut_short_anywhere_leaves_its_pin_or_nothing() {
    let mut whole = Rig::new(1, Tuning::default());
    store(&mut whole, 1, 7);
    let (file, bytes) = whole.bench.disk.files().next().unwrap();
    let mut seen = BTreeSet::new();
    for end in 0..=bytes.len() {
        let mut rig = Rig::new(1, Tuning::default());
        rig.bench.disk.insert(file, &[bytes[..end].to_vec().into()]);
        rig.reopen();
        seen.insert((format!("{:?}", rig.lookup(1)), pins_of(&rig, 1)));
    }
    let pinned = Some(Pins::from(PinId(7)));
    let expected = [("Absent", None), ("Held", pinned.clone()), ("Wanted", pinned)];
    assert_eq!(seen, expected.map(|(presence, pins)| (presence.to_owned(), pins)).into());
}

#[test]
fn a_second_pin_costs_no_second_body_and_outlasts_the_first() {
    let mut rig = Rig::new(1, Tuning { segment_names: 2, ..Tuning::default() });
    (rig.dropped.last, rig.dropped.live) = (PinId(2), [1, 2].map(PinId).into());
    (1..=8).for_each(|number| store(&mut rig, number, 1));
    let size = |numbers: &[u64]| numbers.iter().map(|&n| chunk(n).1.len() as u64).sum::<u64>();
    let before = rig.bench.disk.bytes();
    (1..=4).for_each(|number| store(&mut rig, number, 2));
    assert!(rig.bench.disk.bytes() - before < 4 * 200);
    let (shared, own) = (size(&[1, 2, 3, 4]), size(&[5, 6, 7, 8]));
    let first = PinUse { chunks: 8, bytes: shared + own, unshared_bytes: own };
    let second = PinUse { chunks: 4, bytes: shared, unshared_bytes: 0 };
    assert_eq!(rig.store.use_by_pin(), [(PinId(1), first), (PinId(2), second)].into());
    rig.drop_pin(1);
    rig.wait(MINUTE);
    rig.bench.crash();
    rig.reopen();
    assert!((1..=4).all(|number| rig.reads_back(number)));
    assert!((5..=8).all(|number| rig.lookup(number) == Presence::Absent));
}

#[test]
fn a_chunk_with_no_pin_waits_for_its_slot_and_can_be_pinned_again() {
    let mut rig = Rig::new(1, Tuning::default());
    (rig.dropped.last, rig.dropped.live) = (PinId(2), [1, 2].map(PinId).into());
    (1..=2).for_each(|number| store(&mut rig, number, 1));
    rig.may_free = false;
    rig.drop_pin(1);
    rig.wait(MINUTE);
    assert_eq!(rig.store.summary(Span::ALL), Ok(Default::default()));
    rig.store.want(&mut rig.bench.cx(), vec![(chunk(1).0, PinId(2).into())], 0).unwrap();
    rig.settle();
    rig.may_free = true;
    rig.wait(MINUTE);
    assert_eq!([rig.lookup(1), rig.lookup(2)], [Presence::Held, Presence::Absent]);
}

#[test]
fn a_takedown_erases_the_bytes_even_of_a_chunk_that_was_freed_before() {
    for restarts in [false, true] {
        let mut rig = Rig::new(1, Tuning::default());
        (rig.dropped.last, rig.dropped.live) = (PinId(1), [PinId(1)].into());
        store(&mut rig, 1, 1);
        (2..200).for_each(|number| store(&mut rig, number, 0));
        rig.drop_pin(1);
        rig.wait(MINUTE);
        assert!(rig.lookup(1) == Presence::Absent && is_on_disk(&rig, 1));
        for number in [1, 2] {
            let (name, body) = chunk(number);
            rig.store.want(&mut rig.bench.cx(), vec![(name, Pins::TakenDown)], 0).unwrap();
            rig.settle();
            if restarts {
                rig.reopen();
            }
            rig.wait(MINUTE);
            assert!(!is_on_disk(&rig, number));
            let put = rig.store.put(&mut rig.bench.cx(), name, PinId::PERMANENT, body, 0);
            assert_eq!(put, Err(Refusal::TakenDown));
        }
        assert!((3..200).all(|number| rig.reads_back(number)));
    }
}

/// Each batch takes 100 ms, and the next begins as it ends.
#[test]
fn a_takedown_does_not_wait_for_the_open_segment_to_fill_while_writes_go_on() {
    let mut rig = Rig::new(1, Tuning::default());
    store(&mut rig, 1, 0);
    rig.store.want(&mut rig.bench.cx(), vec![(chunk(1).0, Pins::TakenDown)], 0).unwrap();
    rig.settle();
    for number in 2..602 {
        assert!(rig.put(number));
        rig.store.flush(&mut rig.bench.cx());
        rig.bench.now = rig.bench.now + Duration::from_millis(100);
        rig.settle();
    }
    assert!(!is_on_disk(&rig, 1), "the bytes are still there after a minute");
}

#[test]
fn a_takedown_erases_a_failed_write_that_an_index_does_not_mention() {
    let mut rig = Rig::new(1, Tuning::default());
    (2..200).for_each(|number| store(&mut rig, number, 0));
    rig.reopen();
    rig.wait(MINUTE);
    // As the first release left a segment whose last write had failed.
    let (name, body) = chunk(1);
    let (file, bytes) = rig.bench.disk.files().find(|it| it.0.ends_with("1.seg")).unwrap();
    let (file, bytes) = (file.clone(), [bytes, &[0; 65], &body].concat());
    rig.bench.disk.insert(&file, &[bytes.into()]);
    assert!(rig.bench.disk.files().any(|it| it.0.ends_with("1.idx")) && !rig.reopen());
    rig.store.want(&mut rig.bench.cx(), vec![(name, Pins::TakenDown)], 0).unwrap();
    rig.wait(MINUTE);
    assert!(!is_on_disk(&rig, 1) && (2..200).all(|number| rig.reads_back(number)));
}

#[test]
fn a_quiet_store_gets_back_a_fifth_of_a_disk_that_is_full() {
    const SEGMENT: u64 = 64 << 10;
    let mut rig = Rig::new(1, Tuning { segment_bytes: SEGMENT as u32, ..Tuning::default() });
    (rig.dropped.last, rig.dropped.live) = (PinId(2), [1, 2].map(PinId).into());
    for number in 0..2000_u64 {
        let body = number.to_le_bytes().repeat(256);
        let pin = PinId(if number % 5 == 0 { 1 } else { 2 });
        rig.store.put(&mut rig.bench.cx(), Hash::of(&body), pin, body.into(), 0).unwrap();
        rig.settle();
    }
    let before = rig.bench.disk.bytes();
    rig.bench.disk.size = before + 2 * SEGMENT as usize;
    let space = Space {
        for_bodies: 0,
        for_copies: SEGMENT,
        for_deletion: SEGMENT,
        is_short: true,
        segment_bytes: SEGMENT,
        ..Space::AMPLE
    };
    rig.store.set_space(space);
    rig.drop_pin(1);
    rig.wait(MINUTE);
    assert!(rig.bench.disk.bytes() < before * 82 / 100);
    assert_eq!(rig.store.stats().chunks, 1600);
}

#[test]
fn the_index_stays_under_8_bytes_a_chunk_as_releases_come_and_go() {
    let index = IndexTuning { table_names: 500, shard_names: 8192, ..IndexTuning::default() };
    let mut rig = Rig::new(1, Tuning { index, ..Tuning::default() });
    let names: Vec<_> = (0..100_000_u32).map(|n| Hash::of(&n.to_le_bytes())).collect();
    (rig.dropped.last, rig.dropped.live) = (PinId(8), (1..=8).map(PinId).collect());
    for (release, pin) in rig.dropped.live.clone().into_iter().enumerate() {
        for some in names[release * 10_000..][..30_000].chunks(1000) {
            let some = some.iter().map(|&name| (name, pin.into())).collect();
            rig.store.want(&mut rig.bench.cx(), some, 0).unwrap();
            rig.settle();
        }
    }
    for (pin, left) in (1..=7).zip((3..10).rev()) {
        rig.drop_pin(pin);
        rig.wait(MINUTE);
        assert_eq!(rig.store.count(Span::ALL), left * 10_000);
        assert!(rig.store.index_memory() < 8 * left * 10_000, "{}", rig.store.index_memory());
    }
}

#[test]
fn a_takedown_that_comes_while_its_segment_is_being_finalised_is_erased() {
    let mut rig = Rig::new(1, Tuning { segment_names: 3, ..Tuning::default() });
    (1..3).for_each(|number| store(&mut rig, number, 0));
    rig.put(3);
    rig.step();
    let finalising = std::mem::take(&mut rig.bench.out.disk);
    assert!(!finalising.is_empty());
    rig.store.want(&mut rig.bench.cx(), vec![(chunk(1).0, Pins::TakenDown)], 0).unwrap();
    rig.wait(MINUTE);
    rig.bench.out.disk = finalising;
    rig.wait(MINUTE);
    assert!(!is_on_disk(&rig, 1) && rig.reads_back(2));
}

#[test]
fn an_erasure_lasts_until_the_bytes_are_gone_whichever_removal_fails() {
    for failing in [None, Some(0), Some(1)] {
        let mut rig = Rig::new(1, Tuning::default());
        (1..4).for_each(|number| store(&mut rig, number, 0));
        rig.store.want(&mut rig.bench.cx(), vec![(chunk(1).0, Pins::TakenDown)], 0).unwrap();
        while rig.lookup(1) != Presence::TakenDown {
            assert!(rig.step());
        }
        let mut removals = 0;
        while is_on_disk(&rig, 1) {
            assert!(rig.store.is_erasing(), "after {removals} removals, with {failing:?} failing");
            let removal = |op: &DiskOp| matches!(op, DiskOp::Remove { .. });
            if let Some(at) = rig.bench.out.disk.iter().position(|it| removal(&it.op)) {
                let request = rig.bench.out.disk.remove(at);
                let done = match failing == Some(removals) {
                    true => DiskDone { tag: request.tag, result: Err(DiskError::Full) },
                    false => rig.bench.disk.run(request),
                };
                rig.store.on_disk(&mut rig.bench.cx(), done);
                removals += 1;
            } else if !rig.step() {
                rig.bench.now = rig.store.deadline();
                rig.store.flush(&mut rig.bench.cx());
            }
        }
        rig.wait(MINUTE);
        assert!(removals >= 2 && !rig.store.is_erasing() && rig.reads_back(2));
    }
}

#[test]
fn a_body_that_could_not_be_read_does_not_come_back_after_its_slot_is_dropped() {
    let mut rig = Rig::new(1, Tuning::default());
    (rig.dropped.last, rig.dropped.live) = (PinId(1), [PinId(1)].into());
    store(&mut rig, 1, 1);
    (rig.may_free, rig.bench.disk.failing_reads) = (false, u32::MAX);
    rig.drop_pin(1);
    rig.wait(MINUTE);
    assert!(!rig.reads_back(1));
    rig.drop_slot(chunk(1).0.slot(SLOTS));
    rig.bench.disk.failing_reads = 0;
    rig.wait(10 * MINUTE);
    assert_eq!(rig.store.stats().chunks, 0);
}

#[test]
fn no_pin_comes_to_rest_on_a_record_that_only_an_index_has() {
    let mut rig = Rig::new(1, Tuning { segment_names: 2, ..Tuning::default() });
    (rig.dropped.last, rig.dropped.live) = (PinId(2), [1, 2].map(PinId).into());
    for (number, pin) in [(1, 1), (2, 1), (1, 2), (2, 2), (3, 1)] {
        store(&mut rig, number, pin);
    }
    // The pins are recorded once more, in a batch that stays in the page cache.
    let again = [1, 2].map(|number| (chunk(number).0, PinId(2).into()));
    rig.bench.disk.failing_syncs = 1;
    rig.store.want(&mut rig.bench.cx(), again.into(), 0).unwrap();
    rig.step();
    rig.bench.out.disk.clear();
    for _ in 0..2 {
        rig.reopen();
        rig.wait(MINUTE);
    }
    rig.bench.crash();
    let names = rig.bench.disk.files().map(|(name, _)| name.clone());
    for index in names.filter(|name| name.ends_with(".idx")).collect::<Vec<_>>() {
        rig.bench.disk.remove(&index);
    }
    rig.reopen();
    assert!(
        [1, 2]
            .iter()
            .all(|&number| rig.store.covers(&chunk(number).0, &PinId(2).into()) == Ok(true))
    );
}

#[test]
fn a_chunk_that_came_before_its_loss_was_known_is_kept_by_its_listed_pins() {
    let (mut rig, name) = (Rig::new(1, Tuning::default()), chunk(1).0);
    (rig.dropped.last, rig.dropped.live) = (PinId(2), [1, 2].map(PinId).into());
    store(&mut rig, 1, 2);
    rig.store.set_listed([(name, PinId(1).into())]);
    rig.store.set_listed([]);
    rig.drop_pin(2);
    rig.wait(MINUTE);
    assert_eq!(rig.store.owed(&name), Ok(Some(PinId(1).into())));
    assert!(rig.reads_back(1));
    rig.drop_pin(1);
    rig.wait(MINUTE);
    assert_eq!(rig.lookup(1), Presence::Absent);
}
