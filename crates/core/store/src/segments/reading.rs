//! Reading bodies, and what follows when one is bad.

use super::cells::Cell;
use super::damage::Damage;
use super::format::{File, Place};
use super::index::{Entry, Known, Loading};
use super::loading::Then;
use super::writing::Waiter;
use super::{Job, Jobs, SegmentNotice, Segments, Span};
use alloc::{format, vec::Vec};
use core::ops::Range;
use selvedge_disk::queue::Need;
use selvedge_types::disk::{DiskDone, DiskError, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Bytes, Cx, Duration, Hash, Time};

/// The disk counts as failing once this many bodies in a row could not be read.
const UNREADABLE_BODIES: u32 = 8;

/// A read that takes this long was not answered by the page cache.
const SLOW_READ: Duration = Duration::from_millis(500);

/// A run of bodies that could not be read.
#[derive(Clone, Debug, Default)]
pub(super) struct Unreadable {
    bodies: u32,
    /// Why, once there are enough of them.
    pub failure: Option<DiskError>,
}

impl Unreadable {
    pub fn fail(&mut self, why: &str) {
        self.bodies += 1;
        if self.bodies >= UNREADABLE_BODIES {
            self.failure = Some(DiskError::Failed(format!("can't read chunks: {why}")));
        }
    }
}

/// Why a body is read. All but `Serve` and `Repair` check it.
#[derive(Clone, Debug)]
pub(super) enum Purpose<T> {
    Serve(T),
    Repair(T),
    /// It was put again, with these bytes.
    Compare(Waiter<T>, Bytes),
    Ack(Waiter<T>),
    Recheck,
    Scrub,
    Copy,
    /// These bytes were read from that place for a copy, which is needless if the disk itself has
    /// them where they are known to have been durable.
    Regain(Place, Bytes),
}

impl<T> Purpose<T> {
    pub fn need(&self) -> Option<Need> {
        matches!(self, Purpose::Repair(_) | Purpose::Scrub | Purpose::Copy | Purpose::Regain(..))
            .then_some(Need::Spare)
    }

