//! What became of a caller's operations between two adjustments of its window.

use super::Served;
use selvedge_net::BUSY;
use selvedge_types::{Duration, Time};

/// A period lasts this long, and until so many operations have been served.
const LEAST_TIME: Duration = Duration::from_millis(200);
const LEAST_SERVED: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Period {
    pub began: Time,
    pub offered: u32,
    pub served: u32,
    /// Sums over those that were served.
    round_trips: Duration,
    lateness: Duration,
    common: Duration,
    delays: Duration,
    own_delays: Duration,
    /// For each group of peers, by how many its late answers outnumber the others.
    votes: [i16; 32],
}

impl Period {
    pub fn count(&mut self, served: Served, lateness: Duration, most: Duration, is_late: bool) {
        self.common += lateness.min(most);
        self.served += 1;
        self.round_trips += served.round_trip;
        self.lateness += lateness;
        self.delays += served.delay;
        self.own_delays += served.own_delay;
        let vote = &mut self.votes[served.by.0 as usize % self.votes.len()];
        *vote = vote.saturating_add(if is_late { 1 } else { -1 });
    }

    /// Begins the next period and gives this one, if it is over.
    pub fn end(&mut self, now: Time) -> Option<Period> {
        (now - self.began >= LEAST_TIME && self.served >= LEAST_SERVED)
            .then(|| core::mem::replace(self, Period { began: now, ..Period::default() }))
    }

    /// Operations served a second, in a period that has `ended` then.
    pub fn rate(&self, ended: Time) -> f64 {
        f64::from(self.served) / (ended - self.began).as_secs_f64()
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trips / self.served
    }

    pub fn lateness(&self) -> Duration {
        self.lateness / self.served
    }

    /// The lateness, with a limit on what each answer counts for.
    pub fn common_lateness(&self) -> Duration {
        self.common / self.served
    }

    pub fn delay(&self) -> Duration {
        self.delays / self.served
    }

    /// Whether the caller's host had over twice the delay of those that answered, which had no queues.
    pub fn is_delay_own(&self) -> bool {
        let others = self.delays.saturating_sub(self.own_delays);
        self.own_delays > 2 * others && others <= BUSY * self.served
    }

    /// Whether over a third of the peers that answered were mostly late. A hot one has its own bar.
    pub fn is_lateness_common(&self) -> bool {
        let count = |sign| self.votes.iter().filter(|vote| vote.signum() == sign).count();
        2 * count(1) > count(-1)
    }
}
