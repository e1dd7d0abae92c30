//! Decides how much of the offered load the peer takes, from how long its frames have waited.
//!
//! Refusing a small request costs about half as much as serving it, so at twice its capacity a
//! peer that only refused would do nothing else. It therefore publishes a threshold on every frame, and
//! callers keep back the requests whose priority is below it.

use selvedge_types::request::RequestKind;
use selvedge_types::spans::{MEMORY, QUEUE};
use selvedge_types::{Duration, Time};

/// The threshold is adjusted this often, by the shortest wait since the last time. A burst that is gone
/// within the period therefore counts for nothing.
const PERIOD: Duration = Duration::from_millis(40);
/// A running peer has ticks and heartbeats far more often, so it was paused.
const SILENCE: Duration = Duration::from_secs(1);
/// How long a read may queue for the disk, and how many may do so on the slowest disk.
const READ_WAIT: Duration = Duration::from_millis(200);
const LEAST_READS: u32 = 64;
/// The whole load, in the unit of priorities.
const ALL: i64 = 1 << 16;
const LEAST_SHARE: i64 = ALL / 256;

// The gains, in millionths of the share. Callers take a round trip to obey, and higher gains than
// these make the threshold swing.
const MILLION: i64 = 1_000_000;
/// Each period, the share rises by this for every period in a row that had next to no queue.
const RISE_PER_CLEAR_PERIOD: i64 = 1_200;
/// Each period, it falls by one for every so many microseconds that the wait is over its target.
const EXCESS_MICROS_PER_FALL: i64 = 10;
/// It also falls by this for every microsecond that the wait has grown.
const FALL_PER_MICRO_OF_GROWTH: i64 = 2;
/// The fall with which shedding begins, once the queue has grown for so many periods.
const FIRST_FALL: i64 = 500_000;
const PERIODS_BEFORE_SHEDDING: u8 = 3;

/// When a peer counts as overloaded.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionTuning {
    /// The threshold is raised once every frame waits this long, and the wait is not shrinking.
    pub longest_wait: Duration,
    /// The wait that the threshold then steers for. It keeps the processor busy between bursts.
    pub target_wait: Duration,
    /// No chunk is read for a link on which this much waits to be sent. At twice that, nothing
    /// else that may have a large answer is done for it either.
    pub link_bytes: usize,
}

impl Default for AdmissionTuning {
    fn default() -> AdmissionTuning {
        AdmissionTuning {
            longest_wait: QUEUE,
            target_wait: Duration::from_millis(25),
            link_bytes: 24 << 20,
        }
    }
}

/// Decides which requests the peer takes.
pub struct Admission {
    tuning: AdmissionTuning,
    /// The part of `ALL` that is let in.
    share: i64,
    period_began: Time,
    /// The shortest waits of this period and of the last.
    wait: Duration,
    last_wait: Duration,
    /// Periods in a row with a queue that is growing, and with next to none.
    crowded: u8,
    clear: u8,
    last_step: Time,
    /// Until then a queue is put down to a pause, and is worked off without refusing anyone.
    excused_until: Time,
}

impl Admission {
    /// Takes every request at first.
    pub fn new(now: Time, tuning: AdmissionTuning) -> Admission {
        Admission {
            tuning,
            share: ALL,
            period_began: now,
            wait: Duration::ZERO,
            last_wait: Duration::ZERO,
            crowded: 0,
            clear: 0,
            last_step: now,
            excused_until: now,
        }
    }

    /// The least priority that is served. It is 0 unless the peer is overloaded.
    pub fn shed_below(&self) -> u16 {
        (ALL - self.share) as u16
    }

    /// Whether a link with so many `unsent` bytes must be given no answer that may be large.
    pub fn is_clogged(&self, unsent: usize) -> bool {
        unsent / 2 > self.tuning.link_bytes
    }

