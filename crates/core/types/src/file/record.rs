//! What the fabric remembers of a file's list once the list itself is gone.
//!
//! Views list every takedown for good, so the takedown of a name that no chunk has is a lasting note.

use super::MAGIC;
use crate::{Bytes, Hash};

/// Begins a record in place of [`MAGIC`], so that it is no file, and no larger than its list.
const RECORD_MAGIC: &[u8; MAGIC.len()] = b"selvedge gone 1\n";

/// A note that leads to a record has this much of a key, and then half of the record's hash.
const KEY_BYTES: usize = 16;

/// The note that all which `list` names has been taken down. A list that is gone does not show
/// that, since it may have been taken down alone.
pub fn receipt_of(list: Hash) -> Hash {
    Hash(list.0.map(|byte| !byte))
}

/// The note that only a takedown may read `record`, since it leads to the parts. It has the same
/// holders, so they know of it before any other note leads there.
pub fn guard_of(mut record: Hash) -> Hash {
    record.0[KEY_BYTES..].iter_mut().for_each(|byte| *byte = !*byte);
    record
}

/// The chunk that keeps a list's contents under another hash.
pub fn record_of(list: &[u8]) -> Bytes {
    [RECORD_MAGIC, &list[MAGIC.len()..]].concat().into()
}

/// The list that `record` keeps, if it has the hash `list`.
pub fn list_in(record: &[u8], list: Hash) -> Option<Bytes> {
    let chunk = [MAGIC, record.strip_prefix(RECORD_MAGIC)?].concat();
    (Hash::of(&chunk) == list).then(|| chunk.into())
}

/// The notes that lead from a list's hash to its record's.
pub fn notes_of(list: Hash, record: Hash) -> [Hash; 2] {
    [0, 1].map(|half| {
        let mut note = Hash::of(&[RECORD_MAGIC, &[half as u8][..], &list.0].concat());
        note.0[KEY_BYTES..].copy_from_slice(&record.0[half * KEY_BYTES..][..KEY_BYTES]);
        note
    })
}

/// The hash of a list's record, if both notes are listed. `listed_from` gives the first takedown
/// that is not below a name.
pub fn find(list: Hash, listed_from: impl Fn(Hash) -> Option<Hash>) -> Option<Hash> {
    let mut record = Hash::default();
    for (least, half) in notes_of(list, record).into_iter().zip(record.0.chunks_mut(KEY_BYTES)) {
        let note = listed_from(least).filter(|note| note.0[..KEY_BYTES] == least.0[..KEY_BYTES])?;
        half.copy_from_slice(&note.0[KEY_BYTES..]);
    }
    Some(record)
}
