//! Checkpoints that are cut short lose nothing, and together take the room of one.

use super::budget::Budget;
use super::checkpoint::Checkpoint;
use super::fences::Fences;
use super::recovery::Recovery;
use super::{Pos, Record, Replicas};
use crate::DataPlaneTuning;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use selvedge_role::{State, StateKey};
use selvedge_store::testing::Bench;
use selvedge_store::{Extent, Journal, JournalNotice, Lsn, Tuning};
use selvedge_types::disk::Area;
use selvedge_types::{Bytes, Duration, Fence, Generation, Rng, RoleId, SlotId, ViewVersion};

const SLOTS: u32 = 3;

/// All that a start must give back.
#[derive(Clone, Debug, Default, PartialEq)]
struct Image {
    roles: BTreeMap<RoleId, (Generation, Pos, State)>,
    fences: BTreeMap<SlotId, Fences>,
    caught_up: BTreeMap<SlotId, ViewVersion>,
    blank: bool,
}

struct Process {
    replicas: Replicas,
    recovery: Recovery,
    checkpoint: Checkpoint,
    is_open: bool,
    /// What the journal may grow to, on a disk that is full otherwise. `None` on a roomy one.
    room: Option<u64>,
}

impl Process {
    fn start(bench: &mut Bench, tuning: &Tuning, page_bytes: u64, room: Option<u64>) -> Process {
        let mut journal = Journal::open(&mut bench.cx(), Area::Roles, "roles", tuning.clone());
        journal.await_measure();
        let tuning = DataPlaneTuning { page_bytes, ..DataPlaneTuning::default() };
        let (recovery, checkpoint) = Default::default();
        let replicas = Replicas::new(journal, SLOTS, tuning);
        Process { replicas, recovery, checkpoint, is_open: false, room }
    }

    fn budget(&self, bench: &Bench) -> Budget {
        let checkpoint = self.checkpoint.size(&self.replicas);
        let Some(room) = self.room else { return Budget { checkpoint, ..Budget::default() } };
        let free = room.saturating_sub(bench.disk.bytes() as u64);
        Budget { total: 16 << 10, free, checkpoint, is_exceeded: true, ..Budget::default() }
    }

    /// Finishes one file operation, or lets time pass, and starts the next.
    fn step(&mut self, bench: &mut Bench) {
        match bench.step() {
            Some(done) => self.replicas.journal.on_disk(&mut bench.cx(), done),
            None => bench.now = bench.now + Duration::from_secs(1),
        }
        while let Some(notice) = self.replicas.journal.poll() {
            match notice {
                JournalNotice::Record(it) => {
                    assert!(self.recovery.replay(&mut self.replicas, &it).unwrap())
                }
                JournalNotice::Opened { damaged, .. } => {
                    assert!(!damaged);
                    self.checkpoint.take_over(core::mem::take(&mut self.recovery.coverage), false);
                    self.is_open = true;
                }
                JournalNotice::Durable => {}
            }
        }
        let budget = self.budget(bench);
        if !self.replicas.journal.is_replaying() {
            self.replicas.journal.set_spare(budget.slack());
        }
        if self.is_open {
            self.checkpoint.step(&mut bench.cx(), &mut self.replicas, &budget);
        }
        self.replicas.journal.flush(&mut bench.cx());
    }

    fn image(&self) -> Image {
        let mut image = Image { blank: self.replicas.blank, ..Image::default() };
        for (&slot, contents) in &self.replicas.slots {
            for role in contents.roles.iter() {
                let replica = self.replicas.get(role).unwrap();
                let copy = (replica.seal, replica.log.last(), replica.log.snapshot());
                image.roles.insert(role.clone(), copy);
            }
            if contents.fences != Fences::default() {
                image.fences.insert(slot, contents.fences.clone());
            }
            if contents.caught_up_in > ViewVersion(0) {
                image.caught_up.insert(slot, contents.caught_up_in);
            }
        }
        image
    }
}

fn role(number: u64) -> RoleId {
    RoleId::new("list", number as u32).unwrap()
}

fn key(number: u64) -> Bytes {
    vec![b'k', number as u8].into()
}

fn value(rng: &mut Rng, len: u64) -> Bytes {
    let mut bytes = vec![0; len as usize];
    rng.fill(&mut bytes);
    bytes.into()
}

fn state(rng: &mut Rng, keys: u64, len: u64) -> State {
    (0..keys).map(|it| (StateKey::from_slice(&key(it)), value(rng, len))).collect()
}

