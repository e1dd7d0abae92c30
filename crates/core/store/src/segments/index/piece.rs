//! The format of a run: sorted entries in checksummed blocks, and then a guide to each piece.

use super::entry::{ENTRY, Entry};
use crate::segments::span::{Span, word};
use alloc::{vec, vec::Vec};
use core::ops::Range;
use selvedge_types::{Bytes, Hash};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const CHECKSUM: usize = 8;

/// A Bloom filter in which a name sets one bit in each word of one line.
const LINE: usize = 8;

/// That is 16 bits a name, and lets one absent name in a thousand through.
const NAMES_PER_LINE: usize = 32;

/// Filters are kept in pages of so many words. With one small size, no allocator can waste much.
const PAGE: usize = 1024;

/// The file of a piece that can't be read. No run has this number.
const LOST: u32 = 0;

/// The entries that one run has for one shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub run: u32,
    offset: u32,
    pub names: u32,
    block_names: u32,
    /// Drawn for each run, so that no block of another file passes for one of this.
    salt: u64,
    /// Where its guide begins among the run's, in words.
    guide_at: u32,
    /// Its guide: the filter, and then the first word of each block. Empty until it has been read.
    #[serde(skip)]
    filter: Vec<Vec<u64>>,
    #[serde(skip)]
    firsts: Vec<u64>,
}

/// The first word of the line of `name` in a filter of so many words, and its bit in each.
fn bits(name: &Hash, words: usize) -> (usize, [u64; LINE]) {
    let line = ((u128::from(word(name, 3)) * (words / LINE) as u128) >> 64) as usize;
    let draws = word(name, 2);
    (line * LINE, core::array::from_fn(|at| 1 << (draws >> (6 * at) & 63)))
}

impl Piece {
    fn filter_words(&self) -> usize {
        (self.names as usize).div_ceil(NAMES_PER_LINE) * LINE
    }

    pub fn memory(&self) -> usize {
        size_of::<Piece>() + 8 * (self.filter_words() + self.firsts.len())
    }

    pub fn is_lost(&self) -> bool {
        self.run == LOST
    }

    /// Gives up its entries. Its filter still says which names it did not have.
    pub fn lose(&mut self) {
        self.run = LOST;
    }

    /// Takes its guide from those of its run.
    pub fn adopt(&mut self, guides: &[u8]) {
        let len = self.filter_words() + self.names.div_ceil(self.block_names) as usize;
        let words = &guides.as_chunks().0[self.guide_at as usize..][..len];
        self.set_guide(&Vec::from_iter(words.iter().map(|&word| u64::from_le_bytes(word))));
    }

    fn set_guide(&mut self, guide: &[u64]) {
        let (filter, firsts) = guide.split_at(self.filter_words());
        (self.filter, self.firsts) = (filter.chunks(PAGE).map(Vec::from).collect(), firsts.into());
    }

    pub fn has_guide(&self) -> bool {
        !self.firsts.is_empty()
    }

    #[inline]
    pub fn may_have(&self, name: &Hash) -> bool {
        let (at, bits) = bits(name, self.filter_words());
        let Some(page) = self.filter.get(at / PAGE) else { return true };
        let line = page[at % PAGE..][..LINE].iter().zip(bits);
        line.fold(0, |lacking, (word, bit)| lacking | bit & !word) == 0
    }

    /// Whether its blocks begin with different words, as they do unless names are made up.
    pub fn is_divisible(&self) -> bool {
        let firsts = &self.firsts;
        firsts.first() != firsts.last()
    }

    /// The blocks that may have names in `span`, if any do.
    pub fn blocks(&self, span: Span) -> Option<Blocks> {
        let firsts = &self.firsts;
        let from = firsts.partition_point(|&first| first < span.first).saturating_sub(1);
        let to = firsts.partition_point(|&first| first <= span.last);
        let offset = |block: usize| {
            let names = (block * self.block_names as usize).min(self.names as usize);
            self.offset as usize + names * ENTRY + block * CHECKSUM
        };
        let (range, size) = (offset(from)..offset(to), offset(1) - offset(0));
        (from < to).then_some(Blocks { run: self.run, range, size, salt: self.salt })
    }
}

