//! Keeps the stored text of a foreign value that its type would write in another order, or without a
//! field that is `null`. Another build may see a difference where this one sees none.
//!
//! A turn notes each such value that it reads, and gives it that text again wherever it writes it
//! unchanged. A `null` that the type does not know stays only in its place: anywhere else, nothing
//! tells the value from an equal one that never had the field, so the turn waits.

extern crate std;

use super::Stored;
use super::likeness::{Likeness, hash};
use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use core::cell::{Cell, RefCell};

/// A scan may note any number of values, so only the latest can be followed to other places.
const MOVABLE_BYTES: usize = 16 << 20;

/// What is done with a foreign value that is read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Nothing,
    Note,
    List,
}

type TypeName = &'static str;

#[derive(Default)]
struct Notes {
    likeness: Likeness,
    /// The stored text of the value that was last read of those that are written alike, by the hash of that.
    movable: BTreeMap<u64, String>,
    movable_bytes: usize,
    /// The hashes of the values with fields that have been read and lose nothing.
    whole: Vec<u64>,
    /// How many of those are in order.
    sorted: usize,
    /// The types that have met an unknown `null`, each with its name.
    lacking: BTreeMap<TypeName, String>,
    /// The hashes of such values' texts, as they are written and as they are stored.
    lossy: BTreeSet<(u64, u64)>,
    /// The former by the latter.
    written_as: BTreeMap<u64, u64>,
}

// serde has no other way to hand these down and up.
std::thread_local! {
    static MODE: Cell<Mode> = const { Cell::new(Mode::Nothing) };
    static NOTES: RefCell<Option<Notes>> = const { RefCell::new(None) };
    static LISTED: RefCell<Vec<(TypeName, String)>> = const { RefCell::new(Vec::new()) };
    static READS: Cell<Reads> = const { Cell::new(Reads { all: 0, inexact: 0 }) };
}

/// Counts of foreign values.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reads {
    pub all: u64,
    /// Those that would not be written as they were read.
    pub inexact: u64,
}

/// Also says how many foreign values `work` has read.
#[inline]
pub(crate) fn counting<T>(work: impl FnOnce() -> T) -> (T, Reads) {
    let (before, result, after) = (READS.get(), work(), READS.get());
    (result, Reads { all: after.all - before.all, inexact: after.inexact - before.inexact })
}

#[inline]
fn in_mode<T>(mode: Mode, work: impl FnOnce() -> T) -> T {
    /// Puts the earlier one back even if role code panics.
    struct Outer(Mode);

    impl Drop for Outer {
        #[inline]
        fn drop(&mut self) {
            MODE.set(self.0);
        }
    }

    let _outer = Outer(MODE.replace(mode));
    work()
}

/// Runs a turn, which knows nothing of what earlier ones have read.
#[inline]
pub(crate) fn noting<T>(turn: impl FnOnce() -> T) -> T {
    struct End;

    impl Drop for End {
        #[inline]
        fn drop(&mut self) {
            NOTES.with_borrow_mut(|notes| *notes = None);
        }
    }

    let _end = End;
    in_mode(Mode::Note, turn)
}

/// Runs work that neither notes a text nor keeps one.
#[inline]
pub(crate) fn unnoted<T>(work: impl FnOnce() -> T) -> T {
    in_mode(Mode::Nothing, work)
}

/// How a foreign value would be written otherwise than it is stored.
pub(super) enum Change {
    /// In another order, or without a `null` that means nothing to its type.
    Form,
    /// Without this field.
    UnknownNull(String),
}

/// A value of the type `name` has been read from `stored`. `find_change` is asked only if that matters.
pub(super) fn note(
    name: TypeName,
    stored: &str,
    written: &str,
    find_change: impl FnOnce() -> Option<Change>,
) {
    let mode = MODE.get();
    let change = (mode == Mode::Note).then(|| unnoted(find_change)).flatten();
    let Reads { all, inexact } = READS.get();
    READS.set(Reads { all: all + 1, inexact: inexact + u64::from(change.is_some()) });
    match mode {
        Mode::Nothing => {}
        Mode::List => LISTED.with_borrow_mut(|all| all.push((name, stored.into()))),
        Mode::Note => NOTES.with_borrow_mut(|notes| {
            if notes.is_some() || change.is_some() || written.contains('{') {
                notes.get_or_insert_default().add(name, stored, written, change);
            }
        }),
    }
}

