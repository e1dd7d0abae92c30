//! A read that checks durability is answered by a holder, never by a cache.

use selvedge_types::{Hash, Table};

/// For each chunk that a client is checking: by how many operations, and whether a holder sent it.
#[derive(Default)]
pub struct HeldReads(Table<Hash, (u32, bool)>);

impl HeldReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(&mut self, hash: Hash) {
        self.0.entry(hash).or_default().0 += 1;
    }

    /// Notes a body that a holder read from its store.
    pub fn arrived(&mut self, body: &[u8]) {
        self.0.entry(Hash::of(body)).and_modify(|(_, was_sent)| *was_sent = true);
    }

    /// Ends an operation, and returns whether a holder has sent its chunk.
    pub fn end(&mut self, hash: Hash) -> bool {
        let Some((operations, was_sent)) = self.0.remove(&hash) else { return false };
        if operations > 1 {
            self.0.insert(hash, (operations - 1, was_sent));
        }
        was_sent
    }
}
