//! The checksummed block that every file is made of. The store's README has the layout.

use alloc::{format, vec::Vec};
use selvedge_types::{Bytes, Cx, Event};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

/// The size of a header.
pub const HEADER: usize = 40;

const VERSION: u8 = 1;

/// Which kind of file a block belongs to.
pub type Magic = [u8; 3];

/// Where a block lies. A header is valid only there, so a copy of one of these files inside a
/// payload is never taken for the real thing.
#[derive(Clone, Copy, Debug)]
pub struct Location {
    /// The kind of its file.
    pub magic: Magic,
    /// The number of that file.
    pub file: u64,
    /// Where in it the header begins.
    pub offset: u64,
}

/// What comes before a payload. It has a checksum of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    version: u8,
    /// The payload's length.
    pub len: u32,
    /// Two numbers whose meaning depends on the kind of file.
    pub words: [u64; 2],
    /// The payload's checksum.
    pub sum: u64,
}

impl Location {
    fn check(self, fields: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(fields, self.file.rotate_left(32) ^ self.offset).to_le_bytes()
    }
}

impl Header {
    /// The header of the payload that `parts` make up.
    pub fn of(words: [u64; 2], parts: &[impl AsRef<[u8]>]) -> Header {
        let sum = if let [only] = parts {
            xxh3_64(only.as_ref())
        } else {
            let mut hasher = Xxh3Default::new();
            parts.iter().for_each(|part| hasher.update(part.as_ref()));
            hasher.digest()
        };
        let len: usize = parts.iter().map(|part| part.as_ref().len()).sum();
        Header { version: VERSION, len: len.try_into().expect("blocks are bounded"), words, sum }
    }

    /// The header as it is written at `location`.
    pub fn encode(&self, location: Location) -> Bytes {
        let mut bytes = Vec::with_capacity(HEADER);
        bytes.extend(location.magic);
        bytes.push(self.version);
        bytes.extend(self.len.to_le_bytes());
        for word in [self.words[0], self.words[1], self.sum] {
            bytes.extend(word.to_le_bytes());
        }
        bytes.extend(location.check(&bytes));
        bytes.into()
    }

    /// The header that `bytes` start with, if it is intact and belongs at `location`.
    pub fn decode(bytes: &[u8], location: Location) -> Option<Header> {
        let (fields, check) = bytes.get(..HEADER)?.split_at(HEADER - 8);
        if fields[..3] != location.magic || check != location.check(fields) {
            return None;
        }
        let word = |at: usize| Some(u64::from_le_bytes(*fields[at..].first_chunk()?));
        let len = u32::from_le_bytes(*fields[4..].first_chunk()?);
        Some(Header { version: fields[3], len, words: [word(8)?, word(16)?], sum: word(24)? })
    }

    /// The first intact header in `bytes`, which start at `location`, and how far in it lies.
    pub fn find(bytes: &[u8], location: Location) -> Option<(usize, Header)> {
        (0..bytes.len()).filter(|&at| bytes[at] == location.magic[0]).find_map(|at| {
            let location = Location { offset: location.offset + at as u64, ..location };
            Some((at, Header::decode(&bytes[at..], location)?))
        })
    }

    /// The payload, if it follows the header intact. `block` starts with the header.
    pub fn payload<'a>(&self, block: &'a [u8]) -> Option<&'a [u8]> {
        block.get(HEADER..)?.get(..self.len as usize).filter(|bytes| xxh3_64(bytes) == self.sum)
    }

    /// Stops the peer if another release wrote this, since calling it damage would destroy it.
    pub fn is_foreign(&self, cx: &mut Cx, file: &str) -> bool {
        let version = self.version;
        if version != VERSION {
            cx.emit(Event::Fatal(format!(
                "{file} has disk format {version}, and this build reads format {VERSION}"
            )));
        }
        version != VERSION
    }
}
