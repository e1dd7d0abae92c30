//! Chunk bodies that are made, and checked, from a number.

use crate::stream;
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, stand_in};

/// A body begins with the run's salt and the chunk's number, which make it unique.
pub(crate) const SMALLEST_CHUNK_BYTES: usize = stand_in::NAME_BYTES;

/// How many places in the noise a body can be cut from.
const OFFSETS: usize = 4093;

/// What chunks are made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bodies {
    /// As many bytes as the scenario says.
    Real,
    /// 28 bytes that state the size they stand for. See [`nominal_len`].
    StandIn,
    /// Such stand-ins, of which the holders start with [all but a sample](crate::Workload::held).
    Held,
}

/// The size that `bytes` stands for if it is a stand-in, and otherwise its length.
pub fn nominal_len(bytes: &[u8]) -> usize {
    stand_in::size(bytes).map_or(bytes.len(), |size| size as usize)
}

/// One chunk of a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk {
    pub number: u64,
    pub size: u32,
}

pub(super) struct Mint {
    salt: [u8; 8],
    /// Empty for stand-ins.
    noise: Vec<u8>,
}

impl Mint {
    pub fn new(bodies: Bodies, salt: u64, largest: usize) -> Mint {
        let mut noise = match bodies {
            Bodies::Real => vec![0; largest.min(MAX_CHUNK_BYTES) + OFFSETS],
            Bodies::StandIn | Bodies::Held => Vec::new(),
        };
        stream(salt, "noise", 0).fill(&mut noise);
        Mint { salt: salt.to_le_bytes(), noise }
    }

    pub fn body(&self, chunk: Chunk) -> Bytes {
        self.with_parts(chunk, |parts| parts.concat().into())
    }

    /// Compares bytes, and not hashes, so that it does not share the router's check.
    pub fn matches(&self, chunk: Chunk, bytes: &[u8]) -> bool {
        self.with_parts(chunk, |parts| {
            parts.iter().try_fold(bytes, |rest, part| {
                let (head, rest) = rest.split_at_checked(part.len())?;
                (head == *part).then_some(rest)
            }) == Some(&[])
        })
    }

    fn with_parts<T>(&self, chunk: Chunk, with: impl FnOnce(&[&[u8]]) -> T) -> T {
        let number = chunk.number.to_le_bytes();
        if self.noise.is_empty() {
            return with(&[&self.salt, &number, stand_in::TAG, &chunk.size.to_le_bytes()]);
        }
        let noise = &self.noise[(chunk.number % OFFSETS as u64) as usize..];
        with(&[&self.salt, &number, &noise[..chunk.size as usize - SMALLEST_CHUNK_BYTES]])
    }
}
