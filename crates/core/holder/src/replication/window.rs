//! How many bytes may have been asked of one peer and not yet received.
//!
//! The window is what the path delivers in a target time, as in FAST TCP: a round trip, so that
//! a long line is full, and little more, so that heartbeats and calls wait behind a short queue.

use selvedge_types::{Duration, Time};

const LEAST: u64 = 32 << 10;
const FIRST: u64 = 64 << 10;
/// The most, in pages.
const MOST_PAGES: u64 = 16;
const SLICES_PER_WINDOW: u64 = 8;
/// A stream may always begin with this much, so that a small role never waits for a large one.
const LEAST_OPENING: u64 = 1 << 10;
/// The queue that is allowed on a short path.
const LEAST_QUEUE: Duration = Duration::from_millis(100);
/// And on a long one.
const MOST_QUEUE: Duration = Duration::from_millis(200);
/// Several windows on one line take each other's queues for distance. This bounds their sum.
const LONGEST_TARGET: Duration = Duration::from_secs(1);
/// The path is emptied this often, to measure its round trip without the window's own queue.
const DRAIN_INTERVAL: Duration = Duration::from_secs(10);
const LONGEST_DRAIN: Duration = Duration::from_secs(2);

/// Bytes that have been asked for.
#[derive(Clone, Copy)]
pub struct Flight {
    /// Its size.
    pub bytes: u64,
    at: Time,
    /// All that was in flight then, these included.
    total: u64,
}

/// How many bytes may be on their way from one peer.
pub struct Window {
    page_bytes: u64,
    least_queue: Duration,
    size: u64,
    in_flight: u64,
    /// The shortest since the path was last emptied.
    round_trip: Duration,
    drain_at: Time,
}

impl Window {
    /// A window for pages of this size.
    pub fn new(now: Time, page_bytes: u64) -> Window {
        let (round_trip, drain_at) = (Duration::MAX, now + DRAIN_INTERVAL);
        Window {
            page_bytes,
            least_queue: LEAST_QUEUE,
            size: FIRST,
            in_flight: 0,
            round_trip,
            drain_at,
        }
    }

    /// Allows only this queue on a short path.
    pub fn with_queue(self, least_queue: Duration) -> Window {
        Window { least_queue, ..self }
    }

    fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// The size of a stream's first slice.
    pub fn opening(&self) -> u64 {
        self.size.saturating_sub(self.in_flight).clamp(LEAST_OPENING, LEAST).min(self.page_bytes)
    }

    /// The size of the next slice, if there is room for one.
    pub fn room(&mut self, now: Time) -> Option<u64> {
        if now >= self.drain_at {
            if self.is_idle() {
                self.round_trip = Duration::MAX;
            } else if now < self.drain_at + LONGEST_DRAIN {
                return None;
            }
            self.drain_at = now + DRAIN_INTERVAL;
        }
        (self.in_flight < self.size).then(|| (self.size / SLICES_PER_WINDOW).min(self.page_bytes))
    }

    /// Counts `bytes` as on their way.
    pub fn launch(&mut self, now: Time, bytes: u64) -> Flight {
        self.in_flight += bytes;
        Flight { bytes, at: now, total: self.in_flight }
    }

    /// No answer is awaited any more.
    pub fn release(&mut self, flight: Flight) {
        self.in_flight = self.in_flight.checked_sub(flight.bytes).expect("a flight ends once");
    }

    /// `received` bytes answered `flight`.
    pub fn land(&mut self, now: Time, flight: Flight, received: u64) {
        self.release(flight);
        let taken = now - flight.at;
        self.round_trip = self.round_trip.min(taken);
        if received == 0 || received < flight.bytes {
            return;
        }
        let target = (self.round_trip + self.round_trip.clamp(self.least_queue, MOST_QUEUE))
            .min(LONGEST_TARGET);
        let fits = (u128::from(flight.total) * target.as_nanos() / taken.as_nanos().max(1))
            .min(u128::from(2 * flight.total)) as u64;
        // A window that was not full says nothing against its size, unless it was slow even so.
        let size = if taken > target { fits } else { fits.max(self.size) };
        self.size = size.min(MOST_PAGES.saturating_mul(self.page_bytes)).max(LEAST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::collections::VecDeque;

    /// Pulls for a minute through a line with an endless queue. Returns the share of the line
    /// that was used, in percent, and the longest that the queue grew.
    fn pull(mbit_s: u64, round_trip: Duration) -> (u64, Duration) {
        let (mut now, mut free_at, mut total, mut longest) = (Time(0), Time(0), 0, Duration::ZERO);
        let (mut window, mut flights) = (Window::new(now, 1 << 20), VecDeque::new());
        while now < Time(0) + Duration::from_secs(60) {
            while let Some(bytes) = window.room(now) {
                free_at = free_at.max(now) + Duration::from_nanos(bytes * 8000 / mbit_s);
                longest = longest.max(free_at - now);
                flights.push_back((free_at + round_trip, window.launch(now, bytes)));
            }
            let (at, flight) = flights.pop_front().unwrap();
            (now, total) = (at, total + flight.bytes);
            window.land(now, flight, flight.bytes);
        }
        (total * 8 * 100 / (60_000_000 * mbit_s), longest)
    }

    #[test]
    fn thin_lines_and_long_ones_are_filled_behind_a_short_queue() {
        for (mbit_s, ms) in [(1, 1), (1, 300), (20, 1), (20, 100), (500, 150), (1000, 1)] {
            let (used, queue) = pull(mbit_s, Duration::from_millis(ms));
            let is_right = used >= 90 && queue < Duration::from_millis(800);
            assert!(is_right, "{mbit_s} Mbit/s, {ms} ms: {used}% used, a queue of {queue:?}");
        }
    }
}
