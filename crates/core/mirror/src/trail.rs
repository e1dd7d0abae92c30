//! Notes which pieces of a long download are stored, so that another owner goes on from there.
//!
//! The notes are chunks, each of which names the one before, so the role keeps only the last one's hash.

use crate::{Fault, Source, Validator};
use alloc::{string::String, vec::Vec};
use futures_util::{Stream, TryStreamExt, stream};
use selvedge_dataset::{Datasets, Error, Fabric, Modified, Store, escape};
use selvedge_role::stored;
use selvedge_types::file::overlap;
use selvedge_types::{Bytes, Duration, Hash, PinId};

/// A note is made this often, and once it has so many pieces.
pub(crate) const STRIDE: Duration = Duration::from_secs(2);
const PIECES: usize = 8192;

/// How far one download has come.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trail {
    /// As in a URL.
    pub(crate) path: String,
    /// The file's validator.
    time: (i64, u32),
    bytes: Option<u64>,
    /// The last note, and the size of all the pieces up to there.
    last: Option<Hash>,
    pub(crate) stored: u64,
}

impl Trail {
    /// How many a job keeps.
    const MOST: usize = 64;

    /// An empty one, if such a file can be resumed.
    pub(crate) fn of(path: &[u8], source: &Source, validator: &Validator) -> Option<Trail> {
        let Modified { seconds, nanos } = validator.time(source);
        let (time, bytes) = ((seconds, nanos), validator.bytes);
        let trail = || Trail { path: escape(path), time, bytes, last: None, stored: 0 };
        (validator.may_resume && nanos > 0).then(trail)
    }

    pub(crate) fn is_of_same_file(&self, other: &Trail) -> bool {
        (self.time, self.bytes) == (other.time, other.bytes)
    }

    /// Puts it last, in place of any other of its path.
    pub fn join(self, all: &mut Vec<Trail>) {
        all.retain(|it| it.path != self.path);
        all.push(self);
        all.drain(..all.len().saturating_sub(Trail::MOST));
    }

    /// The bytes that it has noted.
    pub(crate) fn read<'a, S: Fabric>(
        &self,
        datasets: &'a Datasets<S>,
        window: usize,
    ) -> impl Stream<Item = Result<Bytes, Fault>> + use<'a, S> {
        let mut last = self.last;
        let notes = async move {
            let mut notes = Vec::new();
            while let Some(note) = last {
                notes.push(note);
                let bytes = datasets.chunk(note).await?;
                last = bytes.first_chunk().map(|&it| Hash(it)).filter(|&it| it != NONE);
            }
            Ok::<_, Error>(stream::iter(notes.into_iter().rev().map(Ok::<_, Error>)))
        };
        let pieces = stream::once(notes).try_flatten().and_then(move |note| async move {
            let bytes = datasets.chunk(note).await?;
            let hashes = Vec::from_iter(bytes.as_chunks().0.iter().skip(1).map(|&it| Ok(Hash(it))));
            Ok(stream::iter(hashes))
        });
        let reads = pieces.try_flatten().map_ok(move |it| datasets.chunk(it));
        overlap(reads, window).err_into()
    }
}

/// What the first note has for the one before.
const NONE: Hash = Hash([0; 32]);

/// A trail, and the pieces that are stored beyond it.
pub(crate) struct Blazer {
    pub trail: Trail,
    pieces: Vec<(Hash, u64)>,
}

impl Blazer {
    pub fn new(trail: Trail) -> Blazer {
        Blazer { trail, pieces: Vec::new() }
    }

    /// Says whether a note is due.
    pub fn add(&mut self, hash: Hash, bytes: u64) -> bool {
        self.pieces.push((hash, bytes));
        self.pieces.len() >= PIECES
    }

    /// Says whether the trail has grown.
    pub async fn note<S: Fabric>(
        &mut self,
        datasets: &Datasets<S>,
        pin: PinId,
    ) -> Result<bool, Error> {
        if self.pieces.is_empty() {
            return Ok(false);
        }
        let hashes = self.pieces.iter().map(|it| it.0);
        let hashes = core::iter::once(self.trail.last.unwrap_or(NONE)).chain(hashes);
        let note = Bytes::from_iter(hashes.flat_map(|it| it.0));
        self.trail.last = Some(Hash::of(&note));
        self.trail.stored += self.pieces.drain(..).map(|it| it.1).sum::<u64>();
        datasets.0.put(pin, note).await.map(|()| true)
    }
}
