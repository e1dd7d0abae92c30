//! The cache's files. A segment is one file of bodies, end to end, and an index that names them.
//!
//! Bodies have no checksum, since whoever reads one checks it against its name. Index entries do,
//! since a takedown would miss a body whose name had rotted.

use alloc::{format, vec::Vec};
use selvedge_types::{Bytes, Hash, SmolStr};

/// Begins the name of every file of the cache, and of no other.
pub const PREFIX: &str = "cache-";

/// A hash, an offset, a length, and a checksum of those.
pub(crate) const ENTRY_BYTES: usize = 40 + CHECKSUM_BYTES;
const CHECKSUM_BYTES: usize = 4;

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
        let start = bytes.len();
        bytes.extend_from_slice(&hash.0);
        bytes.extend_from_slice(&(u64::from(*len) << 32 | u64::from(*offset)).to_le_bytes());
        bytes.extend_from_slice(&Hash::of(&bytes[start..]).0[..CHECKSUM_BYTES]);
    }
    bytes.into()
}

/// Leaves out the entries that are damaged.
pub(crate) fn decode_index(
    segment: SegmentId,
    bytes: &[u8],
) -> impl Iterator<Item = (Hash, Place)> {
    bytes.as_chunks::<ENTRY_BYTES>().0.iter().filter_map(move |entry| {
        let (entry, checksum) = entry.split_last_chunk::<CHECKSUM_BYTES>()?;
        if !Hash::of(entry).0.starts_with(checksum) {
            return None;
        }
        let span = u64::from_le_bytes(*entry.last_chunk()?);
        let place = Place { segment, offset: span as u32, len: (span >> 32) as u32 };
        Some((Hash(*entry.first_chunk()?), place))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_with_any_bit_flipped_is_left_out() {
        let segment = SegmentId { queue: Queue::Trial, number: 1 };
        let entry = |n: u8| (Hash::of(&[n]), Place { segment, offset: n.into(), len: 1 });
        let index = encode_index(&[entry(0), entry(1)]);
        for bit in 0..ENTRY_BYTES * 8 {
            let mut rotten = index.to_vec();
            rotten[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Vec::from_iter(decode_index(segment, &rotten)), [entry(1)], "bit {bit}");
        }
    }
}
