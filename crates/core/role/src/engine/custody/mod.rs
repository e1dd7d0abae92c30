//! Keeps a build from dropping or setting the fields that it does not know.
//!
//! Each record with such fields gets an *origin* as the engine reads it, which its moves and clones
//! keep. Only records with an origin may be written, so outside JSON sets nothing. Work that has seen
//! such a record may write nothing but that record, as the [verdict] has it, or else the turn waits.
//! So none of a record's values outlives it without those fields, whoever deletes it later.

pub(crate) mod shape;
mod untyped;
mod verdict;

use super::layout::Space;
use super::undo::Stop;
use crate::api::json::{self, Party};
use crate::api::stored::rest::Fields;
use crate::{Context, Result, Stored};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, sync::Arc, vec::Vec};
use selvedge_types::Bytes;
use shape::Shape;
use smallvec::SmallVec;
pub(crate) use untyped::sender_of;
use verdict::{Original, Seen, Side};

/// The origin of the records whose unknown fields have all been removed. They are not followed.
const OWED_NOTHING: usize = usize::MAX;

/// What is known of unknown fields in one turn. A *unit* is one plain method, or one step.
#[derive(Default)]
pub(crate) struct Custody {
    /// How many writes the turn had before the unit. It is `None` outside one, and in a client's read.
    start: Option<usize>,
    /// The addresses of the values in which the unit has found no unknown field. It frees none of them.
    clean: SmallVec<[usize; 4]>,
    /// Most turns need none.
    notes: Option<Box<Notes>>,
}

#[derive(Default)]
struct Notes {
    origins: usize,
    /// The records in a call's arguments, and in the results and replies that an async one has had.
    given: Vec<Original>,
    /// Their origins, by their digests.
    given_as: BTreeMap<u64, usize>,
    /// The origins of those whose fields the program has given up.
    dropped: BTreeSet<usize>,
    unit: Unit,
}

#[derive(Default)]
struct Unit {
    /// The records that it has read from the state.
    read: Vec<Original>,
    /// Those that it has read again, or has got as its input.
    copies: Vec<Arc<Fields>>,
    places: BTreeMap<Vec<u8>, Place>,
    /// The origins of those that it has sent to roles.
    sent: BTreeSet<usize>,
    /// Whether its answer to a client may hold a record's values.
    has_shown: bool,
    /// Entries that were removed unread, if it did not start the turn. Setting one again overwrites it.
    removed: BTreeMap<Vec<u8>, Bytes>,
    /// A scan only notes clean values, and they are sorted into this once a write asks.
    clean: BTreeSet<usize>,
}

/// A value in the state that has had unknown fields.
struct Place {
    before: Option<Shape>,
    now: Option<Shape>,
}

impl Custody {
    fn notes(&mut self) -> &mut Notes {
        self.notes.get_or_insert_default()
    }

    fn is_clean(&mut self, json: &Bytes) -> bool {
        let address = json.as_ptr().addr();
        if self.clean.len() > self.clean.inline_size() {
            let sorted = &mut self.notes.get_or_insert_default().unit.clean;
            match sorted.is_empty() {
                true => *sorted = self.clean.drain(..).collect(),
                false => sorted.extend(self.clean.drain(..)),
            }
        }
        self.clean.contains(&address)
            || self.notes.as_ref().is_some_and(|it| it.unit.clean.contains(&address))
    }
}

impl Notes {
    fn admit(&mut self, shape: &Shape) -> Vec<Original> {
        for record in &shape.records {
            self.origins += 1;
            record.fields.set_origin(self.origins);
        }
        let mut owed = Vec::from_iter(shape.records.iter().filter(|it| !it.fields.is_dropped()));
        owed.sort_by_key(|it| it.offset);
        let mut end = 0;
        let originals = owed.into_iter().cloned().map(|record| {
            let is_outermost = record.offset >= end;
            end = end.max(record.offset + record.len);
            Original { record, is_outermost }
        });
        originals.collect()
    }

