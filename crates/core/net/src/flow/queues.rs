//! A window and a queue for each destination, and what is under way to it.
//!
//! The far destinations share one more window, for the site's line, and the local ones another.
//! Those shrink when all their destinations are slow at once.

use super::backlog::{Backlog, Waiter};
use super::baseline::Baseline;
use super::bottleneck::Bottleneck;
use super::cross_traffic::CrossTraffic;
use super::destination::{Destination, FAR};
use super::window::{Class, Sample, Window};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec::Vec};
use selvedge_types::{Duration, PeerId, Table, Time};

/// A part is given up for lost after this, and four times what parts have lately taken.
const LEAST_STALL: Duration = Duration::from_millis(500);
pub(crate) const LONGEST_STALL: Duration = Duration::from_secs(5);
/// Until a path is measured, it is given the time that 1 Mbit/s needs.
const SLOWEST_BYTE: Duration = Duration::from_micros(8);
/// Unless a small chunk is announced, so much of its time is put down to its disk.
const DISK_TIME: Duration = Duration::from_millis(300);
/// A part that is this old won't be answered.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// The parts under way are looked through at most this often.
const REVIEW: Duration = Duration::from_millis(10);
/// A destination's queueing delay counts against it for this long.
const DELAY_COUNTS_FOR: Duration = Duration::from_secs(1);
/// A near destination is fast for `FAST_FOR` after it has carried this many bytes a second.
const FAST_RATE: f64 = 25e6;
const FAST_FOR: Duration = Duration::from_secs(30);

/// Each stage may take half of a window whatever the other does, so a small chunk does not wait
/// for a large download, and new transfers don't starve those that have begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// A transfer's first part.
    Opening,
    /// Any other.
    Bulk,
}

/// What has arrived.
#[derive(Clone, Copy, Debug)]
pub enum Arrival {
    /// A part whose size was known.
    Part,
    /// A chunk of this size. A small one has passed the queue of large ones, and says nothing of it.
    Whole(u32),
    /// A small chunk, when hardly any are large.
    AmongSmall(u32),
}

/// Names a part by its request, its peer and its offset.
pub type PartId = (u64, PeerId, u32);

#[derive(Clone, Debug)]
struct Flight {
    to: Destination,
    stage: Stage,
    bytes: u64,
    sent: Time,
    /// What was under way then, to the destination and on the line.
    totals: [u64; 2],
    /// What its line had delivered by then.
    delivered: u64,
    /// Until when it counts against each of those windows, while it does.
    charged: [Option<Time>; 2],
    /// Whether it is known to be on its way, so that it is not late while those before it arrive.
    is_sure: bool,
    /// How long the other end took before it sent it, if that is known.
    held: Option<Duration>,
}

#[derive(Clone, Debug)]
struct Account {
    window: Window,
    in_flight: [u64; 2],
}

impl Account {
    fn total(&self) -> u64 {
        self.in_flight[0] + self.in_flight[1]
    }

    fn has_room(&self, now: Time, stage: Stage, is_overloaded: bool) -> bool {
        let size = match stage {
            Stage::Opening if !is_overloaded => self.window.size(),
            _ => self.window.size_for_bulk(now),
        };
        let is_shared = self.window.size() > self.window.part();
        now >= self.window.rests_until()
            && (self.total() < size.max(1)
                || is_shared && self.in_flight[stage as usize] < size / 2)
    }
}

#[derive(Clone, Debug)]
struct Path {
    account: Account,
    baseline: Baseline,
    /// The transfers that wait in each stage, oldest first, with since when.
    waiting: [BTreeMap<u64, Time>; 2],
    /// When a part last arrived, and when the latest that has arrived was sent.
    moved: (Time, Time),
    /// When anything last arrived, however small.
    arrived: Time,
    /// How much longer than the baseline parts have lately taken.
    delay: Duration,
    /// What the last part took, and the average fall from one to the next.
    last_taken: Duration,
    jitter: Duration,
    fast_until: Time,
    /// Once background work has probed it.
    cross_traffic: Option<Box<CrossTraffic>>,
}

