//! A bandwidth limit.

use selvedge_types::{Duration, RateLimit, Time};

/// Work may run this far ahead of its rate, so that it goes in bursts and wakes seldom.
const BURST: Duration = Duration::from_millis(100);

/// A limit on bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bandwidth(RateLimit);

impl Bandwidth {
    /// Whether more work may start.
    pub fn allows(&self, now: Time) -> bool {
        self.0.debt(now) <= BURST
    }

    /// Counts work against the rate.
    pub fn charge(&mut self, now: Time, bytes: u64, bytes_per_s: u64) {
        let nanos = bytes.saturating_mul(1_000_000_000) / bytes_per_s.max(1);
        self.0.charge(now, Duration::from_nanos(nanos));
    }

    /// When more work may start.
    pub fn allows_at(&self) -> Time {
        self.0.paid_until().before(BURST)
    }

    /// When a whole burst is allowed again.
    pub fn rested_at(&self) -> Time {
        self.0.paid_until()
    }
}
