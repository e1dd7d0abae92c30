//! Holds requests until their peer's send interval lets a packet go.

use super::Health;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_net::throttle::SendInterval;
use selvedge_types::net::Outgoing;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// Requests that wait for their packets, by when those leave.
pub(super) type Held = BTreeMap<Time, Vec<Outgoing>>;

impl Health {
    /// Notes the send interval on an answer from `peer`.
    pub fn set_send_interval(&mut self, now: Time, peer: PeerId, millis: u16) {
        if millis > 0 {
            self.intervals_until = now + SendInterval::LIFE;
        }
        if now < self.intervals_until
            && let Some(record) = self.peers.get_mut(&peer)
        {
            record.interval.set(Duration::from_millis(millis.into()));
        }
    }

    /// The time that `peer` has asked callers to leave between their packets.
    pub fn send_interval(&self, now: Time, peer: PeerId) -> Duration {
        let record = (now < self.intervals_until).then(|| self.peers.get(&peer)).flatten();
        record.map_or(Duration::ZERO, |record| record.interval.get(now))
    }

    /// Takes a place in the next packet for `peer`, and returns when that leaves. Packets are at
    /// `least` so far apart.
    pub fn book(&mut self, now: Time, peer: PeerId, least: Duration) -> Time {
        let is_spaced = now < self.intervals_until || !least.is_zero();
        let record = is_spaced.then(|| self.peers.get_mut(&peer)).flatten();
        record.map_or(now, |record| record.interval.book(now, least))
    }

    /// Sends a request at its `departure`.
    pub fn dispatch(&mut self, cx: &mut Cx, departure: Time, request: Outgoing) {
        self.release(cx);
        if departure > cx.now {
            cx.mark("router-holds-for-packet");
            self.held.entry(departure).or_default().push(request);
        } else {
            cx.out.sends.push(request);
        }
    }

    /// Sends the requests whose time has come.
    pub fn release(&mut self, cx: &mut Cx) {
        while let Some(packet) = self.held.first_entry().filter(|it| *it.key() <= cx.now) {
            cx.out.sends.extend(packet.remove());
        }
    }

    pub fn next_departure(&self) -> Time {
        self.held.first_key_value().map_or(Time::NEVER, |(&at, _)| at)
    }
}
