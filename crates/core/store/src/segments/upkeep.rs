//! Background work: finalising, removing, compacting and salvaging. It also drives the scrubber.

use super::counts::Finalising;
use super::damage::Damage;
use super::format::{self, File, Place};
use super::reading::Purpose;
use super::scan::{Scan, Visitor};
use super::scrub::Scrub;
use super::tour::Tour;
use super::writing::Write;
use super::{Job, SegmentNotice, Segments};
use alloc::{
    collections::{BTreeSet, VecDeque},
    vec::Vec,
};
use core::ops::Bound;
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, Duration, Hash, Time};

/// Copies keep few reads in the disk's queue, so that each is sized for the turn that it gets.
const COPY_READS: usize = 4;

/// The most that copies hold in memory.
const COPY_BYTES: u64 = 4 << 20;

/// The most that one read for compaction takes. The next begins while that is being written.
const RUN_BYTES: u64 = COPY_BYTES / 2;

/// How many segments are being removed at most, and how many finalised.
const CHORES: usize = 2;

/// A pass frees nothing until it ends, so it takes no more segments once it has this much to copy.
const PASS_BYTES: u64 = 256 << 20;

/// Each start leaves a small segment. They are merged once there are more than this.
const SMALL_SEGMENTS: usize = 16;

/// With so many bodies wanted, segments are not compacted for what records alone may have wasted.
const REFILLING: u64 = 4096;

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
    /// Whether the disk has no request to serve, so that compaction may be more thorough.
    pub is_quiet: bool,
    pass: Pass,
    pub tour: Tour,
    /// The segments that are empty, and how many of them are being removed.
    doomed: VecDeque<u32>,
    removing: usize,
    /// The same for those that have no index file yet.
    unfinalised: VecDeque<u32>,
    finalising: usize,
    copy_reads: usize,
    copy_bytes: u64,
    /// Until when compaction is using the room that is kept for it.
    compacts_until: Time,
    /// The most that compacting one segment could take, at the last review.
    pub largest: u64,
    /// When the next search for a segment to fold may begin, and where.
    pub folds_at: Time,
    pub folds_from: Hash,
    /// Whether the last added pin found no room.
    pub refuses_pins: bool,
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
            tour: Tour::new(Visitor::Compaction),
            doomed: VecDeque::new(),
            removing: 0,
            unfinalised: VecDeque::new(),
            finalising: 0,
            copy_reads: 0,
            copy_bytes: 0,
            compacts_until: Time(0),
            largest: 0,
            refuses_pins: false,
            folds_at: Time(0),
            folds_from: Hash::default(),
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

    pub fn on_removed(&mut self) {
        self.removing -= 1;
    }

    pub fn is_removing(&self) -> bool {
        self.removing > 0 || !self.doomed.is_empty()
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
        self.walk_for_gone(cx);
        self.do_chores(cx);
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
            self.do_chores(cx);
        }
        self.copy(cx);
        let (retry_at, scrub) = (self.retry_at(cx.now), &mut self.upkeep.scrub);
        let run = scrub.next(cx, &mut self.jobs, &mut self.holdings, &self.tuning, retry_at);
        self.read_run(cx, &run, || Purpose::Scrub);
    }

    /// Reads every body of these slots, and of no others that it was asked to, in the disk's spare time.
    pub fn check_slots(&mut self, now: Time, slots: BTreeSet<selvedge_types::SlotId>) {
        self.upkeep.scrub.check(now, &self.holdings, slots, self.slots);
    }

    /// Whether that has yet to end.
    pub fn is_checking_slots(&self) -> bool {
        self.upkeep.scrub.is_checking()
    }

    fn do_chores(&mut self, cx: &mut Cx) {
        let (upkeep, segments) = (&mut self.upkeep, &mut self.holdings.counts.segments);
        while let Some(number) = upkeep.doomed.pop_front_if(|_| upkeep.removing < CHORES) {
            upkeep.removing += 1;
            // Segment numbers are not reused while a process lives, so this can't touch a chunk that
            // is put again. The marker and the index go first, since either could look like damage
            // if it were left alone.
            self.jobs.start(cx, Job::Unmark(number), super::markers::remove(number));
        }
        while let Some(number) = upkeep.unfinalised.pop_front_if(|_| upkeep.finalising < CHORES) {
            let segment = segments.get_mut(&number).expect("it stays until it is finalised");
            let Finalising::Writing(listed) = &segment.finalising else { continue };
            let parts = format::index_file(number, listed, segment.has_unlisted_bytes);
            let file = File::Index.name(number);
            segment.index_size = parts.iter().map(Bytes::len).sum::<usize>() as u32;
            upkeep.finalising += 1;
            self.jobs.start(cx, Job::Clear, DiskOp::Remove { file: file.clone() });
            self.jobs.start(
                cx,
                Job::Finalising(number),
                DiskOp::Append { file, parts, sync: true },
            );
        }
    }

    /// Takes the list of a segment that is to be scrubbed or compacted.
    pub(super) fn on_toured(&mut self, cx: &mut Cx, scan: Scan, ok: bool) {
        if scan.visitor == Visitor::Scrub && !scan.proves_last {
            return self.on_lists_checked(cx.now, scan, ok);
        }
        let segment = self.holdings.counts.segments.get(&scan.segment);
        let has_all =
            scan.index_size.is_some() || segment.is_some_and(|it| it.is_covered_by(&scan));
        let (upkeep, is_whole) = (&mut self.upkeep, ok && has_all);
        upkeep.stirred = true;
        if scan.visitor == Visitor::Compaction {
            return upkeep.tour.on_scanned(scan, is_whole);
        }
        if let Some(segment) = self.holdings.counts.segments.get_mut(&scan.segment)
            && matches!(segment.finalising, Finalising::Done)
            && (is_whole && scan.index_size.is_none() && scan.last.is_empty())
        {
            cx.mark("segment-is-listed-again");
            segment.finalising = Finalising::Due(scan.proven.clone());
            upkeep.review_by(cx.now);
        }
        let number = scan.segment;
        upkeep.scrub.tour.on_scanned(scan, is_whole);
        if ok && !has_all {
            self.on_damaged(cx.now, number, Damage::Exposed);
        }
    }

    /// Takes the scrubber's scan of a segment that had no index file.
    fn on_lists_checked(&mut self, now: Time, scan: Scan, ok: bool) {
        let is_whole = ok && !scan.is_damaged && Some(scan.sound) >= scan.data_size;
        if !is_whole {
            self.on_damaged(now, scan.segment, if ok { Damage::Rot } else { Damage::Unreadable });
        }
        self.upkeep.stirred = true;
        self.upkeep.scrub.tour.on_scanned(scan, is_whole);
    }

    /// Whether compaction is using the [room](Segments::room_to_compact) that is kept for it.
    pub fn is_compacting(&self, now: Time) -> bool {
        now < self.upkeep.compacts_until
    }

    pub(super) fn measure_segments(&mut self) {
        let found = self.holdings.counts.segments.values_mut().filter(|it| it.charged == 0);
        found.for_each(|it| it.charged = it.size.max(it.live));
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
        // Copying the records of wanted names takes a seek for each, and their bodies soon replace them.
        let is_refilling = self.wanted_count() >= REFILLING && !space.is_short;
        let most_in_records = self.tuning.segment_names as u64 * 2 * format::OVERHEAD;
        let folded =
            matches!(self.upkeep.pass, Pass::Idle).then(|| self.segment_to_fold(cx)).flatten();
        // Folding leaves dead records, which may be thinly spread.
        let needs_every_byte = self.upkeep.refuses_pins && space.for_names < LEAST_GAIN / 4;
        let needs_every_byte = needs_every_byte && space.is_cramped && folded.is_none();
        let replaces_damaged = self.replaces_damaged(cx.now);
        let counts = &mut self.holdings.counts;
        counts.segments.retain(|&number, segment| {
            let waits = is_refilling && segment.size < segment.live + most_in_records;
            let needed = segment.needed();
            let is_below = |sixteenths| !waits && needed * 16 < segment.size * sixteenths;
            let busy = if self.space.is_short { 14 } else { 8 };
            // One that was written when the disk was larger is split, while there is room for that.
            let is_sparse = segment.is_condemned
                || replaces_damaged && self.damaged.contains(&number)
                || is_below(if self.upkeep.is_quiet { 15 } else { busy })
                || folded == Some(number)
                || needs_every_byte && needed < segment.size
                || is_starved && needed + LEAST_GAIN.max(segment.size / 64) < segment.size
                || lacks_room && needed + LEAST_GAIN < segment.size
                || segment.copy_bytes(&space).min(segment.size) / 2 > space.segment_bytes;
            if !is_sparse && is_below(15) {
                self.upkeep.review_by(cx.now + self.tuning.compact_after.max(QUIET_AGAIN));
            }
            if number == self.writer.segment {
                if !is_sparse && !self.damaged.contains(&number) {
                    return true;
                } else if self.writer.since.is_some() {
                    self.writer.ends_segment = true;
                    return true;
                }
                self.writer.roll();
            }
            if salvaged.contains(&number)
                || matches!(segment.finalising, Finalising::Writing(_))
                || matches!(segment.finalising, Finalising::Unreadable)
                    && !(segment.is_condemned
                        && self.holdings.listed.is_empty()
                        && !self.holdings.has_unnamed_losses)
            {
                return true;
            }
            if segment.names == 0 {
                assert_eq!(segment.live, 0, "a segment is removed only when nothing lies in it");
                // A name that a mended shard brings back may lie in it.
                if self.mending.is_some() || !self.storing.lets_go(segment) {
                    return true;
                }
                self.upkeep.doomed.push_back(number);
                counts.dead -= segment.dead.len() as u64;
                return false;
            }
            if segment.index_bytes() > space.for_deletion {
                self.upkeep.review_by(cx.now + self.tuning.retry * 32);
            } else if let Finalising::Due(listed) = &mut segment.finalising {
                self.upkeep.unfinalised.push_back(number);
                segment.finalising = Finalising::Writing(core::mem::take(listed));
            }
            if is_sparse {
                sparse.push((segment.live, number));
            } else if !waits
                && segment.live * 16
                    < self.space.segment_bytes.min(self.tuning.segment_bytes.into())
                && segment.names * 16 < self.tuning.segment_names as u64
            {
                small.push((segment.live, number));
            }
            true
        });
        if small.len() > if space.lacks_files { 1 } else { SMALL_SEGMENTS } {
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
        self.upkeep.finalising -= 1;
        self.storing.segments += 1;
        let Some(segment) = self.holdings.counts.segments.get_mut(&number) else { return };
        if let (Finalising::Writing(listed), false) = (core::mem::take(&mut segment.finalising), ok)
        {
            segment.finalising = Finalising::Due(listed);
        }
        // Reviews have passed it over meanwhile.
        if !ok
            || segment.is_condemned
            || segment.needed() * 16 < segment.size * 15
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
        let (retry_at, upkeep, now) = (self.retry_at(cx.now), &mut self.upkeep, cx.now);
        let next = match &mut upkeep.pass {
            Pass::Idle | Pass::Ending => return None,
            Pass::Compact(_, victims)
                if !upkeep.tour.prepare(cx, &mut self.holdings, victims, retry_at) =>
            {
                upkeep.resume_at = upkeep.tour.deadline();
                return None;
            }
            _ if now < self.writer.backoff.until => None,
            Pass::Salvage(cursor) => {
                let from = cursor.map_or(Bound::Unbounded, Bound::Excluded);
                let rest = self.holdings.salvage.range((from, Bound::Unbounded));
                let is_loading = |(name, _): &&_| self.holdings.index.entry(name).is_err();
                if rest.clone().take(64).take_while(is_loading).count() > 0 {
                    upkeep.resume_at = retry_at;
                    return None;
                }
                *cursor = rest.copied().next();
                cursor.map(|it| alloc::vec![it])
            }
            Pass::Compact(last, victims) if upkeep.tour.is_over() => {
                let from = last.map_or(Bound::Unbounded, Bound::Excluded);
                *last = victims.range((from, Bound::Unbounded)).next().copied();
                last.map(|next| {
                    upkeep.tour.begin(cx, &mut self.jobs, &self.holdings, next, &self.tuning);
                    Vec::new()
                })
            }
            Pass::Compact(..) => {
                let most = RUN_BYTES.min(self.jobs.queue.turn_bytes(now));
                Some(upkeep.tour.next_run(&self.holdings, most))
            }
        };
        if next.is_none() {
            (upkeep.pass, upkeep.tour) = (Pass::Ending, Tour::new(Visitor::Compaction));
        }
        next
    }
}
