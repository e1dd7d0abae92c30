//! Waiting after a disk failure.

use selvedge_types::disk::DiskError;
use selvedge_types::{Cx, Duration, Time};

/// A run of failures, and when to try again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Backoff {
    failures: u32,
    pub until: Time,
    /// The last failure of the run.
    pub error: Option<DiskError>,
}

impl Backoff {
    /// Records a failure, and says whether it is the first of a run.
    pub fn fail(&mut self, cx: &Cx, first_wait: Duration, error: &DiskError) -> bool {
        self.error = Some(error.clone());
        self.until = cx.now + first_wait * (1 << self.failures.min(5));
        self.failures = self.failures.saturating_add(1);
        self.failures == 1
    }

    pub fn succeed(&mut self) {
        *self = Backoff::default();
    }

    pub fn is_failing(&self) -> bool {
        self.failures > 0
    }
}
