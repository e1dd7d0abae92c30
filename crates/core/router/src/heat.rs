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
