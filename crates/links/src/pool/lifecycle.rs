//! Opening and closing links.

use super::link::{Link, Phase, Socket};
use super::{Arrival, Failed, Links};
use crate::probes::Trial;
use crate::stream::{self, Stream};
use crate::wake::Key;
use crate::wire::{Outbox, Signal};
use selvedge_types::net::{Endpoint, LinkEvent, subscriber};
use slotmap::Key as _;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

/// The least time from a failure to the next dial of the same address.
const REST: Duration = Duration::from_millis(20);
/// How long TCP may take to connect. Its backoff has retried twice by then.
const CONNECT: Duration = Duration::from_millis(3500);
/// How long a handshake or a close may take, which allows for a paused process.
pub const EXCHANGE: Duration = Duration::from_secs(10);
/// How often quiet links are looked for.
const SWEEP: Duration = Duration::from_secs(5);
/// Even a crowded pool keeps a link that was used this recently, since an answer may be due.
const RECENT: Duration = Duration::from_secs(10);
/// How long a failure is remembered.
const MEMORY: Duration = Duration::from_secs(60);
const ACCEPTS_PER_ROUND: usize = 32;

impl Links {
    /// Opens a link to a peer, and routes its frames there.
    pub(super) fn dial(&mut self, to: Endpoint) -> Option<Key> {
        let Endpoint::Peer(address) = to else { return None };
        if !self.make_room() {
            self.traffic.frames_dropped += 1;
            self.arrivals.push(Arrival::Link { to, event: LinkEvent::Broken });
            return None;
        }
        self.traffic.dials += 1;
        let is_narrow = self.quirks.is_narrow(to);
        let mut dial = stream::dial(address, is_narrow);
        if let Some(&twin) = self.twins.get(&address) {
            let was_open = self.failed.get(&to).is_some_and(|failed| failed.was_open);
            dial = stream::either(dial, stream::dial(twin, is_narrow), was_open);
        }
        let key = self.insert(Socket::Resting(dial), Some(to));
        self.routes.insert(to, key);
        match self.failed.get(&to).map(|failed| failed.at + REST) {
            Some(rested) if rested > self.now => self.set_deadline(key, Some(rested)),
            _ => self.time_up(key),
        }
        Some(key)
    }

    pub(super) fn accept(&mut self) {
        let waker = self.woken.waker(Key::null());
        let cx = &mut Context::from_waker(&waker);
        for _ in 0..ACCEPTS_PER_ROUND {
            let Some(listening) = &self.listening else { return };
            let Poll::Ready(accepted) = listening.listener.poll_accept(cx) else { return };
            let config = listening.config.clone();
            let (stream, from) = match accepted {
                Ok(_) if !self.make_room() => continue,
                Ok((socket, from)) => (Stream::accepted(socket, config), from),
                Err(error) => {
                    // Out of files, most likely. Trying again at once would spin.
                    tracing::debug!(%error, "can't accept a link");
                    self.next_sweep = self.next_sweep.min(self.now + 5 * REST);
                    return;
                }
            };
            if let Ok(stream) = stream {
                let key = self.insert(Socket::Open(Box::new(stream)), None);
                self.set_deadline(key, Some(self.now + self.limits.handshake));
                self.ready.push(key);
                self.links[key].source = Some(subscriber(from.ip()));
            }
        }
        self.ready.push(Key::null());
    }

    fn insert(&mut self, socket: Socket, to: Option<Endpoint>) -> Key {
        let opened = self.happening();
        let link = |key| Box::new(Link::new(socket, self.woken.waker(key), to, opened, self.now));
        self.links.insert_with_key(link)
    }

    pub(super) fn set_deadline(&mut self, key: Key, deadline: Option<Instant>) {
        let Some(link) = self.links.get_mut(key) else { return };
        if let Some(old) = std::mem::replace(&mut link.deadline, deadline) {
            self.deadlines.remove(&(old, key));
        }
        self.deadlines.extend(deadline.map(|at| (at, key)));
    }

    pub(super) fn expire(&mut self) {
        while let Some(&(_, key)) = self.deadlines.first().filter(|(at, _)| *at <= self.now) {
            self.time_up(key);
        }
        if self.next_sweep <= self.now {
            self.next_sweep = self.now + SWEEP;
            self.sweep();
            // A listener that has failed is woken by nothing else.
            self.ready.push(Key::null());
        }
    }

    fn time_up(&mut self, key: Key) {
        let link = &mut self.links[key];
        match std::mem::replace(&mut link.socket, Socket::Lent) {
            Socket::Resting(dial) => {
                link.socket = Socket::Dialling(dial);
                // Its segments are small, so it must not be the one that finds a cut healed.
                let is_on_trial = link.endpoint.is_some_and(|to| self.quirks.is_on_trial(to));
                let patience = if is_on_trial { Trial::LASTS } else { CONNECT };
                self.set_deadline(key, Some(self.now + patience));
                self.ready.push(key);
            }
            _ => self.break_off(key, LinkEvent::Broken),
        }
    }

