//! How long the queue on a path is, and how long it may be.

use selvedge_types::{Duration, Time};

/// The round trip with no queue is the least of this many periods, so it follows a new route.
const PERIODS: usize = 6;
const PERIOD: Duration = Duration::from_secs(10);
/// The present round trip is the least of this many samples, which hides late acknowledgements.
const SAMPLES: usize = 4;

/// Assumed until the first sample.
pub const FIRST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Less than this may be the hosts' own delay.
const LEAST_QUEUE: Duration = Duration::from_millis(4);

/// The queue that a link may keep at `REFERENCE_RATE`. It goes with the inverse square root of
/// the rate, so that a slow link gains on a fast one, and holds its own beside a loss-based flow.
const REFERENCE_TARGET: Duration = Duration::from_millis(30);
/// In bytes a second.
const REFERENCE_RATE: u64 = 1_250_000;
const LEAST_TARGET: Duration = Duration::from_millis(12);
const LONGEST_TARGET: Duration = Duration::from_millis(60);
const LONGEST_WANDER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub(super) struct Delay {
    /// The least round trip of each period, the present one first.
    least: [Duration; PERIODS],
    period_began: Time,
    recent: [Duration; SAMPLES],
    /// How far the round trip usually falls within one round trip, with no help from the sender.
    /// The sender's own queue does not do that, so this much delay is not taken for one.
    jitter: Duration,
    /// The present round trip's longest sample, and the deepest fall since that.
    swing: (Duration, Duration),
    /// The usual steepest rise of a round trip, beyond what the sender's own packets explain. A queue
    /// that paced packets feed has none.
    leap: Duration,
    /// The present round trip's, and when the last sample's packet was sent.
    steepest: Duration,
    last_sent: Time,
    /// The shortest sample of the last round trip, and of the present one.
    floor: [Duration; 2],
    /// How far the round trip has lately fallen, over any time, while the sender sent no less. And
    /// the longest that it has been since the sender came down to its least window.
    wander: Duration,
    crest: Duration,
    /// Until when the sender holds back, to see the path without its own queue.
    draining_until: Option<Time>,
}

impl Delay {
    pub fn new(now: Time) -> Delay {
        let (least, recent) = ([Duration::MAX; PERIODS], [Duration::MAX; SAMPLES]);
        Delay {
            least,
            period_began: now,
            recent,
            jitter: Duration::ZERO,
            swing: Default::default(),
            leap: Duration::ZERO,
            steepest: Duration::ZERO,
            last_sent: now,
            floor: [Duration::MAX; 2],
            wander: Duration::ZERO,
            crest: Duration::ZERO,
            draining_until: None,
        }
    }

    /// Takes an acknowledgement of packets that take about `crossing` on the path's slowest line.
    pub fn on_sample(&mut self, now: Time, sent: Time, crossing: Duration) {
        let round_trip = (now - sent).max(Duration::from_micros(1));
        let explained = (sent - core::mem::replace(&mut self.last_sent, sent)) + 2 * crossing;
        let rise = round_trip.saturating_sub(self.recent[0]);
        self.steepest = self.steepest.max(rise.saturating_sub(explained));
        self.floor[1] = self.floor[1].min(round_trip);
        self.recent.rotate_right(1);
        self.recent[0] = round_trip;
        let peak = self.swing.0.max(round_trip);
        self.swing = (peak, self.swing.1.max(peak - round_trip));
        self.least[0] = self.least[0].min(round_trip);
        self.draining_until.take_if(|until| now >= *until);
        if now - self.period_began >= PERIOD {
            if self.least[0] - self.base() > LEAST_TARGET / 2 {
                self.draining_until = Some(now + self.current());
            }
            self.wander -= self.wander / 8;
            self.least.rotate_right(1);
            (self.least[0], self.period_began) = (round_trip, now);
        }
    }

    /// Says of the last sample whether the sender had `kept_up` its rate, and whether that `is_least`.
    /// Delay that stayed when it sent less, and then falls although it does not, was no queue of its own.
    pub fn follow_wander(&mut self, kept_up: bool, is_least: bool) {
        self.crest = self.crest.max(self.current() * is_least.into()) * kept_up.into();
        self.wander =
            self.wander.max(self.crest.saturating_sub(self.current()).min(LONGEST_WANDER));
    }

    /// Ends a round trip. Its swing counts only if the sender `was_steady`.
    pub fn end_round(&mut self, was_steady: bool) {
        let (_, fall) = core::mem::take(&mut self.swing);
        // One stall of the other process is not jitter.
        let follow = |usual, new: Duration| (3 * usual + new.min(2 * usual + 2 * LEAST_TARGET)) / 4;
        self.leap = follow(self.leap, core::mem::take(&mut self.steepest));
        self.floor = [self.floor[1], Duration::MAX];
        if (was_steady || self.is_erratic()) && !self.is_draining() {
            self.jitter = follow(self.jitter, fall);
        }
    }

    /// Notes that a queue has overflowed, so the swings were a queue's after all.
    pub fn forget_jitter(&mut self) {
        if !self.is_erratic() {
            self.jitter = Duration::ZERO;
        }
    }

    /// Whether the delay leaps about. Then only what lasts a whole round trip is a queue.
    fn is_erratic(&self) -> bool {
        self.leap > LEAST_TARGET
    }

    fn base(&self) -> Duration {
        self.least.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub fn current(&self) -> Duration {
        let samples = self.recent.into_iter().filter(|&sample| sample != Duration::MAX);
        samples.min().unwrap_or(FIRST_ROUND_TRIP)
    }

    pub fn has_queue(&self) -> bool {
        self.queue() > LEAST_QUEUE
    }

    /// Whether it has one, or could hide one.
    pub fn may_have_queue(&self) -> bool {
        self.has_queue() || self.is_erratic()
    }

    pub fn queue(&self) -> Duration {
        let floor =
            if self.is_erratic() { self.floor[0].min(self.floor[1]) } else { Duration::MAX };
        self.current()
            .min(floor)
            .saturating_sub(self.base())
            .saturating_sub(self.wander.max(self.jitter * 5 / 4))
    }

    pub fn target(&self, window: u64) -> Duration {
        let rate = (window as f64 / self.current().as_secs_f64()) as u64;
        let scale = REFERENCE_RATE.isqrt() as f64 / rate.isqrt().max(1) as f64;
        REFERENCE_TARGET.mul_f64(scale).clamp(LEAST_TARGET, LONGEST_TARGET)
    }

    pub fn is_draining(&self) -> bool {
        self.draining_until.is_some()
    }
}
