//! Group commit into the open segment.

use super::format::{Batch, File, LIMIT, Listed, OVERHEAD, Place};
use super::holdings::Seal;
use super::{Job, SegmentNotice, Segments};
use crate::backoff::Backoff;
use alloc::{collections::VecDeque, format, vec::Vec};
use selvedge_types::disk::{DiskError, DiskOp};
use selvedge_types::{Bytes, Cx, Event, Hash, Table, Time};

/// A batch takes no more once it has this many names, which bounds what a start must check.
const BATCH_NAMES: usize = 4096;

/// Something to record.
#[derive(Clone, Debug)]
pub(super) enum Write<T> {
    /// A new body. Its tickets are in [`Writer::waiting`].
    Put(Hash, Bytes),
    /// A name that moves here from another place, with its checked body if it has one.
    Copy(Hash, Place, Option<Bytes>),
    /// Names that are known to exist elsewhere.
    Want(Vec<Hash>, T),
    /// Nothing. It shows whether the disk takes writes again.
    Trial,
}

impl<T> Write<T> {
    fn names(&self) -> impl Iterator<Item = (Hash, Option<&Bytes>)> + Clone {
        let (names, body) = match self {
            Write::Put(name, body) => (core::slice::from_ref(name), Some(body)),
            Write::Copy(name, _, body) => (core::slice::from_ref(name), body.as_ref()),
            Write::Want(names, _) => (&names[..], None),
            Write::Trial => (&[][..], None),
        };
        names.iter().map(move |&name| (name, body))
    }

    fn cost(&self) -> usize {
        self.names().map(|(_, body)| OVERHEAD as usize + body.map_or(0, Bytes::len)).sum()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Writer<T> {
    queue: VecDeque<Write<T>>,
    /// The batch in flight, where its names will lie, and the segment's size after it.
    batch: Vec<Write<T>>,
    listed: Vec<Listed>,
    end: u32,
    pub since: Option<Time>,
    /// Who waits for each body that is queued or in flight.
    pub waiting: Table<Hash, Vec<T>>,
    /// The cost of everything that is queued, in flight or being compared.
    pub unsynced: usize,
    /// The segment that takes the next batch, and its size.
    pub segment: u32,
    pub size: u32,
    /// Whether that segment was deleted under the batch in flight.
    is_void: bool,
    /// All that this process has added to segments.
    pub written: u64,
    pub backoff: Backoff,
}

impl<T> Writer<T> {
    pub fn new() -> Writer<T> {
        Writer {
            queue: VecDeque::new(),
            batch: Vec::new(),
            listed: Vec::new(),
            end: 0,
            since: None,
            waiting: Table::default(),
            unsynced: 0,
            segment: 0,
            size: 0,
            is_void: false,
            written: 0,
            backoff: Backoff::default(),
        }
    }

    pub fn push(&mut self, write: Write<T>) {
        self.unsynced += write.cost();
        self.queue.push_back(write);
    }

    /// Queues a body, unless the same one is on its way already.
    pub fn put(&mut self, name: Hash, body: Bytes, ticket: T) {
        let tickets = self.waiting.entry(name).or_default();
        tickets.push(ticket);
        if tickets.len() == 1 {
            self.push(Write::Put(name, body));
        }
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
    pub(super) fn commit(&mut self, cx: &mut Cx) {
        let writer = &mut self.writer;
        if writer.queue.is_empty() || writer.since.is_some() {
            return;
        }
        writer.since = Some(cx.now);
        if writer.segment >= LIMIT {
            return cx.emit(Event::Fatal("the data folder has used every segment number".into()));
        }
        let (mut cost, mut names) = (0, 0);
        while cost < self.tuning.batch_bytes
            && names < BATCH_NAMES
            && let Some(write) = writer.queue.pop_front()
        {
            cost += write.cost();
            names += write.names().count();
            writer.batch.push(write);
        }
        let names = writer.batch.iter().flat_map(Write::names);
        let Batch { parts, listed, end } = Batch::new(writer.segment, writer.size, names);
        (writer.listed, writer.end) = (listed, end);
        let (file, sync) = (File::Data.name(writer.segment), !cx.bug("segment-skips-sync"));
        self.jobs.start(cx, Job::Commit, DiskOp::Append { file, parts, sync });
    }

    pub(super) fn on_committed(&mut self, cx: &mut Cx, error: Option<DiskError>) {
        let error = error
            .filter(|error| *error == DiskError::Full || !cx.bug("segment-ignores-failed-sync"));
        let error =
            error.or(core::mem::take(&mut self.writer.is_void).then_some(DiskError::NotFound));
        self.writer.written += u64::from(self.writer.end - self.writer.size);
        let (number, ok) = (self.writer.segment, error.is_none());
        let listed = core::mem::take(&mut self.writer.listed);
        let segment = self.holdings.counts.segments.entry(number).or_default();
        if self.writer.size == 0 {
            segment.seal = Seal::Due(Vec::new());
        }
        segment.size = self.writer.end.into();
        if ok {
            segment.sound = self.writer.end;
        }
        (self.writer.size, self.writer.since) = (self.writer.end, None);
        let mut ends = !ok
            || u64::from(self.writer.size)
                >= self.space.segment_bytes.min(self.tuning.segment_bytes.into());
        if let (true, Seal::Due(all)) = (ok, &mut segment.seal) {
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
        let mut places = listed.into_iter().map(|(_, body)| Place { segment: number, body });
        let mut batch = core::mem::take(&mut self.writer.batch);
        for write in batch.drain(..) {
            self.writer.unsynced -= write.cost();
            let place = places.by_ref().take(write.names().count()).last().filter(|_| ok);
            self.on_written(cx, write, place, ok);
        }
        self.writer.batch = batch;
    }

    /// `place` is where the write now lies, if it is durable.
    fn on_written(&mut self, cx: &mut Cx, write: Write<T>, place: Option<Place>, ok: bool) {
        let holdings = &mut self.holdings;
        match write {
            Write::Put(name, _) => {
                assert_eq!(place.is_some(), ok, "a body is acknowledged only with its place");
                if place.is_some_and(|place| holdings.hold(name, place).is_some()) {
                    self.upkeep.review_by(cx.now + self.tuning.compact_after);
                }
                let tickets = self.writer.waiting.remove(&name).into_iter().flatten();
                self.notices.extend(tickets.map(|ticket| SegmentNotice::Stored { ticket, ok }));
            }
            Write::Copy(name, from, body) => {
                // A name that was dropped or written again meanwhile is left as it is now.
                match place.filter(|_| holdings.relies_on(&name, from)) {
                    Some(place) if body.is_some() => drop(holdings.hold(name, place)),
                    Some(place) => {
                        holdings.salvage.remove(&(name, from));
                        if holdings.index().get(&name) == Some(from) {
                            holdings.set(name, place);
                        }
                    }
                    None => {}
                }
                self.upkeep.copy_ended(from);
            }
            Write::Want(names, ticket) => {
                for name in names {
                    if let Some(place) = place.filter(|_| holdings.index().get(&name).is_none()) {
                        holdings.set(name, place);
                    }
                }
                self.notices.push_back(SegmentNotice::Stored { ticket, ok });
            }
            Write::Trial => self.upkeep.review_by(cx.now),
        }
    }
}