    fn op(&self, segment: u32, range: Range<u32>) -> DiskOp {
        let (file, offset, len) =
            (File::Data.name(segment), range.start.into(), range.len() as u32);
        match self {
            Purpose::Scrub | Purpose::Regain(..) => DiskOp::ReadUncached { file, offset, len },
            _ => DiskOp::Read { file, offset, len },
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Read<T> {
    pub name: Hash,
    place: Place,
    pub purpose: Purpose<T>,
    failures: u8,
    began: Time,
}

impl<T> Segments<T> {
    /// Whether `done` brings the body that a request asked for, and no other work waits for its turn.
    pub fn is_lone_read(&self, done: &DiskDone) -> bool {
        let job = self.jobs.running.get(&done.tag.id);
        matches!(job, Some(Job::Read(Read { purpose: Purpose::Serve(_), .. })))
            && done.result.is_ok()
            && self.jobs.queue.deadline() == Time::NEVER
    }

    /// Reads from wherever the body is now.
    pub(super) fn read_for(&mut self, cx: &mut Cx, name: Hash, purpose: Purpose<T>) {
        if self.recovery.is_some() {
            return self.conclude(cx, name, None, purpose);
        } else if !self.holdings.index.knows(&name) {
            return self.wait_for(cx, [name].into(), Then::Read(purpose));
        }
        match self.holdings.readable(&name) {
            Some(place) => self.read_at(cx, name, place, purpose),
            None => self.conclude(cx, name, None, purpose),
        }
    }

    /// Reads some body, to see whether a run of failed reads is over. Salvage does the same.
    pub(super) fn try_reading(&mut self, cx: &mut Cx) {
        if self.unreadable.failure.is_some() && self.holdings.salvage.is_empty() {
            let has_bodies = |cell: &Cell| cell.names() > cell.wanted.into();
            let held = |it: &Known<Entry>| it.ok().is_none_or(|entry| entry.size().is_some());
            let held = self.entries(Span::ALL, has_bodies).find(held);
            match held {
                Some(Ok(entry)) => self.recheck(cx, entry.name),
                Some(Err(Loading)) => {}
                None => self.unreadable = Unreadable::default(),
            }
        }
    }

    pub(super) fn read_at(&mut self, cx: &mut Cx, name: Hash, place: Place, purpose: Purpose<T>) {
        let read = Read { name, place, purpose, failures: 0, began: cx.now };
        let (Purpose::Repair(_), Range { start, end }) = (&read.purpose, place.range()) else {
            return self.start_read(cx, read);
        };
        // Holders ask for bodies one by one, in the order in which they lie.
        let Jobs { queue, running, .. } = &mut self.jobs;
        let is_run = |tag: DiskTag| matches!(running.get(&tag.id), Some(Job::Run(..)));
        let extent = (&*File::Data.name(place.segment), start.into()..end.into());
        match queue.join(cx.now, extent, is_run).and_then(|tag| running.get_mut(&tag.id)) {
            Some(Job::Run(_, reads)) => reads.push(read),
            _ => {
                let op = read.purpose.op(place.segment, start..end);
                self.jobs.start(cx, Job::Run(start, [read].into()), op);
            }
        }
    }

    /// Reads bodies that lie in one segment, in order, with one operation.
    pub(super) fn read_run(
        &mut self,
        cx: &mut Cx,
        run: &[(Hash, Place)],
        purpose: fn() -> Purpose<T>,
    ) {
        let ([(_, first), .., (_, last)], began) = (run, cx.now) else {
            return run.iter().for_each(|&(name, place)| self.read_at(cx, name, place, purpose()));
        };
        let (start, end) = (first.range().start, last.range().end);
        let read = |&(name, place)| Read { name, place, purpose: purpose(), failures: 0, began };
        let job = Job::Run(start, run.iter().map(read).collect());
        self.jobs.start(cx, job, purpose().op(first.segment, start..end));
    }

    pub(super) fn on_run(
        &mut self,
        cx: &mut Cx,
        start: u32,
        reads: Vec<Read<T>>,
        result: Result<DiskReply, DiskError>,
    ) {
        let reads = match <[_; 1]>::try_from(reads) {
            Ok([only]) => return self.on_read(cx, only, result),
            Err(reads) => reads,
        };
        let bytes = if let Ok(DiskReply::Data(bytes)) = &result { Some(bytes) } else { None };
        for read in reads {
            let Range { start: from, end: to } = read.place.range();
            match bytes.and_then(|it| it.get((from - start) as usize..(to - start) as usize)) {
                // A slice would keep the dead bytes around it in memory.
                Some(body) => self.on_read(cx, read, Ok(DiskReply::Data(body.to_vec().into()))),
                // One bad sector must not cost its neighbours.
                None => self.start_read(cx, read),
            }
        }
    }

    fn start_read(&mut self, cx: &mut Cx, read: Read<T>) {
        let op = read.purpose.op(read.place.segment, read.place.range());
        self.jobs.start(cx, Job::Read(read), op);
    }

    pub(super) fn on_read(
        &mut self,
        cx: &mut Cx,
        read: Read<T>,
        result: Result<DiskReply, DiskError>,
    ) {
        let failures = read.failures + 1;
        if result.is_ok() {
            // Background work may have spent the time in the queue.
            self.slow_reads +=
                u64::from(cx.now - read.began >= SLOW_READ && read.purpose.need().is_none());
            self.unreadable = Unreadable::default();
        } else if matches!(result, Err(DiskError::Failed(_)))
            && failures < selvedge_disk::READ_TRIES
            && self.unreadable.failure.is_none()
        {
            return self.start_read(cx, Read { failures, ..read });
        }
        let Read { name, place, purpose, .. } = read;
        if let Purpose::Regain(from, body) = purpose {
            self.upkeep.copy_read();
            let is_on_disk = matches!(result, Ok(DiskReply::Data(bytes)) if bytes == body);
            return match is_on_disk && self.holdings.regain(name, from, place) {
                true => self.upkeep.copy_ended(from),
                false => self.write_copy(cx, name, from, Some(body)),
            };
        }
        // A body that has yet to be salvaged may be a torn write.
        let is_proven = !self.holdings.salvage.contains(&(name, place));
        let is_own = || self.holdings.index.knows(&name) && self.holdings.relies_on(&name, place);
        let is_good = |bytes: &Bytes| match &purpose {
            Purpose::Serve(_) if is_proven => place.range().len() == bytes.len(),
            Purpose::Repair(_) if is_proven && is_own() => place.range().len() == bytes.len(),
            Purpose::Compare(_, expected) => bytes == expected,
            _ => cx.probe.name_of(bytes) == name,
        };
        let body = match result {
            Ok(DiskReply::Data(bytes)) if is_good(&bytes) => Some((place, bytes)),
            result if is_own() => {
                self.on_bad(cx, name, place, result);
                None
            }
            // Compaction moved it and removed the file while the read waited, or its name had not
            // been looked up.
            _ if !matches!(purpose, Purpose::Copy) => {
                cx.mark("segment-read-overtaken");
                return self.read_for(cx, name, purpose);
            }
            _ => None,
        };
        if let Purpose::Copy = purpose {
            self.upkeep.copy_read();
            match body {
                Some((_, bytes)) => self.copy_or_regain(cx, name, place, bytes),
                None => self.upkeep.copy_ended(place),
            }
        } else {
            self.conclude(cx, name, body, purpose);
        }
    }

    fn on_bad(
        &mut self,
        cx: &mut Cx,
        name: Hash,
        place: Place,
        result: Result<DiskReply, DiskError>,
    ) {
        let damage = match &result {
            Ok(DiskReply::Data(bytes)) if bytes.len() < place.range().len() => Damage::Exposed,
            Ok(_) => Damage::Rot,
            Err(_) => Damage::Unreadable,
        };
        let error = result.err();
        let held = self.holdings.index.get(&name) == Some(place);
        self.holdings.lose(name, place);
        match &error {
            // The fault may pass, and this may be the only copy.
            Some(DiskError::Failed(why)) => {
                if held {
                    self.unreadable.fail(why);
                }
                self.holdings.salvage.insert((name, place));
                self.upkeep.salvage_by(cx.now + self.tuning.retry * 32);
            }
            _ if !held => {
                cx.mark("segment-torn-body");
                self.has_torn_body = true;
                self.torn_bodies.push((name, place));
                self.judge_torn_bodies(cx);
                // Its name may have no other record than this one, which can't be relied on.
                let listing = Place { body: None, ..place };
                if self.holdings.relies_on(&name, listing) {
                    self.holdings.salvage.insert((name, listing));
                    self.upkeep.salvage_by(cx.now);
                }
            }
            _ => {}
        }
        if held {
            cx.mark("segment-rot");
            self.on_damaged(cx.now, place.segment, damage);
            self.rotten += 1;
            if self.rotten.is_power_of_two() {
                let why = error.unwrap_or(DiskError::Failed("it does not match its name".into()));
                let (file, count) = (File::Data.name(place.segment), self.rotten);
                cx.warn(format!("chunk {name} in {file} is bad ({count} so far): {why}"));
            }
            self.upkeep.scrub.found_rot(cx.now, self.holdings.counts.segments.len());
            self.notices.push_back(SegmentNotice::Rotten(name));
        }
    }

    /// A bad body in a segment's last batch is a torn write, unless it is known to have been durable.
    pub(super) fn judge_torn_bodies(&mut self, cx: &mut Cx) {
        let Some(durable) = self.left_durable else { return };
        for (name, place) in core::mem::take(&mut self.torn_bodies) {
            let end = place.body.map_or(0, |body| u64::from(body.offset + body.len));
            let is_within = place.segment == durable.segment && end <= durable.size;
            if is_within && let Some(listing) = self.holdings.wanted_at(&name) {
                self.holdings.spoil(&name);
                self.holdings.salvage.insert((name, listing));
                self.upkeep.salvage_by(cx.now);
            }
        }
    }

    pub(super) fn conclude(
        &mut self,
        cx: &mut Cx,
        name: Hash,
        body: Option<(Place, Bytes)>,
        purpose: Purpose<T>,
    ) {
        // Its slot may have been dropped during the read, and a salvaged body is not durable.
        let is_held = |(place, _): &(Place, Bytes)| {
            let now = self.holdings.index.get(&name);
            now.is_some_and(|now| now.body.is_some() && now >= *place)
        };
        match purpose {
            Purpose::Serve(ticket) | Purpose::Repair(ticket) => {
                let is_forbidden = self.holdings.taken_down.contains(&name);
                let bytes = body.filter(|_| !is_forbidden).map(|it| cx.probe.unpadded(it.1));
                self.notices.push_back(SegmentNotice::Read { ticket, bytes });
            }
            Purpose::Compare(waiter, bytes) => {
                self.writer.unsynced -= bytes.len() + 1;
                if body.as_ref().is_some_and(is_held) {
                    self.confirm(cx, name, waiter);
                } else {
                    self.writer.put(name, bytes, waiter);
                }
            }
            Purpose::Ack(waiter) if body.as_ref().is_some_and(is_held) => {
                self.confirm(cx, name, waiter);
            }
            Purpose::Ack(Waiter { ticket, .. }) => {
                self.notices.push_back(SegmentNotice::Stored { ticket, ok: false });
            }
            Purpose::Recheck => drop(self.rechecking.remove(&name)),
            Purpose::Scrub => self.upkeep.scrubbed(),
            Purpose::Copy | Purpose::Regain(..) => {}
        }
    }
}
