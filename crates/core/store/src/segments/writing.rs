//! Group commit into the open segment.

use super::counts::Finalising;
use super::format::{Batch, File, LIMIT, Listed, OVERHEAD, Place, Record, may_be_marked};
use super::loading::Then;
use super::{Job, Presence, SegmentNotice, Segments};
use alloc::{collections::VecDeque, format, vec::Vec};
use selvedge_disk::failures::Failures;
use selvedge_disk::queue::Writes;
use selvedge_types::disk::{DiskError, DiskOp};
use selvedge_types::{Bytes, Cx, Event, Hash, Pins, Table, Time};

/// A batch takes no more once it has this many names, which bounds what a start must check.
const BATCH_NAMES: usize = 4096;

static NO_BYTES: Bytes = Bytes::new();

/// One who waits for a body to be durable, with these pins.
#[derive(Clone, Debug)]
pub(super) struct Waiter<T> {
    pub pins: Pins,
    pub ticket: T,
}

/// Something to record. Its record also lists the pins that the name has already.
#[derive(Clone, Debug)]
pub(super) enum Write<T> {
    /// A new body. Its waiters are in [`Writer::waiting`].
    Put(Hash, Pins, Bytes),
    /// New pins for a body that is held.
    Pin(Hash, Waiter<T>),
    /// A name that moves here from another place, with its checked body if it has one.
    Copy(Hash, Place, Option<Bytes>),
    /// Names and pins that are known to exist elsewhere. So are the bodies of the first so many.
    Want(Vec<(Hash, Pins)>, usize, T),
    /// Nothing. It shows whether the disk takes writes again.
    Trial,
}

