//! Keeps a build from dropping or setting the fields that it does not know.
//!
//! Each record with such fields gets an *origin* as the engine reads it, which its moves and clones
//! keep. Only records with an origin may be written, so outside JSON sets nothing. When a method or
//! a step returns, the [verdict] says whether one has lost its fields, and the turn then waits.

pub(crate) mod shape;
mod untyped;
mod verdict;

use super::layout::Space;
use super::undo::Stop;
use crate::api::json::{self, Party};
use crate::{Context, Result, Stored};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};
use selvedge_types::Bytes;
use shape::{Record, Shape};
use smallvec::SmallVec;
pub(crate) use untyped::sender_of;
use verdict::{Change, Side, Work, is_number};

/// Begins the result of a step that has only looked at a record in its input. A replay does not run
/// the step, and must know that. It is white space to a reader of JSON.
const STILL_HELD: u8 = b' ';

/// What is known of unknown fields in one turn. It stays empty where there are none.
#[derive(Default)]
pub(crate) struct Custody {
    origins: usize,
    /// A call's arguments, and the results and replies of an async one, if they have unknown fields.
    given: Vec<Shape>,
    /// The origins of the records there that it has yet to pass on.
    held: BTreeSet<usize>,
    /// Those that the last step has kept or given up. They count as passed on once it stands.
    settled: BTreeSet<usize>,
    /// It is `None` outside a method or a step, and in a client's read.
    unit: Option<Unit>,
}

/// One plain method, or one step.
#[derive(Default)]
struct Unit {
    /// How many writes the turn had before.
    start: usize,
    read: Vec<Record>,
    /// The origins of those that it has asked for by their key.
    fetched: BTreeSet<usize>,
    places: BTreeMap<Vec<u8>, Place>,
    sent: Vec<Shape>,
    /// The origins of the records that its answer may hold without their unknown fields.
    shown: BTreeSet<usize>,
    has_answered: bool,
    /// Entries that were removed unread, if `start` is not 0. Setting one again overwrites it.
    removed: BTreeMap<Vec<u8>, Bytes>,
    clean: Clean,
}

/// The addresses of the values that were found to have no unknown field, which no unit frees.
/// A scan only notes them, and they are sorted once a write asks.
#[derive(Default)]
struct Clean {
    recent: SmallVec<[usize; 4]>,
    sorted: BTreeSet<usize>,
}

impl Clean {
    fn note(&mut self, json: &Bytes) {
        self.recent.push(json.as_ptr().addr());
    }

    fn has(&mut self, json: &Bytes) -> bool {
        let address = json.as_ptr().addr();
        self.recent.iter().rev().take(4).any(|it| *it == address) || {
            match self.sorted.is_empty() {
                true => self.sorted = self.recent.drain(..).collect(),
                false => self.sorted.extend(self.recent.drain(..)),
            }
            self.sorted.contains(&address)
        }
    }
}

/// A value in the state that has had unknown fields.
#[derive(Default)]
struct Place {
    before: Option<Shape>,
    now: Option<Shape>,
}

impl Custody {
    fn admit(&mut self, shape: &Shape) {
        for record in &shape.records {
            self.origins += 1;
            record.fields.set_origin(self.origins);
        }
    }

    fn hold(&mut self, given: Option<Shape>) {
        let Some(shape) = given else { return };
        self.admit(&shape);
        self.held.extend(shape.origins());
        self.given.push(shape);
    }

    fn dropped(&self) -> BTreeSet<usize> {
        let all = self
            .given
            .iter()
            .flat_map(|it| &it.records)
            .chain(self.unit.iter().flat_map(|it| &it.read));
        all.filter(|it| it.fields.is_dropped()).filter_map(|it| it.fields.origin()).collect()
    }
}

