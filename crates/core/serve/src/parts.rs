//! A holder's side of chunks that move in parts. The caller keeps the windows.

use selvedge_flow::{Assembly, Recent, cut};
use selvedge_holder::caller::Caller;
use selvedge_holder::upcalls::{Spread, Upcalls};
use selvedge_types::net::Lane;
use selvedge_types::request::{Answer, Hints, ReadPart, Refusal, Response, WritePart};
use selvedge_types::{Bytes, Cx, Duration, Hash, OpId, PeerId, PinId, Table, Time, ViewVersion};

/// The most that is kept of uploads.
const UPLOAD_BYTES: usize = 256 << 20;
/// What a part takes beyond its own bytes, roughly.
const OVERHEAD: usize = 256;
/// A caller has given a transfer up when it has had no part for this long.
const KEPT_FOR: Duration = Duration::from_secs(20);
/// After this long it gives up its room, if that is needed.
const STALLED: Duration = Duration::from_secs(2);

/// A larger body may take longer than its reader would wait for a word, so it is announced.
pub const PROMPT_BYTES: u32 = 256 << 10;
const NEWS_INTERVAL: Duration = Duration::from_millis(500);

/// No read begins behind more than this on a thin uplink. Another holder is sooner, and a shorter
/// queue would run dry while those who were refused come back.
const LONGEST_BACKLOG_MS: u16 = 600;

/// How a [`Caller`] is sent a chunk.
pub(crate) trait SendChunk {
    /// Refuses a read that does not fit the uplink. One that has begun is finished.
    fn check_uplink(self, cx: &mut Cx) -> Result<(), Refusal>;

    /// Sends the chunk, or the part of it that was asked for and keeps it for the next.
    fn send_chunk(self, cx: &mut Cx, recent: &mut Recent, hints: Hints, hash: Hash, chunk: Bytes);

    /// Sends a later part of a recent chunk, if that is what was asked for.
    fn send_more(self, cx: &mut Cx, recent: &Recent, hints: Hints, hash: &Hash) -> bool;

    /// Returns whether only a part was asked for.
    fn send_part(self, cx: &mut Cx, hints: Hints, chunk: &Bytes) -> bool;
}

impl SendChunk for Caller {
    fn check_uplink(self, cx: &mut Cx) -> Result<(), Refusal> {
        let has_begun = self.part.is_some_and(|(part, _)| part.offset > 0);
        let Some(backlog) = self.backlog_ms.filter(|&it| it > LONGEST_BACKLOG_MS && !has_begun)
        else {
            return Ok(());
        };
        cx.mark("uplink-refuses");
        Err(Refusal::Busy { retry_after_ms: (backlog - LONGEST_BACKLOG_MS / 2).into() })
    }

    fn send_chunk(self, cx: &mut Cx, recent: &mut Recent, hints: Hints, hash: Hash, chunk: Bytes) {
        match self.send_part(cx, hints, &chunk) {
            true => recent.keep(cx.now, hash, chunk),
            false => recent.trim(cx.now),
        }
    }

    fn send_more(self, cx: &mut Cx, recent: &Recent, hints: Hints, hash: &Hash) -> bool {
        let found = self.part.and_then(|(part, _)| recent.get(hash, part.offset));
        found.map(|chunk| self.send_part(cx, hints, chunk)).is_some()
    }

    fn send_part(self, cx: &mut Cx, hints: Hints, chunk: &Bytes) -> bool {
        let total = cx.probe.size_of(chunk);
        let (ReadPart { offset, most, announce, yields, .. }, asked) = self.part.unwrap_or((
            ReadPart {
                offset: 0,
                most: total,
                announce: false,
                yields: false,
                sharing: Default::default(),
            },
            cx.now,
        ));
        let body = cut(cx.probe, chunk, offset..offset.saturating_add(most));
        let bytes = cx.probe.size_of(&body);
        let is_part = bytes < total;
        let lane = if is_part || yields { Lane::Bulk } else { Lane::for_size(bytes as usize) };
        if announce && lane == Lane::Bulk || self.backlog_ms > Some(0) || bytes > PROMPT_BYTES {
            let held_ms = (cx.now - asked).as_millis().try_into().unwrap_or(u16::MAX);
            self.answer(cx, ViewVersion(0), Response::Sending { offset, bytes, total, held_ms });
        }
        let response =
            if is_part { Response::Part { offset, total, hints } } else { hints.response() };
        cx.send_with(self.to, lane, &Answer { op: self.op, epoch: ViewVersion(0), response }, body);
        is_part
    }
}

