//! How much a link between sites may have in flight, and how fast it may send that.
//!
//! The window answers to queueing delay, as in Swift and LEDBAT, and to loss beyond what the path
//! shows with no queue. It also grows on bursts that only the pacing held back, so a link that is
//! mostly idle still learns how fast it may send a chunk.

mod delay;
mod loss;
mod rivals;

pub use delay::FIRST_ROUND_TRIP;

use crate::Allowance;
use alloc::collections::VecDeque;
use core::cmp::Ordering;
use delay::Delay;
use loss::Loss;
use rivals::Rivals;
use selvedge_types::{Duration, Time};

/// The unit of windows and of loss.
pub const PACKET_BYTES: u64 = 1450;
const INITIAL_WINDOW: u64 = 32 * PACKET_BYTES;
const LEAST_WINDOW: u64 = 4 * PACKET_BYTES;
/// Enough for 1 Gbit/s over 250 ms.
pub const LARGEST_WINDOW: u64 = 32 << 20;

/// The window is at most this many times what a round trip has lately carried.
const UNPROVEN_FACTOR: u64 = 4;
/// That proof loses half of its weight in this time.
const PROOF_HALF_LIFE: Duration = Duration::from_secs(120);

/// Each round trip with no queue adds one part in this to the rate of growth, up to doubling.
const GROWTH_STEPS: u64 = 16;
/// Fewer bytes than this say nothing of the path's rate, and make no queue.
const LEAST_SAMPLE: u64 = 16 * PACKET_BYTES;

/// A burst of chunks ends within this many round trips, and a long transfer does not.
const SATURATED_ROUNDS: u8 = 6;
/// A back-off is forgotten in the time that the link needs for so many bytes. So a slow line keeps its
/// bodies under control, and it carries too few for their cost in CPU to matter.
const CALM_BYTES: u64 = 32 << 20;

/// A window is sent in this share of a round trip.
const PACING_SHARE: f64 = 0.8;
/// Packets leave in bursts of this much time, or of two packets.
const BURST: Duration = Duration::from_millis(4);

/// One round trip's acknowledgements.
#[derive(Clone, Copy, Debug, Default)]
struct Round {
    began: Time,
    acked: u64,
    grew: bool,
    /// Whether the queue came near its target.
    queued: bool,
    /// Whether a loss in it may have been a full queue's.
    congested: bool,
}

/// Acknowledgements of packets that left as fast as they were allowed to.
#[derive(Clone, Copy, Debug)]
struct Train {
    /// When the sender began to be held back.
    burst: Time,
    first_ack: Time,
    bytes: u64,
}

/// The congestion controller of one direction of one link.
#[derive(Clone, Debug)]
pub struct Congestion {
    window: u64,
    delay: Delay,
    loss: Loss,
    rivals: Rivals,
    /// When all that has been sent would have left at the pacing rate.
    paced_until: Time,
    /// For how long the sender has just been unable to run, although it might have sent.
    missed: Duration,
    /// The spans in which the sender had more to send than it was allowed.
    bursts: VecDeque<(Time, Time)>,
    train: Option<Train>,
    round: Round,
    last_round_acked: u64,
    calm_rounds: u64,
    /// Rises with each round trip that used most of the window, and falls with any other.
    full_rounds: u8,
    backed_off: Time,
    /// When that last made the window smaller.
    shrunk: Time,
    /// When the path last changed the window.
    learned: Time,
    /// The most that a round trip has lately carried, and since when.
    proof: (u64, Time),
}

impl Congestion {
    /// The controller of a link that knows nothing of its path.
    pub fn new(now: Time) -> Congestion {
        Congestion {
            window: INITIAL_WINDOW,
            delay: Delay::new(now),
            loss: Loss::default(),
            rivals: Rivals::default(),
            paced_until: now,
            missed: Duration::ZERO,
            bursts: VecDeque::new(),
            train: None,
            round: Round { began: now, ..Round::default() },
            last_round_acked: 0,
            calm_rounds: GROWTH_STEPS,
            full_rounds: 0,
            backed_off: Time(0),
            shrunk: Time(0),
            learned: Time(0),
            proof: (0, now),
        }
    }

