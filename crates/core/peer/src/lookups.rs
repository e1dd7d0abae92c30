//! What waits for the index of chunks to be read.

use alloc::boxed::Box;
use selvedge_chunks::Chunks;
use selvedge_holder::caller::Caller;
use selvedge_load::admission::Place;
use selvedge_repair::anti_entropy::AntiEntropyMessage;
use selvedge_repair::health::HealthMessage;
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Cx, Hash, PeerId, Table};

/// The most memory that it may all take, and what each wait and each name counts for beside a body.
const MOST_BYTES: usize = 32 << 20;
const WAIT_BYTES: usize = 4096;
const NAME_BYTES: usize = 256;

pub enum Waiting {
    Request(Caller, Box<RequestKind>, Place, Bytes),
    Offers(PeerId, AntiEntropyMessage),
    Health(PeerId, HealthMessage),
}

#[derive(Default)]
pub struct Lookups {
    waiting: Table<u64, (Waiting, usize)>,
    issued: u64,
    bytes: usize,
}

impl Lookups {
    /// Keeps `it` until `names` have been read, or gives it back if there is no need or no room.
    pub fn hold(
        &mut self,
        cx: &mut Cx,
        chunks: &mut Chunks,
        names: &[Hash],
        it: Waiting,
    ) -> Option<Waiting> {
        if self.is_full() || !chunks.load(cx, names, self.issued) {
            return Some(it);
        }
        let body = if let Waiting::Request(.., body) = &it { body.len() } else { 0 };
        let bytes = WAIT_BYTES + body + names.len() * NAME_BYTES;
        self.waiting.insert(self.issued, (it, bytes));
        (self.issued, self.bytes) = (self.issued + 1, self.bytes + bytes);
        None
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    pub fn take(&mut self, ticket: u64) -> Option<Waiting> {
        let (it, bytes) = self.waiting.remove(&ticket)?;
        self.bytes -= bytes;
        Some(it)
    }
}
