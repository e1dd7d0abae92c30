//! Finding every name again at a start: from index files, or else from the segments themselves.

use super::format::{self, Batch, BodyRange, File, Listed, Place};
use super::holdings::{Finalising, Holdings, Segment};
use super::index::Label;
use super::loading::Loading;
use super::memory::IndexBudget;
use super::{Extent, Job, Jobs, markers};
use crate::Tuning;
use crate::block::{HEADER, Header};
use crate::failures::Failures;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, vec::Vec};
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::pin::Dropped;
use selvedge_types::{Cx, Duration, Event, Hash, Pins, SmolStr, Time};

/// How many segments are read at once.
const AT_ONCE: usize = 8;

/// The pause between two steps, in which the process does its other work.
const PAUSE: Duration = Duration::from_micros(1);

/// How many records one step takes in, give or take a segment.
const STEP: usize = 32_768;

/// The reading of one segment.
#[derive(Clone, Debug, Default)]
pub(super) struct Scan {
    segment: u32,
    data_size: Option<u64>,
    /// Set until the index file has been tried.
    index_size: Option<u64>,
    /// The read in flight.
    offset: u64,
    len: u32,
    failures: u8,
    /// Names in batches that another followed, which proves that they were synced.
    proven: Vec<Listed>,
    last: Vec<Listed>,
    /// Whether there have been unreadable bytes since the last good batch.
    gap: bool,
    /// Whether there have been any before that.
    has_unlisted_bytes: bool,
    /// Where that batch ends.
    sound: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Recovery {
    scan_bytes: u32,
    retry: Duration,
    /// The segments that have markers, which are listed first.
    marked: Option<BTreeSet<u32>>,
    pub unmarked: BTreeSet<u32>,
    pub misses_segments: bool,
    /// Whether the segments have been listed too.
    is_listed: bool,
    /// The scans whose reads have failed. With no listing, that is what failed.
    stuck: Vec<Scan>,
    retries: bool,
    pub backoff: Failures,
    pub may_skip_unreadable: bool,
    /// The files that were deleted meanwhile.
    pub vanished: Vec<SmolStr>,
    waiting: BTreeMap<u32, Scan>,
    running: usize,
    /// The segments that have been read, and wait for a step. They count as running.
    read: VecDeque<(Scan, Finalising)>,
    /// How many records the step at this time has taken in.
    step: (Time, usize),
    /// When the next step is due, if there is work for one.
    step_at: Option<Time>,
    loading: Loading,
    unproven: Vec<(Hash, Place, Pins)>,
    /// The names of which some record shows a durable body that is gone.
    spoiled: Vec<Hash>,
    pub highest: u32,
    pub damaged: bool,
    pub torn: Vec<Extent>,
}

impl Recovery {
    pub fn start<T>(cx: &mut Cx, jobs: &mut Jobs<T>, slots: u32, tuning: &Tuning) -> Recovery {
        let (scan_bytes, retry, loading) = (tuning.scan_bytes, tuning.retry, Loading::new(slots));
        let recovery = Recovery { scan_bytes, retry, loading, ..Recovery::default() };
        recovery.list(cx, jobs);
        recovery
    }

    fn list<T>(&self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        let prefix = if self.marked.is_some() { format::PREFIX } else { markers::PREFIX };
        jobs.start(cx, Job::List, DiskOp::List { prefix: prefix.into() });
    }

    pub fn on_listed<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        result: Result<DiskReply, DiskError>,
    ) {
        let listing = match result {
            Ok(DiskReply::Files(listing)) => listing,
            Err(error @ DiskError::Failed(_)) => return self.wait(cx, "the data folder", &error),
            result => {
                let why = crate::cause(result);
                return cx.emit(Event::Fatal(format!("can't list the segments: {why}")));
            }
        };
        let Some(marked) = &self.marked else {
            self.marked = Some(listing.iter().filter_map(|it| markers::parse(&it.0)).collect());
            return self.list(cx, jobs);
        };
        self.waiting.extend(marked.iter().map(|&it| (it, Scan { segment: it, ..Scan::default() })));
        self.highest = marked.last().copied().unwrap_or(0);
        self.is_listed = true;
        self.backoff.succeed();
        for (name, size) in listing {
            let Some((segment, file)) = File::parse(&name) else { continue };
            self.highest = self.highest.max(segment);
            let scan = self.waiting.entry(segment).or_insert(Scan { segment, ..Scan::default() });
            *(if file == File::Data { &mut scan.data_size } else { &mut scan.index_size }) =
                Some(size);
        }
        self.start_more(cx, jobs);
    }