    /// Forgets the records whose fields the program has given up.
    fn settle(&mut self) {
        let Notes { given, dropped, unit: Unit { read, copies, .. }, .. } = self;
        let originals = given.iter().chain(&*read).map(|it| &it.record.fields);
        let given_up = originals.chain(&*copies).filter(|it| it.is_dropped());
        dropped.extend(given_up.filter_map(|it| it.origin()));
        let is_owed = |it: &Fields| it.origin().is_some_and(|it| !dropped.contains(&it));
        copies.retain(|it| is_owed(it));
        [given, read].into_iter().for_each(|all| all.retain(|it| is_owed(&it.record.fields)));
    }

    fn seen(&self, with_given: bool) -> Seen<'_> {
        let all = self.unit.read.iter().chain(self.given.iter().filter(|_| with_given));
        Seen(all.filter_map(|it| Some((it.record.fields.origin()?, it))).collect())
    }
}

/// What is read and written in the state.
impl Context<'_> {
    /// `value` has been read from `json`, which lies under `key`.
    pub(crate) fn note_read<T: Stored>(&self, key: &[u8], json: &Bytes, value: &T) {
        let custody = &mut *self.custody.borrow_mut();
        if custody.start.is_none() {
            return;
        }
        let mut is_owed = false;
        value.each_rest(&mut |fields| match fields.is_dropped() {
            true => fields.set_origin(OWED_NOTHING),
            false => is_owed = true,
        });
        let Some(shape) = is_owed.then(|| Shape::of(value)).flatten() else {
            return custody.clean.push(json.as_ptr().addr());
        };
        let notes = custody.notes();
        if let Some(Place { now: Some(now), .. }) = notes.unit.places.get(key) {
            shape.take_origins(now);
            return notes.unit.copies.extend(shape.records.into_iter().map(|it| it.fields));
        }
        let read = notes.admit(&shape);
        notes.unit.read.extend(read);
        let found = || Place { before: Some(shape.clone()), now: Some(shape) };
        notes.unit.places.entry(key.into()).or_insert_with(found);
    }

    /// Sets a map's entry to `json`, which is `value`. What it replaces is read first, unless that was done.
    pub(crate) fn store_entry<T: Stored>(&mut self, key: Bytes, json: Bytes, value: &T) {
        if T::MAY_HAVE_FIELDS
            && let Some(old) = self.unread(&key)
            && let Ok(replaced) =
                self.understand(json::decode::<T>("the map's value that the turn replaces", &old))
        {
            self.note_read(&key, &old, &replaced);
        }
        self.note_written(&key, value);
        self.store.set(key, json);
    }

    fn unread(&mut self, key: &[u8]) -> Option<Bytes> {
        let custody = self.custody.get_mut();
        let unit = custody.notes.as_ref().map(|it| &it.unit);
        let old = match custody.start? {
            _ if unit.is_some_and(|it| it.places.contains_key(key)) => return None,
            // What the unit has written itself is in `places`, or clean.
            0 => self.store.stored(key)?.clone(),
            _ => self.store.get(key).or_else(|| unit?.removed.get(key))?.clone(),
        };
        (!custody.is_clean(&old)).then_some(old)
    }

    /// The role's value is about to be stored. It is judged against what this build would write of the
    /// one that it has found, which may be absent or in another build's form.
    pub(crate) fn note_plain_value<T: Stored>(&mut self, load: fn(&Context) -> Result<T>) {
        let key = Space::Value.prefix();
        let has_seen = |it: &Notes| !it.given.is_empty() || !it.unit.read.is_empty();
        let notes = self.custody.get_mut().notes.as_deref();
        if notes.is_some_and(|it| has_seen(it) && !it.unit.places.contains_key(key))
            && let Some(text) = load(self).ok().and_then(|it| serde_json::to_string(&it).ok())
        {
            let found = Place { before: Some(Shape { text, records: Vec::new() }), now: None };
            self.custody.get_mut().notes().unit.places.insert(key.into(), found);
        }
    }

    /// `value` is about to be stored under `key`.
    pub(crate) fn note_written<T: Stored>(&mut self, key: &[u8], value: &T) {
        let shape = Shape::of_written(value);
        self.check_origins(shape.as_ref());
        let Custody { start: Some(_), notes: Some(notes), .. } = self.custody.get_mut() else {
            return;
        };
        match (notes.unit.places.get_mut(key), shape) {
            (Some(place), now) => place.now = now,
            (None, None) => {}
            (None, now) => drop(notes.unit.places.insert(key.into(), Place { before: None, now })),
        }
    }

    /// The entry `old` has been removed.
    pub(crate) fn note_removed(&mut self, key: Vec<u8>, old: Bytes) {
        let custody = self.custody.get_mut();
        match custody.notes.as_mut().and_then(|it| it.unit.places.get_mut(&key)) {
            Some(place) => place.now = None,
            None if custody.start.unwrap_or(0) == 0 => {}
            None => drop(custody.notes().unit.removed.insert(key, old)),
        }
    }
}

