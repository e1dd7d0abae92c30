//! Follows the records with unknown fields through one method, or through the steps of one call.

use super::{Moves, has_parts, note_records};
use crate::{Context, Result};
use alloc::{collections::BTreeSet, vec::Vec};
use core::cell::RefCell;
use selvedge_types::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// Notes the records with unknown fields in a stored value of some type.
type Note = fn(&mut Moves, &[u8]) -> Result;

#[derive(Default)]
pub(crate) struct Skew {
    pub(super) moves: Moves,
    /// What other builds' steps have handed to the running async method.
    carried: Moves,
    /// `None` unless a method that writes is running.
    reads: RefCell<Option<Reads>>,
}

#[derive(Default)]
struct Reads {
    /// A hash of each key.
    keys: BTreeSet<u64>,
    /// For a step, the values too.
    values: Option<Vec<(Bytes, Note)>>,
}

impl Skew {
    /// A method that writes begins, or a step.
    pub(crate) fn begin(&mut self, is_step: bool) {
        self.moves = self.carried.clone();
        *self.reads.get_mut() = Some(Reads { values: is_step.then(Vec::new), ..Reads::default() });
    }

    pub(crate) fn note_read(&self, key: &[u8], value: &Bytes, note: Note) {
        if let Some(reads) = self.reads.borrow_mut().as_mut().filter(|_| has_parts(value)) {
            reads.keys.insert(xxh3_64(key));
            reads.values.iter_mut().for_each(|values| values.push((value.clone(), note)));
        }
    }

    /// A value that the method has not read, it can't be editing.
    pub(crate) fn has_read(&self, key: &[u8]) -> bool {
        self.reads.borrow().as_ref().is_some_and(|reads| reads.keys.contains(&xxh3_64(key)))
    }

    /// Notes arguments that leave the turn, in case a removed record is among them.
    pub(crate) fn note_copy(&mut self, args: &Bytes) {
        if args.get(1..).is_some_and(has_records) {
            self.moves.note_write(None, Some(args.clone()));
        }
    }

    /// The method or step ends. A later step may store its result, so that must lack no field.
    pub(crate) fn end(&mut self, result: &Bytes) -> Result {
        let mut moves = core::mem::take(&mut self.moves);
        let values = self.reads.take().and_then(|reads| reads.values);
        if let Some(values) = values.filter(|_| has_records(result)) {
            let mut copies = Moves::default();
            values.iter().try_for_each(|(value, note)| note(&mut copies, value))?;
            copies.note_write(None, Some(result.clone()));
            copies.check()?;
            moves.note_write(None, Some(result.clone()));
        }
        moves.check()
    }
}

/// Notes a step's recorded result, which a build with more fields may have written.
pub(crate) fn carry_on<T: Serialize + DeserializeOwned>(cx: &mut Context, result: &[u8]) {
    if has_records(result) {
        let noted = note_records::<T>(&mut cx.skew.carried, result);
        cx.require(cx.understand(noted));
    }
}

/// Halts an async method that passes such a result on in a call.
pub(crate) fn check_call(cx: &mut Context, args: &Bytes) {
    cx.skew.begin(false);
    cx.skew.note_copy(args);
    let checked = cx.skew.end(&Bytes::new());
    cx.require(cx.understand(checked));
}

fn has_records(json: &[u8]) -> bool {
    json.contains(&b'{')
}
