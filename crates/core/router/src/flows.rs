//! The windows and queues of a router's chunks, in both directions.

use selvedge_net::flow::{Class, Flow};
use selvedge_types::request::{Answer, Say};
use selvedge_types::{Duration, PeerId, Time};

#[derive(Clone, Debug)]
pub(crate) struct Flows {
    pub down: Flow,
    pub up: Flow,
    /// A read's size is not known until it is answered, so it counts as the recent average.
    pub usual_bytes: u32,
    /// How many operations wait for room in a window.
    pub waiting: usize,
    /// The size of all the chunks that are being written.
    pub unstored_bytes: u64,
}

impl Flows {
    pub fn new(unit: u32) -> Flows {
        let flow = Flow::new(Class::Foreground, unit);
        Flows { down: flow.clone(), up: flow, usual_bytes: 2 * unit, waiting: 0, unstored_bytes: 0 }
    }

    /// Accounts for an answer with a body of `size`, whether or not its operation has ended.
    pub fn on_answer(&mut self, now: Time, peer: PeerId, answer: &Answer, size: u32) {
        let part = |offset| (answer.op.0, peer, offset);
        match answer.say {
            Say::Sending { offset, bytes, held_ms, .. } => {
                let held = Duration::from_millis(held_ms.into());
                self.down.on_announced(now, part(offset), bytes, held);
            }
            Say::Coming { .. } => self.down.on_held(part(0)),
            Say::Left => {}
            Say::Chunk | Say::Hot { .. } | Say::Cached { .. } => {
                self.note_size(size);
                self.down.on_arrived(now, part(0), Some(size));
            }
            Say::Part { offset, total, .. } => {
                (offset == 0).then(|| self.note_size(total));
                self.down.on_arrived(now, part(offset), None);
            }
            Say::Received { offset } => self.up.on_arrived(now, part(offset), None),
            Say::Stored => self.up.on_arrived(now, part(0), None),
            _ => [&mut self.down, &mut self.up]
                .into_iter()
                .for_each(|it| it.cancel(answer.op.0, peer)),
        }
    }

    fn note_size(&mut self, size: u32) {
        self.usual_bytes = self.usual_bytes - self.usual_bytes / 16 + size / 16;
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
