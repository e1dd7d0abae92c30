//! Senders that share one drop-tail line, packet by packet, in steps of half a millisecond.

use selvedge_line::congestion::{Congestion, PACKET_BYTES};
use selvedge_types::{Duration, Rng, Time};
use std::collections::VecDeque;

const STEP: Duration = Duration::from_micros(500);
const PACKET: f64 = PACKET_BYTES as f64;

#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub mbit: f64,
    pub round_trip: Duration,
    pub buffer: Duration,
    pub loss_ppm: u64,
    /// Every few milliseconds the path takes a new extra delay, up to this. It keeps packets in order.
    pub jitter: Duration,
}

pub enum Control {
    Ours(Box<Congestion>),
    /// RFC 9438, in packets.
    Cubic {
        window: f64,
        peak: f64,
        cut: Time,
    },
}

struct Flight {
    sent: Time,
    /// When the sender learns of its fate.
    known: Time,
    is_lost: bool,
}

pub struct Sender {
    control: Control,
    /// In packets.
    pub backlog: u64,
    pub delivered: u64,
    pub lost: u64,
    /// How much longer its path is than the line's round trip.
    pub farther: Duration,
    /// It waits for a processor for up to this long each time. It last ran, and next will, then.
    pub sleep: Duration,
    runs: (Time, Time),
    flights: VecDeque<Flight>,
    next_turn: Time,
    round_trip: Duration,
}

impl Sender {
    pub fn ours(backlog: u64) -> Sender {
        Sender::new(Control::Ours(Box::new(Congestion::new(Time(0)))), backlog)
    }

    pub fn cubic() -> Sender {
        Sender::new(Control::Cubic { window: 10.0, peak: 0.0, cut: Time(0) }, u64::MAX / 2)
    }

    fn new(control: Control, backlog: u64) -> Sender {
        let (flights, round_trip) = (VecDeque::new(), Duration::from_millis(100));
        Sender {
            control,
            backlog,
            delivered: 0,
            lost: 0,
            farther: Duration::ZERO,
            sleep: Duration::ZERO,
            runs: Default::default(),
            flights,
            next_turn: Time(0),
            round_trip,
        }
    }

    pub fn farther_by(self, farther: Duration) -> Sender {
        Sender { farther, ..self }
    }

    pub fn is_idle(&self) -> bool {
        self.backlog == 0 && self.flights.is_empty()
    }

    pub fn random_loss(&self) -> f64 {
        let Control::Ours(ours) = &self.control else { return 0.0 };
        ours.random_loss()
    }

    fn window(&self) -> f64 {
        match &self.control {
            Control::Ours(ours) => ours.window() as f64 / PACKET,
            Control::Cubic { window, .. } => *window,
        }
    }

    fn take_turn(&mut self, now: Time) -> bool {
        let interval = self.round_trip.div_f64(1.2 * self.window());
        if now < self.next_turn {
            return false;
        }
        match &mut self.control {
            Control::Ours(ours) => match ours.pace(now) {
                Ok(_) => ours.on_sent(now, PACKET_BYTES),
                Err(turn) => {
                    self.next_turn = turn;
                    return false;
                }
            },
            Control::Cubic { .. } => {
                self.next_turn = self.next_turn.max(Time(now.0 - STEP.as_nanos() as u64)) + interval
            }
        }
        true
    }

    fn learn(&mut self, now: Time) {
        let (mut acked, mut newest, mut known) = (0, Time(0), now);
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.known <= now) {
            if !flight.is_lost {
                (acked, newest) = (acked + 1, flight.sent);
                known = if self.sleep.is_zero() { now } else { flight.known };
                continue;
            }
            (self.backlog, self.lost) = (self.backlog + 1, self.lost + 1);
            match &mut self.control {
                Control::Ours(ours) => ours.on_loss(now, flight.sent, PACKET_BYTES),
                Control::Cubic { window, peak, cut } if flight.sent > *cut => {
                    (*peak, *window, *cut) = (*window, (*window * 0.7).max(2.0), now);
                }
                Control::Cubic { .. } => {}
            }
        }
        if acked == 0 {
            return;
        }
        (self.delivered, self.round_trip) = (self.delivered + acked, now - newest);
        match &mut self.control {
            Control::Ours(ours) => {
                ours.on_ack(now, newest, now - known, acked, acked * PACKET_BYTES)
            }
            Control::Cubic { window, peak, .. } if *peak == 0.0 => *window += acked as f64,
            Control::Cubic { window, peak, cut } => {
                let since = (now - *cut).as_secs_f64();
                let cubic = 0.4 * (since - (*peak * 0.75).cbrt()).powi(3) + *peak;
                let reno = *peak * 0.7 + 0.53 * since / self.round_trip.as_secs_f64();
                *window = cubic.max(reno).max(2.0);
            }
        }
    }
}

pub struct Network {
    pub line: Line,
    pub senders: Vec<Sender>,
    pub now: Time,
    free_at: Time,
    jitter: Duration,
    rng: Rng,
}

impl Network {
    pub fn new(line: Line, senders: Vec<Sender>) -> Network {
        Network {
            line,
            senders,
            now: Time(1),
            free_at: Time(0),
            jitter: Duration::ZERO,
            rng: Rng::new(1),
        }
    }

    pub fn queue(&self) -> Duration {
        self.free_at - self.now
    }

    pub fn step(&mut self) {
        let (now, line) = (self.now + STEP, self.line);
        self.now = now;
        if !line.jitter.is_zero() && self.rng.one_in(20) {
            self.jitter = self.rng.between(Duration::ZERO, line.jitter);
        }
        let (count, first) = (self.senders.len(), self.rng.below(64) as usize);
        for turn in 0..count {
            let sender = &mut self.senders[(first + turn) % count];
            if now < sender.runs.1 {
                continue;
            }
            if let Control::Ours(ours) = &mut sender.control
                && !sender.sleep.is_zero()
            {
                ours.on_woken(now, sender.runs.0);
                sender.runs = (now, now + self.rng.between(sender.sleep / 2, sender.sleep));
            }
            sender.learn(now);
            while sender.backlog > 0
                && (sender.flights.len() as f64) < sender.window()
                && sender.take_turn(now)
            {
                sender.backlog -= 1;
                let fits = self.free_at - now <= line.buffer;
                if fits {
                    let crossing = Duration::from_secs_f64(PACKET * 8e-6 / line.mbit);
                    self.free_at = self.free_at.max(now) + crossing;
                }
                let is_lost = !fits || self.rng.below(1_000_000) < line.loss_ppm;
                let known = self.free_at.max(now) + line.round_trip + sender.farther + self.jitter;
                sender.flights.push_back(Flight { sent: now, known, is_lost });
            }
            if let Control::Ours(ours) = &mut sender.control {
                ours.on_stopped(now, sender.backlog > 0);
            }
        }
    }

    /// Runs for `seconds`, and gives each sender's share of what the line could have carried.
    pub fn run(&mut self, seconds: u64) -> Vec<f64> {
        let before: Vec<_> = self.senders.iter().map(|sender| sender.delivered).collect();
        (0..seconds * 2000).for_each(|_| self.step());
        let capacity = self.line.mbit * 1e6 / 8.0 / PACKET * seconds as f64;
        let share =
            |(sender, before): (&Sender, u64)| (sender.delivered - before) as f64 / capacity;
        self.senders.iter().zip(before).map(share).collect()
    }
}
