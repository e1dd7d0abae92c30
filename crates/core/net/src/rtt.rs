//! How long an answer takes on one path.

use selvedge_types::spans::MEMORY;
use selvedge_types::{Duration, Time};

/// The smoothed round trip, its variation and its minimum, as in RFC 9002.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RttEstimator {
    min: Option<Duration>,
    smoothed: Duration,
    variation: Duration,
}

impl RttEstimator {
    /// Takes one measurement.
    pub fn update(&mut self, sample: Duration) {
        // The first may have waited for a handshake, so one that is far shorter starts afresh.
        if self.min.is_none_or(|min| sample < min / 2) {
            (self.smoothed, self.variation) = (sample, sample / 4);
        } else {
            self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
            self.smoothed = (7 * self.smoothed + sample) / 8;
        }
        self.min = Some(self.min.map_or(sample, |min| min.min(sample)));
    }

    /// The shortest round trip so far.
    pub fn min(&self) -> Option<Duration> {
        self.min
    }

    /// The usual round trip of late.
    pub fn smoothed(&self) -> Option<Duration> {
        self.min.map(|_| self.smoothed)
    }

    /// The time after which an answer is late.
    pub fn timeout(&self) -> Option<Duration> {
        self.min.map(|_| self.smoothed + 4 * self.variation)
    }
}

/// The round trip to a site without its queues, which follows a change of route.
#[derive(Clone, Copy, Debug)]
pub struct BaseRtt {
    estimate: Option<Duration>,
    measured: Time,
    /// When the first answer came, for as long as every timed request was sent before then. Those
    /// waited for a handshake, and a site that seems far for that reason would not be asked again.
    rough_since: Option<Time>,
    /// Whether somebody else keeps measuring it.
    is_told: bool,
}

impl BaseRtt {
    /// Before any measurement.
    pub const UNKNOWN: BaseRtt = BaseRtt {
        estimate: None,
        measured: Time(0),
        rough_since: Some(Time::NEVER),
        is_told: false,
    };

    /// Takes one measurement, and gives how much longer it is than the estimate.
    pub fn update(&mut self, now: Time, sample: Duration) -> Duration {
        // Queues, pauses and handshakes only ever add time, so the estimate falls at once and
        // rises slowly.
        let known = self.estimate.unwrap_or(sample).min(sample);
        let step = (sample - known).min(known / 4) / 32;
        self.rough_since =
            self.rough_since.map(|first| first.min(now)).filter(|&first| now <= first + sample);
        (self.estimate, self.measured) = (Some(known + step), now);
        sample - known
    }

    /// Takes the shortest round trip that the path table has seen.
    pub fn tell(&mut self, shortest: Duration) {
        self.estimate = Some(self.estimate.map_or(shortest, |it| it.min(shortest)));
        self.is_told = true;
    }

    /// The estimate, once there is one.
    pub fn get(&self) -> Option<Duration> {
        self.estimate
    }

    /// Whether it should be measured again.
    pub fn is_unsure(&self, now: Time) -> bool {
        !self.is_told && (self.rough_since.is_some() || now - self.measured > MEMORY)
    }
}

/// How much longer than their [`BaseRtt`] answers take. Under load that rises, so that hedges don't
/// add to the load.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    mean: Duration,
    deviation: Duration,
}

impl Lateness {
    /// Takes one measurement, and gives it as counted: an outlier is cut short.
    pub fn update(&mut self, sample: Duration) -> Duration {
        let sample = sample.min(4 * (self.mean + self.deviation) + Duration::from_millis(4));
        self.deviation = (31 * self.deviation + sample.abs_diff(self.mean)) / 32;
        self.mean = (31 * self.mean + sample) / 32;
        sample
    }

    /// The usual lateness.
    pub fn mean(&self) -> Duration {
        self.mean
    }

    /// What few answers exceed.
    pub fn limit(&self) -> Duration {
        self.mean + 4 * self.deviation
    }
}
