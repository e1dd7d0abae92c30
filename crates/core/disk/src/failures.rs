//! Waiting after a disk failure.

use selvedge_types::disk::DiskError;
use selvedge_types::{Backoff, Cx, Duration, Time};

/// A run of failures, and when to try again.
#[derive(Clone, Debug, Default)]
pub struct Failures {
    failures: u32,
    since: Time,
    /// When to try again.
    pub until: Time,
    /// The last failure of the run.
    pub error: Option<DiskError>,
}

impl Failures {
    /// Records a failure, and says whether it is the first of a run.
    pub fn fail(&mut self, cx: &Cx, first_wait: Duration, error: &DiskError) -> bool {
        if self.failures == 0 {
            self.since = cx.now;
        }
        self.error = Some(error.clone());
        self.until = cx.now + Backoff::new(first_wait, 5).wait(self.failures);
        self.failures = self.failures.saturating_add(1);
        self.failures == 1
    }

    /// Ends the run.
    pub fn succeed(&mut self) {
        *self = Failures::default();
    }

    /// When the run began.
    pub fn since(&self) -> Option<Time> {
        self.is_failing().then_some(self.since)
    }

    /// Whether a run of failed reads has lasted so long that it may never end.
    pub fn is_hopeless(&self, now: Time) -> bool {
        self.since().is_some_and(|since| now - since >= crate::READ_TIMEOUT)
    }

    /// Whether the last try failed.
    pub fn is_failing(&self) -> bool {
        self.failures > 0
    }
}
