//! What the store has: the index, its counts, and the places that can't be relied on.
//!
//! Every record of a name lists all the pins that the name had when it was written. So a name
//! needs at most two segments: the one with its body, and the one with its newest record.
//!
//! Whatever takes a name here needs it to be [known](Holdings::known).

use super::counts::{Counts, Fingerprint, fingerprint};
use super::format::Place;
use super::index::{Entry, Finding, Index, Known, Label, Loading, Recorded, combine};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use selvedge_types::pin::Dropped;
use selvedge_types::{Hash, Pins};

/// What the store has.
#[derive(Clone, Debug, Default)]
pub(super) struct Holdings {
    pub index: Index,
    pub counts: Counts,
    /// Places that may hold a good body or a pin but can't be relied on: the last batch before a
    /// restart, and bodies whose read failed. Each is checked and written again.
    pub salvage: BTreeSet<(Hash, Place)>,
    /// The bodies of those last batches, which may be only in the page cache.
    pub unproven: BTreeSet<Place>,
    /// The names that are taken down. Each start asks about them all.
    pub taken_down: BTreeSet<Hash>,
    /// The segments that were deleted, until no entry is left that does not show it.
    pub gone: BTreeSet<u32>,
    pub dropped: Dropped,
    /// The pins that lost chunks had. They count as the names' own, with or without a record here.
    pub listed: BTreeMap<Hash, Pins>,
    /// Whether more are lost, which nobody can name.
    pub has_unnamed_losses: bool,
    /// The takedowns whose dead bytes have yet to be looked for.
    pub erasing: BTreeSet<Fingerprint>,
}

impl Holdings {
    pub fn new(slots: u32, tuning: &crate::Tuning) -> Holdings {
        Holdings { counts: Counts::new(slots, &tuning.index), ..Holdings::default() }
    }

    /// Whether the name's entry is in memory, and true.
    pub fn known(&self, name: &Hash) -> Known<()> {
        if self.index.runs.is_empty() && self.gone.is_empty() {
            return Ok(());
        }
        let gone = self.index.entry(name)?.and_then(|it| self.index.place_in(&it, &self.gone));
        let is_stale = |place| !self.salvage.contains(&(*name, place)) || place.body.is_some();
        if gone.is_some_and(is_stale) { Err(Loading) } else { Ok(()) }
    }

    /// Every change to one name comes through here. It strips the dropped pins, keeps no body
    /// under a takedown, and forgets a name that has neither a body nor a pin.
    pub fn set(&mut self, name: Hash, mut place: Place, label: Label) {
        let (pins, mut segment) = (self.dropped.strip(label.pins), label.segment);
        if pins == Pins::TakenDown {
            place = Place { segment: segment.unwrap_or(place.segment), body: None };
            self.stop_salvaging(name, |place| place.body.is_some());
            self.erasing.insert(fingerprint(&name));
            self.taken_down.insert(name);
        } else if pins.is_none() && place.body.is_none() {
            return self.remove(&name);
        }
        segment.take_if(|segment| *segment == place.segment || pins.is_none());
        let (old, label) = (self.index.loaded(&name), Label { pins, segment });
        let was_held = old.is_some_and(|old| old.was_held()) && label.pins != Pins::TakenDown;
        let new = Entry::new(name, place, self.index.labels.intern(label), was_held);
        self.counts.count(&new, &self.index.labels, 1);
        self.replace(old, new);
    }

    fn replace(&mut self, old: Option<Entry>, new: Entry) {
        self.index.set(new);
        let Some(old) = old else { return };
        self.counts.count(&old, &self.index.labels, -1);
        // A record that says that a body went bad counts as its bytes do.
        if (old.size().is_some() || old.was_held()) && old.place() != new.place() {
            self.counts.bury(&old.name, old.place().segment);
        }
        // A rebuilt entry that has yet to be counted may have it.
        if !self.counts.tally.has(old.label()) && !self.index.runs.has_lost {
            self.index.labels.release(old.label());
        }
    }

    /// Notes that the name's body was durable, if it is wanted.
    pub fn spoil(&mut self, name: &Hash) {
        if let Some(entry) = self.index.loaded(name).filter(Entry::is_wanted) {
            self.index.set(Entry::new(*name, entry.place(), entry.label(), true));
        }
    }

    /// Takes a record that a start has found, and that the index may or may not reflect already.
    pub fn replay(&mut self, name: Hash, record: Recorded) {
        let (mut records, old) = (vec![record], self.index.loaded(&name));
        if let Some(old) = old {
            let (place, Label { pins, segment }) = (old.place(), self.index.label_of(&old).clone());
            let apart = segment.map(|segment| Place { segment, body: None });
            records.push(Recorded { place: apart.unwrap_or(place), pins, was_held: false });
            let body = apart.and(place.body);
            records.extend(body.map(|_| Recorded { place, pins: Pins::none(), was_held: false }));
        }
        let held = old.map(|old| old.place()).filter(|place| place.body.is_some());
        let combined = combine(&mut records, &self.dropped, |place, finding| match finding {
            Finding::Dead if Some(place) == held => {}
            Finding::Dead => self.counts.bury(&name, place.segment),
            Finding::Needed => drop(self.salvage.insert((name, Place { body: None, ..place }))),
        });
        let Some((place, label, was_held)) = combined else { return self.remove(&name) };
        self.set(name, place, label);
        if was_held {
            self.spoil(&name);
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

    /// Notes that `segment` may have bytes of `name`, known or not, that nothing points at.
    pub fn bury(&mut self, name: &Hash, segment: u32) {
        self.counts.bury(name, segment);
        if self.taken_down.contains(name) {
            self.erasing.insert(fingerprint(name));
        }
    }

    pub fn remove(&mut self, name: &Hash) {
        self.stop_salvaging(*name, |_| true);
        self.taken_down.remove(name);
        self.replace(self.index.loaded(name), Entry::forgotten(*name));
    }

    pub fn pins(&self, name: &Hash) -> Option<&Pins> {
        self.index.find(name).map(|(_, label)| &label.pins)
    }

    /// `pins`, and those that the name had if it was lost.
    pub fn with_listed(&self, name: &Hash, pins: Pins) -> Pins {
        self.listed.get(name).map(|listed| pins.join(listed)).unwrap_or(pins)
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

    pub fn stop_salvaging(&mut self, name: Hash, is_needless: impl Fn(&Place) -> bool) {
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
        Some(if own.body.is_some() { own } else { from }).filter(|it| !self.unproven.contains(it))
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
            self.set(name, Place { body: None, ..place }, label.clone());
            place.body.into_iter().for_each(|_| self.spoil(&name));
        }
    }

    /// The place of `name`, if it is wanted.
    pub fn wanted_at(&self, name: &Hash) -> Option<Place> {
        self.index.loaded(name).filter(Entry::is_wanted).map(|entry| entry.place())
    }
}
