//! A role's state, copied in key order while it goes on changing.
//!
//! A partial copy is exactly the state at one place in the log, up to one key. Each page brings the
//! keys so far to the source's present place, and adds the next ones. So the source keeps no
//! snapshot, and any holder whose log has that place can carry on.

use super::log::{Log, Pair, entry_size, extend, page_of};
use super::record::Pos;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::ops::Bound::{Excluded, Unbounded};
use selvedge_role::{State, StateKey, Write};
use selvedge_types::Bytes;
use serde::{Deserialize, Serialize};

/// How far a partial copy has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Where the source's log ended.
    pub pos: Pos,
    /// The last key that it covers.
    key: Bytes,
}

impl Cursor {
    /// Whether the copy has got as far as `key`.
    pub fn covers(&self, key: &[u8]) -> bool {
        key <= &self.key[..]
    }
}

/// Checkpoints store it, so its fields never change.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// The copy that it extends. Without one, it begins a copy.
    from: Option<Cursor>,
    /// Where the source's log ends.
    pub pos: Pos,
    /// What has become of the keys that `from` covers.
    pub changes: Vec<Write>,
    pairs: Vec<Pair>,
    is_last: bool,
}

impl Page {
    /// About `bytes` of the pairs after `from`, or after nothing if the log lacks its place.
    pub fn of(log: &Log, from: Option<Cursor>, bytes: u64) -> Page {
        let from = from.filter(|from| log.contains(from.pos));
        let mut changed = BTreeSet::new();
        if let Some(from) = &from {
            let keys = log.since(from.pos.index).flat_map(|record| record.keys());
            changed.extend(keys.filter(|key| from.covers(key)));
        }
        Page::with(log, from, changed, bytes)
    }

    /// The same where the caller knows which of the keys that `from` covers have `changed`.
    pub fn with<'a>(
        log: &Log,
        from: Option<Cursor>,
        changed: impl IntoIterator<Item = &'a [u8]>,
        bytes: u64,
    ) -> Page {
        let state = log.state();
        let change = |key: &[u8]| (Bytes::copy_from_slice(key), state.get(key).cloned());
        let changes = changed.into_iter().map(change).collect();
        let start = from.as_ref().map_or(Unbounded, |from| Excluded(&from.key[..]));
        let mut rest = state.range::<[u8], _>((start, Unbounded));
        let pairs = page_of(&mut rest, bytes);
        let is_last = rest.next().is_none();
        Page { from, pos: log.last(), changes, pairs, is_last }
    }

    /// The keys that it gives values, with those.
    pub fn entries(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let changed = self.changes.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
        changed.chain(self.pairs())
    }

    /// Those that it adds to the copy.
    pub fn pairs(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.pairs.iter().map(|(key, value)| (key, value))
    }

    /// The cursor that it goes on from, unless it is the first.
    pub fn from(&self) -> Option<&Cursor> {
        self.from.as_ref()
    }

    /// Where a copy is after this page, unless it is whole.
    pub fn cursor(&self) -> Option<Cursor> {
        let (key, _) = self.pairs.last().filter(|_| !self.is_last)?;
        Some(Cursor { pos: self.pos, key: key.clone() })
    }
}

/// A copy of a role's state that is arriving in pages.
#[derive(Default)]
pub struct Partial {
    cursor: Option<Cursor>,
    state: State,
    bytes: u64,
}

/// What a page did to a partial copy.
pub enum Added {
    /// It extends another copy.
    Nothing,
    /// More pages are needed.
    More,
    /// This is the whole state at the page's place, and the partial copy is empty again.
    All(State),
}

impl Partial {
    /// How far the copy has got.
    pub fn cursor(&self) -> Option<&Cursor> {
        self.cursor.as_ref()
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The same once it has the page, which may begin it anew or take keys from it.
    pub fn bytes_after(&self, page: &Page) -> u64 {
        let older = |(key, _): &Write| Some(entry_size(key, self.state.get(&key[..])?.len()));
        let kept = self.bytes.saturating_sub(page.changes.iter().filter_map(older).sum());
        let added: u64 = page.entries().map(|(key, it)| entry_size(key, it.len())).sum();
        added + if page.from.is_some() { kept } else { 0 }
    }

    /// Takes the next page.
    pub fn add(&mut self, page: Page) -> Added {
        let cursor = page.cursor();
        if cursor.is_none() != page.is_last || page.from.is_some() && page.from != self.cursor {
            return Added::Nothing;
        }
        if page.from.is_none() {
            *self = Partial::default();
        }
        self.bytes = self.bytes_after(&page);
        for (key, value) in page.changes {
            match value {
                Some(value) => self.state.insert(StateKey::from_slice(&key), value),
                None => self.state.remove(&key[..]),
            };
        }
        extend(&mut self.state, page.pairs);
        self.cursor = cursor;
        match page.is_last {
            true => Added::All(core::mem::take(self).state),
            false => Added::More,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local_store::Record;
    use selvedge_types::{Generation, Rng};

    fn write(log: &mut Log, rng: &mut Rng, generation: u64, count: u64) {
        for _ in 0..count {
            let pos = Pos { generation: Generation(generation), index: log.last().index + 1 };
            let bytes = |rng: &mut Rng| {
                Bytes::from(alloc::vec![rng.below(20) as u8; 1 + rng.below(2) as usize])
            };
            let write = |_| (bytes(rng), (!rng.one_in(3)).then(|| bytes(rng)));
            log.push(Record::new(pos, &[0; 2].map(write)));
        }
    }

    #[test]
    fn a_copy_made_amid_writes_rewinds_and_trims_is_the_state_at_its_last_place() {
        for seed in 0..500 {
            let (mut log, rng, mut partial) =
                (Log::default(), &mut Rng::new(seed), Partial::default());
            write(&mut log, rng, 1, seed % 60);
            for generation in 2.. {
                let page = Page::of(&log, partial.cursor().cloned(), rng.below(16));
                let bytes = partial.bytes_after(&page);
                match partial.add(page) {
                    Added::All(state) => {
                        assert_eq!(bytes, log.state_bytes(), "seed {seed}");
                        assert_eq!(state, log.snapshot(), "seed {seed}");
                        break;
                    }
                    Added::More => {}
                    Added::Nothing => panic!("seed {seed}: a page did not fit"),
                }
                if let Some(earlier) = log.at(log.last().index - 1).filter(|_| rng.one_in(20)) {
                    log.rewind(earlier);
                }
                let count = rng.below(4);
                write(&mut log, rng, generation, count);
                if rng.one_in(20) {
                    log.trim(0, u64::MAX);
                }
            }
        }
    }
}