impl Notes {
    fn add(&mut self, name: TypeName, stored: &str, written: &str, change: Option<Change>) {
        let key = hash(written);
        self.movable.remove(&key);
        if change.is_some() {
            self.likeness.add(stored, written);
        }
        match change {
            Some(Change::UnknownNull(field)) => {
                self.lacking.entry(name).or_insert(field);
                self.lossy.insert((key, hash(stored)));
                self.written_as.insert(hash(stored), key);
                return;
            }
            Some(Change::Form) => {
                self.movable_bytes += stored.len();
                if self.movable_bytes > MOVABLE_BYTES {
                    (self.movable, self.movable_bytes) = (BTreeMap::new(), stored.len());
                }
                self.movable.insert(key, stored.into());
            }
            None => {}
        }
        if written.contains('{') {
            self.whole.push(key);
        }
    }

    /// Whether the turn has read a value that loses nothing, and is written so.
    fn has_whole(&mut self, written: u64) -> bool {
        if self.sorted < self.whole.len() {
            self.whole.sort();
            self.sorted = self.whole.len();
        }
        self.whole.binary_search(&written).is_ok()
    }

    /// Whether a value of a type that lacks a field is certain to have all that it had.
    fn is_certain(&mut self, text: &str) -> bool {
        let own = hash(text);
        let written = self.written_as.get(&own).copied().unwrap_or(own);
        let has_twin = self.lossy.range((written, 0)..=(written, u64::MAX)).any(|it| it.1 != own);
        !text.contains('{') || !has_twin && self.has_whole(written) == (written == own)
    }

    /// `json` with the stored texts. A value that is not in its place gets one if it is among `movers`.
    fn restore(&self, json: &[u8], replaced: Option<&[u8]>, movers: &BTreeSet<&str>) -> Vec<u8> {
        let Some(mut new) = Node::parse(json) else { return json.into() };
        let old = replaced.and_then(Node::parse);
        let moved = |text: &str| self.movable.get(&hash(text)).filter(|_| movers.contains(text));
        self.likeness.restore(old.as_ref(), &mut new, &|text| moved(text).cloned());
        new.render().into()
    }
}

/// Gives `value`'s foreign parts their stored texts. `json` has been written for it, and will replace
/// what `replaced` gives. The error says why the turn must wait.
pub(crate) fn keep<'r, T: Stored>(
    value: &T,
    json: Vec<u8>,
    replaced: impl FnOnce() -> Option<&'r [u8]>,
) -> Result<Vec<u8>, String> {
    let has_any = |notes: &Option<Notes>| notes.as_ref().is_some_and(|it| !it.likeness.is_empty());
    if MODE.get() != Mode::Note || !NOTES.with_borrow(has_any) {
        return Ok(json);
    }
    let list = |json: &[u8]| {
        LISTED.take();
        let copy = in_mode(Mode::List, || serde_json::from_slice::<T>(json));
        Some(LISTED.take()).filter(|_| copy.is_ok_and(|it| it.is_same(value)))
    };
    let (replaced, found) = (replaced(), list(&json).unwrap_or_default());
    if found.is_empty() {
        return Ok(json);
    }
    // A part that is not foreign may have the same text as one that is. Reading it back shows that.
    let tries = [found.iter().map(|(_, text)| text.as_str()).collect(), BTreeSet::new()];
    let restored = tries.iter().find_map(|movers| {
        let json = NOTES.with_borrow(|it| Some(it.as_ref()?.restore(&json, replaced, movers)))?;
        list(&json).map(|found| (json, found))
    });
    let (json, found) = restored.unwrap_or((json, found));
    NOTES.with_borrow_mut(|notes| {
        let notes = notes.get_or_insert_default();
        for (name, text) in &found {
            if notes.lacking.contains_key(name) && !notes.is_certain(text) {
                let field = &notes.lacking[name];
                return Err(format!(
                    "could lose or misplace a foreign value's field \"{field:.80}\", which this build \
                     does not know, so the turn waits for one that does. If the field is gone for good, \
                     raise `version` and rewrite the values in `on_migrate`"
                ));
            }
        }
        Ok(json)
    })
}
