//! Spaces the packets to a peer that has asked for that, so that several requests share each.

use selvedge_types::net::LONGEST_GAP;
use selvedge_types::{Duration, Time};

/// The time that one peer wants between a caller's packets.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendInterval {
    asked: Duration,
    expires: Time,
    /// When the last spaced packet left or will leave.
    departure: Time,
}

impl SendInterval {
    /// It is believed for this long after the peer's last answer.
    pub const LIFE: Duration = Duration::from_secs(10);

    /// The peer has answered.
    pub fn renew(&mut self, now: Time) {
        self.expires = now + Self::LIFE;
    }

    /// Takes the peer's request.
    pub fn set(&mut self, asked: Duration) {
        self.asked = asked.min(LONGEST_GAP);
    }

    /// The interval in force.
    pub fn get(&self, now: Time) -> Duration {
        if now < self.expires { self.asked } else { Duration::ZERO }
    }

    /// Takes a place in the next packet, and returns when that leaves. Packets are at `least` so
    /// far apart.
    pub fn book(&mut self, now: Time, least: Duration) -> Time {
        if self.departure <= now {
            self.departure = now.max(self.departure + self.get(now).max(least));
        }
        self.departure
    }
}
