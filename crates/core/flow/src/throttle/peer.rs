//! What one peer may be sent, by its last answer and by its silence since.

use super::CircuitBreaker;
use selvedge_types::net::{LONGEST_SEND_INTERVAL, Sender};
use selvedge_types::{Duration, Time};

/// `shed_below` spares the peer's processor, and `send_interval` its machine, which pays for every
/// packet. The circuit breaker spares a peer that can't say anything.
#[derive(Clone, Copy, Debug)]
pub struct Throttle {
    heard: Time,
    shed_below: u16,
    send_interval: Duration,
    /// When the last spaced packet left or will leave.
    departure: Time,
    /// Any answer closes it.
    pub breaker: CircuitBreaker,
}

impl Throttle {
    /// That of a peer that has said nothing, and owes nothing.
    pub const NONE: Throttle = Throttle {
        heard: Time(0),
        shed_below: 0,
        send_interval: Duration::ZERO,
        departure: Time(0),
        breaker: CircuitBreaker::CLOSED,
    };
    /// For how long `shed_below` is believed. After that a request is sent, if only to be refused.
    pub const SHEDS_FOR: Duration = Duration::from_millis(500);
    /// For how long anything else is.
    pub const LIFE: Duration = Duration::from_secs(10);

    /// Takes what an answer says of its `sender`.
    pub fn on_answer(&mut self, now: Time, sender: Sender) {
        let asked = Duration::from_millis(sender.send_interval_ms.into());
        (self.heard, self.breaker) = (now, CircuitBreaker::CLOSED);
        (self.shed_below, self.send_interval) =
            (sender.shed_below, asked.min(LONGEST_SEND_INTERVAL));
    }

    /// When the peer last answered.
    pub fn heard(&self) -> Time {
        self.heard
    }

    /// If the peer was refusing anything, until when that is believed. It must last until the next
    /// answer, which may be a send interval away.
    pub fn sheds_until(&self) -> Option<Time> {
        (self.shed_below > 0).then(|| self.heard + Self::SHEDS_FOR + 2 * self.send_interval)
    }

    /// The least priority that is worth sending.
    pub fn shed_below(&self, now: Time) -> u16 {
        if Some(now) < self.sheds_until() { self.shed_below } else { 0 }
    }

    /// The time that the peer wants between a caller's packets, so that requests share them.
    pub fn send_interval(&self, now: Time) -> Duration {
        if now - self.heard < Self::LIFE { self.send_interval } else { Duration::ZERO }
    }

    /// Takes a place in the next packet, and returns when that leaves. Packets are at `least` so
    /// far apart.
    pub fn book(&mut self, now: Time, least: Duration) -> Time {
        if self.departure <= now {
            self.departure = now.max(self.departure + self.send_interval(now).max(least));
        }
        self.departure
    }

    /// Notes a request whose answer is `due` then. If it is a trial, returns when the next may go.
    pub fn on_sent(&mut self, now: Time, due: Time) -> Option<Time> {
        self.breaker.on_sent(now, due, self.send_interval(now))
    }

    /// The time between trials.
    pub fn trial_interval(&self, now: Time) -> Duration {
        self.breaker.trial_interval(now, self.send_interval(now))
    }
}
