//! Background work: finalising, removing, compacting and salvaging. It also drives the scrubber.

use super::format::{self, File, Place};
use super::holdings::Finalising;
use super::reading::Purpose;
use super::scrub::Scrub;
use super::tour::{Tour, Visitor};
use super::writing::Write;
use super::{Job, SegmentNotice, Segments};
use crate::Bandwidth;
use alloc::{collections::BTreeSet, vec::Vec};
use core::ops::Bound;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Cx, Duration, Hash, Time};

/// Copies keep few reads in the disk's queue, so that requests never wait long behind them.
const COPY_READS: usize = 4;

/// The most that copies hold in memory.
const COPY_BYTES: u64 = 4 << 20;

/// The most that one read for compaction takes. The next begins while that is being written.
const RUN_BYTES: u64 = COPY_BYTES / 2;

/// How many names one step of a walk looks at.
pub(super) const STRIDE: usize = 16_384;

/// A pass frees nothing until it ends, so it takes no more segments once it has this much to copy.
const PASS_BYTES: u64 = 256 << 20;

/// Each start leaves a small segment. They are merged once there are more than this.
const SMALL_SEGMENTS: usize = 16;

/// How long a walk rests between strides.
pub(super) const BREATH: Duration = Duration::from_millis(2);

/// The least wait before a busy store looks whether it has become quiet.
const QUIET_AGAIN: Duration = Duration::from_secs(5);

/// The segments that a pass has emptied are taken to be gone, and their space known, this much later.
const REMOVAL_TIME: Duration = Duration::from_secs(2);

/// A segment with less dead space than this may free no block.
const LEAST_GAIN: u64 = 8 << 10;

/// A walk over the names that need copying.
#[derive(Clone, Debug, Default)]
enum Pass {
    #[default]
    Idle,
    Salvage(Option<(Hash, Place)>),
    /// The segment that was begun last, and all that are to be emptied.
    Compact(Option<u32>, BTreeSet<u32>),
    /// Waiting for the last copies.
    Ending,
}

#[derive(Clone, Debug)]
pub(super) struct Upkeep {
    review_at: Time,
    salvage_at: Time,
    resume_at: Time,
    /// Whether something finished that may let the work go on.
    stirred: bool,
    /// Whether the disk has no request to serve, so that compaction may take more of its time.
    pub is_quiet: bool,
    pass: Pass,
    tour: Tour,
    bandwidth: Bandwidth,
    copy_reads: usize,
    copy_bytes: u64,
    /// Until when compaction is using the room that is kept for it.
    compacts_until: Time,
    /// The most that compacting one segment could take, at the last review.
    pub largest: u64,
    pub scrub: Scrub,
}

impl Upkeep {
    pub fn new() -> Upkeep {
        Upkeep {
            review_at: Time::NEVER,
            salvage_at: Time::NEVER,
            resume_at: Time::NEVER,
            stirred: false,
            is_quiet: false,
            pass: Pass::Idle,
            tour: Tour::default(),
            bandwidth: Bandwidth::default(),
            copy_reads: 0,
            copy_bytes: 0,
            compacts_until: Time(0),
            largest: 0,
            scrub: Scrub::new(),
        }
    }

    pub fn deadline(&self) -> Time {
        let salvage_at =
            if matches!(self.pass, Pass::Idle) { self.salvage_at } else { Time::NEVER };
        self.review_at.min(salvage_at).min(self.scrub.deadline()).min(self.resume_at)
    }

    pub fn review_by(&mut self, at: Time) {
        self.review_at = self.review_at.min(at);
    }

    pub fn salvage_by(&mut self, at: Time) {
        self.salvage_at = self.salvage_at.min(at);
    }

    pub fn copy_read(&mut self) {
        self.copy_reads -= 1;
        self.stirred = true;
    }

    pub fn copy_ended(&mut self, from: Place) {
        self.copy_bytes -= from.cost();
        self.stirred = true;
    }

