//! Whether a write fits in the space that the store is allowed.

use super::Segments;
use super::counts::{Finalising, Segment};
use super::format::{OVERHEAD, cost_of_pins};
use crate::Space;
use selvedge_types::request::Refusal;
use selvedge_types::{Cx, Hash, PinId, Pins, Time};

/// The most that a name adds to its segment's index.
const INDEX_BYTES: u64 = 44;

impl Segment {
    /// About the size of the index that it has yet to get.
    pub fn index_bytes(&self) -> u64 {
        match &self.finalising {
            Finalising::Due(listed) => listed.len() as u64 * INDEX_BYTES,
            _ => 0,
        }
    }

    /// The most that compacting it can take. A body that is alone in its segment is never copied.
    pub fn copy_bytes(&self, space: &Space) -> u64 {
        if self.names > 1 { self.live } else { self.live.min(space.segment_bytes) }
    }
}

impl<T> Segments<T> {
    /// Limits what it writes from now on.
    pub fn set_space(&mut self, space: Space) {
        let is_news = space.is_short && !self.space.is_short
            || space.is_cramped && !self.space.is_cramped
            || space.segment_bytes < self.space.segment_bytes / 2;
        if is_news && self.is_open() {
            self.upkeep.review_by(Time(0));
        }
        if space.is_measured && !self.space.is_measured && self.recovery.is_none() {
            self.upkeep.salvage_by(Time(0));
        }
        self.space = space;
    }

    /// Whether space is so short that nothing is fetched. A body's size is known only once it has
    /// come, so that is when the last did not fit, and still would not.
    pub fn is_short(&self) -> bool {
        self.space.is_short && !self.fits(self.unfit.max(OVERHEAD), self.space.for_repair)
    }

    /// The free space with which any one segment can be compacted.
    pub fn room_to_compact(&self) -> u64 {
        self.open_segment().map_or(0, |it| it.copy_bytes(&self.space)).max(self.upkeep.largest)
    }

    /// Refuses a pin for a chunk that is held, if it is new and its record does not fit.
    pub fn check_pin(&self, cx: &mut Cx, name: &Hash, pins: &Pins) -> Result<(), Refusal> {
        if self.covers(name, pins).or(Err(Refusal::CatchingUp))? {
            return Ok(());
        }
        self.check_memory(cx, 1, self.budget.for_new)?;
        self.check_fit(cx, self.cost_of_record(name, pins), self.space.for_bodies)
    }

    /// Refuses names from other holders, unless their records fit.
    pub(super) fn admit_names(
        &mut self,
        cx: &mut Cx,
        names: &[(Hash, Pins)],
    ) -> Result<(), Refusal> {
        let index = &self.holdings.index;
        let is_held =
            |name| index.knows(name) && index.get(name).is_some_and(|it| it.body.is_some());
        let bytes = names.iter().map(|(name, pins)| self.cost_of_record(name, pins)).sum();
        if names.iter().all(|(_, pins)| *pins == Pins::TakenDown) {
            self.check_fit(cx, bytes, self.space.for_deletion)
        } else if names.iter().any(|(name, _)| is_held(name)) {
            self.admit_pins(cx, bytes)
        } else {
            self.plan_folding(cx);
            self.check_fit(cx, bytes, self.space.for_names)
        }
    }

    /// The room that it takes to add another pin to each chunk with a pin that `moves`. A chunk whose
    /// pins lie with its body counts twice, since the next move writes a record before this one's goes.
    pub fn room_to_repin(&self, moves: impl Fn(PinId) -> bool) -> u64 {
        let records = self.holdings.counts.tally.uses().map(|(id, it)| {
            let label = self.holdings.index.labels.get(id);
            let moves = label.pins.listed().iter().any(|&pin| moves(pin));
            it.names * u64::from(moves) * if label.segment.is_some() { 1 } else { 2 }
        });
        records.sum::<u64>() * OVERHEAD
    }

    /// What a record with no body takes, which lists the name's earlier pins too.
    pub(super) fn cost_of_record(&self, name: &Hash, pins: &Pins) -> u64 {
        let earlier = self.holdings.index.knows(name).then(|| self.holdings.pins(name)).flatten();
        OVERHEAD + cost_of_pins(pins) + earlier.map_or(0, cost_of_pins)
    }

    /// Refuses `bytes` unless they fit in `room`, beside all that is still to be written.
    pub(super) fn check_fit(&self, cx: &mut Cx, bytes: u64, room: u64) -> Result<(), Refusal> {
        if !self.fits(bytes, room) {
            cx.mark("segment-keeps-reserve");
            return Err(Refusal::Disk);
        }
        Ok(())
    }

    pub(super) fn fits(&self, bytes: u64, room: u64) -> bool {
        let index =
            self.open_segment().map_or(0, Segment::index_bytes) + self.index_bytes_in_flight();
        self.writer.unsynced as u64 + index + bytes <= room
    }

    fn open_segment(&self) -> Option<&Segment> {
        self.holdings.counts.segments.get(&self.writer.segment)
    }
}
