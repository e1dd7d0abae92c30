//! A disk's queue. Requests go to the disk at once, and background work takes turns in what is spare.
//!
//! A disk can't be made to drop what it has begun, so a request may wait for one turn. While there
//! are requests, a turn is therefore sized to take about as long as two seeks, and an operation
//! that is too large for one goes in slices. A slow disk's turns follow each other closely, since
//! one that goes on from the last needs no seek.

use alloc::{collections::VecDeque, vec::Vec};
use core::ops::Range;
use selvedge_types::disk::{DiskDone, DiskOp, DiskReply, DiskTag};
use selvedge_types::spindle::Spindle;
use selvedge_types::{Cx, Duration, Table, Time};

/// A turn may always move this much, and never more than that.
const LEAST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 16 << 20;
const MOST_SEEKS: u32 = 64;

/// An operation of up to this size shows the disk's delay, and a larger one its bandwidth.
const SMALL_BYTES: u64 = 128 << 10;

/// The bandwidth that is assumed until it has been measured.
const FIRST_BYTES_PER_S: u64 = 32 << 20;

/// A read goes on across a gap of up to this size, which takes less time than a seek.
pub const GAP_BYTES: u32 = 512 << 10;

/// The most that reads are joined to, so that the first can be sent on while the next are read.
const JOINED_BYTES: u64 = 4 << 20;

/// A read may be joined to one of so many before it, since several holders may ask at once.
const JOINABLE: usize = 8;

/// How long a turn may take at least, with and without requests.
const BUSY_TURN: Duration = Duration::from_micros(300);
const QUIET_TURN: Duration = Duration::from_millis(100);

/// The longest rest of an idle disk. A fast one rests for as long as its turns take, which leaves the
/// processor and the line to requests too.
const IDLE_REST: Duration = Duration::from_millis(1);

/// On a disk that requests never leave, spare work has one turn for so many turns' time.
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

/// How soon background work is needed. Each kind keeps its order, and they take turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Need {
    /// It waits for the disk to be idle, though not for ever.
    #[default]
    Spare,
    /// It gets half of the disk's time, however busy that is.
    Soon,
}

#[derive(Clone, Debug, Default)]
struct Turn {
    began: Time,
    bytes: u64,
    operations: u32,
    seeks: u32,
    is_write: bool,
}

/// What is on the disk, and what waits for a turn.
#[derive(Clone, Debug, Default)]
pub struct DiskQueue {
    /// By need.
    waiting: [VecDeque<(DiskTag, DiskOp)>; 2],
    last_need: Need,
    /// The size of the slice that is on the disk, and what is left of its operation.
    rest: Option<(DiskTag, u64, DiskOp)>,
    /// What the slices of each read have given so far.
    gathered: Table<u64, Vec<u8>>,
    spindle: Spindle,
    /// Whether the writer has background work.
    pub writes: Writes,
    /// Whether each operation on the disk is of the turn, and how many are.
    running: Table<u64, bool>,
    in_turn: usize,
    /// Whether another store's requests are on the disk.
    pub is_shared: bool,
    /// Whether a request takes a second seek, in an index.
    pub requests_seek_twice: bool,
    /// The turn that is running, or else the last.
    turn: Turn,
    /// When the last one ended, how long it took, and how long for each operation.
    ended: Time,
    took: Duration,
    took_each: Duration,
    /// A moving mean of how long each spare operation has held up the next, with all that came
    /// between. And when the last such turn began, with its operations, if it left any waiting.
    spare_each: Duration,
    spare_turn: Option<(Time, u32)>,
    /// What a seek adds to a turn. That is less than the delay if the disk does several at once.
    per_seek: Duration,
    bytes_per_s: Option<u64>,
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

/// Cuts `op` down to these of its bytes.
fn slice(mut op: DiskOp, range: Range<u64>) -> DiskOp {
    match &mut op {
        DiskOp::Read { offset, len, .. } | DiskOp::ReadUncached { offset, len, .. } => {
            (*offset, *len) = (*offset + range.start, (range.end - range.start) as u32);
        }
        DiskOp::Append { parts, .. } => {
            let mut at = 0;
            parts.retain_mut(|part| {
                let len = part.len() as u64;
                let [from, to] = [range.start, range.end].map(|it| it.clamp(at, at + len) - at);
                (*part, at) = (part.slice(from as usize..to as usize), at + len);
                from < to
            });
        }
        _ => {}
    }
    op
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

    /// Queues background work.
    pub fn push(&mut self, need: Need, tag: DiskTag, op: DiskOp) {
        self.waiting[need as usize].push_back((tag, op));
    }

    /// Lengthens a spare read that `may` be, and that ends just before `range` of `file`, to take
    /// that in too. Gives its tag.
    pub fn join(
        &mut self,
        now: Time,
        (file, range): (&str, Range<u64>),
        may: impl Fn(DiskTag) -> bool,
    ) -> Option<DiskTag> {
        let most = JOINED_BYTES.min(self.turn_bytes(now));
        let mut last = self.waiting[Need::Spare as usize].iter_mut().rev().take(JOINABLE);
        last.find_map(|(tag, op)| {
            let DiskOp::Read { file: own, offset, len } = op else { return None };
            let gap = range.start.checked_sub(*offset + u64::from(*len))?;
            let is_near = gap <= GAP_BYTES.into() && range.end - *offset <= most;
            (is_near && own == file && may(*tag)).then(|| {
                *len = (range.end - *offset) as u32;
                *tag
            })
        })
    }

    /// Starts the spare work that can't wait any longer.
    pub fn expedite(&mut self, cx: &mut Cx, is_urgent: impl Fn(DiskTag) -> bool) {
        self.spare_turn = None;
        for (tag, op) in core::mem::take(&mut self.waiting[Need::Spare as usize]) {
            if is_urgent(tag) { self.start(cx, tag, op) } else { self.push(Need::Spare, tag, op) }
        }
    }

    fn turn_time(&self, now: Time) -> Duration {
        match now < self.busy_until {
            true => BUSY_TURN.max(self.delay * if self.requests_seek_twice { 9 } else { 7 } / 4),
            false => QUIET_TURN.max(self.delay * 4),
        }
    }

    /// What a small operation takes on the idle disk.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    fn bandwidth(&self) -> u64 {
        self.bytes_per_s.unwrap_or(FIRST_BYTES_PER_S)
    }

