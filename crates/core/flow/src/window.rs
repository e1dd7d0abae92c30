//! How many bytes of bodies may be under way on one path.
//!
//! The window is what the path delivers in a target time, as in FAST TCP: a round trip, so that a
//! long line is full, and little more, so that whatever comes next waits behind a short queue.

use selvedge_types::spans::{MEMORY, QUEUE};
use selvedge_types::{Duration, Time};

/// In units. The first window takes a chunk of 256 KiB in one round trip.
const FIRST: u64 = 34;
const LEAST: u64 = 4;
const MOST_BYTES: u64 = 1 << 30;
const PARTS_PER_WINDOW: u64 = 4;
/// One sample raises the window to at most this many times what was under way.
const GROWTH: u64 = 4;

/// Besides a queue, a part is allowed the round trips in which a link mends a loss.
const MENDING_TRIPS: u32 = 2;
/// The queue that background work allows. It is below what other flows keep, so it yields to them.
const BACKGROUND_QUEUE: Duration = Duration::from_millis(15);
/// A queue builds and drains slowly, so delay that jumps about is allowed for on top.
const JITTER_FACTOR: u32 = 6;
/// Repair moves at least this much in each round trip, whatever else fills the line.
const LEAST_BACKGROUND_BYTES: u64 = 2 << 10;
/// And this much a second on a line, unless the queue is longer than foreground work allows. Delay
/// also comes from detours, jitter and downloads that never end, and a copy can't wait for those.
/// The peers behind a thin line share it.
const LEAST_BACKGROUND_RATE: f64 = 100e3;
/// A smaller part of the first would let a source's answers come so seldom that it passed for silent.
const MOST_SHARERS: u32 = 4;
/// Several windows on one line take each other's queues for distance. This bounds their sum.
const LONGEST_TARGET: Duration = Duration::from_secs(1);

/// A congested path is drained this often, to measure it without the window's own queue.
pub(super) const DRAIN_INTERVAL: Duration = Duration::from_secs(8);

/// How much of a line a transfer may claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Its share, since someone waits for it.
    Foreground,
    /// What is spare, as in LEDBAT.
    Background,
}

/// One part's journey.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When it was sent or asked for.
    pub sent: Time,
    /// How long it took, without the time that the other end needed.
    pub taken: Duration,
    /// All that was under way when it was sent, itself included.
    pub total: u64,
    /// The same for all of the line's paths.
    pub on_line: u64,
    /// How long it would have taken with no queue.
    pub base: Duration,
    /// How far the path's delay usually falls from one part to the next.
    pub jitter: Duration,
    /// How many peers share the least rate of background work.
    pub sharers: u32,
    /// The part's own size.
    pub bytes: u64,
}

/// The limit on one path. It knows nothing of what is under way.
#[derive(Clone, Debug)]
pub struct Window {
    class: Class,
    unit: u64,
    size: u64,
    /// Delay never cuts it below this.
    least: u64,
    /// When a part was last on time, and when the window last shrank.
    timely: Option<Time>,
    shrunk: Option<Time>,
    /// The smoothed time that a part takes, and the last target.
    taken: Option<Duration>,
    target: Duration,
    /// A window that is smaller than a part lets one go only now and then.
    rests_until: Time,
}

impl Window {
    /// `unit` is the size of the smallest part.
    pub fn new(class: Class, unit: u64) -> Window {
        let size = unit * if class == Class::Background { LEAST } else { FIRST };
        let least = if class == Class::Background { LEAST_BACKGROUND_BYTES } else { unit * LEAST };
        let (target, rests_until) = (Duration::ZERO, Time(0));
        Window {
            class,
            unit,
            size,
            least,
            timely: None,
            shrunk: None,
            taken: None,
            target,
            rests_until,
        }
    }

    /// The first window of a path over the line that has this one. Most paths are seldom used, and
    /// would otherwise never learn that a large chunk can go at once.
    pub fn for_new_path(&self) -> Window {
        let fresh = Window::new(self.class, self.unit);
        Window { size: self.size.clamp(fresh.size, GROWTH * fresh.size), ..fresh }
    }

