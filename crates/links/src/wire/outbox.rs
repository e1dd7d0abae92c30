//! Frames waiting to be sent, and how they are cut into pieces.

use super::{LANES, LENGTHS_BYTES, SIGNAL_LANE, Signal};
use selvedge_net::transport::is_stale;
use selvedge_types::net::{Frame, Lane};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The most of one frame that is sent before the lanes are looked at again.
const PIECE_BYTES: usize = 256 << 10;

/// A piece may be this much longer, so that a chunk's head costs no write and packet of its own.
const SLACK_BYTES: usize = 1 << 10;

/// A piece's bytes are copied beside their header below this size, and passed on by reference
/// from it up.
const BY_REFERENCE_BYTES: usize = 8 << 10;

/// What a queued frame costs beyond its bytes.
const FRAME_OVERHEAD_BYTES: usize = 128;

/// What goes before a frame in its lane.
pub fn lengths(frame: &Frame) -> [u8; LENGTHS_BYTES] {
    (frame.head.len() as u64 | (frame.body.len() as u64) << 32).to_le_bytes()
}

#[derive(Default)]
struct Queue {
    /// With when each was queued, unless it is a signal.
    frames: VecDeque<(Frame, Option<Instant>)>,
    /// How much of the first frame's head and body has gone.
    sent: usize,
    bytes: usize,
}

/// One link's queues.
#[derive(Default)]
pub struct Outbox {
    lanes: [Queue; LANES],
}

impl Outbox {
    /// Queues a frame.
    pub fn push(&mut self, lane: Lane, frame: Frame) {
        self.push_to(lane as usize + 1, frame, Some(Instant::now()));
    }

    /// Queues a signal, ahead of every frame.
    pub fn signal(&mut self, signal: &Signal) {
        self.push_to(SIGNAL_LANE, signal.encode(), None);
    }

    fn push_to(&mut self, lane: usize, frame: Frame, queued: Option<Instant>) {
        self.lanes[lane].bytes += frame.size() + FRAME_OVERHEAD_BYTES;
        self.lanes[lane].frames.push_back((frame, queued));
    }

    /// Takes over the frames of a link that has sent none. This one must have none either.
    pub fn inherit(&mut self, other: &mut Outbox) {
        self.lanes[1..].swap_with_slice(&mut other.lanes[1..]);
    }

    /// Takes the first frame of `lane` that has not begun to go, and drops stale ones before it.
    pub fn pop(&mut self, lane: Lane) -> Option<Frame> {
        let queue = &mut self.lanes[lane as usize + 1];
        loop {
            let (frame, queued) = queue.frames.remove((queue.sent > 0).into())?;
            queue.bytes -= frame.size() + FRAME_OVERHEAD_BYTES;
            let queued = queued.filter(|_| lane == Lane::Bulk);
            if !queued.is_some_and(|at| is_stale(&frame, at.elapsed(), queue.bytes)) {
                return Some(frame);
            }
        }
    }

    /// How long the oldest frame of the data lane has waited.
    pub fn queued(&self, now: Instant) -> Duration {
        let oldest = self.lanes[Lane::Data as usize + 1].frames.front().and_then(|it| it.1);
        oldest.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// The memory that `lane` holds.
    pub fn bytes_in(&self, lane: Lane) -> usize {
        self.lanes[lane as usize + 1].bytes
    }

    /// The memory that frames hold, not counting signals.
    pub fn bytes(&self) -> usize {
        self.lanes[1..].iter().map(|queue| queue.bytes).sum()
    }

    /// Gives back the memory of empty queues.
    pub fn shrink(&mut self) {
        self.lanes.iter_mut().for_each(|queue| queue.frames.shrink_to_fit());
    }

    /// Cuts about `budget` bytes of pieces, most urgent first, and hands them to `write` as pairs
    /// of slices. With `only_signals`, no frame is begun. `stage` is scratch space. Returns how
    /// many bytes were cut.
    pub fn cut(
        &mut self,
        only_signals: bool,
        budget: usize,
        stage: &mut Vec<u8>,
        mut write: impl FnMut(&[u8], &[u8]),
    ) -> usize {
        let (mut total, piece) = (0, budget.min(PIECE_BYTES) + SLACK_BYTES);
        stage.clear();
        for (lane, queue) in self.lanes.iter_mut().enumerate() {
            let may_begin = lane == SIGNAL_LANE || !only_signals;
            while let Some((frame, _)) = queue.frames.front()
                && total < budget
                && (may_begin || queue.sent > 0)
            {
                let (from, to) = (queue.sent, frame.size().min(queue.sent + piece));
                let length = to - from + if from == 0 { LENGTHS_BYTES } else { 0 };
                stage.extend(((lane << 24 | length) as u32).to_le_bytes());
                if from == 0 {
                    stage.extend(lengths(frame));
                }
                let split = frame.head.len();
                stage.extend_from_slice(&frame.head[from.min(split)..to.min(split)]);
                let body = &frame.body[from.saturating_sub(split)..to.saturating_sub(split)];
                if body.len() < BY_REFERENCE_BYTES {
                    stage.extend_from_slice(body);
                } else {
                    write(stage, body);
                    stage.clear();
                }
                total += length;
                queue.sent = to;
                if to == frame.size() {
                    queue.bytes -= to + FRAME_OVERHEAD_BYTES;
                    queue.sent = 0;
                    queue.frames.pop_front();
                }
            }
        }
        if !stage.is_empty() {
            write(stage, &[]);
        }
        total
    }
}
