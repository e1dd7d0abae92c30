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
    period_ends: Option<Instant>,
    before_period: Totals,
    /// As of the last good period.
    before_trouble: Totals,
    /// Bad periods since the last good one. One with little traffic is neither.
    bad: u8,
    /// When the last period with heavy loss ended.
    heavy_at: Option<Instant>,
}

impl Losses {
    /// Says whether a period has ended that shows lasting loss.
    pub fn review(&mut self, now: Instant, totals: impl FnOnce() -> Totals) -> bool {
        if now < *self.period_ends.get_or_insert(now + PERIOD) {
            return false;
        }
        let totals = totals();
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
    pub fn led_to_failure(&self, totals: Totals) -> bool {
        self.bad > 0 || totals.since(self.before_trouble).is_heavy()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the loss is found to last, and whether a failure would be put down to it.
    fn verdicts(periods: &[(u64, u64)]) -> [bool; 2] {
        let (mut losses, mut now, mut sum) = (Losses::default(), Instant::now(), Totals::default());
        let lasts = [(0, 0)].iter().chain(periods).any(|(sent, lost)| {
            (now, sum) = (now + PERIOD, Totals { sent: sum.sent + sent, lost: sum.lost + lost });
            losses.review(now, || sum)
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

    #[test]
    fn short_cuts_far_apart_on_a_quiet_link_do_not_add_up() {
        let cut_and_calm = [&[(100, 60)][..], &[(100, 0); 40]].concat();
        assert_eq!(verdicts(&cut_and_calm.repeat(5)), [false, false]);
    }
}
