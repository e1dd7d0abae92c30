//! Which bodies are checked next, so that rot is found before a reader meets it.

use super::Jobs;
use super::format::Place;
use super::holdings::Holdings;
use super::scan::Visitor;
use super::span::word;
use super::tour::Tour;
use crate::Tuning;
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::{Cx, Duration, Hash, SlotId, Time};

/// What a name costs besides its bytes.
const PER_NAME: u64 = 4096;

/// The least that one wake checks, and the most that one read does.
const RUN_BYTES: u64 = 4 << 20;

/// How soon the scrubber wakes after finding rot.
const HURRY: Duration = Duration::from_millis(100);

/// A walk round all segments, in the order of the disk, with one read at a time.
#[derive(Clone, Debug)]
pub(super) struct Scrub {
    wake_at: Time,
    pub tour: Tour,
    /// How many bodies are being read.
    reading: usize,
    /// What is left of this wake's bytes, and how many more segments it may begin.
    bytes: u64,
    segments: usize,
    /// How many more segments are checked in all of the disk's spare time. Rot seldom comes alone.
    hurry: usize,
    errand: Option<Errand>,
}

/// A walk that checks some slots only, in all of the disk's spare time. The round waits for it.
#[derive(Clone, Debug)]
struct Errand {
    slots: BTreeSet<SlotId>,
    slot_count: u32,
    /// The segments that it has yet to begin. Compaction checks what it moves out of those.
    segments: Vec<u32>,
    /// Whether the tour still lists other slots' bodies.
    must_sift: bool,
    /// The last segment of the round.
    resumes_after: u32,
}

impl Scrub {
    pub fn new() -> Scrub {
        let tour = Tour::new(Visitor::Scrub);
        Scrub {
            wake_at: Time::NEVER,
            tour,
            reading: 0,
            bytes: 0,
            segments: 0,
            hurry: 0,
            errand: None,
        }
    }

    pub fn deadline(&self) -> Time {
        let goes_on = self.bytes > 0 && self.reading == 0;
        self.wake_at.min(if goes_on { self.tour.deadline() } else { Time::NEVER })
    }

    /// Sets the first wake, once there is anything to check.
    pub fn begin(&mut self, cx: &mut Cx, holdings: &Holdings, tuning: &Tuning) {
        if self.wake_at == Time::NEVER && holdings.counts.names() > 0 {
            // A random start means that frequent restarts starve no part of the store.
            let (mut start, segments) = (Hash::default(), &holdings.counts.segments);
            cx.rng.fill(&mut start.0);
            let start = segments.keys().nth((word(&start, 0) % segments.len() as u64) as usize);
            if self.tour.is_over() {
                self.tour.segment = start.copied().unwrap_or(0);
            }
            self.wake_at = cx.now + cx.rng.between(tuning.scrub_every / 2, tuning.scrub_every);
        }
    }

    /// Checks every body of `slots` from now on, in place of any slots that it was checking.
    pub fn check(
        &mut self,
        now: Time,
        holdings: &Holdings,
        slots: BTreeSet<SlotId>,
        slot_count: u32,
    ) {
        let segments = holdings.counts.segments.keys().rev().copied().collect();
        let resumes_after = self.errand.take().map_or(self.tour.segment, |it| it.resumes_after);
        self.errand = Some(Errand { slots, slot_count, segments, must_sift: false, resumes_after });
        self.wake_at = now;
    }

    pub fn is_checking(&self) -> bool {
        self.errand.is_some()
    }

    pub fn on_checked(&mut self) {
        self.reading -= 1;
    }

    pub fn found_rot(&mut self, now: Time, segments: usize) {
        // The rest of this segment, and then all of them.
        self.hurry = segments + 1;
        self.wake_at = self.wake_at.min(now + HURRY);
    }

    /// The bodies to read now, while this wake's allowance lasts.
    pub fn next<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        holdings: &mut Holdings,
        tuning: &Tuning,
        retry_at: Time,
    ) -> Vec<(Hash, Place)> {
        if cx.now >= self.wake_at {
            self.wake(cx.now, holdings, tuning);
        }
        while self.reading == 0 && self.bytes > 0 {
            if let Some(errand) = self.errand.as_mut().filter(|_| self.tour.is_over()) {
                let Some(next) = errand.segments.pop() else {
                    self.tour.segment = errand.resumes_after;
                    self.errand = None;
                    self.bytes = if self.hurry > 0 { u64::MAX } else { 0 };
                    self.segments = self.hurry;
                    continue;
                };
                errand.must_sift = true;
                self.tour.begin(cx, jobs, holdings, next, tuning);
            } else if self.tour.is_over() {
                let segments = &holdings.counts.segments;
                let next = segments.range(self.tour.segment + 1..).chain(segments).next();
                let Some((&next, _)) = next.filter(|_| self.segments > 0) else { break };
                (self.segments, self.hurry) = (self.segments - 1, self.hurry.saturating_sub(1));
                self.tour.begin(cx, jobs, holdings, next, tuning);
            }
            if !self.tour.prepare(cx, holdings, &BTreeSet::from([self.tour.segment]), retry_at) {
                break;
            }
            if let Some(errand) = &mut self.errand
                && core::mem::take(&mut errand.must_sift)
            {
                self.tour.retain(|name| errand.slots.contains(&name.slot(errand.slot_count)));
            }
            let most = self.bytes.min(RUN_BYTES).min(jobs.queue.turn_bytes(cx.now));
            let mut run = self.tour.next_run(holdings, most);
            let cost = run.iter().map(|(_, place)| place.cost() + PER_NAME).sum();
            self.bytes = self.bytes.saturating_sub(cost);
            run.retain(|(_, place)| place.body.is_some());
            if !run.is_empty() {
                self.reading = run.len();
                return run;
            }
        }
        Vec::new()
    }

    fn wake(&mut self, now: Time, Holdings { counts, .. }: &Holdings, tuning: &Tuning) {
        let (bytes, every) = (counts.live + counts.names() * PER_NAME, tuning.scrub_every);
        let share = u128::from(bytes) * every.as_nanos() / tuning.scrub_period.as_nanos().max(1);
        (self.bytes, self.segments) = match self.hurry {
            0 if self.errand.is_none() => (RUN_BYTES.max(share as u64), counts.segments.len()),
            left => (u64::MAX, left),
        };
        self.wake_at = if counts.names() > 0 { now + every } else { Time::NEVER };
    }
}
