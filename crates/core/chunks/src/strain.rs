//! Whether requests are waiting for this peer's processor or its line, and how much repair may then
//! take of each.
//!
//! The processor's queue shows in how long frames lie before they are read, and the line's in how late
//! repair's probes are. Repair's windows take a crowd's bursts for jitter, and would keep the line full.
//! See journal/decisions/placement/moves-take-what-is-spare.md.

use selvedge_store::Bandwidth;
use selvedge_types::{Duration, Time};

/// Waits are judged over this long.
const PERIOD: Duration = Duration::from_millis(250);
/// A frame that has waited longer is slow.
const PROMPT: Duration = Duration::from_millis(20);
/// A peer counts as serving for this long after a request.
const SERVES_FOR: Duration = Duration::from_secs(5);

/// At this much a second, repair is free again.
const MOST_BYTES_PER_S: u64 = 1 << 30;
/// Until the first strain, a calm period adds one part in this many.
const QUICK_GROWTH: u64 = 8;
/// Parts gather for this long, since a wake-up for each would cost more than it does.
const BURST: Duration = Duration::from_millis(20);
/// No peer counts for more of its site's peers, since its own host may have a line to itself.
const MOST_SHARES: u64 = 4;
/// What a part costs the processor besides its bytes.
const PER_PART: u64 = 4 << 10;

/// What requests may have to wait for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Means {
    Processor,
    Line,
}

impl Means {
    /// How many of a period's frames must be slow. One large chunk delays a few probes by itself.
    fn fewest_slow(self, frames: u32) -> u32 {
        match self {
            Means::Processor => (frames / 16).max(4),
            Means::Line => (frames / 2).max(3),
        }
    }

    /// The same as [`QUICK_GROWTH`], after a strain. Large chunks are slowed long before a line's queue shows.
    fn growth(self) -> u64 {
        match self {
            Means::Processor => QUICK_GROWTH,
            Means::Line => 32,
        }
    }

    /// Repair always gets this much a second, so that it ends under any load. A site's peers share a line.
    fn least_bytes_per_s(self) -> u64 {
        match self {
            Means::Processor => 2 << 20,
            Means::Line => 384 << 10,
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Periods {
    ends: Time,
    frames: u32,
    slow: u32,
    /// How many have been strained, and how many had when this one began.
    count: u32,
    count_before: u32,
}

/// Counts the periods in which requests had to wait.
#[derive(Clone, Debug, Default)]
pub struct Strain {
    serves_until: Time,
    last_wait: Duration,
    periods: [Periods; 2],
}

impl Strain {
    /// Notes a caller's request.
    pub fn on_request(&mut self, now: Time) {
        self.serves_until = now + SERVES_FOR;
    }

    /// Notes a frame of any kind, which has `waited` to be read.
    pub fn on_frame(&mut self, now: Time, waited: Duration) {
        self.last_wait = waited;
        self.on_wait(now, Means::Processor, waited);
    }

    /// How long the frame in hand has waited.
    pub(crate) fn last_wait(&self) -> Duration {
        self.last_wait
    }

    pub(crate) fn on_wait(&mut self, now: Time, means: Means, waited: Duration) {
        let (is_serving, it) = (self.is_serving(now), &mut self.periods[means as usize]);
        if now >= it.ends {
            (it.ends, it.frames, it.slow, it.count_before) = (now + PERIOD, 0, 0, it.count);
        }
        it.frames += 1;
        it.slow += u32::from(waited > PROMPT);
        if it.slow >= means.fewest_slow(it.frames) && is_serving {
            it.count = it.count_before.wrapping_add(1);
        }
    }

    /// Whether any caller could be kept waiting.
    pub fn is_serving(&self, now: Time) -> bool {
        now < self.serves_until
    }

    /// Whether the processor has had a strained period since the last call with this `seen`.
    pub fn is_news(&self, seen: &mut u32) -> bool {
        self.has_news(Means::Processor, seen)
    }

    fn has_news(&self, means: Means, seen: &mut u32) -> bool {
        let count = self.periods[means as usize].count;
        core::mem::replace(seen, count) != count
    }
}

/// The bytes of repair that a peer sends and takes. There is no limit until a strain. Each halves
/// what was being moved, and each calm period adds a little.
#[derive(Clone, Debug)]
pub(crate) struct Allowance {
    means: Means,
    least: u64,
    /// A calm period adds one part in this many.
    growth: u64,
    bytes_per_s: Option<u64>,
    bandwidth: Bandwidth,
    seen: u32,
    /// When this period began, and what has been moved in it.
    began: Time,
    moved: u64,
}

impl Allowance {
    pub fn of(means: Means) -> Allowance {
        let (bytes_per_s, bandwidth, seen, began, moved) = Default::default();
        Allowance {
            means,
            least: means.least_bytes_per_s(),
            growth: QUICK_GROWTH,
            bytes_per_s,
            bandwidth,
            seen,
            began,
            moved,
        }
    }

    /// Gives it the floors of so many peers.
    pub fn set_shares(&mut self, shares: u64) {
        self.least = self.means.least_bytes_per_s() * shares.clamp(1, MOST_SHARES);
    }

    fn is_steady(&self, now: Time) -> bool {
        now - self.began.max(self.bandwidth.rested_at()) < 8 * PERIOD
    }

    /// Sets a limit for work that has no window, and would do its harm before the first strain.
    pub fn begin_slowly(&mut self, now: Time, strain: &Strain) {
        if !self.is_steady(now) && strain.is_serving(now) {
            (self.bytes_per_s, self.growth, self.began) = (Some(self.least), QUICK_GROWTH, now);
        }
    }

    pub fn charge(&mut self, now: Time, strain: &Strain, bytes: u32) {
        let span = now - self.began;
        if span >= PERIOD {
            let rate = core::mem::take(&mut self.moved) * 1000 / span.as_millis() as u64;
            let is_strained = strain.has_news(self.means, &mut self.seen);
            let limit = match is_strained {
                // A strain from before a pause was none of repair's doing.
                _ if !self.is_steady(now) => None,
                true => Some((rate.min(self.bytes_per_s.unwrap_or(rate)) / 2).max(self.least)),
                false => self.bytes_per_s.map(|it| it + it / self.growth),
            };
            self.growth = match limit {
                None => QUICK_GROWTH,
                Some(_) if is_strained => self.means.growth(),
                Some(_) => self.growth,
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
        let (mut strain, mut allowance) = (Strain::default(), Allowance::of(Means::Processor));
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
        (moved / seconds / 500_000, strain.periods[0].count)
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

    #[test]
    fn a_peer_that_fetches_alone_may_take_the_floors_of_four() {
        let floor = |shares| {
            let (mut strain, mut line, mut moved) =
                (Strain::default(), Allowance::of(Means::Line), 0);
            line.set_shares(shares);
            for now in (10_000..30_000).map(|ms| Time(0) + Duration::from_millis(ms)) {
                strain.on_request(now);
                strain.on_wait(now, Means::Line, 2 * PROMPT);
                if line.rests_until(now).is_none() {
                    line.charge(now, &strain, 60 << 10);
                    moved += u64::from(now >= Time(0) + Duration::from_secs(20));
                }
            }
            (moved + 30) / 60
        };
        assert_eq!([1, 2, 4, 68].map(floor), [1, 2, 4, 4]);
    }
}