/// What is given and sent.
impl Context<'_> {
    /// A call begins, or is replayed.
    pub(crate) fn note_arguments(&self, arguments: &impl Stored) {
        let mut custody = self.custody.borrow_mut();
        (custody.start, custody.notes) = (None, None);
        drop(custody);
        self.note_given(arguments);
    }

    /// An async method gets a step's result or a reply. All that it does later may depend on that.
    pub(crate) fn note_given(&self, value: &impl Stored) {
        let Some(shape) = Shape::of(value) else { return };
        let custody = &mut *self.custody.borrow_mut();
        let notes = custody.notes();
        let given = notes.admit(&shape);
        for Original { record, .. } in &given {
            // One that has been through a step or a role unchanged is still the same.
            let origin = record.fields.origin().unwrap_or_default();
            record.fields.set_origin(*notes.given_as.entry(record.digest).or_insert(origin));
        }
        notes.given.extend(given);
    }

    /// A step gets `copy` as its input.
    pub(crate) fn note_input(&mut self, original: Option<&Shape>, copy: &impl Stored) {
        let Some(original) = original else { return };
        let copy = Shape::of(copy).unwrap_or_default();
        copy.take_origins(original);
        let copies = &mut self.custody.get_mut().notes().unit.copies;
        copies.extend(copy.records.into_iter().map(|it| it.fields));
    }

    /// `json` is sent to a role or a timer.
    fn note_sent(&self, json: &[u8], shape: Option<&Shape>) {
        self.check_origins(shape);
        self.require_of_seen(true, &|seen, _| {
            Side::of(shape, Some(json)).is_some_and(|it| seen.may_store(None, &it))
        });
        if let Some(shape) = shape {
            self.custody.borrow_mut().notes().unit.sent.extend(shape.origins());
        }
    }

    /// Something goes where no unknown field can: to a chunk or a resource, or into an error.
    pub(crate) fn note_exported(&self) {
        self.require_of_seen(true, &|_, _| false);
    }

    /// Writes a method's reply.
    pub(crate) fn reply<T: Stored>(&self, reply: Result<T>, to: Party) -> Result<Bytes> {
        if to == Party::Program {
            return self.tell("the reply", reply, true);
        }
        let json = reply.and_then(|it| self.writable(json::encode_message("the reply", &it, to)));
        if let Some(notes) = &mut self.custody.borrow_mut().notes {
            notes.unit.has_shown = !matches!(json.as_deref(), Ok(b"null" | b"true" | b"false"));
        }
        json
    }

    /// Writes a step's result. One with no input knows nothing of what its call was given.
    pub(crate) fn result_of_step<T: Stored>(
        &self,
        result: Result<T>,
        has_input: bool,
    ) -> Result<Bytes> {
        self.tell("the step's result", result, has_input)
    }

    fn tell<T: Stored>(&self, what: &str, answer: Result<T>, with_given: bool) -> Result<Bytes> {
        let answer = answer.inspect_err(|_| self.require_of_seen(with_given, &|_, _| false))?;
        let json = self.writable(json::encode_message(what, &answer, Party::Program))?;
        let shape = Shape::of_written(&answer);
        self.check_origins(shape.as_ref());
        self.require_of_seen(with_given, &|seen, _| {
            Side::of(shape.as_ref(), Some(&json)).is_some_and(|it| seen.may_answer(&it))
        });
        Ok(json)
    }

    /// Halts a method that writes unknown fields which the engine has not read for it.
    fn check_origins(&self, shape: Option<&Shape>) {
        let Some(shape) = shape else { return };
        if let Some(stray) = shape.records.iter().find(|it| it.fields.origin().is_none()) {
            self.refuse_stray(stray);
        }
    }

    /// Halts work that has seen unknown fields, unless `is_safe`.
    fn require_of_seen(&self, with_given: bool, is_safe: &dyn Fn(&Seen, &Notes) -> bool) {
        let Some(notes) = &mut self.custody.borrow_mut().notes else { return };
        if self.stop.borrow().is_some() {
            return;
        }
        notes.settle();
        let seen = notes.seen(with_given);
        if let Some(first) = seen.0.values().next().filter(|_| !is_safe(&seen, notes)) {
            let name = first.record.fields.name();
            self.halt(Stop::Unable(format!(
                "this build could lose a record's field \"{name:.80}\", which it does not know, so \
                 the turn waits for a build that does. If the field is gone for good, write \
                 `#[stored(removed = \"{name:.80}\")]` on its struct"
            )));
        }
    }
}

