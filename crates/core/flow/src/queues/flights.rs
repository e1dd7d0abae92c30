//! The parts under way: what they count for, when they are overdue, and what their arrival shows.

use super::{Arrival, Flight, Flow, PartId, Path, Stage};
use crate::cross_traffic::CrossTraffic;
use crate::destination::{Destination, FAR};
use crate::window::{Class, Sample, Window};
use alloc::vec::Vec;
use selvedge_types::net::{LONGEST_STALL, WIDE_AREA};
use selvedge_types::spans::{QUEUE, STALLED};
use selvedge_types::{Duration, PeerId, Time};

/// Until a path is measured, it is given the time that 1 Mbit/s needs.
pub(super) const SLOWEST_BYTE: Duration = Duration::from_micros(8);
/// Unless a small chunk is announced, so much of its time is put down to its disk.
const DISK_TIME: Duration = Duration::from_millis(300);
/// A part that is this old says nothing more of its window.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// The parts under way are looked through at most this often.
const REVIEW: Duration = Duration::from_millis(10);
/// A near destination is fast for `FAST_FOR` after it has carried this many bytes a second.
const FAST_RATE: f64 = 25e6;
const FAST_FOR: Duration = Duration::from_secs(30);

impl Flow {
    /// Notes a part of about `bytes` that was asked for. It counts until it is `overdue`.
    pub fn ask(
        &mut self,
        now: Time,
        id: PartId,
        to: Destination,
        stage: Stage,
        bytes: u32,
        overdue: Time,
    ) {
        self.forget(id);
        self.take_pass(now, to, stage);
        let path = self.path(to);
        path.sent = now;
        if path.account.total() == 0 {
            path.owes_since = now;
        }
        let bytes = u64::from(bytes);
        let totals = [self.path(to).account.total() + bytes, self.lines[to.line()].total() + bytes];
        let (charged, held) = ([Some(overdue); 2], Some(Duration::ZERO));
        let (sent, delivered) = (now, self.delivered[to.line()]);
        let flight = Flight {
            to,
            stage,
            bytes,
            sent,
            totals,
            delivered,
            charged,
            is_sure: false,
            held,
            excused: Duration::ZERO,
        };
        self.enter(id, flight);
    }

    /// Notes a part that is certain to travel. Returns when it is overdue.
    pub fn launch(
        &mut self,
        now: Time,
        id: PartId,
        to: Destination,
        stage: Stage,
        bytes: u32,
    ) -> Time {
        // That brings a review of all parts, and repair has hundreds of small ones under way.
        let review_at = if self.class == Class::Background { Time::NEVER } else { now };
        self.ask(now, id, to, stage, bytes, review_at);
        self.assure(now, id, bytes, Duration::ZERO)
    }

    /// The other end says that it has sent the part, after it had `held` the request so long.
    pub fn on_announced(&mut self, now: Time, id: PartId, bytes: u32, held: Duration) {
        if let Some(&Flight { to, sent, .. }) = self.flights.get(&id) {
            self.path(to).baseline.update(now, sent, (now - sent).saturating_sub(held));
            self.assure(now, id, bytes, held);
        }
    }

    /// The time that this part takes will say nothing of the path, unless it is announced yet.
    pub fn disregard(&mut self, id: PartId) {
        self.flights.get_mut(&id).into_iter().for_each(|flight| flight.held = None);
    }

    /// This part has probably `waited` so long for processors, which says nothing of the line.
    pub fn excuse(&mut self, id: PartId, waited: Duration) {
        self.flights.get_mut(&id).into_iter().for_each(|flight| flight.excused = waited);
    }

    fn assure(&mut self, now: Time, id: PartId, bytes: u32, held: Duration) -> Time {
        let Some(mut flight) = self.forget(id) else { return now };
        flight.totals = flight.totals.map(|total| total - flight.bytes + u64::from(bytes));
        (flight.bytes, flight.is_sure, flight.held) = (bytes.into(), true, Some(held));
        let overdue = now + stall(&self.paths[&flight.to].account.window, flight.totals[1]);
        // A peer that has stopped must not hold up the others for as long.
        let on_line = now
            + STALLED / 2
            + 2 * self.lines[flight.to.line()].window.taken().unwrap_or(STALLED / 4);
        flight.charged = [Some(overdue), Some(on_line.min(overdue))];
        self.enter(id, flight);
        overdue
    }

    fn enter(&mut self, id: PartId, flight: Flight) {
        self.path(flight.to).account.in_flight[flight.stage as usize] += flight.bytes;
        self.lines[flight.to.line()].in_flight[flight.stage as usize] += flight.bytes;
        self.review_at = flight.charged.into_iter().flatten().fold(self.review_at, Time::min);
        self.flights.insert(id, flight);
    }

