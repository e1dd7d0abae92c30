//! The chunks that were last read in part, so that their next parts need no disk.

use alloc::collections::VecDeque;
use selvedge_types::{Bytes, Duration, Hash, Time};

const MOST_BYTES: usize = 32 << 20;
/// What a chunk takes beyond its own bytes, roughly.
const OVERHEAD: usize = 256;
const KEPT_FOR: Duration = Duration::from_secs(20);

/// A source's short memory of chunks that are on their way.
#[derive(Clone, Debug, Default)]
pub struct Recent {
    /// Newest first.
    chunks: VecDeque<(Time, Hash, Bytes)>,
    bytes: usize,
}

impl Recent {
    /// Keeps a chunk of which more will be asked for.
    pub fn keep(&mut self, now: Time, hash: Hash, chunk: Bytes) {
        self.bytes += chunk.len() + OVERHEAD;
        self.chunks.push_front((now, hash, chunk));
        self.trim(now);
    }

    /// Lets go of what is old, or too much.
    pub fn trim(&mut self, now: Time) {
        while let Some((.., old)) =
            self.chunks.pop_back_if(|(at, ..)| self.bytes > MOST_BYTES || now - *at > KEPT_FOR)
        {
            self.bytes -= old.len() + OVERHEAD;
        }
    }

    /// Lets go of one chunk.
    pub fn forget(&mut self, hash: &Hash) {
        self.chunks.retain(|it| it.1 != *hash);
        self.bytes = self.chunks.iter().map(|it| it.2.len() + OVERHEAD).sum();
    }

    /// The chunk, for a part at `offset`. A first part is always read from the disk.
    pub fn get(&self, hash: &Hash, offset: u32) -> Option<&Bytes> {
        (offset > 0).then(|| self.chunks.iter().find(|it| it.1 == *hash)).flatten().map(|it| &it.2)
    }
}
