//! Chunks packed into append-only segments, with an index of their names.
//!
//! Pins and takedowns are recorded, and deletion never is. Freeing names only forgets them, and a
//! segment is removed once the index points at nothing in it. So a restart may bring freed chunks
//! back, under pins that are still dropped, but no deletion can outrun a later put.

mod cells;
mod counts;
mod damage;
mod folding;
mod foresight;
mod format;
mod freeing;
mod holdings;
mod index;
mod listing;
mod loading;
mod manifest;
mod markers;
mod memory;
mod mending;
mod opening;
mod questions;
mod reading;
mod recovery;
mod room;
mod scan;
mod scrub;
mod span;
mod spare_memory;
mod spill;
mod storing;
mod tour;
mod upkeep;
mod vanishing;
mod writing;

pub use format::{Place, segment_files};
pub use index::{Known, Loading};
pub use memory::IndexBudget;
pub use scan::records_in;
pub use span::{Span, Summary};
pub use vanishing::has_segment;

use crate::{Space, Tuning};
use alloc::collections::{BTreeSet, VecDeque};
use alloc::{boxed::Box, format, vec::Vec};
use foresight::Foresight;
use format::File;
use freeing::Freeing;
use holdings::Holdings;
use loading::Loads;
use markers::Unmarked;
use mending::Mending;
use reading::{Purpose, Read, Unreadable};
use recovery::Recovery;
use scan::{Scan, Visitor};
use selvedge_disk::queue::{DiskQueue, Need};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskTag};
use selvedge_types::request::Refusal;
use selvedge_types::{
    Bytes, Cx, Duration, Hash, MAX_CHUNK_BYTES, PinId, Pins, SlotId, Table, Time,
};
use serde::{Deserialize, Serialize};
use spare_memory::Copies;
use storing::Storing;
use upkeep::Upkeep;
use writing::{Waiter, Write, Writer};

/// The most rechecks that run at once. The scrubber finds what is left out.
const RECHECKS: usize = 64;

/// How many files a start reads at once.
const AT_ONCE: usize = 8;

/// The pause between two steps, in which the process does its other work.
const PAUSE: Duration = Duration::from_micros(1);

/// How many records one step takes in, give or take a segment.
const STEP: usize = 32_768;

/// For how long a journal's write counts as a request. It is brief, since a refill causes some.
const AFTER_JOURNAL: Duration = Duration::from_millis(100);

/// What a store knows of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Its body is durable here.
    Held,
    /// It is known to exist, but its body is missing or rotten.
    Wanted,
    /// Nothing is known.
    Absent,
    /// It has been taken down.
    TakenDown,
    /// It may be any of those. See [`Loading`].
    Loading,
}

/// What a store tells its user. Tickets are the user's own.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum SegmentNotice<T> {
    /// The store serves. With `damaged`, names that were durable may be gone.
    Opened { damaged: bool },
    /// The end of a put, ack or want. After a failure the bytes may still turn up at a restart.
    Stored { ticket: T, ok: bool },
    /// The end of a read. The bytes are unchecked.
    Read { ticket: T, bytes: Option<Bytes> },
    /// A held chunk turned out bad, and is now wanted.
    Rotten(Hash),
    /// Nothing is wanted in the slot any more.
    Filled(SlotId),
    /// The bodies that were written to a segment, in order. Some may be gone, or left out.
    Listed { segment: u32, names: Vec<(Hash, Place)> },
    /// The end of a load.
    Loaded(T),
    /// A lost part of the index has been made again. Forgotten names may be back, and bodies may
    /// have become wanted with no notice. If segments were lost too, so may names be, and then no
    /// space is reclaimed until [`Segments::accept_damage`].
    Mended { has_lost_names: bool, has_lost_bodies: bool },
}

/// The first `size` bytes of a segment, and all earlier segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    segment: u32,
    size: u64,
}

impl Extent {
    /// The segment in which it ends.
    pub fn segment(self) -> u32 {
        self.segment
    }

    /// How much of that segment it has.
    pub fn size(self) -> u64 {
        self.size
    }
}

