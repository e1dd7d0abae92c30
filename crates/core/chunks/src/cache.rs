//! Hot chunks, kept in memory.

use alloc::collections::VecDeque;
use selvedge_types::{Bytes, Hash, Table};

/// What an entry costs besides its body.
const OVERHEAD: usize = 160;

/// A bounded cache. A chunk that was read since its turn last came gets a second chance, so a
/// hit costs one lookup and moves nothing.
#[derive(Clone, Debug)]
pub struct Cache {
    limit: usize,
    used: usize,
    entries: Table<Hash, (Bytes, bool)>,
    turns: VecDeque<Hash>,
}

impl Cache {
    /// An empty cache that holds up to `bytes`.
    pub fn new(bytes: usize) -> Cache {
        Cache { limit: bytes, used: 0, entries: Table::default(), turns: VecDeque::new() }
    }

    /// The chunk, if it is here.
    pub fn get(&mut self, name: &Hash) -> Option<Bytes> {
        let (body, read) = self.entries.get_mut(name)?;
        *read = true;
        Some(body.clone())
    }

    /// Keeps a chunk that the caller has checked, unless it could never fit.
    pub fn insert(&mut self, name: Hash, body: Bytes) {
        let cost = body.len() + OVERHEAD;
        if cost > self.limit || self.entries.contains_key(&name) {
            return;
        }
        while self.used + cost > self.limit
            && let Some(oldest) = self.turns.pop_front()
        {
            match self.entries.remove(&oldest) {
                Some((body, true)) => {
                    self.entries.insert(oldest, (body, false));
                    self.turns.push_back(oldest);
                }
                Some((body, false)) => self.used -= body.len() + OVERHEAD,
                None => {}
            }
        }
        self.used += cost;
        self.entries.insert(name, (body, false));
        self.turns.push_back(name);
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.used
    }
}
