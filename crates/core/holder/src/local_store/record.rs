//! One turn's changes, and their place in a role's log.

use alloc::vec::Vec;
use selvedge_role::Write;
use selvedge_types::Bytes;
pub use selvedge_types::Pos;
use serde::{Deserialize, Serialize};

/// One turn's changes to a role's state. They are encoded once, by the owner, and the same bytes
/// go on the wire, into each journal and into memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Its place.
    pub pos: Pos,
    writes: Bytes,
}

impl Record {
    /// Encodes the writes.
    pub fn new(pos: Pos, writes: &[Write]) -> Record {
        let size = |write| postcard::experimental::serialized_size(write).unwrap_or_default();
        let mut bytes = Vec::with_capacity(writes.iter().map(size).sum());
        for write in writes {
            bytes = postcard::to_extend(write, bytes).expect("a write is only bytes");
        }
        Record { pos, writes: bytes.into() }
    }

    /// Keys with their new values, or `None` to remove them. Each value is a copy, or a small entry
    /// would keep its whole record alive.
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        self.borrowed_writes().map(|(key, value)| (key, value.map(Bytes::copy_from_slice)))
    }

    /// Its writes as they are stored and sent.
    pub fn encoded(&self) -> &Bytes {
        &self.writes
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.borrowed_writes().map(|(key, _)| key)
    }

    pub(crate) fn borrowed_writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        selvedge_role::decode_writes(&self.writes)
    }

    /// Roughly the memory that it takes in a log.
    pub fn size(&self) -> u64 {
        self.writes.len() as u64 + 128
    }
}
