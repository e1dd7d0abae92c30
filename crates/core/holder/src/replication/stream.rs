//! What a pull carries: a stream of parts, cut into slices of whatever size the puller asks for.
//!
//! Slices keep the bytes in flight within the path's window, however large one value is. They
//! arrive in order, so a slice that is late is still on its way, and only a later answer shows
//! that one was lost.

use crate::local_store::{Cursor, LogSummary, Page, Pos, Record};
use alloc::vec::Vec;
use selvedge_types::Bytes;
use serde::{Deserialize, Serialize};

/// Asks for a stream's next slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// Drawn by the puller.
    pub stream: u64,
    /// Counts the stream's fetches from 0.
    pub number: u64,
    /// The most to send. With 0, the answer only shows whether earlier ones were lost.
    pub bytes: u32,
    /// The puller needs no record up to this index.
    pub kept: u64,
    /// Present in the first fetch.
    pub opening: Option<Opening>,
}

/// What the puller has already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub log: LogSummary,
    pub partial: Option<Cursor>,
}

/// Answers the fetch with this stream and number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub stream: u64,
    pub number: u64,
    /// Drawn by the source each time that it opens the stream. A first fetch may arrive twice, and
    /// the log may change in between, so slices of two editions don't fit together.
    pub edition: u64,
    pub bytes: Bytes,
    pub rest: Rest,
}

/// What follows a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rest {
    More,
    /// The source had nothing newer.
    Nothing,
    /// The source does not know the stream, or missed a fetch of it.
    Lost,
}

/// One unit of a stream.
#[derive(Debug, Serialize, Deserialize)]
pub enum Part {
    Records { after: Pos, records: Vec<Record> },
    Page(Page),
}

impl Part {
    /// The part, after its length.
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_extend(self, alloc::vec![0; 8]).expect("a part is only bytes");
        let length = bytes.len() as u64 - 8;
        bytes[..8].copy_from_slice(&length.to_le_bytes());
        bytes.into()
    }
}

/// Puts slices together again.
#[derive(Default)]
pub struct Assembler {
    edition: Option<u64>,
    unparsed: Vec<u8>,
}

impl Assembler {
    /// How much it has of a part that is not whole yet.
    pub fn bytes(&self) -> u64 {
        self.unparsed.len() as u64
    }

    /// The parts that `slice` completes, or `None` if it does not fit the slices before it.
    pub fn push(&mut self, slice: &Slice) -> Option<Vec<Part>> {
        if *self.edition.get_or_insert(slice.edition) != slice.edition {
            return None;
        }
        self.unparsed.extend_from_slice(&slice.bytes);
        let (mut parts, mut rest) = (Vec::new(), &self.unparsed[..]);
        while let Some((length, after)) = rest.split_first_chunk()
            && let Ok(length) = usize::try_from(u64::from_le_bytes(*length))
            && let Some((part, after)) = after.split_at_checked(length)
        {
            parts.push(postcard::from_bytes(part).ok()?);
            rest = after;
        }
        self.unparsed.drain(..self.unparsed.len() - rest.len());
        Some(parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Generation;

    /// The two slices of a record whose value is all `edition`.
    fn slices(edition: u8) -> [Slice; 2] {
        let write = (Bytes::from_static(b"key"), Some(alloc::vec![edition; 100].into()));
        let record = Record::new(Pos { generation: Generation(1), index: 1 }, &[write]);
        let whole = Part::Records { after: Pos::default(), records: alloc::vec![record] }.encode();
        [(0, whole.slice(..60)), (1, whole.slice(60..))].map(|(number, bytes)| Slice {
            stream: 1,
            number,
            edition: edition.into(),
            bytes,
            rest: Rest::More,
        })
    }

    #[test]
    fn slices_of_two_editions_are_not_joined() {
        let join = |first, second| {
            let mut assembler = Assembler::default();
            assert!(assembler.push(&slices(first)[0]).unwrap().is_empty());
            assembler.push(&slices(second)[1]).map(|parts| parts.len())
        };
        assert_eq!((join(1, 1), join(1, 2)), (Some(1), None));
    }
}