impl Context<'_> {
    /// Runs a plain method or a step, and halts it if it could lose a field.
    pub(crate) fn with_custody<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.begin_unit(Some(self.store.len()));
        let result = work(self);
        self.end_unit(result.is_ok());
        result
    }

    /// The same for a read. What a client reads goes nowhere in the fabric.
    pub(crate) fn read_with_custody<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.party() == Party::Outsider {
            return read();
        }
        self.begin_unit(Some(self.store.len()));
        let result = read();
        self.begin_unit(None);
        result
    }

    fn begin_unit(&self, start: Option<usize>) {
        let custody = &mut *self.custody.borrow_mut();
        custody.start = start;
        custody.clean.clear();
        if let Some(notes) = &mut custody.notes {
            notes.unit = Unit::default();
        }
    }

    fn end_unit(&mut self, stands: bool) {
        let custody = self.custody.get_mut();
        let start = custody.start.take();
        if let Some(start) = start.filter(|_| custody.notes.is_some()) {
            self.require_of_seen(true, &|seen, notes| {
                let is_whole = || self.has_stored_only_records(start, seen, &notes.unit);
                !shows_last_copy(seen, notes, stands) && (!stands || is_whole())
            });
            self.begin_unit(None);
        }
    }

    fn has_stored_only_records(&self, start: usize, seen: &Seen, unit: &Unit) -> bool {
        let is_data =
            |key: &[u8]| [Space::Value, Space::Maps].iter().any(|it| key.starts_with(it.prefix()));
        self.store.changes_since(start).into_iter().all(|(key, [before, after])| {
            let (Some(after), place) = (after.filter(|_| is_data(key)), unit.places.get(key))
            else {
                return true;
            };
            let old = Side::of(place.and_then(|it| it.before.as_ref()), before.map(|it| &it[..]));
            let new = Side::of(place.and_then(|it| it.now.as_ref()), Some(after));
            new.is_some_and(|new| seen.may_store(old.as_ref(), &new))
        })
    }
}

/// A client gets no unknown field, so it must get nothing of a record that ends. One that an async call
/// was given may end with that call.
fn shows_last_copy(seen: &Seen, Notes { given, unit, .. }: &Notes, stands: bool) -> bool {
    let stored = unit.places.values().flat_map(|it| &it.now).flat_map(Shape::origins);
    let kept = BTreeSet::from_iter(stored.chain(unit.sent.iter().copied()));
    unit.has_shown && (!given.is_empty() || stands && seen.0.keys().any(|it| !kept.contains(it)))
}