/// What is read and written in the state.
impl Context<'_> {
    /// `value` has been read from `json`, which lies under `key`.
    pub(crate) fn note_read<T: Stored>(&self, key: &[u8], json: &Bytes, value: &T) {
        let custody = &mut *self.custody.borrow_mut();
        if custody.unit.is_none() {
            return;
        }
        let Some(shape) = Shape::of(value) else {
            return custody.unit.iter_mut().for_each(|unit| unit.clean.note(json));
        };
        custody.admit(&shape);
        let Some(unit) = &mut custody.unit else { return };
        unit.read.extend(shape.records.iter().cloned());
        match unit.places.get(key) {
            Some(Place { now, .. }) => now.iter().for_each(|now| shape.take_origins(now)),
            None => {
                unit.places
                    .insert(key.into(), Place { before: Some(shape.clone()), now: Some(shape) });
            }
        }
    }

    /// The value under `key` has been asked for by that key.
    pub(crate) fn note_fetched(&self, key: &[u8]) {
        if let Some(Unit { places, fetched, .. }) = &mut self.custody.borrow_mut().unit {
            fetched.extend(places.get(key).iter().flat_map(|it| &it.now).flat_map(Shape::origins));
        }
    }

    /// Sets a map's entry to `json`, which is `value`. What it replaces is read first, unless that was done.
    pub(crate) fn store_entry<T: Stored>(&mut self, key: Bytes, json: Bytes, value: &T) {
        if T::MAY_HAVE_FIELDS
            && let Some(old) = self.unread(&key).filter(|old| old.contains(&b'{'))
            && let Ok(replaced) =
                self.understand(json::decode::<T>("the map's value that the turn replaces", &old))
        {
            self.note_read(&key, &old, &replaced);
        }
        self.note_written(&key, value);
        self.store.set(key, json);
    }

    fn unread(&mut self, key: &[u8]) -> Option<Bytes> {
        let unit =
            self.custody.get_mut().unit.as_mut().filter(|unit| !unit.places.contains_key(key))?;
        let old = match unit.start {
            // What the unit has written itself is in `places`, or clean.
            0 => self.store.base.get(key)?,
            _ => self.store.get(key).or_else(|| unit.removed.get(key))?,
        };
        (!unit.clean.has(old)).then(|| old.clone())
    }

    /// `value` is about to be stored under `key`.
    pub(crate) fn note_written<T: Stored>(&mut self, key: &[u8], value: &T) {
        let shape = Shape::of_written(value);
        self.check_origins(shape.as_ref());
        let Some(unit) = &mut self.custody.get_mut().unit else { return };
        match (unit.places.get_mut(key), shape) {
            (Some(place), now) => place.now = now,
            (None, None) => {}
            (None, now) => drop(unit.places.insert(key.into(), Place { before: None, now })),
        }
    }

    /// The entry `old` has been removed.
    pub(crate) fn note_removed(&mut self, key: Vec<u8>, old: Bytes) {
        let Some(unit) = &mut self.custody.get_mut().unit else { return };
        match unit.places.get_mut(&key) {
            Some(place) => place.now = None,
            None if unit.start == 0 => {}
            None => drop(unit.removed.insert(key, old)),
        }
    }
}

/// What is given and sent.
impl Context<'_> {
    /// A call begins, or is replayed.
    pub(crate) fn note_arguments(&self, arguments: &impl Stored) {
        let custody = &mut *self.custody.borrow_mut();
        custody.unit = None;
        if !custody.given.is_empty() {
            (custody.given, custody.held) = Default::default();
        }
        custody.hold(Shape::of(arguments));
    }

    /// An async method gets a step's result or a reply.
    pub(crate) fn note_given(&self, value: &impl Stored) {
        self.custody.borrow_mut().hold(Shape::of(value));
    }

    /// A method or a step sends `json` to a role, a timer or its own journal.
    pub(crate) fn note_sent(&self, json: &[u8], shape: Option<Shape>) {
        self.check_origins(shape.as_ref());
        let custody = &mut *self.custody.borrow_mut();
        let Some(unit) = &mut custody.unit else { return };
        let has_records = !custody.given.is_empty() || !unit.read.is_empty();
        let plain =
            || Shape { text: str::from_utf8(json).unwrap_or_default().into(), records: Vec::new() };
        unit.sent.extend(shape.or_else(|| has_records.then(plain)));
    }

    /// Writes a method's reply, or a step's result.
    pub(crate) fn answer<T: Stored>(&self, what: &str, answer: &T, to: Party) -> Result<Bytes> {
        let json = json::encode_message(what, answer, to)?;
        let is_clients_read = self.custody.borrow().unit.is_none();
        let shape = if is_clients_read { None } else { Shape::of_written(answer) };
        if let Some(unit) = &mut self.custody.borrow_mut().unit {
            match to {
                // A number may be all that a stored record has. Whoever gave one knows that already.
                Party::Program if is_number(&json) => {
                    let stored = unit.places.values().flat_map(|it| &it.before);
                    unit.shown.extend(stored.flat_map(Shape::origins));
                }
                Party::Program => {
                    unit.has_answered = !matches!(&json[..], b"null" | b"true" | b"false")
                }
                // A client gets no unknown field, so it must not get the last copy of a record.
                Party::Outsider => unit.shown.extend(shape.iter().flat_map(Shape::origins)),
            }
        }
        if to == Party::Program {
            self.note_sent(&json, shape);
        }
        Ok(json)
    }

    /// An async method has handed these records to an operation, in this turn or an earlier one.
    pub(crate) fn note_passed(&mut self, shape: Option<&Shape>) {
        let held = &mut self.custody.get_mut().held;
        shape.into_iter().flat_map(Shape::origins).for_each(|it| _ = held.remove(&it));
    }

    /// A step gets `copy` as its input.
    pub(crate) fn note_input(&mut self, original: Option<&Shape>, copy: &impl Stored) {
        let Some((unit, original)) = self.custody.get_mut().unit.as_mut().zip(original) else {
            return;
        };
        let copy = Shape::of(copy).unwrap_or_default();
        copy.take_origins(original);
        unit.read.extend(copy.records);
    }

    /// What the journal gets of a step with this input and result. `only_looks` if it has an input,
    /// and has written nothing.
    pub(crate) fn record_of_step(
        &mut self,
        input: Option<&Shape>,
        only_looks: bool,
        result: Bytes,
    ) -> Bytes {
        let Custody { held, settled, .. } = self.custody.get_mut();
        let is_held = match input {
            Some(input) => input.origins().any(|it| held.contains(&it) && !settled.contains(&it)),
            // This build knows all fields, but an older one may replay the call.
            None => only_looks && !result.contains(&b'{'),
        };
        match is_held {
            true => [&[STILL_HELD], &result[..]].concat().into(),
            false => result,
        }
    }

    /// An async method gets a step's result, in this turn or a replay.
    pub(crate) fn note_step(&mut self, input: Option<&Shape>, record: &[u8], result: &impl Stored) {
        self.note_passed(input.filter(|_| record.first() != Some(&STILL_HELD)));
        self.note_given(result);
    }

    /// Halts a method that writes unknown fields which the engine has not read for it.
    fn check_origins(&self, shape: Option<&Shape>) {
        let mut records = shape.into_iter().flat_map(|it| &it.records);
        if let Some(stray) = records.find(|it| it.fields.origin().is_none()) {
            self.refuse_stray(stray);
        }
    }
}