    pub(super) fn forget(&mut self, id: PartId) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        let [on_path, on_line] = flight.charged.map(|it| it.map_or(0, |_| flight.bytes));
        self.path(flight.to).account.in_flight[flight.stage as usize] -= on_path;
        self.lines[flight.to.line()].in_flight[flight.stage as usize] -= on_line;
        Some(flight)
    }

    /// A part has arrived.
    pub fn on_arrived(&mut self, now: Time, id: PartId, arrival: Arrival) {
        let flight = self.forget(id);
        self.stragglers.on_arrived(now, id, flight.as_ref().map(|it| (it.to, it.sent)));
        let Some(flight) = flight else { return };
        let Flight { to, sent, totals, delivered, held, bytes: charged, is_sure, .. } = flight;
        (self.line_moved, self.latest_arrived) = (now, self.latest_arrived.max(sent));
        self.path(to).arrived = now;
        let size = match arrival {
            Arrival::Part => charged,
            Arrival::Whole(size) | Arrival::AmongSmall(size) => size.into(),
        };
        self.delivered[to.line()] += size;
        let Some(held) = held else { return };
        let [total, on_line] = totals.map(|total| total - charged + size);
        // Parts pass each other on a line, so what was under way flatters it. That lets a window
        // open quickly, but would keep a standing queue long.
        let delivered = self.delivered[to.line()] - delivered;
        let on_line =
            if self.backlog.is_full(now) { delivered } else { on_line.min(2 * delivered) };
        let is_telling = match arrival {
            Arrival::Part => size >= self.unit || self.class == Class::Background,
            Arrival::Whole(size) => !self.is_small(size),
            Arrival::AmongSmall(_) => true,
        };
        let sharers = if to.line() == FAR { self.sharers } else { 1 };
        let mut taken = (now - sent).saturating_sub(held);
        let base = self.path(to).baseline.update(now, sent, taken);
        if taken > base + flight.excused + QUEUE {
            self.last_queued[to.line()] = Some(now);
        }
        let path = self.path(to);
        if !is_telling {
            return;
        } else if matches!(arrival, Arrival::AmongSmall(_)) && !is_sure {
            taken = taken.saturating_sub(DISK_TIME).max(base);
        }
        taken = taken.saturating_sub(flight.excused).max(base);
        path.delay = (path.delay + (taken - base)) / 2;
        path.moved = (now, path.moved.1.max(sent));
        let fall = core::mem::replace(&mut path.last_taken, taken).saturating_sub(taken);
        path.jitter = (7 * path.jitter + fall) / 8;
        let probed = path.cross_traffic.as_ref().map(|it| it.part_jitter());
        let jitter = path.jitter.max(probed.unwrap_or_default());
        let sample = Sample { sent, taken, total, on_line, base, jitter, sharers, bytes: size };
        path.account.window.update(now, sample);
        path.cross_traffic.iter().for_each(|it| path.account.window.limit(it.limit(now)));
        if base < WIDE_AREA && total as f64 >= FAST_RATE * taken.max(2 * WIDE_AREA).as_secs_f64() {
            path.fast_until = now + FAST_FOR;
        }
        if self.bottlenecks[to.line()].is_shared(now, to, taken - base) {
            self.lines[to.line()].window.update(now, Sample { total: on_line, ..sample });
        }
    }

    /// Whether background work, which has more for `to` than there is room for, should probe it now.
    pub fn take_probe(&mut self, now: Time, to: Destination) -> bool {
        let is_wanted = self.class == Class::Background && to.line() == FAR;
        let path = self.paths.get_mut(&to).filter(|_| is_wanted && self.queued.contains(&to));
        path.is_some_and(|it| {
            it.cross_traffic.get_or_insert_with(|| CrossTraffic::new(now).into()).take_probe(now)
        })
    }

    /// A probe that was `sent` then has been answered.
    pub fn on_probe(&mut self, now: Time, from: Destination, sent: Time) {
        if let Some(Path { cross_traffic: Some(it), account, baseline, .. }) =
            self.paths.get_mut(&from)
        {
            it.find_distance(now, sent).into_iter().for_each(|distance| baseline.raise(distance));
            it.sharers = self.sharers.into();
            it.on_probe(now, sent, account.window.size());
            account.window.limit(it.limit(now));
        }
    }

    /// Whether any part of `request` at `peer` has yet to arrive.
    pub fn is_owed(&self, request: u64, peer: PeerId) -> bool {
        self.flights.range((request, peer, 0)..=(request, peer, u32::MAX)).next().is_some()
    }

    /// No more will come of the parts of `request` at `peer`.
    pub fn cancel(&mut self, request: u64, peer: PeerId) {
        let parts = (request, peer, 0)..=(request, peer, u32::MAX);
        while let Some(id) = self.flights.range(parts.clone()).next().map(|(&id, _)| id) {
            self.forget(id);
        }
    }

    /// The link to `peer` was refused or has broken, so its parts take no more room from others.
    pub fn on_broken(&mut self, peer: PeerId) {
        self.write_off(|at, _| at == peer);
    }

    /// Stops counting the parts that are lost. They stay listed, since an upload resumes from them.
    pub(super) fn write_off(&mut self, is_lost: impl Fn(PeerId, Destination) -> bool) {
        let lost = self.flights.iter().filter(|&(&(_, peer, _), it)| is_lost(peer, it.to));
        for id in lost.map(|(&id, _)| id).collect::<Vec<_>>() {
            let flight = self.forget(id).expect("it was just listed");
            self.flights.insert(id, Flight { charged: [None; 2], held: None, ..flight });
        }
    }

    /// Where the first part of `request` at `peer` begins that has not arrived.
    pub fn first_missing(&self, request: u64, peer: PeerId) -> Option<u32> {
        let mut flights = self.flights.range((request, peer, 0)..=(request, peer, u32::MAX));
        flights.next().map(|(&(_, _, offset), _)| offset)
    }

    /// Until when the parts of `request` at `peer` count as queued or moving, if any is under way.
    pub fn overdue(&mut self, now: Time, request: u64, peer: PeerId) -> Option<Time> {
        self.review(now);
        let flights = self.flights.range((request, peer, 0)..=(request, peer, u32::MAX));
        let times = flights.map(|(_, it)| it.charged[0].map_or(now, |at| at.max(self.review_at)));
        times.min()
    }

    /// When a part last came out of a long queue from `from`, of those asked for by `asked`.
    pub fn moved_ahead(&self, from: Destination, asked: Time) -> Option<Time> {
        self.stragglers.moved_ahead(from, asked)
    }

    /// Stops counting the parts that are overdue.
    pub(super) fn review(&mut self, now: Time) {
        if now < self.review_at {
            return;
        }
        let mut next = Time::NEVER;
        self.flights.retain(|&id, flight| {
            let path = self.paths.get_mut(&flight.to).expect("a flight's path is kept");
            let (stall, is_old) =
                (stall(&path.account.window, 0), now - flight.sent > FORGOTTEN_AFTER);
            let is_queued = flight.is_sure && flight.sent + stall >= path.moved.1;
            // An announcement may be in the same queue, so long as only earlier parts arrive.
            let is_behind = (path.moved.1..path.moved.0).contains(&flight.sent);
            let moving_until = match path.account.window.taken() {
                _ if is_queued => path.moved.0 + stall,
                Some(taken) if is_behind && path.account.window.is_congested(now) => {
                    path.moved.0 + taken
                }
                _ => now,
            };
            // While nothing at all arrives, more parts would only lengthen the line's queue.
            let is_still =
                flight.is_sure && self.line_moved <= flight.sent && flight.charged[0].is_some();
            let is_line_late = now - self.line_moved > stall;
            // Nor is a request lost that nothing has overtaken.
            let is_still = is_still
                || !flight.is_sure
                    && self.latest_arrived <= flight.sent
                    && now - self.line_moved.max(flight.sent) <= STALLED;
            let accounts = [
                (&mut path.account, false, true),
                (&mut self.lines[flight.to.line()], is_still, is_line_late),
            ];
            for (until, (account, is_kept, is_blamed)) in flight.charged.iter_mut().zip(accounts) {
                let least = if is_kept { moving_until.max(now + REVIEW) } else { moving_until };
                *until = until.map(|until| until.max(least));
                if until.take_if(|until| *until <= now || is_old).is_some() {
                    account.in_flight[flight.stage as usize] -= flight.bytes;
                    if flight.is_sure && is_blamed {
                        account.window.on_timeout(now, flight.sent);
                    }
                }
                next = next.min(until.unwrap_or(now + FORGOTTEN_AFTER));
            }
            if is_old && flight.is_sure {
                self.stragglers.expect(id, flight.to, flight.sent);
            }
            !is_old
        });
        self.stragglers.expire(now);
        self.review_at = next.max(now + REVIEW);
    }
}

/// How long nothing may arrive before a part that had `total` bytes ahead of it is overdue.
fn stall(window: &Window, total: u64) -> Duration {
    let unmeasured = SLOWEST_BYTE * total.min(u32::MAX.into()) as u32;
    (STALLED + window.taken().map_or(unmeasured, |taken| 4 * taken)).min(LONGEST_STALL)
}
