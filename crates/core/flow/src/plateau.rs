//! Tells a route that has become longer from a queue.
//!
//! Both make every answer late. But a download's queue swells and drops, and a distance stays as it is.

use selvedge_types::{Duration, Time};

/// Only the quickest answer in each span counts, since losses and bursts delay some of the others.
const SPAN: Duration = Duration::from_secs(1);
/// That many spans in a row must agree to within this time, or one part in so many of their rise.
const SPANS: u32 = 8;
const TOLERANCE: Duration = Duration::from_micros(500);
const RISE_PARTS: u32 = 12;

#[derive(Clone, Debug)]
pub(super) struct Plateau {
    /// When the present span began, and its quickest answer.
    began: Time,
    least: Duration,
    /// How many spans have agreed, and the least and the most that they had.
    spans: u32,
    range: (Duration, Duration),
}

impl Plateau {
    pub fn new(now: Time) -> Plateau {
        Plateau { began: now, least: Duration::MAX, spans: 0, range: Default::default() }
    }

    /// Notes how long an answer has `taken`, on a path that took `base`. Now and then gives a time
    /// that has long stayed the same.
    pub fn update(&mut self, now: Time, taken: Duration, base: Duration) -> Option<Duration> {
        self.least = self.least.min(taken);
        if now - self.began < SPAN {
            return None;
        }
        let least = core::mem::replace(&mut self.least, Duration::MAX);
        let (low, high) = (self.range.0.min(least), self.range.1.max(least));
        let tolerance = TOLERANCE.max(low.saturating_sub(base) / RISE_PARTS);
        (self.spans, self.range) = match self.spans > 0 && high - low <= tolerance {
            true => ((self.spans + 1) % SPANS, (low, high)),
            false => (1, (least, least)),
        };
        self.began = now;
        (self.spans == 0).then_some(low)
    }
}
