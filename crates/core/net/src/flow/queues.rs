//! A window and a queue for each destination, and what is under way to it.
//!
//! The far destinations share one more window, for the site's line, and the local ones another.
//! Those shrink when all their destinations are slow at once.

use super::Destination;
use super::baseline::Baseline;
use super::bottleneck::Bottleneck;
use super::window::{Class, Sample, Window};
use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_types::{Duration, PeerId, Table, Time};

/// A part is given up for lost after this, and four times what parts have lately taken.
const LEAST_STALL: Duration = Duration::from_millis(500);
const LONGEST_STALL: Duration = Duration::from_secs(5);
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

    fn has_room(&self, now: Time, stage: Stage) -> bool {
        let size = match stage {
            Stage::Opening => self.window.size(),
            Stage::Bulk => self.window.size_for_bulk(now),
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
}

/// The bodies that one process moves in one direction.
#[derive(Clone, Debug)]
pub struct Flow {
    class: Class,
    unit: u64,
    /// For the local destinations, and for the far ones.
    lines: [Account; 2],
    bottlenecks: [Bottleneck; 2],
    line_moved: Time,
    paths: Table<Destination, Path>,
    /// The destinations that have a queue.
    queued: BTreeSet<Destination>,
    flights: BTreeMap<PartId, Flight>,
    review_at: Time,
    /// Transfers with lower ids are left over from an outage, and go after all others.
    first_fresh: u64,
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
            line_moved,
            paths,
            queued,
            flights,
            review_at,
            first_fresh: 0,
        }
    }

    /// Whether a body is so small that it goes with the calls, and under no window.
    pub fn is_small(&self, bytes: u32) -> bool {
        u64::from(bytes) <= 2 * self.unit
    }

    fn path(&mut self, to: Destination) -> &mut Path {
        self.paths.entry(to).or_insert_with(|| Path {
            account: Account {
                window: self.lines[line_of(to)].window.for_new_path(),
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
        })
    }

    fn accounts(&self, to: Destination) -> impl Iterator<Item = &Account> {
        self.paths.get(&to).map(|path| &path.account).into_iter().chain([&self.lines[line_of(to)]])
    }

    /// Whether transfer `id`, which has waited since then, may send a part now. If not, it is queued, and
    /// [`Flow::poll`] gives its id when it is its turn. Lower ids go first.
    pub fn admit(&mut self, now: Time, to: Destination, stage: Stage, turn: (u64, Time)) -> bool {
        self.review(now);
        let (has_room, id) = (self.accounts(to).all(|it| it.has_room(now, stage)), turn.0);
        let fresh = self.first_fresh;
        let has_room = has_room && (id >= fresh || self.has_spare(stage));
        let waiting = &mut self.path(to).waiting[stage as usize];
        if has_room && head(waiting, fresh).is_none_or(|head| head >= (id < fresh, id)) {
            waiting.remove(&id);
            return true;
        }
        self.enqueue(to, stage, turn);
        false
    }

    /// Whether a transfer that is left over may go on. It begins only on a line that is mostly idle.
    fn has_spare(&self, stage: Stage) -> bool {
        stage == Stage::Bulk || self.lines[FAR].total() < self.lines[FAR].window.size() / 4
    }

    /// Queues a transfer whether or not there is room.
    pub fn enqueue(&mut self, to: Destination, stage: Stage, (id, began): (u64, Time)) {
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
            .filter(|&(to, stage)| self.accounts(to).all(|it| it.has_room(now, stage)))
            .filter_map(|(to, stage)| {
                Some((head(&paths[&to].waiting[stage as usize], self.first_fresh)?, to, stage))
            })
            .filter(|&((is_left_over, _), _, stage)| !is_left_over || self.has_spare(stage))
            .min()?;
        self.path(to).waiting[stage as usize].remove(&id);
        Some(id)
    }

    /// The line is back after an outage. What was under way is lost, and the transfers before
    /// `first_fresh` are late already, so they must not make the later ones late too.
    pub fn resume(&mut self, first_fresh: u64) {
        self.first_fresh = first_fresh;
        while let Some(&id) = self.flights.keys().next() {
            self.forget(id);
        }
    }

    /// Whether transfer `id` began before the last outage ended.
    pub fn is_left_over(&self, id: u64) -> bool {
        id < self.first_fresh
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
        (to, stage): (Destination, Stage),
        (bytes, overdue): (u32, Time),
    ) {
        self.forget(id);
        let bytes = u64::from(bytes);
        let totals =
            [self.path(to).account.total() + bytes, self.lines[line_of(to)].total() + bytes];
        let (charged, held) = ([Some(overdue); 2], Some(Duration::ZERO));
        let flight = Flight { to, stage, bytes, sent: now, totals, charged, is_sure: false, held };
        self.enter(id, flight);
    }

    /// Notes a part that is certain to travel. Returns when it is overdue.
    pub fn launch(&mut self, now: Time, id: PartId, way: (Destination, Stage), bytes: u32) -> Time {
        self.ask(now, id, way, (bytes, now));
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
            + 2 * self.lines[line_of(flight.to)].window.taken().unwrap_or(LEAST_STALL / 4);
        flight.charged = [Some(overdue), Some(on_line.min(overdue))];
        self.enter(id, flight);
        overdue
    }

    fn enter(&mut self, id: PartId, flight: Flight) {
        self.path(flight.to).account.in_flight[flight.stage as usize] += flight.bytes;
        self.lines[line_of(flight.to)].in_flight[flight.stage as usize] += flight.bytes;
        self.review_at = flight.charged.into_iter().flatten().fold(self.review_at, Time::min);
        self.flights.insert(id, flight);
    }

    fn forget(&mut self, id: PartId) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        let [on_path, on_line] = flight.charged.map(|it| it.map_or(0, |_| flight.bytes));
        self.path(flight.to).account.in_flight[flight.stage as usize] -= on_path;
        self.lines[line_of(flight.to)].in_flight[flight.stage as usize] -= on_line;
        Some(flight)
    }

    /// A part has arrived.
    pub fn on_arrived(&mut self, now: Time, id: PartId, arrival: Arrival) {
        let Some(Flight { to, sent, totals, held, bytes: charged, is_sure, .. }) = self.forget(id)
        else {
            return;
        };
        self.line_moved = now;
        self.path(to).arrived = now;
        let Some(held) = held else { return };
        let size = match arrival {
            Arrival::Part => charged,
            Arrival::Whole(size) | Arrival::AmongSmall(size) => size.into(),
        };
        let [total, on_line] = totals.map(|total| total - charged + size);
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
        if base < crate::WIDE_AREA
            && total as f64 >= FAST_RATE * taken.max(2 * crate::WIDE_AREA).as_secs_f64()
        {
            path.fast_until = now + FAST_FOR;
        }
        if self.bottlenecks[line_of(to)].is_shared(now, to, taken - base) {
            self.lines[line_of(to)].window.update(now, Sample { total: on_line, ..sample });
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
            let moving_until = if is_queued { path.moved.0 + stall } else { now };
            // While nothing at all arrives, more parts would only lengthen the line's queue.
            let is_still =
                flight.is_sure && self.line_moved <= flight.sent && flight.charged[0].is_some();
            let is_line_late = now - self.line_moved > stall;
            let accounts = [
                (&mut path.account, false, true),
                (&mut self.lines[line_of(flight.to)], is_still, is_line_late),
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
            .filter_map(|it| Some(now - *it.range(self.first_fresh..).next()?.1))
            .max()
            .unwrap_or_default()
    }

    /// The same of those that have begun, while they move.
    pub fn bulk_wait(&self, now: Time, to: Destination) -> Duration {
        let path = self.paths.get(&to).filter(|path| now - path.arrived < DELAY_COUNTS_FOR);
        let oldest = path.and_then(|path| path.waiting[Stage::Bulk as usize].first_key_value());
        oldest.map_or(Duration::ZERO, |(_, &since)| now - since)
    }

    /// When the queue that a transfer to `to` waits in last moved.
    pub fn moved(&self, now: Time, to: Destination, stage: Stage) -> Time {
        let full = self.paths.get(&to).filter(|path| !path.account.has_room(now, stage));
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
            || self.flights.len() as u64 * self.unit > self.lines[line_of(to)].window.size() / 2
    }

    /// Whether anything is known of the speed of the line to `to`.
    pub fn is_measured(&self, to: Destination) -> bool {
        self.lines[line_of(to)].window.taken().is_some()
    }

    /// Whether `to` is so near and fast that bytes cost less than messages about them.
    pub fn is_fast(&self, now: Time, to: Destination) -> bool {
        self.paths.get(&to).is_some_and(|path| now < path.fast_until)
    }

    /// Whether `to` is far slower than this process's own line.
    pub fn is_slow(&self, now: Time, to: Destination) -> bool {
        let window = self.paths.get(&to).map(|path| &path.account.window);
        window.is_some_and(|it| {
            it.is_congested(now) && it.size() < self.lines[line_of(to)].window.size() / 4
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

const FAR: usize = 1;

fn line_of(to: Destination) -> usize {
    if matches!(to, Destination::Local(_)) { 0 } else { FAR }
}

/// How long nothing may arrive before a part that had `total` bytes ahead of it is overdue.
fn stall(window: &Window, total: u64) -> Duration {
    let unmeasured = SLOWEST_BYTE * total.min(u32::MAX.into()) as u32;
    (LEAST_STALL + window.taken().map_or(unmeasured, |taken| 4 * taken)).min(LONGEST_STALL)
}
