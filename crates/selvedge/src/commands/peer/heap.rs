//! Trades a few megabytes for speed while a peer is busy.
//!
//! A peer wakes with a cold TLB, and in a virtual machine each page that it touches then costs
//! several waits for memory. See journal/decisions/tools/guided-build.md.
#![expect(unsafe_code, reason = "no library wraps these three calls")]

use nix::libc;
use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::ptr::without_provenance_mut;
use std::time::Duration;

const HUGE_BYTES: usize = 2 << 20;
/// Only so much of the heap is looked at. It has the oldest blocks, which every round touches.
const HOT_BYTES: usize = 64 << 20;
/// A peer with less memory has better uses for it.
const LEAST_MEMORY_BYTES: u64 = 8 * HOT_BYTES as u64;
const LOOK_EVERY: Duration = Duration::from_secs(4);
/// A hundredth of a core, so that at most a hundred peers for each core grow.
const BUSY: Duration = Duration::from_millis(40);

/// mimalloc's `mi_option_minimal_purge_size`, in KiB, which its bindings don't name.
const LEAST_PURGE: libmimalloc_sys::mi_option_t = 44;
const _: () = assert!(libmimalloc_sys::_mi_option_last == 47, "check the option's number");

/// Starts the thread that tends the heap of a peer with so much memory.
pub fn tend(memory_bytes: u64) -> std::io::Result<()> {
    if memory_bytes < LEAST_MEMORY_BYTES {
        return Ok(());
    }
    let start = (&raw const *Box::new(0_u8)).addr() / HOT_BYTES * HOT_BYTES;
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    // The kernel may have to compact memory, which the event loop must not wait for.
    let thread = std::thread::Builder::new().name("heap".into()).stack_size(64 << 10);
    thread.spawn(move || {
        let mut huge = Vec::new();
        loop {
            let before = used();
            std::thread::sleep(LOOK_EVERY);
            let is_busy = used() - before >= BUSY;
            // Giving back part of a huge page would split it.
            let least_purge = if is_busy { HUGE_BYTES >> 10 } else { 0 };
            // SAFETY: it stores one word, and a purge is sound with either value.
            unsafe { libmimalloc_sys::mi_option_set(LEAST_PURGE, least_purge as _) };
            if is_busy {
                grow(start..start + HOT_BYTES, &mut huge);
            } else {
                huge.clear();
            }
        }
    })?;
    Ok(())
}

/// Makes one page of each stretch of `heap` that has a quarter of its pages in memory, and adds it to
/// `huge`. Says how many it asked for. Asking interrupts every core, even if a stretch is one page already.
fn grow(heap: Range<usize>, huge: &mut Vec<usize>) -> usize {
    // One that has lost a page has been split.
    huge.retain(|&stretch| resident_bytes(stretch) == HUGE_BYTES);
    let is_wanted = |it: &usize| !huge.contains(it) && resident_bytes(*it) >= HUGE_BYTES / 4;
    let wanted = Vec::from_iter(heap.step_by(HUGE_BYTES).filter(is_wanted));
    for run in wanted.chunk_by(|first, second| first + HUGE_BYTES == *second) {
        selvedge_live::with_huge_pages(|| collapse(run[0], run.len() * HUGE_BYTES));
    }
    huge.extend(&wanted);
    wanted.len()
}

fn resident_bytes(stretch: usize) -> usize {
    let mut pages = [0; HUGE_BYTES / 4096];
    // SAFETY: it writes one byte for each page, and none is smaller. Unmapped memory is an error.
    let failed =
        unsafe { libc::mincore(without_provenance_mut(stretch), HUGE_BYTES, pages.as_mut_ptr()) };
    let resident = pages.iter().filter(|&&page| failed == 0 && page & 1 == 1).count();
    resident * rustix::param::page_size()
}

/// If the kernel can't make huge pages of these bytes, nothing changes.
fn collapse(start: usize, bytes: usize) {
    // SAFETY: every byte keeps its address and its value.
    unsafe { libc::madvise(without_provenance_mut(start), bytes, libc::MADV_COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_well_used_stretches_are_made_huge_once_and_they_keep_their_bytes() {
        let mut map = memmap2::MmapMut::map_anon(4 * HUGE_BYTES).unwrap();
        map.advise(memmap2::Advice::NoHugePage).unwrap();
        let skipped = map.as_ptr().align_offset(HUGE_BYTES);
        let (start, second) = (map.as_ptr().addr() + skipped, skipped + HUGE_BYTES);
        map[skipped..][..HUGE_BYTES / 8].fill(1);
        map[second..][..HUGE_BYTES / 4].fill(2);
        map[second + HUGE_BYTES..][..HUGE_BYTES].fill(3);
        map.advise(memmap2::Advice::HugePage).unwrap();
        assert_eq!(resident_bytes(0), 0);

        let (heap, huge) = (start..start + 3 * HUGE_BYTES, &mut Vec::new());
        assert_eq!(grow(heap.clone(), huge), 2);
        assert_eq!(*huge, [start + HUGE_BYTES, start + 2 * HUGE_BYTES]);
        assert_eq!(grow(start + 2 * HUGE_BYTES..heap.end, huge), 0);

        let count = |byte| map.iter().filter(|&&it| it == byte).count();
        assert_eq!([1, 2, 3].map(count), [HUGE_BYTES / 8, HUGE_BYTES / 4, HUGE_BYTES]);
    }
}
