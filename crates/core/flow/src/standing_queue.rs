//! Finds a queue that never drains for long enough to lower the probes' average.
//!
//! Work that has crowded a download out keeps such a queue, and would take it for the distance. But
//! single probes still slip through, and the average is further above them than jitter explains.

use super::Class;
use super::baseline::Baseline;
use super::cross_traffic::LEAST_QUEUE;
use selvedge_types::{Duration, Time};

/// The jitter is an average of about this many probes, and counts from half as many on.
const SMOOTHING: u32 = 32;
/// Jitter keeps the average probe at most this many times itself above the quickest.
const JITTER_REACH: u32 = 6;
/// A full buffer's losses look like jitter too. So no jitter excuses more than this, or than most of
/// a round trip, in which a long link mends a loss.
const LONGEST_EXCUSED: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub(super) struct StandingQueue {
    pub quickest: Baseline,
    /// How many probes `average_jitter` is of.
    averaged: u32,
    average_jitter: Duration,
    least_jitter: Baseline,
    jitter: Duration,
}

impl StandingQueue {
    pub fn new() -> StandingQueue {
        StandingQueue {
            quickest: Baseline::new(Class::Background),
            averaged: 0,
            average_jitter: Duration::ZERO,
            least_jitter: Baseline::new(Class::Background),
            jitter: Duration::ZERO,
        }
    }

    /// Forgets the times below `distance`, which were of another route.
    pub fn raise(&mut self, distance: Duration) {
        self.quickest.raise(distance);
    }

    /// The path's own jitter: the least by which probes have lately fallen from one to the next.
    pub fn jitter(&self) -> Duration {
        self.jitter
    }

    /// Takes the answer to a probe that was `sent` then, and took `change` more or less than the one
    /// before. Returns whether a queue stands, now that their average is `smoothed`.
    pub fn update(&mut self, now: Time, sent: Time, change: Duration, smoothed: Duration) -> bool {
        let taken = now - sent;
        let quickest = self.quickest.update(now, sent, taken);
        self.averaged = SMOOTHING.min(self.averaged + 1);
        // Every other change is a fall.
        let fall = if self.averaged > 1 { change / 2 } else { Duration::ZERO };
        self.average_jitter = ((self.averaged - 1) * self.average_jitter + fall) / self.averaged;
        if self.averaged < SMOOTHING / 2 {
            return false;
        }
        self.jitter = self.least_jitter.update(now, sent, self.average_jitter);
        taken.min(smoothed) > quickest + LEAST_QUEUE + JITTER_REACH * self.jitter
            || smoothed > quickest + LONGEST_EXCUSED.max(quickest * 3 / 4)
    }
}