/// A store's figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    /// Chunks held.
    pub chunks: u64,
    /// Their size.
    pub bytes: u64,
    /// Chunks wanted.
    pub wanted: u64,
    /// Bodies found bad or deleted since the start.
    pub rotten: u64,
    /// How many segments there are.
    pub segments: u64,
    /// Their size, with what compaction has yet to reclaim.
    pub disk_bytes: u64,
}

/// Why a file operation was started.
#[derive(Clone, Debug)]
enum Job<T> {
    List,
    Scan(Box<Scan>),
    Commit,
    /// A segment's first batch, whose commit ends with the making of its marker.
    Begin,
    /// The making of an older segment's marker.
    Mark(u32),
    Read(Read<T>),
    /// One read of several bodies, which begins at this offset.
    Run(u32, Vec<Read<T>>),
    /// A read for a start, and how often it has been tried.
    Opening(Box<(opening::Part, DiskOp, u8)>),
    /// One part of a gathering.
    Blocks(u64, usize, Option<Need>),
    Storing,
    /// The reading of this run into memory.
    CopyRun(u32),
    /// A write to a mending's scratch file, or a read of these parts of it.
    Spill(u32, Option<core::ops::Range<usize>>),
    /// The removal of what an earlier try left of an index file, and then its writing.
    Clear,
    Finalising(u32),
    /// The removal of a segment's marker, then of its index, and then of the segment.
    Unmark(u32),
    Remove(u32),
    RemoveData(u32),
}

