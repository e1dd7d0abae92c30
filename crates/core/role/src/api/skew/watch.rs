//! Follows the records with unknown fields through one method, or through the steps of one call.

use super::{Edits, Moves, has_parts, merge, note_records};
use crate::api::json::{self, Writer};
use crate::{Call, Context, Result};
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
    /// What other builds' steps and roles have handed to the running method.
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
        self.carried.leaving.clear();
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

    /// The records that have just been removed were under `key`.
    pub(super) fn note_source(&mut self, key: &[u8]) {
        let leaving = core::mem::take(&mut self.moves.leaving);
        if !leaving.is_empty() && self.has_read(key) {
            self.moves.gone.entry(Bytes::copy_from_slice(key)).or_default().extend(leaving);
        }
    }

    /// Notes arguments that leave the turn, in case a removed record is among them.
    pub(crate) fn note_copy(&mut self, args: &Bytes) {
        if has_inner_records(args) {
            self.moves.note_write(None, Some(args.clone()));
        }
    }

    /// The method or step ends. A later step may store its result, so that must lack no field.
    /// So may another role, if the result `is_for_a_role`.
    pub(crate) fn end(&mut self, result: &Bytes, is_for_a_role: bool, edits: &Edits) -> Result {
        let mut moves = core::mem::take(&mut self.moves);
        let values = self.reads.take().and_then(|reads| reads.values);
        if (values.is_some() || is_for_a_role) && has_records(result) {
            let mut copies = Moves::default();
            values.iter().flatten().try_for_each(|(value, note)| note(&mut copies, value))?;
            copies.note_write(None, Some(result.clone()));
            copies.check(edits)?;
            moves.note_write(None, Some(result.clone()));
        }
        moves.check(edits)
    }
}

/// Notes a step's recorded result, which a build with more fields may have written.
pub(crate) fn carry_on<T: Serialize + DeserializeOwned>(cx: &mut Context, result: &[u8]) {
    if has_records(result) {
        let noted = note_records::<T>(&mut cx.skew.carried, result);
        cx.require(cx.understand(noted));
    }
}

/// The same for an argument from another role.
pub(crate) fn note_argument<T: Serialize + DeserializeOwned>(cx: &mut Context, args: &[u8]) {
    note_received::<T>(cx, args, json::written);
}

/// The same for a reply. A method that can't read one is halted, or it would take a call that has
/// run for one that has failed.
pub(crate) fn note_reply<T: DeserializeOwned>(
    cx: &mut Context,
    reply: &[u8],
    write: Option<Writer<T>>,
) {
    if cx.understand(Call::<T>::decode_reply(reply)).is_ok()
        && has_records(reply)
        && let Some(write) = write
    {
        note_received(cx, reply, write);
    }
}

/// New builds send to old ones in every rolling upgrade, so a field that is still blank is no
/// reason to wait.
fn note_received<T: DeserializeOwned>(cx: &mut Context, sent: &[u8], write: Writer<T>) {
    let (sent, reread) =
        (sent.trim_ascii(), |json: &[u8]| write(&json::decode("a value", json).ok()?));
    let Some((known, _)) = reread(sent).filter(|(known, _)| known != sent) else { return };
    cx.skew.carried.ignores_blanks = true;
    let read = |json: &str| Some(reread(json.as_bytes())?.1);
    let noted = merge(&mut cx.skew.carried, sent, &known, None, &read);
    cx.skew.carried.ignores_blanks = false;
    cx.require(cx.understand(noted));
}

/// Halts an async method that passes such a result on in its reply to a role.
pub(crate) fn check_reply(cx: &mut Context, reply: &Bytes) {
    cx.skew.begin(false);
    let checked = cx.skew.end(reply, true, cx.edits);
    cx.require(cx.understand(checked));
}

/// Halts an async method that passes such a result on in a call.
pub(crate) fn check_call(cx: &mut Context, args: &Bytes) {
    cx.skew.begin(false);
    cx.skew.note_copy(args);
    let checked = cx.skew.end(&Bytes::new(), false, cx.edits);
    cx.require(cx.understand(checked));
}

/// Whether an argument has any record besides itself.
pub(crate) fn has_inner_records(args: &[u8]) -> bool {
    args.get(1..).is_some_and(has_records)
}

fn has_records(json: &[u8]) -> bool {
    json.contains(&b'{')
}
