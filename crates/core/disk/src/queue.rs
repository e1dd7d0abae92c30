//! A disk's queue. Requests go to the disk at once, and background work takes turns in what is spare.
//!
//! A disk can't be made to drop what it has begun, so a request may wait for one turn. While there
//! are requests, a turn is therefore sized to take about as long as a request does.

use alloc::collections::VecDeque;
use selvedge_types::disk::{DiskOp, DiskTag};
use selvedge_types::spindle::Spindle;
use selvedge_types::{Cx, Duration, Table, Time};

/// What an operation that seeks counts as at least. A turn may always move this much.
const LEAST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 16 << 20;

/// What a read that goes on from the last counts as at least.
const LEAST_IN_ORDER: u64 = 4 << 10;

/// An operation of up to this size shows the disk's delay, and not its bandwidth.
const SMALL_BYTES: u64 = 128 << 10;

/// How long a turn may take at least, with and without requests.
const BUSY_TURN: Duration = Duration::from_micros(300);
const QUIET_TURN: Duration = Duration::from_millis(100);

/// On a disk that requests never leave, background work has one turn for so many turns' time.
const PATIENCE: u32 = 8;

/// One slow turn must not hold the next up for long.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Background writes wait with their writer, which makes a batch of the turn's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Writes {
    /// There are none.
    #[default]
    None,
    /// They wait for the batch in flight.
    Blocked,
    /// They wait for a turn.
    Ready,
}

#[derive(Clone, Debug, Default)]
struct Turn {
    began: Time,
    bytes: u64,
    operations: u32,
    is_write: bool,
}

/// What is on the disk, and what waits for a turn.
#[derive(Clone, Debug, Default)]
pub struct DiskQueue {
    /// With what each counts as.
    waiting: VecDeque<(DiskTag, DiskOp, u64)>,
    spindle: Spindle,
    /// Whether the writer has background work.
    pub writes: Writes,
    /// Whether each operation on the disk is of the turn, and how many are.
    running: Table<u64, bool>,
    in_turn: usize,
    /// Whether another store's requests are on the disk.
    pub is_shared: bool,
    /// The turn that is running, or else the last.
    turn: Turn,
    /// When the last one ended, how long it took, and how long for each operation.
    ended: Time,
    took: Duration,
    took_each: Duration,
    bytes_per_s: u64,
    /// A moving mean of what a small operation takes on the idle disk, and the one that is being timed.
    delay: Duration,
    timed: Option<(u64, Time)>,
    busy_until: Time,
}

fn size(op: &DiskOp) -> u64 {
    match op {
        DiskOp::Append { parts, .. } => parts.iter().map(|part| part.len() as u64).sum(),
        DiskOp::Read { len, .. } | DiskOp::ReadUncached { len, .. } => (*len).into(),
        _ => 0,
    }
}

impl DiskQueue {
    /// Keeps turns short until then.
    pub fn expect_requests(&mut self, until: Time) {
        self.busy_until = self.busy_until.max(until);
    }

    /// Starts an operation that somebody waits for.
    pub fn start(&mut self, cx: &mut Cx, tag: DiskTag, op: DiskOp) {
        self.run(cx, tag, op, false);
    }

    /// Queues background work, which keeps its order.
    pub fn push(&mut self, tag: DiskTag, op: DiskOp) {
        let least = if self.spindle.seeks(&op) { LEAST_BYTES } else { LEAST_IN_ORDER };
        let cost = size(&op).max(least);
        self.waiting.push_back((tag, op, cost));
    }

    /// How many bytes a turn may move now.
    pub fn turn_bytes(&self, now: Time) -> u64 {
        let time = match now < self.busy_until {
            true => BUSY_TURN.max(self.delay * 5 / 4),
            false => QUIET_TURN.max(self.delay * 4),
        };
        let bytes = self.bytes_per_s.saturating_mul(time.as_micros() as u64) / 1_000_000;
        bytes.clamp(LEAST_BYTES, MOST_BYTES)
    }

    /// About how long the background work that is queued will take.
    pub fn backlog(&self, now: Time) -> Duration {
        self.took_each * self.waiting.len() as u32 * if now < self.busy_until { 3 } else { 1 }
    }

    fn next_turn(&self) -> Time {
        if self.in_turn > 0 {
            return Time::NEVER;
        }
        // The rest leaves the processor and the line to requests too.
        let turns = if self.running.is_empty() && !self.is_shared { 1 } else { PATIENCE };
        (self.ended + LONGEST_WAIT.min(self.took * turns)).min(self.busy_until.max(self.ended))
    }

    /// Writes and all else take turns.
    fn is_write_next(&self) -> bool {
        self.writes != Writes::None && (self.waiting.is_empty() || !self.turn.is_write)
    }

    /// Whether it is the turn of background writes.
    pub fn may_write(&self, now: Time) -> bool {
        self.is_write_next() && now >= self.next_turn()
    }

    /// Starts a batch with background writes, as a turn.
    pub fn write(&mut self, cx: &mut Cx, tag: DiskTag, op: DiskOp) {
        self.turn = Turn { began: cx.now, bytes: size(&op), operations: 0, is_write: true };
        self.run(cx, tag, op, true);
    }

    /// Begins a turn of what is queued, if one is due.
    pub fn flush(&mut self, cx: &mut Cx) {
        if self.waiting.is_empty() || self.is_write_next() || cx.now < self.next_turn() {
            return;
        }
        let most = self.turn_bytes(cx.now);
        self.turn = Turn { began: cx.now, ..Turn::default() };
        while let Some((tag, op, cost)) =
            self.waiting.pop_front_if(|it| self.turn.bytes == 0 || self.turn.bytes + it.2 <= most)
        {
            self.turn.bytes += cost;
            self.run(cx, tag, op, true);
        }
    }

    /// When the next turn is due.
    pub fn deadline(&self) -> Time {
        let has_work = match self.is_write_next() {
            true => self.writes == Writes::Ready,
            false => !self.waiting.is_empty(),
        };
        if has_work { self.next_turn() } else { Time::NEVER }
    }

    fn run(&mut self, cx: &mut Cx, tag: DiskTag, op: DiskOp, is_of_turn: bool) {
        let bytes = size(&op);
        if self.running.is_empty() && !self.is_shared && bytes <= SMALL_BYTES {
            self.timed = Some((tag.id, cx.now));
        }
        if is_of_turn {
            self.in_turn += 1;
            self.turn.operations += 1;
        }
        self.running.insert(tag.id, is_of_turn);
        cx.disk(tag, op);
    }

    /// Takes the end of any operation.
    pub fn on_done(&mut self, now: Time, tag: DiskTag) {
        if let Some((_, began)) = self.timed.take_if(|(id, _)| *id == tag.id) {
            self.delay = (self.delay * 7 + (now - began)) / 8;
        }
        if self.running.remove(&tag.id) != Some(true) {
            return;
        }
        self.in_turn -= 1;
        if self.in_turn == 0 {
            (self.ended, self.took) = (now, now - self.turn.began);
            self.took_each = self.took / self.turn.operations;
            let rate = self.turn.bytes.max(LEAST_BYTES) * 1_000_000
                / (self.took.as_micros() as u64).max(1);
            // One turn that the page cache has answered says little of the next.
            self.bytes_per_s = rate.min(2 * self.bytes_per_s.max(MOST_BYTES));
        }
    }
}
