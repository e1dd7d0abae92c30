//! Tells lasting heavy loss, as from a router that throttles UDP, from a burst or a short outage.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(2);
/// Loss is heavy at one of so many packets.
const ONE_IN: u64 = 5;
/// A bad period has heavy loss of at least so many.
const LEAST_PACKETS: u64 = 40;
const BAD_PERIODS: u8 = 3;
/// After so long with no heavy loss, even a period with little traffic is a good one.
const CALM: Duration = Duration::from_secs(60);
/// What a cut has lost comes to light all at once, when it ends. So loss counts only if it is heavy in
/// so many slices of time in a row.
const SLICE: Duration = Duration::from_millis(250);
const STEADY_SLICES: u32 = 3;

/// Counts of packets.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub sent: u64,
    pub lost: u64,
}

impl Totals {
    fn since(self, earlier: Totals) -> Totals {
        Totals { sent: self.sent - earlier.sent, lost: self.lost - earlier.lost }
    }

    fn is_heavy(self) -> bool {
        self.lost > 0 && self.lost * ONE_IN >= self.sent
    }
}

#[derive(Default)]
pub struct Losses {
    slice_ends: Option<Instant>,
    before_slice: Totals,
    /// The heavy slices in a row, and what they have lost that does not count yet.
    streak: (u32, u64),
    steady: Totals,
    periods: Periods,
}

impl Losses {
    /// Whether loss has just been found to last, or lasted until the connection `has_failed`.
    pub fn review(
        &mut self,
        now: Instant,
        has_failed: bool,
        totals: impl FnOnce() -> Totals,
    ) -> bool {
        if self.slice_ends.is_none_or(|end| end <= now) {
            self.slice_ends = Some(now + SLICE);
            self.end_slice(totals());
        }
        self.periods.review(now, self.steady)
            || has_failed && self.periods.led_to_failure(self.steady)
    }

    fn end_slice(&mut self, totals: Totals) {
        let slice = totals.since(std::mem::replace(&mut self.before_slice, totals));
        let (slices, lost) = self.streak;
        self.streak =
            if slice.is_heavy() { (slices.saturating_add(1), lost + slice.lost) } else { (0, 0) };
        self.steady.sent = totals.sent;
        if self.streak.0 >= STEADY_SLICES {
            self.steady.lost += std::mem::take(&mut self.streak.1);
        }
    }
}

#[derive(Default)]
struct Periods {
    period_ends: Option<Instant>,
    before_period: Totals,
    /// As of the last good period.
    before_trouble: Totals,
    /// Bad periods since the last good one. One with little traffic is neither.
    bad: u8,
    /// When the last period with heavy loss ended.
    heavy_at: Option<Instant>,
}

impl Periods {
    /// Says whether a period has ended that shows lasting loss.
    fn review(&mut self, now: Instant, totals: Totals) -> bool {
        if now < *self.period_ends.get_or_insert(now + PERIOD) {
            return false;
        }
        let period = totals.since(std::mem::replace(&mut self.before_period, totals));
        self.period_ends = Some(now + PERIOD);
        self.heavy_at = if period.is_heavy() { Some(now) } else { self.heavy_at };
        if period.is_heavy() && period.lost >= LEAST_PACKETS {
            self.bad = self.bad.saturating_add(1);
            return self.bad >= BAD_PERIODS;
        }
        let is_calm = self.heavy_at.is_some_and(|at| now - at >= CALM);
        if is_calm || !period.is_heavy() && period.sent >= LEAST_PACKETS * ONE_IN {
            (self.bad, self.before_trouble) = (0, totals);
        }
        false
    }

    /// Whether loss was heavy before the connection failed. It is not if the other end has merely
    /// stopped, since only an acknowledgement shows a loss.
    fn led_to_failure(&self, totals: Totals) -> bool {
        self.bad > 0 || totals.since(self.before_trouble).is_heavy()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the loss is found to last, and whether a failure would be put down to it.
    fn verdicts(periods: &[(u64, u64)]) -> [bool; 2] {
        let (mut losses, mut now, mut sum) =
            (Periods::default(), Instant::now(), Totals::default());
        let lasts = [(0, 0)].iter().chain(periods).any(|(sent, lost)| {
            (now, sum) = (now + PERIOD, Totals { sent: sum.sent + sent, lost: sum.lost + lost });
            losses.review(now, sum)
        });
        [lasts, losses.led_to_failure(sum)]
    }

    #[test]
    fn only_heavy_loss_that_lasts_counts() {
        let (bad, good, quiet) = ((300, 150), (5000, 200), (10, 0));
        assert_eq!(verdicts(&[bad, quiet, bad, bad]), [true, true]);
        assert_eq!(verdicts(&[bad, bad, good, bad, bad]), [false, true]);
        assert_eq!(verdicts(&[(10, 10); 20]), [false, true]);
        assert_eq!(verdicts(&[bad, good, quiet]), [false, false]);
    }

    /// Whether UDP is blamed during these slices, or for a failure after them.
    fn is_blamed(slices: &[(u64, u64)]) -> bool {
        let (mut losses, mut now, mut sum) = (Losses::default(), Instant::now(), Totals::default());
        slices.iter().any(|(sent, lost)| {
            (now, sum) = (now + SLICE, Totals { sent: sum.sent + sent, lost: sum.lost + lost });
            losses.review(now, false, || sum)
        }) || losses.review(now, true, || sum)
    }

    #[test]
    fn a_flapping_path_is_not_taken_for_a_throttle() {
        let (calm, silent, healed) = ([(10, 0); 3], [(8, 0); 10], [(60, 75), (10, 5)]);
        let flap = [&calm[..], &silent, &healed].concat();
        for flaps in 1..10 {
            assert!(!is_blamed(&[&flap.repeat(flaps), &silent[..]].concat()), "{flaps} flaps");
        }
        let throttled = [(101, 97), (34, 21), (32, 16), (29, 14), (12, 0)];
        assert!(is_blamed(&throttled) && is_blamed(&[&throttled.repeat(6), &silent[..]].concat()));
    }

    #[test]
    fn short_cuts_far_apart_on_a_quiet_link_do_not_add_up() {
        let cut_and_calm = [&[(100, 60)][..], &[(100, 0); 40]].concat();
        assert_eq!(verdicts(&cut_and_calm.repeat(5)), [false, false]);
    }
}