/// The bodies that one process moves in one direction.
#[derive(Clone, Debug)]
pub struct Flow {
    class: Class,
    unit: u64,
    /// For the local destinations, and for the far ones.
    lines: [Account; 2],
    bottlenecks: [Bottleneck; 2],
    /// The bytes that each has ever delivered.
    delivered: [u64; 2],
    /// When a part last arrived, and when the latest that has arrived was sent.
    line_moved: Time,
    latest_arrived: Time,
    paths: Table<Destination, Path>,
    /// The destinations that have a queue.
    queued: BTreeSet<Destination>,
    flights: BTreeMap<PartId, Flight>,
    review_at: Time,
    backlog: Backlog,
}

impl Flow {
    /// `unit` is the size of the smallest part.
    pub fn new(class: Class, unit: u32) -> Flow {
        let (unit, (paths, queued, flights)) = (unit.into(), Default::default());
        let line = Account { window: Window::new(class, unit), in_flight: [0; 2] };
        let (line_moved, review_at) = (Time(0), Time::NEVER);
        Flow {
            class,
            unit,
            lines: [line.clone(), line],
            bottlenecks: Default::default(),
            delivered: [0; 2],
            line_moved,
            latest_arrived: Time(0),
            paths,
            queued,
            flights,
            review_at,
            backlog: Backlog::default(),
        }
    }

    /// Whether a body is so small that it goes with the calls, and under no window.
    pub fn is_small(&self, bytes: u32) -> bool {
        u64::from(bytes) <= 2 * self.unit
    }

    fn path(&mut self, to: Destination) -> &mut Path {
        self.paths.entry(to).or_insert_with(|| Path {
            account: Account {
                window: self.lines[to.line()].window.for_new_path(),
                in_flight: [0; 2],
            },
            baseline: Baseline::new(self.class),
            waiting: Default::default(),
            moved: Default::default(),
            arrived: Time(0),
            delay: Duration::ZERO,
            last_taken: Duration::ZERO,
            jitter: Duration::ZERO,
            fast_until: Time(0),
            cross_traffic: None,
        })
    }

    fn accounts(&self, to: Destination) -> impl Iterator<Item = &Account> {
        self.paths.get(&to).map(|path| &path.account).into_iter().chain([&self.lines[to.line()]])
    }

    fn has_room(&self, now: Time, to: Destination, stage: Stage) -> bool {
        self.accounts(to).all(|it| it.has_room(now, stage, self.backlog.is_overloaded(now)))
    }

    /// Whether transfer `id`, which has waited since `began`, may send a part now. If not, it is queued, and
    /// [`Flow::poll`] gives its id when it is its turn. Lower ids go first.
    pub fn admit(
        &mut self,
        now: Time,
        to: Destination,
        stage: Stage,
        id: u64,
        began: Time,
    ) -> bool {
        self.review(now);
        let fresh = self.backlog.first_fresh;
        let has_room = self.has_room(now, to, stage) && self.may_pass(now, to, stage, id);
        let waiting = &mut self.path(to).waiting[stage as usize];
        let is_admitted =
            has_room && head(waiting, fresh).is_none_or(|head| head >= (id < fresh, id));
        if is_admitted {
            waiting.remove(&id);
        } else {
            self.enqueue(now, to, stage, id, began);
        }
        if stage == Stage::Opening {
            self.backlog.on_opening(now, id, is_admitted);
        }
        is_admitted
    }

    /// Whether transfer `id` may take room that others might want. One that is left over begins only
    /// on a line that is mostly idle. First parts are small, so in an overload more transfers would
    /// begin than ever end, unless the older ones went first.
    fn may_pass(&self, now: Time, to: Destination, stage: Stage, id: u64) -> bool {
        let (far, fresh) = (&self.lines[FAR], self.backlog.first_fresh);
        let has_older = |other: &Destination| {
            let path = &self.paths[other];
            (*other == to || path.account.has_room(now, Stage::Bulk, true))
                && now - path.arrived < DELAY_COUNTS_FOR
                && path.waiting[Stage::Bulk as usize]
                    .range(fresh..id)
                    .next()
                    .is_some_and(|(_, &since)| self.backlog.goes_first(now, since))
        };
        match stage {
            Stage::Bulk => true,
            Stage::Opening if id < fresh => far.total() < far.window.size() / 4,
            Stage::Opening => {
                !self.backlog.is_full(now)
                    || !self.queued.iter().filter(|it| it.line() == to.line()).any(has_older)
            }
        }
    }