impl<T> Write<T> {
    fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let one = |name: &Hash, body, pins| Some(Record { name: *name, body, pins });
        let (one, many) = match self {
            Write::Put(name, pins, body) => (one(name, Some(body), pins.clone()), &[][..]),
            Write::Pin(name, waiter) => (one(name, None, waiter.pins.clone()), &[][..]),
            Write::Copy(name, _, body) => (one(name, body.as_ref(), Pins::none()), &[][..]),
            Write::Want(names, ..) => (None, &names[..]),
            Write::Trial => (None, &[][..]),
        };
        let seen = if let Write::Want(_, seen, _) = self { *seen } else { 0 };
        let many = many.iter().cloned().enumerate().map(move |(at, (name, pins))| Record {
            name,
            body: (at < seen).then_some(&NO_BYTES),
            pins,
        });
        one.into_iter().chain(many)
    }

    /// How many names it may add to the index.
    fn new_names(&self) -> usize {
        match self {
            Write::Put(..) => 1,
            Write::Want(names, ..) => names.len(),
            Write::Pin(..) | Write::Copy(..) | Write::Trial => 0,
        }
    }

    fn cost(&self) -> usize {
        self.records().map(|it| OVERHEAD as usize + it.body.map_or(0, Bytes::len)).sum()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Writer<T> {
    queue: VecDeque<Write<T>>,
    /// Copies and repaired bodies, which no request waits for.
    background: VecDeque<Write<T>>,
    /// The batch in flight, where its names will lie, and the segment's size after it.
    batch: Vec<Write<T>>,
    listed: Vec<Listed>,
    end: u32,
    pub since: Option<Time>,
    /// Who waits for each body that is queued or in flight.
    pub waiting: Table<Hash, Vec<Waiter<T>>>,
    /// The cost of everything that is queued, in flight or being compared.
    pub unsynced: usize,
    /// How many names those may add to the index.
    pub names: usize,
    /// The segment that takes the next batch, and its size.
    pub segment: u32,
    pub size: u32,
    /// Whether that segment was deleted under the batch in flight.
    is_void: bool,
    /// Whether that batch is to be the segment's last, so that the segment can be compacted.
    pub ends_segment: bool,
    /// All that this process has added to segments.
    pub written: u64,
    pub backoff: Failures,
}

impl<T> Writer<T> {
    pub fn new() -> Writer<T> {
        Writer {
            queue: VecDeque::new(),
            background: VecDeque::new(),
            batch: Vec::new(),
            listed: Vec::new(),
            end: 0,
            since: None,
            waiting: Table::default(),
            unsynced: 0,
            names: 0,
            segment: 0,
            size: 0,
            is_void: false,
            ends_segment: false,
            written: 0,
            backoff: Failures::default(),
        }
    }

    pub fn push(&mut self, write: Write<T>) {
        self.expect(&write);
        match &write {
            Write::Copy(..) => self.background.push_back(write),
            Write::Put(_, pins, _) if *pins == Pins::none() => self.background.push_back(write),
            _ => self.queue.push_back(write),
        }
    }

    fn background_writes(&self) -> Writes {
        match self.since {
            _ if self.background.is_empty() => Writes::None,
            Some(_) => Writes::Blocked,
            None => Writes::Ready,
        }
    }

    fn expect(&mut self, write: &Write<T>) {
        self.unsynced += write.cost();
        self.names += write.new_names();
    }

    fn end(&mut self, write: &Write<T>) {
        self.unsynced -= write.cost();
        self.names -= write.new_names();
    }

    pub fn names_in_use(&self) -> impl Iterator<Item = Hash> {
        self.queue
            .iter()
            .chain(&self.background)
            .chain(&self.batch)
            .flat_map(Write::records)
            .map(|record| record.name)
    }

    /// Queues a body, unless the same one is on its way already.
    pub fn put(&mut self, name: Hash, body: Bytes, waiter: Waiter<T>) {
        if self.waiting.contains_key(&name) {
            return self.join(name, waiter);
        }
        self.push(Write::Put(name, waiter.pins.clone(), body));
        self.waiting.insert(name, alloc::vec![waiter]);
    }

    /// Waits for a body that is on its way, which a request takes out of the background.
    pub fn join(&mut self, name: Hash, waiter: Waiter<T>) {
        let waiters = self.waiting.get_mut(&name).expect("it is on its way");
        let is_it = |write: &Write<T>| matches!(write, Write::Put(it, ..) if *it == name);
        if waiters[0].pins == Pins::none()
            && waiter.pins != Pins::none()
            && let Some(at) = self.background.iter().position(is_it)
        {
            self.queue.extend(self.background.remove(at));
        }
        waiters.push(waiter);
    }

    /// Leaves the open segment for good.
    pub fn roll(&mut self) {
        assert!(self.since.is_none(), "a batch ends in the segment in which it began");
        self.segment += 1;
        self.size = 0;
    }

    /// Leaves it because it was deleted. A batch in flight fails.
    pub fn abandon(&mut self) {
        if self.since.is_some() { self.is_void = true } else { self.roll() }
    }
}

impl<T> Segments<T> {
    /// Queues the record of `names`, once they are all known.
    pub(super) fn write_names(
        &mut self,
        cx: &mut Cx,
        names: Vec<(Hash, Pins)>,
        seen: usize,
        ticket: T,
    ) {
        let bare = names.iter().map(|(name, _)| *name).collect();
        let write = Write::Want(names, seen, ticket);
        self.writer.expect(&write);
        self.wait_for(cx, bare, Then::Write(write));
    }

    pub(super) fn on_names_loaded(&mut self, write: Write<T>, ok: bool) {
        self.writer.end(&write);
        match write {
            Write::Want(.., ticket) if !ok => {
                self.notices.push_back(SegmentNotice::Stored { ticket, ok });
            }
            write => self.writer.push(write),
        }
    }

    pub(super) fn commit(&mut self, cx: &mut Cx) {
        self.jobs.queue.writes = self.writer.background_writes();
        if self.writer.since.is_none() {
            self.begin_batch(cx);
            self.jobs.queue.writes = self.writer.background_writes();
        }
    }

    fn begin_batch(&mut self, cx: &mut Cx) {
        let (writer, is_turn) = (&mut self.writer, self.jobs.queue.may_write(cx.now));
        // A seek for each batch of the usual size would take an eighth of a spinning disk.
        let limit = self.tuning.batch_bytes * if is_turn { 2 } else { 1 };
        if is_turn {
            let most = limit.min(self.jobs.queue.turn_bytes(cx.now) as usize);
            let mut cost = 0;
            let fitting = writer.background.iter().take(BATCH_NAMES).take_while(|write| {
                cost += write.cost();
                cost <= most
            });
            let count = fitting.count().max(1);
            writer.queue.extend(writer.background.drain(..count));
        } else if writer.queue.is_empty() {
            return;
        }
        // A segment that outgrew the reserve could not be compacted on a full disk.
        let fits =
            |size: u32, cost: usize| u64::from(size) + cost as u64 <= self.space.segment_bytes;
        if writer.size > 0 && !fits(writer.size, writer.queue[0].cost()) {
            writer.roll();
            self.upkeep.review_by(cx.now);
        }
        writer.since = Some(cx.now);
        if writer.segment >= LIMIT {
            return cx.emit(Event::Fatal("the data folder has used every segment number".into()));
        }
        let (mut cost, mut names) = (0, 0);
        while cost < limit
            && names < BATCH_NAMES
            && let Some(write) =
                writer.queue.pop_front_if(|it| cost == 0 || fits(writer.size, cost + it.cost()))
        {
            if let Write::Copy(name, from, _) = &write
                && !self.holdings.relies_on(name, *from)
            {
                writer.unsynced -= write.cost();
                self.upkeep.copy_ended(*from);
                continue;
            }
            cost += write.cost();
            names += write.records().count();
            writer.batch.push(write);
        }
        // Only a batch adds pins to the index, and none is in flight, so these are all of them.
        let mut records: Vec<_> = writer.batch.iter().flat_map(Write::records).collect();
        for record in &mut records {
            let Some(known) = self.holdings.index.loaded(&record.name) else { continue };
            record.pins = self.holdings.index.label_of(&known).pins.join(&record.pins);
            if known.was_held() && may_be_marked(&record.name) {
                record.body.get_or_insert(&NO_BYTES);
            }
        }
        let Batch { parts, listed, end } = Batch::new(writer.segment, writer.size, records);
        (writer.listed, writer.end) = (listed, end);
        let (file, sync) = (File::Data.name(writer.segment), !cx.bug("segment-skips-sync"));
        let job = if writer.size == 0 { Job::Begin } else { Job::Commit };
        let (tag, op) = (self.jobs.add(job), DiskOp::Append { file, parts, sync });
        let queue = &mut self.jobs.queue;
        if is_turn { queue.write(cx, tag, op) } else { queue.start(cx, tag, op) }
    }

    pub(super) fn on_committed(&mut self, cx: &mut Cx, error: Option<DiskError>) {
        let error = error
            .filter(|error| *error == DiskError::Full || !cx.bug("segment-ignores-failed-sync"));
        let error =
            error.or(core::mem::take(&mut self.writer.is_void).then_some(DiskError::NotFound));
        let added = u64::from(self.writer.end - self.writer.size);
        self.writer.written += added;
        self.space.spend(added);
        let (number, ok) = (self.writer.segment, error.is_none());
        let listed = core::mem::take(&mut self.writer.listed);
        let segment = self.holdings.counts.segments.entry(number).or_default();
        if self.writer.size == 0 {
            segment.finalising = Finalising::Due(Vec::new());
        }
        segment.size = self.writer.end.into();
        segment.charged += if ok { listed.iter().map(Listed::cost).sum() } else { added };
        segment.has_unlisted_bytes |= !ok;
        if ok {
            (segment.sound, segment.synced) = (self.writer.end, self.writer.end);
        }
        (self.writer.size, self.writer.since) = (self.writer.end, None);
        let mut ends = core::mem::take(&mut self.writer.ends_segment)
            || !ok
            || u64::from(self.writer.size)
                >= self.space.segment_bytes.min(self.tuning.segment_bytes.into());
        if let (true, Finalising::Due(all)) = (ok, &mut segment.finalising) {
            all.extend_from_slice(&listed);
            ends |= all.len() >= self.tuning.segment_names;
        }
        if ends {
            self.writer.roll();
            self.upkeep.review_by(cx.now);
        }
        match error {
            None => self.writer.backoff.succeed(),
            Some(error) => {
                cx.mark("segment-write-failed");
                if self.writer.backoff.fail(cx, self.tuning.retry, &error) {
                    cx.warn(format!("can't write {}: {error}", File::Data.name(number)));
                }
            }
        }
        let mut bodies = listed.iter().map(Listed::real_body);
        let mut batch = core::mem::take(&mut self.writer.batch);
        for write in batch.drain(..) {
            self.writer.end(&write);
            let body = bodies.by_ref().take(write.records().count()).last().flatten();
            self.on_written(cx, write, Place { segment: number, body }, ok);
        }
        self.writer.batch = batch;
    }

    /// Ends a wait for a body that has just been written or checked, once its pins are durable too.
    pub(super) fn confirm(&mut self, cx: &mut Cx, name: Hash, mut waiter: Waiter<T>) {
        waiter.pins = self.holdings.with_listed(&name, waiter.pins);
        let mut ok = self.lookup(&name) == Presence::Held;
        if ok && !self.holdings.has_recorded(&name, &waiter.pins) && !cx.bug("pin-not-recorded") {
            // Many pins may have been let in at once, each of which would have fitted alone.
            let bytes = self.cost_of_record(&name, &waiter.pins);
            ok = self.admit_pins(cx, bytes).is_ok();
            if ok {
                cx.mark("segment-adds-pin");
                return self.writer.push(Write::Pin(name, waiter));
            }
        }
        self.notices.push_back(SegmentNotice::Stored { ticket: waiter.ticket, ok });
    }

    /// `place` is where the write's last record lies, which is durable if `ok`.
    fn on_written(&mut self, cx: &mut Cx, write: Write<T>, place: Place, ok: bool) {
        let holdings = &mut self.holdings;
        match write {
            Write::Put(name, pins, _) => {
                let waiters = self.writer.waiting.remove(&name).into_iter().flatten();
                if !ok {
                    holdings.bury(&name, place.segment);
                    let fail =
                        |waiter: Waiter<T>| SegmentNotice::Stored { ticket: waiter.ticket, ok };
                    return self.notices.extend(waiters.map(fail));
                }
                assert!(place.body.is_some(), "a body is acknowledged only with its place");
                if holdings.index.get(&name).is_some() {
                    self.upkeep.review_by(cx.now + self.tuning.compact_after);
                }
                holdings.record(name, place, &pins);
                self.storing.witness = Some((name, place));
                waiters.for_each(|waiter| self.confirm(cx, name, waiter));
            }
            Write::Pin(name, Waiter { pins, ticket }) => {
                // The body may have been freed meanwhile, and then the writer must send it again.
                let ok = ok
                    && holdings.known(&name).is_ok()
                    && holdings.index.get(&name).is_some_and(|it| it.body.is_some());
                if ok {
                    holdings.record(name, place, &pins);
                }
                self.notices.push_back(SegmentNotice::Stored { ticket, ok });
            }
            Write::Copy(name, from, _) => {
                // A name that was dropped or written again meanwhile is left as it is now.
                if ok && holdings.relies_on(&name, from) {
                    holdings.salvage.remove(&(name, from));
                    holdings.record(name, place, &Pins::none());
                } else if from.body.is_some() {
                    holdings.bury(&name, place.segment);
                }
                self.upkeep.copy_ended(from);
            }
            Write::Want(names, seen, ticket) => {
                for (at, (name, pins)) in names.into_iter().enumerate().filter(|_| ok) {
                    if !holdings.has_recorded(&name, &pins) {
                        holdings.record(name, place, &pins);
                    }
                    if at < seen {
                        holdings.spoil(&name);
                        if holdings.wanted_at(&name) != Some(place) {
                            holdings.bury(&name, place.segment);
                        }
                    }
                }
                self.notices.push_back(SegmentNotice::Stored { ticket, ok });
            }
            Write::Trial => self.upkeep.review_by(cx.now),
        }
    }
}
