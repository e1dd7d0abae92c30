//! Spaces the packets to a peer that has asked for that, so that several requests share each.

use super::{Health, Peer};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::{LONGEST_GAP, Outgoing};
use selvedge_types::{Cx, Duration, PeerId, Time};

/// A peer's gap is believed for this long after its last answer.
const GAP_LIFE: Duration = Duration::from_secs(10);

/// Requests that wait for their packets, by when those leave.
pub(super) type Held = BTreeMap<Time, Vec<Outgoing>>;

impl Peer {
    pub(super) fn gap(&self, now: Time) -> Duration {
        if now - self.heard < GAP_LIFE { self.gap } else { Duration::ZERO }
    }
}

impl Health {
    /// Notes the gap on an answer from `peer`.
    pub fn set_gap(&mut self, now: Time, peer: PeerId, gap_ms: u16) {
        if gap_ms > 0 {
            self.gaps_until = now + GAP_LIFE;
        }
        if now < self.gaps_until
            && let Some(record) = self.peers.get_mut(&peer)
        {
            record.gap = Duration::from_millis(gap_ms.into()).min(LONGEST_GAP);
        }
    }

    /// The time that `peer` has asked callers to leave between their packets.
    pub fn gap(&self, now: Time, peer: PeerId) -> Duration {
        let record = (now < self.gaps_until).then(|| self.peers.get(&peer)).flatten();
        record.map_or(Duration::ZERO, |record| record.gap(now))
    }

    /// Takes a place in the next packet for `peer`, and returns when that leaves. Packets are at
    /// `least` so far apart.
    pub fn book(&mut self, now: Time, peer: PeerId, least: Duration) -> Time {
        let is_spaced = now < self.gaps_until || !least.is_zero();
        let record = is_spaced.then(|| self.peers.get_mut(&peer)).flatten();
        let Some(record) = record else { return now };
        if record.departure <= now {
            record.departure = now.max(record.departure + record.gap(now).max(least));
        }
        record.departure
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