    /// Queues a transfer whether or not there is room.
    pub fn enqueue(&mut self, now: Time, to: Destination, stage: Stage, id: u64, began: Time) {
        if !self.has_queue(to.line()) {
            self.backlog.on_queue(now, to.line());
        }
        self.path(to).waiting[stage as usize].insert(id, began);
        self.queued.insert(to);
    }

    /// The next transfer whose turn it is.
    pub fn poll(&mut self, now: Time) -> Option<u64> {
        self.review(now);
        let paths = &self.paths;
        self.queued.retain(|to| paths[to].waiting.iter().any(|it| !it.is_empty()));
        let turns = self.queued.iter().flat_map(|&to| [(to, Stage::Opening), (to, Stage::Bulk)]);
        let ((_, id), to, stage) = turns
            .filter(|&(to, stage)| self.has_room(now, to, stage))
            .filter_map(|(to, stage)| {
                Some((
                    head(&paths[&to].waiting[stage as usize], self.backlog.first_fresh)?,
                    to,
                    stage,
                ))
            })
            .filter(|&((_, id), to, stage)| self.may_pass(now, to, stage, id))
            .min()?;
        self.path(to).waiting[stage as usize].remove(&id);
        Some(id)
    }

    /// Notes an answer of any kind from `from`. Returns whether it ends an outage. What was under way
    /// is then lost, and the transfers that are late already must not make the later ones late too.
    pub fn on_heard(&mut self, now: Time, from: Destination) -> bool {
        let ends_outage = self.has_queue(from.line()) && self.backlog.on_heard(now, from.line());
        if ends_outage {
            let is_lost = |it: &Flight| it.to.line() == from.line();
            let lost = self.flights.iter().filter(|(_, it)| is_lost(it)).map(|(&id, _)| id);
            for id in lost.collect::<Vec<_>>() {
                let flight = self.forget(id).expect("it was just listed");
                self.flights.insert(id, Flight { charged: [None; 2], held: None, ..flight });
            }
        }
        ends_outage
    }

    /// Queues are about to be long for a reason that passes, so nothing is refused for a while.
    pub fn expect_backlog(&mut self, now: Time) {
        self.backlog.expect(now);
    }

    /// Whether no transfer waits.
    pub fn is_idle(&self) -> bool {
        self.queued.is_empty()
    }

    fn has_queue(&self, line: usize) -> bool {
        self.queued.iter().any(|to| to.line() == line)
    }

    /// Whether to refuse `waiter`, because `others` wait too, more than `limit` of them for too long.
    pub fn sheds(&mut self, now: Time, waiter: Waiter, others: usize, limit: usize) -> bool {
        let queued = || (0..self.lines.len()).filter(|&line| self.has_queue(line));
        let is_still = |line| self.backlog.is_still(now, line);
        // The two lines begin as one, so the queue of either may be what holds up the other.
        let is_full = |line| !is_still(line) && self.lines[line].window.is_congested(now);
        if queued().any(is_still) && !queued().any(is_full) {
            return false;
        }
        if others >= limit {
            self.backlog.on_full(now, self.bulk_wait(now));
        }
        self.backlog.sheds(now, waiter, others, limit)
    }

    /// Takes transfer `id` out of every queue.
    pub fn leave(&mut self, id: u64) {
        for to in &self.queued {
            let waiting = self.paths.get_mut(to).into_iter().flat_map(|path| &mut path.waiting);
            waiting.for_each(|waiting| _ = waiting.remove(&id));
        }
    }

    /// When [`Flow::poll`] may have a transfer although no part has arrived.
    pub fn deadline(&self, now: Time) -> Time {
        let accounts = self.queued.iter().flat_map(|&to| self.accounts(to));
        let rests = accounts.map(|it| it.window.rests_until()).filter(|&until| until > now);
        if self.queued.is_empty() { Time::NEVER } else { rests.fold(self.review_at, Time::min) }
    }