    /// Closes the links of removed peers, idle links, and the quietest of too many.
    fn sweep(&mut self) {
        let now = self.now;
        self.failed.retain(|_, failed| now - failed.at < MEMORY);
        self.stage = Vec::new();
        self.probed.drain();
        self.close_unfinished();
        self.review_quirks();
        let (mut removed, mut quiet) = (Vec::new(), Vec::new());
        for (key, link) in &mut self.links {
            if let Socket::Open(stream) = &mut link.socket {
                stream.check_idle();
            }
            let Some(remote) = link.remote.as_ref().filter(|_| link.deadline.is_none()) else {
                continue;
            };
            if remote.name.as_ref().is_some_and(|name| (self.is_removed)(name)) {
                removed.push(key);
            } else if now - link.used >= RECENT.min(self.limits.idle) && link.outbox.bytes() == 0 {
                link.outbox.shrink();
                quiet.push((link.used, key));
            }
        }
        for key in removed {
            self.set_deadline(key, Some(now + SWEEP));
        }
        quiet.sort_unstable();
        let excess = self.links.len().saturating_sub(self.limits.links);
        for (rank, (used, key)) in quiet.into_iter().enumerate() {
            if rank < excess || now - used >= self.limits.idle {
                self.retire(key);
            }
        }
    }

    /// Starts a close that loses no frame in either direction.
    pub(super) fn retire(&mut self, key: Key) {
        self.unroute(key);
        let link = &mut self.links[key];
        if link.phase == Phase::InUse {
            link.phase = Phase::Draining;
            let deadline = link.deadline.unwrap_or(self.now + EXCHANGE);
            self.set_deadline(key, Some(deadline));
        }
        self.touch(key);
    }

    /// Tells the other end why it is turned away.
    pub(super) fn refuse(&mut self, key: Key, cause: String) {
        self.turn_away(key, &cause, &Signal::Refuse(cause.clone()));
    }

    /// Sends a last signal, and takes nothing more from the other end.
    pub(super) fn turn_away(&mut self, key: Key, cause: &str, last: &Signal) {
        self.note_rejection(key, cause);
        self.report(key, LinkEvent::Broken);
        self.unroute(key);
        self.end_quic(key);
        let link = &mut self.links[key];
        self.traffic.queued_bytes -= link.outbox.bytes();
        link.outbox = Outbox::default();
        link.outbox.signal(last);
        link.phase = Phase::Refusing;
        self.set_deadline(key, Some(self.now + Duration::from_secs(1)));
        self.touch(key);
    }

    /// Tells people of a rejected dial, once for each cause. Outsiders can't fill the log.
    pub(super) fn note_rejection(&mut self, key: Key, cause: &str) {
        self.traffic.rejected += 1;
        let link = &self.links[key];
        let Some(endpoint @ Endpoint::Peer(to)) = link.endpoint else {
            return tracing::debug!(cause, "refused a link");
        };
        let fresh = Failed { at: self.now, site: None, cause: None, was_open: false };
        let known = &mut self.failed.entry(endpoint).or_insert(fresh).cause;
        if known.as_deref() != Some(cause) {
            *known = Some(cause.into());
            self.arrivals.push(Arrival::Rejected { to, cause: cause.into() });
        }
    }

    /// Closes a link at once, and tells the core that frames may have been lost.
    pub(super) fn break_off(&mut self, key: Key, event: LinkEvent) {
        self.report(key, event);
        self.remove(key);
    }

    fn report(&mut self, key: Key, event: LinkEvent) {
        let Some(link) = self.links.get(key).filter(|link| link.phase != Phase::Refusing) else {
            return;
        };
        let Some(to) = link.endpoint else { return };
        self.traffic.broken += 1;
        if link.dialled && !link.has_connected {
            self.quirks.on_unreachable(to);
        }
        let mut site = link.site().cloned();
        if let Endpoint::Peer(_) = to {
            let fresh = Failed { at: self.now, site: None, cause: None, was_open: false };
            let failed = self.failed.entry(to).or_insert(fresh);
            site = site.or(failed.site.take());
            failed.site.clone_from(&site);
            failed.was_open |= link.remote.is_some();
            // A link that was open is dialled again at once, to learn whether the peer is dead.
            failed.at = if link.remote.is_some() { self.now - REST } else { self.now };
        }
        let arrival = Arrival::Link { to, event };
        let Some(shaper) = &mut self.shaper else { return self.arrivals.push(arrival) };
        let path = shaper.path(to, site.as_ref());
        let trips = if event == LinkEvent::Refused { 2 } else { 1 };
        if !path.cut {
            shaper.hold(link.emulated.last_due.max(self.now + trips * path.one_way), arrival);
        }
    }

    pub(super) fn remove(&mut self, key: Key) {
        self.unroute(key);
        self.set_deadline(key, None);
        self.end_quic(key);
        let Some(link) = self.links.remove(key) else { return };
        self.traffic.queued_bytes -= link.outbox.bytes();
        self.unfinished_bytes -= link.unfinished.bytes;
        if let Some(&next) = link.endpoint.and_then(|endpoint| self.routes.get(&endpoint)) {
            self.touch(next);
        }
    }

    fn unroute(&mut self, key: Key) {
        let endpoint = self.links.get(key).and_then(|link| link.endpoint);
        if let Some(endpoint) = endpoint.filter(|to| self.routes.get(to) == Some(&key)) {
            self.routes.remove(&endpoint);
        }
    }
}