/// Consecutive blocks of one piece.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Blocks {
    pub run: u32,
    pub range: Range<usize>,
    /// Of each but the piece's last.
    size: usize,
    salt: u64,
}

fn checksum(entries: &[u8], salt: u64, offset: usize) -> [u8; CHECKSUM] {
    xxh3_64_with_seed(entries, salt ^ offset as u64).to_le_bytes()
}

impl Blocks {
    /// Whether `bytes` are what was written.
    pub fn are(&self, bytes: &[u8]) -> bool {
        let mut blocks = bytes.chunks(self.size).zip(self.range.clone().step_by(self.size));
        bytes.len() == self.range.len()
            && blocks.all(|(block, offset)| {
                let (entries, sum) = block.split_at(block.len() - CHECKSUM);
                sum == checksum(entries, self.salt, offset)
            })
    }

    /// Their entries in `span`.
    pub fn entries(&self, bytes: &[u8], span: Span) -> impl Iterator<Item = Entry> {
        let word = |entry: &[u8; ENTRY]| u64::from_be_bytes(entry.as_chunks().0[0]);
        bytes.chunks(self.size).flat_map(move |block| {
            let (entries, _checksum) = block.as_chunks();
            let rest = &entries[entries.partition_point(|it| word(it) < span.first)..];
            rest[..rest.partition_point(|it| word(it) <= span.last)].iter().map(Entry::decode)
        })
    }
}

/// Where a run's guides are, at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Guides {
    pub range: Range<u32>,
    sum: u64,
}

impl Guides {
    /// Whether `bytes` are what was written.
    pub fn are(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.sum
    }
}

/// A run that is being made.
pub(crate) struct Draft {
    run: u32,
    salt: u64,
    block_names: usize,
    bytes: Vec<u8>,
    guides: Vec<u8>,
}

impl Draft {
    /// One for about so many `names`.
    pub fn new(run: u32, salt: u64, block_names: usize, names: usize) -> Draft {
        let bytes = Vec::with_capacity(names * (ENTRY + 3));
        Draft { run, salt, block_names, bytes, guides: Vec::new() }
    }

    /// Adds the sorted `entries` as a piece, unless there are none.
    pub fn add(&mut self, entries: &[Entry]) -> Option<Piece> {
        let mut piece = Piece {
            run: self.run,
            offset: self.bytes.len().try_into().expect("runs are bounded"),
            names: Some(entries.len() as u32).filter(|&names| names > 0)?,
            block_names: self.block_names as u32,
            salt: self.salt,
            guide_at: self.guides.len() as u32 / 8,
            ..Piece::default()
        };
        let (words, blocks) = (piece.filter_words(), entries.chunks(self.block_names));
        let mut guide = vec![0; words + blocks.len()];
        for (number, block) in blocks.enumerate() {
            let offset = self.bytes.len();
            for entry in block {
                entry.encode(&mut self.bytes);
                let (at, bits) = bits(&entry.name, words);
                guide[at..][..LINE].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
            }
            let sum = checksum(&self.bytes[offset..], self.salt, offset);
            self.bytes.extend(sum);
            guide[words + number] = block[0].word();
        }
        self.guides.extend(guide.iter().flat_map(|word| word.to_le_bytes()));
        piece.set_guide(&guide);
        Some(piece)
    }

    pub fn finish(mut self) -> (u32, Bytes, Guides) {
        let start = self.bytes.len() as u32;
        self.bytes.reserve_exact(self.guides.len());
        self.bytes.extend_from_slice(&self.guides);
        let guides = Guides { range: start..self.bytes.len() as u32, sum: xxh3_64(&self.guides) };
        (self.run, self.bytes.into(), guides)
    }
}
