//! Ages that count the time for which a machine sleeps, as only its wall clock does.

use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Moment {
        Moment(Instant::now(), SystemTime::now())
    }

    /// A clock that is set can only make it too high.
    pub fn age(self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}
