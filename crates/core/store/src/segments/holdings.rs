//! The index, and the counts that must stay in step with it.
//!
//! Every record of a name lists all the pins that the name had when it was written. So a name
//! needs at most two segments: the one with its body, and the one with its newest record.

use super::format::{Listed, OVERHEAD, Place, cost_of_pins};
use super::index::{Index, Label};
use super::span::{Span, word};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_types::pin::Dropped;
use selvedge_types::{Hash, Pins, SlotId};

/// How far a segment is from having an index file.
#[derive(Clone, Debug, Default)]
pub(super) enum Finalising {
    /// These names are not in one yet.
    Due(Vec<Listed>),
    Writing(Vec<Listed>),
    #[default]
    Done,
    /// The segment could not be read at the start, so it is left as it is until a takedown.
    Unreadable,
}

/// Enough of a name to find its dead bytes. A false match costs one needless compaction.
pub(super) type Fingerprint = u32;

pub(super) fn fingerprint(name: &Hash) -> Fingerprint {
    word(name, 1) as Fingerprint
}

/// One segment's use.
#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    /// How much of it is known to list its names: all, if the start found its index.
    pub sound: u32,
    pub size: u64,
    /// The names whose place or pins are here, and the space that they take.
    pub names: u64,
    pub live: u64,
    pub finalising: Finalising,
    /// The names that may have left bytes here which nothing points at.
    pub dead: Vec<Fingerprint>,
    /// How many of those no other record has replaced, so that a start would bring them back.
    pub forgotten: u64,
    /// The size of its index file, once it has one.
    pub index_size: u32,
    /// Whether a torn or failed write may have left bytes of any name at all.
    pub has_unlisted_bytes: bool,
    /// Whether one of those has been taken down, so that the segment must go.
    pub is_condemned: bool,
}

