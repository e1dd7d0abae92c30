//! Which chunks draw a large share of this caller's reads.

use alloc::vec::Vec;
use selvedge_types::{Duration, Hash, Time};

/// Counts are halved after this many reads, or this long.
const PERIOD: (u32, Duration) = (1024, Duration::from_secs(1));

/// 256 cells, each of which keeps the chunk that wins a majority vote among those that fall in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Heat {
    /// A tag and a count. Empty until the first read.
    cells: Vec<(u16, u16)>,
    reads: u32,
    halved: Time,
}

impl Heat {
    /// Counts a read, and returns about how many recent reads were of this chunk.
    pub fn touch(&mut self, now: Time, hash: &Hash) -> u16 {
        self.cells.resize(256, (0, 0));
        self.reads += 1;
        let periods = (now - self.halved).as_secs() / PERIOD.1.as_secs();
        if self.reads >= PERIOD.0 || periods > 0 {
            self.cells.iter_mut().for_each(|(_, count)| *count >>= periods.clamp(1, 15));
            (self.reads, self.halved) = (0, now);
        }
        let [.., cell, high, low] = hash.0;
        let tag = u16::from_be_bytes([high, low]);
        let (kept, count) = &mut self.cells[usize::from(cell)];
        if *count > 0 && *kept != tag {
            *count -= 1;
            return 0;
        }
        (*kept, *count) = (tag, *count + 1);
        *count
    }
}

/// Bytes are halved after this many reads, or this long. One caller of many sees a chunk that
/// swamps its holders only every few seconds.
const BULK_PERIOD: (u32, Duration) = (16_384, Duration::from_secs(16));

const BULK_CELLS: usize = 4096;

/// A chunk is bulky once its share of the bytes is that of this many peers: twice its holders'.
const PEERS_WORTH: u64 = 6;

/// A read costs its holder about as much as this many more bytes would, for the packets.
const READ_BYTES: u32 = 32 << 10;

/// Fewer reads than this may be chance, and a cache would only add a hop.
pub(crate) const LEAST_READS: u16 = 3;

/// Which chunks draw a large share of the bytes that this caller reads. In a large fabric, a large
/// chunk swamps its holders long before it has many of the reads.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bulk {
    /// As in [`Heat`], but each byte votes. Empty until the first read.
    cells: Vec<Cell>,
    bytes: u64,
    reads: u32,
    halved: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    tag: u16,
    reads: u16,
    bytes: u32,
}

impl Bulk {
    fn place(hash: &Hash) -> (usize, u16) {
        let [.., a, b, high, low] = hash.0;
        (usize::from(u16::from_be_bytes([a, b])) % BULK_CELLS, u16::from_be_bytes([high, low]))
    }

    /// Counts a chunk that has been read.
    pub fn add(&mut self, now: Time, hash: &Hash, bytes: u32) {
        let bytes = bytes.saturating_add(READ_BYTES);
        self.cells.resize(BULK_CELLS, Cell::default());
        let periods = (now - self.halved).as_secs() / BULK_PERIOD.1.as_secs();
        if self.reads >= BULK_PERIOD.0 || periods > 0 {
            let shift = periods.clamp(1, 15);
            for cell in &mut self.cells {
                (cell.reads, cell.bytes) = (cell.reads >> shift, cell.bytes >> shift);
            }
            (self.bytes, self.reads, self.halved) = (self.bytes >> shift, 0, now);
        }
        self.reads += 1;
        self.bytes += u64::from(bytes);
        let (index, tag) = Bulk::place(hash);
        let cell = &mut self.cells[index];
        if cell.tag == tag {
            (cell.reads, cell.bytes) = (cell.reads + 1, cell.bytes.saturating_add(bytes));
        } else if cell.bytes > bytes {
            cell.bytes -= bytes;
        } else {
            *cell = Cell { tag, reads: 1, bytes: bytes - cell.bytes };
        }
    }

    /// Whether the chunk would load its holders far more than the average of `peers`.
    pub fn is_bulky(&self, hash: &Hash, peers: usize) -> bool {
        let (index, tag) = Bulk::place(hash);
        self.cells.get(index).is_some_and(|cell| {
            let is_large = u64::from(cell.bytes) * peers as u64 >= PEERS_WORTH * self.bytes;
            cell.tag == tag && cell.reads >= LEAST_READS && is_large
        })
    }
}
