//! What a client's holders said of the chunks that it is storing.

use selvedge_types::net::Endpoint;
use selvedge_types::{Hash, OpId, Table, ViewVersion};

/// Who said that it had stored a chunk, and in which epoch.
pub type Receipt = (Endpoint, ViewVersion);

#[derive(Default)]
struct Storing {
    /// How many unfinished operations store this chunk.
    operations: u32,
    requests: Vec<OpId>,
    receipts: Vec<Receipt>,
}

#[derive(Default)]
pub struct Receipts {
    chunks: Table<Hash, Storing>,
    requests: Table<OpId, Hash>,
}

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn begin(&mut self, hash: Hash) {
        self.chunks.entry(hash).or_default().operations += 1;
    }

    pub fn requested(&mut self, op: OpId, hash: Hash) {
        if let Some(storing) = self.chunks.get_mut(&hash) {
            storing.requests.push(op);
            self.requests.insert(op, hash);
        }
    }

    pub fn stored(&mut self, op: OpId, receipt: Receipt) {
        let storing = self.requests.get(&op).and_then(|hash| self.chunks.get_mut(hash));
        storing.into_iter().for_each(|storing| storing.receipts.push(receipt));
    }

    /// Ends an operation, and returns every receipt for its chunk so far.
    pub fn end(&mut self, hash: Hash) -> Vec<Receipt> {
        let Some(mut storing) = self.chunks.remove(&hash) else { return Vec::new() };
        storing.operations -= 1;
        if storing.operations > 0 {
            return self.chunks.entry(hash).or_insert(storing).receipts.clone();
        }
        for op in &storing.requests {
            self.requests.remove(op);
        }
        storing.receipts
    }
}