    /// Whether to take a request of this kind and priority.
    pub fn admits(&self, kind: &RequestKind, priority: u16, unsent: usize) -> bool {
        match kind {
            RequestKind::Get(_) | RequestKind::GetCached { .. } | RequestKind::Confirm(_)
                if unsent > self.tuning.link_bytes =>
            {
                false
            }
            RequestKind::Call { .. }
            | RequestKind::Gather { .. }
            | RequestKind::QueryReplica { .. }
            | RequestKind::Query { .. }
            | RequestKind::Inspect(_)
                if self.is_clogged(unsent) =>
            {
                false
            }
            RequestKind::Get(_)
            | RequestKind::GetCached { .. }
            | RequestKind::Confirm(_)
            | RequestKind::ConfirmView
            | RequestKind::Put { .. }
            | RequestKind::Call { .. }
            | RequestKind::Gather { .. }
            | RequestKind::QueryReplica { .. }
            | RequestKind::Query { .. } => priority >= self.shed_below(),
            // These cost no more than a refusal, or are how an operator deals with the overload.
            RequestKind::Witness(_)
            | RequestKind::Batch { .. }
            | RequestKind::AwaitCached(_)
            | RequestKind::Progress { .. }
            | RequestKind::Rotten(_)
            | RequestKind::SetAside(_)
            | RequestKind::Ping
            | RequestKind::Order(_)
            | RequestKind::TakeDown(_)
            | RequestKind::Inspect(_) => true,
        }
    }

    /// Whether a queue is put down to a pause.
    pub fn is_after_pause(&self, now: Time) -> bool {
        now < self.excused_until
    }

    /// Notes that the peer is running.
    pub fn on_step(&mut self, now: Time) {
        let silence = now - core::mem::replace(&mut self.last_step, now);
        // A peer that was far behind already is starved, and its every turn may take this long.
        if silence >= SILENCE && self.last_wait <= self.tuning.longest_wait {
            self.share = ALL;
            self.excused_until = now + (2 * silence).min(MEMORY);
        }
    }

    /// Notes how long a frame waited to be handled.
    pub fn on_frame(&mut self, now: Time, wait: Duration) {
        self.wait = self.wait.min(wait);
        // An event loop takes frames in batches, which under overload are many periods apart.
        let periods = (now - self.period_began).as_millis() / PERIOD.as_millis();
        if periods > 0 {
            self.adjust(now, periods.min(10) as u8);
            self.last_wait = core::mem::replace(&mut self.wait, Duration::MAX);
            self.period_began = now;
        }
    }

    fn adjust(&mut self, now: Time, periods: u8) {
        let AdmissionTuning { longest_wait, target_wait, .. } = self.tuning;
        let grows = self.wait > target_wait && self.wait >= self.last_wait;
        self.crowded = if grows { self.crowded.saturating_add(periods.min(2)) } else { 0 };
        self.clear =
            if self.wait < target_wait / 4 { self.clear.saturating_add(periods) } else { 0 };
        let micros = |span: Duration| span.min(SILENCE * 60).as_micros() as i64;
        let per_million = if self.share < ALL {
            let growth = micros(self.wait) - micros(self.last_wait);
            let excess = micros(self.wait) - micros(target_wait);
            let rise = RISE_PER_CLEAR_PERIOD * i64::from(self.clear);
            (rise - excess / EXCESS_MICROS_PER_FALL) * i64::from(periods)
                - FALL_PER_MICRO_OF_GROWTH * growth
        } else if self.crowded >= PERIODS_BEFORE_SHEDDING
            && self.wait > longest_wait
            && !self.is_after_pause(now)
        {
            -FIRST_FALL
        } else {
            return;
        };
        // Dividing on the way down makes equal rises and falls of the wait cancel out.
        let factor = MILLION + per_million.abs().min(MILLION);
        let share = if per_million < 0 {
            self.share * MILLION / factor
        } else {
            self.share * factor / MILLION
        };
        self.share = share.clamp(LEAST_SHARE, ALL);
    }
}