    pub fn on_toured(&mut self, visitor: Visitor, result: Result<DiskReply, DiskError>) {
        match visitor {
            Visitor::Scrub => self.scrub.tour.on_read(result),
            Visitor::Compaction => self.tour.on_read(result),
        }
        self.stirred = true;
    }

    pub fn scrubbed(&mut self) {
        self.scrub.on_checked();
        self.stirred = true;
    }
}

impl<T> Segments<T> {
    pub(super) fn keep_up(&mut self, cx: &mut Cx) {
        self.upkeep.scrub.begin(cx, &self.holdings, &self.tuning);
        self.condemn(cx);
        if !core::mem::take(&mut self.upkeep.stirred) && cx.now < self.upkeep.deadline() {
            return;
        }
        if matches!(self.upkeep.pass, Pass::Idle) && cx.now >= self.upkeep.salvage_at {
            self.upkeep.salvage_at = Time::NEVER;
            if self.space.is_measured || self.holdings.salvage.is_empty() {
                self.upkeep.pass = Pass::Salvage(None);
            }
        }
        if cx.now >= self.upkeep.review_at {
            self.review(cx);
        }
        self.copy(cx);
        let run = self.upkeep.scrub.next(cx, &mut self.jobs, &self.holdings, &self.tuning);
        self.read_run(cx, &run, || Purpose::Scrub);
    }

    /// Whether compaction is using the [room](Segments::room_to_compact) that is kept for it.
    pub fn is_compacting(&self, now: Time) -> bool {
        now < self.upkeep.compacts_until
    }

    pub(super) fn measure_segments(&mut self) {
        let segments = self.holdings.counts.segments.values();
        self.upkeep.largest = segments.map(|it| it.copy_bytes(&self.space)).max().unwrap_or(0);
    }

