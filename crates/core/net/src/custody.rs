//! What this process has lately passed on, in case the next peer does not take it.

use crate::Forward;
use crate::ends::Ends;
use alloc::{collections::VecDeque, vec::Vec};
use selvedge_types::net::Endpoint;
use selvedge_types::spans::RECENT;
use selvedge_types::{Bytes, Duration, PeerId, Time};

/// An end has been passed over by this time, if it is going to be.
const HELD_FOR: Duration = Duration::from_secs(3);
const MOST_BYTES: usize = 32 << 20;
/// What a held frame takes beyond its own bytes, roughly.
const OVERHEAD: usize = 256;
/// A link that brings no acknowledgement has been given up by this time.
const SENDERS_KEPT_FOR: Duration = Duration::from_secs(6);
const MOST_SENDERS: usize = 8192;

/// A frame that has been given to a trunk's end.
#[derive(Clone)]
pub struct Held {
    pub sent: Time,
    pub end: PeerId,
    pub forward: Forward,
    pub body: Bytes,
}

impl Held {
    fn size(&self) -> usize {
        self.forward.head.len() + self.body.len() + OVERHEAD
    }
}

#[derive(Clone, Default)]
pub struct Custody {
    held: VecDeque<Held>,
    bytes: usize,
    review_at: Time,
    /// When a frame was passed to its receiver, who that is, and whose frame it was.
    senders: VecDeque<(Time, PeerId, Endpoint)>,
}

impl Custody {
    pub fn hold(&mut self, ends: &Ends, held: Held) {
        if self.held.is_empty() {
            self.review_at = held.sent + RECENT;
        }
        self.bytes += held.size();
        self.held.push_back(held);
        while let Some(old) =
            self.held.pop_front_if(|it| self.bytes > MOST_BYTES || ends.has_taken(it.end, it.sent))
        {
            self.bytes -= old.size();
        }
    }

    /// The frames that `end` may have swallowed, oldest first.
    pub fn reclaim(&mut self, ends: &Ends, end: PeerId) -> Vec<Held> {
        let is_swallowed = |it: &Held| it.end == end && !ends.has_taken(end, it.sent);
        let swallowed = self.held.iter().filter(|it| is_swallowed(it)).cloned().collect();
        self.keep(|it| it.end != end);
        swallowed
    }

    /// Lets go of what it can.
    pub fn review(&mut self, now: Time, ends: &Ends) {
        self.review_at = now + RECENT;
        self.keep(|it| now - it.sent < HELD_FOR && !ends.has_taken(it.end, it.sent));
    }

    fn keep(&mut self, keep: impl Fn(&Held) -> bool) {
        self.held.retain(keep);
        self.bytes = self.held.iter().map(Held::size).sum();
    }

    pub fn deadline(&self) -> Time {
        if self.held.is_empty() { Time::NEVER } else { self.review_at }
    }

    /// Notes that a frame of `sender`'s was passed to its `receiver`.
    pub fn delivered(&mut self, now: Time, receiver: PeerId, sender: Endpoint) {
        while self.senders.len() >= MOST_SENDERS
            || self.senders.front().is_some_and(|(at, ..)| now - *at > SENDERS_KEPT_FOR)
        {
            self.senders.pop_front();
        }
        self.senders.push_back((now, receiver, sender));
    }

    /// Those whose frames may have been lost with the link to `receiver`.
    pub fn take_senders(&mut self, now: Time, receiver: PeerId) -> Vec<Endpoint> {
        let mut senders = Vec::new();
        self.senders.retain(|&(at, to, sender)| {
            senders.extend((to == receiver && now - at <= SENDERS_KEPT_FOR).then_some(sender));
            to != receiver
        });
        senders.sort_unstable();
        senders.dedup();
        senders
    }
}
