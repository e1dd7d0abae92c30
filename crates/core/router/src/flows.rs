//! The windows and queues of a router's chunks, in both directions.

use selvedge_flow::{Arrival, Class, Destination, Flow, Laggards};
use selvedge_types::net::Sender;
use selvedge_types::request::{Answer, Response};
use selvedge_types::{Duration, PeerId, Table, Time};

#[derive(Clone, Debug)]
pub(crate) struct Flows {
    pub down: Flow,
    pub up: Flow,
    pub laggards: Laggards,
    /// A read's size is not known until it is answered, so it counts as the recent average.
    pub usual_bytes: u32,
    /// How many operations wait for room in a window.
    pub waiting: usize,
    /// The size of all the chunks that are being written.
    pub unstored_bytes: u64,
    /// How many of those each holder is to spread.
    spreads: Table<PeerId, u32>,
    /// When each peer last brought a body that is large enough to queue on its link.
    brought: Table<PeerId, Time>,
}

/// What one operation adds to those counts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reservations {
    pub waits: bool,
    pub unstored: u32,
    pub via: Option<PeerId>,
}

impl Flows {
    pub fn new(unit: u32) -> Flows {
        let flow = Flow::new(Class::Foreground, unit);
        Flows {
            down: flow.clone(),
            up: flow,
            laggards: Laggards::default(),
            usual_bytes: 2 * unit,
            waiting: 0,
            unstored_bytes: 0,
            spreads: Table::default(),
            brought: Table::default(),
        }
    }

    /// Notes an answer of any kind from the peer that `from` gives. Returns whether it ends an outage.
    pub fn on_heard(&mut self, now: Time, from: impl FnOnce() -> Destination) -> bool {
        if self.down.is_idle() && self.up.is_idle() {
            return false;
        }
        let from = from();
        self.down.on_heard(now, from) | self.up.on_heard(now, from)
    }

    /// Accounts for an answer with a body of `size`, whether or not its operation has ended.
    pub fn on_answer(&mut self, now: Time, peer: PeerId, answer: &Answer, size: u32) {
        let part = |offset| (answer.op.0, peer, offset);
        if matches!(answer.response, Response::Stored | Response::Shared(_) | Response::Refused(_))
        {
            self.laggards.on_answer(now, peer, answer.op.0);
        }
        if !self.down.is_small(size) || matches!(answer.response, Response::Part { .. }) {
            self.brought.insert(peer, now);
        }
        match answer.response {
            Response::Sending { offset, bytes, held_ms, .. } => {
                let held = Duration::from_millis(held_ms.into());
                self.down.on_announced(now, part(offset), bytes, held);
            }
            Response::Coming { .. } => self.down.disregard(part(0)),
            Response::Left => {}
            Response::Chunk | Response::Hot { .. } | Response::Cached { .. } => {
                self.note_size(size);
                let is_usual = self.down.is_small(size) && self.down.is_small(self.usual_bytes);
                let arrival =
                    if is_usual { Arrival::AmongSmall(size) } else { Arrival::Whole(size) };
                self.down.on_arrived(now, part(0), arrival);
            }
            Response::Part { offset, total, .. } => {
                (offset == 0).then(|| self.note_size(total));
                self.down.on_arrived(now, part(offset), Arrival::Part);
            }
            Response::Received { offset } => self.up.on_arrived(now, part(offset), Arrival::Part),
            Response::Stored | Response::Shared(_) => {
                self.up.on_arrived(now, part(0), Arrival::Part)
            }
            _ => [&mut self.down, &mut self.up]
                .into_iter()
                .for_each(|it| it.cancel(answer.op.0, peer)),
        }
    }

    /// Takes the waits at the two `ends` out of an answer's time. If one is overloaded, nothing is
    /// left that could be trusted.
    pub fn excuse(&mut self, peer: PeerId, answer: &Answer, ends: [Sender; 2]) {
        let offset = match answer.response {
            Response::Part { offset, .. } | Response::Received { offset } => offset,
            _ => 0,
        };
        let (part, waited) = ((answer.op.0, peer, offset), ends[0].delay() + ends[1].delay());
        for flow in [&mut self.down, &mut self.up] {
            if ends.iter().any(Sender::is_overloaded) {
                flow.disregard(part);
            } else if !waited.is_zero() {
                flow.excuse(part, waited);
            }
        }
    }

    fn note_size(&mut self, size: u32) {
        self.usual_bytes = self.usual_bytes - self.usual_bytes / 16 + size / 16;
    }

    /// When the queue of bodies from `peer` last moved.
    pub fn link_moved(&self, peer: PeerId) -> Time {
        self.brought.get(&peer).copied().unwrap_or_default()
    }

    pub fn spreads_at(&self, peer: PeerId) -> u32 {
        self.spreads.get(&peer).copied().unwrap_or(0)
    }

    /// Brings what one operation `counted` for up to date.
    pub fn recount(&mut self, counted: &mut Reservations, reservations: Reservations) {
        let old = core::mem::replace(counted, reservations);
        self.waiting = self.waiting + usize::from(reservations.waits) - usize::from(old.waits);
        self.unstored_bytes =
            self.unstored_bytes + u64::from(reservations.unstored) - u64::from(old.unstored);
        if old.via != reservations.via {
            reservations.via.into_iter().for_each(|via| *self.spreads.entry(via).or_default() += 1);
            old.via.into_iter().for_each(|via| *self.spreads.entry(via).or_insert(1) -= 1);
            self.spreads.retain(|_, count| *count > 0);
        }
    }

    /// The next operation whose turn it is.
    pub fn poll(&mut self, now: Time) -> Option<u64> {
        self.down.poll(now).or_else(|| self.up.poll(now))
    }

    pub fn deadline(&self) -> Time {
        self.down.deadline(Time::NEVER).min(self.up.deadline(Time::NEVER))
    }

    pub fn leave(&mut self, id: u64) {
        self.down.leave(id);
        self.up.leave(id);
    }
}
