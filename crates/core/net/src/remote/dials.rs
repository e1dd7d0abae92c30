//! A budget for the links that a process of a large fabric opens while hosts are late.
//!
//! A handshake costs as much as some dozen frames. A site that comes back needs thousands, and all at
//! once they would silence its hosts for longer than any pause.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use selvedge_types::net::{LATE, Outgoing};
use selvedge_types::{Duration, PeerId, Table, Time};

/// A dial has ended within this time, and frames wait no longer for one to begin.
const DIAL_LIFE: Duration = Duration::from_secs(5);
/// A link for which this much waits is worth its handshake.
const MOST_BYTES: usize = 256 << 10;

#[derive(Clone)]
struct Wanted {
    peer: PeerId,
    since: Time,
    frames: Vec<Outgoing>,
    bytes: usize,
}

#[derive(Clone, Default)]
pub struct Dials {
    wanted: VecDeque<Wanted>,
    /// When each recent dial began.
    begun: Table<PeerId, Time>,
    next: Time,
}

impl Dials {
    pub fn is_empty(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Whether frames for `peer` wait for its turn.
    pub fn holds(&self, peer: PeerId) -> bool {
        self.wanted.iter().any(|it| it.peer == peer)
    }

    /// Whether its silence may be the budget's doing.
    pub fn awaits(&self, now: Time, peer: PeerId) -> bool {
        self.holds(peer) || now < self.next && self.has_begun(now, peer)
    }

    pub fn has_begun(&self, now: Time, peer: PeerId) -> bool {
        self.begun.get(&peer).is_some_and(|&at| now - at < DIAL_LIFE)
    }

    /// Keeps a frame back. Returns whether its link should be opened out of turn.
    pub fn hold(&mut self, now: Time, peer: PeerId, send: Outgoing) -> bool {
        let place = self.wanted.iter().position(|it| it.peer == peer).unwrap_or_else(|| {
            self.wanted.push_back(Wanted { peer, since: now, frames: Vec::new(), bytes: 0 });
            self.wanted.len() - 1
        });
        let wanted = &mut self.wanted[place];
        wanted.bytes += send.frame.size();
        wanted.frames.push(send);
        wanted.bytes > MOST_BYTES
    }

    /// The link to `peer` is open, or is about to be dialled. Gives the frames that waited for that.
    pub fn release(&mut self, now: Time, peer: PeerId) -> Vec<Outgoing> {
        if !self.has_begun(now, peer) {
            self.begun.retain(|_, at| now - *at < DIAL_LIFE);
            self.begun.insert(peer, now);
        }
        let place = self.wanted.iter().position(|it| it.peer == peer);
        place.and_then(|place| self.wanted.remove(place)).map_or_else(Vec::new, |it| it.frames)
    }

    /// The peer whose turn has come. The next turn follows from the `delay` of an exchange with it.
    pub fn take_turn(&mut self, now: Time, delay: impl Fn(PeerId) -> Duration) -> Option<PeerId> {
        let peer = self.wanted.front().filter(|_| now >= self.next)?.peer;
        self.rest(now, delay(peer));
        Some(peer)
    }

    /// Gives `peer` a turn that nobody waits for, on behalf of a frame that has another way.
    pub fn take_spare_turn(&mut self, now: Time, peer: PeerId, delay: Duration) -> bool {
        if self.has_begun(now, peer) {
            return true;
        }
        let is_spare = self.wanted.is_empty() && now >= self.next;
        if is_spare {
            self.rest(now, delay.max(2 * LATE));
            self.release(now, peer);
        }
        is_spare
    }

    fn rest(&mut self, now: Time, delay: Duration) {
        self.next = now + super::rest(delay.max(LATE / 2));
    }

    /// Drops the frames of a peer whose turn has not come in time.
    pub fn pop_overdue(&mut self, now: Time) -> Option<PeerId> {
        self.wanted.pop_front_if(|it| now - it.since >= DIAL_LIFE).map(|it| it.peer)
    }

    pub fn deadline(&self) -> Time {
        if self.wanted.is_empty() { Time::NEVER } else { self.next }
    }
}
