//! What an overloaded peer has said that it refuses.

use selvedge_types::{Duration, Time};

/// The least priority that one peer serves, by its last answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct AdmissionThreshold {
    least_priority: u16,
    expires: Time,
}

impl AdmissionThreshold {
    /// For how long it is believed. After that a request is sent, if only to be refused.
    pub const LIFE: Duration = Duration::from_millis(500);

    /// The threshold on an answer. It must last until the next, which may be a `send_interval` away.
    pub fn new(now: Time, least_priority: u16, send_interval: Duration) -> AdmissionThreshold {
        AdmissionThreshold { least_priority, expires: now + Self::LIFE + 2 * send_interval }
    }

    /// When it is no longer believed.
    pub fn expires(&self) -> Time {
        self.expires
    }

    /// The least priority that is worth sending.
    pub fn get(&self, now: Time) -> u16 {
        if now < self.expires { self.least_priority } else { 0 }
    }

    /// Whether the peer was refusing anything, however long ago that was.
    pub fn was_raised(&self) -> bool {
        self.least_priority > 0
    }
}
