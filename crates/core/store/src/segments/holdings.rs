//! The index, and the counts that must stay in step with it.

use super::format::{Listed, Place};
use super::index::{Entry, Index};
use super::span::Span;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_types::{Hash, SlotId};

/// How far a segment is from having an index file.
#[derive(Clone, Debug, Default)]
pub(super) enum Seal {
    /// These names are not in one yet.
    Due(Vec<Listed>),
    Writing(Vec<Listed>),
    #[default]
    Done,
    /// The segment could not be read at the start, so it is left exactly as it is.
    Unreadable,
}

/// One segment's use.
#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    /// How much of it is known to list its names: all, if the start found its index.
    pub sound: u32,
    pub size: u64,
    /// The names whose place is here, and the space that they take.
    pub names: u64,
    pub live: u64,
    pub seal: Seal,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Counts {
    slots: u32,
    pub segments: BTreeMap<u32, Segment>,
    /// How many names have no body, for the slots that have any.
    pub wanted: BTreeMap<SlotId, u64>,
    pub names: u64,
    pub live: u64,
    /// Slots whose last want has ended.
    pub filled: VecDeque<SlotId>,
}

impl Counts {
    fn add(&mut self, name: &Hash, place: Place) {
        let segment = self.segments.entry(place.segment).or_default();
        segment.names += 1;
        segment.live += place.cost();
        self.names += 1;
        self.live += place.cost();
        if place.body.is_none() {
            *self.wanted.entry(name.slot(self.slots)).or_default() += 1;
        }
    }

    fn subtract(&mut self, name: &Hash, place: Place) {
        let segment = self.segments.entry(place.segment).or_default();
        segment.names -= 1;
        segment.live -= place.cost();
        self.names -= 1;
        self.live -= place.cost();
        let slot = name.slot(self.slots);
        if let (None, Some(wanted)) = (place.body, self.wanted.get_mut(&slot)) {
            *wanted -= 1;
            if *wanted == 0 {
                self.wanted.remove(&slot);
                self.filled.push_back(slot);
            }
        }
    }
}

/// What the store has.
#[derive(Clone, Debug, Default)]
pub(super) struct Holdings {
    index: Index,
    pub counts: Counts,
    /// Places that may hold a good body but can't be relied on: the last batch before a restart,
    /// and bodies whose read failed. Each is checked and written again.
    pub salvage: BTreeSet<(Hash, Place)>,
}

impl Holdings {
    pub fn new(slots: u32, index: Index, segments: BTreeMap<u32, Segment>) -> Holdings {
        let mut counts = Counts { slots, segments, ..Counts::default() };
        index.after(None).for_each(|entry| counts.add(&entry.name, entry.place()));
        Holdings { index, counts, salvage: BTreeSet::new() }
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Gives the name's place before.
    pub fn set(&mut self, name: Hash, place: Place) -> Option<Place> {
        self.counts.add(&name, place);
        self.index.insert(Entry::new(name, place)).inspect(|&old| self.counts.subtract(&name, old))
    }

    pub fn remove(&mut self, span: Span, take: impl Fn(&Hash) -> bool) {
        self.salvage.retain(|(name, _)| !(span.contains(name) && take(name)));
        self.index.remove(span, |entry| {
            take(&entry.name).then(|| self.counts.subtract(&entry.name, entry.place())).is_some()
        });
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

    /// Records a durable body that is known to be good, which makes any other needless.
    pub fn hold(&mut self, name: Hash, place: Place) -> Option<Place> {
        assert!(place.body.is_some(), "a name is held only with its body");
        for other in self.salvaged(name).collect::<Vec<_>>() {
            self.salvage.remove(&(name, other));
        }
        self.set(name, place)
    }

    /// Whether the name still depends on `place`.
    pub fn relies_on(&self, name: &Hash, place: Place) -> bool {
        self.index.get(name) == Some(place) || self.salvage.contains(&(*name, place))
    }

    /// Gives up a bad body, and keeps its name as wanted.
    pub fn lose(&mut self, name: Hash, place: Place) {
        self.salvage.remove(&(name, place));
        if self.index.get(&name) == Some(place) {
            self.set(name, Place { body: None, ..place });
        }
    }
}
