//! Files as trees of chunks.
//!
//! A file's name is the hash of a chunk list: a chunk that names the file's parts in order. A list
//! that would be too long names further lists. Everything that stores files cuts them the same
//! way, so equal files get equal names and share their chunks.

mod record;
mod takedown;
mod transfer;

pub use record::guard_of;
pub use takedown::{Lent, TakedownMode, take_down, take_down_chunk};
pub use transfer::{FIRST_WINDOW, WINDOW, WriteError, in_turn, overlap, persist, read, write};

use crate::{Bytes, Hash, operation::Failure};
use alloc::{string::ToString, vec::Vec};
use core::ops::Range;
use serde::{Deserialize, Serialize};

/// The size into which files are cut. The last part may be shorter.
pub const PART_BYTES: usize = 1 << 20;

/// The most parts in one list, which then covers 16 GiB.
pub const LIST_PARTS: usize = 1 << 14;

/// Begins every list. The number is the format's version.
const MAGIC: &[u8] = b"selvedge file 1\n";

/// With this many levels a file could pass 2^64 bytes.
pub const DEPTHS: u8 = 4;

/// A stretch of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The chunk that has these bytes, or the list of them.
    pub hash: Hash,
    /// How many of the file's bytes it covers.
    pub bytes: u64,
}

/// The contents of a list's chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkList {
    /// 0 if the parts are the file's bytes. Otherwise each is a list whose depth is one less.
    pub depth: u8,
    /// In the file's order.
    pub parts: Vec<Part>,
}

/// Why a file can't be put together from its chunks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    /// It is some other chunk.
    #[error("the chunk is not a file's chunk list")]
    NotAList,
    /// A list and one of its parts disagree.
    #[error("the file is malformed: chunk {0} is not what its list says")]
    Mismatch(Hash),
    /// A list names a chunk that is certainly absent.
    #[error("the fabric lacks the file's chunk {0}")]
    Missing(Hash),
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Failure {
        Failure::Invalid(error.to_string())
    }
}

impl ChunkList {
    /// The chunk to store.
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, MAGIC.to_vec()).expect("a list is encodable").into()
    }

    /// Reads a list, and checks that its sizes add up within 64 bits.
    pub fn decode(chunk: &[u8]) -> Result<ChunkList, FileError> {
        let list = chunk.strip_prefix(MAGIC).and_then(|rest| postcard::from_bytes(rest).ok());
        list.filter(|list: &ChunkList| {
            let total = list.parts.iter().try_fold(0u64, |sum, part| sum.checked_add(part.bytes));
            list.depth < DEPTHS && total.is_some() && list.parts.iter().all(|part| part.bytes > 0)
        })
        .ok_or(FileError::NotAList)
    }

    /// How many of the file's bytes the list covers.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }
}

/// Builds a file's lists from its parts, keeping at most one list of each depth in memory.
#[derive(Clone, Debug)]
pub struct ListBuilder {
    open: Vec<Vec<Part>>,
    list_parts: usize,
}

impl Default for ListBuilder {
    fn default() -> ListBuilder {
        ListBuilder { open: alloc::vec![Vec::new()], list_parts: LIST_PARTS }
    }
}

impl ListBuilder {
    /// Adds the next part. Gives the lists that this completes, which the caller must store.
    pub fn push(&mut self, part: Part) -> Vec<Bytes> {
        let mut lists = Vec::new();
        self.add(0, part, &mut lists);
        lists
    }

    /// Gives the remaining lists to store, and then the root. Store the root last, so that a file
    /// whose name can be read is whole.
    pub fn finish(mut self) -> (Vec<Bytes>, Bytes) {
        let (mut lists, mut depth) = (Vec::new(), 0);
        while depth + 1 < self.open.len() {
            self.close(depth, &mut lists);
            depth += 1;
        }
        let root = ChunkList { depth: depth as u8, parts: self.open.swap_remove(depth) };
        (lists, root.encode())
    }

    fn add(&mut self, depth: usize, part: Part, lists: &mut Vec<Bytes>) {
        if depth == self.open.len() {
            self.open.push(Vec::new());
        }
        if self.open[depth].len() == self.list_parts {
            self.close(depth, lists);
        }
        self.open[depth].push(part);
    }

    fn close(&mut self, depth: usize, lists: &mut Vec<Bytes>) {
        let list = ChunkList { depth: depth as u8, parts: core::mem::take(&mut self.open[depth]) };
        let chunk = list.encode();
        let part = Part { hash: Hash::of(&chunk), bytes: list.bytes() };
        lists.push(chunk);
        self.add(depth + 1, part, lists);
    }
}

