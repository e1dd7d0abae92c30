//! Whether requests are waiting for this peer's processor, and how much repair may then take of it.
//!
//! The disk's queue and the windows on the line see their own queues. The processor's shows in how
//! long frames lie before they are read. See journal/decisions/placement/moves-take-what-is-spare.md.

use selvedge_store::Bandwidth;
use selvedge_types::{Duration, Time};

/// Waits are judged over this long.
const PERIOD: Duration = Duration::from_millis(250);
/// A frame that has waited longer is slow.
const PROMPT: Duration = Duration::from_millis(20);
/// A period is strained once so many of its frames are slow, and one in so many.
const FEWEST_SLOW: u32 = 4;
const SLOW_ONE_IN: u32 = 16;
/// A peer counts as serving for this long after a request.
const SERVES_FOR: Duration = Duration::from_secs(5);

/// Repair always gets this much a second, so that it ends under any load. At the most, it is free again.
const LEAST_BYTES_PER_S: u64 = 2 << 20;
const MOST_BYTES_PER_S: u64 = 1 << 30;
/// Parts gather for this long, since a wake-up for each would cost more than it does.
const BURST: Duration = Duration::from_millis(20);
/// What a part costs the processor besides its bytes.
const PER_PART: u64 = 4 << 10;

/// Counts the periods in which requests had to wait.
#[derive(Clone, Debug, Default)]
pub struct Strain {
    serves_until: Time,
    period_ends: Time,
    frames: u32,
    slow: u32,
    count: u32,
    /// The count when this period began.
    count_before: u32,
}

impl Strain {
    /// Notes a caller's request.
    pub fn on_request(&mut self, now: Time) {
        self.serves_until = now + SERVES_FOR;
    }

    /// Notes a frame of any kind, which has `waited` to be read.
    pub fn on_frame(&mut self, now: Time, waited: Duration) {
        if now >= self.period_ends {
            (self.period_ends, self.frames, self.slow) = (now + PERIOD, 0, 0);
            self.count_before = self.count;
        }
        self.frames += 1;
        self.slow += u32::from(waited > PROMPT);
        if self.slow >= FEWEST_SLOW.max(self.frames / SLOW_ONE_IN) && self.is_serving(now) {
            self.count = self.count_before.wrapping_add(1);
        }
    }

    /// Whether any caller could be kept waiting.
    pub fn is_serving(&self, now: Time) -> bool {
        now < self.serves_until
    }

    /// Whether there has been a strained period since the last call with this `seen`.
    pub fn is_news(&self, seen: &mut u32) -> bool {
        core::mem::replace(seen, self.count) != self.count
    }
}

/// The bytes of repair that a peer sends and takes. There is no limit until a strain. Each halves
/// what was being moved, and each calm period adds an eighth.
#[derive(Clone, Debug, Default)]
pub(crate) struct Allowance {
    bytes_per_s: Option<u64>,
    bandwidth: Bandwidth,
    seen: u32,
    /// When this period began, and what has been moved in it.
    began: Time,
    moved: u64,
}

impl Allowance {
    pub fn charge(&mut self, now: Time, strain: &Strain, bytes: u32) {
        let span = now - self.began;
        if span >= PERIOD {
            let rate = core::mem::take(&mut self.moved) * 1000 / span.as_millis() as u64;
            // A strain from before a pause was none of repair's doing.
            let is_steady = now - self.began.max(self.bandwidth.rested_at()) < 8 * PERIOD;
            let limit = match strain.is_news(&mut self.seen) {
                _ if !is_steady => None,
                true => {
                    Some((rate.min(self.bytes_per_s.unwrap_or(rate)) / 2).max(LEAST_BYTES_PER_S))
                }
                false => self.bytes_per_s.map(|it| it + it / 8),
            };
            let is_needed = |limit: &u64| *limit < MOST_BYTES_PER_S && strain.is_serving(now);
            (self.bytes_per_s, self.began) = (limit.filter(is_needed), now);
        }
        let cost = u64::from(bytes) + PER_PART;
        self.moved += cost;
        if let Some(limit) = self.bytes_per_s {
            self.bandwidth.charge(now, cost, limit);
        }
    }

    /// When more may be moved, unless that is now.
    pub fn rests_until(&self, now: Time) -> Option<Time> {
        (!self.bandwidth.allows(now)).then(|| self.bandwidth.allows_at() + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repairs for `seconds` on a machine whose frames wait once repair moves over `spare` bytes a
    /// second. Gives the MB/s of the second half, and how many of the periods were strained.
    fn repair(spare: u64, is_serving: bool, seconds: u64) -> (u64, u32) {
        let (mut strain, mut allowance) = (Strain::default(), Allowance::default());
        let (mut queued, mut moved) = (0u64, 0);
        for ms in 0..seconds * 1000 {
            let now = Time(0) + Duration::from_millis(10_000 + ms);
            if is_serving {
                strain.on_request(now);
            }
            queued = queued.saturating_sub(spare / 1000).min(spare / 10 + (1 << 20));
            strain.on_frame(now, Duration::from_millis(queued * 1000 / spare.max(1)));
            if allowance.rests_until(now).is_none() {
                allowance.charge(now, &strain, 200_000);
                queued += 200_000;
                moved += 200_000 * u64::from(ms >= seconds * 500);
            }
        }
        (moved / seconds / 500_000, strain.count)
    }

    #[test]
    fn repair_takes_most_of_what_is_spare_and_seldom_more() {
        for spare in [10, 40, 120] {
            let (rate, strained) = repair(spare * 1_000_000, true, 60);
            assert!(rate * 2 >= spare && rate <= spare, "{rate} MB/s of {spare}");
            assert!(strained < 240 / 4, "{strained} periods of 240, with {spare} MB/s to spare");
        }
    }

    #[test]
    fn repair_goes_on_where_nothing_is_spare_and_is_free_where_nobody_waits() {
        assert_eq!(repair(0, true, 20).0, 2);
        assert_eq!(repair(0, false, 20), (200, 0));
    }
}
