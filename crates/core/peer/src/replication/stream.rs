//! What a pull carries: a stream of parts, cut into slices of whatever size the puller asks for.
//!
//! Slices keep the bytes in flight within the path's window, however large one value is. They
//! arrive in order, so a slice that is late is still on its way, and only a later answer shows
//! that one was lost.

use crate::shelf::{Cursor, Outline, Page, Pos, Record};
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
    pub log: Outline,
    pub partial: Option<Cursor>,
}

/// Answers the fetch with this stream and number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub stream: u64,
    pub number: u64,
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
pub struct Assembler(Vec<u8>);

impl Assembler {
    /// The parts that `slice` completes.
    pub fn push(&mut self, slice: &[u8]) -> Result<Vec<Part>, postcard::Error> {
        self.0.extend_from_slice(slice);
        let (mut parts, mut rest) = (Vec::new(), &self.0[..]);
        while let Some((length, after)) = rest.split_first_chunk()
            && let Ok(length) = usize::try_from(u64::from_le_bytes(*length))
            && let Some((part, after)) = after.split_at_checked(length)
        {
            parts.push(postcard::from_bytes(part)?);
            rest = after;
        }
        self.0.drain(..self.0.len() - rest.len());
        Ok(parts)
    }
}