/// Finds the chunks that hold a range of a file, in order. The caller fetches them.
#[derive(Clone, Debug)]
struct Walk {
    /// What is still to come, last first.
    ahead: Vec<Piece>,
    range: Range<u64>,
}

/// A chunk that a [`Walk`] has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Piece {
    /// The chunk, and how much of the file it covers.
    part: Part,
    /// Where in the file that begins.
    offset: u64,
    /// The depth of the list that the chunk is, or `None` if it has the file's bytes.
    list: Option<u8>,
}

impl Walk {
    /// Walks the bytes `range` of the file whose root is `root`.
    fn new(root: &ChunkList, range: Range<u64>) -> Walk {
        let mut walk = Walk { ahead: Vec::new(), range };
        walk.enter(root, 0);
        walk
    }

    /// The next chunk. Pass a list to [`Walk::open`] before asking again.
    fn next_piece(&mut self) -> Option<Piece> {
        self.ahead.pop()
    }

    /// Takes the chunk of a piece that is a list.
    fn open(&mut self, piece: Piece, chunk: &[u8]) -> Result<(), FileError> {
        let list = ChunkList::decode(chunk).ok();
        let list = list.filter(|l| Some(l.depth) == piece.list && l.bytes() == piece.part.bytes);
        self.enter(&list.ok_or(FileError::Mismatch(piece.part.hash))?, piece.offset);
        Ok(())
    }

    fn enter(&mut self, list: &ChunkList, start: u64) {
        let mut offset = start + list.bytes();
        for &part in list.parts.iter().rev() {
            offset -= part.bytes;
            if offset.max(self.range.start) < (offset + part.bytes).min(self.range.end) {
                self.ahead.push(Piece { part, offset, list: list.depth.checked_sub(1) });
            }
        }
    }
}

impl Piece {
    /// The bytes of this piece's chunk that lie within the file's bytes `range`.
    fn cut(&self, chunk: Bytes, range: &Range<u64>) -> Result<Bytes, FileError> {
        if chunk.len() as u64 != self.part.bytes {
            return Err(FileError::Mismatch(self.part.hash));
        }
        let within = |at: u64| at.saturating_sub(self.offset).min(self.part.bytes) as usize;
        Ok(chunk.slice(within(range.start)..within(range.end.max(range.start))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::collections::BTreeMap;

    #[test]
    fn every_range_of_files_of_every_depth_reads_back() {
        for length in 0..60u8 {
            let file: Vec<u8> = (0..length).collect();
            let mut builder = ListBuilder { list_parts: 3, ..ListBuilder::default() };
            let mut chunks = Vec::new();
            for part in file.chunks(2) {
                chunks
                    .extend(builder.push(Part { hash: Hash::of(part), bytes: part.len() as u64 }));
                chunks.push(Bytes::copy_from_slice(part));
            }
            let (lists, root) = builder.finish();
            let chunks: BTreeMap<_, _> =
                chunks.into_iter().chain(lists).map(|chunk| (Hash::of(&chunk), chunk)).collect();
            let root = ChunkList::decode(&root).unwrap();
            assert_eq!(root.bytes(), u64::from(length));
            for (start, end) in (0..=length).flat_map(|end| (0..=end).map(move |s| (s, end))) {
                let range = u64::from(start)..u64::from(end);
                let (mut walk, mut read) = (Walk::new(&root, range.clone()), Vec::new());
                while let Some(piece) = walk.next_piece() {
                    let chunk = chunks[&piece.part.hash].clone();
                    match piece.list {
                        Some(_) => walk.open(piece, &chunk).unwrap(),
                        None => read.extend(piece.cut(chunk, &range).unwrap()),
                    }
                }
                assert_eq!(read, file[start.into()..end.into()]);
            }
        }
    }

    #[test]
    fn lists_that_lie_are_refused() {
        let part = |bytes| Part { hash: Hash::default(), bytes };
        let overflowing = ChunkList { depth: 0, parts: alloc::vec![part(u64::MAX), part(1)] };
        assert_eq!(ChunkList::decode(&overflowing.encode()), Err(FileError::NotAList));
        assert_eq!(ChunkList::decode(b"hello"), Err(FileError::NotAList));

        let root = ChunkList { depth: 1, parts: alloc::vec![part(5)] };
        let mut walk = Walk::new(&root, 0..5);
        let piece = walk.next_piece().unwrap();
        assert!(walk.open(piece, &root.encode()).is_err(), "a list can't be its own part");
        assert!(piece.cut(Bytes::from_static(b"four"), &(0..5)).is_err());
    }
}