    /// Trades with `site`, which stands for all of this process's links to one site: the one that
    /// has learned something more recently tells the other. A link in a burst goes by its own word.
    pub fn share(&mut self, site: &mut Congestion) {
        let (from, to) = match self.learned.cmp(&site.learned) {
            Ordering::Greater => (&*self, site),
            Ordering::Less if self.bursts.is_empty() => (&*site, self),
            _ => return,
        };
        (to.window, to.proof, to.learned) = (from.window, from.proof, from.learned);
        (to.calm_rounds, to.loss, to.rivals) = (from.calm_rounds, from.loss, from.rivals);
    }

    /// The bytes that may be in flight.
    pub fn window(&self) -> u64 {
        if self.delay.is_draining() { (self.window / 2).max(LEAST_WINDOW) } else { self.window }
    }

    /// The share of packets that the path loses when it has no queue.
    pub fn random_loss(&self) -> f64 {
        self.loss.random()
    }

    /// Whether the link carries all that it can. Parity would then only lengthen its queue.
    pub fn is_saturated(&self) -> bool {
        self.full_rounds >= SATURATED_ROUNDS
    }

    /// What may pass this link by, in packets of this size. Nothing may while it is saturated, or
    /// has lately had to back off: many links share a line, so none need be full for the line to be.
    pub fn allowance(&self, packet_bytes: usize) -> Option<Allowance> {
        let (window, time) = (self.window, self.delay.current().mul_f64(PACING_SHARE));
        let is_calm = self.backed_off == Time(0)
            || self.round.began - self.backed_off > self.time_to_send(CALM_BYTES);
        (is_calm && !self.is_saturated())
            .then(|| Allowance::new(window, time, packet_bytes, self.random_loss()))
    }

    /// How many packets pacing lets go now, or else when to ask again.
    pub fn pace(&self, now: Time) -> Result<u64, Time> {
        let each = self.time_to_send(PACKET_BYTES);
        let (burst, ahead) = (BURST.max(2 * each), self.paced_until - now);
        match burst.saturating_sub(ahead).as_nanos() / each.as_nanos().max(1) {
            0 => Err(now + (ahead - burst / 4).max(each / 2)),
            packets => Ok(packets as u64),
        }
    }

    fn time_to_send(&self, bytes: u64) -> Duration {
        self.delay.current().mul_f64(PACING_SHARE * bytes as f64 / self.window() as f64)
    }

    /// The sender runs only now, and was `due` then. If it had been held back, it may make up for
    /// the turns that it has missed, or a busy processor would leave the line idle.
    pub fn on_woken(&mut self, now: Time, due: Time) {
        if self.bursts.back().is_some_and(|&(_, end)| end == Time::NEVER) {
            self.missed = (now - due).saturating_sub(BURST / 4);
        }
    }

    /// Notes packets that count against the window.
    pub fn on_sent(&mut self, now: Time, bytes: u64) {
        self.paced_until = self.paced_until.max(now.before(self.missed)) + self.time_to_send(bytes);
    }

    /// Notes that the sender has sent what it may, and whether it had more.
    pub fn on_stopped(&mut self, now: Time, is_held_back: bool) {
        self.missed = Duration::ZERO;
        match self.bursts.back_mut().filter(|(_, end)| *end == Time::NEVER) {
            Some((_, end)) if !is_held_back => *end = now,
            None if is_held_back => self.bursts.push_back((now, Time::NEVER)),
            _ => {}
        }
        while now - self.proof.1 >= PROOF_HALF_LIFE {
            self.proof = (self.proof.0 / 2, self.proof.1 + PROOF_HALF_LIFE);
            self.window = self.window.min(self.ceiling());
        }
    }

    /// Takes one acknowledgement, of `packets` with `bytes`, of which the last was sent at `sent`.
    /// That packet and the acknowledgement `waited` so long on the two hosts, and not on the path.
    pub fn on_ack(&mut self, now: Time, sent: Time, waited: Duration, packets: u64, bytes: u64) {
        let waited = if waited < now - sent { waited } else { Duration::ZERO };
        self.delay.on_sample(now.before(waited), sent, self.time_to_send(bytes));
        if sent >= self.round.began {
            self.end_round(now);
        }
        self.round.acked += bytes;
        if self.round.acked >= self.proof.0 {
            self.proof = (self.round.acked, now);
        }
        let was_held_back = self.follow_train(now, sent, bytes);
        self.delay.follow_wander(was_held_back && sent > self.shrunk, self.window == LEAST_WINDOW);
        let queue = self.delay.queue();
        let target = self.rivals.target(now, self.delay.target(self.window));
        self.round.queued |= queue > target / 2;
        self.round.congested |= self.delay.has_queue();
        self.loss.on_delivered(packets, self.delay.may_have_queue());
        if queue <= target {
            self.rivals.on_short_queue();
        }
        if sent <= self.backed_off {
            return;
        }
        if queue <= target && was_held_back {
            let growth = match queue > target / 2 {
                true => bytes * PACKET_BYTES / self.window,
                false => bytes * (1 + self.calm_rounds).min(GROWTH_STEPS) / GROWTH_STEPS,
            };
            let most = self.ceiling().min(self.rivals.ceiling(now, self.delay.current()));
            self.window = (self.window + growth).min(most.max(self.window));
            (self.round.grew, self.learned) = (true, now);
        } else if queue > target
            && (was_held_back || self.round.acked.max(self.last_round_acked) >= LEAST_SAMPLE)
        {
            let wanted = self.delay.current() - queue + target * 3 / 4;
            match self.rivals.on_long_queue(now, queue, self.window) {
                Some(earlier) => self.window = earlier,
                None => self.back_off(now, wanted.div_duration_f64(self.delay.current()).max(0.5)),
            }
        }
    }