    /// How many bytes a turn may move now, after one seek.
    pub fn turn_bytes(&self, now: Time) -> u64 {
        let time = self.turn_time(now) - self.delay;
        let bytes = self.bandwidth().saturating_mul(time.as_micros() as u64) / 1_000_000;
        bytes.clamp(LEAST_BYTES, MOST_BYTES)
    }

    /// About how long the spare work that is queued will take.
    pub fn backlog(&self, now: Time) -> Duration {
        let count = self.waiting[Need::Spare as usize].len() as u32;
        count
            * if now < self.busy_until {
                self.spare_each.max(self.took_each * 3)
            } else {
                self.took_each
            }
    }

    fn has(&self, need: Need) -> bool {
        !self.waiting[need as usize].is_empty()
    }

    fn next_need(&self) -> Option<Need> {
        let other = if self.last_need == Need::Soon { Need::Spare } else { Need::Soon };
        [other, self.last_need].into_iter().find(|&need| self.has(need))
    }

    fn next_turn(&self) -> Time {
        if self.in_turn > 0 {
            return Time::NEVER;
        }
        let rest = match self.running.is_empty() && !self.is_shared {
            true => self.took.min(IDLE_REST),
            false => self.took * if self.has(Need::Soon) { 1 } else { PATIENCE },
        };
        (self.ended + LONGEST_WAIT.min(rest)).min(self.busy_until.max(self.ended))
    }

    /// Writes and all else take turns.
    fn is_write_next(&self) -> bool {
        self.writes != Writes::None && (self.next_need().is_none() || !self.turn.is_write)
    }

    /// Whether it is the turn of background writes.
    pub fn may_write(&self, now: Time) -> bool {
        self.is_write_next() && now >= self.next_turn()
    }

    /// Starts a batch with background writes, as a turn.
    pub fn write(&mut self, cx: &mut Cx, tag: DiskTag, op: DiskOp) {
        self.turn = Turn { began: cx.now, is_write: true, ..Turn::default() };
        self.run(cx, tag, op, true);
    }

    /// Begins a turn of what is queued, if one is due.
    pub fn flush(&mut self, cx: &mut Cx) {
        let is_due = |_: &Need| !self.is_write_next() && cx.now >= self.next_turn();
        let Some(need) = self.next_need().filter(is_due) else { return };
        (self.turn, self.last_need) = (Turn { began: cx.now, ..Turn::default() }, need);
        let most = self.turn_bytes(cx.now);
        while self.rest.is_none()
            && self.waiting[need as usize].front().is_some_and(|it| self.fits(cx.now, &it.1))
            && let Some((tag, mut op)) = self.waiting[need as usize].pop_front()
        {
            if size(&op) > most + most / 4 {
                self.rest = Some((tag, most, slice(op.clone(), most..size(&op))));
                op = slice(op, 0..most);
            }
            self.run(cx, tag, op, true);
        }
        if need == Need::Spare {
            let turn = self.has(need).then_some((cx.now, self.turn.operations));
            if let Some((began, operations)) = core::mem::replace(&mut self.spare_turn, turn) {
                self.spare_each = (self.spare_each * 7 + (cx.now - began) / operations.max(1)) / 8;
            }
        }
    }