    /// Decides what each segment needs.
    fn review(&mut self, cx: &mut Cx) {
        self.upkeep.review_at = Time::NEVER;
        self.measure_segments();
        if self.keeps_evidence || self.keeps_segments {
            return;
        }
        let salvaged: BTreeSet<u32> =
            self.holdings.salvage.iter().map(|(_, at)| at.segment).collect();
        let (mut sparse, mut small) = (Vec::new(), Vec::new());
        let (space, lacks_room) = (self.space, self.space.for_copies < self.upkeep.largest);
        // A refill leaves records of names among the bodies, in room that the last bodies need.
        let is_starved = self.unfit > 0 && self.is_short();
        let counts = &mut self.holdings.counts;
        counts.segments.retain(|&number, segment| {
            let is_below = |sixteenths| segment.live * 16 < segment.size * sixteenths;
            let busy = if self.space.is_short { 14 } else { 8 };
            // One that was written when the disk was larger is split, while there is room for that.
            let is_sparse = segment.is_condemned
                || is_below(if self.upkeep.is_quiet { 15 } else { busy })
                || is_starved && segment.live + LEAST_GAIN.max(segment.size / 64) < segment.size
                || self.lacks_memory && segment.forgotten * 16 > segment.names
                || lacks_room && segment.live + LEAST_GAIN < segment.size
                || segment.copy_bytes(&space).min(segment.size) / 2 > space.segment_bytes;
            if !is_sparse && is_below(15) {
                self.upkeep.review_by(cx.now + self.tuning.compact_after.max(QUIET_AGAIN));
            }
            if number == self.writer.segment {
                if !is_sparse {
                    return true;
                } else if self.writer.since.is_some() {
                    self.upkeep.review_by(cx.now + self.tuning.compact_after);
                    return true;
                }
                self.writer.roll();
            }
            if salvaged.contains(&number)
                || matches!(segment.finalising, Finalising::Writing(_))
                || matches!(segment.finalising, Finalising::Unreadable) && !segment.is_condemned
            {
                return true;
            }
            if segment.names == 0 {
                assert_eq!(segment.live, 0, "a segment is removed only when nothing lies in it");
                // Segment numbers are not reused while a process lives, so this can't touch a
                // chunk that is put again. The marker and the index go first, since either could
                // look like damage if it were left alone.
                self.jobs.start(cx, Job::Unmark(number), super::markers::remove(number));
                counts.dead -= segment.dead.len() as u64;
                counts.forgotten -= segment.forgotten;
                return false;
            }
            if segment.index_bytes() > space.for_deletion {
                self.upkeep.review_by(cx.now + self.tuning.retry * 32);
            } else if let Finalising::Due(listed) = &mut segment.finalising {
                let (file, parts) = (
                    File::Index.name(number),
                    format::index_file(number, listed, segment.has_unlisted_bytes),
                );
                segment.index_size = parts.iter().map(Bytes::len).sum::<usize>() as u32;
                self.jobs.start(cx, Job::Ignore, DiskOp::Remove { file: file.clone() });
                self.jobs.start(
                    cx,
                    Job::Finalising(number),
                    DiskOp::Append { file, parts, sync: true },
                );
                segment.finalising = Finalising::Writing(core::mem::take(listed));
            }
            if is_sparse {
                sparse.push((segment.live, number));
            } else if segment.live * 16
                < self.space.segment_bytes.min(self.tuning.segment_bytes.into())
                && segment.names * 16 < self.tuning.segment_names as u64
            {
                small.push((segment.live, number));
            }
            true
        });
        if small.len() > SMALL_SEGMENTS {
            sparse.extend(small);
        }
        if sparse.is_empty() || !matches!(self.upkeep.pass, Pass::Idle) {
            return;
        }
        // No segment is freed until the pass ends, so the copies of all must fit.
        sparse.sort_unstable();
        let fitting = sparse.iter().scan(0, |copied, &(live, number)| {
            let is_open = *copied < PASS_BYTES;
            *copied += live;
            let room = if *copied == live { space.for_deletion } else { space.for_copies };
            (is_open && *copied <= room).then_some(number)
        });
        let victims: BTreeSet<u32> = fitting.collect();
        if victims.is_empty() {
            self.upkeep.review_by(cx.now + self.tuning.retry * 32);
        } else if cx.now < self.writer.backoff.until {
            self.upkeep.review_by(self.writer.backoff.until);
        } else {
            cx.mark("segment-compaction");
            self.upkeep.pass = Pass::Compact(None, victims);
            self.upkeep.compacts_until = Time::NEVER;
        }
    }

    pub(super) fn on_finalised(&mut self, cx: &mut Cx, number: u32, ok: bool) {
        let Some(segment) = self.holdings.counts.segments.get_mut(&number) else { return };
        if let (Finalising::Writing(listed), false) = (core::mem::take(&mut segment.finalising), ok)
        {
            segment.finalising = Finalising::Due(listed);
        }
        // Reviews have passed it over meanwhile.
        if !ok
            || segment.is_condemned
            || segment.live * 16 < segment.size * 15
            || segment.names == 0
        {
            self.upkeep.review_by(cx.now + self.tuning.retry * 32);
        }
    }

    /// Starts as many copies as the limits allow.
    fn copy(&mut self, cx: &mut Cx) {
        self.upkeep.resume_at = Time::NEVER;
        while self.upkeep.copy_reads < COPY_READS
            && self.upkeep.copy_bytes < COPY_BYTES
            && let Some(mut run) = self.next_copies(cx)
        {
            self.upkeep.copy_bytes += run.iter().map(|(_, place)| place.cost()).sum::<u64>();
            for (name, place) in run.extract_if(.., |(_, place)| place.body.is_none()) {
                self.write_copy(cx, name, place, None);
            }
            self.upkeep.copy_reads += run.len();
            self.read_run(cx, &run, || Purpose::Copy);
        }
        if matches!(self.upkeep.pass, Pass::Ending) && self.upkeep.copy_bytes == 0 {
            self.upkeep.pass = Pass::Idle;
            self.upkeep.compacts_until = self.upkeep.compacts_until.min(cx.now + REMOVAL_TIME);
            // Copies that fail again and again must not spin.
            self.upkeep.review_by(cx.now + self.tuning.retry);
            if !self.holdings.salvage.is_empty() {
                self.upkeep.salvage_by(cx.now + self.tuning.retry * 32);
            }
            if let Some(damaged) = self.opening.take() {
                self.notices.push_back(SegmentNotice::Opened { damaged });
            }
        }
    }