impl Context<'_> {
    /// Runs a plain method, a step or another operation, and halts it if it would lose a field.
    pub(crate) fn with_custody<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.open_unit();
        let result = work(self);
        self.close_unit(result)
    }

    /// The same for a read. What a client reads goes nowhere in the fabric.
    pub(crate) fn read_with_custody<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.party() == Party::Outsider {
            return read();
        }
        self.open_unit();
        self.close_unit(read())
    }

    fn open_unit(&self) {
        self.custody.borrow_mut().unit = Some(Unit { start: self.store.len(), ..Unit::default() });
    }

    fn close_unit<T>(&self, result: Result<T>) -> Result<T> {
        let custody = &mut *self.custody.borrow_mut();
        let has_records = custody.unit.as_ref().is_some_and(|it| !it.read.is_empty());
        if result.is_ok() && (has_records || !custody.given.is_empty()) {
            self.judge(custody);
        }
        custody.unit = None;
        result
    }

    fn judge(&self, custody: &mut Custody) {
        let dropped = &custody.dropped();
        let Custody { given, held, settled, unit: Some(unit), .. } = custody else { return };
        let (mut changes, mut has_spoken) = (Vec::new(), unit.has_answered);
        for (key, [before, after]) in self.store.changes_since(unit.start) {
            if ![Space::Value, Space::Maps].iter().any(|it| key.starts_with(it.prefix())) {
                has_spoken |= after.is_some();
                continue;
            }
            let place = unit.places.get(key);
            // What is written back or moved is judged by where it goes.
            let stored = place.iter().flat_map(|it| &it.before).flat_map(Shape::origins);
            stored.for_each(|it| _ = unit.fetched.remove(&it));
            changes.push(Change {
                before: side(place.and_then(|it| it.before.as_ref()), before),
                after: side(place.and_then(|it| it.now.as_ref()), after),
            });
        }
        let left = unit.places.values().flat_map(|it| &it.now).chain(&unit.sent);
        let kept = &left.flat_map(Shape::origins).collect();
        let [sent, given] =
            [&unit.sent, &*given].map(|it| it.iter().filter_map(Side::of).collect());
        let Unit { read, fetched, shown, .. } = &*unit;
        let work =
            Work { changes, sent, has_spoken, read, fetched, given, held, kept, shown, dropped };
        if let Some(record) = work.loss() {
            let name = record.fields.name();
            self.halt(Stop::Unable(format!(
                "this build would lose a record's field \"{name:.80}\", which it does not know, so \
                 the turn waits for a build that does. If the field is gone for good, write \
                 `#[stored(removed = \"{name:.80}\")]` on its struct"
            )));
        }
        *settled = kept | dropped;
    }
}

fn side<'a>(shape: Option<&'a Shape>, json: Option<&'a Bytes>) -> Option<Side<'a>> {
    shape.map_or_else(|| Side::plain(json?), Side::of)
}