/// Makes one change of any kind that the journal records.
fn change(Process { replicas, checkpoint, .. }: &mut Process, rng: &mut Rng) {
    let (role, slot) = (role(rng.below(4)), SlotId(rng.below(SLOTS.into()) as u32));
    let (last, next) = (replicas.last_of(&role), Generation(replicas.seal_of(&role).0 + 1));
    match rng.below(40) {
        0 => replicas.drop_slot(slot),
        1 => replicas.forget_caught_up(rng.one_in(2)),
        2..4 => replicas.record_caught_up(slot, ViewVersion(rng.below(9)), Extent::default()),
        4 if rng.one_in(2) => replicas.raise_floor(slot, Generation(rng.below(60))),
        4..6 => replicas.raise_fence(slot, &Fence { role, generation: Generation(rng.below(99)) }),
        6..9 => replicas.seal(&role, next),
        9..12 => {
            let pos = Pos { generation: next, index: last.index + 1 };
            assert!(replicas.install(&role, pos, state(rng, 12, 20)));
            checkpoint.on_installed(&role);
        }
        kind => {
            let earlier =
                replicas.get(&role).and_then(|it| it.log.at(last.index.checked_sub(1)?));
            let (after, generation) = match earlier.filter(|_| kind < 18) {
                Some(earlier) => (earlier, next),
                None => (last, last.generation.max(Generation(1))),
            };
            let write = |_| (key(rng.below(16)), (!rng.one_in(4)).then(|| value(rng, 20)));
            let record =
                Record::new(Pos { generation, index: after.index + 1 }, &[0; 3].map(write));
            assert!(replicas.patch(&role, after, vec![record], u64::MAX));
        }
    }
}

fn end(bench: &mut Bench) {
    if bench.rng.one_in(2) { bench.kill() } else { bench.crash() }
}

#[test]
fn whatever_was_durable_survives_any_crash_in_checkpoints_that_are_resumed() {
    let mut starts = BTreeSet::new();
    for seed in 0..1500 {
        let mut bench = Bench::new(seed);
        let (tuning, page_bytes) = (Tuning::draw(&mut bench.rng), bench.rng.pick(&[2, 400, 4000]));
        // What a start may find, oldest first.
        let mut allowed = vec![(Lsn(0), Image::default())];
        for life in 0..30 {
            let room = (!bench.rng.one_in(8)).then_some(1 << 30);
            let mut process = Process::start(&mut bench, &tuning, page_bytes, room);
            let (mut steps, busy) = (bench.rng.below(40), bench.rng.pick(&[1, 3, 20]));
            while steps > 0 {
                let was_open = process.is_open;
                bench.disk.failing_syncs = bench.rng.one_in(30).into();
                process.step(&mut bench);
                if process.is_open && !was_open {
                    let found = process.image();
                    assert!(allowed.iter().any(|it| it.1 == found), "seed {seed}, life {life}");
                    allowed = vec![(Lsn(0), found)];
                }
                if process.is_open {
                    if bench.rng.one_in(busy) {
                        change(&mut process, &mut bench.rng);
                        allowed.push((process.replicas.journal.last(), process.image()));
                    }
                    let durable = process.replicas.journal.durable();
                    allowed.drain(..allowed.iter().rposition(|it| it.0 <= durable).unwrap());
                }
                steps -= u64::from(!process.replicas.journal.is_replaying());
            }
            end(&mut bench);
            let marks = bench.disk.files().filter(|(name, _)| !name.ends_with(".log"));
            starts.extend(marks.map(|(name, _)| (seed, name.clone())));
        }
    }
    assert!(starts.len() > 5000, "only {} checkpoints ended", starts.len());
}

#[test]
fn a_checkpoint_ends_in_the_room_for_one_however_often_it_is_cut_short() {
    for seed in 0..100 {
        let (mut bench, tuning) = (Bench::new(seed), Tuning::default());
        let mut process = Process::start(&mut bench, &tuning, 40_000, None);
        (0..5).for_each(|_| process.step(&mut bench));
        let roles = bench.rng.pick(&[1, 3, 20]);
        for (index, number) in (1..3).flat_map(|it| (0..roles).map(move |role| (it, role))) {
            let (pos, state) = (
                Pos { generation: Generation(1), index },
                state(&mut bench.rng, 40 / roles, 20_000),
            );
            process.replicas.install(&role(number), pos, state);
        }
        (0..20).for_each(|_| process.step(&mut bench));
        let (image, size) = (process.image(), process.checkpoint.size(&process.replicas));
        let room = bench.disk.bytes() as u64 + size + 30_000;
        let mut lives = 0..500;
        while bench.disk.bytes() as u64 > size + 30_000 {
            assert!(lives.next().is_some(), "seed {seed}: the journal never shrank");
            end(&mut bench);
            process = Process::start(&mut bench, &tuning, 40_000, Some(room));
            let mut steps: Vec<_> = (0..bench.rng.below(10)).collect();
            while process.replicas.journal.is_replaying() || steps.pop().is_some() {
                process.step(&mut bench);
                assert!(bench.disk.bytes() as u64 <= room, "seed {seed}: it took more room");
            }
            assert!(process.image() == image, "seed {seed}");
        }
    }
}