    /// Takes a body that was read for a copy. Salvage frees no segment, so on a full disk it would
    /// use up the room that compaction needs. The body may stay, unless only the page cache has it.
    pub(super) fn copy_or_regain(&mut self, cx: &mut Cx, name: Hash, from: Place, body: Bytes) {
        let is_full = self.writer.unsynced as u64 + from.cost() > self.space.for_bodies;
        if is_full && let Some(at) = self.holdings.durable_at(name, from) {
            self.upkeep.copy_reads += 1;
            self.read_at(cx, name, at, Purpose::Regain(from, body));
        } else {
            self.write_copy(cx, name, from, Some(body));
        }
    }

    /// Queues a copy if it fits, since one that failed would take the last of the space with it.
    /// Otherwise the name stays where it is, and can be read there, until a later pass.
    pub(super) fn write_copy(&mut self, cx: &mut Cx, name: Hash, from: Place, body: Option<Bytes>) {
        let frees = self.upkeep.compacts_until == Time::NEVER;
        let room =
            if frees || body.is_none() { self.space.for_deletion } else { self.space.for_copies };
        if self.writer.unsynced as u64 + from.cost() <= room {
            self.writer.push(Write::Copy(name, from, body));
        } else {
            cx.mark("segment-copy-waits");
            self.upkeep.copy_ended(from);
        }
    }

    /// Places in one segment, in order.
    fn next_copies(&mut self, cx: &mut Cx) -> Option<Vec<(Hash, Place)>> {
        let (upkeep, now) = (&mut self.upkeep, cx.now);
        let next = match &mut upkeep.pass {
            Pass::Idle | Pass::Ending => return None,
            Pass::Compact(_, victims) if !upkeep.tour.prepare(cx, &self.holdings, victims) => {
                upkeep.resume_at = upkeep.tour.deadline();
                return None;
            }
            _ if now < self.writer.backoff.until => None,
            Pass::Salvage(cursor) => {
                let from = cursor.map_or(Bound::Unbounded, Bound::Excluded);
                *cursor = self.holdings.salvage.range((from, Bound::Unbounded)).next().copied();
                cursor.map(|it| alloc::vec![it])
            }
            Pass::Compact(..) if !upkeep.bandwidth.allows(now) => {
                upkeep.resume_at = upkeep.bandwidth.rested_at();
                return None;
            }
            Pass::Compact(last, victims) if upkeep.tour.is_over() => {
                let from = last.map_or(Bound::Unbounded, Bound::Excluded);
                *last = victims.range((from, Bound::Unbounded)).next().copied();
                last.map(|next| {
                    upkeep.tour.begin(
                        cx,
                        &mut self.jobs,
                        &self.holdings,
                        next,
                        Visitor::Compaction,
                    );
                    Vec::new()
                })
            }
            Pass::Compact(..) => {
                let run = upkeep.tour.next_run(&self.holdings, RUN_BYTES);
                let haste = if upkeep.is_quiet { self.tuning.quiet_haste } else { 1 };
                let cost = run.iter().map(|(_, place)| place.cost()).sum();
                upkeep.bandwidth.charge(now, cost, self.tuning.upkeep_bytes_per_s * haste);
                Some(run)
            }
        };
        if next.is_none() {
            (upkeep.pass, upkeep.tour) = (Pass::Ending, Tour::default());
        }
        next
    }
}
