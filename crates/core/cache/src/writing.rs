//! Gathering bodies in memory, and appending them in batches.

use crate::format::{ENTRY_BYTES, Place, Queue, SegmentId, encode_index};
use crate::{Cache, Job, Segment};
use alloc::collections::VecDeque;
use alloc::{vec, vec::Vec};
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, Duration, Hash, Time};

/// A batch is written once it is this large or this old, since each wakes a disk thread.
const BATCH: (u64, Duration) = (1 << 20, Duration::from_secs(2));

/// While this much waits for a slow disk, no new chunk is kept.
const BUFFER_BYTES: u64 = 32 << 20;

/// The budget is split into this many segments, unless they would be larger than `LARGEST_SEGMENT`.
pub(crate) const SEGMENTS: u64 = 64;
const LARGEST_SEGMENT: u64 = 16 << 20;

/// How long the disk is left alone after a failure.
const REST: Duration = Duration::from_secs(5);

/// The young end of a queue.
#[derive(Default)]
pub(crate) struct Tail {
    /// The segment that is appended to, and the length of its bodies.
    open: Option<(SegmentId, u32)>,
    waiting: VecDeque<Hash>,
    since: Time,
    /// The segment that has an append in flight.
    pub writing: Option<SegmentId>,
}

/// What a body takes on the disk.
pub(crate) fn cost(body: &Bytes) -> u64 {
    (body.len() + ENTRY_BYTES) as u64
}

impl Cache {
    /// Keeps a chunk that the caller has checked, if there is room for it.
    pub fn insert(&mut self, now: Time, hash: Hash, body: Bytes) {
        let limit = self.usage.limit;
        let fits = cost(&body) <= limit / 4 && self.buffered < BUFFER_BYTES.min(limit);
        if fits && !self.has(&hash) {
            self.enqueue(now, Queue::Trial, hash, body);
        }
    }

    pub(crate) fn enqueue(&mut self, now: Time, queue: Queue, hash: Hash, body: Bytes) {
        let tail = &mut self.tails[queue as usize];
        if tail.waiting.is_empty() {
            tail.since = now;
        }
        tail.waiting.push_back(hash);
        self.unbuffer(&hash);
        self.buffered += cost(&body);
        self.buffer.insert(hash, body);
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.usage.limit / SEGMENTS).min(LARGEST_SEGMENT)
    }

    /// Whether enough waits for a flush to write it.
    pub fn has_batch(&self) -> bool {
        self.buffered >= BATCH.0.min(self.segment_bytes())
    }

    pub(crate) fn write(&mut self, cx: &mut Cx, queue: Queue) {
        let (segment_bytes, tail) = (self.segment_bytes(), &self.tails[queue as usize]);
        let is_due = self.has_batch() || cx.now >= tail.since + BATCH.1;
        if tail.waiting.is_empty() || tail.writing.is_some() || !is_due {
            return;
        }
        let fresh = SegmentId { queue, number: self.last_number.wrapping_add(1) };
        let (segment, mut offset) = tail.open.unwrap_or((fresh, 0));
        let before = self.segments.get(&segment).map_or(0, |it| it.bytes);
        let (mut entries, mut parts, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(&hash) = self.tails[queue as usize].waiting.front() {
            match self.buffer.get(&hash) {
                // The limit has shrunk since it came.
                Some(body) if cost(body) > self.usage.limit / 4 => _ = self.unbuffer(&hash),
                Some(body) if self.usage.bytes + bytes + cost(body) > self.usage.limit => break,
                Some(body) => {
                    entries.push((hash, Place { segment, offset, len: body.len() as u32 }));
                    parts.push(body.clone());
                    (offset, bytes) = (offset + body.len() as u32, bytes + cost(body));
                }
                None => {}
            }
            self.tails[queue as usize].waiting.pop_front();
            if bytes > 0 && before + bytes >= segment_bytes {
                break;
            }
        }
        if entries.is_empty() {
            return;
        }
        let tail = &mut self.tails[queue as usize];
        tail.open = (before + bytes < segment_bytes).then_some((segment, offset));
        tail.writing = Some(segment);
        if segment == fresh {
            self.last_number = fresh.number;
        }
        let Segment { bytes: size, names } = self.segments.entry(segment).or_default();
        *size += bytes;
        names.extend(entries.iter().map(|(hash, _)| *hash));
        self.usage.bytes += bytes;
        self.usage.written += bytes;
        let append = DiskOp::Append { file: segment.bodies(), parts, sync: false };
        self.start(cx, Job::Write { segment, entries }, append);
    }

    pub(crate) fn on_written(
        &mut self,
        cx: &mut Cx,
        segment: SegmentId,
        mut entries: Vec<(Hash, Place)>,
        is_ok: bool,
    ) {
        entries.retain(|(hash, _)| self.unbuffer(hash));
        if !is_ok {
            return self.on_indexed(cx, segment, false);
        }
        self.places.extend(entries.iter().copied());
        let parts = vec![encode_index(&entries)];
        let append = DiskOp::Append { file: segment.index(), parts, sync: false };
        self.start(cx, Job::WriteIndex(segment), append);
    }

    pub(crate) fn on_indexed(&mut self, cx: &mut Cx, segment: SegmentId, is_ok: bool) {
        self.tails[segment.queue as usize].writing = None;
        if !is_ok {
            self.close(segment);
            self.rest(cx);
        }
    }

    /// Appends no more to `segment`.
    pub(crate) fn close(&mut self, segment: SegmentId) {
        self.tails[segment.queue as usize].open.take_if(|(open, _)| *open == segment);
    }

    pub(crate) fn rest(&mut self, cx: &mut Cx) {
        cx.mark("cache-disk-fails");
        self.rests_until = cx.now + REST;
    }
}