    /// The size of the next part. A first one may take all the room, to spare a round trip.
    pub fn part(&mut self, to: Destination, stage: Stage) -> u32 {
        self.path(to);
        let most = |it: &Account| match stage {
            Stage::Opening => it.window.size().saturating_sub(it.total()).max(it.window.part()),
            Stage::Bulk => it.window.part(),
        };
        // On a line that may be very slow, small parts soon show that they are moving.
        let is_wary = stage == Stage::Bulk && !self.is_measured(to);
        let limit = if is_wary { 2 * self.unit } else { u32::MAX.into() };
        self.accounts(to).map(most).fold(limit, u64::min) as u32
    }

    /// The size up to which a whole transfer fits the half of a window that openings may take.
    pub fn short_bytes(&mut self, to: Destination) -> u32 {
        self.path(to);
        self.accounts(to).map(|it| it.window.size() / 2).fold(u32::MAX.into(), u64::min) as u32
    }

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
        let bytes = u64::from(bytes);
        let totals = [self.path(to).account.total() + bytes, self.lines[to.line()].total() + bytes];
        let (charged, held) = ([Some(overdue); 2], Some(Duration::ZERO));
        let (sent, delivered) = (now, self.delivered[to.line()]);
        let flight =
            Flight { to, stage, bytes, sent, totals, delivered, charged, is_sure: false, held };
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
        self.ask(now, id, to, stage, bytes, now);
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

    fn assure(&mut self, now: Time, id: PartId, bytes: u32, held: Duration) -> Time {
        let Some(mut flight) = self.forget(id) else { return now };
        flight.totals = flight.totals.map(|total| total - flight.bytes + u64::from(bytes));
        (flight.bytes, flight.is_sure, flight.held) = (bytes.into(), true, Some(held));
        let overdue = now + stall(&self.paths[&flight.to].account.window, flight.totals[1]);
        // A peer that has stopped must not hold up the others for as long.
        let on_line = now
            + LEAST_STALL / 2
            + 2 * self.lines[flight.to.line()].window.taken().unwrap_or(LEAST_STALL / 4);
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

    fn forget(&mut self, id: PartId) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        let [on_path, on_line] = flight.charged.map(|it| it.map_or(0, |_| flight.bytes));
        self.path(flight.to).account.in_flight[flight.stage as usize] -= on_path;
        self.lines[flight.to.line()].in_flight[flight.stage as usize] -= on_line;
        Some(flight)
    }