impl<T> Job<T> {
    /// `None` if a request waits for it. Two changes to one file that are under way together must
    /// agree on this, to keep their order.
    fn need(&self, is_starting: bool) -> Option<Need> {
        match self {
            Job::Read(read) => read.purpose.need(),
            Job::Run(..) | Job::Clear | Job::Finalising(_) => Some(Need::Spare),
            Job::Unmark(_) | Job::Remove(_) | Job::RemoveData(_) => Some(Need::Spare),
            _ if is_starting => None,
            Job::Scan(scan) if scan.visitor == Visitor::Mending => Some(Need::Soon),
            Job::Scan(_) | Job::Storing | Job::CopyRun(_) | Job::Mark(_) => Some(Need::Spare),
            Job::Blocks(.., need) => *need,
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
struct Jobs<T> {
    running: Table<u64, Job<T>>,
    started: u64,
    queue: DiskQueue,
    is_starting: bool,
}

impl<T> Jobs<T> {
    fn add(&mut self, job: Job<T>) -> DiskTag {
        self.started += 1;
        self.running.insert(self.started, job);
        DiskTag { area: Area::Chunks, id: self.started }
    }

    fn start(&mut self, cx: &mut Cx, job: Job<T>, op: DiskOp) {
        match (job.need(self.is_starting), self.add(job)) {
            (Some(need), tag) => self.queue.push(need, tag, op),
            (None, tag) => self.queue.start(cx, tag, op),
        }
    }
}

/// One peer's chunks on its disk. It has [`Area::Chunks`] to itself.
#[derive(Clone, Debug)]
pub struct Segments<T> {
    tuning: Tuning,
    slots: u32,
    space: Space,
    budget: IndexBudget,
    lacks_memory: bool,
    /// The size of the last wanted body, if it did not fit.
    unfit: u64,
    jobs: Jobs<T>,
    recovery: Option<Box<Recovery>>,
    /// Until the store opens: whether it is damaged.
    opening: Option<bool>,
    /// The sound part of each segment that ended in unreadable bytes.
    torn: Vec<Extent>,
    /// The segments that the start found, in order.
    found: Vec<Extent>,
    missed_segments: bool,
    unmarked: Unmarked,
    /// No file is finalised or removed while it may be the only evidence of damage.
    keeps_evidence: bool,
    keeps_segments: bool,
    /// The segments in which something has been found bad, until their files are gone.
    damaged: BTreeSet<u32>,
    /// Nothing is written until it is known which numbers are free.
    awaits_numbers: bool,
    is_held: bool,
    holdings: Holdings,
    loads: Loads<T>,
    foresight: Foresight,
    copies: Copies,
    storing: Storing,
    mending: Option<Box<Mending>>,
    /// When the walk for the names of deleted segments goes on, and from where.
    vanishing: (Time, Hash),
    /// When a large cell is next tried.
    split_at: Time,
    writer: Writer<T>,
    upkeep: Upkeep,
    freeing: Freeing,
    rechecking: BTreeSet<Hash>,
    unreadable: Unreadable,
    slow_reads: u64,
    rotten: u64,
    /// How often a file has been found damaged or gone.
    accidents: u64,
    /// Whether a body that the start did not count as held has turned out to be gone.
    has_torn_body: bool,
    /// Such bodies, until it is known how far the last process left its last segment durable.
    torn_bodies: Vec<(Hash, Place)>,
    left_durable: Option<Extent>,
    removed: u64,
    notices: VecDeque<SegmentNotice<T>>,
}

impl<T> Segments<T> {
    /// Starts to recover the store of a fabric with `slots` slots.
    pub fn open(cx: &mut Cx, slots: u32, tuning: Tuning) -> Segments<T> {
        let mut jobs = Jobs {
            running: Table::default(),
            started: 0,
            queue: DiskQueue::default(),
            is_starting: true,
        };
        let recovery = Some(Recovery::start(cx, &mut jobs, tuning.retry).into());
        let holdings = Holdings::new(slots, &tuning);
        Segments {
            tuning,
            slots,
            space: Space::AMPLE,
            budget: IndexBudget::AMPLE,
            lacks_memory: false,
            unfit: 0,
            jobs,
            recovery,
            opening: Some(false),
            torn: Vec::new(),
            found: Vec::new(),
            missed_segments: false,
            unmarked: Unmarked::default(),
            keeps_evidence: false,
            keeps_segments: false,
            damaged: BTreeSet::new(),
            awaits_numbers: false,
            is_held: false,
            holdings,
            loads: Loads::new(),
            foresight: Foresight::default(),
            copies: Copies::default(),
            storing: Storing::new(),
            mending: None,
            vanishing: (Time::NEVER, Hash::default()),
            split_at: Time(0),
            writer: Writer::new(),
            upkeep: Upkeep::new(),
            freeing: Freeing::IDLE,
            rechecking: BTreeSet::new(),
            unreadable: Unreadable::default(),
            slow_reads: 0,
            rotten: 0,
            accidents: 0,
            has_torn_body: false,
            torn_bodies: Vec::new(),
            left_durable: None,
            removed: 0,
            notices: VecDeque::new(),
        }
    }

    /// Whether recovery is over. Until then, what the store says of names means nothing.
    pub fn is_open(&self) -> bool {
        self.opening.is_none()
    }

    /// Says whether others have what this store does. Only then does recovery go on without a
    /// segment that it has long failed to read. It reports damage, and leaves the file as it is.
    pub fn may_skip_unreadable(&mut self, may: bool) {
        self.recovery.iter_mut().for_each(|recovery| recovery.may_skip_unreadable = may);
    }

    /// Keeps the store from opening until [`number_after`](Self::number_after) has been called.
    pub fn await_numbers(&mut self) {
        self.awaits_numbers = true;
    }

    /// While this is set, it writes to no segment, and so does not open.
    pub fn set_held(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// Whether it is.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Says that a record elsewhere names segments up to this one. Their files may have been
    /// removed, and no new file must be taken for one of them.
    pub fn number_after(&mut self, segment: u32) {
        if core::mem::take(&mut self.awaits_numbers) {
            self.writer.segment = self.writer.segment.max(segment.saturating_add(1));
        }
    }

    /// Says whether the disk is free of requests, so that compaction may be more thorough.
    pub fn set_quiet(&mut self, is_quiet: bool) {
        self.upkeep.is_quiet = is_quiet;
    }

    /// Says whether a journal on the same disk is writing, so that background work yields to it.
    pub fn set_disk_shared(&mut self, now: Time, is_shared: bool) {
        self.jobs.queue.is_shared = is_shared;
        if is_shared {
            self.jobs.queue.expect_requests(now + AFTER_JOURNAL);
        }
    }

    /// About how long the background work that waits for the disk will take.
    pub fn backlog(&self, now: Time) -> Duration {
        self.jobs.queue.backlog(now)
    }

    /// How many bytes this process has written, and how many segments it has removed.
    pub fn traffic(&self) -> (u64, u64) {
        (self.writer.written, self.removed)
    }

    /// How many reads have had to wait for the disk, and were answered.
    pub fn slow_reads(&self) -> u64 {
        self.slow_reads
    }

    /// Tries an empty write or a read if those fail, since no other may come to end the failure.
    pub fn try_again(&mut self, cx: &mut Cx) {
        self.try_reading(cx);
        // A failed trial frees its segment, which has the disk surveyed and this called at once.
        let has_rested = cx.now >= self.writer.backoff.until;
        if self.is_failing() && has_rested && self.is_idle() && self.space.for_deletion > 0 {
            self.writer.push(Write::Trial);
        }
    }

    /// The segments that hold anything.
    pub fn segments(&self) -> impl Iterator<Item = u32> {
        let segments = self.holdings.counts.segments.iter();
        segments.filter(|(_, segment)| segment.names > 0).map(|(&number, _)| number)
    }

    /// Whether the start found a file of each of these segments.
    pub fn found_all(&self, segments: &[u32]) -> bool {
        segments.iter().all(|number| self.find(*number).is_some())
    }

    fn find(&self, segment: u32) -> Option<Extent> {
        let at = self.found.binary_search_by_key(&segment, |found| found.segment).ok()?;
        Some(self.found[at])
    }

    /// How far each segment is durable, in order. Only the last one's end moves.
    pub fn ends(&self) -> impl DoubleEndedIterator<Item = Extent> + ExactSizeIterator {
        let count = if self.recovery.is_some() { 0 } else { usize::MAX };
        let segments = self.holdings.counts.segments.iter().take(count);
        segments.map(|(&segment, it)| Extent { segment, size: it.durable_end() })
    }

    /// Where the segments ended before this process wrote to any, once they have been read.
    pub fn found_end(&self) -> Option<Extent> {
        let last = || self.found.iter().rfind(|it| it.size > 0).copied().unwrap_or_default();
        self.recovery.is_none().then(last)
    }

    /// Whether the start found every name up to one of an earlier process's [`ends`](Self::ends).
    pub fn was_found_to(&self, end: Extent) -> bool {
        end.size == 0 || self.find(end.segment).is_some_and(|found| found >= end)
    }

    /// Whether a segment ended in unreadable bytes. A crash leaves such bytes, but after an
    /// orderly stop they are rot, which may have taken the last names with it.
    pub fn was_torn(&self) -> bool {
        !self.torn.is_empty()
    }

    /// Whether this process has found any body to be bad, unreadable or gone.
    pub fn has_lost_bodies(&self) -> bool {
        self.rotten > 0 || self.has_torn_body
    }

    /// Rises whenever this process finds something bad, unreadable or gone.
    pub fn mishaps(&self) -> u64 {
        self.rotten + self.accidents + u64::from(self.has_torn_body)
    }

    /// How far the open segment is durable.
    pub fn extent(&self) -> Extent {
        Extent { segment: self.writer.segment, size: self.writer.size.into() }
    }

    /// Whether a segment ends, or unreadable bytes begin, within an earlier process's [`extent`](Segments::extent).
    /// No crash does that, unless it came before an older tear had been finalised.
    pub fn was_torn_within(&self, extent: Extent) -> bool {
        self.torn.iter().copied().chain(self.find(extent.segment)).any(|sound| sound < extent)
    }

    /// Says that no later start needs to hear of the damage or the torn end. Until then every
    /// start reports them, and no space is reclaimed.
    pub fn accept_damage(&mut self, cx: &mut Cx) {
        if core::mem::take(&mut self.keeps_evidence) {
            self.upkeep.review_by(cx.now);
        }
    }

    /// Stops or resumes reclaiming space, for as long as a record elsewhere lists the segments.
    pub fn keep_segments(&mut self, now: Time, keeps: bool) {
        self.keeps_segments = keeps;
        self.upkeep.review_by(now);
    }

    /// Says how far the last process left its last segment durable, as a record elsewhere shows.
    pub fn was_left_at(&mut self, cx: &mut Cx, durable: Extent) {
        self.left_durable = Some(durable);
        self.judge_torn_bodies(cx);
    }

    /// Whether a body for `name` is on its way to the disk.
    pub fn is_writing(&self, name: &Hash) -> bool {
        self.writer.waiting.contains_key(name)
    }

    /// Stores a body whose hash the caller has checked, and says `Stored` once both it and `pin`
    /// are durable. One that is held already is compared with the disk, and written again only if
    /// that differs. A name that is loading is refused.
    pub fn put(
        &mut self,
        cx: &mut Cx,
        name: Hash,
        pin: PinId,
        body: Bytes,
        ticket: T,
    ) -> Result<(), Refusal> {
        self.jobs.queue.expect_requests(cx.now + self.tuning.busy_for);
        let body = cx.probe.padded(body);
        self.store(cx, name, body, Waiter { pins: pin.into(), ticket }, self.space.for_bodies)
    }

    /// Stores the body of a name that is wanted, and adds no pin.
    pub fn fill(&mut self, cx: &mut Cx, name: Hash, body: Bytes, ticket: T) -> Result<(), Refusal> {
        let pins = if cx.bug("repair-pins-for-good") { Pins::Permanent } else { Pins::none() };
        let body = cx.probe.padded(body);
        let bytes = body.len() as u64 + self.cost_of_record(&name, &pins);
        self.unfit = if self.fits(bytes, self.space.for_repair) { 0 } else { bytes };
        if self.unfit > 0 {
            self.upkeep.review_by(cx.now + self.tuning.compact_after);
        }
        self.store(cx, name, body, Waiter { pins, ticket }, self.space.for_repair)
    }

    fn store(
        &mut self,
        cx: &mut Cx,
        name: Hash,
        body: Bytes,
        waiter: Waiter<T>,
        room: u64,
    ) -> Result<(), Refusal> {
        if body.len() > MAX_CHUNK_BYTES {
            return Err(Refusal::Invalid(format!("a chunk holds at most {MAX_CHUNK_BYTES} bytes")));
        }
        self.known(&name).or(Err(Refusal::CatchingUp))?;
        match self.holdings.index.find(&name) {
            Some((_, label)) if label.pins == Pins::TakenDown => return Err(Refusal::TakenDown),
            Some((place, _)) if place.body.is_some() => {
                self.admit(Time::NEVER)?;
                self.check_pin(cx, &name, &waiter.pins)?;
                self.writer.unsynced += body.len() + 1;
                self.read_at(cx, name, place, Purpose::Compare(waiter, body));
            }
            known => {
                self.admit(cx.now)?;
                if !self.is_writing(&name) {
                    self.check_memory(cx, usize::from(known.is_none()), self.budget.for_new)?;
                    let bytes = body.len() as u64 + self.cost_of_record(&name, &waiter.pins);
                    self.check_fit(cx, bytes, room)?;
                }
                self.writer.put(name, body, waiter);
            }
        }
        Ok(())
    }

    /// Durably records that `names` exist with these pins. Those that are absent become wanted,
    /// and those that are taken down lose their bodies.
    pub fn want(
        &mut self,
        cx: &mut Cx,
        names: Vec<(Hash, Pins)>,
        ticket: T,
    ) -> Result<(), Refusal> {
        self.want_seen(cx, Vec::new(), names, ticket)
    }

    /// The same, and records that the bodies of `seen` [were held](Segments::was_held).
    pub fn want_seen(
        &mut self,
        cx: &mut Cx,
        mut seen: Vec<(Hash, Pins)>,
        mut names: Vec<(Hash, Pins)>,
        ticket: T,
    ) -> Result<(), Refusal> {
        self.admit(cx.now)?;
        names.extend(seen.extract_if(.., |(name, _)| !format::may_be_marked(name)));
        let marked = seen.len();
        names.splice(..0, seen);
        self.admit_names(cx, &names)?;
        let is_new = |(name, pins): &&_| {
            *pins != Pins::TakenDown
                && self.holdings.index.knows(name)
                && self.holdings.pins(name).is_none()
        };
        self.check_memory(cx, names.iter().filter(is_new).count(), self.budget.for_known)?;
        self.write_names(cx, names, marked, ticket);
        Ok(())
    }

    fn admit(&self, write_at: Time) -> Result<(), Refusal> {
        if !self.is_open() {
            Err(Refusal::CatchingUp)
        } else if write_at < self.writer.backoff.until {
            Err(Refusal::Disk)
        } else if self.writer.unsynced >= self.tuning.unsynced_bytes {
            Err(Refusal::Busy { retry_after_ms: 50 })
        } else {
            Ok(())
        }
    }

    /// Says `Stored` with whether `name` is held and matches its hash, or is about to be. If so, it
    /// has `pin` by then.
    pub fn ack(&mut self, cx: &mut Cx, name: Hash, pin: PinId, ticket: T) {
        let waiter = Waiter { pins: pin.into(), ticket };
        match self.is_writing(&name) {
            true => self.writer.join(name, waiter),
            false => self.read_for(cx, name, Purpose::Ack(waiter)),
        }
    }

    /// Reads a body, without checking it.
    pub fn read(&mut self, cx: &mut Cx, name: Hash, ticket: T) {
        self.jobs.queue.expect_requests(cx.now + self.tuning.busy_for);
        self.read_for(cx, name, Purpose::Serve(ticket));
    }

    /// Checks a body against its name. A bad one becomes wanted.
    pub fn recheck(&mut self, cx: &mut Cx, name: Hash) {
        if self.rechecking.len() < RECHECKS && self.rechecking.insert(name) {
            self.read_for(cx, name, Purpose::Recheck);
        }
    }

    /// Stops wanting `name`, unless its body may still be salvaged here.
    pub fn give_up(&mut self, cx: &mut Cx, name: &Hash) {
        if self.lookup(name) == Presence::Wanted && self.holdings.readable(name).is_none() {
            self.forget(cx, name).expect("it has just been looked up");
        }
    }

    /// Forgets one name. A put in flight still lands, and a restart may bring the name back.
    pub fn forget(&mut self, cx: &mut Cx, name: &Hash) -> Known<()> {
        if self.pins(name)?.is_some() {
            self.holdings.remove(name);
            self.upkeep.review_by(cx.now + self.tuning.compact_after);
        }
        Ok(())
    }

    /// Forgets what is left of a slot that has no name: bodies that wait to be tried again.
    pub fn drop_slot(&mut self, cx: &mut Cx, slot: SlotId) {
        let (span, before) = (self.span(slot), self.holdings.salvage.len());
        assert!(self.count(span) == 0, "a slot's names are handed over one by one");
        self.holdings.salvage.retain(|(name, _)| !span.contains(name));
        if self.holdings.salvage.len() < before {
            self.upkeep.review_by(cx.now + self.tuning.compact_after);
        }
    }

    /// When the group commit in flight began.
    pub fn stalled_since(&self) -> Option<Time> {
        self.writer.since
    }

    /// Since when recovery has failed to read.
    pub fn unreadable_since(&self) -> Option<Time> {
        self.recovery.as_ref()?.backoff.since()
    }

    /// Whether the last write failed.
    pub fn is_failing(&self) -> bool {
        self.writer.backoff.is_failing()
    }

    /// Why the last write, recovery or a run of reads failed, if any did.
    pub fn failure(&self) -> Option<&DiskError> {
        let backoff = self.recovery.as_ref().map_or(&self.writer.backoff, |it| &it.backoff);
        let mending = || self.mending.as_ref()?.backoff.error.as_ref();
        let revoking = self.storing.backoff.error.as_ref().filter(|_| self.storing.is_revoking());
        self.unreadable.failure.as_ref().or(backoff.error.as_ref()).or_else(mending).or(revoking)
    }

    /// Whether a wanted body would be taken now with most of the queue to spare.
    pub fn has_room(&self, now: Time) -> bool {
        self.admit(now).is_ok()
            && self.writer.unsynced < self.tuning.unsynced_bytes / 3
            && !self.is_short()
    }

    /// Whether no write is unfinished.
    pub fn is_idle(&self) -> bool {
        self.writer.unsynced == 0 && self.writer.since.is_none()
    }

    /// How many chunks are wanted.
    pub fn wanted_count(&self) -> u64 {
        self.holdings.counts.tally.wanted.values().sum()
    }

    /// How many slots want any.
    pub fn unfilled_count(&self) -> usize {
        self.holdings.counts.tally.wanted.len()
    }

    /// The store's figures.
    pub fn stats(&self) -> Stats {
        let counts = &self.holdings.counts;
        if self.recovery.is_some() {
            return Stats::default();
        }
        Stats {
            chunks: counts.tally.total.chunks,
            bytes: counts.tally.total.bytes,
            wanted: self.wanted_count(),
            rotten: self.rotten,
            segments: counts.segments.len() as u64,
            disk_bytes: counts.segments.values().map(|segment| segment.size).sum(),
        }
    }

    /// Takes the result of a file operation.
    pub fn on_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        if let Err(DiskError::Vanished(files)) = done.result {
            return match &mut self.recovery {
                Some(recovery) => recovery.vanished.extend(files),
                None => self.on_vanished(cx, &files),
            };
        }
        let Some(done) = self.jobs.queue.on_done(cx.now, done) else { return };
        let Some(job) = self.jobs.running.remove(&done.tag.id) else { return };
        match (job, done.result) {
            (Job::Read(read), result) => self.on_read(cx, read, result),
            (Job::Run(offset, reads), result) => self.on_run(cx, offset, reads, result),
            (Job::Blocks(number, part, _), result) => self.on_blocks(cx, (number, part), result),
            (Job::Spill(run, parts), result) => self.on_spill(cx, run, parts, result),
            (Job::Storing, result) => self.on_stored(cx, result.err()),
            (Job::CopyRun(run), result) => self.copies.on_read(cx.now, run, result),
            (Job::Begin, Ok(_)) => {
                self.jobs.start(cx, Job::Commit, markers::make(self.writer.segment));
            }
            (Job::Mark(segment), result) => self.on_marked(cx.now, segment, result.is_ok()),
            (Job::Begin | Job::Commit, result) => self.on_committed(cx, result.err()),
            (Job::Finalising(segment), result) => self.on_finalised(cx, segment, result.is_ok()),
            (Job::Unmark(segment), Ok(_)) => {
                self.unmarked.segments.remove(&segment);
                let file = File::Index.name(segment);
                self.jobs.start(cx, Job::Remove(segment), DiskOp::Remove { file });
            }
            (Job::Remove(segment), Ok(_)) => {
                let file = File::Data.name(segment);
                self.jobs.start(cx, Job::RemoveData(segment), DiskOp::Remove { file });
            }
            (Job::Unmark(segment) | Job::Remove(segment) | Job::RemoveData(segment), Err(_)) => {
                self.upkeep.on_removed();
                // It is empty, so a later review removes it again. Until then the file may have
                // bytes that were taken down.
                self.holdings.counts.segments.entry(segment).or_default().is_condemned = true;
                self.upkeep.review_by(cx.now + self.tuning.retry * 32);
            }
            (Job::RemoveData(segment), Ok(_)) => {
                self.damaged.remove(&segment);
                self.upkeep.on_removed();
                self.removed += 1;
            }
            (Job::Clear, _) => {}
            (Job::List, result) => {
                let recovery = self.recovery.as_mut().expect("only recovery lists");
                recovery.on_listed(cx, &mut self.jobs, result);
            }
            (Job::Opening(read), result) => {
                let it = self.recovery.as_mut().expect("only recovery opens");
                it.opening.on_read(cx, (&mut self.jobs, &it.folder, self.slots), *read, result);
            }
            (Job::Scan(scan), result) => {
                let Some((scan, error)) = scan.on_read(cx, &mut self.jobs, result) else { return };
                match (scan.visitor, &mut self.recovery, &mut self.mending) {
                    (Visitor::Start, Some(recovery), _) => recovery.on_scanned(cx, scan, error),
                    (Visitor::Mending, _, Some(mending)) => mending.on_scanned(cx, scan, error),
                    (Visitor::Listing, ..) => self.on_listing_read(scan),
                    _ => self.on_toured(cx, scan, error.is_none()),
                }
            }
        }
        self.recover(cx);
    }

    /// The store opens after one pass of salvage, whether or not the disk takes the copies.
    fn on_recovered(&mut self, cx: &mut Cx, mut recovery: Recovery) {
        if recovery.damaged {
            cx.mark("segment-damaged");
            cx.warn("a damaged segment has lost the names of some chunks".into());
        }
        (self.opening, self.jobs.is_starting) = (Some(recovery.damaged), false);
        self.torn = recovery.torn.clone();
        self.missed_segments = recovery.misses_segments;
        self.unmarked.segments = core::mem::take(&mut recovery.unmarked);
        self.keeps_evidence |= self.was_torn() || recovery.damaged || self.missed_segments;
        self.writer.segment = self.writer.segment.max(recovery.highest + 1);
        let vanished = core::mem::take(&mut recovery.vanished);
        // The first steps knew nothing of a pin that was dropped since.
        if self.has_dropped_pins() {
            self.freeing.due = cx.now;
        }
        let found = self.holdings.counts.segments.iter();
        self.found =
            found.map(|(&segment, it)| Extent { segment, size: it.sound.into() }).collect();
        let mut segments = self.holdings.counts.segments.values();
        self.has_torn_body |= segments.any(|it| (it.size == 0 || it.sound == 0) && it.names > 0);
        self.on_vanished(cx, &vanished);
        self.upkeep.salvage_by(cx.now);
        self.measure_segments();
        self.flush(cx);
    }

    /// Runs what is due, and starts a group commit if there is anything to write.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.flush_keeping(cx, core::iter::empty());
    }

    /// The same for a user that is working on `names`, and wants them to stay known.
    pub fn flush_keeping(&mut self, cx: &mut Cx, names: impl Iterator<Item = Hash>) {
        self.shed(cx.now, names);
        if self.mending.as_ref().is_some_and(|it| !it.is_fresh()) {
            self.mend(cx);
        }
        if let Some(recovery) = &mut self.recovery {
            recovery.retry(cx, &mut self.jobs);
            self.recover(cx);
        } else if !self.awaits_numbers && !self.is_held {
            self.keep_up(cx);
            self.commit(cx);
            self.mark_next(cx);
            self.split_cells(cx);
        }
        self.store_index(cx);
        self.copy_runs(cx);
        self.jobs.queue.requests_seek_twice =
            !self.copies.are_all && !self.holdings.index.runs.is_empty();
        self.load_missed(cx);
    }

    /// When [`flush`](Segments::flush) is next needed.
    pub fn deadline(&self) -> Time {
        let due = || match self.awaits_numbers || self.is_held {
            false => self
                .upkeep
                .deadline()
                .min(self.freeing.due)
                .min(self.vanishing.0)
                .min(self.split_due())
                .min(self.foresight.deadline()),
            true => Time::NEVER,
        };
        let mending = self.mending.as_ref().map_or(Time::NEVER, |it| it.due);
        let index = self.storing.deadline().min(self.loads_due()).min(mending);
        self.recovery
            .as_deref()
            .map_or_else(due, Recovery::deadline)
            .min(index)
            .min(self.jobs.queue.deadline())
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<SegmentNotice<T>> {
        self.notices.pop_front().or_else(|| {
            let counts = &mut self.holdings.counts;
            let mut filled = core::iter::from_fn(|| counts.filled.pop_front());
            let slot = filled
                .find(|slot| self.opening.is_none() && !counts.tally.wanted.contains_key(slot));
            slot.map(SegmentNotice::Filled)
        })
    }
}
