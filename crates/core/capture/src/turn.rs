//! One turn as it is kept.

use alloc::vec::Vec;
use selvedge_role::State;
use selvedge_types::{Bytes, Pos};
use serde::{Deserialize, Serialize, Serializer};

/// A record in a holder's log. After its input, it is encoded as a [`PastTurn`].
#[derive(Clone, Copy, Serialize)]
pub struct Logged<'a> {
    /// Its place.
    pub pos: Pos,
    /// Its encoded writes.
    pub writes: &'a Bytes,
    /// The values that they replaced, each with its write's number.
    pub replaced: &'a [(usize, Bytes)],
}

impl Logged<'_> {
    /// No less than it takes when it is encoded with `given`.
    pub(crate) fn size_with(&self, given: &[u8]) -> usize {
        let replaced: usize = self.replaced.iter().map(|(_, old)| old.len() + 8).sum();
        32 + given.len() + self.writes.len() + replaced
    }

    pub(crate) fn append_with(&self, given: &[u8], block: &mut Vec<u8>) {
        struct Whole<'a>(&'a [u8]);
        impl Serialize for Whole<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self.0)
            }
        }
        selvedge_role::inspect::append(block, &(Whole(given), self));
    }
}

/// A turn that a role has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastTurn {
    /// What its owner has noted. It is empty if another peer ran the turn.
    pub(crate) given: Bytes,
    /// Its place.
    pub pos: Pos,
    writes: Bytes,
    replaced: Vec<(usize, Bytes)>,
}

impl PastTurn {
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        let writes = selvedge_role::decode_writes(&self.writes);
        writes.map(|(key, value)| (key, value.map(|it| self.writes.slice_ref(it))))
    }

    pub(crate) fn redo(&self, state: &mut State) {
        self.writes().for_each(|(key, value)| write(state, key, value));
    }

    /// Gives each key that it wrote the value from before, whatever `state` has there.
    pub(crate) fn undo(&mut self, state: &mut State) {
        let mut replaced = core::mem::take(&mut self.replaced);
        for (number, (key, _)) in Vec::from_iter(self.writes()).into_iter().enumerate().rev() {
            write(state, key, replaced.pop_if(|it| it.0 == number).map(|it| it.1));
        }
    }
}

fn write(state: &mut State, key: &[u8], value: Option<Bytes>) {
    match value {
        Some(value) => state.insert(key.into(), value),
        None => state.remove(key),
    };
}