    /// Takes the loss of `bytes`, of which the last were sent at `sent`. Repaired packets count.
    pub fn on_loss(&mut self, now: Time, sent: Time, bytes: u64) {
        let is_excessive = self.loss.is_excessive(bytes, self.window, self.delay.may_have_queue());
        self.round.congested |= is_excessive;
        if is_excessive && sent > self.backed_off {
            self.back_off(now, rivals::BETA);
            self.delay.forget_jitter();
            if self.delay.may_have_queue() {
                self.rivals.on_overflow(now, self.window);
            }
        }
    }

    /// Starts again, after several round trips in which everything was lost.
    pub fn on_outage(&mut self, now: Time) {
        self.window = (self.window / 2).clamp(LEAST_WINDOW, INITIAL_WINDOW);
        (self.calm_rounds, self.backed_off, self.round.congested) = (GROWTH_STEPS, now, true);
    }

    fn ceiling(&self) -> u64 {
        (self.proof.0 * UNPROVEN_FACTOR).clamp(INITIAL_WINDOW, LARGEST_WINDOW)
    }

    fn end_round(&mut self, now: Time) {
        let round = core::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        self.loss.end_round(!round.congested);
        let since_back_off = round.began - self.backed_off;
        let is_steady = since_back_off > self.delay.current() * 3 / 2;
        self.delay.end_round(is_steady && !self.rivals.has_overflowed_lately(now));
        self.last_round_acked = round.acked;
        self.full_rounds = match round.acked >= (self.window / 2).max(LEAST_WINDOW) {
            true => (self.full_rounds + 1).min(2 * SATURATED_ROUNDS),
            false => self.full_rounds.saturating_sub(1),
        };
        if round.grew {
            self.calm_rounds =
                if round.queued { self.calm_rounds / 2 } else { self.calm_rounds + 1 }
                    .min(GROWTH_STEPS);
        }
    }

    /// Says whether packets sent at `sent` were part of a burst.
    fn follow_train(&mut self, now: Time, sent: Time, bytes: u64) -> bool {
        while self.bursts.front().is_some_and(|&(_, end)| end < sent) {
            self.bursts.pop_front();
        }
        let burst = self.bursts.front().map(|&(start, _)| start).filter(|&start| start <= sent);
        let recent = 2 * self.delay.current();
        self.train = burst.map(|burst| match self.train {
            Some(train) if train.burst == burst && now - train.first_ack < recent => {
                Train { bytes: train.bytes + bytes, ..train }
            }
            _ => Train { burst, first_ack: now, bytes: 0 },
        });
        burst.is_some()
    }

    /// Shrinks the window, from no more than the path just delivered.
    fn back_off(&mut self, now: Time, factor: f64) {
        let train = self.train.filter(|train| train.bytes >= LEAST_SAMPLE && now > train.first_ack);
        let delivered = train.map_or(self.window, |train| {
            let round_trips = (now - train.first_ack).div_duration_f64(self.delay.current());
            (train.bytes as f64 / round_trips) as u64
        });
        // A receiver that stalls for a moment makes the path look far slower than it is.
        let from = delivered.clamp(self.window / 2, self.window);
        self.shrunk = if self.window > LEAST_WINDOW { now } else { self.shrunk };
        self.window = ((from as f64 * factor) as u64).max(LEAST_WINDOW);
        (self.backed_off, self.learned, self.calm_rounds) = (now, now, 0);
    }
}
