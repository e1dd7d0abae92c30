//! Looks up the peers' throttles. Most of the time none is in force, and that takes no look-up.

use super::Health;
use selvedge_flow::throttle::Throttle;
use selvedge_types::{Duration, PeerId, Time};

impl Health {
    fn throttle(&self, now: Time, peer: PeerId) -> &Throttle {
        let record = (now < self.throttled_until).then(|| self.peers.get(&peer)).flatten();
        record.map_or(&Throttle::NONE, |it| &it.throttle)
    }

    /// The time that `peer` has asked callers to leave between their packets.
    pub fn send_interval(&self, now: Time, peer: PeerId) -> Duration {
        self.throttle(now, peer).send_interval(now)
    }

    /// The least priority that `peer` serves, as far as is known.
    pub fn shed_below(&self, now: Time, peer: PeerId) -> u16 {
        self.throttle(now, peer).shed_below(now)
    }

    /// Whether any peer has lately said that it refuses requests.
    pub fn knows_of_overload(&self, now: Time) -> bool {
        now < self.shedding_until
    }

    /// Whether the last answer from `peer` said so, while some peer still does.
    pub fn was_overloaded(&self, now: Time, peer: PeerId) -> bool {
        self.knows_of_overload(now) && self.throttle(now, peer).sheds_until().is_some()
    }

    /// When `peer`'s circuit breaker lets a trial pass, if it has tripped. A chunk to be `stored`
    /// waits only for a link, so that a peer that has paused does not miss its copy.
    pub fn next_trial(&self, now: Time, peer: PeerId, stored: bool) -> Option<Time> {
        let breaker = &self.throttle(now, peer).breaker;
        breaker.next_trial().filter(|_| breaker.is_link_broken() || !stored)
    }

    /// Takes a place in the next packet for `peer`, and returns when that leaves. Packets are at
    /// `least` so far apart.
    pub fn book(&mut self, now: Time, peer: PeerId, least: Duration) -> Time {
        let is_spaced = !least.is_zero() || !self.send_interval(now, peer).is_zero();
        let record = is_spaced.then(|| self.peers.get_mut(&peer)).flatten();
        record.map_or(now, |record| record.throttle.book(now, least))
    }
}
