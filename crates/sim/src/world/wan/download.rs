//! Somebody else's endless download over Cubic, which keeps a site's inward queue filled.

use super::cubic::Cubic;
use super::flight::{PAYLOAD_BYTES, Packets};
use super::transport::Transport;
use crate::world::clock::{Nanos, nanos};
use selvedge_scenario::{DOWNLOAD_ROUND_TRIP, Line};
use selvedge_types::Time;
use std::collections::VecDeque;

/// Its flights are this share of its window, and no smaller than a packet.
const FLIGHTS_IN_A_WINDOW: u64 = 32;

/// A flight that has reached the line.
struct Sent {
    at: Nanos,
    /// When those that its receipt lets go will reach the line.
    answered_at: Nanos,
    bytes: u64,
    lost: u64,
}

/// It has no events of its own, and catches up whenever the line is used.
pub struct Download {
    cubic: Cubic,
    flights: VecDeque<Sent>,
    in_flight: u64,
}

impl Download {
    /// It began long ago, so its window already fills the idle `line` and its queue.
    pub fn new(line: &Line) -> Download {
        let bytes = line.carries(DOWNLOAD_ROUND_TRIP) + line.room(Time(0)).unwrap_or(0);
        Download { cubic: Cubic::settled(bytes), flights: VecDeque::new(), in_flight: 0 }
    }

    pub fn run_until(&mut self, now: Nanos, line: &mut Line) {
        if self.flights.is_empty() {
            self.send(now, line);
        }
        while let Some(sent) = self.flights.pop_front_if(|sent| sent.answered_at <= now) {
            let Sent { at, answered_at, bytes, lost } = sent;
            self.in_flight -= bytes;
            if lost > 0 {
                self.cubic.lost(answered_at, at, lost);
            } else {
                self.cubic.acknowledged(answered_at, bytes, answered_at - at);
            }
            self.send(answered_at, line);
        }
    }

    fn send(&mut self, at: Nanos, line: &mut Line) {
        self.cubic.stopped(at, true);
        let window = self.cubic.window();
        let bytes = (window / FLIGHTS_IN_A_WINDOW).next_multiple_of(PAYLOAD_BYTES);
        while self.in_flight + bytes <= window {
            let mut packets = Packets::of(bytes);
            let answered_at = packets.cross(line, at) + nanos(DOWNLOAD_ROUND_TRIP);
            self.flights.push_back(Sent { at, answered_at, bytes, lost: packets.lost_of(bytes) });
            self.in_flight += bytes;
        }
    }
}
