//! Making room: the oldest segment of a queue goes, and its most read chunks are copied.

use crate::format::{ENTRY_BYTES, Place, Queue, SegmentId};
use crate::writing::SEGMENTS;
use crate::{Cache, Job};
use alloc::{collections::BTreeSet, vec::Vec};
use core::cmp::Reverse;
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, Hash};

/// The trial queue gives way first, until it has one part in this many of the budget.
const TRIAL_SHARE: u64 = 16;

/// The most read chunks are copied, up to this many hundredths of the budget. With more, most of
/// each segment would be copied to free a little of it.
const KEPT_PERCENT: u64 = 85;

/// How many chunks are looked at to find which are the most read.
const SAMPLE: usize = 4096;

/// How many chunks are read at once to be copied.
const COPIES: usize = 4;

/// A chunk's recent reads, and a byte of its hash to break ties.
type Worth = (u8, u8);

/// A chunk that was asked for only once is never copied.
const LEAST_WORTH: Worth = (2, 0);

#[derive(Default)]
pub(crate) struct Eviction {
    victim: Option<SegmentId>,
    to_copy: Vec<Hash>,
    copying: usize,
    /// How many segments in a row were copied whole.
    in_vain: u64,
    /// The segments that must go though there is room. All their chunks are copied.
    pub condemned: BTreeSet<SegmentId>,
}

impl Cache {
    pub(crate) fn evict(&mut self, cx: &mut Cx) {
        let (bytes, limit) = (self.usage.bytes, self.usage.limit);
        let condemned = self.eviction.condemned.first().copied();
        if bytes + self.buffered.max(self.segment_bytes()) <= limit && condemned.is_none()
            || self.eviction.victim.is_some()
            // What the last victim left must reach the disk first, or memory would fill up.
            || self.tails[Queue::Main as usize].writing.is_some()
        {
            return;
        }
        let Some(victim) = condemned.or_else(|| self.choose_victim()) else { return };
        self.close(victim);
        if self.tails[victim.queue as usize].writing == Some(victim) {
            return;
        }
        cx.mark("cache-evicts");
        // A cache that has to shrink frees its space at once.
        let is_hurried = bytes > limit || self.eviction.in_vain > SEGMENTS;
        let bar = (!is_hurried).then(|| if condemned.is_some() { (0, 0) } else { self.bar() });
        let names = self.segments[&victim].names.iter().filter(|hash| self.is_in(hash, victim));
        let is_worthy = |hash: &Hash| bar.is_some_and(|bar| self.worth(hash) >= bar);
        let (mut to_copy, rest): (Vec<Hash>, Vec<_>) = names.partition(|hash| is_worthy(hash));
        to_copy.reverse();
        let is_whole = rest.is_empty() && !to_copy.is_empty();
        let is_vain = is_whole && victim.queue == Queue::Main && condemned.is_none();
        self.eviction.in_vain = if is_vain { self.eviction.in_vain + 1 } else { 0 };
        (self.eviction.victim, self.eviction.to_copy) = (Some(victim), to_copy);
        self.copy(cx);
    }

    fn choose_victim(&self) -> Option<SegmentId> {
        let main = SegmentId { queue: Queue::Main, number: 0 };
        let on_trial: u64 = self.segments.range(..main).map(|(_, it)| it.bytes).sum();
        let oldest_main = self.segments.range(main..).next();
        let oldest_main = oldest_main.filter(|_| on_trial <= self.usage.limit / TRIAL_SHARE);
        oldest_main.or(self.segments.first_key_value()).map(|(id, _)| *id)
    }

    fn worth(&self, hash: &Hash) -> Worth {
        (self.frequency.of(hash), hash.0[24])
    }

    /// The least worth of the chunks that fit.
    fn bar(&self) -> Worth {
        let weigh = |(hash, place): (&Hash, &Place)| {
            (self.worth(hash), u64::from(place.len) + ENTRY_BYTES as u64)
        };
        let mut sample: Vec<_> = self.places.iter().take(SAMPLE).map(weigh).collect();
        sample.sort_unstable_by_key(|&(worth, _)| Reverse(worth));
        let share = self.usage.limit / 100 * KEPT_PERCENT;
        let mut room = share.saturating_mul(sample.len() as u64) / self.places.len().max(1) as u64;
        let fitting = sample.iter().map_while(|&(worth, bytes)| {
            room = room.checked_sub(bytes)?;
            Some(worth)
        });
        fitting.last().unwrap_or(LEAST_WORTH).max(LEAST_WORTH)
    }

    fn copy(&mut self, cx: &mut Cx) {
        let Some(victim) = self.eviction.victim else { return };
        while self.eviction.copying < COPIES
            && let Some(hash) = self.eviction.to_copy.pop()
        {
            if let Some(&place) = self.places.get(&hash) {
                self.eviction.copying += 1;
                self.read(cx, place, Job::Copy { hash, place });
            }
        }
        if self.eviction.copying == 0 {
            let names = self.segments.get(&victim).map(|it| it.names.clone());
            names.iter().flatten().for_each(|hash| self.vacate(hash, victim));
            let remove = DiskOp::Remove { file: victim.bodies() };
            self.start(cx, Job::Remove { segment: victim, is_last: false }, remove);
        }
    }

    pub(crate) fn on_copied(&mut self, cx: &mut Cx, hash: Hash, from: Place, body: Option<Bytes>) {
        self.eviction.copying -= 1;
        // In a damaged file these may be another chunk's bytes, which no takedown would find again.
        let is_kept =
            |body: &Bytes| self.is_in(&hash, from.segment) && cx.probe.name_of(body) == hash;
        if let Some(body) = body.filter(is_kept) {
            self.places.remove(&hash);
            self.enqueue(cx.now, Queue::Main, hash, body);
        }
        self.copy(cx);
    }

    pub(crate) fn on_removed(&mut self, cx: &mut Cx, id: SegmentId, is_last: bool, is_ok: bool) {
        if is_ok && !is_last {
            let remove = DiskOp::Remove { file: id.index() };
            return self.start(cx, Job::Remove { segment: id, is_last: true }, remove);
        }
        self.eviction.victim = None;
        if is_ok {
            self.usage.bytes -= self.segments.remove(&id).map_or(0, |it| it.bytes);
            self.usage.removed += 1;
            self.eviction.condemned.remove(&id);
        } else {
            self.rest(cx);
        }
    }
}
