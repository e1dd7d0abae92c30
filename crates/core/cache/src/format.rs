//! The cache's files. A segment is one file of bodies, end to end, and an index that names them.
//!
//! Nothing has a checksum, since whoever reads a body checks it against its name.

use alloc::{format, vec::Vec};
use selvedge_types::{Bytes, Hash, SmolStr};

/// Begins the name of every file of the cache, and of no other.
pub const PREFIX: &str = "cache-";

/// A hash, an offset and a length.
pub(crate) const ENTRY_BYTES: usize = 40;

/// Which of the two queues a segment is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    /// Where every chunk begins.
    Trial,
    /// Where those go that have been read often.
    Main,
}

/// Segments sort by queue, and then from the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub queue: Queue,
    pub number: u32,
}

/// Where a body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub segment: SegmentId,
    pub offset: u32,
    pub len: u32,
}

impl SegmentId {
    fn file(self, ending: &str) -> SmolStr {
        let queue = if self.queue == Queue::Trial { 't' } else { 'm' };
        format!("{PREFIX}{queue}{:08x}.{ending}", self.number).into()
    }

    pub fn bodies(self) -> SmolStr {
        self.file("dat")
    }

    pub fn index(self) -> SmolStr {
        self.file("ind")
    }

    /// The segment that `file` is part of.
    pub fn of(file: &str) -> Option<SegmentId> {
        let (queue, rest) = file.strip_prefix(PREFIX)?.split_at_checked(1)?;
        let queue = if queue == "t" { Queue::Trial } else { Queue::Main };
        let id = SegmentId { queue, number: u32::from_str_radix(rest.get(..8)?, 16).ok()? };
        (id.bodies() == file || id.index() == file).then_some(id)
    }
}

pub(crate) fn encode_index(entries: &[(Hash, Place)]) -> Bytes {
    let mut bytes = Vec::with_capacity(entries.len() * ENTRY_BYTES);
    for (hash, Place { offset, len, .. }) in entries {
        bytes.extend_from_slice(&hash.0);
        bytes.extend_from_slice(&(u64::from(*len) << 32 | u64::from(*offset)).to_le_bytes());
    }
    bytes.into()
}

pub(crate) fn decode_index(
    segment: SegmentId,
    bytes: &[u8],
) -> impl Iterator<Item = (Hash, Place)> {
    bytes.as_chunks::<ENTRY_BYTES>().0.iter().filter_map(move |entry| {
        let span = u64::from_le_bytes(*entry.last_chunk()?);
        let place = Place { segment, offset: span as u32, len: (span >> 32) as u32 };
        Some((Hash(*entry.first_chunk()?), place))
    })
}
