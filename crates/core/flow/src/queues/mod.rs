//! A window and a queue for each destination, and what is under way to it.
//!
//! The far destinations share one more window, for the site's line, and the local ones another.
//! Those shrink when all their destinations are slow at once.

mod estimates;
mod flights;
mod turns;

use super::backlog::Backlog;
use super::baseline::Baseline;
use super::bottleneck::Bottleneck;
use super::cross_traffic::CrossTraffic;
use super::destination::Destination;
use super::stragglers::Stragglers;
use super::window::{Class, Window};
use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_types::{Duration, PeerId, Table, Time};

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
    /// How much of its time is put down to queues on the hosts.
    excused: Duration,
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
    /// When the last was sent or asked for.
    sent: Time,
    /// Since when parts have been under way without a break.
    owes_since: Time,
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
    /// How many peers share the least rate of background work on the site's line. At least 1.
    pub sharers: u32,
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
    /// When one last arrived that had queued, for each line.
    last_queued: [Option<Time>; 2],
    /// When each line's window next lets an idle destination past.
    next_pass: [Time; 2],
    paths: Table<Destination, Path>,
    /// The destinations that have a queue.
    queued: BTreeSet<Destination>,
    /// The waiting transfers that are short, and so end before later ones begin.
    short: BTreeSet<u64>,
    flights: BTreeMap<PartId, Flight>,
    stragglers: Stragglers,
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
            sharers: 1,
            class,
            unit,
            lines: [line.clone(), line],
            bottlenecks: Default::default(),
            delivered: [0; 2],
            line_moved,
            latest_arrived: Time(0),
            last_queued: [None; 2],
            next_pass: [Time(0); 2],
            paths,
            queued,
            short: BTreeSet::new(),
            flights,
            stragglers: Stragglers::default(),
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
            sent: Time(0),
            owes_since: Time(0),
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
}