impl Segment {
    /// How far a later start must find it, which it can do by a scan if the index is lost.
    pub fn durable_end(&self) -> u64 {
        let is_all_listed = self.sound == u32::MAX && self.size > 0 && !self.has_unlisted_bytes;
        if is_all_listed { self.size } else { self.sound.into() }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Counts {
    slots: u32,
    pub segments: BTreeMap<u32, Segment>,
    /// How many names lack a body that they should have, for the slots that have any.
    pub wanted: BTreeMap<SlotId, u64>,
    pub names: u64,
    pub live: u64,
    /// The sums of the segments' figures.
    pub dead: u64,
    pub forgotten: u64,
    /// Slots whose last want has ended.
    pub filled: VecDeque<SlotId>,
}

/// The space that a name takes in each of its segments.
pub(super) fn costs(place: Place, label: &Label) -> impl Iterator<Item = (u32, u64)> + use<> {
    let pins = cost_of_pins(&label.pins);
    let apart = label.segment.map(|segment| (segment, OVERHEAD + pins));
    let own = (place.segment, place.cost() + if apart.is_none() { pins } else { 0 });
    core::iter::once(own).chain(apart)
}

fn is_wanted(place: Place, label: &Label) -> bool {
    place.body.is_none() && label.pins != Pins::TakenDown
}

impl Counts {
    pub fn new(slots: u32) -> Counts {
        Counts { slots, ..Counts::default() }
    }

    fn add(&mut self, name: &Hash, place: Place, label: &Label) {
        for (number, cost) in costs(place, label) {
            let segment = self.segments.entry(number).or_default();
            segment.names += 1;
            segment.live += cost;
            self.live += cost;
        }
        self.add_name(name, place, label);
    }

    /// Counts a name, but not the space that it takes.
    pub fn add_name(&mut self, name: &Hash, place: Place, label: &Label) {
        self.names += 1;
        if is_wanted(place, label) {
            *self.wanted.entry(name.slot(self.slots)).or_default() += 1;
        }
    }

    fn subtract(&mut self, name: &Hash, place: Place, label: &Label) {
        for (number, cost) in costs(place, label) {
            let segment = self.segments.entry(number).or_default();
            segment.names -= 1;
            segment.live -= cost;
            self.live -= cost;
        }
        self.names -= 1;
        let slot = name.slot(self.slots);
        if let (true, Some(wanted)) = (is_wanted(place, label), self.wanted.get_mut(&slot)) {
            *wanted -= 1;
            if *wanted == 0 {
                self.wanted.remove(&slot);
                self.filled.push_back(slot);
            }
        }
    }

    pub fn bury(&mut self, name: &Hash, segment: u32) {
        self.segments.entry(segment).or_default().dead.push(fingerprint(name));
        self.dead += 1;
    }

    pub fn bury_forgotten(&mut self, name: &Hash, segment: u32) {
        self.bury(name, segment);
        self.segments.entry(segment).or_default().forgotten += 1;
        self.forgotten += 1;
    }

    fn forget(&mut self, name: &Hash, place: Place, label: &Label) {
        self.subtract(name, place, label);
        self.bury_forgotten(name, place.segment);
    }
}

/// What the store has.
#[derive(Clone, Debug, Default)]
pub(super) struct Holdings {
    index: Index,
    pub counts: Counts,
    /// Places that may hold a good body or a pin but can't be relied on: the last batch before a
    /// restart, and bodies whose read failed. Each is checked and written again.
    pub salvage: BTreeSet<(Hash, Place)>,
    /// The bodies of those last batches, which may be only in the page cache.
    pub unproven: BTreeSet<Place>,
    /// The wanted names whose bodies were durable here.
    pub spoiled: BTreeSet<Hash>,
    pub dropped: Dropped,
    /// The takedowns whose dead bytes have yet to be looked for.
    pub erasing: BTreeSet<Fingerprint>,
}

impl Holdings {
    /// Completes those of a start, which has counted all that is in `index`.
    pub fn with_index(self, index: Index, dropped: Dropped) -> Holdings {
        Holdings { index, dropped, ..self }
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Every change to one name comes through here. It strips the dropped pins, keeps no body
    /// under a takedown, and forgets a name that has neither a body nor a pin.
    pub fn set(&mut self, name: Hash, mut place: Place, label: Label) {
        let (pins, mut segment) = (self.dropped.strip(label.pins), label.segment);
        if pins == Pins::TakenDown {
            place = Place { segment: segment.unwrap_or(place.segment), body: None };
            self.stop_salvaging(name, |place| place.body.is_some());
            self.erasing.insert(fingerprint(&name));
        } else if pins.is_none() && place.body.is_none() {
            return self.remove(&name);
        }
        if place.body.is_some() || pins == Pins::TakenDown {
            self.spoiled.remove(&name);
        }
        segment.take_if(|segment| *segment == place.segment || pins.is_none());
        let label = Label { pins, segment };
        self.counts.add(&name, place, &label);
        if let Some((old, label)) = self.index.insert(name, place, label) {
            self.counts.subtract(&name, old, &label);
            if old != place {
                self.counts.bury(&name, old.segment);
            }
        }
    }

    /// Takes note of a record that has become durable, and that adds `pins`.
    pub fn record(&mut self, name: Hash, at: Place, pins: &Pins) {
        let (place, pins) = match self.index.find(&name) {
            Some((old, label)) if old.body.is_some() && at.body.is_none() => {
                (old, label.pins.join(pins))
            }
            Some((_, label)) => (at, label.pins.join(pins)),
            None => (at, pins.clone()),
        };
        if at.body.is_some() {
            self.stop_salvaging(name, |_| true);
            if pins == Pins::TakenDown {
                self.bury(&name, at.segment);
            }
        }
        self.set(name, place, Label { pins, segment: Some(at.segment) });
    }

    /// Notes that `segment` may have bytes of `name` that nothing points at.
    pub fn bury(&mut self, name: &Hash, segment: u32) {
        self.counts.bury(name, segment);
        if self.pins(name) == Some(&Pins::TakenDown) {
            self.erasing.insert(fingerprint(name));
        }
    }

    pub fn remove(&mut self, name: &Hash) {
        self.stop_salvaging(*name, |_| true);
        self.spoiled.remove(name);
        if let Some((place, label)) = self.index.take(name) {
            self.counts.forget(name, place, &label);
        }
    }

    pub fn remove_span(&mut self, span: Span) {
        self.salvage.retain(|(name, _)| !span.contains(name));
        self.spoiled.retain(|name| !span.contains(name));
        self.index.remove(span, |name, place, label| self.counts.forget(name, place, label));
    }

    pub fn pins(&self, name: &Hash) -> Option<&Pins> {
        self.index.find(name).map(|(_, label)| &label.pins)
    }

    /// Whether the name has those of `pins` that are live.
    pub fn covers(&self, name: &Hash, pins: &Pins) -> bool {
        let pins = self.dropped.strip(pins.clone());
        self.pins(name).map_or(pins.is_none(), |own| own.covers(&pins))
    }

    /// Whether it has them in a record that is known to be durable.
    pub fn has_recorded(&self, name: &Hash, pins: &Pins) -> bool {
        self.covers(name, pins) && self.salvaged(*name).all(|place| place.body.is_some())
    }

    /// Where the name's body is, or may be.
    pub fn readable(&self, name: &Hash) -> Option<Place> {
        let has_body = |place: &Place| place.body.is_some();
        self.index.get(name).filter(has_body).or_else(|| self.salvaged(*name).find(has_body))
    }

    fn salvaged(&self, name: Hash) -> impl Iterator<Item = Place> {
        let from = self.salvage.range((name, Place { segment: 0, body: None })..);
        from.take_while(move |(other, _)| *other == name).map(|&(_, place)| place)
    }

    fn stop_salvaging(&mut self, name: Hash, is_needless: impl Fn(&Place) -> bool) {
        for place in self.salvaged(name).filter(is_needless).collect::<Vec<_>>() {
            self.salvage.remove(&(name, place));
        }
    }

    /// Whether the name still depends on `place`, for its body or for its pins.
    pub fn relies_on(&self, name: &Hash, place: Place) -> bool {
        let is_label = |label: &Label| place.body.is_none() && label.segment == Some(place.segment);
        self.index.find(name).is_some_and(|(own, label)| own == place || is_label(label))
            || self.salvage.contains(&(*name, place))
    }

    /// Where a body that is to be salvaged `from` a place has been durable: where it is held, if a
    /// crash cut a copy short, or else in that place, if only a read had failed.
    pub fn durable_at(&self, name: Hash, from: Place) -> Option<Place> {
        let is_salvaged = from.body.is_some() && self.salvage.contains(&(name, from));
        let own = self.index.get(&name).filter(|_| is_salvaged)?;
        if own.body.is_some() {
            Some(own)
        } else {
            (!self.unproven.contains(&from)).then_some(from)
        }
    }

    /// Ends its salvage with no copy, once the disk itself has given it back from there.
    pub fn regain(&mut self, name: Hash, from: Place, at: Place) -> bool {
        let is_durable = self.durable_at(name, from) == Some(at);
        let Some((own, label)) = self.index.find(&name).filter(|_| is_durable) else {
            return false;
        };
        let label = Label { segment: label.segment.or(Some(own.segment)), ..label.clone() };
        self.salvage.remove(&(name, from));
        if own != at {
            self.set(name, at, label);
        }
        true
    }

    /// Gives up a bad body, and keeps its name as wanted.
    pub fn lose(&mut self, name: Hash, place: Place) {
        self.salvage.remove(&(name, place));
        if let Some((_, label)) = self.index.find(&name).filter(|(own, _)| *own == place) {
            self.spoiled.extend(place.body.map(|_| name));
            self.set(name, Place { body: None, ..place }, label.clone());
        }
    }

    /// The place of `name`, if it is wanted.
    pub fn wanted_at(&self, name: &Hash) -> Option<Place> {
        self.index.find(name).filter(|(place, label)| is_wanted(*place, label)).map(|it| it.0)
    }
}
