//! Budgets for what clients' links hold. Those that hold most pay for an excess, with their links.

use super::Links;
use super::link::Link;
use crate::wake::Key;
use selvedge_types::net::LinkEvent;
use selvedge_types::{MAX_CHUNK_BYTES, MAX_MESSAGE_BYTES};
use std::time::Instant;

/// A chunk, an argument, and room for all else that a request says.
pub const LARGEST_CLIENT_FRAME: usize = MAX_CHUNK_BYTES + MAX_MESSAGE_BYTES + (64 << 10);
/// A queue up to this size never costs a client its link.
const SHORT_QUEUE_BYTES: usize = 16 << 10;

/// What has arrived of a client's unfinished frames.
pub struct Unfinished {
    pub bytes: usize,
    pub changed: Instant,
}

fn arrived_part(link: &Link) -> usize {
    link.inbox.unfinished() + link.quic.as_ref().map_or(0, |it| it.unfinished())
}

impl Links {
    /// How much has come of frames that have yet to end.
    pub fn arriving(&self) -> usize {
        self.links.values().map(|link| arrived_part(link)).sum()
    }

    /// Keeps unfinished frames to their budget, after the link `key` has been read.
    pub(super) fn limit_unfinished(&mut self, key: Key) {
        let Some(link) = self.links.get_mut(key).filter(|link| link.is_client()) else { return };
        let bytes = arrived_part(link);
        if bytes != link.unfinished.bytes {
            self.unfinished_bytes = self.unfinished_bytes - link.unfinished.bytes + bytes;
            link.unfinished = Unfinished { bytes, changed: self.now };
        }
        while self.unfinished_bytes > self.limits.unfinished_bytes
            && self.close_largest(0, |link| link.unfinished.bytes)
        {}
    }

    /// Keeps the queues to their budget, after the link `key` has been given a frame.
    pub(super) fn limit_queues(&mut self, key: Key) {
        let link = &self.links[key];
        if link.is_client() && link.outbox.bytes() > SHORT_QUEUE_BYTES {
            while self.traffic.queued_bytes > self.limits.queued_bytes
                && self.close_largest(SHORT_QUEUE_BYTES, |link| link.outbox.bytes())
            {}
        }
    }

    /// Closes the links of clients that have stopped in the middle of a frame.
    pub(super) fn close_unfinished(&mut self) {
        let has_stopped = |link: &Link| {
            let since = link.unfinished.changed.max(link.used);
            link.unfinished.bytes > 0 && self.now - since >= self.limits.unfinished
        };
        let stopped = self.links.iter().filter(|(_, link)| has_stopped(link));
        for key in Vec::from_iter(stopped.map(|(key, _)| key)) {
            self.break_off(key, LinkEvent::Broken);
        }
    }

    /// Closes the client's link that has most `bytes`, if that is more than `spared`.
    fn close_largest(&mut self, spared: usize, bytes: impl Fn(&Link) -> usize) -> bool {
        let clients = self.links.iter().filter(|(_, link)| link.is_client());
        let largest = clients.map(|(key, link)| (bytes(link), key)).max();
        let largest = largest.filter(|&(bytes, _)| bytes > spared);
        largest.map(|(_, key)| self.break_off(key, LinkEvent::Broken)).is_some()
    }
}