    /// A part has arrived.
    pub fn on_arrived(&mut self, now: Time, id: PartId, arrival: Arrival) {
        let Some(flight) = self.forget(id) else { return };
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
        let (mut taken, path) = ((now - sent).saturating_sub(held), self.path(to));
        let base = path.baseline.update(now, sent, taken);
        if !is_telling {
            return;
        } else if matches!(arrival, Arrival::AmongSmall(_)) && !is_sure {
            taken = taken.saturating_sub(DISK_TIME).max(base);
        }
        path.delay = (path.delay + (taken - base)) / 2;
        path.moved = (now, path.moved.1.max(sent));
        let fall = core::mem::replace(&mut path.last_taken, taken).saturating_sub(taken);
        path.jitter = (7 * path.jitter + fall) / 8;
        let sample = Sample { sent, taken, total, base, jitter: path.jitter, bytes: size };
        path.account.window.update(now, sample);
        path.cross_traffic.iter().for_each(|it| path.account.window.limit(it.limit(now)));
        if base < crate::WIDE_AREA
            && total as f64 >= FAST_RATE * taken.max(2 * crate::WIDE_AREA).as_secs_f64()
        {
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
        if let Some(Path { cross_traffic: Some(it), account, .. }) = self.paths.get_mut(&from) {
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

    /// Stops counting the parts that are overdue.
    fn review(&mut self, now: Time) {
        if now < self.review_at {
            return;
        }
        let mut next = Time::NEVER;
        self.flights.retain(|_, flight| {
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
                    && now - self.line_moved.max(flight.sent) <= LEAST_STALL;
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
            !is_old
        });
        self.review_at = next.max(now + REVIEW);
    }

    /// How much longer than a round trip a body may be expected to take.
    pub fn delay(&self, now: Time, to: Destination) -> Duration {
        let path = self.paths.get(&to).filter(|path| now - path.moved.0 < DELAY_COUNTS_FOR);
        path.map_or(Duration::ZERO, |path| path.delay) + self.wait(now, to)
    }

    /// The age of the oldest transfer in the destination's queue.
    pub fn wait(&self, now: Time, to: Destination) -> Duration {
        let waiting = self.paths.get(&to).into_iter().flat_map(|path| &path.waiting);
        waiting
            .filter_map(|it| Some(now - *it.range(self.backlog.first_fresh..).next()?.1))
            .max()
            .unwrap_or_default()
    }

    /// The age of the oldest transfer that has begun, and waits in a queue that moves.
    fn bulk_wait(&self, now: Time) -> Duration {
        let paths = self.queued.iter().map(|to| &self.paths[to]);
        let moving = paths.filter(|path| now - path.arrived < DELAY_COUNTS_FOR);
        let oldest = moving.filter_map(|it| it.waiting[Stage::Bulk as usize].first_key_value());
        oldest.map(|(_, &since)| now - since).max().unwrap_or_default()
    }

    /// When the queue that a transfer to `to` waits in last moved.
    pub fn moved(&self, now: Time, to: Destination, stage: Stage) -> Time {
        let full = self
            .paths
            .get(&to)
            .filter(|path| !path.account.has_room(now, stage, self.backlog.is_overloaded(now)));
        full.map_or(self.line_moved, |path| path.arrived)
    }

    /// Whether the window of `to`, or of its line, has lately had to shrink.
    pub fn is_congested(&self, now: Time, to: Destination) -> bool {
        self.accounts(to).any(|it| it.window.is_congested(now))
    }

    /// Whether half of the window of `to`, or of its line, is in use. Overdue parts count for the
    /// line, since they may only be queued.
    pub fn is_half_full(&self, to: Destination) -> bool {
        self.accounts(to).any(|it| it.total() > it.window.size() / 2)
            || self.flights.len() as u64 * self.unit > self.lines[to.line()].window.size() / 2
    }

    /// Whether anything is known of the speed of the line to `to`.
    pub fn is_measured(&self, to: Destination) -> bool {
        self.lines[to.line()].window.taken().is_some()
    }

    /// Whether `to` is so near and fast that bytes cost less than messages about them.
    pub fn is_fast(&self, now: Time, to: Destination) -> bool {
        self.paths.get(&to).is_some_and(|path| now < path.fast_until)
    }

    /// Whether `to` is far slower than this process's own line.
    pub fn is_slow(&self, now: Time, to: Destination) -> bool {
        let window = self.paths.get(&to).map(|path| &path.account.window);
        window.is_some_and(|it| {
            it.is_congested(now) && it.size() < self.lines[to.line()].window.size() / 4
        })
    }

    /// Whether the line to other sites is full, and far slower than the way to local peers.
    pub fn is_line_slow(&self, now: Time) -> bool {
        let [local, far] = self.lines.each_ref().map(|line| &line.window);
        far.is_congested(now) && far.size() < local.size() / 2
    }

    /// Whether the line is known to take `bytes` without a queue.
    pub fn line_carries(&self, bytes: u64) -> bool {
        bytes <= self.lines[FAR].window.size()
    }
}

/// The next transfer of a queue, after whether it is left over from an outage.
fn head(waiting: &BTreeMap<u64, Time>, first_fresh: u64) -> Option<(bool, u64)> {
    let (&id, _) = waiting.range(first_fresh..).next().or(waiting.first_key_value())?;
    Some((id < first_fresh, id))
}

/// How long nothing may arrive before a part that had `total` bytes ahead of it is overdue.
fn stall(window: &Window, total: u64) -> Duration {
    let unmeasured = SLOWEST_BYTE * total.min(u32::MAX.into()) as u32;
    (LEAST_STALL + window.taken().map_or(unmeasured, |taken| 4 * taken)).min(LONGEST_STALL)
}
