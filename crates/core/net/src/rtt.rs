//! How long an answer takes on one path.

use selvedge_types::Duration;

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
