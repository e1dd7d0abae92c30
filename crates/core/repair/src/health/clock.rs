//! The clock that reports are dated by, which all peers share.
//!
//! A report's age can't be counted from when it came. It may have waited in a link that was cut, or
//! in a peer whose own clock stood still. So each report and each answer carries the sender's
//! reading, and a receiver that is behind moves its clock up to that.

use selvedge_types::{Duration, Time};

/// What the clock shows.
pub type Reading = Duration;

pub struct Clock {
    shown: Reading,
    /// When it showed that, by this process's own clock.
    at: Time,
    /// How far others have moved it on, since that was last asked.
    gained: Duration,
}

impl Clock {
    /// It begins at zero, so that a new process makes nobody's reports look old.
    pub fn new(now: Time) -> Clock {
        Clock { shown: Reading::ZERO, at: now, gained: Duration::ZERO }
    }

    pub fn read(&self, now: Time) -> Reading {
        self.shown.saturating_add(now - self.at)
    }

    /// Another peer's clock has shown `heard`.
    pub fn advance(&mut self, now: Time, heard: Reading) {
        let gained = self.gained.saturating_add(heard.saturating_sub(self.read(now)));
        *self = Clock { shown: self.read(now).max(heard), at: now, gained };
    }

    /// The time that has passed for others since the last call, and not for this process.
    pub fn take_gained(&mut self) -> Duration {
        core::mem::take(&mut self.gained)
    }
}
