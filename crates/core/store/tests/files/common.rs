//! A segment store on a model disk.

use selvedge_store::testing::Bench;
use selvedge_store::{Known, Presence, SegmentNotice, Segments, Span, Tuning};
use selvedge_types::disk::DiskDone;
use selvedge_types::pin::Dropped;
use selvedge_types::{Bytes, Duration, Hash, PinId, Pins, Rng, SlotId, SmolStr};

pub const SLOTS: u32 = 7;

pub fn chunk(number: u64) -> (Hash, Bytes) {
    let mut rng = Rng::new(number);
    let mut body = vec![0; if number == 0 { 0 } else { rng.pick(&[9, 100, 700, 5000]) }];
    rng.fill(&mut body);
    (Hash::of(&body), body.into())
}

pub fn permanent(names: &[Hash]) -> Vec<(Hash, Pins)> {
    names.iter().map(|&name| (name, Pins::Permanent)).collect()
}

/// Tickets are chunk numbers.
pub struct Rig {
    pub bench: Bench,
    pub tuning: Tuning,
    pub store: Segments<u64>,
    pub notices: Vec<SegmentNotice<u64>>,
    /// What views would tell each process.
    pub dropped: Dropped,
    pub may_free: bool,
}

impl Rig {
    pub fn new(seed: u64, tuning: Tuning) -> Rig {
        let mut bench = Bench::new(seed);
        let store = Segments::open(&mut bench.cx(), SLOTS, tuning.clone());
        let mut rig = Rig {
            bench,
            tuning,
            store,
            notices: Vec::new(),
            dropped: Dropped::default(),
            may_free: true,
        };
        rig.settle();
        rig
    }

    /// Starts a new process.
    pub fn restart(&mut self) {
        self.bench.kill();
        self.notices.clear();
        self.store = Segments::open(&mut self.bench.cx(), SLOTS, self.tuning.clone());
        self.store.set_dropped(self.bench.now, self.dropped.clone());
    }

    /// The same, until it is open. Says whether it found damage.
    pub fn reopen(&mut self) -> bool {
        self.restart();
        let end = self.bench.now + Duration::from_secs(2);
        while !self.store.is_open() {
            if !self.step() && !self.store.is_open() {
                // A large start pauses between its steps.
                let next = self.store.deadline().max(self.bench.now);
                // One that reads runs asks again for what was loading.
                let longest = match self.tuning.index == Default::default() {
                    true => Duration::from_micros(1),
                    false => Duration::from_millis(100),
                };
                assert!(next <= self.bench.now + longest, "the start sleeps");
                assert!(next <= end, "the store never opened");
                self.bench.now = next;
            }
        }
        self.notices.contains(&SegmentNotice::Opened { damaged: true })
    }

    pub fn drop_pin(&mut self, pin: u64) {
        self.dropped.live.retain(|live| live.0 != pin);
        self.store.set_dropped(self.bench.now, self.dropped.clone());
    }

    /// Finishes one file operation, if any is waiting.
    pub fn step(&mut self) -> bool {
        self.store.free(&mut self.bench.cx(), |_| self.may_free);
        self.store.flush(&mut self.bench.cx());
        let done = self.bench.step().map(|done| self.store.on_disk(&mut self.bench.cx(), done));
        self.store.flush(&mut self.bench.cx());
        self.notices.extend(std::iter::from_fn(|| self.store.poll()));
        done.is_some() || !self.bench.out.disk.is_empty()
    }

    pub fn settle(&mut self) {
        assert!((0..1_000_000).any(|_| !self.step()), "the store never came to rest");
    }

    /// Lets time pass, and says how often the store woke.
    pub fn wait(&mut self, span: Duration) -> usize {
        let (end, mut wakes) = (self.bench.now + span, 0);
        loop {
            self.settle();
            assert!(self.store.deadline() > self.bench.now, "the deadline does not advance");
            self.bench.now = self.store.deadline().min(end);
            if self.bench.now == end {
                return wakes;
            }
            wakes += 1;
        }
    }

    pub fn put(&mut self, number: u64) -> bool {
        let (name, body) = chunk(number);
        self.store.put(&mut self.bench.cx(), name, PinId::PERMANENT, body, number).is_ok()
    }

    /// Puts a chunk, and says whether it was acknowledged.
    pub fn keep(&mut self, number: u64) -> bool {
        self.ask(|store| store.known(&chunk(number).0));
        self.notices.clear();
        self.put(number);
        self.settle();
        self.notices.contains(&SegmentNotice::Stored { ticket: number, ok: true })
    }

    /// Asks until the answer is not loading any more.
    pub fn ask<R>(&mut self, question: impl Fn(&Segments<u64>) -> Known<R>) -> R {
        for _ in 0..1000 {
            if let Ok(answer) = question(&self.store).or_else(|_| {
                self.settle();
                question(&self.store)
            }) {
                return answer;
            }
            self.wait(self.store.retry_at(self.bench.now) - self.bench.now);
        }
        panic!("it is loading for ever");
    }

    /// What the index has in `span`, wherever that is.
    pub fn entries(&self, span: Span) -> Known<Vec<(Hash, Presence, Pins)>> {
        self.store.inspect(span, &|op| self.bench.disk.peek(op))
    }

    pub fn lookup(&self, number: u64) -> Presence {
        let entries = self.entries(Span::at(&chunk(number).0));
        let stored =
            entries.map_or(Presence::Loading, |it| it.first().map_or(Presence::Absent, |it| it.1));
        if self.store.is_loaded(&chunk(number).0) {
            self.store.lookup(&chunk(number).0)
        } else {
            stored
        }
    }

    /// Forgets those of the slot's names that are in memory.
    pub fn forget_some(&mut self, slot: SlotId) {
        for (name, ..) in self.entries(self.store.span(slot)).unwrap_or_default() {
            let _loading = self.store.forget(&mut self.bench.cx(), &name);
        }
        if self.store.count(self.store.span(slot)) == 0 {
            self.store.drop_slot(&mut self.bench.cx(), slot);
        }
    }

    /// Forgets them all, as a handover does.
    pub fn drop_slot(&mut self, slot: SlotId) {
        self.forget_some(slot);
        while !self.ask(|store| store.names_after(slot, None, 1)).is_empty() {
            self.forget_some(slot);
        }
    }

    pub fn report_vanished(&mut self, files: Vec<SmolStr>) {
        DiskDone::vanished(files)
            .take(1)
            .for_each(|it| self.store.on_disk(&mut self.bench.cx(), it));
    }

    pub fn reads_back(&mut self, number: u64) -> bool {
        self.ask(|store| store.known(&chunk(number).0));
        self.reads_at_once(number)
    }

    /// The same with no wait for a part of the index that is being mended.
    pub fn reads_at_once(&mut self, number: u64) -> bool {
        let (name, body) = chunk(number);
        self.store.read(&mut self.bench.cx(), name, number);
        self.settle();
        let expected = SegmentNotice::Read { ticket: number, bytes: Some(body) };
        let reads =
            self.notices.extract_if(.., |notice| matches!(notice, SegmentNotice::Read { .. }));
        reads.last() == Some(expected)
    }

    /// Flips a bit in every copy of a chunk's body.
    pub fn rot(&mut self, number: u64) {
        let body = chunk(number).1;
        let found = self.bench.disk.files().filter_map(|(name, bytes)| {
            Some((name.clone(), bytes.windows(body.len()).position(|bytes| body == bytes)?))
        });
        for (name, offset) in found.collect::<Vec<_>>() {
            self.bench.disk.flip(&name, offset);
        }
    }
}