    /// The bytes that may be under way.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The same for long transfers and standing queues, which leave the path time to drain.
    pub fn size_for_bulk(&self, now: Time) -> u64 {
        let phase = Duration::from_nanos(now.0 % DRAIN_INTERVAL.as_nanos() as u64);
        self.size / if self.is_congested(now) && phase < self.target { 4 } else { 1 }
    }

    /// The size of a part.
    pub fn part(&self) -> u64 {
        (self.size / PARTS_PER_WINDOW).max(self.unit)
    }

    /// No part may leave before this.
    pub fn rests_until(&self) -> Time {
        self.rests_until
    }

    /// How long a part has lately taken.
    pub fn taken(&self) -> Option<Duration> {
        self.taken
    }

    /// Whether the path has lately been offered more than it carries.
    pub fn is_congested(&self, now: Time) -> bool {
        self.shrunk.is_some_and(|at| now - at < MEMORY)
    }

    /// A part that was `sent` then is overdue. It may only be far back in a queue, so what takes
    /// its place must be less, and is given longer.
    pub fn on_timeout(&mut self, now: Time, sent: Time) {
        if self.shrunk.is_none_or(|at| sent >= at) {
            self.size = (self.size / GROWTH).max(self.unit * LEAST).min(self.size);
            self.taken = Some(self.taken.unwrap_or_default().max((now - sent) / 2));
            self.shrunk = Some(now);
        }
    }

    /// Cuts the window to `most`, or to the least that background work keeps.
    pub fn limit(&mut self, most: u64) {
        self.size = self.size.min(most.max(self.least));
    }

    /// Follows the path.
    pub fn update(&mut self, now: Time, sample: Sample) {
        let Sample { sent, taken, total, on_line, base, jitter, sharers, bytes } = sample;
        let longest_queue = QUEUE + MENDING_TRIPS * base;
        let queue = match self.class {
            Class::Foreground => longest_queue,
            Class::Background => {
                let has_room = taken <= (base + longest_queue).min(LONGEST_TARGET);
                let share = total as f64 / on_line.max(total).max(1) as f64 / f64::from(sharers);
                let due = (share * LEAST_BACKGROUND_RATE * taken.as_secs_f64()) as u64;
                // It is approached slowly, since many peers may share the line.
                let least =
                    if has_room { due.min(self.least + bytes / 16) } else { self.least / 2 };
                self.least =
                    least.max(LEAST_BACKGROUND_BYTES / u64::from(sharers.min(MOST_SHARERS)));
                self.size = self.size.max(self.least);
                BACKGROUND_QUEUE + (JITTER_FACTOR * jitter).min(2 * (base + BACKGROUND_QUEUE))
            }
        };
        self.target = (base + queue).min(LONGEST_TARGET);
        // A small body that is on time does not show that a large one would be.
        if self.taken.is_some() || bytes >= 2 * self.unit || taken > self.target {
            self.taken = Some(self.taken.map_or(taken, |usual| (3 * usual + taken) / 4));
        }
        let fits = u128::from(total) * self.target.as_nanos() / taken.as_nanos().max(1);
        let fits = fits.min((GROWTH * total).into()) as u64;
        if taken <= self.target {
            let most = if self.size < self.unit { self.size * 3 / 2 } else { MOST_BYTES };
            (self.size, self.timely) = (self.size.max(fits.min(most)), Some(now));
        } else if self.shrunk.is_none_or(|at| sent >= at) {
            // One late part may have met a loss or a pause. A queue makes them all late.
            let is_lone = self.timely.is_some_and(|at| now - at < taken / 2);
            let size = match (self.class, self.timely) {
                (Class::Background, _) if !is_lone && total >= self.size / GROWTH => {
                    fits.min(self.size / 2)
                }
                (_, None) => fits,
                _ => fits.max(self.size / 2),
            };
            if !is_lone || total >= self.size / 2 {
                (self.size, self.shrunk) = (size.min(self.size).max(self.least).max(1), Some(now));
            }
        }
        if self.size < bytes.min(self.unit) {
            let rest = taken
                .min(LONGEST_TARGET)
                .mul_f64(bytes.min(self.unit) as f64 / self.size as f64 - 1.0);
            self.rests_until = now + rest;
        }
    }
}