    /// Whether `op` may go in the turn that is beginning.
    fn fits(&self, now: Time, op: &DiskOp) -> bool {
        let (seeks, bytes) = (self.spindle.clone().seeks(op), self.turn.bytes + size(op));
        let all_seeks = self.turn.seeks + u32::from(seeks);
        let time =
            self.per_seek * all_seeks + Duration::from_micros(bytes * 1_000_000 / self.bandwidth());
        // What goes together may be done in any order, so a long read waits for the one that it follows.
        self.in_turn == 0
            || (seeks || size(op) <= SMALL_BYTES)
                && (all_seeks <= MOST_SEEKS && bytes <= MOST_BYTES && time <= self.turn_time(now))
    }

    /// When the next turn is due.
    pub fn deadline(&self) -> Time {
        let has_work = match self.is_write_next() {
            true => self.writes == Writes::Ready,
            false => self.next_need().is_some(),
        };
        if has_work { self.next_turn() } else { Time::NEVER }
    }

    fn run(&mut self, cx: &mut Cx, tag: DiskTag, op: DiskOp, is_of_turn: bool) {
        let (bytes, seeks) = (size(&op), self.spindle.seeks(&op));
        if self.running.is_empty() && !self.is_shared && seeks && bytes <= SMALL_BYTES {
            self.timed = Some((tag.id, cx.now)).filter(|_| !matches!(op, DiskOp::List { .. }));
        }
        if is_of_turn {
            self.in_turn += 1;
            self.turn.operations += 1;
            self.turn.bytes += bytes;
            self.turn.seeks += u32::from(seeks);
        }
        self.running.insert(tag.id, is_of_turn);
        cx.disk(tag, op);
    }

    /// Takes the end of any operation, and gives its result unless it has more slices.
    pub fn on_done(&mut self, now: Time, mut done: DiskDone) -> Option<DiskDone> {
        let id = done.tag.id;
        if let Some((_, began)) = self.timed.take_if(|it| it.0 == id) {
            if self.delay.is_zero() {
                (self.delay, self.per_seek) = (now - began, now - began);
            }
            self.delay = (self.delay * 7 + (now - began)) / 8;
        }
        if self.running.remove(&id) == Some(true) {
            self.in_turn -= 1;
            if self.in_turn == 0 {
                self.end_turn(now);
            }
        }
        let goes_on = |(_, sliced, _): &(_, u64, _)| match &done.result {
            Ok(DiskReply::Data(bytes)) => bytes.len() as u64 == *sliced,
            result => result.is_ok(),
        };
        if let Some((tag, sliced, rest)) = self.rest.take_if(|it| it.0.id == id).filter(goes_on) {
            if let Ok(DiskReply::Data(bytes)) = &done.result {
                let whole = || Vec::with_capacity((sliced + size(&rest)) as usize);
                self.gathered.entry(id).or_insert_with(whole).extend_from_slice(bytes);
            }
            self.waiting[self.last_need as usize].push_front((tag, rest));
            return None;
        }
        if let (Some(mut all), Ok(DiskReply::Data(last))) =
            (self.gathered.remove(&id), &mut done.result)
        {
            all.extend_from_slice(last);
            *last = all.into();
        }
        Some(done)
    }

    /// One turn that the page cache has answered says little of the next, so each estimate at most doubles.
    fn end_turn(&mut self, now: Time) {
        let Turn { began, bytes, operations, seeks, is_write } = self.turn;
        (self.ended, self.took) = (now, now - began);
        if !is_write {
            self.took_each = self.took / operations;
        }
        if let Some(each) = self.took.checked_div(seeks) {
            self.per_seek = each.max(self.per_seek / 2).min(self.delay);
        }
        if bytes > SMALL_BYTES * u64::from(seeks.max(1))
            || self.per_seek < self.delay / 2 && bytes > LEAST_BYTES
        {
            let moving = self.took.saturating_sub(self.per_seek * seeks).max(self.took / 4);
            let rate = bytes * 1_000_000 / (moving.as_micros() as u64).max(1);
            self.bytes_per_s = Some(rate.clamp(1, 2 * self.bandwidth().max(FIRST_BYTES_PER_S)));
        }
    }
}
