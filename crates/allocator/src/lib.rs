//! The allocator of Selvedge's programs: mimalloc, behind a few small blocks that each thread keeps.
//!
//! A peer wakes with cold caches, and mimalloc then waits for memory three times for each block: for
//! its page, for the link in the block, and for the map of pages. A rack is one line of memory, and
//! does not touch its blocks. See journal/measurements/cold-rounds.md.
//!
//! It has a crate of its own, since one that is optimised for size borrows unoptimised generic code.
#![expect(unsafe_code, reason = "an allocator's interface is unsafe")]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// The size of each rack's blocks. They are mimalloc's own, so no block takes more than it would.
const SIZES: [usize; 23] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024,
    1280, 1536, 1792,
];
const ALIGNMENT: usize = 16;

#[repr(align(64))]
struct Rack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; 7],
}

impl Rack {
    fn take(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        self.blocks.get(self.count.get()).map(Cell::get)
    }

    fn keep(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.update(|count| count + 1);
        Some(())
    }
}

struct Racks([Rack; SIZES.len()]);

impl Drop for Racks {
    fn drop(&mut self) {
        for (index, rack) in self.0.iter().enumerate() {
            while let Some(block) = rack.take() {
                // SAFETY: a rack has only unused blocks that mimalloc gave for this layout.
                unsafe { MiMalloc.dealloc(block, layout_of(index)) }
            }
        }
    }
}

thread_local! {
    static RACKS: Racks = const {
        Racks([const { Rack { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] } }; _])
    };
}

/// The first rack whose blocks fit `layout`.
fn rack_for(layout: Layout) -> Option<usize> {
    let last = layout.size().wrapping_sub(1);
    let step = (last | 64).ilog2() as usize - 2;
    let index = 4 * (step - 4) + (last >> step);
    (index < SIZES.len() && layout.align() <= ALIGNMENT).then_some(index)
}

fn layout_of(rack: usize) -> Layout {
    // SAFETY: the sizes are small, and the alignment is a power of two.
    unsafe { Layout::from_size_align_unchecked(SIZES[rack], ALIGNMENT) }
}

/// What mimalloc is asked for.
fn rounded(layout: Layout) -> Layout {
    rack_for(layout).map_or(layout, layout_of)
}

/// A thread that is ending has no racks.
fn with_rack<T>(layout: Layout, action: impl FnOnce(&Rack) -> Option<T>) -> Option<T> {
    let index = rack_for(layout)?;
    RACKS.try_with(|racks| action(&racks.0[index])).ok()?
}

/// An allocator that suits peers and gateways. A program names it as its `#[global_allocator]`.
pub struct Allocator;

// SAFETY: each block is mimalloc's, of its `rounded` layout, which any thread may free. It has one
// owner at a time: the caller, one rack, or mimalloc. Nothing here allocates otherwise, or unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        with_rack(layout, Rack::take).unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if with_rack(layout, |rack| rack.keep(block)).is_none() {
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            if rack_for(new).is_none() {
                return MiMalloc.realloc(block, rounded(layout), size);
            } else if rack_for(new) == rack_for(layout) {
                return block;
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn each_size_has_the_least_rack_that_fits_it() {
        for size in 1..5000 {
            let of = |alignment| rack_for(Layout::from_size_align(size, alignment).unwrap());
            assert_eq!((of(8), of(32)), (SIZES.iter().position(|&it| it >= size), None), "{size}");
        }
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let mut blocks = vec![Vec::<u8>::new(); 64];
        for seed in 0..8 {
            let churn = move || {
                let mut rng = selvedge_types::Rng::new(seed);
                for _ in 0..20_000 {
                    let (index, most) = (rng.below(64) as u8, rng.pick(&[1, 200, 4000]));
                    let block = &mut blocks[usize::from(index)];
                    assert!(block.iter().all(|&byte| byte == index));
                    block.resize(rng.below(most) as usize, index);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = std::thread::spawn(churn).join().unwrap();
        }
    }
}
