//! The names and contents of segments and their index files.

use crate::block::{HEADER, Header, Site};
use alloc::{vec, vec::Vec};
use selvedge_types::{Bytes, Hash, MAX_CHUNK_BYTES, SmolStr};
use serde::{Deserialize, Serialize};
use smol_str::format_smolstr;

pub(super) const PREFIX: &str = "chunks-";

/// Segment numbers stay below this, and offsets below twice this, to fit in an index entry.
pub(super) const LIMIT: u32 = 1 << 28;

/// The most that one name can add to a segment besides its body.
pub(super) const OVERHEAD: u64 = HEADER as u64 + 40;

/// Where a body lies in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u32,
    pub len: u32,
}

impl Extent {
    fn is_legal(self) -> bool {
        self.offset < 2 * LIMIT && self.len as usize <= MAX_CHUNK_BYTES
    }
}

/// The segment that records a name, and the name's body unless it is only wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub segment: u32,
    pub body: Option<Extent>,
}

impl Place {
    /// The space that it takes.
    pub fn cost(self) -> u64 {
        OVERHEAD + self.body.map_or(0, |body| u64::from(body.len))
    }
}

/// One name in a segment.
pub(super) type Listed = (Hash, Option<Extent>);

/// The two files of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum File {
    Data,
    Index,
}

impl File {
    pub fn name(self, segment: u32) -> SmolStr {
        format_smolstr!("{PREFIX}{segment:09}.{}", if self == File::Data { "seg" } else { "idx" })
    }

    pub fn parse(name: &str) -> Option<(u32, File)> {
        let segment = name.strip_prefix(PREFIX)?.split_once('.')?.0.parse().ok()?;
        let file = [File::Data, File::Index].into_iter().find(|file| file.name(segment) == name)?;
        (segment < LIMIT).then_some((segment, file))
    }

    pub fn site(self, segment: u32, offset: u64) -> Site {
        let magic = if self == File::Data { *b"SvS" } else { *b"SvI" };
        Site { magic, file: segment.into(), offset }
    }
}

fn encode(list: &impl Serialize, names: usize) -> Bytes {
    let bytes = postcard::to_extend(list, Vec::with_capacity(4 + 44 * names));
    bytes.expect("lists have only encodable fields").into()
}

/// One group commit: a block that lists names and lengths, and then the bodies.
pub(super) struct Batch {
    pub parts: Vec<Bytes>,
    pub listed: Vec<Listed>,
    /// The segment's size after it.
    pub end: u32,
}

impl Batch {
    pub fn new<'a>(
        segment: u32,
        offset: u32,
        names: impl Iterator<Item = (Hash, Option<&'a Bytes>)> + Clone,
    ) -> Batch {
        let lengths: Vec<_> =
            names.clone().map(|(name, body)| (name, body.map(|body| body.len() as u32))).collect();
        let list = encode(&lengths, lengths.len());
        let bodies: u32 = lengths.iter().filter_map(|(_, len)| *len).sum();
        let header = Header::of([bodies.into(), 0], &[&list]);
        let start = offset + HEADER as u32 + header.len;
        let mut parts = Vec::with_capacity(2 + lengths.len());
        parts.extend([header.encode(File::Data.site(segment, offset.into())), list]);
        parts.extend(names.filter_map(|(_, body)| body.cloned()));
        let listed = lay_out(lengths, start).expect("batches and segments are bounded");
        Batch { parts, listed, end: start + bodies }
    }

    /// The names in a batch's list, whose bodies start at `start`.
    pub fn decode(list: &[u8], start: u64) -> Option<Vec<Listed>> {
        lay_out(postcard::from_bytes(list).ok()?, start.try_into().ok()?)
    }
}

fn lay_out(lengths: Vec<(Hash, Option<u32>)>, mut offset: u32) -> Option<Vec<Listed>> {
    let place = |(name, len): (Hash, Option<u32>)| {
        let body = len.map(|len| Extent { offset, len });
        offset = offset.checked_add(len.unwrap_or(0))?;
        body.is_none_or(Extent::is_legal).then_some((name, body))
    };
    lengths.into_iter().map(place).collect()
}

/// The contents of a segment's index file.
pub(super) fn index_file(segment: u32, listed: &[Listed]) -> Vec<Bytes> {
    let list = encode(&listed, listed.len());
    vec![Header::of([0, 0], &[&list]).encode(File::Index.site(segment, 0)), list]
}

/// The names in an index file's list.
pub(super) fn decode_index(list: &[u8]) -> Option<Vec<Listed>> {
    let listed: Vec<Listed> = postcard::from_bytes(list).ok()?;
    listed.iter().all(|(_, body)| body.is_none_or(Extent::is_legal)).then_some(listed)
}
