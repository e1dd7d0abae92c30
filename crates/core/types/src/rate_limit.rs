//! Limits on how often something is done.

use crate::{Duration, Time};

/// A token bucket that counts in time, as in the generic cell rate algorithm.
///
/// Work costs the time that it would take at the steady rate. The debt that its user allows is the
/// size of a burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    paid_until: Time,
}

impl RateLimit {
    /// Counts work against the rate. Idle time before `now` earns nothing.
    pub fn charge(&mut self, now: Time, cost: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }

    /// Takes a charge back.
    pub fn refund(&mut self, cost: Duration) {
        self.paid_until = self.paid_until.before(cost);
    }

    /// How far the work has run ahead of the rate.
    pub fn debt(&self, now: Time) -> Duration {
        self.paid_until - now
    }

    /// When there will be no debt.
    pub fn paid_until(&self) -> Time {
        self.paid_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debt_falls_with_time_and_refunds_and_idle_time_is_not_saved() {
        let (mut limit, seconds) = (RateLimit::default(), Duration::from_secs);
        let now = Time(0) + seconds(100);
        (0..3).for_each(|_| limit.charge(now, seconds(2)));
        limit.refund(seconds(1));
        assert_eq!([0, 4, 9].map(|later| limit.debt(now + seconds(later)).as_secs()), [5, 1, 0]);
    }
}