/// Keeps the queue of reads at the disk short, however fast the disk is.
#[derive(Default)]
pub struct ReadQueue {
    waiting: u32,
    /// How many reads the disk can finish in `READ_WAIT`, while they are taking about that long.
    limit: Option<u32>,
}

/// When a read joined the queue, and how long the queue then was.
#[derive(Clone, Copy)]
pub struct Place(Time, u32);

impl ReadQueue {
    /// Whether as many reads wait as may.
    pub fn is_full(&self) -> bool {
        self.limit.is_some_and(|limit| self.waiting >= limit)
    }

    /// Counts a read as waiting.
    pub fn join(&mut self, now: Time) -> Place {
        self.waiting += 1;
        Place(now, self.waiting)
    }

    /// Counts a read as done, and learns from how long it took.
    pub fn leave(&mut self, now: Time, Place(joined, length): Place) {
        self.waiting -= 1;
        let took = now - joined;
        let fits = || u128::from(length) * READ_WAIT.as_micros() / took.as_micros();
        self.limit = (took > READ_WAIT / 2).then(|| (fits() as u32).max(LEAST_READS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A queue in front of a processor, with callers who obey the threshold 100 ms late.
    struct Plant {
        admission: Admission,
        now_ms: u64,
        queued_us: i64,
        thresholds: [u16; 100],
    }

    impl Plant {
        fn new() -> Plant {
            let admission = Admission::new(Time(0), AdmissionTuning::default());
            Plant { admission, now_ms: 0, queued_us: 0, thresholds: [0; 100] }
        }

        /// Offers `percent` of the capacity. Returns the idle milliseconds and the highest threshold.
        fn run(&mut self, ms: u64, percent: i64) -> (u64, u16) {
            let (mut idle, mut highest) = (0, 0);
            for _ in 0..ms {
                self.now_ms += 1;
                let threshold = &mut self.thresholds[self.now_ms as usize % 100];
                self.queued_us += 10 * percent * (ALL - i64::from(*threshold)) / ALL - 1000;
                idle += u64::from(self.queued_us < 0);
                self.queued_us = self.queued_us.max(0);
                let now = self.now_ms * 1_000_000;
                let arrived = now.saturating_sub(self.queued_us as u64 * 1000);
                self.admission.on_step(Time(now));
                self.admission.on_frame(Time(now), Time(now) - Time(arrived));
                *threshold = self.admission.shed_below();
                highest = highest.max(*threshold);
            }
            (idle, highest)
        }
    }

    #[test]
    fn overload_leaves_a_short_queue_and_a_busy_processor() {
        for percent in [120, 200, 1000] {
            let mut plant = Plant::new();
            plant.run(20_000, percent);
            let (idle, _) = plant.run(10_000, percent);
            assert!(idle < 500 && plant.queued_us < 100_000, "{percent}: {idle} ms idle");
            plant.run(4000, 50);
            assert_eq!(plant.admission.shed_below(), 0);
        }
    }

    #[test]
    fn a_peer_whose_every_turn_is_as_long_as_a_pause_sheds() {
        let mut admission = Admission::new(Time(0), AdmissionTuning::default());
        for turn in 1..8 {
            admission.on_step(Time(0) + SILENCE * turn);
            admission.on_frame(Time(0) + SILENCE * turn, SILENCE / 2 * turn);
        }
        assert!(admission.shed_below() > 0);
    }

    #[test]
    fn the_backlog_of_a_pause_raises_no_threshold() {
        let mut plant = Plant::new();
        plant.run(1000, 80);
        (plant.now_ms, plant.queued_us) = (5000, 3_200_000);
        // Resent requests come on top at first.
        assert_eq!(plant.run(3000, 130).1, 0);
        assert_eq!(plant.run(30_000, 80).1, 0);
    }
}
