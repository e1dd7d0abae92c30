//! The memory from which appends go straight to the disk.

use crate::with_huge_pages;
use memmap2::{Advice, MmapMut};
use std::io::{self, IoSlice};

/// The most that one direct write takes, and the size of a huge page.
pub const STAGE_BYTES: usize = 2 << 20;

/// One huge page, where the kernel has one to give. The disk then gets a write as one segment, and
/// not as 512 that take several requests.
pub struct Stage {
    /// Twice the size, so that it holds an aligned page. The rest is never touched.
    map: MmapMut,
    start: usize,
}

impl Stage {
    pub fn new() -> io::Result<Stage> {
        let mut map = MmapMut::map_anon(2 * STAGE_BYTES)?;
        let start = map.as_ptr().addr().wrapping_neg() % STAGE_BYTES;
        if map.advise_range(Advice::HugePage, start, STAGE_BYTES).is_ok() {
            with_huge_pages(|| map[start] = std::hint::black_box(1));
        }
        Ok(Stage { map, start })
    }

    /// Moves `count` bytes here from the front of `slices`, or as many of them as fit.
    pub fn gather(&mut self, slices: &mut &mut [IoSlice], count: usize) -> &[u8] {
        let stage = &mut self.map[self.start..][..count.min(STAGE_BYTES)];
        let mut filled = 0;
        while filled < stage.len() {
            let taken = slices[0].len().min(stage.len() - filled);
            stage[filled..][..taken].copy_from_slice(&slices[0][..taken]);
            IoSlice::advance_slices(slices, taken);
            filled += taken;
        }
        stage
    }
}