struct Upload {
    parts: Assembly,
    cost: usize,
    touched: Time,
}

/// Chunks that are arriving in parts, and those that this peer is spreading for their writers.
#[derive(Default)]
pub struct Uploads {
    /// Each belongs to one request at a time, so a refusal of any part means that it never completes.
    arriving: Table<(OpId, Hash), Upload>,
    bytes: usize,
    swept: Time,
    /// With when each writer was last told that its chunk is moving.
    spreading: Table<OpId, (Caller, Time)>,
}

impl Uploads {
    /// Takes a part, and gives the chunk once it is whole.
    pub fn on_part(
        &mut self,
        cx: &mut Cx,
        caller: Caller,
        hash: Hash,
        WritePart { offset, total, resumes, .. }: WritePart,
        body: &Bytes,
    ) -> Result<Option<Bytes>, Refusal> {
        let kept_for = if self.bytes > UPLOAD_BYTES { STALLED } else { KEPT_FOR };
        if cx.now >= self.swept + kept_for / 4 {
            self.swept = cx.now;
            self.arriving.retain(|_, upload| cx.now - upload.touched < kept_for);
            self.bytes = self.arriving.values().map(|upload| upload.cost).sum();
        }
        if self.bytes > UPLOAD_BYTES {
            // It can't complete now, and its room lets others do so.
            self.forget(caller.op, hash);
            return Err(Refusal::Busy { retry_after_ms: 200 });
        }
        let too_large = || Refusal::Invalid("the parts add up to more than a chunk".into());
        let parts = Assembly::new(total).ok_or_else(too_large)?;
        let fresh = Upload { parts, cost: 0, touched: cx.now };
        let earlier = resumes.filter(|_| !self.arriving.contains_key(&(caller.op, hash)));
        let earlier = earlier.and_then(|op| self.arriving.remove(&(op, hash)));
        let upload = self.arriving.entry((caller.op, hash)).or_insert(earlier.unwrap_or(fresh));
        upload.parts.add(cx.probe, offset, body);
        (upload.cost, upload.touched) = (upload.cost + body.len() + OVERHEAD, cx.now);
        self.bytes += body.len() + OVERHEAD;
        caller.answer(cx, ViewVersion(0), Response::Received { offset });
        let whole = upload.parts.whole(cx.probe);
        if whole.is_some() {
            self.forget(caller.op, hash);
        }
        Ok(whole)
    }

    fn forget(&mut self, op: OpId, hash: Hash) {
        self.bytes -= self.arriving.remove(&(op, hash)).map_or(0, |it| it.cost);
    }

    /// Stores `chunk` on all its holders. The `writer` is asked before it is sent a copy.
    pub fn spread(
        &mut self,
        upcalls: &mut Upcalls,
        caller: Caller,
        writer: Option<PeerId>,
        chunk: Bytes,
        pin: PinId,
    ) {
        let op = upcalls.new_op();
        upcalls.spreads.push(Spread { op, chunk, pin, writer, behalf: caller.behalf() });
        self.spreading.insert(op, (caller, Time(0)));
    }

    /// Tells the writer, now and then, that the chunk which `op` spreads is moving.
    pub fn on_moved(&mut self, cx: &mut Cx, op: OpId) {
        if let Some((caller, told)) = self.spreading.get_mut(&op)
            && cx.now - *told >= NEWS_INTERVAL
        {
            *told = cx.now;
            caller.answer(cx, ViewVersion(0), Response::Coming { idle_ms: 0 });
        }
    }

    /// Returns whether `op` was spreading a chunk. Its writer asks the holders how that went.
    pub fn on_outcome(&mut self, cx: &mut Cx, op: OpId) -> bool {
        let caller = self.spreading.remove(&op);
        caller.map(|(caller, _)| caller.answer(cx, ViewVersion(0), Response::Spread)).is_some()
    }
}