    /// Takes in what has been read, and then builds the index, as far as one step goes. The last
    /// step gives the holdings.
    pub fn step<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        budget: IndexBudget,
        dropped: &Dropped,
    ) -> Option<Holdings> {
        if self.step_at.is_some_and(|due| cx.now < due) {
            return None;
        } else if self.step.0 != cx.now {
            self.step = (cx.now, 0);
        }
        self.step_at = Some(cx.now + PAUSE);
        loop {
            if !self.loading.make_room(cx, budget) {
                return None;
            }
            let is_due = self.step.1 < STEP;
            let Some((scan, finalising)) = self.read.pop_front_if(|_| is_due) else { break };
            self.step.1 += scan.proven.len();
            self.keep(cx, jobs, scan, finalising);
        }
        if self.is_listed && self.running == 0 {
            let holdings = self.loading.finish(dropped)?;
            return Some(self.add_unproven(holdings));
        }
        self.step_at.take_if(|_| self.read.is_empty());
        None
    }

    fn wait(&mut self, cx: &mut Cx, what: &str, error: &DiskError) {
        cx.mark("segment-read-waits");
        let error = DiskError::Failed(format!("can't read {what}: {error}"));
        if !core::mem::replace(&mut self.retries, true) && self.backoff.fail(cx, self.retry, &error)
        {
            cx.warn(format!("{error}; trying again"));
        }
    }

    pub fn deadline(&self) -> Time {
        let retry_at = if self.retries { self.backoff.until } else { Time::NEVER };
        retry_at.min(self.step_at.unwrap_or(Time::NEVER))
    }

    /// Makes the failed reads again, if that is due.
    pub fn retry<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        if self.retries && cx.now >= self.backoff.until {
            self.retries = false;
            self.stuck.drain(..).for_each(|scan| scan.read(cx, jobs));
            if !self.is_listed {
                self.list(cx, jobs);
            }
        }
    }

    fn add_unproven(&mut self, mut holdings: Holdings) -> Holdings {
        // Any of these records may be the only durable one, so each that differs from what is
        // proven stays, with the proven ones, until the name has been written again.
        for (name, place, pins) in &self.unproven {
            if holdings.pins(name) != Some(&holdings.dropped.strip(pins.clone())) {
                let is_new_body = place.body.is_some() && holdings.pins(name).is_none();
                let listing = (*name, Place { body: None, ..*place });
                holdings
                    .salvage
                    .extend((!is_new_body || *pins == Pins::TakenDown).then_some(listing));
            }
        }
        for (name, place, pins) in &self.unproven {
            let is_moot = holdings.dropped.strip(pins.clone()).is_none();
            match holdings.index().find(name).map(|(own, label)| (own, label.clone())) {
                _ if is_moot => {}
                Some((own, label)) if *pins != Pins::TakenDown || label.pins == *pins => {
                    holdings.set(*name, own, Label { pins: label.pins.join(pins), ..label });
                }
                _ => holdings.set(*name, Place { body: None, ..*place }, pins.clone().into()),
            }
            holdings.bury(name, place.segment);
        }
        // A body whose own pin is dropped may have another, in any segment's last batch.
        for (name, place, _) in self.unproven.drain(..).filter(|it| it.1.body.is_some()) {
            if holdings.pins(&name).is_some_and(|pins| *pins != Pins::TakenDown) {
                holdings.salvage.insert((name, place));
                holdings.unproven.insert(place);
            }
        }
        self.spoiled.retain(|name| holdings.wanted_at(name).is_some());
        holdings.spoiled.extend(self.spoiled.drain(..));
        holdings
    }

    fn start_more<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        while self.running < AT_ONCE
            && let Some((_, scan)) = self.waiting.pop_first()
        {
            self.running += 1;
            if scan.data_size.or(scan.index_size).is_none() {
                // It counts as an empty segment, so its marker goes once the loss is recorded.
                self.read.push_back((scan, Finalising::Done));
                continue;
            }
            let len = scan.index_size.map_or(self.scan_bytes, |size| size.min(1 << 28) as u32);
            Scan { len, ..scan }.read(cx, jobs);
        }
    }

    pub fn on_read<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        mut scan: Scan,
        result: Result<DiskReply, DiskError>,
    ) {
        let finalising = match result {
            Ok(DiskReply::Data(bytes)) if scan.index_size.is_some() => {
                let header = Header::decode(&bytes, File::Index.location(scan.segment, 0));
                if header.is_some_and(|header| header.is_foreign(cx, &scan.file())) {
                    return;
                }
                match header.and_then(|header| format::decode_index(header.payload(&bytes)?)) {
                    Some(listed) => scan.proven = listed,
                    None => return self.without_index(cx, jobs, scan),
                }
                scan.has_unlisted_bytes = header.is_some_and(|header| header.words[0] != 0)
                    || scan.data_size > Some(format::most_explained_by(&scan.proven));
                Finalising::Done
            }
            Ok(DiskReply::Data(bytes)) => match self.parse(cx, &mut scan, &bytes) {
                Step::Foreign => return,
                Step::Read => return Scan { failures: 0, ..scan }.read(cx, jobs),
                Step::End => {
                    if cx.bug("segment-trusts-page-cache") {
                        scan.proven.append(&mut scan.last);
                    }
                    // The last batch may not be on the disk, so nothing may come to rest on it
                    // through the index. That only says whose bytes may be there.
                    let bare =
                        |it: &Listed| Listed { name: it.name, body: None, pins: Pins::none() };
                    let names = scan.last.iter().map(bare);
                    Finalising::Due(scan.proven.iter().cloned().chain(names).collect())
                }
            },
            _ if scan.failures + 1 < crate::READ_TRIES => {
                return Scan { failures: scan.failures + 1, ..scan }.read(cx, jobs);
            }
            Err(DiskError::NotFound) if scan.index_size.is_some() => {
                return self.without_index(cx, jobs, scan);
            }
            // An index says nothing that its segment does not.
            _ if scan.index_size.is_some() && scan.data_size.is_some() => {
                return self.without_index(cx, jobs, scan);
            }
            Err(error @ DiskError::Failed(_))
                if !((self.may_skip_unreadable || cx.bug("segment-skipped-unasked"))
                    && self.backoff.is_hopeless(cx.now)) =>
            {
                self.wait(cx, &scan.file(), &error);
                return self.stuck.push(scan);
            }
            result => {
                cx.warn(format!("going on without {}: {}", scan.file(), crate::cause(result)));
                self.damaged = true;
                Finalising::Unreadable
            }
        };
        self.read.push_back((scan, finalising));
    }

    fn without_index<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>, scan: Scan) {
        cx.mark("segment-index-bad");
        if scan.data_size.is_some() {
            Scan { index_size: None, len: self.scan_bytes, failures: 0, ..scan }.read(cx, jobs);
        } else {
            // A power cut leaves this of a segment that was never synced.
            self.read.push_back((Scan { gap: true, ..scan }, Finalising::Done));
        }
    }

    fn keep<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>, scan: Scan, finalising: Finalising) {
        let is_unread = matches!(finalising, Finalising::Unreadable);
        let has_unlisted_bytes = scan.has_unlisted_bytes || scan.gap || is_unread;
        let Scan { segment, data_size, index_size, proven, last, gap, sound, .. } = scan;
        let place = |body: Option<_>| Place { segment, body: body.filter(|_| data_size.is_some()) };
        let (mut is_cut, is_durable) = (false, !proven.is_empty());
        for listed in proven {
            let (mut body, had_body) = (listed.real_body(), listed.body.is_some());
            let Listed { name, pins, .. } = listed;
            let is_past = |size, it: &BodyRange| u64::from(it.offset) + u64::from(it.len) > size;
            is_cut |= body.take_if(|it| data_size.is_some_and(|size| is_past(size, it))).is_some();
            self.spoiled.extend((had_body && place(body).body.is_none()).then_some(name));
            self.loading.push(name, place(body), pins);
        }
        self.spoiled.extend(last.iter().filter(|it| it.is_spoiled()).map(|it| it.name));
        self.unproven.extend(last.into_iter().map(|it| (it.name, place(it.real_body()), it.pins)));
        if gap {
            cx.mark("segment-torn-tail");
            self.torn.push(Extent { segment, size: sound });
        }
        let size = data_size.unwrap_or(0);
        let is_indexed = index_size.is_some() && matches!(finalising, Finalising::Done) && !gap;
        if self.marked.as_ref().is_some_and(|marked| marked.contains(&segment)) {
            self.misses_segments |= !is_indexed && !is_unread && sound == 0;
        } else if is_durable {
            self.unmarked.insert(segment);
        }
        let sound = if is_indexed && !is_cut { u32::MAX } else { sound.min(size) as u32 };
        let index_size = index_size.unwrap_or(0).min(1 << 28) as u32;
        self.loading.add_segment(
            segment,
            Segment {
                size,
                sound,
                finalising,
                has_unlisted_bytes,
                index_size,
                ..Segment::default()
            },
        );
        self.running -= 1;
        self.start_more(cx, jobs);
    }

    /// Takes the batches whose lists are in `window`, and hops over their bodies.
    fn parse(&mut self, cx: &mut Cx, scan: &mut Scan, window: &[u8]) -> Step {
        let (start, end) = (scan.offset, scan.offset + window.len() as u64);
        let size = if window.len() < scan.len as usize { end } else { scan.data_size.unwrap_or(0) };
        scan.len = self.scan_bytes;
        while scan.offset < end {
            let rest = &window[(scan.offset - start) as usize..];
            let location = File::Data.location(scan.segment, scan.offset);
            let Some((skipped, header)) = Header::find(rest, location) else {
                // A header may straddle the window's end.
                let junk = rest.len().saturating_sub(if end < size { HEADER - 1 } else { 0 });
                scan.gap |= junk > 0;
                scan.offset += junk as u64;
                break;
            };
            if header.is_foreign(cx, &scan.file()) {
                return Step::Foreign;
            }
            let follows_gap = core::mem::take(&mut scan.gap) || skipped > 0;
            self.damaged |= follows_gap;
            scan.has_unlisted_bytes |= follows_gap;
            scan.proven.append(&mut scan.last);
            scan.offset += skipped as u64;
            let bodies = scan.offset + HEADER as u64 + u64::from(header.len);
            if bodies > end && bodies <= size {
                scan.len = scan.len.max(header.len.saturating_add(HEADER as u32));
                break;
            }
            scan.offset = bodies.saturating_add(header.words[0]);
            match header.payload(&rest[skipped..]).and_then(|list| Batch::decode(list, bodies)) {
                Some(listed) => (scan.last, scan.sound) = (listed, scan.offset),
                None => scan.gap = true,
            }
        }
        if scan.offset < size { Step::Read } else { Step::End }
    }
}

enum Step {
    Read,
    End,
    Foreign,
}

impl Scan {
    fn file(&self) -> SmolStr {
        (if self.index_size.is_some() { File::Index } else { File::Data }).name(self.segment)
    }

    fn read<T>(self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        let op = DiskOp::Read { file: self.file(), offset: self.offset, len: self.len };
        jobs.start(cx, Job::Scan(self.into()), op);
    }
}
